package authority

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// RoundToMinimum returns 0 for a current at which the charger or its vehicle cannot charge.
func (c *Charger) RoundToMinimum(amps unit.Amps) unit.Amps {
	if amps < c.goal.Demand.GetLowerAmps(c.config.MinAmps) {
		return 0
	}
	return amps
}

// GetCeiling returns the highest limit that the store's ceilings allow (S7).
func (c *Charger) GetCeiling() unit.Amps {
	if c.KeepsLimit() {
		return c.usable.FallbackAmps
	}
	return c.usable.LimitAmps
}

// RequestHeadroom returns how much the sum on a circuit's counter may rise now. If that is less
// than neededAmps only because of the stored ceiling of the sum (S7), it makes a write due.
func (a *Authority) RequestHeadroom(counter int32, neededAmps unit.Amps) unit.Amps {
	w, capAmps, reservedAmps := &a.writer, a.policy.Caps[counter], a.ledger.GetReserved(counter)
	if w.writtenSums[counter] < min(reservedAmps+neededAmps, capAmps) {
		w.isRequested = true
	}
	return min(capAmps, w.usableSums[counter]) - reservedAmps
}

// ClampLimit returns the highest limit up to amps that may be granted now. grantedAmps
// is the limit of this owner's latest grant that the charger has not discarded, if there is one.
func (c *Charger) ClampLimit(amps, grantedAmps unit.Amps) unit.Amps {
	keptAmps := c.account.GetStandingLimit()
	// Firmware may apply a grant that it should discard, so no safety cap relies on a discard.
	if latestAmps := c.account.GetLatestLimit(); latestAmps < grantedAmps && c.ExceedsSafetyCap() {
		grantedAmps = latestAmps
	}
	// That grant may be in force although it is not acknowledged, and a higher one would undo its cut.
	if amps > grantedAmps && c.sequence > 0 && c.isAboveCap() {
		keptAmps = min(keptAmps, grantedAmps)
	}
	return c.ClampIncrease(min(amps, c.GetCeiling()), keptAmps)
}

// isAboveCap reports whether more is reserved on one of the charger's circuits than its cap allows.
func (c *Charger) isAboveCap() bool {
	a := c.authority
	return slices.ContainsFunc(c.config.Counters, func(counter int32) bool { return a.ledger.GetReserved(counter) > a.policy.Caps[counter] })
}

// ClampIncrease returns the highest limit up to amps for a charger that may have as little as
// keptAmps in force. Above a cap, not even current that is reserved for it may come back into force:
// after a takeover or at the hardware maximum, that may be current which others really have (S5, O5).
func (c *Charger) ClampIncrease(amps, keptAmps unit.Amps) unit.Amps {
	a, exposureAmps := c.authority, c.account.GetExposure()
	// Another depot may count a draining charger only until its present lease ends, so not even that is renewed (S13).
	if c.config.Draining {
		return 0
	}
	if c.KeepsLimit() {
		amps = c.clampUnleased(amps)
	}
	keptAmps = c.applyUnstoredSteps(min(keptAmps, c.getRenewableAmps()))
	if amps <= keptAmps || a.isUnconfirmed {
		return min(amps, keptAmps)
	}
	amps = min(amps, a.policy.Chargers[c.index].CapAmps)
	for _, counter := range c.config.Counters {
		amps = min(amps, exposureAmps+a.RequestHeadroom(counter, amps-exposureAmps))
	}
	// An OCPP charger's whole limit outlasts the readings. After a restore or a time at its
	// hardware maximum, its ceiling does not show that the worst case has room for it.
	if c.config.OCPP != nil {
		if h := c.findHorizon(ledger.ReadingsEnd); h != nil {
			amps = min(amps, c.getFreeAmps(h))
		}
		// No lease ends the limit of a charger without trust, so it gets none of the overload of max_overload_seconds.
		if a.layout.HasLeaseOverload && !c.IsTrusted() {
			amps = min(amps, c.getUnleasedHeadroom())
		}
	}
	return max(amps, keptAmps)
}

// Offer returns the terms of a grant of limitAmps, which ClampLimit has allowed, with a lease that
// is held until heldUntil. Unless isMetered, they are the terms for after the readings' end.
func (c *Charger) Offer(limitAmps unit.Amps, heldUntil unit.Instant, isMetered bool) ledger.Profile {
	// Neither an expiry nor a reboot may raise the limit (S3).
	shareAmps := c.GetWorstCaseShare()
	fallbackAmps := min(c.getHighestFallback(), limitAmps, c.usable.FallbackAmps, shareAmps)
	// A charger that keeps its limit has no lower fallback, even if it had one before its trust was edited.
	if c.authority.isUnconfirmed && !c.KeepsLimit() {
		_, standingAmps := c.account.GetStanding(unit.DistantPast)
		fallbackAmps = min(fallbackAmps, standingAmps)
	}
	if !c.KeepsLimit() {
		fallbackAmps = c.ClampFallback(c.clampUnleased(fallbackAmps))
	}
	terms := ledger.Profile{LimitAmps: limitAmps, FallbackAmps: c.RoundToMinimum(fallbackAmps), HeldUntil: heldUntil}
	if len(c.usable.Steps) == 0 && len(c.authority.horizons) == 0 {
		return terms
	}
	var buffer [2*wire.MaxStepCeilingCount + 1]ledger.Step
	steps := append(append(buffer[:0], c.usable.Steps...), ledger.NewStep(ledger.ReadingsEnd, shareAmps))
	for _, h := range c.authority.horizons {
		if h.isCovered[c.index] {
			steps = append(steps, ledger.NewStep(h.From, min(h.Targets[c.index], c.getAllowedAmps(&h, h.From))))
		}
	}
	for index, step := range steps {
		steps[index].Amps, steps[index].From.IsAfterReadings = c.RoundToMinimum(step.Amps), step.From.IsAfterReadings && isMetered
	}
	for _, step := range ledger.SortSteps(steps) {
		if step.Amps < terms.GetAmpsAt(step.From, c.authority.clock.GetEarliest(step.From.Nominal)) {
			terms.Steps = append(terms.Steps, step)
		}
	}
	terms.TakeSteps(ledger.Breakpoint{}, unit.DistantPast)
	return terms
}

// Issue reserves a grant and returns its number. From then on it may be sent, and
// repeated, delayed or lost. anchoredAt is when the report from which its lease runs arrived.
func (c *Charger) Issue(now unit.Instant, grant ledger.Profile, anchoredAt unit.Instant) (unit.Epoch, unit.Sequence) {
	c.checkGrant(&grant, anchoredAt)
	isIncrease := grant.LimitAmps > c.account.GetStandingLimit()
	if isIncrease {
		c.checkIncrease(grant.LimitAmps)
	}
	c.hasInheritedEnd = !isIncrease && grant.IsMetered() && c.UsesInheritedEnd()
	dropAmps := c.recordFallback(grant.FallbackAmps)
	c.sequence++
	if c.held.followsSite = c.held.followsSite || c.hasUnknownSteps; c.config.OCPP != nil || c.held.followsSite || c.authority.site != nil {
		c.held.latestGrant = grant
	}
	c.authority.ledger.Reserve(now, c.index, ledger.Reservation{Profile: grant, Sequence: c.sequence, UntrustedDropAmps: dropAmps}, 0)
	// What an OCPP charger has in force may be less than its reservations (O5).
	if isIncrease || c.config.OCPP != nil {
		c.raiseBounds()
	}
	// Even a renewal relies on the present caps, so no lower one may be presumed to hold. A grant of 0 A relies on none.
	if a := c.authority; a.PresumesSums() && grant.LimitAmps > 0 {
		for _, counter := range c.config.Counters {
			a.caps.raisePresumedSum(counter, a.policy.Caps[counter])
		}
	}
	c.countUnlessTrusted(now)
	return c.epoch, c.sequence
}

// raiseBounds follows a grant that may have raised the charger's limit, which it did within the caps.
func (c *Charger) raiseBounds() {
	a := c.authority
	for _, counter := range c.config.Counters {
		a.raiseBound(counter, a.policy.Caps[counter])
	}
	a.ledger.SetBound(a.layout.GetChargerCounter(c.index), unit.Unlimited)
}

func (c *Charger) checkGrant(grant *ledger.Profile, anchoredAt unit.Instant) {
	clock := c.authority.clock
	switch {
	case !c.isFenced:
		c.fail("grant before the fence (S8)")
	case !c.binding.isStored:
		c.fail("grant before the binding is stored (S12)")
	case c.AwaitsDelegation():
		c.fail("grant before the delegation is stored (D2)")
	case c.authority.caps.advancedAt != clock.GetConfirmedAt():
		c.fail("grant before the expired leases are released (S5)")
	case anchoredAt >= clock.GetAnchorCutoff():
		c.fail("anchor arrived %v after the latest confirmation (S6)", anchoredAt.Sub(clock.GetAnchorCutoff()))
	case grant.HeldUntil < anchoredAt.Add(c.hold):
		c.fail("lease is held for %v from its anchor, expected %v (S1)", grant.HeldUntil.Sub(anchoredAt), c.hold)
	case grant.FallbackAmps < 0 || grant.FallbackAmps > grant.LimitAmps:
		c.fail("fallback of %d A with a limit of %d A (S3)", grant.FallbackAmps, grant.LimitAmps)
	case grant.LimitAmps > c.usable.LimitAmps || grant.FallbackAmps > c.usable.FallbackAmps:
		c.fail("grant of %d/%d A exceeds the ceilings of %d/%d A (S7)", grant.LimitAmps, grant.FallbackAmps, c.usable.LimitAmps, c.usable.FallbackAmps)
	case c.KeepsLimit() && grant.FallbackAmps < grant.LimitAmps:
		c.fail("lease of %d/%d A for a charger whose clock is not trusted (O4)", grant.LimitAmps, grant.FallbackAmps)
	case grant.LimitAmps > c.getRenewableAmps():
		c.fail("grant of %d A outlasts its lease, although the restore may have lost a scheduled cap (S15)", grant.LimitAmps)
	case !c.AllowsOfflineLease(grant.LimitAmps, grant.HeldUntil):
		c.fail("grant of %d A from an unconfirmed anchor does not fit the offline limits (D4)", grant.LimitAmps)
	case !c.AllowsLease(grant.LimitAmps, grant.HeldUntil):
		c.fail("lease outlasts the stored hold by %v (S7)", grant.HeldUntil.Sub(c.usable.HeldUntil))
	}
	for _, step := range c.usable.Steps {
		if amps := grant.GetAmpsAt(step.From, clock.GetEarliest(step.From.Nominal)); amps > step.Amps {
			c.fail("grant allows %d A at %+v, above the step ceiling of %d A (S14)", amps, step.From, step.Amps)
		}
	}
	for _, step := range grant.Steps {
		if step.From.IsAfterReadings && step.Latest > c.GetReadingsEnd() {
			c.fail("grant of %d A outlasts the readings by %v (S17)", grant.LimitAmps, step.Latest.Sub(c.GetReadingsEnd()))
		}
	}
}

// checkIncrease verifies that the sums fit the caps if the charger draws amps.
func (c *Charger) checkIncrease(amps unit.Amps) {
	a := c.authority
	if a.isUnconfirmed {
		c.fail("increase before the restore is confirmed (S15)")
	}
	if capAmps := a.policy.Chargers[c.index].CapAmps; amps > capAmps {
		c.fail("increase to %d A exceeds its cap of %d A (S5)", amps, capAmps)
	}
	// An OCPP charger that has lost its profiles counts at its hardware maximum, and may rise into what another such one leaves (O11).
	if c.config.OCPP != nil && c.isOverdrawing {
		return
	}
	for _, counter := range c.config.Counters {
		sumAmps, capAmps := a.ledger.GetReserved(counter)-c.account.GetExposure()+amps, min(a.policy.Caps[counter], a.writer.usableSums[counter])
		if sumAmps > capAmps {
			c.fail("increase takes circuit %s to %d A, above its cap or sum ceiling of %d A (S5, S7)", a.layout.Circuits[a.layout.GetCircuit(counter)].ID, sumAmps, capAmps)
		}
	}
}

// AllowsLease reports whether the store's record allows limitAmps until heldUntil.
// It may not for one write after a charger was silent, because a successor would
// hold the charger's current only for the time that the record names (S7).
func (c *Charger) AllowsLease(limitAmps unit.Amps, heldUntil unit.Instant) bool {
	return (heldUntil <= c.usable.HeldUntil || limitAmps <= c.usable.FallbackAmps) && c.AllowsOfflineLease(limitAmps, heldUntil)
}
