package reconciler_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// listGrantsAfterRestore returns the limits that charger a is sent within duration, if it reports drawAmps on a new connection.
func listGrantsAfterRestore(t *testing.T, rateUnit topology.RateUnit, drawAmps int32, sampleAge, duration time.Duration) []int32 {
	model := topology.OCPPModel{Trust: topology.TrustLeased, Unit: rateUnit}
	if rateUnit == topology.UnitWatts {
		model.Output = topology.OutputDC
	}
	f := newStationFixture(t, model, "a", "b")
	f.devices["b"].demand.MaxAmps = 64
	f.putCap("safety", 30)
	f.runStations(2 * time.Minute)
	f.restore()
	f.saveWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	f.clearLogs()
	connectionID := uint64(f.readStoreClock())
	for _, d := range f.devices {
		d.changeStatus = func(status *chargerpb.Status) {
			if status.BootId = connectionID; status.Ocpp != nil && status.Sequence == 0 {
				status.Ocpp.InheritedDrawAmps, status.Ocpp.InheritedDrawAt = drawAmps, status.Clock-sampleAge.Microseconds()
			}
		}
	}
	f.runStations(duration)
	return f.listGrantedAmps("a")
}

// listGrantedAmps returns the charger's limits since clearLogs, without repetitions.
func (f *fixture) listGrantedAmps(id string) (grantedAmps []int32) {
	for _, sent := range f.deliveries {
		if sent.ChargerID == id && sent.Frame.Grant != nil {
			grantedAmps = append(grantedAmps, sent.Frame.Grant.LimitAmps)
		}
	}
	return slices.Compact(grantedAmps)
}

func TestOCPPVehicleThatDrawsCurrentKeepsItsMinimumAfterARestore(t *testing.T) {
	require.Equal(t, []int32{12, 15}, listGrantsAfterRestore(t, topology.UnitAmps, 15, 0, 2*time.Minute))
}

func TestUnsettledOrOutdatedOrLowDrawProvesNoLimit(t *testing.T) {
	require.Empty(t, listGrantsAfterRestore(t, topology.UnitAmps, 15, 0, 15*time.Second))
	require.Equal(t, []int32{0}, listGrantsAfterRestore(t, topology.UnitAmps, 15, 5*time.Second, 30*time.Second))
	require.Equal(t, []int32{0}, listGrantsAfterRestore(t, topology.UnitAmps, 11, 0, 30*time.Second))
	require.Equal(t, []int32{0}, listGrantsAfterRestore(t, topology.UnitWatts, 15, 0, 30*time.Second))
}

func TestStationGetsTheMinimumThatItReportsOrNothing(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased, Connectors: 3, LimitMode: topology.LimitStation}, "a", "b")
	f.devices["b"].demand.MaxAmps = 64
	f.devices["a"].changeStatus = func(status *chargerpb.Status) { status.Ocpp.MinAmps = 18 }
	f.putCap("safety", 30)
	f.runStations(2 * time.Minute)
	require.EqualValues(t, 18, f.getLatestGrant("a").LimitAmps)
	f.putCap("safety", 17)
	f.runStations(2 * time.Minute)
	require.Zero(t, f.getLatestGrant("a").LimitAmps)
}

func TestStationKeepsItsMinimumUntilItsNextConnectionHasTheHandover(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased, Connectors: 3, LimitMode: topology.LimitStation}, "a", "b")
	f.devices["b"].demand.MaxAmps = 64
	f.putCap("safety", 30)
	for _, test := range []struct {
		handover              *chargerpb.OcppHandover
		minAmps, expectedAmps int32
	}{{&chargerpb.OcppHandover{NeedsMinimumForAll: true}, 18, 18}, {nil, 0, 18}, {&chargerpb.OcppHandover{}, 0, 15}} {
		f.devices["a"].changeStatus = func(status *chargerpb.Status) {
			status.Ocpp.MinAmps, status.Ocpp.Handover = test.minAmps, test.handover
		}
		f.runStations(2 * time.Minute)
		require.Equal(t, test.expectedAmps, f.getLatestGrant("a").LimitAmps)
	}
}

func TestRestoreStopsNoAcknowledgedChargerThatConnectsBeforeItsNeighbour(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustAcknowledged}, "a", "b")
	f.devices["b"].demand.MaxAmps = 64
	f.putCap("safety", 30)
	f.runStations(2 * time.Minute)
	f.restore()
	f.clearLogs()
	f.devices["b"].changeStatus = func(status *chargerpb.Status) { status.BootId = 0 } // The owner ignores it.
	f.runStations(time.Minute)
	require.Nil(t, f.getLatestGrant("a"))
	f.runStations(6 * time.Minute)
	require.NotNil(t, f.getLatestGrant("a"), "the cap is presumed to hold only for a lease")
	require.Zero(t, f.getLatestGrant("a").LimitAmps)
}

func TestTakeoverWithNewConnectionsStopsNoVehicleThatShowsItsStoredTarget(t *testing.T) {
	for name, test := range map[string]struct {
		shownAmps     int32
		connectionAge time.Duration
		hasRestore    bool
		expectedAmps  []int32
	}{
		"stored target":  {shownAmps: 15, expectedAmps: []int32{12, 15}},
		"another limit":  {shownAmps: 64, expectedAmps: []int32{0, 15}},
		"old connection": {shownAmps: 15, connectionAge: time.Minute, expectedAmps: []int32{0, 15}},
		"restore":        {shownAmps: 15, hasRestore: true, expectedAmps: []int32{0, 15}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a", "b")
			f.devices["b"].demand.MaxAmps = 64
			f.runStations(2 * time.Minute)
			rule := f.putCap("utility", 30)
			if f.runStations(3 * time.Second); test.hasRestore {
				f.restore()
				f.saveWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
			} else {
				f.takeOver()
			}
			f.clearLogs()
			connectionID := uint64(f.readStoreClock().Add(-test.connectionAge))
			for _, d := range f.devices {
				d.changeStatus = func(status *chargerpb.Status) {
					status.BootId, status.Ocpp.ScheduledAmps = connectionID, &test.shownAmps
				}
			}
			f.runStations(200 * time.Millisecond)
			f.run(2 * time.Second) // The chargers answer slowly.
			for _, d := range f.devices {
				d.changeStatus = func(status *chargerpb.Status) { status.BootId = connectionID }
			}
			f.runStations(2 * time.Minute)
			require.Equal(t, test.expectedAmps, f.listGrantedAmps("a"))
			require.True(t, f.getEnforcement(rule).Enforced)
		})
	}
}

func TestTakeoverAcrossAScheduledStartStopsNoVehicleThatShowsItsStep(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a", "b", "c", "d")
	for _, d := range f.devices {
		d.demand.MaxAmps = 64
	}
	f.runStations(2 * time.Minute)
	f.putScheduledCap(80, 80*time.Second)
	f.runStations(77 * time.Second)
	f.isOwnerDead = true
	f.run(5 * time.Second)
	f.isOwnerDead = false
	f.takeOver()
	f.clearLogs()
	connectionID := uint64(f.readStoreClock())
	for _, d := range f.devices {
		d.changeStatus = func(status *chargerpb.Status) {
			if status.BootId = connectionID; status.Sequence == 0 {
				status.Ocpp.ScheduledAmps = new(int32(20))
			}
		}
	}
	f.runStations(3 * time.Minute)
	for id := range f.devices {
		require.NotContains(t, f.listGrantedAmps(id), int32(0))
		require.EqualValues(t, 20, f.getLatestGrant(id).LimitAmps)
	}
}

func TestTakeoverUnderAPendingCapWaitsForAReconnectOnlyOutsideTheSafetyTier(t *testing.T) {
	for tier, isWaiting := range map[string]bool{"utility": true, "safety": false} {
		f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a", "b")
		f.devices["b"].demand.MaxAmps = 64
		f.runStations(2 * time.Minute)
		f.putCap(tier, 30)
		f.runStations(3 * time.Second)
		f.takeOver()
		f.devices["b"].changeStatus = func(status *chargerpb.Status) { status.BootId = 0 } // The owner ignores it.
		f.runStations(2600 * time.Millisecond)
		require.Equal(t, isWaiting, f.getLatestGrant("a").LimitAmps > 0, tier)
		f.runStations(time.Second)
		require.Zero(t, f.getLatestGrant("a").LimitAmps, tier)
	}
}

func TestStartOfAnOCPPVehicleWithoutAnIncreaseIntervalIsStoredAtOnce(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a", "b")
	f.depot.Chargers[1].MinIncreaseIntervalSeconds = 0
	f.putTopology()
	f.putCap("utility", 30)
	f.runStations(2 * time.Minute)
	for f.devices["b"].demand.MaxAmps = 64; f.getLatestGrant("b").LimitAmps == 0; {
		f.runStations(200 * time.Millisecond)
	}
	require.EqualValues(t, 15, f.getRecord(1).TargetAmps)
}

func TestTakeoverAfterACutPresumesNoIncreaseIfTheReadingShowsThatCut(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	f.putCap("utility", 30)
	f.runStations(2 * time.Minute)
	f.putCap("utility", 20)
	f.runStations(3 * time.Second)
	f.takeOver()
	f.clearLogs()
	f.deleteRule("cap")
	connectionID := uint64(f.readStoreClock())
	f.devices["a"].changeStatus = func(status *chargerpb.Status) {
		status.BootId, status.Ocpp.ScheduledAmps = connectionID, new(int32(20))
	}
	f.runStations(5 * time.Second)
	require.EqualValues(t, 64, f.getLatestGrant("a").LimitAmps)
}

func TestUnconfirmedRestoreUndoesNoCutThatAnOCPPChargerHasYetToAnswer(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	f.runStations(2 * time.Minute)
	f.restore()
	f.runStations(time.Minute)
	require.EqualValues(t, 64, f.getLatestGrant("a").LimitAmps)
	f.clearLogs()
	f.putCap("safety", 20)
	f.run(100 * time.Millisecond)
	f.deleteRule("cap")
	f.run(100 * time.Millisecond)
	f.runStations(5 * time.Second)
	require.Equal(t, []int32{20}, f.listGrantedAmps("a"))

	f.saveWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	f.runStations(time.Minute)
	require.EqualValues(t, 64, f.getLatestGrant("a").LimitAmps)
}

// measureExcessAfterSettledCut saves a cap that holds, after a takeover that finds the ceilings from before a cut.
// Charger a has the trust acknowledged, and b has otherTrust.
func measureExcessAfterSettledCut(t *testing.T, otherTrust topology.Trust, failureDelay time.Duration) int {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustAcknowledged}, "a", "b")
	f.depot.Chargers[1].Ocpp.Trust, f.devices["b"].demand.MaxAmps = string(otherTrust), 64
	f.putTopology()
	f.runStations(2 * time.Minute)
	f.putRule(&wire.Rule{Id: "cut", Tier: "utility", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(30))})
	f.runStations(failureDelay)
	f.isOwnerDead = true
	f.run(20 * time.Second)
	f.isOwnerDead = false
	f.takeOver()
	f.putCap("utility", 40)
	f.runStations(30 * time.Second)
	return f.getHighestExcess()
}

func TestStoredCeilingOfAnAcknowledgedChargerProvesNoExcess(t *testing.T) {
	require.Zero(t, measureExcessAfterSettledCut(t, topology.TrustLeased, 3*time.Second))
}

func TestHistoryHasNoExcessOfStoredCeilingsIfAllChargersAreAcknowledged(t *testing.T) {
	for _, failureDelay := range []time.Duration{400 * time.Millisecond, 3 * time.Second} {
		require.Zero(t, measureExcessAfterSettledCut(t, topology.TrustAcknowledged, failureDelay), failureDelay)
	}
}

func TestHistoryHasAnExcessOfAcknowledgedChargersOnceTheyHaveAnsweredASuccessor(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustAcknowledged}, "a")
	f.runStations(2 * time.Minute)
	f.takeOver()
	f.runStations(time.Minute)
	f.putCap("utility", 40)
	f.run(30 * time.Second)
	require.Equal(t, 24, f.getHighestExcess())
}

func TestWithdrawnCutWithoutWorstCaseHeadroomStartsNoOscillation(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a", "b")
	f.depot.Circuits[0].MaxBaseLoadAmps, f.depot.Chargers[0].MinIncreaseIntervalSeconds, f.devices["b"].demand.MaxAmps = 120, 0, 64
	f.putTopology()
	f.saveReading("main", 0, 0, 0)
	f.runStations(3 * time.Minute)
	f.putCap("utility", 190)
	f.runStations(2 * time.Second)
	accepted := f.getLatestGrant("a")
	f.clearLogs()
	// The charger accepts one grant for each Status, in order.
	f.devices["a"].changeStatus = func(status *chargerpb.Status) {
		for _, sent := range f.deliveries {
			if sent.ChargerID == "a" && sent.Frame.Grant.GetSequence() > accepted.Sequence {
				accepted = sent.Frame.Grant
				break
			}
		}
		status.Sequence, status.LimitAmps, status.Ocpp.ExpiresAt = accepted.Sequence, accepted.LimitAmps, accepted.ExpiresAt
	}
	f.putRule(&wire.Rule{Id: "cut", Tier: "operator", Scope: &wire.Scope{Charger: "a"}, MaxAmps: new(int32(32))})
	f.run(100 * time.Millisecond)
	f.deleteRule("cut")
	f.run(100 * time.Millisecond)
	f.runStations(5 * time.Second)
	require.Equal(t, []int32{32}, f.listGrantedAmps("a"))
}

func TestMeasuredCurrentOfAnOCPPChargerEndsWithItsSession(t *testing.T) {
	for _, keepsSample := range []bool{false, true} {
		f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
		isCharging, sampleClock := true, int64(0)
		f.devices["a"].changeStatus = func(status *chargerpb.Status) {
			if status.Ocpp.IsCharging = isCharging; isCharging {
				sampleClock = status.Clock
			} else {
				status.Ocpp.Activity = chargerpb.OcppActivity_OCPP_ACTIVITY_IDLE
			}
			if isCharging || keepsSample {
				status.Ocpp.MeasuredAmps, status.Ocpp.MeasuredAt = new(int32(32)), sampleClock
			}
		}
		f.runStations(time.Minute)
		require.EqualValues(t, 32, f.getReport("a").GetMeasuredAmps())
		isCharging = false
		f.runStations(2 * time.Minute)
		require.Nil(t, f.getReport("a").MeasuredAmps)
	}
}

func TestTakeoverWithNewConnectionsStopsNoUncontrolledChargerThatShowsItsStoredTarget(t *testing.T) {
	for shownAmps, expectedAmps := range map[int32][]int32{20: {12, 20}, 64: {0, 20}} {
		f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustUncontrolled}, "a", "b", "c")
		f.devices["b"].demand.MaxAmps, f.devices["c"].demand.MaxAmps = 64, 64
		f.putCap("utility", 60)
		f.runStations(3 * time.Minute)
		require.EqualValues(t, 20, f.getLatestGrant("a").LimitAmps)
		f.takeOver()
		f.clearLogs()
		connectionID := uint64(f.readStoreClock())
		for _, d := range f.devices {
			d.changeStatus = func(status *chargerpb.Status) {
				if status.BootId = connectionID; status.Ocpp != nil && status.Sequence == 0 {
					status.Ocpp.ScheduledAmps = &shownAmps
				}
			}
		}
		f.runStations(3 * time.Minute)
		require.Equal(t, expectedAmps, f.listGrantedAmps("a"))
	}
}

func TestRiseOfAnOCPPSumAtOneSampleTimeCountsAndOutlastsASuspension(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	f.runStations(time.Minute)
	measuredAmps, sampleClock := int32(0), int64(0)
	f.devices["a"].changeStatus = func(status *chargerpb.Status) {
		sampleClock = cmp.Or(sampleClock, status.Clock)
		status.Ocpp.IsCharging, status.Ocpp.Activity = false, chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING
		if measuredAmps >= 0 {
			status.Ocpp.MeasuredAmps, status.Ocpp.MeasuredAt = new(measuredAmps), sampleClock
		}
	}
	f.runStations(30 * time.Second)
	measuredAmps = -1 // The gateway reports no sum while it holds a sample.
	f.runStations(time.Minute)
	measuredAmps = 32
	f.runStations(2 * time.Minute)
	require.EqualValues(t, 32, f.getReport("a").GetMeasuredAmps())
}
