package controller

import (
	"math"
	"time"
)

const (
	// maxInlineStepDuration bounds how long routine steps keep a safety rule unread.
	maxInlineStepDuration = time.Millisecond
	unlimitedBudget       = time.Duration(math.MaxInt64)
	// maxLoadBalance bounds for how long past idle time or past work counts.
	maxLoadBalance = 10 * maxInlineStepDuration
	// workWeight is the time that a receiver must wait for each unit of work.
	workWeight = 3
)

// receiverLoad decides whether the receiver of a stream steps depots itself, which saves a hand-off. It does so only while it
// works for less than a quarter of the time. Otherwise that one goroutine limits the controller, and its stream
// queues while cores are idle (journal/scale-out.md). A cut would wait for that queue at each of its hops.
type receiverLoad struct {
	changedAt time.Duration
	// balance is the time spent waiting minus workWeight times that spent working.
	balance time.Duration
}

func (l *receiverLoad) startWaiting(now time.Duration) {
	l.balance, l.changedAt = max(l.balance-workWeight*(now-l.changedAt), -maxLoadBalance), now
}

// startWorking returns how long the receiver may spend on routine steps.
func (l *receiverLoad) startWorking(now time.Duration) (inlineBudget time.Duration) {
	l.balance, l.changedAt = min(l.balance+(now-l.changedAt), maxLoadBalance), now
	return min(max(l.balance, 0), maxInlineStepDuration)
}
