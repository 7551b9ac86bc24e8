package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

func TestHomesBalanceGatewaysAndSplitFewDepots(t *testing.T) {
	const gatewayCount = 6
	for _, depotSizes := range [][]int{{600}, {500, 50, 50}, {30, 30, 30, 30, 30, 30, 30, 30, 30, 30, 100, 100, 50, 49, 1}} {
		var fleet topology.Fleet
		for depotIndex, size := range depotSizes {
			depot := topology.Depot{ID: fmt.Sprint("depot-", depotIndex)}
			for index := range size {
				depot.Chargers = append(depot.Chargers, topology.Charger{ID: fmt.Sprint(depot.ID, "-", index)})
			}
			fleet.Depots = append(fleet.Depots, depot)
		}
		homes, chargerCounts, pairs := AssignHomes(&fleet, Shard{Count: 1}.SelectChargers(&fleet)), make([]int, gatewayCount), map[string]bool{}
		for _, depot := range fleet.Depots {
			for _, charger := range depot.Chargers {
				gatewayIndex := homes.selectGatewayIndex(charger.ID, 0, gatewayCount)
				chargerCounts[gatewayIndex]++
				pairs[fmt.Sprint(depot.ID, "@", gatewayIndex)] = true
			}
		}
		shard := Shard{Index: 1, Count: 3}.SelectChargers(&fleet)
		shardHomes := AssignHomes(&fleet, shard)
		require.Len(t, shardHomes, len(shard))
		require.Subset(t, homes, shardHomes)
		for _, chargerCount := range chargerCounts {
			require.InDelta(t, 100, chargerCount, 1)
		}
		require.Less(t, len(pairs), len(depotSizes)+gatewayCount)
	}
}
