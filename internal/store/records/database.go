package records

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/veltra-depots/ampgrant/internal/common/pebbleguard"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/recordstate"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

const (
	// blockCacheBytes includes the memtables. The operating system caches the compressed blocks too.
	blockCacheBytes = 24 << 20
	memTableBytes   = 8 << 20
	bloomBitsPerKey = 10
	// Each flush spans all keys, so a compaction rewrites the whole base level. It is due after half this many flushes.
	compactionThreshold = 12
	// maxOpenFileCount leaves the process's descriptors to its connections.
	maxOpenFileCount = 500
)

// positionKey has the wire.RecordPosition, which every batch updates.
var positionKey = []byte("p")

// errCorrupt marks a replica whose data must be discarded and copied from another.
var errCorrupt = errors.New("the record store's data is corrupt")

// database is a reference-counted Pebble database. It has no write-ahead log, because the Raft
// log is one: after a crash it holds a prefix of its batches, at least up to the latest flush.
type database struct {
	*pebble.DB
	path           string
	stopped        <-chan struct{}
	referenceCount atomic.Int64
	// closed is closed after the last release.
	closed chan struct{}
}

// openDatabase returns a database with one reference.
func openDatabase(config engineConfig, path string, isReadOnly bool) (*database, error) {
	options := pebbleguard.NewOptions(config.fileSystem, config.logger, config.reportFailure)
	options.ReadOnly, options.CacheSize, options.MaxOpenFiles = isReadOnly, blockCacheBytes, maxOpenFileCount
	options.MemTableSize, options.MemTableStopWritesThreshold = memTableBytes, 4
	options.EventListener = &pebble.EventListener{
		BackgroundError: func(err error) { config.reportFailure(classifyError(err)) },
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			config.reportFailure(fmt.Errorf("%w: %s", errCorrupt, info.Path))
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	options.L0CompactionThreshold, options.L0StopWritesThreshold = compactionThreshold, 3*compactionThreshold
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionBalanced })
	engine, err := pebble.Open(path, options)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, classifyOpenError(err))
	}
	opened := &database{DB: engine, path: path, stopped: config.stopped, closed: make(chan struct{})}
	opened.referenceCount.Store(1)
	return opened, nil
}

// acquire needs a reference that the caller holds or guards.
func (d *database) acquire() *database {
	d.referenceCount.Add(1)
	return d
}

func (d *database) release() {
	if d.referenceCount.Add(-1) == 0 {
		_ = d.Close() // Nothing depends on unflushed data.
		close(d.closed)
	}
}

// flush makes all committed batches durable.
func (d *database) flush() error {
	flushed, err := d.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-d.stopped:
		return errors.New("the record store stopped during a flush")
	}
}

func classifyError(err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return err
}

// engineReader adapts a database, a snapshot or an indexed batch to kv.Reader.
type engineReader struct {
	source pebble.Reader
	// stopped may be nil.
	stopped <-chan struct{}
}

func (r engineReader) Get(key []byte) ([]byte, error) {
	value, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, classifyError(err)
	}
	return bytes.Clone(value), closer.Close()
}

func (r engineReader) Scan(keys kv.Range, visit func(key, value []byte) bool) error {
	if keys.End != nil && bytes.Compare(keys.Start, keys.End) >= 0 {
		return nil
	}
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: keys.Start, UpperBound: keys.End})
	if err != nil {
		return classifyError(err)
	}
	seek, advance := iterator.First, iterator.Next
	if keys.IsReverse {
		seek, advance = iterator.Last, iterator.Prev
	}
	for isValid := seek(); isValid; isValid = advance() {
		select {
		case <-r.stopped:
			return errors.Join(recordclient.ErrUnavailable, iterator.Close())
		default:
		}
		// Close returns a failure to read the value.
		if value, err := iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	return classifyError(iterator.Close())
}

// engineWriter adapts an indexed batch to kv.Writer.
type engineWriter struct {
	engineReader
	batch *pebble.Batch
}

func (w engineWriter) Put(key, value []byte) error {
	return w.batch.Set(key, value, nil)
}

func (w engineWriter) Delete(key []byte) error {
	return w.batch.Delete(key, nil)
}

func (w engineWriter) DeleteRange(start, end []byte) error {
	if bytes.Equal(start, end) {
		return nil
	}
	return w.batch.DeleteRange(start, end, nil)
}

// writeBatch commits the writes of change together with position, or nothing.
func (d *database) writeBatch(position *wire.RecordPosition, change func(kv.Writer) error) error {
	batch := d.NewIndexedBatch()
	defer batch.Close()
	if err := change(engineWriter{engineReader{source: batch}, batch}); err != nil {
		return err
	}
	encoded, err := position.MarshalVT()
	if err == nil {
		err = batch.Set(positionKey, encoded, nil)
	}
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// newPosition returns the position of an empty database.
func newPosition(groupID string) *wire.RecordPosition {
	return &wire.RecordPosition{GroupId: groupID, FormatVersion: recordstate.FirstFormatVersion}
}

// advancePosition returns the position after entry.
func advancePosition(position *wire.RecordPosition, entry *wire.RecordEntry) *wire.RecordPosition {
	return &wire.RecordPosition{GroupId: position.GroupId, EntryCount: entry.Number, FormatVersion: max(position.FormatVersion, entry.FormatVersion)}
}

// readPosition returns the position of an empty database of the group if none is stored.
func readPosition(source kv.Reader, groupID string) (*wire.RecordPosition, error) {
	position := newPosition(groupID)
	encoded, err := source.Get(positionKey)
	if err != nil {
		return nil, err
	}
	if err := position.UnmarshalVT(encoded); err != nil || position.GroupId != groupID {
		return nil, fmt.Errorf("%w: the database is not that of group %s", errCorrupt, groupID)
	}
	return position, recordstate.CheckVersion("the record database", position.FormatVersion)
}

// appliedEntry is the outcome of applyEntry. A skipped entry has only position.
type appliedEntry struct {
	recordstate.Effects
	position *wire.RecordPosition
	term     uint64
}

// applyEntry applies an encoded entry at position. It skips an entry that position
// covers, so a database may be ahead of the log that is replayed onto it.
func (d *database) applyEntry(position *wire.RecordPosition, data []byte) (applied appliedEntry, err error) {
	entry := &wire.RecordEntry{}
	switch err := entry.UnmarshalVT(data); {
	case err != nil:
		return applied, fmt.Errorf("%w: decode the entry after number %d: %w", errCorrupt, position.EntryCount, err)
	case entry.Number <= position.EntryCount:
		return appliedEntry{position: position}, nil
	case entry.Number > position.EntryCount+1:
		return applied, fmt.Errorf("%w: entry %d follows a database that ends at entry %d", errCorrupt, entry.Number, position.EntryCount)
	}
	applied = appliedEntry{position: advancePosition(position, entry), term: entry.Term}
	err = d.writeBatch(applied.position, func(store kv.Writer) (err error) {
		applied.Effects, err = recordstate.Apply(store, entry)
		return err
	})
	return applied, err
}
