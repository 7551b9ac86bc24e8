package authority

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// Terms is what a grant allows.
type Terms struct {
	LimitAmps    unit.Amps
	FallbackAmps unit.Amps
	// Steps has increasing times and decreasing currents, and each one lowers the grant.
	Steps []ledger.Step
	// IsMetered is set if the limit must drop to WorstCaseAmps by GetMeteredEnd.
	IsMetered     bool
	WorstCaseAmps unit.Amps
}

// IsEqual reports whether both terms allow the same while the readings last.
func (t Terms) IsEqual(other Terms) bool {
	return t.LimitAmps == other.LimitAmps && t.FallbackAmps == other.FallbackAmps && slices.Equal(t.Steps, other.Steps)
}

// ApplySteps returns the terms after their steps up to storeTime.
func (t Terms) ApplySteps(storeTime unit.StoreTime) Terms {
	for ; len(t.Steps) > 0 && t.Steps[0].StartsAt <= storeTime; t.Steps = t.Steps[1:] {
		t.LimitAmps, t.FallbackAmps = min(t.LimitAmps, t.Steps[0].Amps), min(t.FallbackAmps, t.Steps[0].Amps)
	}
	return t
}

// RoundToMinimum returns 0 for a current at which the charger or its vehicle cannot charge.
func (a *Authority) RoundToMinimum(index int, amps unit.Amps) unit.Amps {
	if amps < a.chargers[index].goal.Demand.GetLowerAmps(a.layout.Chargers[index].MinAmps) {
		return 0
	}
	return amps
}

// GetCeiling returns the highest limit that the store's ceilings allow (S7).
func (a *Authority) GetCeiling(index int) unit.Amps {
	usable := &a.writer.records[index].usable
	if a.KeepsLimit(index) {
		return usable.fallbackAmps
	}
	return usable.limitAmps
}

// ClampLimit returns the highest limit up to amps that may be granted now.
func (a *Authority) ClampLimit(index int, amps unit.Amps) unit.Amps {
	amps = min(amps, a.GetCeiling(index))
	standingAmps := a.GetStandingLimit(index)
	if amps <= standingAmps {
		return amps
	}
	headroomAmps := unit.Unlimited / 2
	for _, counter := range a.layout.Chargers[index].Counters {
		headroomAmps = min(headroomAmps, a.policy.Caps[counter]-a.ledger.Sums[counter])
	}
	// Above a cap, not even current that is reserved for this charger may come back into force.
	if headroomAmps < 0 || a.isUnconfirmed {
		return standingAmps
	}
	return max(standingAmps, min(amps, a.ledger.GetExposure(index)+headroomAmps, a.policy.Chargers[index].CapAmps)) // S5
}

// Offer returns the terms of a grant of limitAmps, which ClampLimit has allowed,
// with a lease that is held until heldUntil.
func (a *Authority) Offer(index int, limitAmps unit.Amps, heldUntil unit.Instant) Terms {
	usable := &a.writer.records[index].usable
	// Neither an expiry nor a reboot may raise the limit (S3).
	fallbackAmps := min(a.getHighestFallback(index), limitAmps, usable.fallbackAmps)
	// A charger that keeps its limit has no lower fallback, even if it had one before its trust was edited.
	if a.isUnconfirmed && !a.KeepsLimit(index) {
		fallbackAmps = min(fallbackAmps, a.ledger.GetStandingFallback(index))
	}
	terms := a.addMetering(index, Terms{LimitAmps: limitAmps, FallbackAmps: a.RoundToMinimum(index, fallbackAmps)})
	if len(usable.steps) > 0 || len(a.horizons) > 0 {
		terms.Steps = a.offerSteps(index, terms, heldUntil)
	}
	return terms
}

// offerSteps returns the steps that keep terms within the step ceilings (S7) and the budgets.
func (a *Authority) offerSteps(index int, terms Terms, heldUntil unit.Instant) (steps []ledger.Step) {
	bounds := slices.Clone(a.writer.records[index].usable.steps)
	for _, h := range a.horizons {
		budgetAmps := h.Budgets[index]
		// Without a step ceiling for this start, nothing else keeps the grant out of the ceilings' slack.
		if h.IsNear && a.getHorizonHeadroom(index, h) < 0 {
			budgetAmps = min(budgetAmps, a.getAllowedStep(index, h))
		}
		bounds = append(bounds, ledger.Step{StartsAt: h.StartsAt, Amps: budgetAmps})
	}
	slices.SortFunc(bounds, compareSteps)
	amps := terms.LimitAmps
	for _, step := range bounds {
		if heldUntil <= a.clock.GetEarliest(step.StartsAt) {
			amps = min(amps, terms.FallbackAmps)
		}
		if step.Amps = a.RoundToMinimum(index, step.Amps); step.Amps >= amps {
			continue
		}
		if amps = step.Amps; len(steps) == charger.MaxStepCount {
			steps[len(steps)-1].Amps = amps
		} else {
			steps = append(steps, step)
		}
	}
	return steps
}

// AllowsLease reports whether the store's record allows limitAmps until heldUntil.
// It may not for one write after a charger was silent, because a successor would
// hold the charger's current only for the time that the record names (S7).
func (a *Authority) AllowsLease(index int, limitAmps unit.Amps, heldUntil unit.Instant) bool {
	usable := &a.writer.records[index].usable
	return heldUntil <= usable.heldUntil || limitAmps <= usable.fallbackAmps
}

// Issue reserves a grant and returns its number. From then on it may be sent, and
// repeated, delayed or lost. anchoredAt is when the report from which its lease runs arrived.
func (a *Authority) Issue(index int, grant ledger.Reservation, anchoredAt unit.Instant) (unit.Epoch, unit.Sequence) {
	a.checkGrant(index, &grant, anchoredAt)
	c, previousAmps, previousWorstCaseAmps := &a.chargers[index], a.ledger.GetExposure(index), a.ledger.GetWorstCaseExposure(index)
	c.sequence++
	grant.Sequence, grant.JumpSum = c.sequence, a.clock.jumpSum
	a.ledger.Reserve(index, grant)
	if a.ledger.GetExposure(index) > previousAmps {
		a.checkIncrease(index)
	}
	a.checkMetering(index, &grant, previousWorstCaseAmps)
	a.countUnlessTrusted(index)
	return c.epoch, c.sequence
}

func (a *Authority) checkGrant(index int, grant *ledger.Reservation, anchoredAt unit.Instant) {
	c, usable := &a.chargers[index], &a.writer.records[index].usable
	switch {
	case !c.isFenced:
		a.fail(index, "grant before the fence (S8)")
	case !c.binding.isStored:
		a.fail(index, "grant before the binding is stored (S12)")
	case anchoredAt >= a.clock.ConfirmedAt:
		a.fail(index, "anchor arrived %v after the latest confirmation (S6)", anchoredAt.Sub(a.clock.ConfirmedAt))
	case grant.FallbackAmps < 0 || grant.FallbackAmps > grant.LimitAmps:
		a.fail(index, "fallback of %d A with a limit of %d A (S3)", grant.FallbackAmps, grant.LimitAmps)
	case grant.LimitAmps > usable.limitAmps || grant.FallbackAmps > usable.fallbackAmps:
		a.fail(index, "grant of %d/%d A exceeds the ceilings of %d/%d A (S7)", grant.LimitAmps, grant.FallbackAmps, usable.limitAmps, usable.fallbackAmps)
	case a.KeepsLimit(index) && grant.FallbackAmps < grant.LimitAmps:
		a.fail(index, "lease of %d/%d A for a charger whose clock is not trusted (O4)", grant.LimitAmps, grant.FallbackAmps)
	case !a.AllowsLease(index, grant.LimitAmps, grant.HeldUntil):
		a.fail(index, "lease outlasts the stored hold by %v (S7)", grant.HeldUntil.Sub(usable.heldUntil))
	}
	for _, step := range usable.steps {
		if amps := grant.GetExposureAt(step.StartsAt, a.clock.GetEarliest(step.StartsAt)); amps > step.Amps {
			a.fail(index, "grant allows %d A at %v, above the step ceiling of %d A (S14)", amps, step.StartsAt.ToTime().UTC(), step.Amps)
		}
	}
}

// checkIncrease verifies the ledger after a reservation has raised the charger's exposure.
func (a *Authority) checkIncrease(index int) {
	if a.isUnconfirmed {
		a.fail(index, "increase before the restore is confirmed (S15)")
	}
	if amps, capAmps := a.ledger.GetExposure(index), a.policy.Chargers[index].CapAmps; amps > capAmps {
		a.fail(index, "increase to %d A exceeds its cap of %d A (S5)", amps, capAmps)
	}
	for _, counter := range a.layout.Chargers[index].Counters {
		if amps, capAmps := a.ledger.Sums[counter], a.policy.Caps[counter]; amps > capAmps {
			a.fail(index, "increase takes circuit %s to %d A, above its cap of %d A (S5)", a.layout.Circuits[a.layout.GetCircuit(counter)].ID, amps, capAmps)
		}
	}
}
