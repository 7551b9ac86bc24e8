package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

func TestExcessFollowsItsCircuitToAnotherIndex(t *testing.T) {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 64)
	f.depot.Circuits = append(f.depot.Circuits, &wire.Circuit{Id: "old", Parent: "main", RatingAmps: 64}, &wire.Circuit{Id: "panel", Parent: "main", RatingAmps: 64})
	f.addCharger("a").Circuit, f.addCharger("b").Circuit = "panel", "panel"
	f.takeOver()
	f.setDemand("a", 32)
	f.setDemand("b", 32)
	f.run(2 * time.Second)
	f.devices["a"].dropsDownlink = true
	f.putRule(&wire.Rule{Id: "cap", Tier: "safety", Scope: &wire.Scope{Depot: "north", Circuit: "panel"}, MaxAmps: new(int32(10))})
	f.run(caphistory.MinLastingExcess - 100*time.Millisecond)

	f.depot.Circuits = []*wire.Circuit{f.depot.Circuits[0], f.depot.Circuits[2]}
	f.putTopology()
	f.run(2 * caphistory.HeartbeatPeriod)
	intervals := f.readHistory("cap")
	latest := intervals[len(intervals)-1].Excess
	require.EqualValues(t, 22, latest.GetExcessAmps())
	require.Equal(t, "panel", latest.CircuitId)
}
