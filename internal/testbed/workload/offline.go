package workload

import "github.com/veltra-depots/ampgrant/internal/common/core/topology"

// addOfflineLimit gives the depot the offline_percent and the site node of config. It removes the configured fallbacks if they exceed that.
func addOfflineLimit(depot *topology.Depot, config Config) {
	percent := config.OfflinePercent
	if depot.HasSite = config.HasSites; config.HasSites && percent == 0 {
		percent = 100
	}
	if percent == 0 {
		return
	}
	if depot.OfflinePercent = &percent; depot.Validate() == nil {
		return
	}
	for index := range depot.Chargers {
		depot.Chargers[index].FallbackAmps = 0
	}
}
