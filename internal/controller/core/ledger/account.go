package ledger

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/storeclock"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Reservation is a limit that a charger may have in force.
type Reservation struct {
	Profile
	// Sequence is 0 for a reservation that comes from a stored ceiling or a report.
	Sequence unit.Sequence
	// IsStoredCeiling is set for one from a record. It proves no excess, because the charger may have followed a later cut.
	IsStoredCeiling bool
	// IsEstimate is set for a stored ceiling that may be above all that was granted.
	IsEstimate bool
	// MayBeFromRestore is set for an estimate that may be the charger's maximum, which no owner has allowed.
	MayBeFromRestore bool
	// UntrustedDropAmps is how far below FallbackAmps a charger whose clock is not trusted is told to go when its lease ends.
	// Only the offline limits rely on that.
	UntrustedDropAmps unit.Amps
}

type entry struct {
	Reservation
	// jumpSum is the clock's from when the steps were timed. Each later jump delays them.
	jumpSum time.Duration
	// settledAt is set once a later limit is in force at the charger. Until then
	// the vehicle may still be following this one.
	settledAt unit.Instant
	// timedAt is no earlier than the instants from which the lease and the steps run.
	timedAt unit.Instant
	// passedTime is the latest time at which its steps have counted as taken. A step back of the store's clock undoes none of those.
	passedTime unit.StoreTime
}

func (e *entry) isSuperseded() bool {
	return e.settledAt != unit.DistantFuture
}

// postpone makes each decrease of the entry later by delay.
func (e *entry) postpone(delay time.Duration) {
	e.HeldUntil, e.settledAt = e.HeldUntil.Postpone(delay), e.settledAt.Postpone(delay)
	e.Steps, e.jumpSum = slices.Clone(e.Steps), e.jumpSum-delay
	// The vehicle no longer follows a step by the end of the readings, which is not postponed.
	for index := range e.Steps {
		step := &e.Steps[index]
		if step.Latest = step.Latest.Postpone(delay); step.From == ReadingsEnd {
			step.From = unreachableBreakpoint
		}
	}
	e.Steps = slices.DeleteFunc(e.Steps, func(step Step) bool { return step.From.IsAfterReadings })
}

// Account is what one charger may draw. Only its Ledger changes it.
type Account struct {
	exposureAmps, fallbackAmps unit.Amps
	// steppedAmps is the exposure less the steps that have passed but are not released.
	steppedAmps unit.Amps
	// standingAmps is the highest limit of the entries that are not superseded, before their steps.
	standingAmps unit.Amps
	hasSteps     bool
	// isShareConstant is set if the account has steps and all are at ReadingsEnd. getLaterAmps is then shareAmps from there on.
	isShareConstant bool
	shareAmps       unit.Amps
	// floorAmps is what the charger may draw whatever it is granted.
	floorAmps unit.Amps
	// isFloorEstimate is set if floorAmps is for a device that may not exist.
	isFloorEstimate bool
	// suspectedAmps is a draw that the charger has shown, and that is neither proven nor refuted. It reserves nothing.
	suspectedAmps unit.Amps
	// hasUntrustedClock is set if the charger may never take its steps.
	hasUntrustedClock bool
	isDraining        bool
	isEstimate        bool
	uncertainty
	entries []entry // In the order of their reservation.
	// replacedSequence is that of the last grant before the latest Replace. No grant up to it supersedes anything.
	replacedSequence unit.Sequence
	// ceiling is the highest that a successor may find in the store.
	ceiling Profile
	// isShareStored is set if every such ceiling has a step at ReadingsEnd.
	isShareStored bool
	settle        time.Duration
	clock         *storeclock.Clock
}

// GetExposure returns the current that is reserved for the charger.
func (a *Account) GetExposure() unit.Amps {
	return a.exposureAmps
}

// GetFallbackExposure returns the exposure after all leases end.
func (a *Account) GetFallbackExposure() unit.Amps {
	return a.fallbackAmps
}

// GetLastingExposure returns the exposure after all leases have ended and all steps are released that ever will be.
func (a *Account) GetLastingExposure() unit.Amps {
	amps := a.floorAmps
	for index := range a.entries {
		if e := &a.entries[index]; !e.isSuperseded() {
			amps = max(amps, e.GetAmpsAt(Breakpoint{}, unit.DistantFuture-1))
		}
	}
	return amps
}

// HasReservationBelow reports whether any reservation above 0 A has a lower limit, fallback or step than ceiling.
func (a *Account) HasReservationBelow(ceiling *Profile) bool {
	isBelow := func(step Step) bool {
		return step.Amps > 0 && step.Amps < ceiling.GetAmpsAt(step.From, unit.DistantPast)
	}
	return slices.ContainsFunc(a.entries, func(e entry) bool {
		return e.LimitAmps > 0 && (e.LimitAmps < ceiling.LimitAmps || e.FallbackAmps < ceiling.FallbackAmps || slices.ContainsFunc(e.Steps, isBelow))
	})
}

// HasInheritedCurrent reports whether a reservation above 0 A comes from a stored ceiling or a report.
func (a *Account) HasInheritedCurrent() bool {
	return slices.ContainsFunc(a.entries, func(e entry) bool { return e.Sequence == 0 && e.LimitAmps > 0 })
}

// HasOnlyFloor reports whether no reservation is above 0 A.
func (a *Account) HasOnlyFloor() bool {
	return !slices.ContainsFunc(a.entries, func(e entry) bool { return e.LimitAmps > 0 })
}

// GetFloor returns the argument of the latest Ledger.SetFloor.
func (a *Account) GetFloor() unit.Amps {
	return a.floorAmps
}

// GetSuspectedDraw returns the argument of the latest Ledger.SetSuspectedDraw.
func (a *Account) GetSuspectedDraw() unit.Amps {
	return a.suspectedAmps
}

// GetSteppedExposure returns the exposure less the steps that have passed by the store's clock.
func (a *Account) GetSteppedExposure() unit.Amps {
	return a.steppedAmps
}

// IsEstimate reports whether any reservation is an estimate.
func (a *Account) IsEstimate() bool {
	return a.isEstimate
}

// HasRestoreEstimate reports whether the exposure may be one that a restore has assumed.
func (a *Account) HasRestoreEstimate() bool {
	isFloorHighest := !slices.ContainsFunc(a.entries, func(e entry) bool { return e.LimitAmps >= a.floorAmps })
	return a.isFloorEstimate && (a.isEstimate || isFloorHighest) || slices.ContainsFunc(a.entries, func(e entry) bool { return e.IsEstimate && e.MayBeFromRestore })
}

// GetCeiling returns the highest ceiling that the store may have.
func (a *Account) GetCeiling() Profile {
	return a.ceiling
}

// GetExposureAt returns the exposure from a breakpoint on, if the charger gets no further grant.
func (a *Account) GetExposureAt(at Breakpoint) unit.Amps {
	return a.computeExposure(at, a.clock.GetEarliest(at.Nominal), false)
}

// GetExposureUnder is GetExposureAt, bounded also by the steps of a ceiling that the reservations have fitted.
func (a *Account) GetExposureUnder(ceiling *Profile, at Breakpoint) unit.Amps {
	bounded := *a
	bounded.ceiling = *ceiling
	return min(a.GetExposureAt(at), bounded.GetExposureAt(at))
}

// GetDelayedExposureAt is GetExposureAt without the steps that jumps of the store's clock have made late.
func (a *Account) GetDelayedExposureAt(at Breakpoint) unit.Amps {
	return a.computeExposure(at, a.clock.GetEarliest(at.Nominal), true)
}

// GetStandingAt is GetDelayedExposureAt without the reservations from which the vehicle is only settling.
func (a *Account) GetStandingAt(at Breakpoint) unit.Amps {
	standing := *a
	standing.entries = slices.DeleteFunc(slices.Clone(a.entries), func(e entry) bool { return e.isSuperseded() })
	return standing.GetDelayedExposureAt(at)
}

// GetExposureAfter returns the exposure less the steps that have passed, and less all that is released by instant.
func (a *Account) GetExposureAfter(instant unit.Instant) unit.Amps {
	return a.computeExposure(Breakpoint{Nominal: a.clock.GetPassedTime()}, max(instant, a.clock.GetConfirmedAt()), true)
}

// GetExposureFrom is GetDelayedExposureAt from the breakpoint or from instant, whichever is later.
func (a *Account) GetExposureFrom(at Breakpoint, instant unit.Instant) unit.Amps {
	return a.computeExposure(at, max(instant, a.clock.GetEarliest(at.Nominal)), true)
}

// computeExposure counts each step as late by the jumps since its grant, if isDelayed.
func (a *Account) computeExposure(at Breakpoint, earliest unit.Instant, isDelayed bool) unit.Amps {
	amps := a.floorAmps
	for index := range a.entries {
		e, at := &a.entries[index], at
		if a.isSettledBy(e, at.Nominal) {
			continue
		}
		earliest := max(earliest, a.clock.GetEarliestBeforeStalls(e.timedAt, at.Nominal))
		if isDelayed {
			at.Nominal = max(at.Nominal.Add(-a.getDelay(e)), 0)
		}
		if e.HeldUntil == unit.DistantFuture {
			amps = max(amps, e.LimitAmps) // No ceiling bounds a constant profile.
			continue
		}
		// A lease that ends 1 ms before a start has no step. The next confirmation may move earliest
		// back by more than that, but the step ceiling that the grant fitted still bounds it.
		amps = max(amps, a.ceiling.applySteps(e.GetAmpsAt(at, earliest), at, unit.DistantPast))
	}
	return amps
}

// isSettledBy reports whether the vehicle no longer follows the entry when the store's clock shows storeTime.
func (a *Account) isSettledBy(e *entry, storeTime unit.StoreTime) bool {
	return a.isSettlingConfirmed(e) && e.settledAt <= max(a.clock.GetEarliest(storeTime), a.clock.GetEarliestBeforeStalls(e.settledAt.Add(-a.settle), storeTime))
}

// isSettlingConfirmed reports whether a confirmation was requested after the entry was superseded. Only then can settledAt
// be compared with a start: during a stall of the owner's clock, an acknowledgement seems earlier than it was.
func (a *Account) isSettlingConfirmed(e *entry) bool {
	return e.isSuperseded() && e.settledAt < a.clock.GetConfirmedAt().Add(a.settle)
}

// HasUnconfirmedSettling reports whether the next confirmation may lower the exposure at a start.
func (a *Account) HasUnconfirmedSettling() bool {
	return a.settle > 0 && a.hasSteps && slices.ContainsFunc(a.entries, func(e entry) bool { return e.isSuperseded() && !a.isSettlingConfirmed(&e) })
}

// getLaterAmps returns the stored ceiling at a breakpoint, or the exposure if that is higher,
// as for a charger that is not trusted or whose steps a jump has delayed.
func (a *Account) getLaterAmps(at Breakpoint, earliest unit.Instant) unit.Amps {
	return max(a.ceiling.GetAmpsAt(at, unit.DistantPast), a.computeExposure(at, earliest, true))
}

func (a *Account) getDelay(e *entry) time.Duration {
	return a.clock.GetJumpSum() - e.jumpSum
}

// GetStanding returns the highest limit and fallback that the charger may have in force. They are
// below the exposure while a vehicle settles, and between a step and its release. The steps that
// are released by instant count as taken.
func (a *Account) GetStanding(instant unit.Instant) (limitAmps, fallbackAmps unit.Amps) {
	for index := range a.entries {
		if e := &a.entries[index]; !e.isSuperseded() {
			amps := e.applySteps(e.LimitAmps, Breakpoint{Nominal: max(a.clock.GetPassedTime(), e.passedTime)}, instant)
			limitAmps, fallbackAmps = max(limitAmps, amps), max(fallbackAmps, min(e.FallbackAmps, amps))
		}
	}
	return limitAmps, fallbackAmps
}

// GetRebootLimit returns the lowest current of the oldest reservation in force. A charger boots
// at that, because it has lost the clock by which its steps were timed (S14).
func (a *Account) GetRebootLimit() unit.Amps {
	index := slices.IndexFunc(a.entries, func(e entry) bool { return !e.isSuperseded() })
	return a.entries[index].GetAmpsAt(Breakpoint{math.MaxInt64, true}, unit.DistantFuture)
}

// GetStandingLimit returns the highest limit that the charger may have in force now.
func (a *Account) GetStandingLimit() unit.Amps {
	if !a.hasSteps {
		return a.standingAmps
	}
	amps, _ := a.GetStanding(unit.DistantPast)
	return amps
}

// GetStepDelay returns the sum of the jumps of the store's clock since the oldest reservation.
func (a *Account) GetStepDelay() (delay time.Duration) {
	for index := range a.entries {
		delay = max(delay, a.getDelay(&a.entries[index]))
	}
	return delay
}

// GetHoldEnd returns when the exposure is at most amps at the latest, or
// unit.DistantPast if it is already. amps is at least the fallback exposure.
func (a *Account) GetHoldEnd(amps unit.Amps) unit.Instant {
	last := unit.DistantPast
	for index := range a.entries {
		if e := &a.entries[index]; e.LimitAmps > amps {
			last = max(last, min(e.HeldUntil, e.settledAt))
		}
	}
	return last
}

// GetLatestLimit returns the limit of the latest reservation, less its steps that have passed.
func (a *Account) GetLatestLimit() unit.Amps {
	return a.entries[len(a.entries)-1].GetAmpsAt(Breakpoint{Nominal: a.clock.GetPassedTime()}, unit.DistantPast)
}

// GetLatestSteps returns the steps of the latest reservation.
func (a *Account) GetLatestSteps() []Step {
	return a.entries[len(a.entries)-1].Steps
}
