package reconciler_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestExcessFollowsItsCircuitToAnotherIndex(t *testing.T) {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 64)
	f.depot.Circuits = append(f.depot.Circuits, &wire.Circuit{Id: "old", Parent: "main", RatingAmps: 64}, &wire.Circuit{Id: "panel", Parent: "main", RatingAmps: 64})
	f.addCharger("a").Circuit, f.addCharger("b").Circuit = "panel", "panel"
	f.takeOver()
	f.setDemand("a", 32)
	f.setDemand("b", 32)
	f.run(2 * time.Second)
	f.devices["a"].dropsDownlink = true
	f.putRule(&wire.Rule{Id: "cap", Tier: "safety", Scope: &wire.Scope{Depot: "north", Circuit: "panel"}, MaxAmps: new(int32(10))})
	f.run(caphistory.MinLastingExcess - 100*time.Millisecond)

	f.depot.Circuits = []*wire.Circuit{f.depot.Circuits[0], f.depot.Circuits[2]}
	f.putTopology()
	f.run(2 * caphistory.HeartbeatPeriod)
	intervals := f.readHistory("cap")
	latest := intervals[len(intervals)-1].Excess
	require.EqualValues(t, 22, latest.GetExcessAmps())
	require.Equal(t, "panel", latest.CircuitId)
}

// getHighestExcess lets the owner report, and reads the history of the rule "cap", which may be a total.
func (f *fixture) getHighestExcess() (highestAmps int) {
	f.run(2 * caphistory.HeartbeatPeriod)
	for _, interval := range f.readHistory("cap") {
		highestAmps = max(highestAmps, int(interval.Excess.GetExcessAmps()), int(interval.Excess.GetTotal().GetExcess()))
	}
	return highestAmps
}

// newCappedMeteredFixture has a vehicle at 32 A beside a reading of 2 A, under a rule "cap" of 50 A.
func newCappedMeteredFixture(t *testing.T, isTotal bool) *fixture {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 100)
	f.depot.Circuits[0].MaxBaseLoadAmps = 10
	f.addCharger("a")
	f.takeOver()
	f.setDemand("a", 32)
	f.saveReading("main", 2, 2, 2)
	f.run(time.Second)
	if isTotal {
		f.putRule(&wire.Rule{Id: "cap", Tier: "utility", Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(50))})
	} else {
		f.putCap("utility", 50)
	}
	require.Zero(t, f.getHighestExcess())
	f.requireLimits(32)
	return f
}

func TestHistoryCountsAReadingThatIsReplacedBeforeAStep(t *testing.T) {
	for _, isTotal := range []bool{false, true} {
		f := newCappedMeteredFixture(t, isTotal)
		f.saveReading("main", 2, 25, 2)
		f.saveReading("main", 2, 2, 2)
		require.Equal(t, 7, f.getHighestExcess(), "isTotal: %v", isTotal)
	}
}

func TestHistoryAddsALateReadingToTheLoadBeforeACut(t *testing.T) {
	f := newCappedMeteredFixture(t, false)
	// The owner cannot tell that the store saved the reading only after the cut.
	f.dropsConfirmations = true
	f.setDemand("a", 6)
	f.run(200 * time.Millisecond)
	f.requireLimits(6)
	f.saveReading("main", 25, 25, 25)
	f.dropsConfirmations = false
	require.Equal(t, 7, f.getHighestExcess())
}

func TestHistoryOfATotalHasEqualRisesBetweenTwoConfirmations(t *testing.T) {
	f := newCappedMeteredFixture(t, true)
	f.dropsConfirmations = true
	var riseTimes []int64
	for range 3 {
		f.saveReading("main", 30, 30, 30)
		riseTimes = append(riseTimes, int64(f.readStoreClock()))
		f.now = f.now.Add(time.Millisecond)
		f.saveReading("main", 2, 2, 2)
		f.run(250 * time.Millisecond)
	}
	f.dropsConfirmations = false

	require.Equal(t, 12, f.getHighestExcess())
	for index, riseTime := range riseTimes {
		require.True(t, slices.ContainsFunc(f.readHistory("cap"), func(interval caphistory.Interval) bool {
			return interval.Start <= riseTime && riseTime < interval.End && interval.Excess != nil
		}), "rise %d", index)
	}
}

func TestRiseThatIsReportedAfterItsTotalWasDeletedIsAGap(t *testing.T) {
	f := newCappedMeteredFixture(t, true)
	f.dropsWrites = true
	raisedAt := f.readStoreClock()
	f.saveReading("main", 25, 25, 25)
	f.run(500 * time.Millisecond)
	f.deleteRule("cap")
	f.putTopology()
	f.dropsWrites = false
	f.run(2 * caphistory.HeartbeatPeriod)
	intervals := f.readHistory("cap")
	latest := intervals[len(intervals)-1]
	require.NotNil(t, latest.Gap)
	require.EqualValues(t, raisedAt, latest.Start)
}

func TestChargerThatAnswersASafetyCutLateIsNotUnreachable(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 32, "a")
	f.devices["a"].linkDelay = 450 * time.Millisecond
	rule := f.putCap("safety", 10)
	f.run(800 * time.Millisecond)
	blockers := f.owner.Snapshot(f.now).GetEnforcement(rule).Blockers
	require.Len(t, blockers, 1)
	require.Equal(t, "unacknowledged", blockers[0].Reason)
}

func TestConfirmationEndsAReadingWhileTheOwnersClockStandsStill(t *testing.T) {
	f := newCappedMeteredFixture(t, false)
	f.saveReading("main", 2, 2, 2)
	for f.sharedClockError < wire.ReadingDuration-900*time.Millisecond {
		f.sharedClockError += 50 * time.Millisecond
		if f.owner.HandleConfirmation(f.now, f.now, f.takeClockReading(), 0) {
			f.owner.Step(f.now)
		}
	}
	require.Equal(t, "stale", f.owner.Snapshot(f.now).Report("").Circuits[0].BaseLoad.Source)
}

func TestHistoryIgnoresAShareThatWasNeverGranted(t *testing.T) {
	f := newCappedMeteredFixture(t, false)
	f.setDemand("a", 6)
	f.run(3 * time.Second)
	f.dropsWrites = true
	f.setDemand("a", 32)
	f.run(100 * time.Millisecond)
	f.requireLimits(6)
	rule := f.putCap("utility", 16)
	f.run(500 * time.Millisecond)
	require.False(t, f.owner.Snapshot(f.now).GetEnforcement(rule).Enforced)
	f.dropsWrites = false
	require.Zero(t, f.getHighestExcess())
}

func TestExcessOfATotalNamesTheBaseLoad(t *testing.T) {
	f := newCappedMeteredFixture(t, true)
	f.saveReading("main", 60, 60, 60)
	f.run(2 * caphistory.HeartbeatPeriod)
	intervals := f.readHistory("cap")
	depots := intervals[len(intervals)-1].Excess.GetTotal().GetDepots()
	require.Len(t, depots, 1)
	require.EqualValues(t, 60, depots[0].BaseLoadAmps)
}

func TestHistoryComparesALateRuleWithTheLoadBeforeACut(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 32, "a")
	f.dropsConfirmations = true
	f.setDemand("a", 6)
	f.run(200 * time.Millisecond)
	f.requireLimits(6)
	f.putCap("utility", 10)
	f.dropsConfirmations = false
	require.Equal(t, 22, f.getHighestExcess())
}

func TestWindowThatEndsBeforeItsActivationIsAGap(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 32, "a")
	f.devices["a"].dropsDownlink = true
	f.putRule(&wire.Rule{
		Id: "cap", Tier: "utility", Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(10)), StartUnixMicros: new(int64(f.readStoreClock().Add(time.Second))),
	})
	f.run(time.Second - stepDuration)
	f.now = f.now.Add(50 * time.Millisecond)
	f.deleteRule("cap")
	f.run(2 * caphistory.HeartbeatPeriod)
	intervals := f.readHistory("cap")
	require.Len(t, intervals, 1)
	require.NotNil(t, intervals[0].Gap, "excess: %v", intervals[0].Excess)
}

// scheduleRule saves rule as the utility rule "cap", which starts after delay.
func (f *fixture) scheduleRule(rule *wire.Rule, delay time.Duration) {
	rule.Id, rule.Tier, rule.StartUnixMicros = "cap", "utility", new(int64(f.readStoreClock().Add(delay)))
	f.putRule(rule)
}

func TestHistoryMeasuresARuleBeforeAnEditRenamesItsCircuit(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 32, "a")
	f.putRule(&wire.Rule{Id: "cap", Tier: "utility", Scope: &wire.Scope{Depot: "north", Circuit: "main"}, MaxAmps: new(int32(10))})
	f.now = f.now.Add(stepDuration)
	f.depot.Circuits[0].Id, f.depot.Chargers[0].Circuit = "renamed", "renamed"
	f.putTopology()
	require.Equal(t, 22, f.getHighestExcess())
}

func TestHistoryUnderstatesNoChargerThatALateEditHadPutUnderARule(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a")
	f.depot.Circuits = append(f.depot.Circuits, &wire.Circuit{Id: "panel", Parent: "main", RatingAmps: 64})
	f.putTopology()
	f.putRule(&wire.Rule{Id: "cap", Tier: "utility", Scope: &wire.Scope{Depot: "north", Circuit: "panel"}, MaxAmps: new(int32(8))})
	f.run(time.Second)

	// The owner lowers the charger from 32 A to 10 A between the edit's commit and its arrival.
	owner, editTime := f.owner, int64(f.readStoreClock())
	f.owner, f.depot.Chargers[0].Circuit = nil, "panel"
	f.putTopology()
	f.owner, f.dropsConfirmations, f.dropsWrites = owner, true, true
	f.setDemand("a", 10)
	f.run(500 * time.Millisecond)
	f.requireLimits(10)
	f.dropsConfirmations, f.dropsWrites = false, false
	f.putTopology()
	f.run(2 * caphistory.HeartbeatPeriod)
	intervals := f.readHistory("cap")
	index := slices.IndexFunc(intervals, func(interval caphistory.Interval) bool { return interval.End > editTime })
	require.Equal(t, wire.CapGap_CAUSE_UNCONFIRMED_LIMITS, intervals[index].Gap.GetCause(), "%v", intervals[index].Excess)
}

func TestHistoryDatesAFleetRuleFromItsStartIfItArrivesWithAnEdit(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 32, "a")
	f.devices["a"].dropsDownlink = true
	start := f.readStoreClock().Add(time.Second)
	f.scheduleRule(&wire.Rule{Scope: &wire.Scope{Fleet: true}, MaxAmps: new(int32(10))}, time.Second)
	f.run(time.Second - stepDuration)
	f.now = f.now.Add(50 * time.Millisecond)
	f.owner.HandleConfirmation(f.now, f.now, f.takeClockReading(), 0) // The store has not activated the rule yet.
	f.putTopology()
	require.Equal(t, 22, f.getHighestExcess())
	for _, interval := range f.readHistory("cap") {
		if interval.End > int64(start) {
			require.NotNil(t, interval.Excess, "at %v from the start", unit.StoreTime(interval.Start).Sub(start))
		}
	}
}

func TestHistoryCountsAReadingThatIsReplacedJustAfterAStart(t *testing.T) {
	f := newCappedMeteredFixture(t, false)
	f.devices["a"].dropsDownlink = true
	f.saveReading("main", 10, 10, 10)
	f.scheduleRule(&wire.Rule{Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(50))}, time.Second)
	f.saveReading("main", 25, 25, 25)
	f.run(time.Second - stepDuration)
	f.now = f.now.Add(50 * time.Millisecond)
	f.saveReading("main", 2, 2, 2)
	require.Equal(t, 7, f.getHighestExcess())
}

func TestHistoryOfATotalCountsALoadAtItsStartWhoseReportWasLost(t *testing.T) {
	f := newCappedMeteredFixture(t, false)
	f.scheduleRule(&wire.Rule{Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(50))}, 3*time.Second)
	f.run(2 * time.Second)
	f.dropsWrites, f.devices["a"].dropsDownlink = true, true
	f.saveReading("main", 25, 25, 25)
	f.run(2 * time.Second)
	f.saveReading("main", 2, 2, 2)
	f.run(time.Second)
	f.dropsWrites = false
	require.Equal(t, 7, f.getHighestExcess())
}

func TestHistoryCountsAReadingWhoseRuleIsDeletedBeforeAStep(t *testing.T) {
	f := newCappedMeteredFixture(t, false)
	f.saveReading("main", 25, 25, 25)
	f.now = f.now.Add(stepDuration)
	f.deleteRule("cap")
	require.Equal(t, 7, f.getHighestExcess())
}

// The cut comes 5 s before the cap, which the owner's clock does not show.
func TestOldPeakIsNoExcessWhileTheClockStandsStill(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 32, "a")
	f.setDemand("a", 6)
	for f.getReport("a").ExposureAmps > 6 {
		f.run(stepDuration)
	}
	for f.sharedClockError < 5*time.Second {
		f.sharedClockError += 50 * time.Millisecond
		f.stepServers()
	}
	f.putCap("utility", 10)
	require.Zero(t, f.getHighestExcess())
}

func TestCurrentThatIsHeldForALostReplacementIsNoExcess(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.restore()
	f.run(5 * time.Second)
	f.dropsWrites = true // The ceiling stays at 32 A.
	f.setDemand("a", 10)
	f.run(500 * time.Millisecond)
	f.requireLimits(10)
	f.devices["a"].dropsUplink, f.devices["a"].dropsDownlink = true, true
	f.saveWrite(&wire.Write{Change: &wire.Write_RetireChargerId{RetireChargerId: "a"}})
	f.dropsWrites = false
	rule := f.putCap("utility", 12)

	require.Zero(t, f.getHighestExcess())
	require.False(t, f.getEnforcement(rule).Enforced)
	intervals := f.readHistory("cap")
	require.True(t, slices.ContainsFunc(intervals, func(interval caphistory.Interval) bool {
		return interval.Gap.GetCause() == wire.CapGap_CAUSE_UNCONFIRMED_LIMITS
	}))
}

// newTwoMeterTotalFixture has three vehicles at 32 A, which fit a total "cap" only by the reading of the circuit main.
func newTwoMeterTotalFixture(t *testing.T) *fixture {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 200)
	f.depot.Circuits[0].MaxBaseLoadAmps = 60
	f.depot.Circuits = append(f.depot.Circuits, &wire.Circuit{Id: "office", Parent: "main", RatingAmps: 100, MaxBaseLoadAmps: 10})
	for _, id := range []string{"a", "b", "c"} {
		f.addCharger(id)
		f.devices[id].linkDelay = 100 * time.Millisecond
	}
	f.takeOver()
	for _, id := range f.listIDs() {
		f.setDemand(id, 32)
	}
	f.saveReading("main", 10, 10, 10)
	f.saveReading("office", 5, 5, 5)
	f.putRule(&wire.Rule{Id: "cap", Tier: "utility", Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(106))})
	f.run(5 * time.Second)
	f.requireLimits(32, 32, 32)
	return f
}

func TestTotalHasNoExcessWhenOneOfTwoMetersStops(t *testing.T) {
	f := newTwoMeterTotalFixture(t)
	delete(f.meterAmps, "main")
	f.run(15 * time.Second)
	f.requireLimits(16, 15, 15)
	require.Zero(t, f.getHighestExcess())
}

func TestEachVersionOfABriefExcessHasItsOwnAmount(t *testing.T) {
	for _, caps := range [][]int32{{0, 30}, {30, 0}, {9, 3, 7, 1, 8, 2, 6, 4, 5, 11, 19, 12, 18, 13, 17, 14, 16, 15, 0, 20, 21, 22, 30}} {
		f := newFallbackFreeFixture(t, 64, 0, 32)
		f.setCutOff("a", true)
		for _, amps := range caps {
			f.putCap("utility", amps)
			f.run(3 * stepDuration)
		}
		require.Equal(t, 32, f.getHighestExcess())
		for _, interval := range f.readHistory("cap") {
			capAmps := interval.Period.Rule.GetMaxAmps()
			if interval.Period.IsRun() {
				capAmps = interval.Period.GetLowestAmps()
			}
			require.Equal(t, []int32{capAmps, 32 - capAmps}, []int32{interval.Excess.GetCapAmps(), interval.Excess.GetExcessAmps()}, "caps %v", caps)
		}
	}
}

func TestHistoryHasAnExcessThatConfirmedChargersProveAfterATakeover(t *testing.T) {
	takeOverTwice := func(f *fixture) {
		f.takeOver()
		f.run(3 * time.Second)
		f.takeOver()
	}
	for name, test := range map[string]struct {
		startEpoch              func(*fixture)
		maxAmps, chargerMaxAmps *int32
		// expectedAmps is 0 for a gap.
		expectedAmps int
	}{
		"depot cap":                {(*fixture).takeOver, new(int32(31)), nil, 33},
		"cap of each charger":      {(*fixture).takeOver, nil, new(int32(31)), 2},
		"two takeovers":            {takeOverTwice, new(int32(31)), nil, 33},
		"the confirmed one fits":   {(*fixture).takeOver, new(int32(32)), nil, 0},
		"a restore assumes limits": {(*fixture).restore, new(int32(31)), nil, 33},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFallbackFreeFixture(t, 64, 0, 32, 32)
			f.devices["b"].changeStatus = func(status *chargerpb.Status) { status.LimitAmps = 32 }
			f.setCutOff("a", true)
			test.startEpoch(f)
			f.putRule(&wire.Rule{Id: "cap", Tier: "utility", Scope: &wire.Scope{Depot: "north"}, MaxAmps: test.maxAmps, ChargerMaxAmps: test.chargerMaxAmps})
			f.run(10 * time.Second)
			require.True(t, f.getRecord(1).IsOverdrawing)
			require.Equal(t, test.expectedAmps, f.getHighestExcess())
			require.Equal(t, test.expectedAmps == 0, f.capReport.OpenExcesses[0].IsEstimate)
		})
	}
}

func TestCapStaysEnforcedInATakeoverAfterOneOfTwoMetersHasStopped(t *testing.T) {
	for _, circuitID := range []string{"main", "office"} {
		for delay := time.Duration(0); delay <= 22*time.Second; delay += time.Second {
			f := newTwoMeterTotalFixture(t)
			rule := f.putCap("utility", 90)
			f.run(3 * time.Second)
			delete(f.meterAmps, circuitID)
			f.run(delay)
			f.setCutOff("a", true)
			f.takeOver()
			for range 150 {
				f.run(100 * time.Millisecond)
				require.True(t, f.getEnforcement(rule).Enforced, "takeover %v after the meter of %s has stopped", delay, circuitID)
			}
		}
	}
}

// reopenSession gives the owner the catch-up update of a new store leader, and a Step before that leader's first confirmation.
func (f *fixture) reopenSession() {
	f.owner.HandleStreamReset()
	f.handleSessionUpdate(f.state.BuildCompleteUpdate(&wire.SessionOpen{Name: f.ownerID.Name, Incarnation: f.ownerID.Incarnation, Revision: f.owner.Summarize(f.now).Revision - 1}))
	requestedAt, storeTime := f.now, f.readStoreClock()
	f.dropsConfirmations = true
	f.run(stepDuration)
	f.owner.HandleConfirmation(f.now, requestedAt, &wire.ClockReading{UnixMicros: int64(storeTime)}, 0)
	f.dropsConfirmations = false
}

func TestNewSessionRecordsNoExcessOfACapThatAlreadyHeld(t *testing.T) {
	for _, usesFleetRules := range []bool{false, true} {
		f := newFallbackFreeFixture(t, 64, 0, 32, 32)
		f.usesFleetRules = usesFleetRules
		f.putCap("utility", 20)
		f.run(500 * time.Millisecond)
		f.requireLimits(10, 10)
		enforcedAt := int64(f.readStoreClock().Add(-100 * time.Millisecond))
		f.reopenSession()
		require.Equal(t, 44, f.getHighestExcess())
		for _, interval := range f.readHistory("cap") {
			require.False(t, interval.Excess != nil && interval.End > enforcedAt, "fleet scope: %v, %+v", usesFleetRules, interval)
		}
	}
}

func TestLargeFallOfAnExcessEndsItsRecord(t *testing.T) {
	for name, rule := range map[string]*wire.Rule{
		"depot cap": {Id: "cap", Tier: "safety", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(10))},
		"total":     {Id: "cap", Tier: "safety", Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(10))},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFallbackFreeFixture(t, 96, 0, 32, 12, 32)
			f.devices["a"].dropsDownlink, f.devices["b"].dropsDownlink = true, true
			f.putRule(rule)
			f.run(5 * time.Second)
			for f.devices["a"].dropsDownlink = false; f.devices["a"].GetLimit().ActiveAmps > 0; {
				f.run(stepDuration)
			}
			cutAt := f.readStoreClock()
			f.run(8 * time.Second)

			intervals := f.readHistory("cap")
			last := intervals[len(intervals)-1]
			require.EqualValues(t, 2, max(int64(last.Excess.GetExcessAmps()), last.Excess.GetTotal().GetExcess()))
			require.Less(t, unit.StoreTime(last.Start).Sub(cutAt), caphistory.MinLastingExcess+100*time.Millisecond)
			require.Len(t, last.Excess.Chargers, 1)
			require.Equal(t, "b", last.Excess.Chargers[0].Id)
		})
	}
}
