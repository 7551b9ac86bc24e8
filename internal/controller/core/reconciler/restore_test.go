package reconciler_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// restoreBesideOfflineCharger cuts off the charger d, and restores backup.
func (f *fixture) restoreBesideOfflineCharger(backup *wire.Snapshot) {
	f.requireLimits(32, 32, 32, 6)
	f.devices["d"].dropsUplink, f.devices["d"].dropsDownlink = true, true
	f.restoreBackup(backup)
}

func (f *fixture) restoreBackup(backup *wire.Snapshot) {
	var err error
	f.state, err = state.Restore(backup)
	require.NoError(f.t, err)
	f.restore()
}

func TestLowerCapAfterARestoreCutsAtOnceWhateverTheBackupHeld(t *testing.T) {
	for name, lowerCap := range map[string]func(*fixture){
		"safety cap":             func(f *fixture) { f.putCap("safety", 62) },
		"safety cap at takeover": func(f *fixture) { f.putCap("safety", 62); f.takeOver() },
		"rating":                 func(f *fixture) { f.depot.Circuits[0].RatingAmps = 62; f.putTopology() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, reconciler.DefaultConfig, 128, "a", "b", "c", "d")
			f.setDemand("d", 0)
			f.putRule(&wire.Rule{
				Id: "tariff", Tier: "utility", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(30)), EndUnixMicros: new(int64(f.readStoreClock().Add(5 * time.Second))),
			})
			f.run(4 * time.Second)
			backup := f.takeSnapshot()
			f.run(4 * time.Second)
			f.restoreBesideOfflineCharger(backup)
			f.run(4 * time.Second)
			f.requireLimits(32, 32, 32, 6)

			lowerCap(f)
			f.run(time.Second)
			f.requireLimits(10, 10, 10, 6)
		})
	}
}

func TestCapThatARestoreBringsBackCutsAtOnce(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 128, "a", "b", "c", "d")
	f.setDemand("d", 0)
	f.putCap("safety", 62)
	f.run(3 * time.Second)
	backup := f.takeSnapshot()
	f.deleteRule("cap")
	f.run(3 * time.Second)
	f.restoreBesideOfflineCharger(backup)
	f.run(time.Second)
	require.LessOrEqual(t, f.loadAmps["main"], int32(62))
}

func TestMeterRiseAfterARestoreCutsAtOnce(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 150, "a", "b", "c", "d")
	f.setDemand("d", 0)
	f.depot.Circuits[0].MaxBaseLoadAmps = 88
	f.putTopology()
	f.saveReading("main", 10, 10, 10)
	f.run(5 * time.Second)
	f.restoreBesideOfflineCharger(f.takeSnapshot())
	f.saveWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	f.run(5 * time.Second)
	f.requireLimits(32, 32, 32, 6)

	f.saveReading("main", 88, 88, 88)
	f.run(time.Second)
	f.requireLimits(10, 10, 10, 6)
}

func TestUnconfirmedRestoreKeepsTheStepsOfALostCap(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
	backup := f.takeSnapshot()
	f.scheduleCap("lost", 20, 25*time.Second)
	f.run(time.Second)
	f.restoreBackup(backup)
	f.run(5 * time.Second)
	f.takeOver()
	f.run(18 * time.Second)
	f.requireLimits(32, 32)
	f.run(time.Second)
	f.clearLogs()
	f.run(time.Minute)
	require.Equal(t, []int32{10}, f.devices["a"].limits)
	require.Equal(t, []int32{10}, f.devices["b"].limits)

	f.saveWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	f.run(2 * time.Second)
	f.requireLimits(32, 32)
}

func TestIncompleteRestoreKeepsALostCapWhateverTheFirmwareListsAndWheneverItStarts(t *testing.T) {
	for _, listsSteps := range []bool{true, false} {
		for _, delay := range []time.Duration{15 * time.Second, 2 * time.Minute} {
			for _, isCut := range []bool{false, true} {
				f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
				for _, charger := range f.depot.Chargers {
					charger.FallbackAmps = map[string]int32{"a": 16, "b": 6}[charger.Id]
					f.devices[charger.Id].changeStatus = func(status *chargerpb.Status) {
						if !listsSteps {
							status.ListsSteps, status.Steps = false, nil
						}
					}
				}
				f.putTopology()
				backup := f.takeSnapshot()
				f.scheduleCap("lost", 20, delay)
				f.run(time.Second)

				f.restoreIncompleteBackup(backup)
				f.run(2 * time.Second)
				f.requireLimits(32, 32)
				if isCut {
					f.putCap("safety", 50)
				}
				f.run(time.Second)
				require.True(t, !isCut || f.loadAmps["main"] <= 50, "actual load: %d A", f.loadAmps["main"])
				f.run(delay - 4*time.Second)
				for range 40 {
					require.LessOrEqual(t, f.loadAmps["main"], int32(20), "listsSteps %v, delay %v, isCut %v", listsSteps, delay, isCut)
					f.run(time.Second)
				}

				f.saveWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
				f.run(2 * time.Second)
				require.GreaterOrEqual(t, f.loadAmps["main"], int32(50))
			}
		}
	}
}

func (f *fixture) restoreIncompleteBackup(backup *wire.Snapshot) {
	var err error
	f.state, err = state.Restore(backup)
	require.NoError(f.t, err)
	f.tokenID = "recovery"
	require.NoError(f.t, f.state.StartIncompleteGeneration(backup.UnixMicros, int64(f.readStoreClock()), &wire.Token{Id: f.tokenID, Role: "admin"}))
	f.takeOver()
}

func TestUnconfirmedRestoreKeepsTheStepsOfAnOCPPCharger(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased, LeaseSeconds: 60, ReplyTimeoutSeconds: 5}, "a")
	f.devices["a"].changeStatus = func(status *chargerpb.Status) { status.Steps = f.getLatestGrant("a").GetSteps() }
	f.runStations(time.Minute)
	backup := f.takeSnapshot()
	f.scheduleCap("lost", 20, 70*time.Second)
	f.runStations(25 * time.Second)
	held := f.getLatestGrant("a")
	require.Len(t, held.Steps, 1)
	f.restoreBackup(backup)
	f.runStations(30 * time.Second)
	require.Greater(t, f.getLatestGrant("a").Epoch, held.Epoch)
	require.True(t, slices.EqualFunc(held.Steps, f.getLatestGrant("a").Steps, (*chargerpb.Step).EqualVT))
}

func TestRetiredDeviceFreesNoCurrentOfALostReplacement(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 40, "a", "b")
	f.restore()
	f.devices["a"].dropsUplink, f.devices["a"].dropsDownlink = true, true
	f.saveWrite(&wire.Write{Change: &wire.Write_RetireChargerId{RetireChargerId: "a"}})
	f.saveWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	f.run(40 * time.Second)
	f.requireLimits(6, 32)
	f.putCap("safety", 35)
	f.run(5 * time.Second)
	f.requireLimits(6, 29)

	// The store counts the replacement only once it has the write that ends the drain.
	f.dropsWrites, f.devices["a"].dropsUplink, f.devices["a"].dropsDownlink = true, false, false
	f.run(10 * time.Second)

	f.requireLimits(0, 29)
}

func TestUnconfirmedRestoreRaisesNoWorstCaseShare(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 60, "a")
	f.depot.Circuits[0].MaxBaseLoadAmps = 26
	f.putTopology()
	backup := f.takeSnapshot()
	f.depot.Circuits[0].RatingAmps = 36
	f.putTopology()
	f.saveReading("main", 0, 0, 0)
	f.run(5 * time.Second)
	f.requireLimits(32)

	clear(f.meterAmps)
	f.restoreBackup(backup)
	f.run(20 * time.Second)

	f.requireLimits(10)
}

func TestOCPPChargersThatAwaitEachOtherAfterARestoreStopOnlyOne(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a", "b")
	f.devices["b"].demand.MaxAmps = 64
	f.putCap("safety", 30)
	f.runStations(2 * time.Minute)
	f.restore()
	f.saveWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	f.clearLogs() // Each charger now reports no accepted grant, as on a new connection.
	f.runStations(30 * time.Second)
	require.Zero(t, f.getLatestGrant("a").GetLimitAmps())
	require.Positive(t, f.getLatestGrant("b").GetLimitAmps())
	require.False(t, slices.ContainsFunc(f.deliveries, func(sent delivery.Delivery) bool {
		return sent.ChargerID == "b" && sent.Frame.Grant != nil && sent.Frame.Grant.LimitAmps == 0
	}))
	f.runStations(2 * time.Minute)
	require.EqualValues(t, 15, f.getLatestGrant("a").LimitAmps)
	require.EqualValues(t, 15, f.getLatestGrant("b").LimitAmps)
}

func TestSafetyCutAfterARestoreKeepsTheShareThatAChargerReports(t *testing.T) {
	for listsSteps, expectedAmps := range map[bool]int32{true: 8, false: 0} {
		f := newFixture(t, reconciler.DefaultConfig, 60, "a")
		f.devices["a"].changeStatus = func(status *chargerpb.Status) { status.ListsSteps = status.ListsSteps && listsSteps }
		f.depot.Circuits[0].MaxBaseLoadAmps, f.depot.Chargers[0].FallbackAmps = 50, 0
		f.putTopology()
		f.saveReading("main", 0, 0, 0)
		f.run(5 * time.Second)
		clear(f.meterAmps)
		f.restore()
		f.run(time.Second)
		f.requireLimits(32)

		f.putRule(&wire.Rule{Id: "cut", Tier: "safety", Scope: &wire.Scope{Charger: "a"}, MaxAmps: new(int32(8))})
		f.run(time.Second)

		f.requireLimits(expectedAmps)
	}
}

func TestNoGrantUndoesADueStepOfAnOCPPChargerBeforeTheConfirmation(t *testing.T) {
	getStopClock := func(grant *chargerpb.Grant) int64 {
		if index := slices.IndexFunc(grant.Steps, func(step *chargerpb.Step) bool { return step.MaxAmps == 0 }); index >= 0 {
			return grant.Steps[index].Clock
		}
		return math.MaxInt64
	}
	for lead, isKept := range map[time.Duration]bool{-time.Second: true, time.Second: true, 30 * time.Second: false} {
		f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
		f.runStations(time.Minute)
		f.restore()
		f.runStations(10 * time.Second)
		f.scheduleCap("stop", 0, 3*time.Minute)
		f.runStations(10 * time.Second)
		stopClock := getStopClock(f.getLatestGrant("a"))
		// Without a Status, the owner sends no grant that takes the step ahead of the charger.
		f.run(unit.StoreTime(stopClock).Sub(f.readStoreClock()) - lead)
		require.Equal(t, stopClock, getStopClock(f.getLatestGrant("a")))
		f.scheduleCap("stop", 0, time.Hour)
		f.runStations(10 * time.Second)
		grant := f.getLatestGrant("a")
		require.Equal(t, isKept, grant.LimitAmps == 0 || getStopClock(grant) <= stopClock, lead)
	}
}

// deleteCapAfterUnconfirmedStep deletes a cap of 10 A after charger a has taken its step, and before the owner knows.
func (f *fixture) deleteCapAfterUnconfirmedStep() {
	f.devices["a"].linkDelay = 50 * time.Millisecond
	f.restore()
	f.run(2 * time.Second)
	f.clearLogs()
	for f.scheduleCap("night", 10, 10*time.Second); f.devices["a"].GetLimit().ActiveAmps == 32; {
		f.run(stepDuration)
	}
	f.deleteRule("night")
	f.run(5 * time.Second)
}

func TestNoGrantUndoesAStepOfANativeChargerBeforeTheConfirmation(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.deleteCapAfterUnconfirmedStep()
	require.Equal(t, []int32{32, 10}, f.devices["a"].limits)

	f.saveWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	f.run(2 * time.Second)
	f.requireLimits(32)
}

func TestPassedStepMovesNoLaterStopForwardBeforeTheConfirmation(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	f.runStations(time.Minute)
	f.restore()
	f.runStations(10 * time.Second)
	f.scheduleCap("first", 40, 2*time.Minute)
	f.runStations(2*time.Minute + 10*time.Second)
	require.EqualValues(t, 40, f.getLatestGrant("a").LimitAmps)
	f.scheduleCap("second", 20, 3*time.Minute)
	f.scheduleCap("stop", 0, 5*time.Minute)
	f.runStations(70 * time.Second) // A renewal has both steps by then.
	var stepAmps []int32
	for _, step := range f.getLatestGrant("a").Steps {
		stepAmps = append(stepAmps, step.MaxAmps)
	}
	require.Equal(t, []int32{20, 0}, stepAmps)
}

func TestSecuredCapHoldsThroughARestoreBesideACutOffCharger(t *testing.T) {
	for _, listsSteps := range []bool{true, false} {
		for _, isConfirmed := range []bool{false, true} {
			for _, lead := range []time.Duration{time.Second, 10 * time.Second} {
				for _, connectedDuration := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 5 * time.Second} {
					f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
					f.devices["b"].changeStatus = func(status *chargerpb.Status) {
						if !listsSteps {
							status.ListsSteps, status.Steps = false, nil
						}
					}
					f.setDemand("b", 0)
					f.scheduleCap("window", 30, 20*time.Second)
					f.run(time.Second)
					f.devices["a"].dropsUplink, f.devices["a"].dropsDownlink = true, true
					f.setDemand("b", 32)
					f.run(19*time.Second - lead)
					f.requireLimits(32, 32)

					f.restore()
					if isConfirmed {
						f.saveWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
					}
					f.run(min(connectedDuration, lead))
					f.devices["b"].dropsUplink, f.devices["b"].dropsDownlink = true, true
					f.run(lead - min(connectedDuration, lead) + 100*time.Millisecond)
					require.LessOrEqual(t, f.loadAmps["main"], int32(30), "listsSteps %v, isConfirmed %v, lead %v, connected for %v", listsSteps, isConfirmed, lead, connectedDuration)
				}
			}
		}
	}
}
