package reconciler_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// newMeteredFixture has a vehicle at 22 A, of which 12 A are its worst-case share.
func newMeteredFixture(t *testing.T) *fixture {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 24)
	f.depot.Circuits[0].MaxBaseLoadAmps = 12
	f.addCharger("a")
	f.takeOver()
	f.setDemand("a", 32)
	f.run(time.Second)
	f.saveReading("main", 2, 2, 2)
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
	f.saveReading("main", 2, 5, 2)
	f.run(stepDuration)
	f.requireLimits(19)
	require.True(t, slices.ContainsFunc(f.deliveries, func(sent delivery.Delivery) bool {
		return sent.Lane == wire.Lane_LANE_SAFETY && sent.Frame.Grant.GetLimitAmps() == 19
	}))
}

func TestOwnerDeletesStaleReading(t *testing.T) {
	f := newMeteredFixture(t)
	clear(f.meterAmps)
	f.run(30 * time.Second)
	require.Equal(t, "stale", f.owner.Snapshot(f.now).Report("").Circuits[0].BaseLoad.Source)
	f.run(35 * time.Second)
	require.Empty(t, f.takeSnapshot().Depots[0].Readings)
	require.Equal(t, "maximum", f.owner.Snapshot(f.now).Report("").Circuits[0].BaseLoad.Source)
}

func TestReadingIsAboveMaxOnlyAboveTheMaximumThatStatusShows(t *testing.T) {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 64)
	f.depot.Circuits = append(f.depot.Circuits, &wire.Circuit{Id: "panel", Parent: "main", RatingAmps: 64, MaxBaseLoadAmps: 20})
	f.addCharger("a")
	f.takeOver()
	for _, amps := range []int32{20, 21} {
		f.saveReading("main", amps, amps, amps)
		f.run(100 * time.Millisecond)
		report := f.owner.Snapshot(f.now).Report("").Circuits[0].BaseLoad
		require.EqualValues(t, 20, report.MaxAmps)
		require.Equal(t, amps > 20, report.IsAboveMax)
	}
}

func TestNoLimitMovesFromAResetReadingToAnotherBeforeTheCapsHold(t *testing.T) {
	for name, followReset := range map[string]func(*fixture){"same owner": func(*fixture) {}, "takeover": (*fixture).takeOver} {
		t.Run(name, func(t *testing.T) {
			// The worst-case shares are 27 and 19 A, and the targets beside the panel's reading alone 24 and 23 A.
			f := newEmptyFixture(t, reconciler.DefaultConfig, 69)
			f.depot.Circuits[0].MaxBaseLoadAmps = 22
			f.depot.Circuits = append(f.depot.Circuits, &wire.Circuit{Id: "panel", Parent: "main", RatingAmps: 42, MaxBaseLoadAmps: 23})
			f.addCharger("a")
			f.addCharger("b").Circuit = "panel"
			f.takeOver()
			f.setDemand("a", 32)
			f.setDemand("b", 32)
			f.run(time.Second)
			f.saveReading("main", 0, 0, 0)
			f.saveReading("panel", 0, 0, 0)
			f.run(3 * time.Second)
			delete(f.meterAmps, "main")
			f.run(3 * time.Second)
			f.requireLimits(32, 32)

			f.storeClockError = 2 * time.Minute // The store now allows the reset.
			f.devices["a"].dropsUplink, f.devices["a"].dropsDownlink = true, true
			f.saveReading("panel", 0, 0, 0)
			f.saveWrite(&wire.Write{Change: &wire.Write_Reading{Reading: &wire.Reading{DepotId: "north", CircuitId: "main", IsStale: true}}})
			followReset(f)
			f.run(50 * time.Millisecond)
			f.devices["b"].dropsUplink, f.devices["b"].dropsDownlink = true, true
			f.run(12 * time.Second)
			require.LessOrEqual(t, f.loadAmps["main"], int32(69))
		})
	}
}

func TestLongerSettleTimeWithdrawsAWorstCaseShare(t *testing.T) {
	stopMeter := func(f *fixture) { clear(f.meterAmps) }
	for name, followEdit := range map[string]func(*fixture){"same owner": stopMeter, "takeover": (*fixture).takeOver} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, reconciler.DefaultConfig, 60, "a")
			f.depot.Circuits[0].MaxBaseLoadAmps = 50
			f.putTopology()
			f.saveReading("main", 0, 0, 0)
			rule := f.putCap("safety", 58)
			f.run(5 * time.Second)
			f.requireLimits(32)
			require.True(t, f.owner.Snapshot(f.now).GetEnforcement(rule).Enforced)

			f.devices["a"].dropsUplink, f.devices["a"].dropsDownlink = true, true
			f.depot.Chargers[0].SettleSeconds = 10
			f.putTopology()
			followEdit(f)
			f.run(12 * time.Second)
			require.False(t, f.owner.Snapshot(f.now).GetEnforcement(rule).Enforced)

			f.run(35 * time.Second)
			require.True(t, f.owner.Snapshot(f.now).GetEnforcement(rule).Enforced)
		})
	}
}

func TestWithdrawnShareCountsOnlyIfItsVehicleSettlesBeforeTheReadingsEnd(t *testing.T) {
	for meterSeconds := range 15 {
		for _, hasTakeover := range []bool{false, true} {
			f := newFallbackFreeFixture(t, 60, 50, 32)
			rule := f.putCap("safety", 58)
			f.run(5 * time.Second)
			f.setCutOff("a", true)
			settledAt := unit.Instant(0).Add(time.Duration(f.getLatestGrant("a").Steps[0].Clock)*time.Microsecond + 10*time.Second)
			f.depot.Chargers[0].SettleSeconds = 10
			f.putTopology()
			for index := range 500 {
				if index == meterSeconds*10 {
					if clear(f.meterAmps); hasTakeover {
						f.takeOver()
					}
				}
				if f.run(100 * time.Millisecond); f.getEnforcement(rule).Enforced {
					require.LessOrEqual(t, settledAt, max(f.now, f.savedAt["main"].Add(wire.ReadingDuration)), "meterSeconds %d, hasTakeover %t", meterSeconds, hasTakeover)
				}
			}
			require.True(t, f.getEnforcement(rule).Enforced)
		}
	}
}

// newSettleEditFixture has just raised the settle time of a, which is cut off above its share. b gets only its own share.
func newSettleEditFixture(t *testing.T) *fixture {
	f := newFallbackFreeFixture(t, 100, 70, 32, 32)
	f.depot.Chargers[1].SettleSeconds = 2
	f.putTopology()
	f.run(12 * time.Second)
	f.requireLimits(32, 15)
	f.setCutOff("a", true)
	f.run(6 * time.Second)
	f.clearLogs()
	f.depot.Chargers[0].SettleSeconds = 5
	f.putTopology()
	return f
}

func TestLongerSettleTimeOfASilentChargerStopsNoNeighbour(t *testing.T) {
	for name, followEdit := range map[string]func(*fixture){"same owner": func(*fixture) {}, "edit": (*fixture).putTopology, "takeover": (*fixture).takeOver} {
		t.Run(name, func(t *testing.T) {
			f := newSettleEditFixture(t)
			f.run(100 * time.Millisecond)
			followEdit(f)
			f.run(40 * time.Second)
			require.False(t, f.hasStopped("b"), "limits %v", f.devices["b"].limits)
		})
	}
}

func TestWithdrawnShareIsReleasedOnceItsVehicleHasSettled(t *testing.T) {
	f := newFallbackFreeFixture(t, 100, 70, 32, 32)
	f.setCutOff("a", true)
	clear(f.meterAmps)
	f.depot.Chargers[0].SettleSeconds = 5
	f.putTopology()
	f.run(16 * time.Second)
	f.requireLimits(15, 15)
}

func TestRecoveredChargerGetsMeteredCurrentWithinASecond(t *testing.T) {
	const answerTime = 2 * time.Second
	for name, setAnswerTime := range map[string]func(*device, time.Duration){
		"firmware": func(d *device, duration time.Duration) { d.SetApplyDelay(duration) },
		"link":     func(d *device, duration time.Duration) { d.linkDelay = duration / 2 },
	} {
		t.Run(name, func(t *testing.T) {
			for duration := 20 * time.Second; duration < 35*time.Second; duration += 700 * time.Millisecond {
				f := newFallbackFreeFixture(t, 60, 50, 32)
				setAnswerTime(f.devices["a"], answerTime)
				f.run(duration)
				f.requireLimits(10)
				setAnswerTime(f.devices["a"], 0)
				f.run(answerTime + 500*time.Millisecond) // A frame that is on its way still takes answerTime.
				f.requireLimits(32)
			}
		})
	}
}

func TestSlowChargerOnAMeteredCircuitGetsOnlyItsRenewals(t *testing.T) {
	for _, linkDelay := range []time.Duration{0, time.Second} {
		f := newFallbackFreeFixture(t, 60, 50, 32)
		f.devices["a"].SetApplyDelay(3 * time.Second)
		f.devices["a"].linkDelay = linkDelay
		f.run(30 * time.Second)
		firstSequence := f.getLatestGrant("a").Sequence
		f.run(time.Minute)
		require.LessOrEqual(t, f.getLatestGrant("a").Sequence-firstSequence, uint64(20))
	}
}

func TestTotalHasNoExcessWhenAMeterStopsInATakeover(t *testing.T) {
	f := newTwoMeterTotalFixture(t)
	delete(f.meterAmps, "main")
	f.takeOver()
	f.run(15 * time.Second)
	require.Zero(t, f.getHighestExcess())
}
