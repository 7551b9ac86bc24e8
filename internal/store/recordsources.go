package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/archive"
	"github.com/veltra-depots/ampgrant/internal/store/records"
)

// recordSource is a copy of a record group, from which a restore or override can create the new cluster's. It is an export, and entries that follow it.
type recordSource struct {
	description string
	export      func(io.Writer) error
	// checkExport is nil if the export is known to be intact.
	checkExport func() error
	// entries may overlap with the export, and with each other.
	entries []iter.Seq2[[]byte, error]
	// position is the end of entries, and term at most that of the log there.
	position *wire.RecordPosition
	term     uint64
	// The entries up to committedCount are committed, and have all that was acknowledged before completeTime, which may be zero.
	committedCount uint64
	completeTime   time.Time
	// log is nil unless the last entries are a stopped member's.
	log *records.StoppedLog
}

func newEmptyRecordSource() *recordSource {
	return &recordSource{description: "an empty database", export: records.ExportNothing, position: &wire.RecordPosition{}}
}

// newBackupRecordSource returns nil for a backup from before the record store. stateTime is that of the backup's control state, which precedes its records.
func newBackupRecordSource(backup *archive.Backup, stateTime time.Time) *recordSource {
	position := backup.Manifest.RecordPosition
	if position == nil {
		return nil
	}
	source := &recordSource{description: "the backup", export: backup.CopyRecords, position: position, committedCount: position.EntryCount, completeTime: stateTime}
	if positions := backup.Manifest.Positions; len(positions) > recordLogIndex {
		source.term = positions[recordLogIndex].Term
	}
	return source
}

// appendArchive returns the base of reader with its archived entries. Unless those are damaged, they are complete up to archiveTime.
func (s recordSource) appendArchive(reader *archive.Reader, archiveTime time.Time) (*recordSource, error) {
	var lastProposal []byte
	end, err := reader.Replay(recordLogIndex, func(proposals [][]byte) error {
		if len(proposals) > 0 {
			lastProposal = proposals[len(proposals)-1]
		}
		return nil
	})
	var last wire.RecordEntry
	if err := cmp.Or(err, last.UnmarshalVT(lastProposal)); err != nil {
		return nil, err
	}
	if len(reader.Warnings) > 0 {
		archiveTime = time.UnixMicro(last.UnixMicros).UTC()
	}
	s.description, s.entries, s.term = "the archive", []iter.Seq2[[]byte, error]{iterateRecordEntries(reader, end.Index)}, end.Term
	s.committedCount, s.completeTime = max(s.committedCount, last.Number), getLaterTime(s.completeTime, archiveTime)
	s.position = &wire.RecordPosition{GroupId: s.position.GroupId, EntryCount: s.committedCount, FormatVersion: max(s.position.FormatVersion, last.FormatVersion)}
	return &s, nil
}

func getLaterTime(a, b time.Time) time.Time {
	return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare)
}

// iterateRecordEntries fails if it does not reach endIndex, as an earlier read has.
func iterateRecordEntries(reader *archive.Reader, endIndex uint64) iter.Seq2[[]byte, error] {
	errStopped := errors.New("the caller has stopped")
	return func(yield func([]byte, error) bool) {
		end, err := reader.Replay(recordLogIndex, func(proposals [][]byte) error {
			for _, proposal := range proposals {
				if !yield(proposal, nil) {
					return errStopped
				}
			}
			return nil
		})
		if err == nil && end.Index < endIndex {
			err = fmt.Errorf("a second read of the archive ends at index %d, expected %d", end.Index, endIndex)
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(nil, err)
		}
	}
}

// newDatabaseRecordSource needs a replica with a database.
func newDatabaseRecordSource(stopped *records.Stopped) *recordSource {
	return &recordSource{
		description: stopped.Path, export: stopped.ExportDatabase, position: stopped.Database, committedCount: stopped.Database.EntryCount,
		checkExport: sync.OnceValue(func() error {
			if err := stopped.ExportDatabase(io.Discard); err != nil {
				return fmt.Errorf("cannot read the record database in %s: %w", stopped.Path, err)
			}
			return nil
		}),
	}
}

// appendLog returns nil unless the log of stopped reaches from the end of s, which has only committed entries, to at least there.
func (s recordSource) appendLog(stopped *records.Stopped) *recordSource {
	log := stopped.Log
	if log == nil || s.committedCount < log.Start.EntryCount || s.committedCount > log.Position.EntryCount {
		return nil
	}
	if s.description != stopped.Path {
		s.description = fmt.Sprintf("%s with the log in %s", s.description, stopped.Path)
	}
	s.entries = append(slices.Clip(s.entries), log.IterateEntries())
	s.position, s.term, s.log = log.Position, log.End.Term, log
	s.committedCount, s.completeTime = max(s.committedCount, log.CommittedCount), getLaterTime(s.completeTime, time.UnixMicro(log.CommittedUnixMicros).UTC())
	return &s
}

// sortRecordSources puts the best copy of one group first. As in an election, the later term wins, since a deposed leader may have more entries
// than its successor. The term of a copy may be unknown, so one that lacks another's committed entries comes last.
func sortRecordSources(sources []*recordSource) {
	var committedCount uint64
	for _, source := range sources {
		committedCount = max(committedCount, source.committedCount)
	}
	getRank := func(source *recordSource) []uint64 {
		rank := []uint64{0, source.term, source.position.EntryCount, 0, source.committedCount}
		if source.position.EntryCount >= committedCount {
			rank[0] = 1
		}
		if source.log != nil && source.log.IsIntact {
			rank[3] = 1 + source.log.End.Index
		}
		return rank
	}
	slices.SortStableFunc(sources, func(a, b *recordSource) int { return slices.Compare(getRank(b), getRank(a)) })
}

func (s *recordSource) importGroup(clusterID string, members []records.Member, provenance records.Provenance) (*wire.RecordGroup, error) {
	export, exportWriter := io.Pipe()
	isExported := make(chan struct{})
	go func() {
		defer close(isExported)
		exportWriter.CloseWithError(s.export(exportWriter))
	}()
	group, err := records.Import(clusterID, members, provenance, export, func(yield func([]byte, error) bool) {
		for _, entries := range s.entries {
			for data, err := range entries {
				if !yield(data, err) {
					return
				}
			}
		}
	})
	export.Close()
	<-isExported
	return group, err
}
