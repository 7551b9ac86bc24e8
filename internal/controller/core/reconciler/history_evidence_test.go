package reconciler_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// hasExcessAfter reports whether the history of the rule "cap" has an exceeded interval that ends after storeTime.
func (f *fixture) hasExcessAfter(storeTime unit.StoreTime) bool {
	return slices.ContainsFunc(f.readHistory("cap"), func(interval caphistory.Interval) bool {
		return interval.Excess != nil && interval.End > int64(storeTime)
	})
}

// hasUnconfirmedGap reports whether the history of the rule "cap" has an unconfirmed_limits gap.
func (f *fixture) hasUnconfirmedGap() bool {
	return slices.ContainsFunc(f.readHistory("cap"), func(interval caphistory.Interval) bool {
		return interval.Gap.GetCause() == wire.CapGap_CAUSE_UNCONFIRMED_LIMITS
	})
}

func TestSecuredCapThatStartsDuringAStoreOutageRecordsNoExcess(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32, 32)
	rule := f.putScheduledCap(20, 2*time.Second)
	f.run(time.Second)
	require.True(t, f.getEnforcement(rule).Secured)
	securedAt := f.readStoreClock()

	f.dropsConfirmations, f.dropsWrites = true, true
	f.run(time.Second)
	f.requireLimits(10, 10)
	f.run(8 * time.Second)
	f.dropsWrites = false
	f.commit(&wire.Entry{})
	f.reopenSession()
	f.run(4 * time.Second)

	require.False(t, f.hasExcessAfter(securedAt))
}

// The successor inherits the record of an unresponsive charger.
func TestTakeoverAfterAnUnstoredReconnectRecordsNoExcess(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.setCutOff("a", true)
	rule := f.putCap("safety", 10)
	f.run(8 * time.Second)
	require.False(t, f.getRecord(0).Responsive)

	f.dropsWrites = true
	f.setCutOff("a", false)
	f.run(6 * time.Second)
	require.True(t, f.getEnforcement(rule).Enforced)
	enforcedAt := f.readStoreClock()

	f.dropsWrites = false
	f.takeOver()
	f.run(4 * time.Second)
	f.requireLimits(10)

	require.False(t, f.hasExcessAfter(enforcedAt))
}

// measureExcessBesideSilentCharger saves a cap of 20 A that charger b exceeds by itself, just after interrupt.
func measureExcessBesideSilentCharger(t *testing.T, interrupt func(*fixture)) int {
	f := newFallbackFreeFixture(t, 64, 0, 32, 32)
	f.setCutOff("a", true)
	interrupt(f)
	f.run(2 * time.Second)
	f.setCutOff("b", true)
	f.putCap("safety", 20)
	f.run(3 * time.Second)
	return f.getHighestExcess()
}

func TestHistoryHasAProvenExcessBesideASilentChargerAfterARestore(t *testing.T) {
	require.Positive(t, measureExcessBesideSilentCharger(t, func(f *fixture) { f.takeOver() }))
	require.Positive(t, measureExcessBesideSilentCharger(t, func(f *fixture) { f.restore() }))
}

func TestTotalHasNoExcessWhenAMeterStopsInATakeoverBesideACutOffCharger(t *testing.T) {
	f := newTwoMeterTotalFixture(t)
	f.setCutOff("a", true)
	delete(f.meterAmps, "main")
	f.takeOver()
	f.run(15 * time.Second)
	require.Zero(t, f.getHighestExcess())
}

func TestHistoryOverstatesNoExcessBesideADrainingCharger(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.depot.Circuits = append(f.depot.Circuits, &wire.Circuit{Id: "panel", Parent: "main", RatingAmps: 64})
	f.putTopology()
	f.putRule(&wire.Rule{Id: "cap", Tier: "utility", Scope: &wire.Scope{Depot: "north", Circuit: "panel"}, MaxAmps: new(int32(10))})
	f.setCutOff("a", true)
	moved := f.depot.Chargers[0].CloneVT() // The device itself stays wired to main.
	moved.Circuit, f.depot.Chargers[0] = "panel", moved
	f.putTopology()
	require.Zero(t, f.getHighestExcess())
	require.True(t, f.hasUnconfirmedGap())
}

// requireNeverEnforced checks the history of the rule "cap" from storeTime on.
func (f *fixture) requireNeverEnforced(storeTime unit.StoreTime) {
	f.t.Helper()
	f.run(2 * caphistory.HeartbeatPeriod)
	intervals := f.readHistory("cap")
	require.NotEmpty(f.t, intervals)
	for _, interval := range intervals {
		isEnforced := interval.Excess == nil && interval.Gap == nil && interval.DepotID != otherDepotID
		require.False(f.t, isEnforced && interval.End > int64(storeTime), "enforced from %v to %v after the given time",
			unit.StoreTime(interval.Start).Sub(storeTime), unit.StoreTime(interval.End).Sub(storeTime))
	}
}

func TestHistoryReliesOnNoStepOfAnUntrustedClock(t *testing.T) {
	for name, rule := range map[string]*wire.Rule{
		"depot cap": {Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(20))},
		"total":     {Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(20))},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustAcknowledged}, "a")
			f.runStations(time.Minute)
			f.scheduleRule(rule, 3*time.Minute)
			f.runStations(time.Minute)
			f.run(2*time.Minute + 10*time.Second)
			require.False(t, f.getEnforcement(rule).Enforced)
			f.requireNeverEnforced(0)
			require.Zero(t, f.getHighestExcess())
			if rule.IsTotal() { // The other depots must not get that current.
				require.EqualValues(t, 64, f.budgetReport.Usages[0].HeldAmps)
			}
		})
	}
}

func TestTwoTakeoversAfterAnAcceptedCutRecordNoExcess(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustAcknowledged}, "a")
	f.runStations(time.Minute)
	rule := f.putCap("safety", 20)
	f.runStations(time.Second)
	require.EqualValues(t, 20, f.getLatestGrant("a").LimitAmps)
	for range 2 {
		f.takeOver()
		f.run(time.Minute)
	}
	settledAt := f.readStoreClock().Add(-time.Minute)
	require.False(t, f.getEnforcement(rule).Enforced)
	require.False(t, f.hasExcessAfter(settledAt))
	f.requireNeverEnforced(settledAt)
}

func TestExcessStatesItsUnconfirmedPart(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32, 32)
	f.setCutOff("a", true)
	f.takeOver()
	f.run(2 * time.Second)
	f.setCutOff("b", true)
	f.putCap("safety", 20)
	require.Equal(t, 44, f.getHighestExcess())
	require.EqualValues(t, 32, f.readHistory("cap")[0].Excess.UnconfirmedAmps)
}

// The successor cannot exclude a last cut.
func TestHistoryHasAGapForAnAcknowledgedChargerThatWentOfflineWithItsOwner(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustAcknowledged}, "a")
	f.runStations(time.Minute)
	f.takeOver()
	f.run(time.Minute)
	rule := f.putCap("safety", 10)
	f.run(time.Minute)
	require.False(t, f.getEnforcement(rule).Enforced)
	f.requireNeverEnforced(0)
	require.Zero(t, f.getHighestExcess())
}

// commitLate applies change as an entry that the store has dated delay ago.
func (f *fixture) commitLate(delay time.Duration, change func()) {
	f.commitDelay = delay
	change()
	f.commitDelay = 0
}

func TestHistoryHasAnExcessThatEndsDuringTheCommitOfItsCause(t *testing.T) {
	for name, test := range map[string]struct {
		prepare, change func(*fixture)
		expectedAmps    int
	}{
		"depot cap": {func(*fixture) {}, func(f *fixture) { f.putCap("utility", 20) }, 12},
		"fleet cap": {func(f *fixture) { f.usesFleetRules = true }, func(f *fixture) { f.putCap("utility", 20) }, 12},
		"reading":   {func(f *fixture) { f.putCap("utility", 50) }, func(f *fixture) { f.saveReading("main", 25, 25, 25) }, 7},
	} {
		// The vehicle's demand falls 400 ms before the commit.
		for delay, expectedAmps := range map[time.Duration]int{800 * time.Millisecond: test.expectedAmps, 300 * time.Millisecond: 0} {
			t.Run(name+", "+delay.String(), func(t *testing.T) {
				f := newFallbackFreeFixture(t, 64, 10, 32)
				test.prepare(f)
				f.run(3 * time.Second)
				f.dropsWrites = true
				clear(f.meterAmps)
				f.run(500 * time.Millisecond)
				f.setDemand("a", 10)
				f.run(400 * time.Millisecond)
				f.commitLate(delay, func() { test.change(f) })
				f.dropsWrites = false
				require.Equal(t, expectedAmps, f.getHighestExcess())
			})
		}
	}
}

// The owner's report is proposed after the rule, and is committed with it. The owner fails before it has the rule.
func TestReportCoversNoTimeOfAChangeThatItsOwnerLacks(t *testing.T) {
	for name, change := range map[string]func(*fixture){
		"cap":     func(f *fixture) { f.putCap("utility", 20) },
		"reading": func(f *fixture) { f.saveReading("main", 25, 25, 25) },
	} {
		for _, delay := range []time.Duration{800 * time.Millisecond, 2800 * time.Millisecond} {
			t.Run(name+", "+delay.String(), func(t *testing.T) {
				f := newFallbackFreeFixture(t, 64, 10, 32)
				f.putCap("utility", 50)
				f.run(3500 * time.Millisecond)
				clear(f.meterAmps)
				f.unappliedDate, f.dropsWrites = f.readStoreClock(), true
				f.run(delay)
				require.Greater(t, f.droppedReport.GetCapReport().GetObservedUntil(), int64(f.unappliedDate.Add(-time.Second)))

				f.owner = nil
				f.commitLate(delay, func() { change(f) })
				f.commitDepotWrite(f.droppedReport)
				changedAt := f.unappliedDate
				f.unappliedDate, f.dropsWrites = 0, false
				f.setCutOff("a", true)
				f.takeOver()
				f.requireNeverEnforced(changedAt)
			})
		}
	}
}
