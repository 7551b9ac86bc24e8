package reconciler

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/controller/core/vehicle"
)

// Snapshot is a copy of what queries need, so that they run without the reconciler.
// Taking one costs time in proportion to the depot's chargers, whatever its rules.
// Its methods may run concurrently, except that calls of Preview and PreviewDemand must not overlap.
type Snapshot struct {
	depotView
	summary       *wire.DepotSummary
	timeZone      string
	isUnconfirmed bool

	chargers       []chargerView
	demands        []allocator.Demand
	isFast         []bool
	loads          []load
	demandModel    demandModel
	budgetIDs      []string
	frozenCounters []int32
	// exceededTotalIDs has the totals whose status in the store lacks an excess of this depot.
	exceededTotalIDs []string
	// hasUnreportedLoad is set if a charger may draw more than any budget report has counted.
	hasUnreportedLoad bool

	scheduled    schedule.Rules
	calendar     schedule.Calendar
	storeTime    unit.StoreTime
	isClockKnown bool
	horizons     []*schedule.Horizon
}

type chargerView struct {
	// demand is the vehicle's own. Snapshot.demands has what demandLimit leaves of it.
	demand       allocator.Demand
	demandLimit  vehicle.DemandLimit
	measuredAmps *int32
	// worstCaseAmps is the target after the readings, and excessAmps the result of getExcessAmps.
	targetAmps, worstCaseAmps, excessAmps unit.Amps
	// steppedTargetAmps is the target less the steps that the charger takes early.
	steppedTargetAmps unit.Amps
	// keptAmps is the result of getKeptLimit.
	keptAmps unit.Amps
	// limitAmps and fallbackAmps are in force.
	limitAmps, fallbackAmps unit.Amps
	ruleVersion             unit.Revision
	holdRemaining           time.Duration
	description             delivery.Description
	blockerReason           string

	isConnected, isResponsive, isRefusing, isFenced, isSlow, lacksSteps, keepsLimit, isWaitingForStore bool
}

// Snapshot returns the state after the latest Step.
func (r *Reconciler) Snapshot(now unit.Instant) (s *Snapshot) {
	if summary := r.Summarize(now); r.failure == nil {
		s = r.buildSnapshot(now, summary)
	}
	if r.failure != nil {
		return &Snapshot{summary: r.summarizeFailure()}
	}
	return s
}

// HasFailed reports whether the snapshot follows a Failure. It then has only a summary, and allows no preview.
func (s *Snapshot) HasFailed() bool {
	return s.summary.AssertionFailure != ""
}

func (r *Reconciler) buildSnapshot(now unit.Instant, summary *wire.DepotSummary) *Snapshot {
	defer r.recoverFailure()
	s := &Snapshot{
		summary:        summary,
		depotView:      depotView{r.layout, r.policy.Clone(), r.ledger.Clone(), r.readings.Clone(), r.outlastingLoads, r.staleRises},
		timeZone:       r.schedule.timeZone,
		isUnconfirmed:  r.authority.IsUnconfirmed(),
		chargers:       make([]chargerView, len(r.chargers)),
		demands:        slices.Clone(r.demands),
		isFast:         slices.Clone(r.isFast),
		loads:          r.appendLoads(make([]load, 0, len(r.chargers))),
		demandModel:    r.newDemandModel(),
		budgetIDs:      slices.Clone(r.totals.budgetIDs),
		frozenCounters: slices.Clone(r.frozenCounters),
		scheduled:      r.schedule.rules.Clone(),
		calendar:       r.schedule.calendar,
		storeTime:      r.clock.GetPassedTime(),
		isClockKnown:   r.clock.IsKnown(),
	}
	s.exceededTotalIDs = r.totals.listUnsavedExcesses()
	s.hasUnreportedLoad = r.hasDoubtedLoad() || r.authority.HasVoidedBounds()
	for index := range r.chargers {
		progress, account := r.chargers[index].progress, r.ledger.GetAccount(index)
		limitAmps, steppedTargetAmps := r.describeSteps(now, index)
		s.chargers[index] = chargerView{
			demand:            progress.Demand,
			demandLimit:       r.getDemandLimit(now, index),
			measuredAmps:      progress.MeasuredAmps,
			targetAmps:        r.targets[index],
			worstCaseAmps:     r.planner.getWorstCaseTargets()[index],
			excessAmps:        r.getExcessAmps(index),
			keptAmps:          r.getKeptLimit(index),
			steppedTargetAmps: steppedTargetAmps,
			limitAmps:         limitAmps,
			fallbackAmps:      r.getFallbackInForce(index),
			ruleVersion:       progress.RuleVersion,
			holdRemaining:     max(account.GetHoldEnd(account.GetFallbackExposure()).Sub(now), 0),
			description:       r.describeCharger(index),
			blockerReason:     r.getBlockerReason(now, index),
			isResponsive:      progress.GetState() != delivery.Silent,
			isRefusing:        progress.IsConnected && progress.IsRefusing,
			isConnected:       progress.IsConnected,
			isFenced:          progress.Authority.IsFenced(),
			isSlow:            progress.IsSlow(),
			lacksSteps:        progress.LacksSteps,
			keepsLimit:        progress.Authority.KeepsLimit(),
			isWaitingForStore: progress.Authority.GetCeiling() < r.targets[index] || r.shared.Unanchored.Contains(index),
		}
	}
	for _, h := range r.schedule.listHorizons() {
		s.horizons = append(s.horizons, &schedule.Horizon{Horizon: authority.Horizon{From: h.From, Caps: h.Caps, Targets: slices.Clone(h.Targets)}})
	}
	return s
}

// describeSteps returns getLimitInForce and the target for status, less the steps that the charger takes before their caps start.
func (r *Reconciler) describeSteps(now unit.Instant, index int) (limitAmps, targetAmps unit.Amps) {
	c := &r.chargers[index]
	if !r.schedule.hasHorizons() || !c.progress.Authority.IsFenced() {
		return r.getLimitInForce(index), r.targets[index]
	}
	limitAmps, targetAmps = c.machine.DescribeSteps(now)
	return min(limitAmps, r.getLimitInForce(index)), min(targetAmps, r.targets[index])
}

// getLimitInForce returns the reported limit, less what has ended since. Like getFallbackInForce,
// it takes the stored ceiling for a charger that has not answered this owner.
func (r *Reconciler) getLimitInForce(index int) unit.Amps {
	progress, amps := r.chargers[index].progress, r.ledger.GetAccount(index).GetSteppedExposure()
	if progress.Authority.IsFenced() {
		return min(amps, progress.Reported.LimitAmps)
	}
	return amps
}

func (r *Reconciler) getFallbackInForce(index int) unit.Amps {
	progress := r.chargers[index].progress
	_, amps := r.ledger.GetAccount(index).GetStanding(unit.DistantPast)
	if progress.Authority.IsFenced() {
		return min(amps, progress.Reported.FallbackAmps)
	}
	return amps
}
