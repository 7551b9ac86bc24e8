package controller

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// offlineGauges have a series for each depot with an offline limit.
var offlineGauges = []struct {
	name, help string
	getValue   func(*wire.OfflineReport) int64
}{
	{"depot_offline_max_amps", "The most that the depot may draw without leases.", func(r *wire.OfflineReport) int64 { return int64(r.MaxAmps) }},
	{"depot_offline_kept_amps", "The current that its vehicles would keep without leases.", func(r *wire.OfflineReport) int64 { return int64(r.KeptAmps) }},
	{"depot_offline_since_timestamp_seconds", "When it last could hear of new rules, or 0 while it can.", func(r *wire.OfflineReport) int64 { return r.SinceUnixMicros / 1e6 }},
}

func collectOfflineGauges(summaries []*wire.DepotSummary, output chan<- prometheus.Metric) {
	for _, gauge := range offlineGauges {
		description := prometheus.NewDesc(metricPrefix+gauge.name, gauge.help, []string{"depot"}, nil)
		for _, summary := range summaries {
			if summary.Offline != nil {
				output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(gauge.getValue(summary.Offline)), summary.DepotId)
			}
		}
	}
}
