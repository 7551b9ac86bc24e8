package replica

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

const (
	// FullDiskGrowthBytes is by how much the state may grow while the disk is full.
	FullDiskGrowthBytes = 32 << 20

	spaceCheckInterval = 100 * time.Millisecond
	// snapshotRetryDelay follows a snapshot that did not fit on the disk.
	snapshotRetryDelay = time.Second
)

// LacksSpace reports whether a disk is full, and the running members with room are no majority. The log
// still takes proposals, in its preallocated segments, but the state may grow by only FullDiskGrowthBytes.
func (r *Replica) LacksSpace() bool {
	return r.lacksSpace.Load()
}

// runSpaceChecks keeps the directory's reserve, and tells the core whether the disk is full.
func (r *Replica) runSpaceChecks() error {
	wasFull, hasWarned := false, false
	for wait.Sleep(r.lifetime, spaceCheckInterval) == nil {
		isFull, err := r.checkDisk()
		if err != nil && !hasWarned {
			hasWarned = true
			r.config.Node.Logger.Warn("cannot reserve space for the next snapshot", "error", err)
		}
		if isFull = isFull || r.hasSnapshotFailed.Load(); isFull != wasFull {
			wasFull = isFull
			r.config.Node.Logger.Warn("the state of the disk changed", "is_full", isFull, "data_directory", r.config.DataDirectory)
		}
		r.update(func() {
			r.core.SetDiskFull(isFull)
			r.lacksSpace.Store(r.core.LacksSpace())
		})
	}
	return nil
}

func (r *Replica) checkDisk() (isFull bool, err error) {
	if r.config.Group.IsDiskFull != nil {
		return r.config.Group.IsDiskFull(), nil
	}
	return r.directory.MaintainReserve(FullDiskGrowthBytes)
}

// abandonSnapshot follows a snapshot that did not fit. Nothing durable depends on it, so the node goes on with its log.
func (r *Replica) abandonSnapshot(cause error) {
	if !r.hasSnapshotFailed.Swap(true) {
		r.config.Node.Logger.Error("a snapshot of the "+r.config.Group.Name+" does not fit on the disk; retrying", "error", cause)
	}
	r.deleteQuarantineIfReady()
	_ = wait.Sleep(r.lifetime, snapshotRetryDelay) // A stop makes update do nothing.
	r.update(r.core.AbandonSnapshot)
}

// deleteQuarantineIfReady frees the state that a node which has caught up no longer needs.
func (r *Replica) deleteQuarantineIfReady() {
	if r.CheckReady() != nil {
		return
	}
	if err := r.directory.DeleteQuarantine(); err != nil {
		r.config.Node.Logger.Warn("cannot delete the quarantined state", "error", err)
	}
}
