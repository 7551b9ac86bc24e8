package controller

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

// A change of the wide rules takes a pass over all depots. With thousands of them, rules that start and end many times a second
// would leave the receiver no time for anything else. So changes wait for the next pass, and any number of them share it.
const (
	// minSpacedBroadcast is the duration of a pass from which the next one waits.
	minSpacedBroadcast = 4 * time.Millisecond
	// broadcastSpacingFactor is that wait as a multiple of the pass. A safety rule waits only as long as the pass took.
	broadcastSpacingFactor = 3
)

// wideBroadcast belongs to the session's receiver.
type wideBroadcast struct {
	// isPending is set while depots may lack Controller.wideRules, and hasSafetyRule if that includes a new safety rule.
	isPending, hasSafetyRule bool
	// isBarrier is set if that includes a change that no confirmation may overtake (S21).
	isBarrier bool
	// These describe the latest pass. duration is 0 for a short one.
	endedAt, duration time.Duration
}

func (b *wideBroadcast) addUpdates(updates []*wire.WideRuleUpdate) {
	b.isPending = true
	b.isBarrier = b.isBarrier || slices.ContainsFunc(updates, func(update *wire.WideRuleUpdate) bool { return !update.MayBeOvertaken() })
	b.hasSafetyRule = b.hasSafetyRule || slices.ContainsFunc(updates, func(update *wire.WideRuleUpdate) bool {
		return slices.ContainsFunc(update.PutRules, (*wire.Rule).IsSafety)
	})
}

func (b *wideBroadcast) isDue(now time.Duration) bool {
	if b.hasSafetyRule {
		return now >= b.endedAt+b.duration
	}
	return b.isPending && now >= b.endedAt+broadcastSpacingFactor*b.duration
}

// broadcastWideRules gives every depot the wide rules. It steps them at once for a safety rule, and otherwise for at most inlineBudget.
func (c *Controller) broadcastWideRules(inlineBudget time.Duration) {
	b, wide, startedAt := &c.session.broadcast, c.wideRules.Load(), c.readClock()
	var depots []*depot
	for _, d := range c.listDepots() {
		if c.submitEvent(d, b.isBarrier, func(r *reconciler.Reconciler) { r.HandleUpdate(c.readInstant(), emptyUpdate, wide) }) {
			if depots = append(depots, d); b.hasSafetyRule {
				d.isUrgent.Store(true)
			}
		}
	}
	c.requestSteps(depots, inlineBudget)
	if *b = (wideBroadcast{endedAt: c.readClock()}); b.endedAt-startedAt >= minSpacedBroadcast {
		b.duration = b.endedAt - startedAt
	}
}
