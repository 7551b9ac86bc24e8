package controller

import "time"

// maxLoadBalance bounds for how long past idle time or past work counts.
const maxLoadBalance = 10 * maxInlineStepDuration

// receiverLoad decides whether the receiver of a stream steps depots itself, which saves a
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

// urgentDuration is how long after a safety rule a depot is stepped by every receiver. Its cut should have ended by then.
const urgentDuration = time.Second

// markUrgent follows a safety rule for d.
func (c *Controller) markUrgent(d *depot) {
	d.events.urgentUntil.Store(int64(c.readClock() + urgentDuration))
}

// stepByLoad reorders depots. A receiver without spare time steps only the urgent ones, and leaves the others to runTimers, which steps
// each once for many messages. Otherwise its stream would queue, and a cut would wait for that queue at each of its hops.
func (c *Controller) stepByLoad(depots []*depot, hasSpareTime bool) {
	if hasSpareTime {
		c.stepDepots(depots)
		return
	}
	now, urgentCount := int64(c.readClock()), 0
	for index, d := range depots {
		if d.events.urgentUntil.Load() > now {
			depots[urgentCount], depots[index] = d, depots[urgentCount]
			urgentCount++
		}
	}
	c.stepDepots(depots[:urgentCount])
	c.stepDepotsSoon(depots[urgentCount:], 0)
}
