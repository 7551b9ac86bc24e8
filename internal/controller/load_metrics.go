package controller

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

func newDepotDescription(name, help string) *prometheus.Desc {
	return prometheus.NewDesc(metricPrefix+name, help, []string{"depot"}, nil)
}

var (
	depotCapDescription      = newDepotDescription("depot_cap_amperes", "The cap of the root circuit, on its most loaded phase.")
	depotExposureDescription = newDepotDescription("depot_exposure_amperes", "The most that the root circuit's chargers may draw on that phase.")
	depotChargingDescription = newDepotDescription("depot_charging_vehicles", "Vehicles that draw current.")
	depotEnergyDescription   = newDepotDescription("depot_energy_watthours_total", "Energy that the chargers have reported to this owner.")
)

// collectDepotLoads has series for each owned depot.
func (c *Controller) collectDepotLoads(summaries []*wire.DepotSummary, output chan<- prometheus.Metric) {
	for _, summary := range summaries {
		d, meteredWh := c.getDepot(summary.DepotId), int64(0)
		if d == nil || !d.useReconciler(func(r *reconciler.Reconciler) { meteredWh = r.GetMeteredWh() }) {
			continue
		}
		output <- prometheus.MustNewConstMetric(depotCapDescription, prometheus.GaugeValue, float64(summary.CapAmps), d.id)
		output <- prometheus.MustNewConstMetric(depotExposureDescription, prometheus.GaugeValue, float64(summary.ExposureAmps), d.id)
		output <- prometheus.MustNewConstMetric(depotChargingDescription, prometheus.GaugeValue, float64(summary.ChargingCount), d.id)
		output <- prometheus.MustNewConstMetric(depotEnergyDescription, prometheus.CounterValue, float64(meteredWh), d.id)
	}
}
