package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

// newOverloadFixture has a rating of 60 A with the default overload, which is 78 A in all, and two vehicles of 32 A beside a reading of 0 A.
func newOverloadFixture(t *testing.T, maxBaseLoadAmps int32) *fixture {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 60)
	f.depot.Circuits[0].MaxBaseLoadAmps, f.depot.Circuits[0].MaxOverloadPercent = maxBaseLoadAmps, new(int32(topology.DefaultMaxOverloadPercent))
	f.addCharger("a").FallbackAmps, f.addCharger("b").FallbackAmps = 0, 0
	f.takeOver()
	f.setDemand("a", 32)
	f.setDemand("b", 32)
	f.runWithReading(0, 4*time.Second)
	return f
}

func (f *fixture) runWithReading(amps int32, duration time.Duration) {
	f.saveReading("main", amps, amps, amps)
	f.run(duration)
}

func (f *fixture) reportDepot() *wire.DepotReport {
	return f.owner.Snapshot(f.now).Report("")
}

func TestRiseOfTheBaseLoadToItsMaximumStaysWithinTheOverload(t *testing.T) {
	f := newOverloadFixture(t, 48)
	f.requireLimits(15, 15)
	report := f.reportDepot()
	assert.Equal(t, new(int32(30)), report.Circuits[0].BaseLoad.OverloadBoundAmps)
	assert.Equal(t, "overload", report.Chargers[0].Constraint.Kind)
	assert.EqualValues(t, 30, report.Chargers[0].Constraint.Amps)

	f.takeOver()
	f.run(4 * time.Second)
	f.requireLimits(15, 15)

	f.runWithReading(40, 2*time.Second)
	f.requireLimits(10, 10)
	assert.Nil(t, f.reportDepot().Circuits[0].BaseLoad.OverloadBoundAmps)
}

func TestOverloadBoundTakesNothingFromWhatACapLeaves(t *testing.T) {
	f := newOverloadFixture(t, 48)
	f.putRule(&wire.Rule{Id: "cap", Tier: "utility", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(28))})
	f.run(2 * time.Second)
	f.requireLimits(14, 14)
	assert.Equal(t, "cap", f.reportDepot().Circuits[0].CapRuleId)

	f.putRule(&wire.Rule{Id: "cap", Tier: "utility", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(50))})
	f.run(2 * time.Second)
	f.requireLimits(15, 15)
	assert.Empty(t, f.reportDepot().Circuits[0].CapRuleId)
}

func TestReadingBelowAnUnmeteredCircuitKeepsThatWithinItsOverload(t *testing.T) {
	f := newOverloadFixture(t, 0)
	delete(f.meterAmps, "main")
	f.depot.Circuits = append(f.depot.Circuits, &wire.Circuit{Id: "workshop", Parent: "main", RatingAmps: 200, MaxBaseLoadAmps: 48})
	f.putTopology()
	f.saveReading("workshop", 0, 0, 0)
	f.run(30 * time.Second)
	f.requireLimits(15, 15)
}

func TestLowerOverloadPercentCutsTheChargers(t *testing.T) {
	f := newOverloadFixture(t, 48)
	f.depot.Circuits[0].MaxOverloadPercent = new(int32(0))
	f.putTopology()
	f.run(2 * time.Second)
	f.requireLimits(6, 6)
}

func TestLoadAboveTheMaximumReplacesItUntilAReset(t *testing.T) {
	f := newOverloadFixture(t, 10)
	f.requireLimits(30, 30)
	f.runWithReading(48, 3*time.Second)
	f.runWithReading(0, 3*time.Second)
	f.requireLimits(15, 15)
	report := f.reportDepot()
	assert.EqualValues(t, 48, report.Circuits[0].BaseLoad.ObservedMaxAmps)
	assert.EqualValues(t, 1, report.Summary.StaleHighReadingCount)

	t.Log("the meter stops for longer than the store keeps an ordinary reading")
	delete(f.meterAmps, "main")
	f.run(90 * time.Second)
	f.takeOver()
	f.run(15 * time.Second)
	f.requireLimits(6, 6)
	f.runWithReading(0, 3*time.Second)
	f.requireLimits(15, 15)

	f.clearLogs()
	f.saveWrite(&wire.Write{Change: &wire.Write_Reading{Reading: &wire.Reading{DepotId: "north", CircuitId: "main", IsStale: true}}})
	f.run(3 * time.Second)
	f.requireLimits(30, 30)
	require.Equal(t, []int32{15, 30}, f.devices["a"].limits, "the reset of a working meter cuts no charger")
	assert.Zero(t, f.reportDepot().Circuits[0].BaseLoad.ObservedMaxAmps)
}

func TestSingleHighReadingHoldsOnlyUntilTheNext(t *testing.T) {
	f := newOverloadFixture(t, 10)
	f.runWithReading(5000, 500*time.Millisecond)
	f.requireLimits(0, 0)
	f.runWithReading(0, 3*time.Second)
	f.requireLimits(30, 30)
}
