package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

func TestEditKeepsTheUnstoredDelayOfAStep(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	rule := f.putScheduledCap(20, time.Hour)
	f.runStations(time.Minute)
	f.dropsWrites, f.storeClockError = true, 2*time.Hour
	f.run(time.Second)
	require.False(t, f.getEnforcement(rule).Enforced)
	f.depot.Chargers[0].Ocpp.LeaseSeconds = 120
	f.putTopology()
	f.run(time.Second)
	require.False(t, f.getEnforcement(rule).Enforced)
}
