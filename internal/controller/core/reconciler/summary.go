package reconciler

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/report"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// GetRootLoad returns the root circuit's cap and exposure.
func (r *Reconciler) GetRootLoad() (capAmps, exposureAmps unit.Amps) {
	if r.failure != nil || r.layout.Root == layout.NoCircuit {
		return 0, 0
	}
	return r.getDepot().GetTightestPhase(r.layout.Root)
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
	depot := r.getDepot()
	capAmps, exposureAmps := r.GetRootLoad()
	summary := &wire.DepotSummary{
		DepotId:            r.depotID,
		Epoch:              uint64(r.epoch),
		Revision:           uint64(r.shared.Revision),
		Labels:             r.labels,
		CapAmps:            int32(capAmps),
		ExposureAmps:       int32(exposureAmps),
		ChargerCount:       int32(len(r.chargers)),
		ConfirmationAgeMs:  now.Sub(max(r.clock.GetStoreConfirmedAt(), r.startedAt)).Milliseconds(),
		OverCapMs:          a.GetLongestExcess(now).Milliseconds(),
		UnsecuredRuleCount: r.countUnsecuredHorizons(),
		Offline:            r.summarizeOffline(now),
	}
	if r.layout.Root != layout.NoCircuit {
		summary.RatingAmps = int32(r.layout.Circuits[r.layout.Root].RatingAmps)
	}
	r.summarizePlan(summary)
	countIf := func(count *int32, condition bool) {
		if condition {
			*count++
		}
	}
	for circuit := range r.layout.Circuits {
		counters := slices.Collect(r.layout.IterateCounters(circuit))
		countIf(&summary.OverCapCount, slices.ContainsFunc(counters, depot.IsOverCap) || slices.ContainsFunc(counters, r.ledger.RatingDependsOnSteps))
		countIf(&summary.StaleHighReadingCount, depot.GetObservedMaxAmps(circuit) > 0 || depot.IsReadingAboveMax(circuit) && r.readings.Find(circuit).State != meter.Valid)
	}
	for index := range r.chargers {
		if r.isPlanned(index) {
			summary.ChargerCount, summary.PlannedCount = summary.ChargerCount-1, summary.PlannedCount+1
			continue
		}
		progress := r.chargers[index].progress
		// A charger whose lease has ended keeps its target, but its fallback may be below the vehicle's minimum.
		limitAmps, targetAmps := r.describeSteps(now, index)
		isCharging := progress.IsConnected && progress.GetState() != delivery.Silent && limitAmps >= max(progress.Demand.MinAmps, 1)
		countIf(&summary.OverdrawingCount, r.authority.GetCharger(index).IsOverdrawing())
		countIf(&summary.BoundCount, r.authority.GetCharger(index).IsBound())
		countIf(&summary.ConnectedCount, progress.IsConnected)
		countIf(&summary.UnresponsiveCount, progress.GetState() == delivery.Silent)
		description := r.describeCharger(index)
		countIf(&summary.UncontrolledCount, description.UncontrolledReason != "")
		countIf(&summary.FaultyCount, description.Fault != "")
		vehicles := progress.Connectors.Count(progress.Demand.MaxAmps > 0)
		if summary.PluggedCount += vehicles.Plugged; isCharging {
			summary.ChargingCount += vehicles.Drawing
		}
		if r.targets[index] == 0 && !progress.Demand.IsDoubtful {
			summary.PausedCount += vehicles.Demanding
		}
		countIf(&summary.WaitingCount, targetAmps > r.ledger.GetAccount(index).GetStandingLimit())
		countIf(&summary.DrainingCount, r.layout.Chargers[index].Draining)
		countIf(&summary.NoFallbackCount, r.getFallbackInForce(index) == 0)
		countIf(&summary.OverCapCount, depot.IsOverCap(r.layout.GetChargerCounter(index)) && progress.Authority.IsEnforceable(r.policy.Chargers[index].CapAmps))
	}
	return summary
}

// isPlanned is false for a planned charger that counts because a restore may have lost its first connection.
func (r *Reconciler) isPlanned(index int) bool {
	return r.authority.GetCharger(index).IsPlanned() && r.ledger.GetAccount(index).GetExposure() == 0
}

func (r *Reconciler) countUnsecuredHorizons() (count int32) {
	for _, h := range r.schedule.listHorizons() {
		for counter, capAmps := range h.Caps {
			if capAmps != unit.Unlimited && r.getDepot().MeasureCap(int32(counter), capAmps, report.NewStatusPeriod(h.From.Nominal)).ChargerAmps > 0 {
				count++
				break
			}
		}
	}
	return count
}

// HasConfiguredCharger is false for a draining charger, which may have moved to another depot.
func (r *Reconciler) HasConfiguredCharger(chargerID string) bool {
	if r.failure != nil {
		return false
	}
	index, exists := r.layout.FindCharger(chargerID)
	return exists && !r.layout.Chargers[index].Draining
}
