package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
)

func (f *fixture) copyDepotWithRenamedCircuit() *wire.Depot {
	depot := f.depot.CloneVT()
	depot.Circuits[0].Id = "transformer"
	for _, charger := range depot.Chargers {
		charger.Circuit = "transformer"
	}
	return depot
}

// renameMainCircuit returns the number of vehicles that the preview of that edit has named.
func (f *fixture) renameMainCircuit(change func(*wire.Depot)) (previewedCount int) {
	f.depot = f.copyDepotWithRenamedCircuit()
	change(f.depot)
	previewedCount = len(f.owner.Snapshot(f.now).PreviewEdit(&wire.DepotPreview{Config: f.depot, RenamesSkipDrain: true}, &policy.WideRules{}))
	f.clearLogs()
	f.putTopology()
	f.run(3 * time.Second)
	return previewedCount
}

func TestRenamingACircuitStopsNoVehicle(t *testing.T) {
	f := newFallbackFreeFixture(t, 40, 0, 32, 32)
	require.Zero(t, f.renameMainCircuit(func(*wire.Depot) {}))
	require.Equal(t, []int32{20}, f.devices["a"].limits)
	require.Equal(t, []int32{20}, f.devices["b"].limits)
}

func TestOnlyASilentChargerDrainsFromARenamedCircuit(t *testing.T) {
	f := newFallbackFreeFixture(t, 40, 0, 32, 32)
	f.setCutOff("b", true)
	f.run(10 * time.Second)
	require.Equal(t, 1, f.renameMainCircuit(func(*wire.Depot) {}))
	require.Equal(t, []int32{20}, f.devices["a"].limits)
	require.True(t, f.getReport("b").Draining)
}

func TestChargersDrainFromACircuitThatIsReplacedByALargerOne(t *testing.T) {
	f := newFallbackFreeFixture(t, 40, 0, 32, 32)
	require.Equal(t, 2, f.renameMainCircuit(func(depot *wire.Depot) { depot.Circuits[0].RatingAmps = 64 }))
	require.True(t, f.hasStopped("a"))
	f.requireLimits(32, 32)
}

func TestPreviewNamesTheVehiclesOfARenamedCircuitWithAnotherMeterPeriod(t *testing.T) {
	f := newFallbackFreeFixture(t, 40, 0, 32, 32)
	require.Equal(t, 2, f.renameMainCircuit(func(depot *wire.Depot) { depot.Circuits[0].MeterPeriodSeconds = 5 }))
	require.True(t, f.hasStopped("a"))
}

func TestPreviewNamesTheVehiclesOfARenamedCircuitBeforeTheClusterIsFinalized(t *testing.T) {
	f := newFallbackFreeFixture(t, 40, 0, 32, 32)
	edited := f.copyDepotWithRenamedCircuit()
	require.Len(t, f.owner.Snapshot(f.now).PreviewEdit(&wire.DepotPreview{Config: edited}, &policy.WideRules{}), 2)
}

// newMeteredRenameFixture has two vehicles at 18 A. The worst-case base load leaves room for only one.
func newMeteredRenameFixture(t *testing.T) *fixture {
	f := newFallbackFreeFixture(t, 40, 30, 32, 32)
	f.saveReading("main", 4, 4, 4)
	f.run(3 * time.Second)
	f.requireLimits(18, 18)
	return f
}

func TestRenamingAMeteredCircuitStopsNoVehicle(t *testing.T) {
	f := newMeteredRenameFixture(t)
	f.savedAt["transformer"] = f.savedAt["main"] // It is the same fuse.
	require.Equal(t, 1, f.renameMainCircuit(func(*wire.Depot) {}), "the preview cannot know that the meter will use the new id")
	f.saveReading("transformer", 4, 4, 4)
	f.run(time.Minute)
	require.Equal(t, []int32{18}, f.devices["a"].limits)
	require.Equal(t, []int32{18}, f.devices["b"].limits)
}

func TestReadingOfARenamedCircuitEndsOnTime(t *testing.T) {
	f := newMeteredRenameFixture(t)
	f.savedAt["transformer"] = f.savedAt["main"]
	f.renameMainCircuit(func(*wire.Depot) {})
	f.run(f.savedAt["main"].Add(wire.ReadingDuration).Sub(f.now))
	require.EqualValues(t, 10, f.devices["a"].GetLimit().ActiveAmps+f.devices["b"].GetLimit().ActiveAmps)
}

func TestReadingFreesNothingOnACircuitThatReplacesItsOwn(t *testing.T) {
	f := newMeteredRenameFixture(t)
	f.renameMainCircuit(func(depot *wire.Depot) { depot.Circuits[0].RatingAmps = 42 })
	require.EqualValues(t, 12, f.devices["a"].GetLimit().ActiveAmps+f.devices["b"].GetLimit().ActiveAmps)
}
