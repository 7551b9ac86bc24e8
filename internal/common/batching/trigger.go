package batching

import (
	"sync"
	"time"
)

// Trigger limits the calls of a stage's flush function to one for each interval. It is safe for concurrent use.
type Trigger struct {
	policy *Policy
	flush  func()

	mutex     sync.Mutex
	flushedAt time.Time
	// dueAt is zero unless timer is running.
	dueAt time.Time
	timer *time.Timer
}

// NewTrigger returns a Trigger for flush, which must handle all work that is queued when it starts. Its calls may
// overlap, may find no work, and may follow the last Request by one interval.
func (p *Policy) NewTrigger(flush func()) *Trigger {
	return &Trigger{policy: p, flush: flush}
}

// Request follows the queuing of work of class. It calls flush on the caller's goroutine if no call has started
// in the current interval. Otherwise a timer does at the interval's end, or earlier for a more urgent request.
func (t *Trigger) Request(class Class) {
	if t.policy.GetInterval(class) == 0 || !t.postponeFlush(class) {
		t.flush()
	}
}

func (t *Trigger) postponeFlush(class Class) (isPostponed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, dueAt := time.Now(), t.policy.GetNextBatchTime(class, t.flushedAt)
	switch {
	case !dueAt.After(now):
		if !t.dueAt.IsZero() {
			t.timer.Stop()
		}
		t.flushedAt, t.dueAt = now, time.Time{}
		return false
	case t.timer == nil:
		t.dueAt, t.timer = dueAt, time.AfterFunc(dueAt.Sub(now), t.flushPostponed)
	case t.dueAt.IsZero() || dueAt.Before(t.dueAt):
		t.dueAt = dueAt
		t.timer.Reset(dueAt.Sub(now))
	}
	return true
}

func (t *Trigger) flushPostponed() {
	t.mutex.Lock()
	t.flushedAt, t.dueAt = time.Now(), time.Time{}
	t.mutex.Unlock()
	t.flush()
}
