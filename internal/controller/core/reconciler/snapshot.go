package reconciler

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/report"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Snapshot returns the state after the latest Step.
func (r *Reconciler) Snapshot(now unit.Instant) (s *report.Snapshot) {
	if summary := r.Summarize(now); r.failure == nil {
		s = r.buildSnapshot(now, summary)
	}
	if r.failure != nil {
		return &report.Snapshot{Summary: r.summarizeFailure()}
	}
	return s
}

func (r *Reconciler) buildSnapshot(now unit.Instant, summary *wire.DepotSummary) *report.Snapshot {
	defer r.recoverFailure()
	s := &report.Snapshot{
		Summary:        summary,
		TakenAt:        now,
		PlanningItems:  r.charging.items,
		Plan:           r.getPlanResult(),
		Order:          r.charging.order.CloneFor(r.layout),
		View:           r.getDepot().Clone(),
		TimeZone:       r.schedule.timeZone,
		IsUnconfirmed:  r.authority.IsUnconfirmed(),
		Chargers:       make([]report.Charger, len(r.chargers)),
		Demands:        slices.Clone(r.demands),
		IsFast:         slices.Clone(r.isFast),
		Loads:          r.appendLoads(make([]allocation.Load, 0, len(r.chargers))),
		DemandModel:    r.newDemandModel(),
		BudgetIDs:      slices.Clone(r.totals.budgetIDs),
		FrozenCounters: slices.Clone(r.frozenCounters),
		Scheduled:      r.schedule.rules.Clone(),
		Calendar:       r.schedule.calendar,
		StoreTime:      r.clock.GetPassedTime(),
		IsClockKnown:   r.clock.IsKnown(),
	}
	if s.DemandModel.Order != nil {
		s.DemandModel.Order = s.Order
	}
	s.OfflineKeptAmps = r.listKeptAmps()
	s.ExceededTotalIDs = r.totals.listUnsavedExcesses()
	s.HasUnreportedLoad = r.getDepot().HasDoubtedLoad() || r.authority.HasVoidedBounds()
	for index := range r.chargers {
		progress, account := r.chargers[index].progress, r.ledger.GetAccount(index)
		limitAmps, steppedTargetAmps := r.describeSteps(now, index)
		s.Chargers[index] = report.Charger{
			Demand:            progress.Demand,
			DemandLimit:       r.getDemandLimit(now, index),
			VehicleKey:        r.getVehicleKey(index),
			MeasuredAmps:      progress.MeasuredAmps,
			Connectors:        slices.Clone(progress.Connectors),
			TargetAmps:        r.targets[index],
			WorstCaseAmps:     r.planner.GetWorstCaseTargets()[index],
			ExcessAmps:        r.getExcessAmps(index),
			KeptAmps:          r.getKeptLimit(index),
			SteppedTargetAmps: steppedTargetAmps,
			LimitAmps:         limitAmps,
			FallbackAmps:      r.getFallbackInForce(index),
			RuleVersion:       progress.RuleVersion,
			HoldRemaining:     max(account.GetHoldEnd(account.GetFallbackExposure()).Sub(now), 0),
			Description:       r.describeCharger(index),
			BlockerReason:     r.getBlockerReason(now, index),
			IsResponsive:      progress.GetState() != delivery.Silent,
			IsRefusing:        progress.IsConnected && progress.IsRefusing,
			IsConnected:       progress.IsConnected,
			IsFenced:          progress.Authority.IsFenced(),
			IsLimitUpperBound: !progress.Authority.IsFenced() || progress.HasNoReportedLimit,
			IsBound:           progress.Authority.IsBound(),
			IsPlanned:         r.isPlanned(index),
			IsUnderEarlyLimit: r.isUnderEarlyLimit(index, s.Policy),
			IsSlow:            progress.IsSlow(),
			LacksSteps:        progress.LacksSteps,
			KeepsLimit:        progress.Authority.KeepsLimit(),
			IsWaitingForStore: progress.Authority.GetCeiling() < r.targets[index] || r.shared.Unanchored.Contains(index),
		}
	}
	for _, h := range r.schedule.listHorizons() {
		s.Horizons = append(s.Horizons, &schedule.Horizon{Horizon: authority.Horizon{From: h.From, Caps: h.Caps, Targets: slices.Clone(h.Targets)}})
	}
	return s
}

// describeSteps returns getLimitInForce and the target for status, less the steps that the charger takes before their caps start.
// The limit is an upper bound until the charger has shown one.
func (r *Reconciler) describeSteps(now unit.Instant, index int) (limitAmps, targetAmps unit.Amps) {
	c := &r.chargers[index]
	if c.progress.HasNoReportedLimit {
		return r.ledger.GetAccount(index).GetSteppedExposure(), r.targets[index]
	}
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

// getExcessAmps returns how much the charger may draw above its target, now or after the readings.
func (r *Reconciler) getExcessAmps(index int) unit.Amps {
	amps := r.ledger.GetAccount(index).GetSteppedExposure() - r.targets[index]
	if h := r.meters.horizon; h != nil && amps <= 0 {
		return r.getWorstCaseExposure(index) - h.Targets[index]
	}
	return amps
}

// getBlockerReason returns the wire.Blocker.Reason of a charger whose exposure is above its target.
func (r *Reconciler) getBlockerReason(now unit.Instant, index int) string {
	c := &r.chargers[index]
	switch {
	case c.progress.IsConnected && (c.progress.IsRefusing || c.progress.Authority.IsOverdrawing()):
		return "uncontrolled"
	case c.progress.IsUnreachable(now):
		return "unreachable"
	case c.progress.IsUncontrolled || c.condition == allocation.Silent && c.progress.IsConnected && !c.progress.IsAwaiting():
		return "uncontrolled"
	case r.layout.Chargers[index].Settle > 0 && r.ledger.GetAccount(index).GetStandingLimit() <= r.targets[index]:
		return "settling"
	default:
		return "unacknowledged"
	}
}
