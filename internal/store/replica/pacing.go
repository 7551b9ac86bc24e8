package replica

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
)

// minBatchInterval limits the rate of routine group commits on a fast disk even while processors are spare, since
// each costs three fsyncs and four messages whatever its size. See journal/wakeups.md.
const minBatchInterval = 1600 * time.Microsecond

// One goroutine applies all entries, and larger batches find more in its caches. So its utilization
// over utilizationInterval counts like that of the CPU, however many other processors are idle.
const utilizationInterval = 500 * time.Millisecond

// Urgency selects how long a proposal may wait for others to share its group commit.
type Urgency uint8

const (
	// Routine proposals wait for minBatchInterval, or for batching.Commit while the CPU is scarce.
	Routine Urgency = iota
	// Urgent proposals wait only while the CPU is scarce, and then half as long.
	Urgent
	// Background proposals wait for backgroundInterval, since nobody waits for them.
	Background
)

const backgroundInterval = 40 * time.Millisecond

// pacer has the times of the leader's group commits. It needs the replica's mutex.
type pacer struct {
	policy     *batching.Policy
	releasedAt time.Time
	// dueAt is zero unless timer is running.
	dueAt time.Time
	timer *time.Timer
	// applyDuration is the state machine's busy time since measuredAt, and applyScarcity follows from that before.
	measuredAt    time.Time
	applyDuration time.Duration
	applyScarcity float64
}

// recordApply follows each task that applies entries.
func (p *pacer) recordApply(start, end time.Time) {
	p.applyDuration += end.Sub(start)
	if elapsed := end.Sub(p.measuredAt); elapsed >= utilizationInterval {
		p.applyScarcity = batching.ComputeScarcity(float64(p.applyDuration) / float64(elapsed))
		p.measuredAt, p.applyDuration = end, 0
	}
}

// getDueTime returns a time in the past if the leader has been idle.
func (p *pacer) getDueTime(urgency Urgency) time.Time {
	class, minInterval := batching.Commit, minBatchInterval
	switch urgency {
	case Urgent:
		class, minInterval = batching.Routine, 0
	case Background:
		minInterval = backgroundInterval
	}
	if minInterval = max(minInterval, class.ComputeInterval(p.applyScarcity)); p.policy.GetInterval(class) < minInterval {
		return p.releasedAt.Add(minInterval)
	}
	return p.policy.GetNextBatchTime(class, p.releasedAt)
}

// scheduleBatch follows each proposal, and needs the mutex.
func (r *Replica) scheduleBatch(urgency Urgency) {
	p := &r.pacer
	if !r.core.IsHoldingProposals() {
		return
	}
	switch now, dueAt := time.Now(), p.getDueTime(urgency); {
	case !dueAt.After(now):
		r.releaseBatch()
	case p.timer == nil:
		p.dueAt, p.timer = dueAt, time.AfterFunc(dueAt.Sub(now), func() { r.update(r.releaseBatch) })
	case p.dueAt.IsZero() || dueAt.Before(p.dueAt):
		p.dueAt = dueAt
		p.timer.Reset(dueAt.Sub(now))
	}
}

// releaseBatch needs the mutex. The core starts the group commit as soon as the disk is free.
func (r *Replica) releaseBatch() {
	p := &r.pacer
	if !p.dueAt.IsZero() {
		p.timer.Stop()
	}
	p.releasedAt, p.dueAt = time.Now(), time.Time{}
	r.core.ReleaseBatch()
}
