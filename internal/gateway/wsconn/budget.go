package wsconn

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// Budget bounds the memory of the large messages of many peers. It is safe for concurrent use.
//
// A peer that waits for its share is not read, so its reply to a limit waits too. Holders that
// have stalled in the middle of their messages are therefore shut down while any peer waits.
type Budget struct {
	bytes        *semaphore.Weighted
	stallTimeout time.Duration
	createdAt    time.Time
	// shares is the set of each *share that has been acquired.
	shares sync.Map
}

// share is the part of a Budget that one message holds.
type share struct {
	conn      *Conn
	byteCount int64
	// timer bounds the time that the message may take.
	timer *time.Timer
	// idleSince is the time.Duration from createdAt at which the reader ran out of input, or 0 while it has some.
	idleSince atomic.Int64
}

// NewDefaultBudget returns the budget of a gateway's chargers, or of its connections to the CSMS.
func NewDefaultBudget() *Budget {
	return NewBudget(largeMessageBudgetBytes, largeMessageStallTimeout)
}

// NewBudget takes a byteCount of at least codec.MaxMessageBytes.
func NewBudget(byteCount int64, stallTimeout time.Duration) *Budget {
	return &Budget{bytes: semaphore.NewWeighted(byteCount), stallTimeout: stallTimeout, createdAt: time.Now()}
}

// CountShares returns the number of messages that hold a part of the budget.
func (b *Budget) CountShares() (count int) {
	for range b.shares.Range {
		count++
	}
	return count
}

// acquireShare blocks until byteCount is free or conn is shut down.
func (b *Budget) acquireShare(conn *Conn, byteCount int64) (*share, error) {
	acquired := &share{conn: conn, byteCount: byteCount, timer: time.AfterFunc(largeMessageTimeout, conn.ShutDown)}
	if !b.bytes.TryAcquire(byteCount) {
		err := conn.runUntilShutDown(func(ctx context.Context) error {
			go b.evictStalledHolders(ctx)
			return b.bytes.Acquire(ctx, byteCount)
		})
		if err != nil {
			acquired.timer.Stop()
			return nil, err
		}
	}
	b.shares.Store(acquired, nil)
	return acquired, nil
}

// evictStalledHolders runs until ctx ends.
func (b *Budget) evictStalledHolders(ctx context.Context) {
	for ticks := time.Tick(b.stallTimeout / 4); ; {
		for key := range b.shares.Range {
			held := key.(*share)
			if idleSince := time.Duration(held.idleSince.Load()); idleSince != 0 && time.Since(b.createdAt)-idleSince >= b.stallTimeout {
				held.conn.ShutDown()
			}
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

// recordIdle does nothing if held is nil.
func (b *Budget) recordIdle(held *share, isIdle bool) {
	switch {
	case held == nil:
	case isIdle:
		held.idleSince.Store(int64(time.Since(b.createdAt)))
	default:
		held.idleSince.Store(0)
	}
}

// releaseShare does nothing if held is nil.
func (b *Budget) releaseShare(held *share) {
	if held != nil {
		held.timer.Stop()
		b.shares.Delete(held)
		b.bytes.Release(held.byteCount)
	}
}
