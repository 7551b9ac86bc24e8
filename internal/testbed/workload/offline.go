package workload

import "github.com/veltra-depots/ampgrant/internal/common/core/topology"

// addOfflineLimit gives the depot an offline_percent, unless percent is 0. It removes the configured fallbacks if they exceed that.
func addOfflineLimit(depot *topology.Depot, percent int32) {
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
