package wsconn

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

// countBytes sets r.delay if byteCount exceeds the peer's rate. isLarge is set for the data of a large message.
func (r *reader) countBytes(byteCount int, isLarge bool) {
	now := time.Now()
	if !r.limiter.AllowN(now, byteCount) {
		r.delay, r.isDelayTransferable = r.limiter.ReserveN(now, byteCount).DelayFrom(now), isLarge
	}
}

// waitForDelay blocks for r.delay, or until ctx ends. A large message causes a delay of seconds, for which the reply to a
// cut would wait too. So as soon as the peer is expedited, the rest of that delay is charged to the Budget instead.
func (r *reader) waitForDelay(ctx context.Context) error {
	delayCtx, cancel := context.WithTimeout(ctx, r.delay)
	defer cancel()
	if !r.isDelayTransferable || !r.transferDelay(delayCtx) {
		<-delayCtx.Done()
	}
	r.delay = 0
	return ctx.Err()
}

// transferDelay returns false if the peer is not expedited, or the Budget cannot cover its excess, before the deadline of ctx.
func (r *reader) transferDelay(ctx context.Context) bool {
	_ = r.conn.runUntilExpedited(ctx, func(ctx context.Context) error { <-ctx.Done(); return nil }) // WaitN fails if ctx has ended.
	// The minimum bounds the rate of tiny fragments.
	excessBytes := max(int(-r.limiter.Tokens()), messageOverheadBytes)
	if r.budget.expeditedLimiter.WaitN(ctx, excessBytes) != nil {
		return false
	}
	r.limiter = *rate.NewLimiter(BytesPerSecond, BurstBytes)
	r.limiter.ReserveN(time.Now(), BurstBytes)
	return true
}
