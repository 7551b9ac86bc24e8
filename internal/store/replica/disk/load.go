package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"syscall"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3"
	"go.uber.org/zap"

	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
)

// Read returns the directory's content and changes nothing. Damage is reported
// as ErrCorrupt. Damage that looks like an earlier end of the log is not: it is
// an old disk, which recovery handles.
func (d *Directory) Read() (consensus.Stored, error) {
	identity, err := d.readIdentity()
	if err != nil {
		return consensus.Stored{}, err
	}
	entries, err := os.ReadDir(d.getPath())
	if err != nil {
		return consensus.Stored{}, err
	}
	for _, entry := range slices.Backward(entries) {
		index, err := strconv.ParseUint(entry.Name(), 10, 64)
		if err != nil || !wal.Exist(d.getWALPath(index)) {
			continue
		}
		stored, err := d.readCheckpoint(index)
		if err != nil {
			return consensus.Stored{}, classifyError(err)
		}
		if raft.IsEmptyHardState(stored.HardState) {
			continue // The checkpoint never became active.
		}
		if identity == nil {
			return consensus.Stored{}, fmt.Errorf("%w: %s is missing", ErrCorrupt, d.getPath(identityName))
		}
		stored.Identity = identity
		return stored, nil
	}
	return consensus.Stored{Identity: identity}, nil
}

// Load is like Read, and also prepares the directory for Write: it raises the
// format version, cuts off a torn write and deletes whatever is not part of the result.
func (d *Directory) Load() (consensus.Stored, error) {
	if err := d.CheckSuperseded(); err != nil {
		return consensus.Stored{}, err
	}
	stored, err := d.Read()
	if err != nil {
		return stored, err
	}
	if stored.Identity != nil && stored.Identity.GetFormatVersion() < formatVersion {
		if err := d.writeIdentity(stored.Identity); err != nil {
			return stored, err
		}
	}
	index := stored.Snapshot.GetLast().GetIndex()
	if stored.Snapshot != nil {
		log, err := d.repairAndOpenWAL(stored)
		if err != nil {
			return stored, err
		}
		d.active, d.activeIndex = &checkpoint{WAL: log}, index
		d.checkpoints[index] = d.active
		// After a kill, the write that activated this checkpoint may be in the page
		// cache only. Until it is durable, the previous checkpoint is needed.
		if err := log.Sync(); err != nil {
			return stored, err
		}
	}
	return stored, d.removeAllExcept(identityName, formatIndex(index))
}

func (d *Directory) repairAndOpenWAL(stored consensus.Stored) (*wal.WAL, error) {
	path := d.getWALPath(stored.Snapshot.GetLast().GetIndex())
	log, err := d.openWAL(stored)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		// Repair returns no reason. It first copies the segment, so it fails on a full disk.
		if !wal.Repair(zap.NewNop(), path) {
			return nil, fmt.Errorf("cannot cut off the torn write in %s, which needs %d free bytes: %w", path, wal.SegmentSizeBytes, err)
		}
		log, err = d.openWAL(stored)
	}
	if err != nil {
		return nil, classifyError(fmt.Errorf("open %s: %w", path, err))
	}
	return log, nil
}

func (d *Directory) readCheckpoint(index uint64) (stored consensus.Stored, err error) {
	if stored.Snapshot, err = verifySnapshot(d.getSnapshotPath(index)); err != nil {
		return stored, err
	}
	if err := verifyRecordTypes(d.getWALPath(index)); err != nil {
		return stored, fmt.Errorf("read %s: %w", d.getWALPath(index), err)
	}
	log, err := wal.OpenForRead(zap.NewNop(), d.getWALPath(index), getWALStart(stored.Snapshot.GetLast()))
	if err != nil {
		return stored, err
	}
	// For a read-only WAL, Close only releases the files, and always fails.
	defer log.Close()
	if _, stored.HardState, stored.Entries, err = log.ReadAll(); err != nil && !errors.Is(err, wal.ErrSnapshotNotFound) {
		return stored, fmt.Errorf("read %s: %w", d.getWALPath(index), err)
	}
	if lastIndex := index + uint64(len(stored.Entries)); stored.HardState.GetCommit() > lastIndex {
		return stored, fmt.Errorf("%s has commit index %d and ends at index %d", d.getWALPath(index), stored.HardState.GetCommit(), lastIndex)
	}
	return stored, nil
}

// openWAL returns the WAL of stored, positioned at its end.
func (d *Directory) openWAL(stored consensus.Stored) (*wal.WAL, error) {
	last := stored.Snapshot.GetLast()
	log, err := wal.Open(zap.NewNop(), d.getWALPath(last.GetIndex()), getWALStart(last))
	if err != nil {
		return nil, err
	}
	if _, _, _, err := log.ReadAll(); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

func (d *Directory) removeAllExcept(keptNames ...string) error {
	entries, err := os.ReadDir(d.getPath())
	if err != nil {
		return err
	}
	// Backward order removes NAME.obsolete before NAME is renamed to it.
	for _, entry := range slices.Backward(entries) {
		if !slices.Contains(keptNames, entry.Name()) {
			if err := d.removeAtomically(entry.Name()); err != nil {
				return err
			}
		}
	}
	return nil
}

// classifyError takes every error for corruption except the operating system's,
// since a node must not discard its data over a wrong permission or a lock.
func classifyError(err error) error {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	if isSystemError && !errors.Is(err, fs.ErrNotExist) || errors.Is(err, fileutil.ErrLocked) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}
