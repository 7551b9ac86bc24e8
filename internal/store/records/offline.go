package records

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/pebbleguard"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/outbox"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// Member is a member of the group that Import creates. Its data directory is on this host.
type Member struct {
	Name, Address, DataDirectory string
}

// newOfflineEngine returns a channel with the first failure of Pebble's background work, which Pebble retries for ever.
func newOfflineEngine() (engineConfig, <-chan error) {
	failures := make(chan error, 1)
	return engineConfig{fileSystem: vfs.Default, logger: slog.New(slog.DiscardHandler), reportFailure: func(err error) {
		select {
		case failures <- err:
		default:
		}
	}}, failures
}

// importDatabase abandons its work after a background failure, such as a full disk.
func importDatabase(groupPath, groupID string, unixMicros int64, export io.Reader, entries iter.Seq2[[]byte, error]) (*wire.RecordPosition, error) {
	engine, failures := newOfflineEngine()
	var position *wire.RecordPosition
	result := make(chan error, 1)
	go func() {
		var err error
		position, err = stageDatabase(engine, groupPath, func(staged *database) (*wire.RecordPosition, error) {
			return staged.loadBackup(groupID, unixMicros, export, entries)
		})
		if err == nil {
			_, err = installDatabase(engine, groupPath, position)
		}
		result <- err
	}()
	select {
	case err := <-failures:
		return nil, err
	case err := <-result:
		return position, err
	}
}

// Import creates the record group of the new cluster clusterID from an export, and from the entries that follow
// it, which may be nil and may overlap with it. It holds all pending billing messages. The group has its own
// directories, and has no effect until the result is given to state.State.SetRecordGroup.
func Import(clusterID string, members []Member, provenance Provenance, export io.Reader, entries iter.Seq2[[]byte, error]) (_ *wire.RecordGroup, err error) {
	groupID, addresses := buildGroupID(clusterID, 0), map[string]string{}
	defer func() {
		if err != nil {
			err = errors.Join(err, DeleteImport(clusterID, members))
		}
	}()
	for _, member := range members {
		addresses[member.Name] = member.Address
		for _, path := range []string{member.DataDirectory, filepath.Join(member.DataDirectory, rootName), buildGroupPath(member.DataDirectory, groupID)} {
			if err := replica.CreateDirectoryLike(path, path); err != nil {
				return nil, err
			}
		}
	}
	firstPath := buildGroupPath(members[0].DataDirectory, groupID)
	position, err := importDatabase(firstPath, groupID, provenance.ImportUnixMicros, export, entries)
	if err != nil {
		return nil, err
	}
	// Each member takes about 25 fsyncs, and the leases run out meanwhile.
	var group errgroup.Group
	for index, member := range members {
		group.Go(func() (err error) {
			groupPath := buildGroupPath(member.DataDirectory, groupID)
			if index > 0 {
				err = copyDatabaseFiles(buildDatabasePath(firstPath, position.EntryCount), buildDatabasePath(groupPath, position.EntryCount))
			}
			if err == nil {
				err = writeProvenance(groupPath, provenance)
			}
			if err == nil {
				err = replica.Bootstrap(groupPath, member.Name, groupID, addresses, func(output io.Writer) error { return writeSnapshot(output, position) })
			}
			if err := cmp.Or(err, pebbleguard.SyncDirectory(vfs.Default, member.DataDirectory)); err != nil {
				return fmt.Errorf("create the record store in %s: %w", groupPath, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return &wire.RecordGroup{Id: groupID, IsEstablished: true, LossStartUnixMicros: provenance.LossStartUnixMicros}, nil
}

// DeleteImport deletes what Import has created for a cluster that will not be used.
func DeleteImport(clusterID string, members []Member) (err error) {
	for _, member := range members {
		err = errors.Join(err, deleteGroup(member.DataDirectory, buildGroupID(clusterID, 0)))
	}
	return err
}

func (d *database) loadBackup(groupID string, unixMicros int64, export io.Reader, entries iter.Seq2[[]byte, error]) (*wire.RecordPosition, error) {
	position, err := d.loadExport(export)
	if err != nil {
		return nil, err
	}
	if entries != nil {
		for data, err := range entries {
			if err != nil {
				return nil, err
			}
			applied, err := d.applyEntry(position, data)
			if err != nil {
				return nil, err
			}
			position = applied.position
		}
	}
	// An entry count of 0 would pass for the empty database of a member that joins later.
	position = &wire.RecordPosition{GroupId: groupID, EntryCount: position.EntryCount + 1, FormatVersion: position.FormatVersion}
	return position, d.writeBatch(position, func(store kv.Writer) error { return outbox.HoldMessages(store, unixMicros) })
}

func copyDatabaseFiles(sourcePath, targetPath string) error {
	names, err := vfs.Default.List(sourcePath)
	if err == nil {
		err = os.Mkdir(targetPath, 0o700)
	}
	for _, name := range names {
		if err == nil {
			err = vfs.Copy(vfs.Default, filepath.Join(sourcePath, name), filepath.Join(targetPath, name))
		}
	}
	return cmp.Or(err, pebbleguard.SyncDirectory(vfs.Default, targetPath))
}
