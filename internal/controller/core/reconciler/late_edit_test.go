package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestLongerSettleTimeCoversTheCutsWhileItsEditWasOnItsWay(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32, 0)
	rule := f.putCap("utility", 32)
	f.run(3 * time.Second)
	f.depot.Chargers[0].SettleSeconds = 10
	update := f.holdUpdates(&wire.Write{Change: &wire.Write_Topology{Topology: &wire.TopologyChange{PutDepots: []*wire.Depot{f.depot.CloneVT()}}}})
	f.dropsWrites = true
	f.setDemand("a", 10)
	f.run(4 * time.Second)
	f.requireLimits(10, 0)

	f.handleSessionUpdate(update)
	f.dropsConfirmations, f.dropsWrites = false, false
	f.setDemand("b", 32)
	f.run(5500 * time.Millisecond)
	f.requireLimits(10, 0)
	require.True(t, f.getEnforcement(rule).Enforced)
	lowerRule := f.putCap("utility", 30)
	f.run(200 * time.Millisecond)
	require.False(t, f.getEnforcement(lowerRule).Enforced, "the vehicle of a may still draw 32 A")

	f.run(time.Second)
	f.requireLimits(10, 20)
	require.True(t, f.getEnforcement(lowerRule).Enforced)
}
