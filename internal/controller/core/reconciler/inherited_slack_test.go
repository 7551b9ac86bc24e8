package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestFloorDisplacesNoVehicleBesideTheCeilingOfASilentCharger(t *testing.T) {
	f := newFallbackFreeFixture(t, 28, 0, 6, 6, 6)
	f.putRule(&wire.Rule{Id: "floor", Tier: "operator", Scope: &wire.Scope{Charger: "a"}, FloorAmps: new(int32(16))})
	f.run(5 * time.Second)
	f.setCutOff("c", true)
	f.takeOver() // The stored ceiling of c is 10 A.
	f.run(5 * time.Second)
	f.clearLogs()
	f.setDemand("a", 16)
	f.run(40 * time.Second)
	require.False(t, f.hasStopped("b"))
	f.requireLimits(16, 6, 0)
}
