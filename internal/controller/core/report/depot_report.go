package report

import (
	"math/bits"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// GetTightestPhase returns the cap and the exposure of the circuit's phase with the least headroom,
// among those that chargers use. Readings give the phases different caps.
func (v *View) GetTightestPhase(circuit int) (capAmps, exposureAmps unit.Amps) {
	caps := v.Policy.Caps
	capAmps = slices.Min(v.Layout.GetPhases(caps, circuit))
	for counter := range v.Layout.IterateCounters(circuit) {
		if amps := v.Ledger.GetBound(counter); amps > 0 && (exposureAmps == 0 || caps[counter]-amps < capAmps-exposureAmps) {
			capAmps, exposureAmps = caps[counter], amps
		}
	}
	return capAmps, exposureAmps
}

// Report describes the depot. If chargerID is not empty, it describes that
// charger only, and leaves out the rules.
func (s *Snapshot) Report(chargerID string) *wire.DepotReport {
	result := &wire.DepotReport{Summary: s.Summary}
	if s.HasFailed() {
		return result
	}
	for index, circuit := range s.Layout.Circuits {
		var ruleID, capScope string
		for _, id := range s.Policy.ListBindingRules(s.Layout.GetFirstCounter(index), 1) {
			ruleID, capScope = s.describeCapRule(id)
		}
		capAmps, exposureAmps := s.GetTightestPhase(index)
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
			Offline:      s.ReportOffline(index, s.OfflineKeptAmps, s.getOfflineSupply),
			WattsPerAmp:  topology.PhaseCount * int64(s.Layout.Voltage),
		})
	}
	explainer := s.newExplainer(result.Circuits)
	for index := range s.Layout.Chargers {
		if chargerID == "" || chargerID == s.Layout.Chargers[index].ID {
			result.Chargers = append(result.Chargers, s.reportCharger(index, explainer))
		}
	}
	if chargerID == "" {
		result.ActiveRules = slices.DeleteFunc(s.Policy.ListRules(), (*wire.Rule).IsBudget)
	}
	return result
}

// IsReadingAboveMax goes by the maximum that status shows, which includes those of the circuit's children.
func (v *View) IsReadingAboveMax(circuit int) bool {
	reading := v.Readings.Find(circuit)
	return reading != nil && unit.Amps(slices.Max(reading.ListWorstAmps())) > v.Layout.GetHighestPhase(v.Layout.MaxBaseLoad, circuit)
}

// GetObservedMaxAmps returns 0 unless the circuit has an observed maximum above the one that status shows.
func (v *View) GetObservedMaxAmps(circuit int) int32 {
	if reading := v.Readings.Find(circuit); reading != nil && len(reading.ObservedMaxAmps) > 0 {
		if amps := slices.Max(reading.ObservedMaxAmps); unit.Amps(amps) > v.Layout.GetHighestPhase(v.Layout.MaxBaseLoad, circuit) {
			return amps
		}
	}
	return 0
}

// findOverloadBound returns the lowest overload bound that binds on a phase of the circuit, or nil.
func (v *View) findOverloadBound(circuit int) (lowestAmps *int32) {
	for counter := range v.Layout.IterateCounters(circuit) {
		if amps := int32(v.Policy.Caps[counter]); v.Policy.IsOverloadBinding(counter) && (lowestAmps == nil || amps < *lowestAmps) {
			lowestAmps = &amps
		}
	}
	return lowestAmps
}

// reportBaseLoad returns nil for a circuit with neither a base load nor a meter.
func (s *Snapshot) reportBaseLoad(circuit int) *wire.BaseLoadReport {
	phases, reading := s.Layout.GetPhases(s.Policy.BaseLoad, circuit), s.Readings.Find(circuit)
	report := &wire.BaseLoadReport{MaxAmps: int32(s.Layout.GetHighestPhase(s.Layout.MaxBaseLoad, circuit)), Source: "maximum", IsAboveMax: s.IsReadingAboveMax(circuit)}
	if reading == nil && report.MaxAmps == 0 && slices.Max(phases) == 0 && s.findOverloadBound(circuit) == nil {
		return nil
	}
	report.ObservedMaxAmps, report.OverloadBoundAmps = s.GetObservedMaxAmps(circuit), s.findOverloadBound(circuit)
	for phase := range topology.PhaseCount {
		report.Amps = append(report.Amps, int32(phases[phase%len(phases)]))
	}
	if reading == nil {
		return report
	}
	report.Source, report.AgeMs = "stale", max(s.StoreTime.Sub(unit.StoreTime(reading.UnixMicros-reading.RepeatedMicros)).Milliseconds(), 0)
	if reading.State == meter.Valid {
		report.Source, report.Amps, report.NetWatts = "reading", reading.Amps, reading.NetWatts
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
	c, config, demand := &s.Chargers[index], &s.Layout.Chargers[index], &s.Chargers[index].Demand
	account, rebootAmps := s.Ledger.GetAccount(index), c.FallbackAmps
	if config.OCPP == nil {
		rebootAmps = account.GetRebootLimit()
	}
	return &wire.ChargerReport{
		Id:                 config.ID,
		Circuit:            config.CircuitID,
		MaxAmps:            int32(config.MaxAmps),
		TargetAmps:         int32(c.TargetAmps),
		WorstCaseAmps:      reportIfBelow(c.WorstCaseAmps, c.TargetAmps),
		RebootAmps:         reportIfBelow(rebootAmps, c.FallbackAmps),
		LimitAmps:          int32(c.LimitAmps),
		LimitIsUpperBound:  c.IsLimitUpperBound && c.LimitAmps > 0,
		FallbackAmps:       int32(c.FallbackAmps),
		RuleVersion:        uint64(c.RuleVersion),
		ExposureAmps:       int32(account.GetExposure()),
		Connected:          c.IsConnected,
		Responsive:         c.IsResponsive,
		Protocol:           c.Description.Protocol,
		UncontrolledReason: c.Description.UncontrolledReason,
		Fault:              c.Description.Fault,
		Warning:            c.Description.Warning,
		IsPlanned:          c.IsPlanned,
		Slow:               c.IsSlow,
		Settling:           c.ExcessAmps > 0 && c.BlockerReason == "settling",
		MeasuredAmps:       c.MeasuredAmps,
		Draining:           config.Draining,
		DemandMinAmps:      int32(demand.MinAmps),
		DemandMaxAmps:      int32(demand.MaxAmps),
		SessionEnergyWh:    demand.EnergyWh,
		Priority:           s.Policy.Chargers[index].Priority,
		Vehicles:           s.listPlannedVehicles(index),
		Constraint:         explainer.findConstraint(index),
		PendingIncrease:    explainer.findPendingIncrease(index),
		Connectors:         s.reportConnectors(c),
		DcMilliwattsPerAmp: config.OCPP.GetDCMilliwattsPerAmp(bits.OnesCount(uint(config.PhaseMask)), s.Layout.Voltage),
	}
}

// describeCapRule returns the rule that users know for the id of a cap, and its wire.CircuitReport.CapScope.
func (s *Snapshot) describeCapRule(id string) (ruleID, capScope string) {
	ruleID, isBudget := wire.ParseBudgetID(id)
	switch {
	case isBudget:
		return ruleID, "total"
	case s.Policy.GetRule(id).IsWide():
		return id, "each_depot"
	default:
		return id, ""
	}
}
