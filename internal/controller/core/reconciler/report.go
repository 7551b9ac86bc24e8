package reconciler

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
)

// The reports in this package describe the state after the latest Step.

// GetRootLoad returns the root circuit's cap and exposure.
func (r *Reconciler) GetRootLoad() (capAmps, exposureAmps int32) {
	if r.layout.Root == layout.NoCircuit {
		return 0, 0
	}
	return r.getCap(r.layout.Root), r.ledger.GetCircuitExposure(r.layout.Root)
}

func (r *Reconciler) getCap(circuit int) int32 {
	return r.layout.GetPhases(r.policy.Caps, circuit)[0]
}

// Summarize counts the depot's chargers by condition.
func (r *Reconciler) Summarize(now time.Duration) *wire.DepotSummary {
	summary := &wire.DepotSummary{
		DepotId:           r.depotID,
		Epoch:             r.epoch,
		Revision:          r.revision,
		Labels:            r.labels,
		ChargerCount:      int32(len(r.chargers)),
		UnresponsiveCount: int32(r.unresponsiveCount),
		ConfirmationAgeMs: (now - max(r.confirmedAt, r.startedAt)).Milliseconds(),
	}
	summary.CapAmps, summary.ExposureAmps = r.GetRootLoad()
	if r.layout.Root != layout.NoCircuit {
		summary.RatingAmps = r.layout.Circuits[r.layout.Root].RatingAmps
	}
	countIf := func(count *int32, condition bool) {
		if condition {
			*count++
		}
	}
	for circuit := range r.layout.Circuits {
		countIf(&summary.OverCapCount, r.ledger.GetCircuitExposure(circuit) > r.getCap(circuit))
	}
	for index := range r.chargers {
		isPlugged, exposureAmps := r.demands[index].MaxAmps > 0, r.ledger.GetExposure(index)
		countIf(&summary.ConnectedCount, r.chargers[index].isConnected)
		countIf(&summary.PluggedCount, isPlugged)
		countIf(&summary.ChargingCount, isPlugged && r.isCharging(index))
		countIf(&summary.PausedCount, isPlugged && r.targets[index] == 0)
		countIf(&summary.WaitingCount, exposureAmps < r.targets[index])
		countIf(&summary.DrainingCount, r.layout.Chargers[index].Draining)
		countIf(&summary.NoFallbackCount, r.chargers[index].reported.fallbackAmps == 0)
		countIf(&summary.OverCapCount, exposureAmps > r.policy.Chargers[index].CapAmps)
	}
	return summary
}

// isCharging goes by the limit in force, because a charger whose lease has ended
// keeps its target but holds its fallback, which may be below the vehicle's minimum.
func (r *Reconciler) isCharging(index int) bool {
	c := &r.chargers[index]
	limitAmps := min(c.reported.limitAmps, r.ledger.GetExposure(index))
	return c.isConnected && limitAmps >= max(r.demands[index].MinAmps, 1)
}

// Report describes the depot. If chargerID is not empty, it describes that
// charger only, and leaves out the rules.
func (r *Reconciler) Report(now time.Duration, chargerID string) *wire.DepotReport {
	result := &wire.DepotReport{Summary: r.Summarize(now)}
	for index, circuit := range r.layout.Circuits {
		capAmps, ruleID := r.policy.GetCircuitCap(index)
		result.Circuits = append(result.Circuits, &wire.CircuitReport{
			Id:           circuit.ID,
			Parent:       circuit.ParentID,
			RatingAmps:   circuit.RatingAmps,
			CapAmps:      capAmps,
			CapRuleId:    ruleID,
			ExposureAmps: r.ledger.GetCircuitExposure(index),
		})
	}
	explainer := r.newExplainer(now, result.Circuits)
	for index := range r.layout.Chargers {
		if chargerID == "" || chargerID == r.layout.Chargers[index].ID {
			result.Chargers = append(result.Chargers, r.reportCharger(index, explainer))
		}
	}
	if chargerID == "" {
		result.ActiveRules = r.policy.ListRules()
	}
	return result
}

func (r *Reconciler) reportCharger(index int, explainer *explainer) *wire.ChargerReport {
	c, config, demand := &r.chargers[index], &r.layout.Chargers[index], &r.demands[index]
	exposureAmps := r.ledger.GetExposure(index)
	return &wire.ChargerReport{
		Id:              config.ID,
		Circuit:         config.CircuitID,
		MaxAmps:         config.MaxAmps,
		TargetAmps:      r.targets[index],
		LimitAmps:       min(c.reported.limitAmps, exposureAmps),
		FallbackAmps:    c.reported.fallbackAmps,
		RuleVersion:     c.reported.ruleVersion,
		ExposureAmps:    exposureAmps,
		Connected:       c.isConnected,
		Responsive:      c.isResponsive,
		Draining:        config.Draining,
		DemandMinAmps:   demand.MinAmps,
		DemandMaxAmps:   demand.MaxAmps,
		SessionEnergyWh: demand.EnergyWh,
		Priority:        r.policy.Chargers[index].Priority,
		Constraint:      explainer.findConstraint(index),
		PendingIncrease: explainer.findPendingIncrease(index),
	}
}

// GetExposure returns the exposure of the charger at index.
func (r *Reconciler) GetExposure(index int) int32 {
	return r.ledger.GetExposure(index)
}

// GetChargerID returns the id of the charger at index.
func (r *Reconciler) GetChargerID(index int) string {
	return r.layout.Chargers[index].ID
}
