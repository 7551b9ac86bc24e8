package authority

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// capState has the caps that are not enforced yet.
type capState struct {
	// pending lists the counters on which the chargers exceed the cap, oldest first.
	pending   []pendingCap
	isPending []bool
	// raised lists the counters whose load has risen other than by a grant. Those before
	// raised[checkedCount] have been compared with their caps.
	raised       []int32
	checkedCount int
	// presumedSums is nil except for one lease after a restore or an upgrade, when no stored sum ceiling
	// is valid. It then has what the chargers on each circuit most likely draw.
	presumedSums layout.Counters
	// presumedSince is the time of the first Advance with presumedSums, or unit.DistantFuture.
	presumedSince unit.Instant
	// knownSums is nil before the first edit. It bounds the sums by what this owner knew before the latest, and frees no current.
	knownSums layout.Counters
	// advancedAt is the confirmation of the latest Advance.
	advancedAt unit.Instant
	// hasVoidedBounds is set from voidBounds until TakeVoidedBounds.
	hasVoidedBounds bool
}

type pendingCap struct {
	counter int32
	since   unit.Instant
	// presumedAmps is the counter's presumed sum if that has ended while the cap was pending, and no load has risen since. It is otherwise unit.Unlimited.
	presumedAmps unit.Amps
}

// decodeSumCeilings takes one value for each circuit, one for each of its phases, or none.
func (a *Authority) decodeSumCeilings(stored []int32) layout.Counters {
	ceilings := slices.Repeat(layout.Counters{unit.Unlimited}, len(a.policy.Caps))
	for circuit := range min(len(a.layout.Circuits), len(stored)) {
		count, phases := len(stored)/len(a.layout.Circuits), a.layout.GetPhases(ceilings, circuit)
		values := stored[circuit*count:][:count]
		for phase := range phases {
			if phases[phase] = unit.Amps(slices.Max(values)); count == len(phases) {
				phases[phase] = unit.Amps(values[phase])
			}
		}
	}
	return ceilings
}

// inheritBounds takes the stored ceilings of each circuit's sum.
func (a *Authority) inheritBounds(update *wire.DepotUpdate) {
	stored, stepFree := update.Assignment.SumCeilings, update.Assignment.StepFreeSumCeilings
	a.caps.isPending = make([]bool, a.layout.GetCounterCount())
	ceilings := a.decodeSumCeilings(stored)
	if len(stored) == 0 || update.Assignment.AreSumCeilingsOutdated {
		a.presumeSums(ceilings)
		ceilings, stepFree = a.decodeSumCeilings(nil), nil
	}
	a.writer.writtenSums, a.writer.committedSums, a.writer.usableSums = ceilings, ceilings, slices.Clone(ceilings)
	a.writer.writtenStepFreeSums = a.decodeSumCeilings(stepFree)
	for counter, amps := range ceilings {
		a.ledger.SetBound(int32(counter), amps)
		a.ledger.SetBoundWithoutSteps(int32(counter), a.writer.writtenStepFreeSums[counter])
		// The lower ceiling rests on steps. If none has passed, the store's clock has been set back since (S18).
		if len(stepFree) > 0 && !a.ledger.HasUnreleasedSteps(int32(counter)) {
			a.ledger.SetBound(int32(counter), max(amps, a.writer.writtenStepFreeSums[counter]))
		}
	}
	for index := range a.chargers {
		a.ledger.SetBound(a.layout.GetChargerCounter(index), unit.Unlimited)
		if c := &a.chargers[index]; c.account.GetExposure() > c.usable.LimitAmps || c.isOverdrawing != c.isOverdrawStored {
			c.voidBounds()
		}
	}
	if a.site != nil {
		a.inheritSiteBounds(update)
	}
}

// presumeSums takes the sum ceilings of a backup. Where there is none, as in format version 2, the stored targets serve instead.
func (a *Authority) presumeSums(ceilings layout.Counters) {
	sums := a.layout.NewCounters()
	for _, c := range a.chargers {
		if c.account.IsEstimate() {
			sums.Add(c.config, c.goal.TargetAmps)
		} else {
			sums.Add(c.config, c.account.GetExposure())
		}
	}
	for counter, amps := range ceilings {
		switch {
		case amps < a.policy.Caps[counter]:
			// The cap from the time of the backup has ended, and the present one may be newer than the chargers' limits.
			ratingAmps := a.layout.Circuits[a.layout.GetCircuit(int32(counter))].RatingAmps
			sums[counter] = ratingAmps - a.policy.BaseLoad.Get(int32(counter))
		case amps != unit.Unlimited:
			sums[counter] = amps
		}
	}
	a.caps.presumedSums, a.caps.presumedSince = sums, unit.DistantFuture
}

// copyPresumedSums keeps what old has learned, because an edit brings the same stored sums again.
func (a *Authority) copyPresumedSums(old *Authority) {
	a.caps.presumedSince = old.caps.presumedSince
	for counter := range int32(len(a.caps.presumedSums)) {
		if previous, exists := old.layout.FindCounter(a.layout, counter); exists {
			a.caps.raisePresumedSum(counter, old.caps.presumedSums.Get(previous))
		}
	}
}

// correctPresumedSums raises them to the limits that chargers have reported, which refute a backup.
func (a *Authority) correctPresumedSums() {
	sums, mayEndWithReadings := a.layout.NewCounters(), false
	for index := range a.chargers {
		if c := &a.chargers[index]; c.isFenced && !c.account.IsEstimate() {
			sums.Add(c.config, c.account.GetSteppedExposure())
			mayEndWithReadings = mayEndWithReadings || c.share == shareUnknown
		}
	}
	for counter := range int32(len(sums)) {
		// InheritReadings covers the limits that fit the cap without any base load.
		if capAmps, _ := a.policy.GetCaps(counter); !mayEndWithReadings || sums[counter] > capAmps {
			a.caps.raisePresumedSum(counter, sums[counter])
		}
	}
}

// InheritReadings follows once the policy has the readings of the assignment, which may be above the maximum.
// Limits that fitted a cap beside those fall to their worst-case shares by themselves, and so need no cuts.
func (a *Authority) InheritReadings() {
	for counter, amps := range a.caps.presumedSums {
		if capAmps, _ := a.policy.GetCaps(int32(counter)); amps <= capAmps {
			a.caps.presumedSums[counter] = min(amps, a.policy.WorstCaseCaps[counter])
		}
	}
}

func (s *capState) raisePresumedSum(counter int32, amps unit.Amps) {
	if int(counter) < len(s.presumedSums) {
		s.presumedSums[counter] = max(s.presumedSums[counter], amps)
	}
}

// voidBounds follows the discovery that the charger may draw more than it was granted.
func (c *Charger) voidBounds() {
	a := c.authority
	for _, counter := range c.config.AllCounters {
		a.raiseBound(counter, unit.Unlimited)
		a.caps.raisePresumedSum(counter, unit.Unlimited)
	}
	a.caps.raised, a.caps.hasVoidedBounds = append(a.caps.raised, c.config.AllCounters...), true
}

// HasVoidedBounds is TakeVoidedBounds without its effect.
func (a *Authority) HasVoidedBounds() bool {
	return a.caps.hasVoidedBounds
}

// TakeVoidedBounds reports whether a charger has turned out since the last call to draw more than it was granted.
func (a *Authority) TakeVoidedBounds() (hasVoided bool) {
	hasVoided, a.caps.hasVoidedBounds = a.caps.hasVoidedBounds, false
	return hasVoided
}

// SetBaseLoad replaces the base load that the ledger counts. It keeps a reading for longer
// than the policy does, because the chargers follow its end only later.
func (a *Authority) SetBaseLoad(now unit.Instant, baseLoad layout.Counters) {
	a.caps.raised = append(a.caps.raised, a.ledger.SetBaseLoad(now, baseLoad, a.policy.WorstBaseLoad)...)
}

// RaisePeaks is ledger.Ledger.RaisePeaks.
func (a *Authority) RaisePeaks(now, since unit.Instant, baseLoad layout.Counters) (raised []int32, addedAmps unit.Amps) {
	raised, addedAmps = a.ledger.RaisePeaks(now, since, baseLoad)
	a.caps.raised = append(a.caps.raised, raised...)
	return raised, addedAmps
}

// RecordRise records that the load on a counter is about to rise other than by a grant.
func (a *Authority) RecordRise(counter int32) {
	a.caps.raised = append(a.caps.raised, counter)
}

// HasRaisedCounters reports whether TakeRaisedCounters will return any after the next Advance.
func (a *Authority) HasRaisedCounters() bool {
	return len(a.caps.raised) > 0
}

// TakeRaisedCounters returns the counters whose load had risen other than by a grant at the latest Advance.
func (a *Authority) TakeRaisedCounters() (counters []int32) {
	s := &a.caps
	counters, s.raised, s.checkedCount = s.raised[:s.checkedCount], s.raised[s.checkedCount:], 0
	return counters
}

func (a *Authority) updatePendingCaps(now unit.Instant) {
	s := &a.caps
	isExceeded := func(counter int32) bool {
		capAmps, _ := a.policy.GetCaps(counter)
		index, isCharger := a.layout.FindCounterCharger(counter)
		return a.exceedsCap(counter, capAmps) && (!isCharger || a.chargers[index].IsEnforceable(capAmps))
	}
	s.pending = slices.DeleteFunc(s.pending, func(p pendingCap) bool {
		if s.isPending[p.counter] = isExceeded(p.counter); !s.isPending[p.counter] {
			a.scheduleEnforcementWrite(p.counter)
		}
		return !s.isPending[p.counter]
	})
	for _, counters := range [...][]int32{a.policy.TakeChangedCounters(), s.raised[s.checkedCount:]} {
		for _, counter := range counters {
			if !s.isPending[counter] && isExceeded(counter) {
				s.isPending[counter], s.pending = true, append(s.pending, pendingCap{counter, now, unit.Unlimited})
			}
			a.reviewSumCeiling(now, counter)
		}
	}
	for index, p := range s.pending {
		if p.presumedAmps != unit.Unlimited && slices.Contains(s.raised[s.checkedCount:], p.counter) {
			s.pending[index].presumedAmps = unit.Unlimited
		}
	}
	s.checkedCount = len(s.raised)
	s.presumedSince = min(s.presumedSince, now)
	mayFall := func(c Charger) bool {
		// No lease ends an estimate whose fallback may be as high as its limit, so it gets as long to accept a grant as a leased charger does.
		// A site stores such ceilings for each OCPP charger (D2).
		keepsEstimate := c.config.HasDynamicFallback || c.IsTrusted() && (c.KeepsLimit() || c.hasUnknownSteps)
		if keepsEstimate && c.account.IsEstimate() && now.Sub(s.presumedSince) < c.hold {
			return true
		}
		return (c.account.IsEstimate() || c.share == shareUnknown) && c.account.GetExposure() > c.account.GetFallbackExposure()
	}
	if s.presumedSums != nil && !slices.ContainsFunc(a.chargers, mayFall) {
		for index, p := range s.pending {
			if int(p.counter) < len(s.presumedSums) {
				s.pending[index].presumedAmps = s.presumedSums[p.counter]
			}
		}
		s.presumedSums, a.writer.hasNewSums = nil, true
	}
	if s.presumedSums != nil {
		a.correctPresumedSums()
	}
}

func (a *Authority) exceedsCap(counter int32, capAmps unit.Amps) bool {
	return a.ledger.ComputeExcess(ledger.Constraint{Counter: counter, Amps: capAmps}).ChargerAmps > 0
}

// PresumesSums reports whether NeedsCuts still goes by the sums from before a restore or an upgrade.
func (a *Authority) PresumesSums() bool {
	return a.caps.presumedSums != nil
}

// GetLikelyBound returns the most that the chargers on a counter most likely draw. It may spare a vehicle its pause, and never frees current.
func (a *Authority) GetLikelyBound(counter int32) unit.Amps {
	amps := min(a.ledger.GetBound(counter), a.caps.getKnownSum(counter))
	if a.caps.presumedSums == nil {
		return amps
	}
	return min(amps, a.caps.presumedSums[counter])
}

// HasPendingCap reports whether any cap is not yet enforced.
func (a *Authority) HasPendingCap() bool {
	return len(a.caps.pending) > 0
}

// HasPendingSafetyCap reports whether the chargers exceed a rating or a cap of the safety tier.
func (a *Authority) HasPendingSafetyCap() bool {
	return slices.ContainsFunc(a.caps.pending, func(p pendingCap) bool {
		_, safetyCapAmps := a.policy.GetCaps(p.counter)
		return a.exceedsCap(p.counter, safetyCapAmps)
	})
}

// GetLongestExcess returns for how long the oldest pending cap has been exceeded.
func (a *Authority) GetLongestExcess(now unit.Instant) time.Duration {
	if !a.HasPendingCap() {
		return 0
	}
	return now.Sub(a.caps.pending[0].since)
}

// NeedsCuts reports whether the chargers on a circuit's counter draw more than capAmps.
// After a restore or an upgrade only their ceilings are known, which may add up to more than a rating. A
// cap that held before most likely still does, so no vehicle is paused for it (P8).
func (a *Authority) NeedsCuts(counter int32, capAmps unit.Amps) bool {
	return a.GetLikelyBound(counter) > capAmps
}

// IsUnderPendingCap reports whether a circuit above the charger waits for cuts.
func (c *Charger) IsUnderPendingCap() bool {
	a := c.authority
	return a.HasPendingCap() && slices.ContainsFunc(c.config.Counters, func(counter int32) bool {
		return a.caps.isPending[counter] && a.NeedsCuts(counter, a.policy.Caps[counter])
	})
}

// IsUnderPendingSafetyCap is IsUnderPendingCap for ratings and the safety tier.
func (c *Charger) IsUnderPendingSafetyCap() bool {
	a := c.authority
	return a.HasPendingCap() && slices.ContainsFunc(c.config.Counters, func(counter int32) bool {
		if !a.caps.isPending[counter] {
			return false
		}
		_, safetyCapAmps := a.policy.GetCaps(counter)
		return a.NeedsCuts(counter, a.policy.Caps[counter]) && a.exceedsCap(counter, safetyCapAmps)
	})
}

// LikelyFitsSafetyCaps reports whether each pending rating and safety cap above the charger still fits its ended presumed sum. Such a cap
// has waited a whole lease for a silent charger, and most likely holds. So no vehicle is paused to enforce it before a slow charger's cut (P8).
func (c *Charger) LikelyFitsSafetyCaps() bool {
	a := c.authority
	return !slices.ContainsFunc(a.caps.pending, func(p pendingCap) bool {
		if !slices.Contains(c.config.Counters, p.counter) {
			return false
		}
		_, safetyCapAmps := a.policy.GetCaps(p.counter)
		return p.presumedAmps > a.policy.SafetyCaps[p.counter] && a.exceedsCap(p.counter, safetyCapAmps)
	})
}

// ExceedsSafetyCap reports whether a cut of the charger is a safety cut.
func (c *Charger) ExceedsSafetyCap() bool {
	capAmps := c.authority.policy.Chargers[c.index].SafetyCapAmps
	return c.account.GetExposure() > capAmps && c.IsEnforceable(capAmps) || c.IsUnderPendingSafetyCap() || c.isUnderEarlyRise()
}

// isUnderEarlyRise reports whether a reading that the ledger still lacks takes a circuit above the charger over a safety cap or its rating (S21).
func (c *Charger) isUnderEarlyRise() bool {
	a := c.authority
	return slices.ContainsFunc(c.config.Counters, func(counter int32) bool {
		return a.policy.HasEarlyRise(counter) && a.NeedsCuts(counter, a.policy.SafetyCaps[counter])
	})
}

// IsEnforceable reports whether the charger's exposure must come within capAmps, a cap of its own. That is false if capAmps
// is only the max_amps of an OCPP charger without trust, which counts at hardware_max_amps whatever it is granted.
func (c *Charger) IsEnforceable(capAmps unit.Amps) bool {
	return c.config.OCPP == nil || c.IsTrusted() || c.isOverdrawing || capAmps < c.config.MaxAmps
}
