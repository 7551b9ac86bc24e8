package api

import (
	"cmp"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// This file converts the owners' reports to the API's documents.

func convertSummary(summary *wire.DepotSummary, owner string) client.DepotSummary {
	header := client.DepotHeader{ID: summary.DepotId, Labels: summary.Labels, Condition: classifyDepot(summary), Owner: owner, Epoch: summary.Epoch}
	return client.DepotSummary{DepotHeader: header, DepotFigures: convertFigures(summary)}
}

func convertFigures(summary *wire.DepotSummary) client.DepotFigures {
	return client.DepotFigures{
		RuleVersion:           summary.Revision,
		RatingAmps:            summary.RatingAmps,
		CapAmps:               summary.CapAmps,
		ExposureAmps:          summary.ExposureAmps,
		ChargerCount:          summary.ChargerCount,
		ConnectedCount:        summary.ConnectedCount,
		UnresponsiveCount:     summary.UnresponsiveCount,
		PluggedCount:          summary.PluggedCount,
		ChargingCount:         summary.ChargingCount,
		PausedCount:           summary.PausedCount,
		WaitingCount:          summary.WaitingCount,
		PlannedCount:          summary.PlannedCount,
		DrainingCount:         summary.DrainingCount,
		NoFallbackCount:       summary.NoFallbackCount,
		OverCapCount:          summary.OverCapCount,
		UncontrolledCount:     summary.UncontrolledCount,
		StaleHighReadingCount: summary.StaleHighReadingCount,
		ShortVehicleCount:     summary.ShortVehicleCount,
		FaultyCount:           summary.FaultyCount,
		ConfirmationAgeMS:     summary.ConfirmationAgeMs,
		Offline:               convertOfflineReport(summary.Offline),
	}
}

func convertDepotReport(report *wire.DepotReport, owner string) client.DepotStatus {
	return client.DepotStatus{
		DepotSummary: convertSummary(report.Summary, owner),
		Circuits:     convertAll(report.Circuits, convertCircuitReport),
		Chargers: convertAll(report.Chargers, func(charger *wire.ChargerReport) client.ChargerStatus {
			return convertChargerReport(charger, report.Summary.DepotId)
		}),
		ActiveRules:      convertAll(report.ActiveRules, convertRule),
		OmittedRuleCount: int(report.OmittedRuleCount),
		Samples: convertAll(report.Samples, func(sample *wire.ExposureSample) client.ExposureSample {
			return client.ExposureSample{AgeMS: sample.AgeMs, CapAmps: sample.CapAmps, ExposureAmps: sample.ExposureAmps}
		}),
	}
}

func convertCircuitReport(circuit *wire.CircuitReport) client.CircuitStatus {
	return client.CircuitStatus{
		ID:           circuit.Id,
		Parent:       circuit.Parent,
		RatingAmps:   circuit.RatingAmps,
		CapAmps:      circuit.CapAmps,
		CapRule:      circuit.CapRuleId,
		CapScope:     client.CapScope(circuit.CapScope),
		ExposureAmps: circuit.ExposureAmps,
		BaseLoad:     convertBaseLoad(circuit.BaseLoad),
		Offline:      convertOfflineReport(circuit.Offline),
		RatingWatts:  int64(circuit.RatingAmps) * circuit.WattsPerAmp,
		CapWatts:     int64(circuit.CapAmps) * circuit.WattsPerAmp,
	}
}

func convertChargerReport(charger *wire.ChargerReport, depotID string) client.ChargerStatus {
	status := client.ChargerStatus{
		ID:                charger.Id,
		Depot:             depotID,
		Circuit:           charger.Circuit,
		MaxAmps:           charger.MaxAmps,
		TargetAmps:        charger.TargetAmps,
		LimitAmps:         charger.LimitAmps,
		FallbackAmps:      charger.FallbackAmps,
		RuleVersion:       charger.RuleVersion,
		ExposureAmps:      charger.ExposureAmps,
		Connected:         charger.Connected,
		Responsive:        charger.Responsive,
		Planned:           charger.IsPlanned,
		Slow:              charger.Slow,
		Settling:          charger.Settling,
		MeasuredAmps:      charger.MeasuredAmps,
		LimitIsUpperBound: charger.LimitIsUpperBound,
		Draining:          charger.Draining,
		DemandMinAmps:     charger.DemandMinAmps,
		DemandMaxAmps:     charger.DemandMaxAmps,
		SessionEnergyWh:   charger.SessionEnergyWh,
		Priority:          charger.Priority,
		Constraint: client.Constraint{
			Kind:     charger.Constraint.GetKind(),
			Amps:     charger.Constraint.GetAmps(),
			Circuit:  charger.Constraint.GetCircuitId(),
			Rule:     charger.Constraint.GetRuleId(),
			CapScope: client.CapScope(charger.Constraint.GetCapScope()),

			RemainingMS:     charger.Constraint.GetRemainingMs(),
			BaseLoadAmps:    charger.Constraint.GetBaseLoadAmps(),
			EqualRules:      charger.Constraint.GetEqualRuleIds(),
			BaseLoadSource:  charger.Constraint.GetBaseLoadSource(),
			PriorityCharger: charger.Constraint.GetPriorityChargerId(),
			PlanReason:      charger.Constraint.GetPlanReason(),
			StartTime:       convertOptionalMicros(charger.Constraint.GetStartUnixMicros()),
		},
		Protocol:           cmp.Or(charger.Protocol, string(topology.ProtocolNative)),
		UncontrolledReason: charger.UncontrolledReason,
		Fault:              charger.Fault,
		RebootAmps:         charger.RebootAmps,
		Warning:            charger.Warning,
		WorstCaseAmps:      charger.WorstCaseAmps,
		PendingIncrease:    convertPendingIncrease(charger.PendingIncrease),
		DC:                 convertStationWatts(charger),
	}
	if len(charger.Connectors) > 0 {
		status.Connectors = convertAll(charger.Connectors, convertConnectorReport)
	}
	for _, vehicle := range charger.Vehicles {
		status.Vehicles = append(status.Vehicles, convertVehicleReadiness(depotID, vehicle))
	}
	status.Explanation = explainStatus(&status)
	return status
}

func convertPendingIncrease(increase *wire.PendingIncrease) *client.PendingIncrease {
	if increase == nil {
		return nil
	}
	converted := &client.PendingIncrease{
		WaitingFor: increase.WaitingFor,
		Circuit:    increase.CircuitId,
		Blockers:   convertAll(increase.Blockers, convertBlocker),
	}
	for _, blocker := range increase.Blockers {
		converted.MaxWaitMS = max(converted.MaxWaitMS, blocker.LeaseRemainingMs)
	}
	return converted
}

func convertBlocker(blocker *wire.Blocker) client.Blocker {
	return client.Blocker{
		Charger:          blocker.ChargerId,
		ExposureAmps:     blocker.ExposureAmps,
		ExcessAmps:       blocker.ExcessAmps,
		Reason:           client.BlockerReason(blocker.Reason),
		LeaseRemainingMS: blocker.LeaseRemainingMs,
		FallbackAmps:     blocker.FallbackAmps,
	}
}
