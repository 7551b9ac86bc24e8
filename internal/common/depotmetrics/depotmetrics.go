// Package depotmetrics exports the problems of depots, on which the alerts rest. A controller does that for its own
// depots, and the store leader for those of site nodes, which a central Prometheus need not reach.
package depotmetrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const metricPrefix = "ampgrant_controller_"

// depotProblems have a series for each depot whose value is not 0. An alert on a sum could
// not tell one lasting problem from brief ones in changing depots.
var depotProblems = []struct {
	name, help string
	getValue   func(*wire.DepotSummary) int64
}{
	{"depot_over_cap_seconds", "Whole seconds for which one cap has been exceeded.", func(s *wire.DepotSummary) int64 { return s.OverCapMs / 1000 }},
	{"depot_unsecured_rules", "Scheduled caps that a charger has not confirmed.", func(s *wire.DepotSummary) int64 { return int64(s.UnsecuredRuleCount) }},
	{"depot_stale_high_readings", "Circuits whose stale reading or observed maximum is above max_base_load_amps.", func(s *wire.DepotSummary) int64 { return int64(s.StaleHighReadingCount) }},
	{"depot_overdrawing_chargers", "Chargers that were measured above their limit.", func(s *wire.DepotSummary) int64 { return int64(s.OverdrawingCount) }},
	{"depot_short_vehicles", "Vehicles that are forecast to leave with too little energy.", func(s *wire.DepotSummary) int64 { return int64(s.ShortVehicleCount) }},
	{"depot_shortfall_watthours", "The energy that those vehicles are forecast to miss.", (*wire.DepotSummary).GetShortfallWh},
	{"depot_plan_infeasible", "1 if no schedule gives all vehicles their energy.", func(s *wire.DepotSummary) int64 { return node.ConvertBool[int64](s.IsPlanInfeasible) }},
	{"depot_offline", "1 if no charger answers.", func(s *wire.DepotSummary) int64 { return node.ConvertBool[int64](isOffline(s)) }},
	{"depot_assertion_failed", "1 if a failed check has stopped the grants.", func(s *wire.DepotSummary) int64 { return node.ConvertBool[int64](s.AssertionFailure != "") }},
}

// CollectProblems takes at most one summary of each depot.
func CollectProblems(summaries []*wire.DepotSummary, output chan<- prometheus.Metric) {
	for _, problem := range depotProblems {
		description := prometheus.NewDesc(metricPrefix+problem.name, problem.help, []string{"depot"}, nil)
		for _, summary := range summaries {
			if value := problem.getValue(summary); value != 0 {
				output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), summary.DepotId)
			}
		}
	}
}

// isOffline is false for a depot that is only planned, in which no charger has ever connected.
func isOffline(summary *wire.DepotSummary) bool {
	if summary.BoundCount == 0 {
		return false
	}
	return summary.ConnectedCount == 0 || summary.UnresponsiveCount == summary.ChargerCount
}
