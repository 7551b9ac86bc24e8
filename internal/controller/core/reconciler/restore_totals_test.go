package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

func TestDemandStatesItsEstimatedPartAfterARestore(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 128, "a", "b")
	f.depot.Chargers[0].FallbackAmps, f.depot.Chargers[1].FallbackAmps = 6, 0
	f.putTopology()
	f.putRule(&wire.Rule{Id: "feeder", Tier: "utility", Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(36))})
	f.run(3 * time.Second)
	require.Zero(t, f.budgetReport.Demand.EstimatedAmps)
	setConnected := func(id string, isConnected bool) {
		f.devices[id].dropsUplink, f.devices[id].dropsDownlink = !isConnected, !isConnected
	}
	requireDemand := func(fixedAmps, estimatedAmps int32) {
		require.Equal(t, []int32{fixedAmps, estimatedAmps}, []int32{f.budgetReport.Demand.GetFixedAmps(), f.budgetReport.Demand.EstimatedAmps})
	}
	setConnected("a", false)
	setConnected("b", false)

	f.restoreBackup(f.takeSnapshot())
	f.run(5 * time.Second)
	requireDemand(64, 58)

	setConnected("b", true)
	f.run(10 * time.Second)
	requireDemand(32, 26)

	f.run(30 * time.Second)
	requireDemand(6, 0)
}
