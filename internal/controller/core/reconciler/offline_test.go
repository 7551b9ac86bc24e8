package reconciler_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/offline"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

// raiseTime covers the wait before a vehicle's fallback rises, and standbyRaiseTime that of an idle charger.
const (
	raiseTime        = 25 * time.Second
	standbyRaiseTime = 55 * time.Second
)

// newOfflineFixture starts chargerCount idle chargers without a configured fallback, named from "a" on.
func newOfflineFixture(t *testing.T, ratingAmps, offlineAmps int32, chargerCount int) *fixture {
	f := newEmptyFixture(t, reconciler.DefaultConfig, ratingAmps)
	for index := range chargerCount {
		f.addCharger(fmt.Sprintf("%c", 'a'+index)).FallbackAmps = 0
	}
	f.depot.Circuits[0].OfflineAmps = &offlineAmps
	f.depot.MarkDynamicFallbacks()
	f.takeOver()
	return f
}

func (f *fixture) plug(ids ...string) {
	for _, id := range ids {
		f.setDemand(id, 32)
	}
}

// listFallbacks returns what each charger has in force.
func (f *fixture) listFallbacks() (amps []int32) {
	for _, id := range f.listIDs() {
		amps = append(amps, f.devices[id].GetLimit().FallbackAmps)
	}
	return amps
}

func (f *fixture) setUplink(isUp bool) {
	for _, d := range f.devices {
		d.dropsUplink, d.dropsDownlink = !isUp, !isUp
	}
}

func TestVehiclesKeepTheirCurrentThroughAnOutage(t *testing.T) {
	for name, startOutage := range map[string]func(*fixture){
		"uplink": func(f *fixture) { f.setUplink(false) },
		"store":  func(f *fixture) { f.dropsConfirmations, f.dropsWrites = true, true },
	} {
		t.Run(name, func(t *testing.T) {
			f := newOfflineFixture(t, 60, 60, 3)
			f.plug("a", "b")
			f.run(5 * time.Second)
			require.Equal(t, []int32{0, 0, 0}, f.listFallbacks(), "a fallback rises slowly")
			f.run(raiseTime)

			startOutage(f)
			f.run(time.Minute)
			f.reboot("a")
			f.requireLimits(30, 30, 0)
		})
	}
}

func TestOfflineLimitGoesToTheMostUrgentVehicle(t *testing.T) {
	f := newOfflineFixture(t, 100, 44, 3)
	f.plug("a", "b", "c")
	f.run(raiseTime)
	require.Equal(t, []int32{15, 15, 14}, f.listFallbacks())

	f.putRule(&wire.Rule{Id: "urgent", Tier: "operator", Scope: &wire.Scope{Charger: "c"}, Priority: new(int32(1))})
	f.run(raiseTime)
	assert.Equal(t, []int32{6, 6, 32}, f.listFallbacks())
	f.requireLimits(32, 32, 32)
}

func TestFallbackRisesOnlyIntoAnAcknowledgedCut(t *testing.T) {
	f := newOfflineFixture(t, 100, 32, 2)
	f.plug("a")
	f.run(raiseTime)
	f.devices["a"].dropsDownlink = true
	f.plug("b")
	f.run(2 * time.Minute)
	f.takeOver()
	f.run(2 * time.Minute)
	require.Equal(t, []int32{32, 0}, f.listFallbacks())

	f.devices["a"].dropsDownlink = false
	f.run(raiseTime)
	assert.Equal(t, []int32{16, 16}, f.listFallbacks())
}

func TestStandbySharesDelayNoArrival(t *testing.T) {
	f := newOfflineFixture(t, 130, 130, 5)
	f.plug("a")
	f.run(standbyRaiseTime)
	require.Equal(t, []int32{32, 16, 16, 13, 13}, f.listFallbacks())

	for _, id := range []string{"a", "c", "d", "e"} {
		f.devices[id].linkDelay = 400 * time.Millisecond
	}
	f.plug("b")
	f.run(5 * stepDuration)
	assert.EqualValues(t, 32, f.devices["b"].GetLimit().ActiveAmps, "the arrival waits for no other charger")

	f.plug("c", "d")
	f.run(5 * time.Second)
	f.requireLimits(32, 32, 32, 32, 0)
}

func TestTakeoverAndEditChangeNoFallback(t *testing.T) {
	f := newOfflineFixture(t, 130, 50, 4)
	f.plug("a")
	f.run(standbyRaiseTime)
	expected := f.listFallbacks()
	require.Equal(t, []int32{32, 6, 6, 6}, expected)

	for _, disturb := range []func(){f.takeOver, f.putTopology} {
		f.clearLogs()
		disturb()
		f.run(20 * time.Second)
		for _, sent := range f.deliveries {
			if grant := sent.Frame.Grant; grant != nil {
				require.Equal(t, expected[sent.ChargerID[0]-'a'], grant.FallbackAmps, sent.ChargerID)
				require.Equal(t, grant.FallbackAmps, grant.LimitAmps, sent.ChargerID)
			}
		}
	}
}

func TestScheduledCapHoldsOfflineAndIsUsed(t *testing.T) {
	f := newOfflineFixture(t, 64, 64, 2)
	f.plug("a", "b")
	start := f.readStoreClock().Add(4 * time.Minute)
	f.putRule(&wire.Rule{Id: "later", Tier: "utility", Scope: &wire.Scope{Depot: f.depot.Id}, MaxAmps: new(int32(20)), StartUnixMicros: new(int64(start))})
	f.run(raiseTime)

	f.setUplink(false)
	f.run(time.Minute)
	f.requireLimits(32, 32)
	f.run(start.Sub(f.readStoreClock()))
	f.requireLimits(10, 10)
}

func TestRestoreCountsASilentChargerAtItsMaximumForEver(t *testing.T) {
	f := newOfflineFixture(t, 40, 40, 2)
	f.run(time.Second)
	f.devices["a"].dropsUplink, f.devices["a"].dropsDownlink = true, true
	f.restore()
	f.run(2 * time.Minute)
	assert.EqualValues(t, 32, f.getReport("a").ExposureAmps)
}

func TestBudgetOfRaisesOutlastsTakeovers(t *testing.T) {
	f := newOfflineFixture(t, 32, 32, 1)
	f.config.Offline.RaiseDelay = 0
	f.takeOver()
	f.plug("a")
	raiseCount := 0
	for range offline.MaxDailyRaiseCount {
		f.putCap("operator", 0)
		f.run(100 * time.Millisecond)
		f.putCap("operator", 32)
		f.takeOver()
		if f.run(6 * time.Second); f.listFallbacks()[0] > 0 {
			raiseCount++
		}
	}
	assert.Equal(t, offline.Budget(0).CountRaises(f.readStoreClock()), raiseCount)
}

func TestFallbackRisesOnlyOnceItsRaiseIsStored(t *testing.T) {
	f := newOfflineFixture(t, 32, 32, 1)
	f.plug("a")
	f.run(raiseTime)
	f.dropsWrites = true
	f.setDemand("a", 6)
	f.run(time.Second)
	f.plug("a")
	f.run(raiseTime)
	require.Equal(t, []int32{6}, f.listFallbacks())

	f.dropsWrites = false
	f.run(5 * time.Second)
	assert.Equal(t, []int32{32}, f.listFallbacks())
}

func TestStatusDatesAnOutageAcrossATakeover(t *testing.T) {
	f := newOfflineFixture(t, 100, 40, 3)
	f.plug("a", "b")
	f.run(raiseTime)
	expected := &wire.OfflineReport{LimitAmps: new(int32(40)), MaxAmps: 40, KeptAmps: 40, PresentAmps: 64}
	require.Equal(t, expected.String(), f.owner.Summarize(f.now).Offline.String())

	cutTime := f.readStoreClock()
	f.setUplink(false)
	f.run(time.Minute)
	f.takeOver()
	f.run(time.Minute)
	report := f.owner.Summarize(f.now).Offline
	assert.InDelta(t, int64(cutTime), report.SinceUnixMicros, 5e6)
	assert.EqualValues(t, 40, report.MaxAmps)

	f.setUplink(true)
	f.run(10 * time.Second)
	assert.Zero(t, f.owner.Summarize(f.now).Offline.SinceUnixMicros)

	lossTime := f.readStoreClock()
	f.dropsConfirmations = true
	f.run(10 * time.Second)
	assert.InDelta(t, int64(lossTime), f.owner.Summarize(f.now).Offline.SinceUnixMicros, 1e5)
}

// With max_overload_seconds the worst-case shares exceed the rating, so only the division keeps room for a configured fallback.
func TestOfflineLimitLeavesRoomForAConfiguredFallbackUnderALeaseOverload(t *testing.T) {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 40)
	root := f.depot.Circuits[0]
	root.MaxBaseLoadAmps, root.MaxOverloadPercent, root.MaxOverloadSeconds = 24, new(int32(60)), 80
	f.depot.Circuits = append(f.depot.Circuits, &wire.Circuit{Id: "branch", Parent: root.Id, RatingAmps: 40, OfflineAmps: new(int32(40))})
	dynamic := f.addCharger("a")
	dynamic.Circuit, dynamic.FallbackAmps = "branch", 0
	f.addCharger("b").FallbackAmps = 6
	f.depot.MarkDynamicFallbacks()
	f.takeOver()
	f.saveReading("main", 0, 0, 0)
	f.devices["b"].demand.MinAmps = 10
	f.plug("a", "b")
	f.run(raiseTime)
	require.Equal(t, []int32{16, 0}, f.listFallbacks(), "a fallback below the vehicle's minimum is useless")

	f.devices["b"].demand.MinAmps = 0
	f.plug("b")
	f.run(raiseTime)
	require.Equal(t, []int32{10, 6}, f.listFallbacks())
}

func TestIdleChargerWithoutAWorstCaseShareReservesNoFallback(t *testing.T) {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 70)
	root := f.depot.Circuits[0]
	root.MaxBaseLoadAmps, root.MaxOverloadPercent, root.MaxOverloadSeconds = 57, new(int32(60)), 80
	f.depot.Circuits = append(f.depot.Circuits, &wire.Circuit{Id: "branch", Parent: root.Id, RatingAmps: 40, OfflineAmps: new(int32(40))})
	dynamic := f.addCharger("a")
	dynamic.Circuit, dynamic.FallbackAmps = "branch", 0
	f.addCharger("b").FallbackAmps = 6
	f.depot.MarkDynamicFallbacks()
	f.takeOver()
	f.putCap("utility", 70)
	f.saveReading("main", 0, 0, 0)
	f.plug("a")
	f.run(2 * raiseTime)
	f.requireLimits(32, 6)
	require.Equal(t, []int32{13, 0}, f.listFallbacks())
}

// newRestoredOfflineFixture has two vehicles with fallbacks of 32 A in an unconfirmed restore. With isCutOff, b has not answered since.
func newRestoredOfflineFixture(t *testing.T, isCutOff bool) *fixture {
	f := newOfflineFixture(t, 64, 64, 2)
	f.plug("a", "b")
	f.run(raiseTime)
	f.setCutOff("b", isCutOff)
	f.restore()
	f.run(10 * time.Second)
	require.Equal(t, []int32{32, 32}, f.listFallbacks())
	return f
}

func (f *fixture) lowerOfflineLimit(amps int32) {
	f.depot = f.depot.CloneVT()
	f.depot.Circuits[0].OfflineAmps = &amps
	f.putTopology()
	f.run(5 * time.Second)
}

func TestLowerOfflineLimitHoldsBeforeARestoreIsConfirmed(t *testing.T) {
	f := newRestoredOfflineFixture(t, false)
	f.lowerOfflineLimit(20)
	require.Equal(t, []int32{10, 10}, f.listFallbacks())
	f.requireLimits(32, 32)
}

func TestFallbackThatARestoreHasAssumedLowersNoOther(t *testing.T) {
	f := newOfflineFixture(t, 100, 40, 2)
	f.plug("a", "b")
	f.run(raiseTime)
	f.setCutOff("b", true)
	f.restore()
	f.run(time.Minute)
	require.Equal(t, []int32{20, 20}, f.listFallbacks())
}

func TestLowerOfflineLimitHoldsInARestoreWithoutAWitness(t *testing.T) {
	f := newOfflineFixture(t, 64, 64, 2)
	f.plug("a", "b")
	f.run(raiseTime)
	f.restoreIncompleteBackup(f.takeSnapshot())
	f.clearLogs()
	f.run(time.Minute)
	require.Nil(t, f.getLatestGrant("a"), "the lease is not renewed")
	require.Equal(t, []int32{32, 32}, f.listFallbacks())
	f.lowerOfflineLimit(20)
	require.Equal(t, []int32{10, 10}, f.listFallbacks())
	f.run(time.Minute)
	f.requireLimits(10, 10)
}
