// Package batching tells the stages of a process how long they may wait to collect a batch.
//
// Most of a small message's cost is the wake-up of a thread, so waiting saves CPU and costs latency. With spare
// processors the intervals are 0. They grow with the utilization of the processors that the process may use,
// so all processes that share those agree without communicating. See journal/adaptive-batching.md.
package batching

import (
	"math"
	"sync/atomic"
	"time"
)

// Class is the kind of work in a batch. Its value is the interval between batches when the CPU is scarcest.
// Each is a multiple of the previous one, so that the stages of a process share their wake-ups.
type Class time.Duration

const (
	// Safety is work that includes a safety write or a safety cut, or input that has not been read and may.
	Safety = Class(2 * time.Millisecond)
	// Routine is all other work on the path from a change to its acknowledged limits.
	Routine = 2 * Safety
	// Commit is routine work whose batches each cost an fsync on every store.
	Commit = 2 * Routine
)

// minWaitingScarcity is where the intervals start to grow. Below it, a thread rarely waits for a processor, and the timers
// of short intervals cost as many wake-ups as they save. See journal/stage-waits.md.
const minWaitingScarcity = 0.5

// ComputeInterval returns the time between two batches for a resource with this scarcity.
func (c Class) ComputeInterval(scarcity float64) time.Duration {
	fraction := max(scarcity-minWaitingScarcity, 0) / (1 - minWaitingScarcity)
	return time.Duration(fraction*float64(Safety)) * time.Duration(c/Safety)
}

// Policy is shared by all stages of a process, and is safe for concurrent use. A nil Policy never waits.
type Policy struct {
	epoch time.Time
	// scarcityBits has a float64.
	scarcityBits atomic.Uint64
	busyPercent  atomic.Uint32
}

// NewPolicy returns a policy whose scarcity, from 0 to 1, is constant unless FollowUtilization runs.
func NewPolicy(scarcity float64) *Policy {
	policy := &Policy{epoch: time.Now()}
	policy.setScarcity(scarcity)
	return policy
}

func (p *Policy) setScarcity(scarcity float64) {
	p.scarcityBits.Store(math.Float64bits(scarcity))
}

// GetScarcity returns 0 with spare processors, and 1 while each class's longest interval applies.
func (p *Policy) GetScarcity() float64 {
	if p == nil {
		return 0
	}
	return math.Float64frombits(p.scarcityBits.Load())
}

// GetBusyPercent returns the latest utilization that FollowUtilization has measured.
func (p *Policy) GetBusyPercent() uint32 {
	if p == nil {
		return 0
	}
	return p.busyPercent.Load()
}

// GetInterval returns the current time between two batches of class. It is 0 while processors are spare.
func (p *Policy) GetInterval(class Class) time.Duration {
	return class.ComputeInterval(p.GetScarcity())
}

// GetNextBatchTime returns the end of the interval that contains previousBatchTime. A stage that has been idle thus
// gets a time in the past. The intervals of all stages in the process end together.
func (p *Policy) GetNextBatchTime(class Class, previousBatchTime time.Time) time.Time {
	interval := p.GetInterval(class)
	if interval == 0 || previousBatchTime.Before(p.epoch) {
		return previousBatchTime
	}
	return previousBatchTime.Add(interval - previousBatchTime.Sub(p.epoch)%interval)
}

// WaitForNextBatch is for a loop that has handled a batch which began at startTime, and has no backlog.
func (p *Policy) WaitForNextBatch(class Class, startTime time.Time) {
	time.Sleep(time.Until(p.GetNextBatchTime(class, startTime)))
}
