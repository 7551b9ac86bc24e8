package simulation

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// clockJump is a step of the store's clock. size is not negative.
type clockJump struct {
	at, size time.Duration
}

func (s *store) recordClockError(clockError time.Duration) {
	s.clockError, s.clockErrors = clockError, append(s.clockErrors, timelineEntry[time.Duration]{s.now, clockError})
}

// hasUniqueDates reports whether the store's clock was right from start to end, and those dates denote no other time.
func (s *store) hasUniqueDates(start, end time.Duration) bool {
	overlaps := func(from, until time.Duration) bool { return from <= end && start <= until }
	var previous timelineEntry[time.Duration]
	for _, jump := range s.clockErrors {
		if offset := previous.value; offset != 0 && (overlaps(previous.since, jump.since) || overlaps(previous.since+offset, jump.since+offset)) {
			return false
		}
		// A clock that is set back repeats earlier dates. After a small step, the state machine's clock stands still instead.
		// And a backup from before the step has a future date, so no restore can know that it loses the time until then.
		isRepeated := jump.value < previous.value && overlaps(jump.since+jump.value, jump.since+previous.value)
		if isRepeated && (start < jump.since || previous.value-jump.value <= state.MaxClockHold || len(s.oracle.restoreTimes) > 0) {
			return false
		}
		previous = jump
	}
	return true
}

// jumpObservation is what one epoch can know of the jumps of the store's clock.
type jumpObservation struct {
	isConfirmed bool
	// confirmedAt is the true time at which the latest confirmation was requested.
	confirmedAt time.Duration
	// hasMissedJump stays set, because the owner may have taken steps for passed since.
	hasMissedJump bool
}

func (o *oracle) observeClockReading(depot *ownedDepot, startedAt time.Duration) {
	o.mayHaveMissedJump(depot)
	depot.isConfirmed, depot.confirmedAt = true, startedAt
}

// mayHaveMissedJump is false if each jump lay alone between two of the owner's confirmations,
// and was too large for the time between them. Its reports of enforcement must then be true.
func (o *oracle) mayHaveMissedJump(depot *ownedDepot) bool {
	if o.areJumpsLogged {
		return false
	}
	recentCount := 0
	for _, jump := range o.store.clockJumps {
		if jump.at < depot.confirmedAt {
			continue
		}
		recentCount++
		interval := o.now - depot.confirmedAt
		if !depot.isConfirmed || recentCount > 1 || jump.size <= interval+interval/25 {
			depot.hasMissedJump, o.hasMissedJump = true, true
		}
	}
	return depot.hasMissedJump
}

// mayAnyOwnerHaveMissedJump includes the former owners, whose reports on totals the store keeps.
func (o *oracle) mayAnyOwnerHaveMissedJump() bool {
	if len(o.store.clockJumps) == 0 {
		return false
	}
	for _, c := range o.controllers {
		for _, depot := range c.owned {
			o.mayHaveMissedJump(depot)
		}
	}
	return o.hasMissedJump
}

// runClockJumpPastStart cuts off chargers that have a step, and moves the store's clock to
// before or after its start. The cap that follows must not pass for enforced by that step.
func (w *world) runClockJumpPastStart() {
	amps, delay := w.random.Int32N(12), w.drawDuration(10*time.Second, 90*time.Second)
	end := w.now + delay + 5*time.Second
	rule := &wire.Rule{Id: "after-jump", Tier: "utility", Scope: &wire.Scope{Fleet: true}, MaxAmps: &amps}
	if w.HasTotals {
		rule.MaxAmps, rule.TotalMaxAmps = nil, &amps
	}
	scheduled := rule.CloneVT()
	scheduled.Id, scheduled.StartUnixMicros = "before-jump", new(w.store.readWallClock()+delay.Microseconds())
	w.saveRule(scheduled)
	w.runUntil(w.now + 3*time.Second)
	for _, d := range w.devices {
		if w.drawBool(0.7) {
			d.cutOff(end)
		}
	}
	w.store.setClockError(w.store.clockError + w.drawDuration(time.Second, 2*delay))
	w.runUntil(w.now + w.drawLogDuration(time.Millisecond, 5*time.Second))
	w.saveRule(rule)
	w.runUntil(end)
}
