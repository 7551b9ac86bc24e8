package controller

import "time"

// maxLoadBalance bounds for how long past idle time or past work counts.
const maxLoadBalance = 10 * maxInlineStepDuration

// receiverLoad decides whether the session's receiver steps depots itself, which saves a
// hand-off. It does so only while it waits more than it works. Otherwise that one goroutine
// limits the controller, and updates queue while cores are idle (journal/scale-out.md).
type receiverLoad struct {
	changedAt time.Duration
	// balance is the time spent waiting minus the time spent working.
	balance time.Duration
}

func (l *receiverLoad) startWaiting(now time.Duration) {
	l.balance, l.changedAt = max(l.balance-(now-l.changedAt), -maxLoadBalance), now
}

// startWorking returns how long the receiver may spend on routine steps.
func (l *receiverLoad) startWorking(now time.Duration) (inlineBudget time.Duration) {
	l.balance, l.changedAt = min(l.balance+(now-l.changedAt), maxLoadBalance), now
	return min(max(l.balance, 0), maxInlineStepDuration)
}
