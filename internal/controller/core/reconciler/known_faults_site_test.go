package reconciler_test

import (
	"testing"
	"time"
)

func TestRatingHoldsWhenTheBaseLoadRisesPastItsMaximum(t *testing.T) {
	const ratingAmps, maxBaseLoadAmps, baseLoadAmps = 64, 30, 50
	f := newFallbackFreeFixture(t, ratingAmps, maxBaseLoadAmps, 32)
	f.setCutOff("a", true)
	f.saveReading("main", baseLoadAmps, baseLoadAmps, baseLoadAmps)
	f.run(12 * time.Second)
	isExceeded := f.devices["a"].GetLimit().ActiveAmps+baseLoadAmps > ratingAmps
	f.run(18 * time.Second)
	f.requireLimits(0)
	expectFault(t, isExceeded, "the rating is exceeded until the lease ends")
}

func TestRenamingACircuitStopsNoVehicle(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.depot = f.depot.CloneVT()
	f.depot.Circuits[0].Id, f.depot.Chargers[0].Circuit = "transformer", "transformer"
	f.clearLogs()
	f.putTopology()
	f.run(3 * time.Second)
	f.requireLimits(32)
	expectFault(t, f.hasStopped("a"), "the vehicle stops while its charger drains")
}
