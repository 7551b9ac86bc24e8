package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// raiseStoredCeilings gives each charger a ceiling of 32 A. The stored ceilings of the sums stay.
func (f *fixture) raiseStoredCeilings() {
	f.changeStoredDepot(func(stored *wire.StoredDepot) {
		for _, record := range stored.Records {
			record.LimitCeilingAmps = 32
		}
	})
}

// The first vehicle counts at its inherited ceiling until its settle time has passed.
func TestRenameAfterATakeoverStopsNoVehicleBesideASettlingOne(t *testing.T) {
	f := newFallbackFreeFixture(t, 34, 0, 32, 32)
	f.depot.Chargers[0].SettleSeconds = 10
	f.putTopology()
	f.run(time.Second)
	f.raiseStoredCeilings()
	f.takeOver()
	f.run(2 * time.Second)
	f.renameMainCircuit(func(*wire.Depot) {})
	require.False(t, f.hasStopped("b"))
}

// newSiteBesideSilentCharger returns a site that counts the first charger at 32 A, and knows that both draw at most 34 A.
func newSiteBesideSilentCharger(t *testing.T) *fixture {
	f := newFallbackFreeFixture(t, 34, 0, 32, 32)
	f.raiseStoredCeilings()
	f.setCutOff("a", true)
	f.delegateToSite()
	f.run(2 * time.Second)
	f.requireLimits(17, 17)
	f.clearLogs()
	return f
}

func TestEditsAtANewSiteStopNoVehicleBesideASilentCharger(t *testing.T) {
	f := newSiteBesideSilentCharger(t)
	for _, value := range []string{"east", "west"} {
		f.depot.Labels = map[string]string{"feeder": value}
		f.putTopology()
		f.run(2 * time.Second)
	}
	require.Equal(t, []int32{17}, f.devices["b"].limits)
}

func TestRatingBelowAKnownSumCutsBesideASilentCharger(t *testing.T) {
	f := newSiteBesideSilentCharger(t)
	f.depot.Circuits[0].RatingAmps = 33
	f.putTopology()
	f.run(100 * time.Millisecond)
	require.Zero(t, f.devices["b"].GetLimit().ActiveAmps)
}

func TestIncreaseAfterAnEditRaisesTheKnownSum(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 10, 10)
	f.depot.Labels = map[string]string{"feeder": "east"}
	f.putTopology()
	f.plug("a", "b")
	f.run(2 * time.Second)
	f.requireLimits(32, 32)
	f.devices["a"].applyDelay = 3 * time.Second
	f.devices["a"].SetApplyDelay(3 * time.Second)
	f.run(30 * time.Second)
	f.putCap("safety", 40)
	f.run(1500 * time.Millisecond)
	require.EqualValues(t, 8, f.devices["b"].GetLimit().ActiveAmps)
}
