package reconciler

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/controller/core/vehicle"
)

// Snapshot is a copy of what queries need, so that they run without the reconciler.
// Taking one costs time in proportion to the depot's chargers, whatever its rules.
// Its methods may run concurrently, except that calls of Preview and PreviewDemand must not overlap.
type Snapshot struct {
	summary       *wire.DepotSummary
	layout        *layout.Layout
	policy        *policy.Policy
	timeZone      string
	isUnconfirmed bool
	sums          layout.Counters
	// counterBounds and chargerBounds are as in authority.GetBounds.
	counterBounds layout.Counters
	chargerBounds []unit.Amps
	worstCaseSums layout.Counters
	readings      meter.Readings

	chargers []chargerView
	demands  []allocator.Demand
	loads    []load
	// silentAmps and budgetIDs are the inputs of a demandModel.
	silentAmps []unit.Amps
	budgetIDs  []string

	scheduled       schedule.Rules
	calendar        schedule.Calendar
	storeTime       unit.StoreTime
	plannedRevision unit.Revision
	horizons        []horizonView
}

type chargerView struct {
	// demand is the vehicle's own. Snapshot.demands has what restraint leaves of it.
	demand                allocator.Demand
	restraint             vehicle.Restraint
	measuredAmps          *int32
	targetAmps, shareAmps unit.Amps
	worstCaseAmps         unit.Amps
	isFast                bool
	// limitAmps and fallbackAmps are as last reported.
	limitAmps, fallbackAmps unit.Amps
	fallbackExposureAmps    unit.Amps
	standingAmps            unit.Amps
	ruleVersion             unit.Revision
	holdRemaining           time.Duration
	description             delivery.Description
	blockerReason           string

	isConnected, isResponsive, isFenced, isSlow, lacksSteps, isWaitingForStore bool
}

type horizonView struct {
	startsAt unit.StoreTime
	sums     layout.Counters
	// ceilings and budgets are by charger.
	ceilings, budgets []unit.Amps
}

// Snapshot returns the state after the latest Step.
func (r *Reconciler) Snapshot(now unit.Instant) *Snapshot {
	a := r.authority
	counterBounds, chargerBounds := a.GetBounds()
	s := &Snapshot{
		summary:         r.Summarize(now),
		layout:          r.layout,
		policy:          r.policy.Clone(),
		timeZone:        r.future.timeZone,
		isUnconfirmed:   a.IsUnconfirmed(),
		sums:            slices.Clone(a.GetSums()),
		worstCaseSums:   slices.Clone(a.GetWorstCaseSums()),
		readings:        r.meters.readings.Clone(),
		counterBounds:   slices.Clone(counterBounds),
		chargerBounds:   slices.Clone(chargerBounds),
		chargers:        make([]chargerView, len(r.chargers)),
		demands:         slices.Clone(r.demands),
		loads:           r.appendLoads(make([]load, 0, len(r.chargers))),
		silentAmps:      r.listSilentAmps(a.GetExposureAfterSteps),
		budgetIDs:       slices.Clone(r.totals.budgetIDs),
		scheduled:       r.future.rules.Clone(),
		calendar:        r.future.getCalendar(),
		storeTime:       a.GetClock().GetPassedTime(),
		plannedRevision: r.future.plannedRevision,
	}
	for index := range r.chargers {
		progress := r.chargers[index].progress
		s.chargers[index] = chargerView{
			demand:               progress.Demand,
			restraint:            r.getRestraint(now, index),
			measuredAmps:         r.chargers[index].measuredAmps,
			targetAmps:           r.targets[index],
			shareAmps:            r.planner.shares[index],
			worstCaseAmps:        r.getWorstCaseShare(index),
			isFast:               r.isFast(index),
			limitAmps:            r.getLimitInForce(index),
			fallbackAmps:         r.getFallbackInForce(index),
			fallbackExposureAmps: a.GetFallbackExposure(index),
			standingAmps:         a.GetStandingLimit(index),
			ruleVersion:          progress.RuleVersion,
			holdRemaining:        max(a.GetHoldEnd(index).Sub(now), 0),
			description:          r.describeCharger(index),
			blockerReason:        r.getBlockerReason(index),
			isResponsive:         progress.State != delivery.Silent,
			isConnected:          progress.IsConnected,
			isFenced:             a.IsFenced(index),
			isSlow:               progress.IsSlow(),
			lacksSteps:           progress.LacksSteps,
			isWaitingForStore:    a.GetCeiling(index) < r.targets[index] || r.shared.Unanchored.Contains(index),
		}
	}
	if r.future.hasHorizons() {
		for position, h := range r.future.plan.Horizons {
			view := horizonView{h.StartsAt, slices.Clone(a.GetHorizonSums(position)), make([]unit.Amps, len(r.chargers)), slices.Clone(h.Budgets)}
			for index := range view.ceilings {
				view.ceilings[index] = a.GetStepCeiling(index, h.StartsAt)
			}
			s.horizons = append(s.horizons, view)
		}
	}
	return s
}

// getLimitInForce returns the reported limit, less what has ended since.
func (r *Reconciler) getLimitInForce(index int) unit.Amps {
	return min(r.chargers[index].progress.Reported.LimitAmps, r.authority.GetExposureAfterSteps(index))
}

// getFallbackInForce takes the stored ceiling for a charger that has not answered this owner.
func (r *Reconciler) getFallbackInForce(index int) unit.Amps {
	if !r.authority.IsFenced(index) {
		return r.authority.GetFallbackExposure(index)
	}
	return r.chargers[index].progress.Reported.FallbackAmps
}

func (s *Snapshot) getCircuitAmps(counters layout.Counters, circuit int) unit.Amps {
	return slices.Max(s.layout.GetPhases(counters, circuit))
}
