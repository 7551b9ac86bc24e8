package reconciler_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// newTimerFixture has the charger a with a vehicle, which has had 32 A for a minute.
func newTimerFixture(t *testing.T, minPauseSeconds, minIncreaseIntervalSeconds int32) *fixture {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 64)
	config := f.addCharger("a")
	config.MinPauseSeconds, config.MinIncreaseIntervalSeconds, config.FallbackAmps = minPauseSeconds, minIncreaseIntervalSeconds, 0
	f.takeOver()
	f.setDemand("a", 32)
	f.run(time.Minute)
	f.requireLimits(32)
	return f
}

func TestPauseOutlastsATakeoverThatStepsBeforeItsFirstConfirmation(t *testing.T) {
	f := newTimerFixture(t, 30, 0)
	f.putCap("operator", 0)
	f.run(time.Second)
	f.deleteRule("cap")
	f.run(time.Second)
	f.takeOver()
	f.owner.Step(f.now)
	f.run(27 * time.Second)
	f.requireLimits(0)
	f.run(2 * time.Second)
	f.requireLimits(32)
}

func TestTimersOutlastAMoveToAnotherDepot(t *testing.T) {
	for name, f := range map[string]*fixture{"pause": newTimerFixture(t, 30, 0), "increase interval": newTimerFixture(t, 0, 90)} {
		f.putCap("operator", 0)
		f.run(time.Second)
		f.deleteRule("cap")
		f.run(time.Second)
		// The new depot's owner gets an edit that brings the charger in with its record.
		f.putTopology()
		update := f.state.BuildCompleteUpdate(&wire.SessionOpen{Name: f.ownerID.Name, Incarnation: f.ownerID.Incarnation}).Depots[0]
		empty := update.CloneVT()
		empty.Assignment.Depot.Chargers, empty.Assignment.Records = nil, nil
		f.owner.HandleUpdate(f.now, empty, f.wide)
		f.owner.HandleUpdate(f.now, update, f.wide)
		f.attachDevices()
		f.run(27 * time.Second)
		require.Zero(t, f.devices["a"].GetLimit().ActiveAmps, name)
		f.run(2 * time.Second)
		f.requireLimits(32)
	}
}

func TestIncreaseAfterAStepStartsAnInterval(t *testing.T) {
	f := newTimerFixture(t, 0, 40)
	f.clearLogs()
	for range 4 {
		f.scheduleCap("brief", 10, 3*time.Second)
		f.run(4 * time.Second)
		f.deleteRule("brief")
		f.run(time.Second)
	}
	require.Equal(t, []int32{32, 10, 32, 10}, f.devices["a"].limits)
	f.run(25 * time.Second)
	f.requireLimits(32)
}

func TestTimersCountFromAStepThatPrecedesItsCapByTheSettleTime(t *testing.T) {
	for stepAmps, f := range map[int32]*fixture{0: newTimerFixture(t, 30, 0), 10: newTimerFixture(t, 0, 92)} {
		f.depot.Chargers[0].SettleSeconds = 15
		f.putTopology()
		f.scheduleCap("deleted", stepAmps, 18*time.Second)
		f.run(3500 * time.Millisecond)
		f.requireLimits(stepAmps)
		f.deleteRule("deleted")
		f.run(27 * time.Second)
		f.requireLimits(stepAmps)
		f.run(4 * time.Second)
		f.requireLimits(32)
	}
}

func TestPauseCountsFromTheEarlyStepOfAnOCPPCharger(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased, LeaseSeconds: 600}, "a")
	f.runStations(time.Minute)
	f.scheduleCap("deleted", 0, 2*time.Minute)
	f.runStations(5 * time.Second)
	stepTime := unit.StoreTime(f.getLatestGrant("a").Steps[0].Clock)
	f.runStations(stepTime.Sub(f.readStoreClock()) + 4*time.Second)
	f.deleteRule("deleted")
	f.runStations(50 * time.Second)
	require.Zero(t, f.getLatestGrant("a").LimitAmps)
	f.runStations(15 * time.Second)
	require.EqualValues(t, 64, f.getLatestGrant("a").LimitAmps)
}

func TestEditShortensARunningTimer(t *testing.T) {
	for name, f := range map[string]*fixture{"pause": newTimerFixture(t, 600, 0), "increase interval": newTimerFixture(t, 0, 600)} {
		f.putCap("operator", 0)
		f.run(time.Second)
		f.deleteRule("cap")
		f.run(time.Second)
		require.Zero(t, f.getReport("a").LimitAmps, name)
		config := f.depot.Chargers[0]
		config.MinPauseSeconds, config.MinIncreaseIntervalSeconds = min(config.MinPauseSeconds, 5), min(config.MinIncreaseIntervalSeconds, 5)
		f.putTopology()
		f.run(6 * time.Second)
		require.EqualValues(t, 32, f.getReport("a").LimitAmps, name)
	}
}

// newStaleReadingFixture has an OCPP charger whose only reading was 8 s old when its owner received it.
func newStaleReadingFixture(t *testing.T) *fixture {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	f.runStations(time.Minute)
	anchor := f.readStoreClock().ToTime().Unix() - 8
	f.devices["a"].changeStatus = func(status *chargerpb.Status) { status.Ocpp.ReadingCount, status.Ocpp.Anchor = 1, anchor }
	f.takeOver()
	f.runStations(3 * time.Second)
	return f
}

func TestNearStepAwaitsANewReadingAlsoAfterTheFirstGrant(t *testing.T) {
	f := newStaleReadingFixture(t)
	f.scheduleCap("stop", 0, 2*time.Minute)
	f.runStations(time.Second)
	require.Empty(t, f.getLatestGrant("a").Steps)
	require.NotNil(t, f.deliveries[len(f.deliveries)-1].Frame.Fence, "the request for a reading")
}

func TestRenewalPostponesNoStepThatAnOCPPChargerHasTaken(t *testing.T) {
	f := newStaleReadingFixture(t)
	f.scheduleCap("stop", 0, 2*time.Minute)
	f.runStations(5 * time.Second)
	stepTime := unit.StoreTime(f.getLatestGrant("a").Steps[0].Clock)
	f.runStations(stepTime.Sub(f.readStoreClock()) + 500*time.Millisecond)
	f.devices["a"].changeStatus = nil
	f.runStations(2 * time.Second)
	require.Zero(t, f.getLatestGrant("a").LimitAmps)
}

func TestOutageShortensNoIncreaseInterval(t *testing.T) {
	for _, outageDuration := range []time.Duration{0, 7 * time.Second, 12 * time.Second} {
		f := newFallbackFreeFixture(t, 64, 0, 32)
		f.putCap("utility", 10)
		f.depot.Chargers[0].MinIncreaseIntervalSeconds = 10
		f.putTopology()
		f.run(time.Second)
		f.setCutOff("a", true)
		f.putCap("utility", 20)
		f.run(outageDuration)
		for f.setCutOff("a", false); f.devices["a"].GetLimit().ActiveAmps == 10; {
			f.run(stepDuration)
		}
		f.putCap("utility", 30)
		f.run(10*time.Second - 2*stepDuration)
		f.requireLimits(20)
		f.run(200 * time.Millisecond)
		f.requireLimits(30)
	}
}

func TestDeletionJustBeforeAStartEndsNoMinimumPauseOfASlowCharger(t *testing.T) {
	for _, delays := range []struct{ link, apply time.Duration }{
		{0, 2500 * time.Millisecond}, {0, 6 * time.Second}, {700 * time.Millisecond, 0}, {2500 * time.Millisecond, 0}, {time.Second, 2 * time.Second},
	} {
		for lead := time.Duration(0); lead < 10*time.Second; lead += 250 * time.Millisecond {
			f := newFallbackFreeFixture(t, 64, 0, 32)
			f.depot.Chargers[0].MinPauseSeconds, f.devices["a"].linkDelay = 30, delays.link
			f.devices["a"].SetApplyDelay(delays.apply)
			f.putTopology()
			f.run(20 * time.Second)
			f.clearLogs()
			f.scheduleCap("stop", 0, 20*time.Second)
			f.run(20*time.Second - lead)
			f.deleteRule("stop")
			f.run(20 * time.Second)
			require.Contains(t, [][]int32{{32}, {32, 0}}, f.devices["a"].limits, "delays %v, lead %v", delays, lead)
			if lead > 2*delays.link+delays.apply+time.Second {
				require.False(t, f.hasStopped("a"), "delays %v, lead %v", delays, lead)
			}
			f.run(30 * time.Second)
			f.requireLimits(32)
		}
	}
}

func newMinimumPauseFixture(t *testing.T) *fixture {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.depot.Chargers[0].MinPauseSeconds = 20
	f.putTopology()
	f.run(2 * time.Second)
	f.clearLogs()
	return f
}

func TestTakeoverEndsNoPauseThatWasNotStored(t *testing.T) {
	for name, stopInTakeover := range map[string]func(*fixture){
		"step without an owner": func(f *fixture) {
			f.scheduleCap("stop", 0, 5*time.Second)
			f.run(4 * time.Second)
			f.isOwnerDead = true
			f.run(1500 * time.Millisecond)
			f.isOwnerDead = false
			f.takeOver()
			f.run(time.Second)
		},
		"step after the fence": func(f *fixture) {
			f.scheduleCap("stop", 0, 5*time.Second)
			f.run(4 * time.Second)
			f.takeOver()
			f.run(2 * stepDuration)
			f.setCutOff("a", true)
			f.scheduleCap("stop", 32, time.Hour)
			f.run(1200 * time.Millisecond)
			f.setCutOff("a", false)
		},
		"stop whose write is lost": func(f *fixture) {
			f.dropsWrites = true
			f.putRule(&wire.Rule{Id: "stop", Tier: "utility", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(0))})
			f.run(100 * time.Millisecond)
			f.dropsWrites = false
			f.takeOver()
			f.run(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMinimumPauseFixture(t)
			stopInTakeover(f)
			f.deleteRule("stop")
			f.run(15 * time.Second)
			require.Equal(t, []int32{32, 0}, f.devices["a"].limits)
			f.run(8 * time.Second)
			f.requireLimits(32)
		})
	}
}

func TestExplanationOfAPauseNamesARuleThatOutlastsIt(t *testing.T) {
	for _, scope := range []*wire.Scope{{Depot: "north"}, {Charger: "a"}} {
		f := newMinimumPauseFixture(t)
		f.putRule(&wire.Rule{Id: "stop", Tier: "safety", Scope: scope, MaxAmps: new(int32(5))})
		f.run(time.Second)
		require.Equal(t, "stop", f.getReport("a").Constraint.RuleId)
		f.deleteRule("stop")
		f.run(time.Second)
		require.Equal(t, "min_pause", f.getReport("a").Constraint.Kind)
	}
}

func TestLostStopCancelsNoPauseOfALaterExpiry(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.depot.Chargers[0].MinPauseSeconds = 8
	f.putTopology()
	f.run(time.Second)
	f.clearLogs()
	f.devices["a"].dropsDownlink = true
	rule := f.putCap("utility", 0)
	f.run(15 * time.Second)
	for f.deleteRule(rule.Id); !f.hasStopped("a"); {
		f.run(stepDuration)
	}
	f.run(time.Second)
	f.devices["a"].dropsDownlink = false
	f.run(7*time.Second - stepDuration)
	require.Equal(t, []int32{32, 0}, f.devices["a"].limits)
	f.run(6 * time.Second)
	f.requireLimits(32)
}

func omitStoppedAt(status *chargerpb.Status) {
	status.StoppedAt = 0
}

// expireWithoutOwner starts a takeover takeoverDelay after the lease of charger a has ended.
func (f *fixture) expireWithoutOwner(takeoverDelay time.Duration) {
	for f.isOwnerDead = true; !f.hasStopped("a"); {
		f.run(stepDuration)
	}
	f.run(takeoverDelay)
	f.isOwnerDead = false
	f.takeOver()
}

// removeAndAddChargers takes 3 s.
func (f *fixture) removeAndAddChargers(hasTakeover bool) {
	chargers := f.depot.Chargers
	f.depot.Chargers = nil
	f.putTopology()
	f.run(3 * time.Second)
	f.requireLimits(0)
	if hasTakeover {
		f.takeOver()
	}
	f.depot.Chargers = chargers
	f.putTopology()
}

func TestMinimumPauseRunsFromAStopThatNoRecordHas(t *testing.T) {
	for name, stop := range map[string]func(*fixture){
		"expiry without an owner": func(f *fixture) { f.expireWithoutOwner(3 * time.Second) },
		"removal and a takeover":  func(f *fixture) { f.removeAndAddChargers(true) },
		"removal without stopped_at": func(f *fixture) {
			f.devices["a"].changeStatus = omitStoppedAt
			f.removeAndAddChargers(false)
		},
		"removal and a takeover without stopped_at": func(f *fixture) {
			f.devices["a"].changeStatus = omitStoppedAt
			f.removeAndAddChargers(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMinimumPauseFixture(t)
			stop(f)
			f.run(16900 * time.Millisecond)
			f.requireLimits(0)
			f.run(600 * time.Millisecond)
			f.requireLimits(32)
		})
	}
}

func TestOutageLongerThanTheMinimumPauseDelaysNoRestart(t *testing.T) {
	f := newMinimumPauseFixture(t)
	f.expireWithoutOwner(21 * time.Second)
	f.run(time.Second)
	f.requireLimits(32)
}

func TestTakeoverStartsNoPauseForAVehicleThatWasWaiting(t *testing.T) {
	f := newFallbackFreeFixture(t, 32, 0, 32, 0)
	f.depot.Chargers[0].SettleSeconds, f.depot.Chargers[1].MinPauseSeconds = 15, 60
	f.putTopology()
	f.run(time.Second)
	f.setDemand("b", 32)
	f.run(3 * time.Second)
	f.requireLimits(16, 0)
	f.putRule(&wire.Rule{Id: "stop", Tier: "operator", Scope: &wire.Scope{Charger: "b"}, MaxAmps: new(int32(0))})
	f.takeOver()
	f.run(time.Second)
	f.deleteRule("stop")
	f.run(20 * time.Second)
	f.requireLimits(16, 16)
}

func TestSuccessorCountsAnUnstoredPauseFromTheReportedStop(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		f := newMinimumPauseFixture(t)
		if isRestored {
			f.restore()
			f.run(time.Second)
		}
		f.dropsWrites = true
		f.putCap("utility", 0)
		f.run(15 * time.Second)
		if f.dropsWrites = false; isRestored {
			f.saveWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
		} else {
			f.takeOver()
		}
		f.run(time.Second)
		f.deleteRule("cap")
		f.run(3900 * time.Millisecond)
		f.requireLimits(0)
		f.run(time.Second)
		f.requireLimits(32)
	}
}

// The store has the ceiling of a's increase from 20 to 30 A, but neither its interval nor the lower ceiling of b.
func TestReconnectWithoutHeadroomEndsNoIncreaseInterval(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a", "b")
	f.devices["b"].demand.MaxAmps = 64
	f.putCap("utility", 60)
	f.putRule(&wire.Rule{Id: "a", Tier: "utility", Scope: &wire.Scope{Charger: "a"}, MaxAmps: new(int32(20))})
	f.runStations(3 * time.Minute)
	f.deleteRule("a")
	for deadline := f.now.Add(time.Minute); f.getLatestGrant("a").LimitAmps == 20; f.dropsWrites = f.getRecord(0).LimitCeilingAmps == 30 {
		require.Less(t, f.now, deadline)
		f.runStations(200 * time.Millisecond)
	}
	f.dropsWrites = false
	f.takeOverWithNewConnections()
	f.runStations(25 * time.Second) // The interval is 30 s.
	earlyLimits := f.listGrantedAmps("a")
	f.runStations(time.Minute)
	require.EqualValues(t, 30, f.getLatestGrant("a").LimitAmps)
	require.NotEqual(t, []int32{20, 30}, earlyLimits)
	require.Len(t, slices.Compact(earlyLimits), 1)
}

func TestReconnectAfterACutDelaysNoIncreaseIfTheReadingShowsNoLimit(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	f.putCap("utility", 30)
	f.runStations(2 * time.Minute)
	f.putCap("utility", 20)
	f.runStations(3 * time.Second)
	f.takeOverWithNewConnections()
	f.deleteRule("cap")
	f.runStations(5 * time.Second)
	earlyAmps := f.getLatestGrant("a").LimitAmps
	f.runStations(time.Minute)
	require.EqualValues(t, 64, f.getLatestGrant("a").LimitAmps)
	require.EqualValues(t, 64, earlyAmps)
}

func TestUndatedStopStartsAMinimumPauseAtTheTakeover(t *testing.T) {
	for name, hideDate := range map[string]func(*fixture){
		"firmware without stopped_at": func(f *fixture) { f.devices["a"].changeStatus, f.devices["a"].declaresNothing = omitStoppedAt, true },
		"reboot":                      func(f *fixture) { f.reboot("a") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newMinimumPauseFixture(t)
			for f.isOwnerDead = true; !f.hasStopped("a"); {
				f.run(stepDuration)
			}
			hideDate(f)
			f.isOwnerDead = false
			f.takeOver()
			f.run(19900 * time.Millisecond)
			f.requireLimits(0)
			f.run(600 * time.Millisecond)
			f.requireLimits(32)
		})
	}
}

func TestSuspendedOCPPVehicleOnANewConnectionWaitsForItsMinimumPause(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	f.runStations(time.Minute)
	f.isOwnerDead = true
	f.run(2 * time.Minute)
	f.isOwnerDead = false
	f.takeOver()
	f.clearLogs()
	connectionID := uint64(f.readStoreClock())
	f.devices["a"].changeStatus = func(status *chargerpb.Status) {
		status.BootId, status.Ocpp.IsSuspended = connectionID, status.LimitAmps == 0
	}
	f.runStations(55 * time.Second)
	require.Zero(t, slices.Max(f.listGrantedAmps("a")))
	f.runStations(10 * time.Second)
	require.EqualValues(t, 64, f.getLatestGrant("a").LimitAmps)
}
