package reconciler

import (
	"bytes"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// SiteClosure tells the store that a delegation has no reconciler any more (D8). A site's process has one.
//
// Only a delegation that the store has named to this process is closed. The process held its lock by then, so
// no other process with that lock was alive, and no delayed message of a dead one can close a live one's delegation.
type SiteClosure struct {
	// LockID is that of the process's wire.Site.
	LockID []byte
	write  *wire.DepotWrite
	dueAt  unit.Instant
	// hasEpoch is set from an assignment until its revocation. restoredEpoch is that of the delegation by which a restore has revoked it, or 0.
	hasEpoch      bool
	restoredEpoch uint64
}

// HandleUpdate takes each update of the session. The reconciler that a revocation ends must never be stepped again.
func (c *SiteClosure) HandleUpdate(update *wire.DepotUpdate) {
	open := update.OpenDelegation
	// The backup may name an earlier machine. Its delegation was closed before this process got one, and only this process could close that.
	if c.hasEpoch && update.IsDelegationAssumed {
		c.restoredEpoch = open.GetEpoch()
	}
	c.write, c.hasEpoch = nil, !update.Revoked && (c.hasEpoch || update.Assignment != nil)
	if open != nil && (len(open.LockId) == 0 || bytes.Equal(open.LockId, c.LockID) || open.Epoch == c.restoredEpoch) {
		c.write, c.dueAt = &wire.DepotWrite{DepotId: update.DepotId, Epoch: open.Epoch, EndsEpoch: true}, unit.DistantPast
	}
}

// IsPending reports whether the store has yet to commit a closure.
func (c *SiteClosure) IsPending() bool {
	return c.write != nil
}

// TakeWrite returns the write that is due, or nil. The caller calls it after HandleUpdate, and periodically while IsPending.
func (c *SiteClosure) TakeWrite(now unit.Instant) *wire.DepotWrite {
	if c.write == nil || now < c.dueAt {
		return nil
	}
	c.dueAt = now.Add(epochRequestInterval)
	return c.write.CloneVT()
}
