package authority

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Horizon is a breakpoint at which caps start or the base load rises.
//
// It is the stored step ceilings, and not the grants, that must fit its caps (S14, S17).
// A ceiling rises only into headroom, and falls only once the charger's exposure at
// that time has. So a cap that the ceilings fit stays secured under any successor.
type Horizon struct {
	From ledger.Breakpoint
	// Caps is by counter, and includes the base load and the earlier horizons' caps. Every rule that
	// starts before the next horizon has no lower ones. It is nil for the caps of the policy.
	Caps []unit.Amps
	// IsNear is set if a lease that is granted now may last until a scheduled start.
	IsNear bool
	// Targets has the current that each charger should keep from then on. The
	// caller updates it, and then calls SetGoal for the charger.
	Targets []unit.Amps
}

type horizon struct {
	*Horizon
	// at is From, or the time when the horizon was set if that is later.
	at ledger.Breakpoint
	// sums adds up the highest ceilings that the store may have, by counter.
	sums []unit.Amps
	// isCovered says by charger whether any of the caps applies to it.
	isCovered []bool
}

// SetHorizons replaces the horizons, which are in time order. The caller then sets every charger's goal.
func (a *Authority) SetHorizons(horizons []*Horizon) {
	a.horizons = nil
	for _, added := range horizons {
		h := horizon{added, added.From, make([]unit.Amps, a.layout.GetCounterCount()), make([]bool, len(a.chargers))}
		if h.From == ledger.ReadingsEnd {
			h.at.Nominal = a.clock.GetPassedTime()
		}
		for index := range a.chargers {
			amps := h.getCeilingAmps(a.chargers[index].account)
			for _, counter := range a.layout.Chargers[index].AllCounters {
				h.sums[counter] += amps
				h.isCovered[index] = h.isCovered[index] || h.Caps == nil || h.Caps[counter] != unit.Unlimited
			}
		}
		a.horizons = append(a.horizons, h)
	}
}

// getCeilingAmps returns an account's part of the sums. A step that a jump of the store's clock has
// made late frees no current, because a silent charger still takes it at its original time.
func (h *horizon) getCeilingAmps(account *ledger.Account) unit.Amps {
	ceiling, at, delay := account.GetCeiling(), h.at, account.GetStepDelay()
	switch {
	case h.From == ledger.ReadingsEnd: // The shares protect the ratings, which must also survive a jump that nobody detects.
		at.Nominal = max(at.Nominal.Add(-delay), 0)
		return max(ceiling.GetAmpsAt(at, unit.DistantPast), account.GetExposureAt(h.From))
	case delay > 0:
		return max(ceiling.GetAmpsAt(at, unit.DistantPast), account.GetDelayedExposureAt(at))
	}
	return ceiling.GetAmpsAt(at, unit.DistantPast)
}

// followJumps updates the horizons' sums if a jump of the store's clock has made steps later.
func (a *Authority) followJumps() {
	if jumpSum := a.clock.GetJumpSum(); jumpSum != a.horizonJumpSum && len(a.horizons) > 0 {
		a.horizonJumpSum = jumpSum
		for index := range a.chargers {
			a.chargers[index].updateHorizonSums()
		}
	}
}

func (c *Charger) setHighestCeiling(now unit.Instant, ceiling ledger.Profile) {
	c.authority.ledger.SetCeiling(now, c.index, ceiling, c.share == shareStored)
	c.updateHorizonSums()
}

func (c *Charger) updateHorizonSums() {
	a := c.authority
	for index := range a.horizons {
		h := &a.horizons[index]
		addedAmps := h.getCeilingAmps(c.account) - h.sums[a.layout.GetChargerCounter(c.index)]
		for _, counter := range c.config.AllCounters {
			h.sums[counter] += addedAmps
		}
		a.writer.hasFreedHeadroom = a.writer.hasFreedHeadroom || addedAmps < 0
	}
}

// getFreeAmps returns what the other chargers' ceilings leave of the horizon's caps.
func (c *Charger) getFreeAmps(h *horizon) unit.Amps {
	amps := unit.Unlimited
	for _, counter := range c.config.AllCounters {
		amps = min(amps, c.getFreeAmpsOn(h, counter))
	}
	return amps
}

// getFreeAmpsOn is getFreeAmps for one of the charger's counters.
func (c *Charger) getFreeAmpsOn(h *horizon, counter int32) unit.Amps {
	a := c.authority
	baseLoad, ownCounter := a.policy.BaseLoad, a.layout.GetChargerCounter(c.index)
	if h.From.IsAfterReadings {
		baseLoad = a.policy.WorstBaseLoad
	}
	capAmps := a.policy.GetWorstCaseCap(counter)
	if h.Caps != nil {
		capAmps = h.Caps[counter]
	}
	amps := policy.SubtractBaseLoad(capAmps, baseLoad.Get(counter)) - (h.sums[counter] - h.sums[ownCounter])
	// If one of two meters fails, a share must also fit beside the limits that go on under the other's reading.
	if sums := a.readings.staleSums; sums != nil && h.From == ledger.ReadingsEnd && int(counter) < len(a.policy.Caps) {
		amps = min(amps, a.policy.Caps[counter]-(sums[counter]-sums[ownCounter]))
	}
	return amps
}

// getAllowedAmps returns the most that the charger may be given from a breakpoint on, which is the
// horizon's or precedes the next horizon. Without headroom it keeps only what it may already have then.
// A ceiling above that may never have fitted a cap that has been reported as enforced or secured since.
func (c *Charger) getAllowedAmps(h *horizon, at ledger.Breakpoint) unit.Amps {
	at.Nominal = max(at.Nominal, h.at.Nominal)
	// Once a reading is stale or dropped, only the ceilings for after the readings are known to fit together.
	at.IsAfterReadings = at.IsAfterReadings || c.authority.readings.staleSums != nil || !c.authority.hasReadings()
	keptAmps := min(c.usable.GetAmpsAt(at, unit.DistantPast), c.account.GetExposureAt(at), c.account.GetStandingLimit())
	switch {
	case h.From != ledger.ReadingsEnd:
		// Every report on a start counts at least this ceiling. Firmware without steps needs it, because
		// its lease ends before the start, so that its exposure then is only its fallback.
		at.IsAfterReadings = true
		keptAmps = max(keptAmps, min(c.usable.GetAmpsAt(at, unit.DistantPast), c.account.GetStandingLimit()))
		keptAmps = min(keptAmps, c.getHighestKeptAmps(at))
	case c.share != shareStored:
		keptAmps = min(keptAmps, c.GetKnownShare())
	}
	if c.hasUnstoredOverdrawAtSite() {
		keptAmps = min(keptAmps, c.held.latestGrant.GetAmpsAt(at, unit.DistantPast))
	}
	// A higher share is an increase once the readings end, and the backup's ratings may be too high (S15).
	if h.From == ledger.ReadingsEnd && c.authority.isUnconfirmed {
		return keptAmps
	}
	return max(keptAmps, c.getFreeAmps(h))
}

func (a *Authority) hasReadings() bool {
	return len(a.horizons) > 0 && a.horizons[0].From == ledger.ReadingsEnd
}

// findHorizon returns the latest horizon up to a breakpoint if it covers the charger, and otherwise nil.
func (c *Charger) findHorizon(at ledger.Breakpoint) *horizon {
	for index, h := range slices.Backward(c.authority.horizons) {
		if h.From.IsAfterReadings == at.IsAfterReadings && h.From.Nominal <= at.Nominal && h.isCovered[c.index] {
			return &c.authority.horizons[index]
		}
	}
	return nil
}

// addStepCeilings completes the ceiling of the charger's next record.
func (c *Charger) addStepCeilings(now unit.Instant, ceiling *ledger.Profile) {
	a, written := c.authority, &c.written.ceiling
	c.updateAwaitingMinimum()
	var buffer [2 * wire.MaxStepCeilingCount]ledger.Step
	candidates := append(buffer[:0], written.Steps...)
	for _, h := range a.horizons {
		candidates = append(candidates, ledger.NewStep(h.From, unit.Unlimited))
	}
	// A stored step also bounds the time after the readings, and that bound must stay if the step itself rises.
	for _, step := range written.Steps {
		if from := (ledger.Breakpoint{Nominal: step.From.Nominal, IsAfterReadings: true}); from != step.From && c.findHorizon(from) != nil {
			candidates = append(candidates, ledger.NewStep(from, step.Amps))
		}
		// A start whose caps an earlier horizon includes may have only that bound left. Once the
		// readings have ended, its caps are judged by the ceiling at the start itself.
		if from := (ledger.Breakpoint{Nominal: step.From.Nominal}); from != step.From && from.Nominal > a.clock.GetLatestStoreTime(now) && c.findHorizon(from) != nil {
			candidates = append(candidates, ledger.NewStep(from, step.Amps))
		}
	}
	steps := candidates[:0]
	for _, step := range candidates {
		// After a slow confirmation, a lease may seem to end only after the start again. Raising the
		// written step for that would withdraw the later caps that it secures.
		amps, h := c.account.GetExposureUnder(written, step.From), c.findHorizon(step.From)
		switch {
		case h != nil && (step.From != ledger.ReadingsEnd || c.canStoreShare()):
			allowedAmps := c.getAllowedAmps(h, step.From)
			if keptAmps := written.GetAmpsAt(step.From, unit.DistantPast); min(allowedAmps, h.Targets[c.index]) > keptAmps && len(a.writer.awaitingMinimum) > 0 {
				allowedAmps = max(min(allowedAmps, c.getTurnAmps(h)), keptAmps)
			}
			if amps = max(amps, min(h.Targets[c.index], allowedAmps)); allowedAmps < h.Targets[c.index] {
				a.writer.awaitingHeadroom.Add(c.index)
			}
			// A cut may be acknowledged 5 ms after a start, and before the rule's activation arrives.
			// The history finds that excess only if the ceiling at the start has not fallen meanwhile.
			// An offline site has no history, and stays unsure of a start for 2% of its outage.
			if !h.From.IsAfterReadings && step.From.Nominal <= a.clock.GetLatestStoreTime(now) && a.recordsHistory() {
				heldAmps := written.GetAmpsAt(ledger.Breakpoint{Nominal: step.From.Nominal, IsAfterReadings: !a.hasReadings()}, unit.DistantPast)
				amps, ceiling.LimitAmps = max(amps, heldAmps), max(ceiling.LimitAmps, heldAmps)
			}
		case h != nil || !c.needsPassedStep(now, step):
			continue
		default: // It had headroom, and cannot rise again without its horizon. Lowering it to the exposure could stop a vehicle.
			amps = max(amps, step.Amps, c.getPassedStepFloor())
		}
		steps = append(steps, ledger.NewStep(step.From, amps))
	}
	switch steps = ledger.SortSteps(steps); {
	case len(steps) > wire.MaxStepCeilingCount:
		// Merging two would raise a ceiling or put it below the exposure, so the charger waits until one has passed.
		ceiling.LimitAmps, ceiling.FallbackAmps, ceiling.Steps = written.LimitAmps, written.FallbackAmps, written.Steps
	case slices.Equal(steps, written.Steps):
		ceiling.Steps = written.Steps
	default:
		ceiling.Steps = append(ceiling.Steps, steps...)
	}
}

// needsPassedStep reports whether a step ceiling stays after its start, because more current is still reserved.
// A successor would otherwise cut other chargers for current that a silent one no longer draws. And where
// a cap holds only by that step, a grant between the step and the reservation would pass for a cut.
func (c *Charger) needsPassedStep(now unit.Instant, step ledger.Step) bool {
	a := c.authority
	if step.From.Nominal > max(a.clock.GetLatestStoreTime(now), a.clock.GetPassedTime()) || step.Amps >= c.account.GetExposure() {
		return false
	}
	return c.mayCircuitsNeedStep() || a.ledger.GetReserved(a.layout.GetChargerCounter(c.index)) > a.policy.Chargers[c.index].CapAmps
}

func (c *Charger) mayCircuitsNeedStep() bool {
	a := c.authority
	return !c.isFenced || !c.goal.IsResponsive || slices.ContainsFunc(c.config.Counters, func(counter int32) bool {
		capAmps, _ := a.policy.GetCaps(counter)
		return a.ledger.GetReserved(counter) > policy.SubtractBaseLoad(capAmps, a.policy.BaseLoad.Get(counter))
	})
}

// getPassedStepFloor returns the charger's own cap if only that needs a passed step. A lower ceiling
// could allow no grant but a stop, which is held back (P8), so that the charger would never be cut.
func (c *Charger) getPassedStepFloor() unit.Amps {
	if c.mayCircuitsNeedStep() {
		return 0
	}
	return c.authority.policy.Chargers[c.index].CapAmps
}

// HasDelayedStop reports whether a jump of the store's clock has passed a step ceiling that stops the vehicle and that
// needsPassedStep keeps. If the stop were held back, the cap would wait until the lease expires for lack of renewals.
func (c *Charger) HasDelayedStop() bool {
	passed := ledger.Breakpoint{Nominal: c.authority.clock.GetPassedTime()}
	return c.account.GetStepDelay() > 0 && c.isAboveCap() && c.RoundToMinimum(c.written.ceiling.GetAmpsAt(passed, unit.DistantPast)) == 0
}

// GetTargetAt returns the charger's target from a breakpoint on.
func (c *Charger) GetTargetAt(at ledger.Breakpoint) unit.Amps {
	amps := c.goal.TargetAmps
	for _, h := range c.authority.horizons {
		if h.isCovered[c.index] && h.From.IsReachedBy(at) {
			amps = min(amps, h.Targets[c.index])
		}
	}
	return amps
}

// ExceedsStepTarget reports whether the charger's exposure is above its target at any scheduled start up to at.
func (c *Charger) ExceedsStepTarget(at ledger.Breakpoint) bool {
	return slices.ContainsFunc(c.authority.horizons, func(h horizon) bool {
		return h.isCovered[c.index] && h.From.IsReachedBy(at) && c.account.GetExposureAt(h.From) > h.Targets[c.index]
	})
}

// checkStepCeilings verifies that the ceiling of a write withdraws no secured cap, unless the charger's exposure has.
func (c *Charger) checkStepCeilings(ceiling *ledger.Profile) {
	a := c.authority
	for index := range a.horizons {
		h := &a.horizons[index]
		amps := ceiling.GetAmpsAt(h.at, unit.DistantPast)
		if amps <= h.sums[a.layout.GetChargerCounter(c.index)] || h.From == ledger.ReadingsEnd && !c.canStoreShare() {
			continue
		}
		if freeAmps := c.getFreeAmps(h); amps > max(freeAmps, c.account.GetExposureAt(h.From)) {
			c.fail("step ceiling at %+v rises to %d A, where the caps leave %d A (S14)", h.From, amps, freeAmps)
		}
	}
}
