package reconciler

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// GetRootLoad returns the root circuit's cap and exposure.
func (r *Reconciler) GetRootLoad() (capAmps, exposureAmps unit.Amps) {
	if r.layout.Root == layout.NoCircuit {
		return 0, 0
	}
	return getTightestPhase(r.layout, r.policy.Caps, r.authority.GetSums(), r.layout.Root)
}

// Summarize counts the depot's chargers by condition, as of the latest Step.
func (r *Reconciler) Summarize(now unit.Instant) *wire.DepotSummary {
	a := r.authority
	capAmps, exposureAmps := r.GetRootLoad()
	summary := &wire.DepotSummary{
		DepotId:            r.depotID,
		Epoch:              uint64(r.epoch),
		Revision:           uint64(r.shared.Revision),
		Labels:             r.labels,
		CapAmps:            int32(capAmps),
		ExposureAmps:       int32(exposureAmps),
		ChargerCount:       int32(len(r.chargers)),
		ConfirmationAgeMs:  now.Sub(max(a.GetClock().ConfirmedAt, r.startedAt)).Milliseconds(),
		OverCapMs:          a.GetLongestExcess(now).Milliseconds(),
		UnsecuredRuleCount: r.countUnsecuredHorizons(),
	}
	if r.failure != nil {
		summary.AssertionFailure = r.failure.Message
	}
	if r.layout.Root != layout.NoCircuit {
		summary.RatingAmps = int32(r.layout.Circuits[r.layout.Root].RatingAmps)
	}
	countIf := func(count *int32, condition bool) {
		if condition {
			*count++
		}
	}
	counterBounds, chargerBounds := a.GetBounds()
	for circuit := range r.layout.Circuits {
		countIf(&summary.OverCapCount, !slices.Equal(r.layout.GetPhases(counterBounds, circuit), r.layout.GetPhases(r.policy.Caps, circuit)))
	}
	for index := range r.chargers {
		progress := r.chargers[index].progress
		isPlugged := progress.Demand.MaxAmps > 0
		// A charger whose lease has ended keeps its target, but its fallback may be below the vehicle's minimum.
		isCharging := progress.IsConnected && r.getLimitInForce(index) >= max(progress.Demand.MinAmps, 1)
		countIf(&summary.OverdrawingCount, a.IsOverdrawing(index))
		countIf(&summary.BoundCount, a.IsBound(index))
		countIf(&summary.ConnectedCount, progress.IsConnected)
		countIf(&summary.UnresponsiveCount, progress.State == delivery.Silent)
		description := r.describeCharger(index)
		countIf(&summary.UncontrolledCount, description.UncontrolledReason != "")
		countIf(&summary.FaultyCount, description.Fault != "")
		countIf(&summary.PluggedCount, isPlugged)
		countIf(&summary.ChargingCount, isPlugged && isCharging)
		countIf(&summary.PausedCount, isPlugged && r.targets[index] == 0)
		countIf(&summary.WaitingCount, r.isBelowTarget(index))
		countIf(&summary.DrainingCount, r.layout.Chargers[index].Draining)
		countIf(&summary.NoFallbackCount, r.getFallbackInForce(index) == 0)
		countIf(&summary.OverCapCount, chargerBounds[index] > r.policy.Chargers[index].CapAmps)
	}
	return summary
}

func (r *Reconciler) countUnsecuredHorizons() (count int32) {
	if !r.future.hasHorizons() {
		return 0
	}
	for position, h := range r.future.plan.Horizons {
		isSecured := true
		for counter, amps := range r.authority.GetHorizonSums(position) {
			isSecured = isSecured && amps <= h.Caps[counter]
		}
		for index, capAmps := range h.ChargerCaps {
			isSecured = isSecured && r.authority.GetStepCeiling(index, h.StartsAt) <= capAmps
		}
		if !isSecured {
			count++
		}
	}
	return count
}

// Report describes the depot. If chargerID is not empty, it describes that
// charger only, and leaves out the rules.
func (s *Snapshot) Report(chargerID string) *wire.DepotReport {
	result := &wire.DepotReport{Summary: s.summary}
	maxBaseLoad := s.layout.SumMaxBaseLoad()
	for index, circuit := range s.layout.Circuits {
		_, ruleID := s.policy.GetCircuitCap(index)
		ruleID, capScope := s.describeCapRule(ruleID)
		capAmps, exposureAmps := getTightestPhase(s.layout, s.policy.Caps, s.sums, index)
		result.Circuits = append(result.Circuits, &wire.CircuitReport{
			Id:           circuit.ID,
			Parent:       circuit.ParentID,
			RatingAmps:   int32(circuit.RatingAmps),
			CapAmps:      int32(capAmps),
			CapRuleId:    ruleID,
			CapScope:     capScope,
			ExposureAmps: int32(exposureAmps),
			BaseLoad:     s.reportBaseLoad(index, maxBaseLoad),
		})
	}
	explainer := s.newExplainer(result.Circuits)
	for index := range s.layout.Chargers {
		if chargerID == "" || chargerID == s.layout.Chargers[index].ID {
			result.Chargers = append(result.Chargers, s.reportCharger(index, explainer))
		}
	}
	if chargerID == "" {
		result.ActiveRules = slices.DeleteFunc(s.policy.ListRules(), isBudgetRule)
	}
	return result
}

func (s *Snapshot) reportCharger(index int, explainer *explainer) *wire.ChargerReport {
	c, config, demand := &s.chargers[index], &s.layout.Chargers[index], &s.chargers[index].demand
	return &wire.ChargerReport{
		Id:                 config.ID,
		Circuit:            config.CircuitID,
		MaxAmps:            int32(config.MaxAmps),
		TargetAmps:         int32(c.targetAmps),
		WorstCaseAmps:      c.reportWorstCase(),
		LimitAmps:          int32(c.limitAmps),
		FallbackAmps:       int32(c.fallbackAmps),
		RuleVersion:        uint64(c.ruleVersion),
		ExposureAmps:       int32(s.loads[index].exposureAmps),
		Connected:          c.isConnected,
		Responsive:         c.isResponsive,
		Protocol:           c.description.Protocol,
		UncontrolledReason: c.description.UncontrolledReason,
		Fault:              c.description.Fault,
		Warning:            c.description.Warning,
		Slow:               c.isSlow,
		MeasuredAmps:       c.measuredAmps,
		Draining:           config.Draining,
		DemandMinAmps:      int32(demand.MinAmps),
		DemandMaxAmps:      int32(demand.MaxAmps),
		SessionEnergyWh:    demand.EnergyWh,
		Priority:           s.policy.Chargers[index].Priority,
		Constraint:         explainer.findConstraint(index),
		PendingIncrease:    explainer.findPendingIncrease(index),
	}
}
