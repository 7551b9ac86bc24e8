// Package fair bounds the processor time that expensive requests take from a node.
package fair

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

// idleAccountLifetime is how long a key's account outlives its last task and its debt.
// It is far longer than any task, so that no running task loses its account.
const idleAccountLifetime = time.Minute

// Config configures a Limiter.
type Config struct {
	// SlotCount is the number of tasks that run at once.
	SlotCount int
	// Share is the fraction of one slot that a key may use in the long run, and Burst
	// is the time that it may use beyond that. A Share of 0 sets no such limit.
	Share float64
	Burst time.Duration
	// MaxDelay bounds how long a key that has exceeded its share waits for that reason.
	MaxDelay time.Duration
}

// Limiter is a semaphore whose waiters have keys, such as token ids. A free slot goes
// to the key that has used the least time lately, so a key with one task does not wait
// for the many tasks of another. It is safe for concurrent use.
type Limiter struct {
	config Config

	mutex        sync.Mutex
	runningCount int
	accounts     map[string]*account
	// waiting lists the accounts that have waiters.
	waiting []*account
	// timer resumes the dispatch when a key is within its share again.
	timer *time.Timer
}

type account struct {
	// settledAt is when the key's share will have covered the time that it has used.
	settledAt time.Time
	// requestedAt is when the key last asked for a slot.
	requestedAt time.Time
	waiters     []chan struct{}
}

// NewLimiter returns a Limiter without tasks.
func NewLimiter(config Config) *Limiter {
	return &Limiter{config: config, accounts: map[string]*account{}}
}

// Acquire waits for a slot, or returns the error of ctx. Only the first call of
// release has an effect.
func (l *Limiter) Acquire(ctx context.Context, key string) (release func(), err error) {
	admitted := make(chan struct{})
	owner := l.addWaiter(key, admitted)
	select {
	case <-admitted:
	case <-ctx.Done():
		if l.removeWaiter(owner, admitted) {
			return nil, ctx.Err()
		}
	}
	startTime := time.Now()
	return sync.OnceFunc(func() { l.releaseSlot(owner, startTime) }), nil
}

// Run calls task in a slot.
func (l *Limiter) Run(ctx context.Context, key string, task func() error) error {
	release, err := l.Acquire(ctx, key)
	if err != nil {
		return err
	}
	defer release()
	return task()
}

func (l *Limiter) addWaiter(key string, admitted chan struct{}) *account {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	owner := l.accounts[key]
	now := time.Now()
	if owner == nil {
		// The account of a revoked token would otherwise stay for ever.
		maps.DeleteFunc(l.accounts, func(_ string, other *account) bool {
			return len(other.waiters) == 0 && min(now.Sub(other.settledAt), now.Sub(other.requestedAt)) > idleAccountLifetime
		})
		owner = &account{}
		l.accounts[key] = owner
	}
	owner.requestedAt = now
	if owner.waiters = append(owner.waiters, admitted); len(owner.waiters) == 1 {
		l.waiting = append(l.waiting, owner)
	}
	l.dispatchLocked()
	return owner
}

// removeWaiter returns false if the waiter has got a slot meanwhile.
func (l *Limiter) removeWaiter(owner *account, admitted chan struct{}) (isRemoved bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(owner.waiters, admitted)
	if index >= 0 {
		l.deleteWaiterLocked(owner, index)
	}
	return index >= 0
}

func (l *Limiter) deleteWaiterLocked(owner *account, index int) {
	if owner.waiters = slices.Delete(owner.waiters, index, index+1); len(owner.waiters) == 0 {
		l.waiting = slices.DeleteFunc(l.waiting, func(other *account) bool { return other == owner })
	}
}

func (l *Limiter) releaseSlot(owner *account, startTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runningCount--
	now := time.Now()
	if l.config.Share == 0 {
		owner.settledAt = now
	} else {
		debt := max(owner.settledAt.Sub(now), 0) + l.getSettlingTime(now.Sub(startTime))
		owner.settledAt = now.Add(min(debt, l.getSettlingTime(l.config.Burst)+l.config.MaxDelay))
	}
	l.dispatchLocked()
}

// getSettlingTime returns the time in which a key's share covers usedTime.
func (l *Limiter) getSettlingTime(usedTime time.Duration) time.Duration {
	return time.Duration(float64(usedTime) / l.config.Share)
}

// getDelay returns the time until the key is within its share and burst.
func (l *Limiter) getDelay(owner *account) time.Duration {
	if l.config.Share == 0 {
		return 0
	}
	return max(time.Until(owner.settledAt), 0) - l.getSettlingTime(l.config.Burst)
}

func (l *Limiter) dispatchLocked() {
	for l.runningCount < l.config.SlotCount && len(l.waiting) > 0 {
		next := slices.MinFunc(l.waiting, func(a, b *account) int { return a.settledAt.Compare(b.settledAt) })
		if delay := l.getDelay(next); delay > 0 {
			l.startTimerLocked(delay)
			return
		}
		l.runningCount++
		close(next.waiters[0])
		l.deleteWaiterLocked(next, 0)
	}
}

func (l *Limiter) startTimerLocked(delay time.Duration) {
	if l.timer != nil {
		l.timer.Stop()
	}
	l.timer = time.AfterFunc(delay, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.dispatchLocked()
	})
}
