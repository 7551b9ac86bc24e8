package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

const (
	// walHeaderBytes is well above the size of the records in a new WAL.
	walHeaderBytes = 4096
	// prefillWriteBytes becomes the size of the page cache's folios. Each fsync visits all blocks of a dirty folio.
	prefillWriteBytes = 32 << 10
	// Above maxPrefilledCommitBytes, the zeros of a group commit cost more than the metadata of its fsync.
	maxPrefilledCommitBytes = 64 << 10
)

// checkpoint is the log that follows a stored snapshot.
type checkpoint struct {
	*wal.WAL
	// These describe the entries that CopyEntries has written.
	copiedCount, copiedBytes int
}

// SaveSnapshot stores the output of serialize under header and returns its size.
func (d *Directory) SaveSnapshot(header *replicapb.SnapshotHeader, serialize func(io.Writer) error) (sizeBytes int, err error) {
	defer d.lendReserve()()
	temporaryPath, err := d.writeTemporaryFile(func(file *os.File) error {
		writer := &syncingWriter{file: file}
		err := encodeSnapshot(writer, header, serialize)
		sizeBytes = writer.writtenBytes
		return err
	})
	if err != nil {
		return 0, err
	}
	return sizeBytes, d.addCheckpoint(header.GetLast(), temporaryPath, d.getPrefillBytes())
}

// getPrefillBytes assumes that the next WAL will be written like the active one.
func (d *Directory) getPrefillBytes() int64 {
	if sizeBytes := d.activeBytes.Load(); sizeBytes <= maxPrefilledCommitBytes*d.activeWriteCount.Load() {
		return sizeBytes
	}
	return 0
}

// CopyEntries appends committed entries to the log of the inactive checkpoint at
// index, if it exists. The write that activates it then skips them. It must not run
// concurrently with that write or with Prune.
func (d *Directory) CopyEntries(index uint64, entries []*raftpb.Entry) error {
	d.mutex.Lock()
	log := d.checkpoints[index]
	d.mutex.Unlock()
	for log != nil && len(entries) > 0 {
		count, sizeBytes := 0, 0
		for ; count < len(entries) && sizeBytes < syncIntervalBytes; count++ {
			sizeBytes += len(entries[count].GetData()) + recordOverheadBytes
		}
		if err := log.Save(&raftpb.HardState{}, entries[:count]); err != nil {
			return err
		}
		log.copiedCount += count
		log.copiedBytes += sizeBytes
		entries = entries[count:]
	}
	return nil
}

// ReceiveSnapshot stores a file from another node's OpenSnapshotFile, which must
// be the snapshot at index. Once the file is verified, acceptState may refuse it.
func (d *Directory) ReceiveSnapshot(index uint64, copyFile func(io.Writer) error, acceptState func(io.Reader) error) error {
	defer d.lendReserve()()
	var header *replicapb.SnapshotHeader
	temporaryPath, err := d.writeTemporaryFile(func(file *os.File) (err error) {
		if err := copyFile(&syncingWriter{file: file}); err != nil {
			return err
		}
		if header, err = verifySnapshot(file.Name()); err == nil && header.GetLast().GetIndex() != index {
			err = fmt.Errorf("received the snapshot at index %d, expected index %d", header.GetLast().GetIndex(), index)
		}
		if err != nil {
			return err
		}
		return readSnapshotState(file.Name(), acceptState)
	})
	if err != nil {
		return err
	}
	return d.addCheckpoint(header.GetLast(), temporaryPath, 0)
}

// OpenSnapshotFile opens the whole file of the snapshot at index.
func (d *Directory) OpenSnapshotFile(index uint64) (io.ReadCloser, error) {
	return os.Open(d.getSnapshotPath(index))
}

// VerifySnapshot reads the snapshot at index and checks its checksum.
func (d *Directory) VerifySnapshot(index uint64) error {
	_, err := verifySnapshot(d.getSnapshotPath(index))
	return err
}

// RestoreSnapshot passes the state in the snapshot at index to restore.
func (d *Directory) RestoreSnapshot(index uint64, restore func(io.Reader) error) error {
	return readSnapshotState(d.getSnapshotPath(index), restore)
}

func readSnapshotState(path string, read func(io.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return decodeSnapshot(file, func(_ *replicapb.SnapshotHeader, state io.Reader) error {
		return read(sizedReader{state, int(info.Size())})
	})
}

// sizedReader lets a state machine allocate its buffer once.
type sizedReader struct {
	io.Reader
	maxBytes int
}

// GetMaxBytes returns an upper bound of the content's size.
func (r sizedReader) GetMaxBytes() int {
	return r.maxBytes
}

// Prune deletes the checkpoints that precede both the active one and appliedIndex.
func (d *Directory) Prune(appliedIndex uint64) error {
	for {
		index, log := d.findObsoleteCheckpoint(appliedIndex)
		if log == nil {
			return nil
		}
		if err := errors.Join(log.Close(), d.removeAtomically(formatIndex(index))); err != nil {
			return err
		}
		d.mutex.Lock()
		delete(d.checkpoints, index)
		d.mutex.Unlock()
	}
}

func (d *Directory) findObsoleteCheckpoint(appliedIndex uint64) (uint64, *checkpoint) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index, log := range d.checkpoints {
		if index < min(d.activeIndex, appliedIndex) {
			return index, log
		}
	}
	return 0, nil
}

// addCheckpoint consumes the snapshot file at temporaryPath. If the checkpoint does not fit, nothing is left of it.
func (d *Directory) addCheckpoint(last *replicapb.EntryID, temporaryPath string, expectedWALBytes int64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	index := last.GetIndex()
	if d.checkpoints[index] != nil || index < d.activeIndex {
		return os.Remove(temporaryPath)
	}
	err := d.createCheckpointLocked(last, temporaryPath, expectedWALBytes)
	if !IsOutOfSpace(err) {
		return err
	}
	if log := d.checkpoints[index]; log != nil {
		_ = log.Close() // Its content is discarded.
		delete(d.checkpoints, index)
	}
	// A crash may leave a snapshot without its WAL, which Read skips. A rename could need space.
	return errors.Join(err, os.RemoveAll(d.getWALPath(index)), os.RemoveAll(d.getPath(formatIndex(index))), os.RemoveAll(temporaryPath))
}

func (d *Directory) createCheckpointLocked(last *replicapb.EntryID, temporaryPath string, expectedWALBytes int64) error {
	index := last.GetIndex()
	if err := os.Mkdir(d.getPath(formatIndex(index)), 0o700); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, d.getSnapshotPath(index)); err != nil {
		return err
	}
	if err := errors.Join(syncDirectory(d.getPath(formatIndex(index))), syncDirectory(d.getPath())); err != nil {
		return err
	}
	log, err := wal.Create(zap.NewNop(), d.getWALPath(index), nil)
	if err != nil {
		// On a full disk the library returns a bare ENOSPC, which callers would not take for a disk failure.
		return &fs.PathError{Op: "create", Path: d.getWALPath(index), Err: err}
	}
	d.checkpoints[index] = &checkpoint{WAL: log}
	if err := log.SaveSnapshot(getWALStart(last)); err != nil {
		return err
	}
	return d.prefillWAL(index, expectedWALBytes)
}

// prefillWAL overwrites the start of a new WAL's unused space, which reads as
// zeros already, with zeros. The library only reserves that space, and each fsync
// into reserved blocks also has to write file system metadata, which takes as
// long again (journal/store-choice.md).
func (d *Directory) prefillWAL(index uint64, sizeBytes int64) error {
	file, err := os.OpenFile(d.getFirstSegmentPath(index), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	zeros := make([]byte, prefillWriteBytes)
	endOffset := min(sizeBytes, wal.SegmentSizeBytes-syncIntervalBytes)
	for offset := int64(walHeaderBytes); offset < endOffset && err == nil; {
		byteCount := prefillWriteBytes - offset%prefillWriteBytes
		_, err = file.WriteAt(zeros[:byteCount], offset)
		if offset += byteCount; err == nil && (offset%syncIntervalBytes == 0 || offset >= endOffset) {
			err = fileutil.Fdatasync(file)
		}
	}
	return errors.Join(err, file.Close())
}

// removeAtomically renames first, so that a crash cannot leave half a checkpoint
// that would pass for a corrupt one.
func (d *Directory) removeAtomically(name string) error {
	obsoletePath := d.getPath(name + ".obsolete")
	if err := os.Rename(d.getPath(name), obsoletePath); err != nil {
		return err
	}
	return os.RemoveAll(obsoletePath)
}

func (d *Directory) getSnapshotPath(index uint64) string {
	return d.getPath(formatIndex(index), "snapshot")
}

func (d *Directory) getWALPath(index uint64) string {
	return d.getPath(formatIndex(index), "wal")
}

func (d *Directory) getFirstSegmentPath(index uint64) string {
	return filepath.Join(d.getWALPath(index), "0000000000000000-0000000000000000.wal")
}

// formatIndex pads index, so that names sort by it.
func formatIndex(index uint64) string {
	return fmt.Sprintf("%020d", index)
}

func getWALStart(last *replicapb.EntryID) *walpb.Snapshot {
	// The WAL requires a ConfState; the membership is in the snapshot's header.
	return &walpb.Snapshot{Index: new(last.GetIndex()), Term: new(last.GetTerm()), ConfState: &raftpb.ConfState{}}
}
