package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// A higher demand would move the total's current from running vehicles in other depots.
func TestTakeoverKeepsTheLowestBudgetOfAMeteredDepotWithAPausedVehicle(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 5, 32, 32)
	f.putRule(&wire.Rule{Id: "feeder", Tier: "utility", Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(11))})
	f.runWithReading(0, 5*time.Second)
	f.requireLimits(11, 0)
	require.EqualValues(t, 12, f.budgetReport.Demand.LowestBudgetAmps)
	f.devices["b"].linkDelay = 100 * time.Millisecond
	f.takeOver()
	for range 200 {
		f.run(stepDuration)
		require.EqualValues(t, 12, f.budgetReport.Demand.LowestBudgetAmps)
	}
}
