package authority

import (
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// Horizon is a time at which scheduled caps start.
//
// It is the stored step ceilings, and not the grants, that must fit these caps (S14).
// A ceiling rises only into headroom, and falls only once the charger's exposure at
// that time has. So a cap that the ceilings fit stays secured under any successor.
type Horizon struct {
	StartsAt unit.StoreTime
	// Caps bounds each circuit and phase from StartsAt on.
	Caps layout.Counters
	// ChargerCaps is like Caps for each charger. Both include the earlier horizons' caps.
	ChargerCaps []unit.Amps
	// IsNear is set if a lease that is granted now may last until StartsAt.
	IsNear bool
	// Budgets has the current that each charger should keep from StartsAt on. The
	// caller updates it, and then calls Review for the charger.
	Budgets []unit.Amps
}

type horizon struct {
	*Horizon
	// sums adds up the highest ceilings that the store may have.
	sums layout.Counters
}

// SetHorizons replaces the horizons, which are in time order. The caller then reviews every charger.
func (a *Authority) SetHorizons(horizons []*Horizon) {
	a.horizons = nil
	for _, h := range horizons {
		sums := a.layout.NewCounters()
		for index := range a.chargers {
			sums.Add(&a.layout.Chargers[index], a.GetStepCeiling(index, h.StartsAt))
		}
		a.horizons = append(a.horizons, horizon{h, sums})
	}
}

// GetHorizonSums returns the most that each circuit and phase carries from the
// horizon at this position on, under this or any later owner. Callers only read it.
func (a *Authority) GetHorizonSums(position int) layout.Counters {
	return a.horizons[position].sums
}

// GetStepCeiling returns the charger's part of the sums at startsAt.
func (a *Authority) GetStepCeiling(index int, startsAt unit.StoreTime) unit.Amps {
	return a.writer.records[index].highest.getAmpsAt(startsAt)
}

// GetExposureAt returns the charger's exposure from startsAt on if it gets no further grant.
func (a *Authority) GetExposureAt(index int, startsAt unit.StoreTime) unit.Amps {
	amps := a.ledger.GetExposureAt(index, startsAt, a.clock.GetEarliest(startsAt))
	if a.layout.Chargers[index].OCPP != nil && !a.chargers[index].isConfigured {
		return amps // Its ceiling may date from when its profiles were trusted.
	}
	// The estimate of startsAt on the owner's clock varies, but a ceiling that was once right stays right.
	return min(amps, a.GetStepCeiling(index, startsAt))
}

func (a *Authority) setHighest(index int, highest ceiling) {
	current := &a.writer.records[index].highest
	for _, h := range a.horizons {
		h.sums.Add(&a.layout.Chargers[index], highest.getAmpsAt(h.StartsAt)-current.getAmpsAt(h.StartsAt))
	}
	*current = highest
}

// chooseStepCeilings returns the steps for the charger's next record, and whether
// one of them is below its budget for lack of headroom.
func (a *Authority) chooseStepCeilings(index int) (steps []ledger.Step, lacksHeadroom bool) {
	goal, previousAmps := &a.chargers[index].goal, unit.Unlimited
	storedSteps := a.writer.records[index].highest.steps
	if passed, exists := a.findPassedStep(index); exists && !goal.IsResponsive {
		steps = append(steps, passed)
	}
	for position, h := range a.horizons {
		amps := min(h.Budgets[index], previousAmps)
		// A charger without steps keeps its fallback until the start is near, and
		// the cap is not secured meanwhile if that does not fit.
		keepsFallback := goal.LacksSteps && !h.IsNear
		if keepsFallback {
			amps = min(a.layout.Chargers[index].FallbackAmps, previousAmps)
		}
		// Once it has a step ceiling, the cap may have been reported as secured by that.
		hasStep := len(storedSteps) > 0 && storedSteps[0].StartsAt <= h.StartsAt
		headroomAmps := a.getHorizonHeadroom(index, h)
		if hasStep || !keepsFallback {
			allowedAmps := a.getAllowedStep(index, h)
			lacksHeadroom = lacksHeadroom || allowedAmps < amps
			amps = min(amps, allowedAmps)
		}
		previousAmps = max(amps, a.GetExposureAt(index, h.StartsAt))
		steps = append(steps, ledger.Step{StartsAt: h.StartsAt, Amps: previousAmps})
		if headroomAmps < 0 || previousAmps > amps || !goal.IsResponsive {
			count := len(steps)
			steps = a.appendReplacedSteps(steps, storedSteps, position)
			lacksHeadroom = lacksHeadroom || len(steps) > count
		}
	}
	return steps, lacksHeadroom
}

// appendReplacedSteps keeps the stored steps between the horizon at position and the next.
// A start loses its own horizon when a lower cap is scheduled before it, or when there are too
// many. Until the chargers have confirmed that earlier horizon, only these steps keep it secured.
func (a *Authority) appendReplacedSteps(steps, storedSteps []ledger.Step, position int) []ledger.Step {
	laterHorizons := a.horizons[position+1:]
	for _, step := range storedSteps {
		last := steps[len(steps)-1]
		isBetween := step.StartsAt > last.StartsAt && (len(laterHorizons) == 0 || step.StartsAt < laterHorizons[0].StartsAt)
		if isBetween && step.Amps < last.Amps && len(steps)+len(laterHorizons) < charger.MaxStepCount {
			steps = append(steps, step)
		}
	}
	return steps
}

// getAllowedStep returns the most that the charger may be given from the horizon on. While
// the ceilings exceed a cap, it may not use their slack: the exposures may still fit a cap
// that was secured without a horizon, under a rating that has been raised since.
func (a *Authority) getAllowedStep(index int, h horizon) unit.Amps {
	amps := min(a.GetStepCeiling(index, h.StartsAt)+a.getHorizonHeadroom(index, h), h.ChargerCaps[index])
	return max(a.GetExposureAt(index, h.StartsAt), amps)
}

// getHorizonHeadroom is negative while the ceilings exceed a cap above the charger.
func (a *Authority) getHorizonHeadroom(index int, h horizon) unit.Amps {
	amps := unit.Unlimited / 2
	for _, counter := range a.layout.Chargers[index].Counters {
		amps = min(amps, h.Caps[counter]-h.sums[counter])
	}
	return amps
}

// findPassedStep returns the step ceiling that has passed while the ledger still holds
// the current above it. It stays in the record, so that no successor cuts others for that current.
func (a *Authority) findPassedStep(index int) (passed ledger.Step, exists bool) {
	for _, step := range a.writer.records[index].highest.steps {
		precedesHorizons := len(a.horizons) == 0 || step.StartsAt < a.horizons[0].StartsAt
		if step.StartsAt <= a.clock.passedTime && precedesHorizons {
			passed, exists = step, true
		}
	}
	return passed, exists && passed.Amps < a.ledger.GetExposure(index)
}
