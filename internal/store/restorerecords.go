package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/archive"
	"github.com/veltra-depots/ampgrant/internal/store/records"
)

// recordSource is a copy of the record store, from which a restore or override can create the new cluster's.
type recordSource struct {
	description string
	position    *wire.RecordPosition
	export      func(io.Writer) error
	// entries is nil, or follows the export.
	entries iter.Seq2[[]byte, error]
}

// listBackupRecords returns nothing for a backup from before the record store. reader is nil unless backup is its base.
func listBackupRecords(backup *archive.Backup, reader *archive.Reader) ([]recordSource, error) {
	if backup.Manifest.RecordPosition == nil {
		return nil, nil
	}
	base := recordSource{description: "the backup", position: backup.Manifest.RecordPosition, export: backup.CopyRecords}
	if reader == nil {
		return []recordSource{base}, nil
	}
	var lastProposal []byte
	_, err := reader.Replay(recordLogIndex, func(proposals [][]byte) error {
		if len(proposals) > 0 {
			lastProposal = proposals[len(proposals)-1]
		}
		return nil
	})
	var last wire.RecordEntry
	if err := cmp.Or(err, last.UnmarshalVT(lastProposal)); err != nil {
		return nil, err
	}
	replayed := recordSource{"the archive", &wire.RecordPosition{GroupId: base.position.GroupId, EntryCount: last.Number}, base.export, iterateRecordEntries(reader)}
	return []recordSource{base, replayed}, nil
}

func iterateRecordEntries(reader *archive.Reader) iter.Seq2[[]byte, error] {
	errStopped := errors.New("the caller has stopped")
	return func(yield func([]byte, error) bool) {
		_, err := reader.Replay(recordLogIndex, func(proposals [][]byte) error {
			for _, proposal := range proposals {
				if !yield(proposal, nil) {
					return errStopped
				}
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopped) {
			yield(nil, err)
		}
	}
}

// importRecords creates the record group of the new cluster from the newest intact copy: one of sources, or the replica of
// groupID in one of directories. It returns nil if there is no copy. warnings names the damaged ones, and an error means that all are.
func importRecords(clusterID string, members []records.Member, groupID string, directories []string, sources []recordSource) (_ *wire.RecordGroup, warnings []string, err error) {
	for _, directory := range slices.Compact(slices.Sorted(slices.Values(directories))) {
		stopped, err := records.OpenStopped(directory, groupID)
		if errors.Is(err, records.ErrNoRecords) {
			continue
		} else if err != nil {
			warnings = append(warnings, fmt.Sprintf("cannot read the records in %s: %v", directory, err))
			continue
		}
		defer stopped.Close()
		sources = append(sources, recordSource{description: directory, position: stopped.Position, export: stopped.Export})
	}
	// The recovered state names the latest group, and only the entries of one group are comparable.
	getRank := func(source recordSource) []uint64 {
		if source.position.GroupId == groupID {
			return []uint64{1, source.position.EntryCount}
		}
		return []uint64{0, source.position.EntryCount}
	}
	slices.SortStableFunc(sources, func(a, b recordSource) int { return slices.Compare(getRank(b), getRank(a)) })
	for _, source := range sources {
		var group *wire.RecordGroup
		if group, err = source.importGroup(clusterID, members); err == nil {
			return group, warnings, nil
		}
		err = fmt.Errorf("import the records of %s: %w", source.description, err)
		warnings = append(warnings, err.Error())
	}
	return nil, warnings, err
}

func (s recordSource) importGroup(clusterID string, members []records.Member) (*wire.RecordGroup, error) {
	export, exportWriter := io.Pipe()
	isExported := make(chan struct{})
	go func() {
		defer close(isExported)
		exportWriter.CloseWithError(s.export(exportWriter))
	}()
	group, err := records.Import(clusterID, members, export, s.entries)
	export.Close()
	<-isExported
	return group, err
}
