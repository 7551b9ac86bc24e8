package records

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/collection"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// Stopped is the replica of a stopped member. Its database and its log are read independently, since either may be damaged.
type Stopped struct {
	// Path is the replica's directory.
	Path string
	// Database is the position of the database, whose entries are all committed. It is nil if that is empty or cannot be opened.
	Database *wire.RecordPosition
	// Log is nil if there is none, or if not even its start can be read.
	Log *StoppedLog
	// Problems has the damage that was found.
	Problems []error

	databasePath string
}

// StoppedLog is the Raft log of a Stopped, up to its first damage.
type StoppedLog struct {
	// StoppedNode has only End unless IsIntact.
	replica.StoppedNode
	// IsIntact is unset for a damaged or quarantined log, which says nothing about the member's votes.
	IsIntact bool
	// The entries follow the position Start, and lead to Position. They include those that are not known to be committed.
	entries         [][]byte
	Start, Position *wire.RecordPosition
	// CommittedCount is the entry count that is known to be committed, and CommittedUnixMicros that entry's time, or 0.
	CommittedCount      uint64
	CommittedUnixMicros int64
}

// IterateEntries returns the argument of Import.
func (l *StoppedLog) IterateEntries() iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for _, data := range l.entries {
			if !yield(data, nil) {
				return
			}
		}
	}
}

// ListGroupIDs returns the groups of which a store's data directory has a replica, possibly twice.
func ListGroupIDs(dataDirectory string) (groupIDs []string, err error) {
	entries, err := os.ReadDir(filepath.Join(dataDirectory, rootName))
	for _, entry := range entries {
		groupIDs = append(groupIDs, strings.TrimSuffix(entry.Name(), corruptSuffix))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return groupIDs, err
}

// ReadStopped returns the replica of group groupID in a store's data directory, and its quarantined
// predecessor, as far as they exist. It changes nothing, and fails only if the member is running.
func ReadStopped(dataDirectory, groupID string) (replicas []*Stopped, err error) {
	for _, name := range []string{groupID, groupID + corruptSuffix} {
		stopped := &Stopped{Path: buildGroupPath(dataDirectory, name)}
		if _, err := os.Stat(stopped.Path); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		databaseErr := stopped.readDatabase(groupID)
		logErr := stopped.readLog(name == groupID)
		if errors.Is(logErr, fileutil.ErrLocked) {
			return nil, logErr
		}
		if databaseErr != nil {
			stopped.Problems = append(stopped.Problems, fmt.Errorf("cannot read the record database in %s: %w", stopped.Path, databaseErr))
		}
		if logErr != nil {
			stopped.Problems = append(stopped.Problems, fmt.Errorf("cannot read the whole record log in %s: %w", stopped.Path, logErr))
		}
		replicas = append(replicas, stopped)
	}
	return replicas, nil
}

func (s *Stopped) useDatabase(use func(engineReader) error) error {
	engine, _ := newOfflineEngine() // A database that is only read has no background work.
	opened, err := openDatabase(engine, s.databasePath, true)
	if err != nil {
		return err
	}
	defer opened.release()
	return use(engineReader{source: opened})
}

func (s *Stopped) readDatabase(groupID string) error {
	paths, err := listDatabasePaths(vfs.Default, s.Path)
	if err != nil {
		return err
	}
	s.databasePath = paths[len(paths)-1]
	if _, err := os.Stat(s.databasePath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return s.useDatabase(func(source engineReader) error {
		position, err := readPosition(source, groupID)
		if err == nil && position.EntryCount > 0 {
			s.Database = position
		}
		return err
	})
}

func (s *Stopped) readLog(isCurrent bool) error {
	reader := &logReader{storedCount: s.Database.GetEntryCount(), isCommitted: true}
	node, err := replica.Replay(s.Path, reader, func() { reader.isCommitted = false })
	switch {
	case err == nil:
		reader.log.StoppedNode, reader.log.IsIntact, s.Log = node, isCurrent, &reader.log
	case errors.Is(err, replica.ErrEmpty):
		return nil
	case !errors.Is(err, fileutil.ErrLocked):
		reader.isCommitted = false
		if node, prefixErr := replica.ReplayIntactPrefix(s.Path, reader); prefixErr == nil {
			reader.log.StoppedNode, s.Log = node, &reader.log
		}
	}
	return err
}

// logReader is a replica.StateMachine that collects a log.
type logReader struct {
	log StoppedLog
	// The entries up to storedCount are committed, because the member has applied them.
	storedCount uint64
	isCommitted bool
}

func (r *logReader) Restore(input io.Reader) error {
	start, err := readSnapshot(input)
	r.log = StoppedLog{Start: start, Position: start, CommittedCount: start.GetEntryCount()}
	return err
}

func (r *logReader) Apply(proposals [][]byte) error {
	for _, data := range proposals {
		entry := &wire.RecordEntry{}
		if err := entry.UnmarshalVT(data); err != nil {
			return err
		}
		if entry.Number != r.log.Position.EntryCount+1 {
			continue
		}
		r.log.entries, r.log.Position = append(r.log.entries, data), advancePosition(r.log.Position, entry)
		if r.isCommitted || entry.Number <= r.storedCount {
			r.log.CommittedCount, r.log.CommittedUnixMicros = entry.Number, entry.UnixMicros
		}
	}
	return nil
}

func (*logReader) Snapshot() func(io.Writer) error { return nil }

// ExportDatabase writes an export that ends at Database. It fails if it meets a corrupt block.
func (s *Stopped) ExportDatabase(output io.Writer) error {
	return s.useDatabase(func(source engineReader) error {
		writer := newExportWriter(output)
		if err := writer.writeState(source, s.Database); err != nil {
			return err
		}
		return writer.writeEnd(s.Database)
	})
}

// ExportNothing writes the export of a group before its first entry.
func ExportNothing(output io.Writer) error {
	writer := newExportWriter(output)
	if err := writer.writeFrame(&wire.RecordFrame{Start: newPosition("")}); err != nil {
		return err
	}
	return writer.writeEnd(newPosition(""))
}

// ReadImportedCollection is Store.ReadCollection for a group that Import has just created in dataDirectory.
func ReadImportedCollection(dataDirectory, groupID, name string, read func(kv.Reader) error) error {
	imported := &Stopped{Path: buildGroupPath(dataDirectory, groupID)}
	if err := imported.readDatabase(groupID); err != nil {
		return err
	}
	return imported.useDatabase(func(source engineReader) error { return read(collection.NewReader(source, name)) })
}
