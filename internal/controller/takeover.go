package controller

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

const (
	// maxUnfencedPercent of a takeover's chargers may be slow or have failed with their gateway.
	maxUnfencedPercent = 10
	// takeoverAllocationPercent is what the takeover of a depot allocates, relative to what remains of that.
	takeoverAllocationPercent = 200
	// For maxTakeoverDuration after it has got minLargeTakeoverPercent of its depots at once, or a new stream, a controller's late
	// work is not caused by writes. Throttling single writes would delay those of all depots. See journal/takeover-at-scale.md.
	minLargeTakeoverPercent = 10
	maxTakeoverDuration     = 5 * time.Second
)

// takeover is the epochs that one update has started. Each of their chargers needs a fence, for which changes
// wait, and a renewal, for which nothing does. So the renewals follow the fences. See journal/takeover-at-scale.md.
type takeover struct {
	controller *Controller
	depots     []*depot
	startedAt  time.Duration
}

// startTakeover follows an update. Only the session's receiver calls it.
func (c *Controller) startTakeover() {
	if len(c.session.startedDepots) > 0 {
		t := &takeover{controller: c, depots: c.session.startedDepots, startedAt: c.readClock()}
		if c.session.startedDepots = nil; 100*len(t.depots) >= minLargeTakeoverPercent*c.countDepots() {
			c.session.expectLateWork()
		}
		node.PostponeCollection(takeoverAllocationPercent * len(t.depots) / max(c.countDepots()-len(t.depots), 1))
		time.AfterFunc(tickPeriod, t.checkFences)
	}
}

func (s *session) expectLateWork() {
	s.takeoverEndsAt = s.controller.readClock() + maxTakeoverDuration
}

func (t *takeover) checkFences() {
	c, percentSum := t.controller, 0
	for _, d := range t.depots {
		percentSum += int(d.unfencedPercent.Load())
	}
	duration := c.readClock() - t.startedAt
	if percentSum > maxUnfencedPercent*len(t.depots) && duration < delivery.MaxFirstRenewalHold {
		time.AfterFunc(tickPeriod, t.checkFences)
		return
	}
	c.metrics.takeoverDurations.Observe(duration.Seconds())
	// A renewal costs about as much as a fence, so at that pace the queues stay short.
	for _, d := range t.depots {
		d.useReconciler(func(r *reconciler.Reconciler) { r.ReleaseFirstRenewals(c.readInstant(), duration) })
	}
}
