package reconciler_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// meterFixture is a meter on the circuit "main", and the store's copy of its reading.
type meterFixture struct {
	timeline meter.Timeline
	readings []*wire.Reading
	// meterAmps is nil while the meter is off.
	meterAmps []int32
	savedAt   unit.Instant
}

func (f *fixture) saveReading(amps ...int32) {
	f.revision++
	f.meterAmps, f.savedAt = amps, f.now
	f.readings = []*wire.Reading{{CircuitId: "main", Amps: amps, Revision: f.revision, UnixMicros: int64(f.readStoreClock())}}
	f.owner.HandleReadings(f.now, f.timeline.DateReadings(f.readings))
}

func (f *fixture) repeatReading() {
	if f.meterAmps != nil && f.now.Sub(f.savedAt) >= time.Second {
		f.saveReading(f.meterAmps...)
	}
}

func (f *fixture) expireReadings(revision uint64) {
	f.readings = slices.DeleteFunc(slices.Clone(f.readings), func(reading *wire.Reading) bool { return reading.Revision <= revision })
}

func (f *fixture) checkWorstCase() {
	fuse := f.assignment.Depot.Circuits[0]
	hasValidReading := len(f.readings) > 0 && f.now.Sub(f.savedAt) < wire.ReadingDuration
	if amps := f.sumLimits(); !hasValidReading && amps > fuse.RatingAmps-fuse.MaxBaseLoadAmps {
		f.t.Fatalf("at %v the chargers hold %d A without a reading", time.Duration(f.now), amps)
	}
}

func (s *scenario) runMeter(c command) {
	if c.arguments[0] == "off" {
		s.meterAmps = nil
		return
	}
	s.saveReading(s.parseAmps(c.arguments[0]), s.parseAmps(c.arguments[1]), s.parseAmps(c.arguments[2]))
}

// newMeteredFixture has a vehicle at 22 A, of which 12 A are its worst-case share.
func newMeteredFixture(t *testing.T) *fixture {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 24)
	f.assignment.Depot.Circuits[0].MaxBaseLoadAmps = 12
	f.addCharger("a")
	f.takeOver()
	f.setDemand("a", 32)
	f.run(time.Second)
	f.saveReading(2, 2, 2)
	f.run(3 * time.Second)
	f.requireLimits(22)
	f.clearLogs()
	return f
}

func TestSteadyReadingsCostNoWritesAndFewGrants(t *testing.T) {
	f := newMeteredFixture(t)
	f.run(time.Minute)
	require.Zero(t, f.writeCount)
	require.LessOrEqual(t, len(f.deliveries), 15, "one grant for four readings")
	require.Equal(t, []int32{22}, f.devices["a"].limits)
}

func TestRiseOfBaseLoadCutsInSafetyLane(t *testing.T) {
	f := newMeteredFixture(t)
	f.saveReading(2, 5, 2)
	f.run(stepDuration)
	f.requireLimits(19)
	require.True(t, slices.ContainsFunc(f.deliveries, func(sent delivery.Delivery) bool {
		return sent.Lane == wire.Lane_LANE_SAFETY && sent.Frame.Grant.GetLimitAmps() == 19
	}))
}

func TestOwnerDeletesStaleReading(t *testing.T) {
	f := newMeteredFixture(t)
	f.meterAmps = nil
	f.run(30 * time.Second)
	require.Equal(t, "stale", f.owner.Snapshot(f.now).Report("").Circuits[0].BaseLoad.Source)
	f.run(35 * time.Second)
	require.Empty(t, f.readings)
	require.Equal(t, "maximum", f.owner.Snapshot(f.now).Report("").Circuits[0].BaseLoad.Source)
}
