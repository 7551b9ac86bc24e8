package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
)

// newStoppedMeterFixture has two chargers at 22 A whose worst-case shares are 0 A. One of two meters has just
// stopped, which leaves 20 A for each, and the next owner cannot date its last reading.
func newStoppedMeterFixture(t *testing.T) *fixture {
	f := newFallbackFreeFixture(t, 44, 0, 32, 32)
	f.depot.Circuits = append(f.depot.Circuits,
		&wire.Circuit{Id: "panel", Parent: "main", RatingAmps: 64, MaxBaseLoadAmps: 40},
		&wire.Circuit{Id: "workshop", Parent: "main", RatingAmps: 64, MaxBaseLoadAmps: 4})
	f.putTopology()
	f.saveReading("panel", 0, 0, 0)
	f.saveReading("workshop", 0, 0, 0)
	f.run(3 * time.Second)
	f.requireLimits(22, 22)
	delete(f.meterAmps, "workshop")
	f.timeline = meter.Timeline{}
	return f
}

func TestMeterThatStopsAsAControllerStartsStopsNoVehicle(t *testing.T) {
	f := newStoppedMeterFixture(t)
	f.clearLogs()
	f.takeOver()
	f.run(15 * time.Second)
	require.Equal(t, []int32{22, 20}, f.devices["a"].limits)
	require.Equal(t, []int32{22, 20}, f.devices["b"].limits)
}

func TestCutAfterADelayedFenceStepsNoLaterThanThePredecessorsGrant(t *testing.T) {
	f := newStoppedMeterFixture(t)
	inheritedClock := f.getLatestGrant("a").Steps[0].Clock
	f.clearLogs()
	f.devices["a"].linkDelay = 400 * time.Millisecond
	f.takeOver()
	f.run(1500 * time.Millisecond)
	f.devices["a"].linkDelay = 0
	f.run(time.Second)
	f.setDemand("a", 31) // This Status is a prompt anchor.
	for f.getLatestGrant("a") == nil {
		f.run(stepDuration)
	}
	require.EqualValues(t, 20, f.getLatestGrant("a").LimitAmps)
	require.LessOrEqual(t, f.getLatestGrant("a").Steps[0].Clock, inheritedClock)
}

func TestCutOnAnUndatedReadingEndsWithItIfNoChargerAnswers(t *testing.T) {
	f := newStoppedMeterFixture(t)
	f.takeOver()
	f.run(time.Second)
	f.devices["a"].dropsUplink = true
	f.setCutOff("b", true)
	f.run(2500 * time.Millisecond)
	f.requireLimits(20, 22)
	f.run(f.savedAt["workshop"].Add(wire.ReadingDuration).Sub(f.now))
	f.requireLimits(0, 0)
}
