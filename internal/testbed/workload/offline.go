package workload

import "github.com/veltra-depots/ampgrant/internal/common/core/topology"

// AddOfflineLimit gives the depot an offline_percent. It removes the configured fallbacks if they exceed that.
func AddOfflineLimit(depot *topology.Depot, percent int32) {
	if depot.OfflinePercent = &percent; depot.Validate() == nil {
		return
	}
	for index := range depot.Chargers {
		depot.Chargers[index].FallbackAmps = 0
	}
}
