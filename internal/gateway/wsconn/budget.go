package wsconn

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// Budget bounds the memory of the large messages of many peers. It is safe for concurrent use.
//
// A peer that waits for its share is not read, so its reply to a limit waits too. Holders that
// have stalled in the middle of their messages are therefore shut down while any peer waits.
// Those that are merely slow are not, so an expedited peer uses a reserve instead of waiting for them.
type Budget struct {
	// A holder of reserve is shut down after stallTimeout if another peer waits for it.
	bytes, reserve *semaphore.Weighted
	stallTimeout   time.Duration
	createdAt      time.Time
	// expeditedLimiter is charged with the bytes by which the large messages of expedited peers exceed their own rates.
	expeditedLimiter *rate.Limiter
	// shares is the set of each *share that has been acquired.
	shares sync.Map
}

// peer is a Conn as a Budget uses it.
type peer interface {
	ShutDown()
	runUntilShutDown(wait func(context.Context) error) error
	runUntilExpedited(ctx context.Context, wait func(context.Context) error) error
}

// share is the part of a Budget that one message holds.
type share struct {
	conn      peer
	byteCount int64
	// source is the bytes or the reserve of the Budget.
	source     *semaphore.Weighted
	acquiredAt time.Time
	// timer bounds the time that the message may take.
	timer *time.Timer
	// idleSince is the time.Duration from createdAt at which the reader ran out of input, or 0 while it has some.
	idleSince atomic.Int64
}

// NewDefaultBudget returns the budget of a gateway's chargers, or of its connections to the CSMS.
func NewDefaultBudget() *Budget {
	return NewBudget(largeMessageBudgetBytes, largeMessageReserveBytes, largeMessageStallTimeout)
}

// NewBudget takes a byteCount and a reserveBytes of at least codec.MaxMessageBytes each.
func NewBudget(byteCount, reserveBytes int64, stallTimeout time.Duration) *Budget {
	return &Budget{
		bytes: semaphore.NewWeighted(byteCount), reserve: semaphore.NewWeighted(reserveBytes), stallTimeout: stallTimeout, createdAt: time.Now(),
		expeditedLimiter: rate.NewLimiter(expeditedBytesPerSecond, expeditedBurstBytes),
	}
}

// CountShares returns the number of messages that hold a part of the budget.
func (b *Budget) CountShares() (count int) {
	for range b.shares.Range {
		count++
	}
	return count
}

// acquireShare blocks until byteCount is free or conn is shut down.
func (b *Budget) acquireShare(conn peer, byteCount int64) (*share, error) {
	acquired := &share{conn: conn, byteCount: byteCount, source: b.bytes, timer: time.AfterFunc(largeMessageTimeout, conn.ShutDown)}
	if !b.bytes.TryAcquire(byteCount) {
		if err := conn.runUntilShutDown(func(ctx context.Context) error { return b.waitForShare(ctx, acquired) }); err != nil {
			acquired.timer.Stop()
			return nil, err
		}
	}
	acquired.acquiredAt = time.Now()
	b.shares.Store(acquired, nil)
	return acquired, nil
}

// waitForShare changes to the reserve as soon as the peer is expedited. The caller then ends ctx.
func (b *Budget) waitForShare(ctx context.Context, requested *share) error {
	go b.evictHolders(ctx, b.hasStalled)
	err := requested.conn.runUntilExpedited(ctx, func(ctx context.Context) error { return b.bytes.Acquire(ctx, requested.byteCount) })
	if err == nil || ctx.Err() != nil {
		return err
	}
	if requested.source = b.reserve; b.reserve.TryAcquire(requested.byteCount) {
		return nil
	}
	go b.evictHolders(ctx, func(held *share) bool {
		return held.source == b.reserve && time.Since(held.acquiredAt) >= b.stallTimeout
	})
	return b.reserve.Acquire(ctx, requested.byteCount)
}

func (b *Budget) hasStalled(held *share) bool {
	idleSince := time.Duration(held.idleSince.Load())
	return idleSince != 0 && time.Since(b.createdAt)-idleSince >= b.stallTimeout
}

// evictHolders runs until ctx ends.
func (b *Budget) evictHolders(ctx context.Context, isSelected func(*share) bool) {
	for ticks := time.Tick(b.stallTimeout / 4); ; {
		for key := range b.shares.Range {
			if held := key.(*share); isSelected(held) {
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
		held.source.Release(held.byteCount)
	}
}
