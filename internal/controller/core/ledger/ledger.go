// Package ledger is the one account of what a depot's chargers may draw, now or later,
// under what has been sent to them. Grants, status and the cap history all read it.
//
// A charger's exposure is the highest of its reservations. A grant is reserved
// before it is sent, released when a later one is in force, and shrinks at its
// steps and when it expires. A disconnect releases nothing (S4).
//
// An Account evaluates those same reservations at different times:
//
//	GetExposure          until each is released   for headroom
//	GetSteppedExposure   now                      for whether a cap holds
//	GetExposureAt        at a later breakpoint    for step ceilings
//	GetStanding          now, without settling    for whether a grant is an increase
package ledger

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/storeclock"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Ledger adds to a View the methods that change it. Chargers are layout indexes.
type Ledger struct {
	View
	// nextRelease is no later than the next instant at which a reservation shrinks, and
	// nextNominal no later than the next step by the store's clock.
	nextRelease unit.Instant
	nextNominal unit.StoreTime
	// mayHavePostponedShares is set if any step may be at unreachableBreakpoint.
	mayHavePostponedShares bool
	// advancedAt is the confirmation of the latest Advance.
	advancedAt unit.Instant
	// passedTime is the highest by which any step has counted as taken since the latest FollowStepBack.
	passedTime unit.StoreTime
	// offlineAmps has each account's part of offlineSums.
	offlineAmps []unit.Amps
}

// usualListLength has room for the grant in force and one in flight.
const usualListLength = 2

// New returns a ledger without reservations.
func New(depot *layout.Layout, clock *storeclock.Clock, baseLoad, worstBaseLoad layout.Counters) *Ledger {
	l := &Ledger{advancedAt: clock.GetConfirmedAt(), View: View{
		layout: depot, clock: clock, baseLoad: baseLoad, worstBaseLoad: worstBaseLoad,
		accounts: make([]Account, len(depot.Chargers)), counters: make([]counter, depot.GetCounterCount()),
	}}
	// Neighbors change together, so their lists start out adjacent in memory.
	entries, peaks := make([][usualListLength]entry, len(l.accounts)), make([][usualListLength]peak, len(l.counters))
	for index := range l.accounts {
		l.accounts[index] = Account{entries: entries[index][:0], settle: depot.Chargers[index].Settle, isDraining: depot.Chargers[index].Draining, clock: clock}
	}
	for index := range l.counters {
		l.counters[index].peaks, l.counters[index].stepFreeAmps = peaks[index][:0], unit.Unlimited
	}
	if depot.OfflineLimits != nil {
		l.offlineSums, l.offlineAmps = depot.NewCounters(), make([]unit.Amps, len(l.accounts))
	}
	return l
}

// CopyReservations gives a charger the reservations that it has as oldCharger in the ledger of an earlier layout.
func (l *Ledger) CopyReservations(now unit.Instant, charger int, old *Ledger, oldCharger int) {
	account, source := &l.accounts[charger], &old.accounts[oldCharger]
	account.entries, account.replacedSequence = append(account.entries[:0], source.entries...), source.replacedSequence
	if addedSettle := account.settle - source.settle; addedSettle > 0 {
		account.entries = slices.Insert(account.entries, 0, old.listReleasedEntries(oldCharger, l.clock.GetConfirmedAt().Add(-addedSettle))...)
		for index := range account.entries {
			account.entries[index].postpone(addedSettle)
		}
	}
	l.updateAccount(now, charger)
}

// listReleasedEntries returns a superseded entry for each current that the charger's account has released after since. The peaks
// reach back to before the latest confirmation, which no edit precedes (S21), so they have all that was released while an edit was on its way.
func (l *Ledger) listReleasedEntries(charger int, since unit.Instant) (released []entry) {
	for _, p := range l.counters[l.layout.GetChargerCounter(charger)].peaks {
		if p.until > since && p.chargerAmps > 0 {
			reservation := Reservation{Profile: Profile{LimitAmps: p.chargerAmps, HeldUntil: p.until}, IsStoredCeiling: p.confirmedAmps < p.chargerAmps}
			released = append(released, entry{Reservation: reservation, jumpSum: l.clock.GetJumpSum(), settledAt: p.until, timedAt: p.until})
		}
	}
	return released
}

// ReinstateShares counts each worst-case share that a longer settle time has withdrawn again, if its
// vehicle will have followed it by readingsEnd (S17). It returns the chargers with such a share.
func (l *Ledger) ReinstateShares(now, readingsEnd unit.Instant) (changed []int) {
	if !l.mayHavePostponedShares {
		return nil
	}
	l.mayHavePostponedShares = false
	for charger := range l.accounts {
		hasChanged := false
		for index := range l.accounts[charger].entries {
			e := &l.accounts[charger].entries[index]
			for stepIndex, step := range e.Steps {
				switch {
				case step.From != unreachableBreakpoint:
				case step.Latest > readingsEnd:
					l.mayHavePostponedShares = true
				default:
					e.Steps, hasChanged = slices.Clone(e.Steps), true
					e.Steps[stepIndex].From = ReadingsEnd
				}
			}
		}
		if hasChanged {
			l.updateAccount(now, charger)
			changed = append(changed, charger)
		}
	}
	return changed
}

// SetFloor makes amps the charger's least exposure, with or without a lease.
func (l *Ledger) SetFloor(now unit.Instant, charger int, amps unit.Amps, isEstimate bool) {
	l.accounts[charger].floorAmps, l.accounts[charger].isFloorEstimate = amps, isEstimate
	l.updateAccount(now, charger)
}

// SetCeiling replaces the highest ceiling that the store may have for the charger.
func (l *Ledger) SetCeiling(now unit.Instant, charger int, ceiling Profile, isShareStored bool) {
	a := &l.accounts[charger]
	hasSteps := len(ceiling.Steps)+len(a.ceiling.Steps) > 0
	if a.ceiling, a.isShareStored = ceiling, isShareStored; hasSteps {
		l.updateAccount(now, charger)
	}
}

// Reserve adds the charger's latest reservation, whose steps may be stepDelay late already. It
// drops those that it covers, which bounds the list for a charger that acknowledges nothing.
func (l *Ledger) Reserve(now unit.Instant, charger int, added Reservation, stepDelay time.Duration) {
	account, jumpSum := &l.accounts[charger], l.clock.GetJumpSum()-stepDelay
	added.LimitAmps = max(added.LimitAmps, added.FallbackAmps)
	account.entries = slices.DeleteFunc(account.entries, func(e entry) bool {
		return e.jumpSum == jumpSum && added.covers(&e.Profile) && added.getOfflineAmps() >= e.getOfflineAmps()
	})
	timedAt := now
	if added.Sequence > 0 { // The anchors of a grant are confirmed (S6).
		timedAt = min(now, l.clock.GetAnchorCutoff()-1)
	}
	account.entries = append(account.entries, entry{Reservation: added, jumpSum: jumpSum, settledAt: unit.DistantFuture, timedAt: timedAt})
	l.updateAccount(now, charger)
}

// Replace is Reserve for a report that supersedes all of the charger's reservations, which have at most lastSequence.
func (l *Ledger) Replace(now unit.Instant, charger int, added Reservation, lastSequence unit.Sequence, stepDelay time.Duration) {
	account := &l.accounts[charger]
	account.replacedSequence = lastSequence
	for index := range account.entries {
		account.entries[index].settledAt = min(account.entries[index].settledAt, l.getSettledAt(now, charger))
	}
	l.Reserve(now, charger, added, stepDelay)
	l.releaseSettled(now, charger, unit.DistantPast)
}

// Supersede records that the charger will never again apply a reservation below
// sequence. Those are released once its vehicle has settled.
func (l *Ledger) Supersede(now unit.Instant, charger int, sequence unit.Sequence) {
	account := &l.accounts[charger]
	if sequence <= account.replacedSequence {
		return
	}
	for index := range account.entries {
		if e := &account.entries[index]; e.Sequence < sequence {
			e.settledAt = min(e.settledAt, l.getSettledAt(now, charger))
		}
	}
	l.releaseSettled(now, charger, unit.DistantPast)
}

// RecordLimit shrinks the reservation with this sequence to its fallback if the
// charger reports that as its limit, which means that the lease has ended there.
func (l *Ledger) RecordLimit(now unit.Instant, charger int, sequence unit.Sequence, limitAmps unit.Amps) {
	account := &l.accounts[charger]
	for index := range account.entries {
		if e := &account.entries[index]; e.Sequence == sequence && !e.isSuperseded() && limitAmps <= e.FallbackAmps && e.LimitAmps > e.FallbackAmps {
			settling := *e
			settling.settledAt, e.LimitAmps = l.getSettledAt(now, charger), e.FallbackAmps
			account.entries = slices.Insert(account.entries, index, settling)
			l.releaseSettled(now, charger, unit.DistantPast)
			return
		}
	}
}

// getSettledAt returns unit.DistantPast for a charger whose release needs no confirmation.
func (l *Ledger) getSettledAt(now unit.Instant, charger int) unit.Instant {
	if settle := l.layout.Chargers[charger].Settle; settle > 0 {
		return now.Add(settle)
	}
	return unit.DistantPast
}

func (l *Ledger) releaseSettled(now unit.Instant, charger int, until unit.Instant) {
	account := &l.accounts[charger]
	account.entries = slices.DeleteFunc(account.entries, func(e entry) bool { return e.settledAt <= until })
	l.updateAccount(now, charger)
}

// IsAdvanceDue reports whether Advance may change anything.
func (l *Ledger) IsAdvanceDue() bool {
	return l.clock.GetConfirmedAt() >= l.nextRelease || l.clock.GetPassedTime() >= l.nextNominal || l.clock.GetPassedTime() < l.passedTime
}

// FollowStepBack precedes Advance. If the store's clock was set back, the steps that it had passed may never have been
// taken (S18). So it withdraws the bounds that rest on those, and returns their counters.
func (l *Ledger) FollowStepBack(now unit.Instant) (raised []int32) {
	if l.clock.GetPassedTime() >= l.passedTime {
		return nil
	}
	l.passedTime = l.clock.GetPassedTime()
	for charger := range l.accounts {
		l.updateAccount(now, charger)
	}
	for counter := range int32(len(l.counters)) {
		previousAmps := l.GetBound(counter)
		if l.SetBound(counter, max(previousAmps, l.counters[counter].stepFreeAmps)); l.GetBound(counter) > previousAmps {
			raised = append(raised, counter)
		}
	}
	return raised
}

// Advance shrinks or releases the reservations whose time had come at the latest confirmation.
// It does not go by now, because a successor may have renewed a lease since (S6). It returns
// the chargers whose exposure fell.
func (l *Ledger) Advance(now unit.Instant) (lowered []int) {
	defer func() { l.advancedAt = l.clock.GetConfirmedAt() }()
	if !l.IsAdvanceDue() {
		return nil
	}
	l.nextRelease, l.nextNominal = unit.DistantFuture, math.MaxInt64
	confirmedAt := l.clock.GetConfirmedAt()
	for charger, previous := range l.accounts {
		account := &l.accounts[charger]
		for index := range account.entries {
			e := &account.entries[index]
			if e.TakeSteps(Breakpoint{}, confirmedAt); e.HeldUntil <= confirmedAt && e.LimitAmps > e.FallbackAmps {
				e.LimitAmps, e.IsEstimate = e.FallbackAmps, false
			}
		}
		l.releaseSettled(now, charger, confirmedAt)
		// A settled reservation may differ from its successor only in a step, whose ceiling can now fall.
		// A floor hides the release from the exposure, but not from the record.
		mayHaveNewRecord := (previous.hasSteps || previous.floorAmps > 0) && len(account.entries) < len(previous.entries)
		if mayHaveNewRecord || account.exposureAmps < previous.exposureAmps || account.fallbackAmps < previous.fallbackAmps || account.steppedAmps < previous.steppedAmps {
			lowered = append(lowered, charger)
		}
	}
	return lowered
}

// updateAccount derives the charger's currents and its part of the sums from its reservations.
func (l *Ledger) updateAccount(now unit.Instant, charger int) {
	a := &l.accounts[charger]
	exposureAmps, isEstimate, hasSteps := a.floorAmps, false, len(a.ceiling.Steps) > 0
	a.fallbackAmps, a.standingAmps = a.floorAmps, 0
	for index := range a.entries {
		e := &a.entries[index]
		exposureAmps, a.fallbackAmps = max(exposureAmps, e.LimitAmps), max(a.fallbackAmps, e.FallbackAmps)
		isEstimate, hasSteps = isEstimate || e.IsEstimate, hasSteps || len(e.Steps) > 0
		if !e.isSuperseded() {
			a.standingAmps = max(a.standingAmps, e.LimitAmps)
		}
		if l.nextRelease = min(l.nextRelease, e.settledAt); e.LimitAmps > e.FallbackAmps {
			l.nextRelease = min(l.nextRelease, e.HeldUntil)
		}
	}
	if l.offlineSums != nil {
		l.updateOfflineSums(charger)
	}
	steppedAmps := exposureAmps
	if a.hasSteps, a.isShareConstant = hasSteps, hasSteps; hasSteps {
		steppedAmps = l.scheduleSteps(a)
	}
	next := a.computeUncertainty(exposureAmps, steppedAmps)
	if a.isEstimate = isEstimate; exposureAmps == a.exposureAmps && steppedAmps == a.steppedAmps && next == a.uncertainty {
		return
	}
	for _, index := range l.layout.Chargers[charger].AllCounters {
		c := &l.counters[index]
		lowersBound := c.steppedAmps+steppedAmps-a.steppedAmps < c.boundAmps
		if lowersBound || next.doubtedAmps < a.doubtedAmps {
			l.recordPeak(now, index)
		}
		c.reservedAmps += exposureAmps - a.exposureAmps
		c.steppedAmps += steppedAmps - a.steppedAmps
		if c.replacePart(a.uncertainty, next); lowersBound {
			l.SetBound(index, c.boundAmps)
		}
	}
	a.exposureAmps, a.steppedAmps, a.uncertainty = exposureAmps, steppedAmps, next
}

// scheduleSteps makes Advance due at the account's next step, updates its share, and returns its exposure after those that have passed.
func (l *Ledger) scheduleSteps(a *Account) unit.Amps {
	passedTime, confirmedAt := l.clock.GetPassedTime(), l.clock.GetConfirmedAt()
	l.passedTime = max(l.passedTime, passedTime)
	schedule := func(steps []Step, delay time.Duration) {
		for _, step := range steps {
			a.isShareConstant = a.isShareConstant && step.From == ReadingsEnd
			l.mayHavePostponedShares = l.mayHavePostponedShares || step.From == unreachableBreakpoint
			// A step that also waits for a start stays in its profile after the readings have ended.
			if step.Latest > confirmedAt || step.isTaken(Breakpoint{}, confirmedAt) {
				l.nextRelease = min(l.nextRelease, step.Latest)
			}
			if step.From.Nominal.Add(delay) > passedTime {
				l.nextNominal = min(l.nextNominal, step.From.Nominal.Add(delay))
			}
		}
	}
	for index := range a.entries {
		e := &a.entries[index]
		e.passedTime = max(e.passedTime, passedTime.Add(-a.getDelay(e)))
		schedule(e.Steps, a.getDelay(e))
		schedule(a.ceiling.Steps, a.getDelay(e))
	}
	a.shareAmps = a.getLaterAmps(ReadingsEnd, unit.DistantPast)
	return a.GetExposureAfter(confirmedAt)
}

// SetBound records that the chargers on a counter draw at most amps, even if their accounts add
// up to more. Every rise of a limit must call RaiseBounds.
func (l *Ledger) SetBound(counter int32, amps unit.Amps) {
	c := &l.counters[counter]
	c.boundAmps = min(c.reservedAmps, amps)
	// A jump that all clocks share after a reboot of all stores is undetectable. It must not make a lowered rating pass for enforced.
	if c.steppedAmps < c.boundAmps && !l.exceedsRating(counter) {
		c.boundAmps = c.steppedAmps
	}
}

// SetBoundWithoutSteps is SetBound for GetBoundWithoutSteps.
func (l *Ledger) SetBoundWithoutSteps(counter int32, amps unit.Amps) {
	l.counters[counter].stepFreeAmps = amps
}

// RaiseBounds records that the chargers on a counter may now draw up to amps.
func (l *Ledger) RaiseBounds(counter int32, amps unit.Amps) {
	l.SetBound(counter, max(l.GetBound(counter), amps))
	l.SetBoundWithoutSteps(counter, max(l.counters[counter].stepFreeAmps, amps))
}

func (l *Ledger) exceedsRating(counter int32) bool {
	if _, isCharger := l.layout.FindCounterCharger(counter); isCharger {
		return false
	}
	return l.getLoad(counter).getAmps() > l.layout.Circuits[l.layout.GetCircuit(counter)].RatingAmps
}

// SetBaseLoad replaces the base load with and without the readings, and returns the counters on
// which either rose. The caller must not modify them afterwards.
func (l *Ledger) SetBaseLoad(now unit.Instant, baseLoad, worstBaseLoad layout.Counters) (raised []int32) {
	for counter := range int32(len(baseLoad)) {
		if baseLoad[counter] < l.baseLoad[counter] {
			l.recordPeak(now, counter)
		}
		if baseLoad[counter] > l.baseLoad[counter] || worstBaseLoad[counter] > l.worstBaseLoad[counter] {
			raised = append(raised, counter)
		}
	}
	l.baseLoad, l.worstBaseLoad = baseLoad, worstBaseLoad
	return raised
}
