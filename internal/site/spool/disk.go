package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"

	"github.com/veltra-depots/ampgrant/internal/common/pebbleguard"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/site/core/backlog"
)

const (
	cacheBytes, memTableBytes = 1 << 20, 1 << 20
	// minFreeBytes leaves room for a compaction. After a failed write of its manifest, Pebble would stop until the next start.
	minFreeBytes = 2 * backlog.MaxBytes

	// A key is the entry's number, big-endian, and then 1 if it starts a batch, or 0.
	numberBytes = 8
	// stateKey has a wire.ReportingState. It follows all entries.
	stateKey = "\xffstate"
	// corruptSuffix names the directory of a database that could not be read.
	corruptSuffix = ".corrupt"
)

// disk is a Pebble database with the entries in their order. Each change is one table, which counts only once it is complete.
type disk struct {
	config        Config
	reportFailure func(error)

	// database is nil until the first change, since opening it for writing needs free space.
	database *pebble.DB
	// restoredNumbers are those of the entries before the index 0.
	restoredNumbers []uint64
	// The database has the entries from firstIndex and before endIndex.
	firstIndex, endIndex int64
	wasCorrupt           bool
	// inheritedState is nil unless an earlier process has saved one.
	inheritedState *wire.ReportingState
}

// open returns the entries of earlier processes. It replaces a database that is corrupt, and may be repeated after an error.
func (d *disk) open() ([]backlog.Entry, error) {
	entries, err := d.readDatabase()
	if err == nil || !pebbleguard.IsCorruption(err) {
		return entries, err
	}
	fileSystem, corruptPath := d.config.FileSystem, d.config.Directory+corruptSuffix
	d.config.Logger.Error("the spool is corrupt, and its energy readings and events are lost", "moved_to", corruptPath, "error", err)
	d.wasCorrupt = true
	if err := errors.Join(fileSystem.RemoveAll(corruptPath), fileSystem.Rename(d.config.Directory, corruptPath)); err != nil {
		return nil, err
	}
	return d.readDatabase()
}

func (d *disk) openDatabase(isReadOnly bool) (*pebble.DB, error) {
	options := pebbleguard.NewOptions(d.config.FileSystem, d.config.Logger, d.reportFailure)
	options.CacheSize, options.MemTableSize, options.ReadOnly = cacheBytes, memTableBytes, isReadOnly
	options.EventListener = &pebble.EventListener{
		// Pebble repeats a failed flush at once.
		BackgroundError: func(err error) { d.reportFailure(err); time.Sleep(retryInterval) },
		// The default ends the process. The read returns the error too.
		DataCorruption: func(pebble.DataCorruptionInfo) {},
	}
	return pebble.Open(d.config.Directory, options)
}

// readDatabase writes nothing, so it also works on a full disk.
func (d *disk) readDatabase() (entries []backlog.Entry, err error) {
	d.restoredNumbers, d.inheritedState = nil, nil
	if _, err := d.config.FileSystem.Stat(d.config.Directory); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	database, err := d.openDatabase(true)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer database.Close()
	if entries, err = d.readEntries(database); err != nil {
		return nil, err
	}
	if err := d.checkManifest(); record.IsInvalidRecord(err) {
		d.config.Logger.Error("the spool's manifest is damaged, and its later energy readings and events are lost", "error", err)
		// An outdated reporting state would repeat report numbers.
		d.wasCorrupt, d.inheritedState = true, nil
	} else if err != nil {
		return nil, err
	}
	d.firstIndex = -int64(len(entries))
	return entries, nil
}

// checkManifest returns the error of the first invalid record. Pebble takes that for a torn end, and silently opens the state before it.
func (d *disk) checkManifest() error {
	description, err := pebble.Peek(d.config.Directory, d.config.FileSystem)
	if err != nil {
		return err
	}
	file, err := d.config.FileSystem.Open(description.ManifestFilename)
	if err != nil {
		return err
	}
	defer file.Close()
	for reader := record.NewReader(file, 0); err == nil; {
		var content io.Reader
		if content, err = reader.Next(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			_, err = io.Copy(io.Discard, content)
		}
	}
	return err
}

func (d *disk) readEntries(database *pebble.DB) (entries []backlog.Entry, err error) {
	iterator, err := database.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		key := iterator.Key()
		value, err := iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		if string(key) == stateKey {
			d.inheritedState = &wire.ReportingState{}
			if err := d.inheritedState.UnmarshalVT(value); err != nil {
				return nil, fmt.Errorf("the reporting state: %w", err)
			}
			continue
		}
		if len(key) != numberBytes+1 || backlog.DecodeReport(value) == nil {
			return nil, fmt.Errorf("the entry with the key %x is no report", key)
		}
		entries = append(entries, backlog.Entry{Report: bytes.Clone(value), StartsBatch: key[numberBytes] == 1})
		d.restoredNumbers = append(d.restoredNumbers, binary.BigEndian.Uint64(key))
	}
	return entries, nil
}

func (d *disk) buildKey(index int64) []byte {
	number := uint64(index)
	if count := int64(len(d.restoredNumbers)); index < 0 {
		number = d.restoredNumbers[count+index]
	} else if count > 0 {
		number += d.restoredNumbers[count-1] + 1
	}
	return binary.BigEndian.AppendUint64(nil, number)
}

// applyChange returns once the change is durable. It blocks for as long as the disk fails.
func (d *disk) applyChange(change backlog.Change) error {
	deletedEnd := min(change.FirstIndex, d.endIndex)
	if deletedEnd <= d.firstIndex && len(change.Added) == 0 && change.State == nil {
		return nil
	}
	if usage, err := d.config.FileSystem.GetDiskUsage(d.config.FileSystem.PathDir(d.config.Directory)); err == nil && usage.AvailBytes < minFreeBytes {
		return fmt.Errorf("it has %d MiB free, and needs %d MiB", usage.AvailBytes>>20, minFreeBytes>>20)
	}
	var err error
	if d.database == nil {
		if d.database, err = d.openDatabase(false); err != nil {
			return err
		}
	}
	batch := d.database.NewBatch()
	defer batch.Close()
	if deletedEnd > d.firstIndex {
		err = batch.DeleteRange(d.buildKey(d.firstIndex), d.buildKey(deletedEnd), nil)
	}
	if change.State != nil {
		encoded, _ := change.State.MarshalVT() // No field can fail.
		err = errors.Join(err, batch.Set([]byte(stateKey), encoded, nil))
	}
	for position, entry := range change.Added {
		key := append(d.buildKey(change.EndIndex-int64(len(change.Added)-position)), 0)
		if entry.StartsBatch {
			key[numberBytes] = 1
		}
		err = errors.Join(err, batch.Set(key, entry.Report, nil))
	}
	if err == nil {
		err = errors.Join(batch.Commit(pebble.NoSync), d.database.Flush())
	}
	if err == nil {
		d.firstIndex, d.endIndex = change.FirstIndex, change.EndIndex
	}
	return err
}

func (d *disk) close() {
	if d.database != nil {
		_ = d.database.Close() // Each change has been flushed.
	}
}
