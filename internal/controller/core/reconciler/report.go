package reconciler

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// GetRootLoad returns the root circuit's cap and exposure.
func (r *Reconciler) GetRootLoad() (capAmps, exposureAmps unit.Amps) {
	if r.failure != nil || r.layout.Root == layout.NoCircuit {
		return 0, 0
	}
	return r.getTightestPhase(r.layout.Root)
}

// getTightestPhase returns the cap and the exposure of the circuit's phase with the least headroom,
// among those that chargers use. Readings give the phases different caps.
func (v *depotView) getTightestPhase(circuit int) (capAmps, exposureAmps unit.Amps) {
	caps := v.policy.Caps
	capAmps = slices.Min(v.layout.GetPhases(caps, circuit))
	for counter := range v.layout.IterateCounters(circuit) {
		if amps := v.ledger.GetBound(counter); amps > 0 && (exposureAmps == 0 || caps[counter]-amps < capAmps-exposureAmps) {
			capAmps, exposureAmps = caps[counter], amps
		}
	}
	return capAmps, exposureAmps
}

// Summarize counts the depot's chargers by condition, as of the latest Step.
func (r *Reconciler) Summarize(now unit.Instant) (summary *wire.DepotSummary) {
	if r.failure == nil {
		summary = r.buildSummary(now)
	}
	if r.failure != nil {
		return r.summarizeFailure()
	}
	return summary
}

func (r *Reconciler) buildSummary(now unit.Instant) *wire.DepotSummary {
	defer r.recoverFailure()
	a := r.authority
	// A rule's status must not go by the base load from before a reading that was saved ahead of the rule.
	if r.meters.hasNewReading {
		r.applyBaseLoad(now)
	}
	capAmps, exposureAmps := r.GetRootLoad()
	summary := &wire.DepotSummary{
		DepotId:            r.depotID,
		Epoch:              uint64(r.epoch),
		Revision:           uint64(r.shared.Revision),
		Labels:             r.labels,
		CapAmps:            int32(capAmps),
		ExposureAmps:       int32(exposureAmps),
		ChargerCount:       int32(len(r.chargers)),
		ConfirmationAgeMs:  now.Sub(max(r.clock.GetConfirmedAt(), r.startedAt)).Milliseconds(),
		OverCapMs:          a.GetLongestExcess(now).Milliseconds(),
		UnsecuredRuleCount: r.countUnsecuredHorizons(),
	}
	if r.layout.Root != layout.NoCircuit {
		summary.RatingAmps = int32(r.layout.Circuits[r.layout.Root].RatingAmps)
	}
	countIf := func(count *int32, condition bool) {
		if condition {
			*count++
		}
	}
	isOverCap := func(counter int32) bool {
		amps, _ := r.policy.GetCaps(counter)
		return r.measureCap(counter, amps, newStatusPeriod(0)).ChargerAmps > 0
	}
	for circuit := range r.layout.Circuits {
		counters := slices.Collect(r.layout.IterateCounters(circuit))
		countIf(&summary.OverCapCount, slices.ContainsFunc(counters, isOverCap) || slices.ContainsFunc(counters, r.ledger.RatingDependsOnSteps))
		countIf(&summary.StaleHighReadingCount, r.getObservedMaxAmps(circuit) > 0 || r.isReadingAboveMax(circuit) && r.readings.Find(circuit).State != meter.Valid)
	}
	for index := range r.chargers {
		progress := r.chargers[index].progress
		isPlugged := progress.Demand.MaxAmps > 0
		// A charger whose lease has ended keeps its target, but its fallback may be below the vehicle's minimum.
		limitAmps, targetAmps := r.describeSteps(now, index)
		isCharging := progress.IsConnected && limitAmps >= max(progress.Demand.MinAmps, 1)
		countIf(&summary.OverdrawingCount, r.authority.GetCharger(index).IsOverdrawing())
		countIf(&summary.BoundCount, r.authority.GetCharger(index).IsBound())
		countIf(&summary.ConnectedCount, progress.IsConnected)
		countIf(&summary.UnresponsiveCount, progress.GetState() == delivery.Silent)
		description := r.describeCharger(index)
		countIf(&summary.UncontrolledCount, description.UncontrolledReason != "")
		countIf(&summary.FaultyCount, description.Fault != "")
		countIf(&summary.PluggedCount, isPlugged)
		countIf(&summary.ChargingCount, isPlugged && isCharging)
		countIf(&summary.PausedCount, isPlugged && r.targets[index] == 0)
		countIf(&summary.WaitingCount, targetAmps > r.ledger.GetAccount(index).GetStandingLimit())
		countIf(&summary.DrainingCount, r.layout.Chargers[index].Draining)
		countIf(&summary.NoFallbackCount, r.getFallbackInForce(index) == 0)
		countIf(&summary.OverCapCount, isOverCap(r.layout.GetChargerCounter(index)) && progress.Authority.IsEnforceable(r.policy.Chargers[index].CapAmps))
	}
	return summary
}

func (r *Reconciler) countUnsecuredHorizons() (count int32) {
	for _, h := range r.schedule.listHorizons() {
		for counter, capAmps := range h.Caps {
			if capAmps != unit.Unlimited && r.measureCap(int32(counter), capAmps, newStatusPeriod(h.From.Nominal)).ChargerAmps > 0 {
				count++
				break
			}
		}
	}
	return count
}

// Report describes the depot. If chargerID is not empty, it describes that
// charger only, and leaves out the rules.
func (s *Snapshot) Report(chargerID string) *wire.DepotReport {
	result := &wire.DepotReport{Summary: s.summary}
	if s.HasFailed() {
		return result
	}
	for index, circuit := range s.layout.Circuits {
		var ruleID, capScope string
		for _, id := range s.policy.ListBindingRules(s.layout.GetFirstCounter(index), 1) {
			ruleID, capScope = s.describeCapRule(id)
		}
		capAmps, exposureAmps := s.getTightestPhase(index)
		baseLoad := s.reportBaseLoad(index)
		if baseLoad != nil && baseLoad.OverloadBoundAmps != nil && *baseLoad.OverloadBoundAmps == int32(capAmps) {
			ruleID, capScope = "", ""
		}
		result.Circuits = append(result.Circuits, &wire.CircuitReport{
			Id:           circuit.ID,
			Parent:       circuit.ParentID,
			RatingAmps:   int32(circuit.RatingAmps),
			CapAmps:      int32(capAmps),
			CapRuleId:    ruleID,
			CapScope:     capScope,
			ExposureAmps: int32(exposureAmps),
			BaseLoad:     baseLoad,
		})
	}
	explainer := s.newExplainer(result.Circuits)
	for index := range s.layout.Chargers {
		if chargerID == "" || chargerID == s.layout.Chargers[index].ID {
			result.Chargers = append(result.Chargers, s.reportCharger(index, explainer))
		}
	}
	if chargerID == "" {
		result.ActiveRules = slices.DeleteFunc(s.policy.ListRules(), (*wire.Rule).IsBudget)
	}
	return result
}

// isReadingAboveMax goes by the maximum that status shows, which includes those of the circuit's children.
func (v *depotView) isReadingAboveMax(circuit int) bool {
	reading := v.readings.Find(circuit)
	return reading != nil && unit.Amps(slices.Max(reading.ListWorstAmps())) > v.layout.GetHighestPhase(v.layout.MaxBaseLoad, circuit)
}

// getObservedMaxAmps returns 0 unless the circuit has an observed maximum above the one that status shows.
func (v *depotView) getObservedMaxAmps(circuit int) int32 {
	if reading := v.readings.Find(circuit); reading != nil && len(reading.ObservedMaxAmps) > 0 {
		if amps := slices.Max(reading.ObservedMaxAmps); unit.Amps(amps) > v.layout.GetHighestPhase(v.layout.MaxBaseLoad, circuit) {
			return amps
		}
	}
	return 0
}

// findOverloadBound returns the lowest overload bound that binds on a phase of the circuit, or nil.
func (v *depotView) findOverloadBound(circuit int) (lowestAmps *int32) {
	for counter := range v.layout.IterateCounters(circuit) {
		if amps := int32(v.policy.Caps[counter]); v.policy.IsOverloadBinding(counter) && (lowestAmps == nil || amps < *lowestAmps) {
			lowestAmps = &amps
		}
	}
	return lowestAmps
}

// reportBaseLoad returns nil for a circuit with neither a base load nor a meter.
func (s *Snapshot) reportBaseLoad(circuit int) *wire.BaseLoadReport {
	phases, reading := s.layout.GetPhases(s.policy.BaseLoad, circuit), s.readings.Find(circuit)
	report := &wire.BaseLoadReport{MaxAmps: int32(s.layout.GetHighestPhase(s.layout.MaxBaseLoad, circuit)), Source: "maximum", IsAboveMax: s.isReadingAboveMax(circuit)}
	if reading == nil && report.MaxAmps == 0 && slices.Max(phases) == 0 && s.findOverloadBound(circuit) == nil {
		return nil
	}
	report.ObservedMaxAmps, report.OverloadBoundAmps = s.getObservedMaxAmps(circuit), s.findOverloadBound(circuit)
	for phase := range topology.PhaseCount {
		report.Amps = append(report.Amps, int32(phases[phase%len(phases)]))
	}
	if reading == nil {
		return report
	}
	report.Source, report.AgeMs = "stale", max(s.storeTime.Sub(unit.StoreTime(reading.UnixMicros)).Milliseconds(), 0)
	if reading.State == meter.Valid {
		report.Source, report.Amps = "reading", reading.Amps
	}
	return report
}

func reportIfBelow(amps, usualAmps unit.Amps) *int32 {
	if amps >= usualAmps {
		return nil
	}
	return new(int32(amps))
}

func (s *Snapshot) reportCharger(index int, explainer *explainer) *wire.ChargerReport {
	c, config, demand := &s.chargers[index], &s.layout.Chargers[index], &s.chargers[index].demand
	account, rebootAmps := s.ledger.GetAccount(index), c.fallbackAmps
	if config.OCPP == nil {
		rebootAmps = account.GetRebootLimit()
	}
	return &wire.ChargerReport{
		Id:                 config.ID,
		Circuit:            config.CircuitID,
		MaxAmps:            int32(config.MaxAmps),
		TargetAmps:         int32(c.targetAmps),
		WorstCaseAmps:      reportIfBelow(c.worstCaseAmps, c.targetAmps),
		RebootAmps:         reportIfBelow(rebootAmps, c.fallbackAmps),
		LimitAmps:          int32(c.limitAmps),
		LimitIsUpperBound:  !c.isFenced && c.limitAmps > 0,
		FallbackAmps:       int32(c.fallbackAmps),
		RuleVersion:        uint64(c.ruleVersion),
		ExposureAmps:       int32(account.GetExposure()),
		Connected:          c.isConnected,
		Responsive:         c.isResponsive,
		Protocol:           c.description.Protocol,
		UncontrolledReason: c.description.UncontrolledReason,
		Fault:              c.description.Fault,
		Warning:            c.description.Warning,
		Slow:               c.isSlow,
		Settling:           c.excessAmps > 0 && c.blockerReason == "settling",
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

// HasConfiguredCharger is false for a draining charger, which may have moved to another depot.
func (r *Reconciler) HasConfiguredCharger(chargerID string) bool {
	if r.failure != nil {
		return false
	}
	index, exists := r.layout.FindCharger(chargerID)
	return exists && !r.layout.Chargers[index].Draining
}
