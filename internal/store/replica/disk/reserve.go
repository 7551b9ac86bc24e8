package disk

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/sys/unix"
)

const (
	// spareBytes are left to small files when the reserve grows.
	spareBytes = 1 << 20
	// fullBelowBytes is the free space, beside a whole reserve, below which the disk counts as full.
	fullBelowBytes = 32 << 20
	// snapshotGrowthBytes and half of the latest snapshot's size cover the growth until the next one.
	snapshotGrowthBytes = 8 << 20
)

// reserve holds the space of the next checkpoint, so that the log can still be compacted once something
// else has filled the disk. Its file has no name: a copy of the directory lacks it, and after
// a crash its space is free for the repair of the log. See journal/gray-failures.md.
type reserve struct {
	mutex sync.Mutex
	// file is nil until the first MaintainReserve.
	file      *os.File
	sizeBytes int64
	// writerCount counts the snapshots that are being stored.
	writerCount int
	isFull      bool
}

// IsOutOfSpace reports whether err is that of a full disk or quota.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// MaintainReserve grows the reserve as far as there is room, and reports whether the disk is full.
// While a second checkpoint is being written or awaits Prune, it repeats its previous answer.
// growthBytes is by how much the state may grow while the disk is full.
func (d *Directory) MaintainReserve(growthBytes int64) (isFull bool, err error) {
	r := &d.reserve
	requiredBytes, checkpointCount := d.estimateCheckpointBytes()
	requiredBytes += 2 * growthBytes // Two snapshots exist at a time.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.writerCount > 0 || checkpointCount > 1 {
		return r.isFull, nil
	}
	if r.file == nil {
		if r.file, err = createUnnamedFile(d.path); err != nil {
			return IsOutOfSpace(err), err
		}
	}
	freeBytes, err := d.measureFreeBytes()
	if err != nil {
		return r.isFull, err
	}
	missingBytes := max(requiredBytes-r.sizeBytes, 0)
	r.isFull = freeBytes-missingBytes < fullBelowBytes
	if addedBytes := min(missingBytes, freeBytes-spareBytes); addedBytes > 0 {
		if err := unix.Fallocate(int(r.file.Fd()), 0, r.sizeBytes, addedBytes); err != nil {
			r.isFull = r.isFull || IsOutOfSpace(err)
			return r.isFull, fmt.Errorf("reserve %d bytes in %s: %w", addedBytes, d.path, err)
		}
		r.sizeBytes += addedBytes
	}
	return r.isFull, nil
}

func createUnnamedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "reserve-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// estimateCheckpointBytes counts two segments, since a WAL preallocates its next one too.
func (d *Directory) estimateCheckpointBytes() (sizeBytes int64, checkpointCount int) {
	d.mutex.Lock()
	activeIndex, checkpointCount := d.activeIndex, len(d.checkpoints)
	d.mutex.Unlock()
	sizeBytes = 2*wal.SegmentSizeBytes + snapshotGrowthBytes
	if info, err := os.Stat(d.getSnapshotPath(activeIndex)); err == nil {
		sizeBytes += info.Size() + info.Size()/2
	}
	return sizeBytes, checkpointCount
}

func (d *Directory) measureFreeBytes() (int64, error) {
	var statistics unix.Statfs_t
	if err := unix.Statfs(d.path, &statistics); err != nil {
		return 0, fmt.Errorf("measure the free space of %s: %w", d.path, err)
	}
	return int64(statistics.Bavail) * int64(statistics.Bsize), nil //nolint:unconvert // Bsize has 32 bits on some platforms.
}

// lendReserve frees the reserve for a new checkpoint, unless there is ample room without it. It does not grow until endLoan.
func (d *Directory) lendReserve() (endLoan func()) {
	r := &d.reserve
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writerCount++
	if freeBytes, err := d.measureFreeBytes(); r.sizeBytes > 0 && (err != nil || freeBytes < 2*r.sizeBytes) && r.file.Truncate(0) == nil {
		r.sizeBytes = 0
	}
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.writerCount--
	}
}

func (r *reserve) close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.file == nil {
		return nil
	}
	file := r.file
	r.file, r.sizeBytes = nil, 0
	return file.Close()
}
