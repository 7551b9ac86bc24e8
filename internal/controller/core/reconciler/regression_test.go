package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// These are counterexamples from test/simulation. See journal/simulation.md.

func TestLateFenceAnswerDoesNotReviveReleasedLease(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 40, "a", "b")
	late := f.devices["a"]
	late.dropsDownlink = true
	f.takeOver()
	delayedStatus := late.HandleFence(f.readClock(), &chargerpb.Fence{Epoch: uint64(f.owner.GetEpoch())}).Status.CloneVT()
	late.HandleDisconnect(f.readClock())
	f.run(35 * time.Second)
	f.requireLimits(6, 32)

	require.EqualValues(t, 20, delayedStatus.LimitAmps)
	f.owner.HandleStatus(f.now, late.handle, late.route, delayedStatus)
	require.EqualValues(t, 6, f.getReport("a").ExposureAmps)
	late.dropsDownlink = false
	f.perform(late, late.HandleConnect(f.readClock()))
	f.run(5 * time.Second)
	f.requireLimits(20, 20)
}

func TestChargerRecoversFromGrantsWhoseAnchorArrivedLate(t *testing.T) {
	for _, demandAmps := range []int32{6, 32} {
		f := newFixture(t, reconciler.DefaultConfig, 40, "a")
		d := f.devices["a"]
		f.setDemand("a", demandAmps)
		f.run(time.Second)
		delayedStatus := d.HandleConnect(f.readClock()).Status.CloneVT()
		d.HandleDisconnect(f.readClock())
		f.run(28 * time.Second)

		// The renewal from this anchor is lost, and has expired 2 s later.
		d.dropsDownlink = true
		f.owner.HandleStatus(f.now, d.handle, d.route, delayedStatus)
		f.run(3 * time.Second)
		require.False(t, f.getReport("a").Responsive)
		d.dropsDownlink = false
		f.perform(d, d.HandleConnect(f.readClock()))
		f.run(5 * time.Second)
		require.True(t, f.getReport("a").Responsive)
		f.requireLimits(demandAmps)
	}
}

// The stored hold outlasts the lease, and only an acknowledgement removes it.
func TestChargerRecoversFromALeaseThatEndedBeforeItsStoredHold(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 40, "a", "b")
	d := f.devices["a"]
	// Both cuts have one anchor, and only the first is acknowledged.
	f.dropsConfirmations = true
	f.putCap("utility", 36)
	f.run(5 * stepDuration)
	d.dropsUplink, d.dropsDownlink = true, true
	f.putCap("utility", 30)
	f.run(stepDuration)
	f.dropsConfirmations = false
	f.run(6 * time.Second)
	f.stallDuration = 30 * time.Second
	d.dropsUplink, d.dropsDownlink = false, false
	f.run(7 * time.Second)
	f.requireLimits(15, 15)
}

// The lease of a ends before the cap starts, so it has no step. The owner's clock misses that end.
func TestOwnerWhoseClockHasStalledRevivesNoLeaseUnderASecuredCap(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
	f.putRule(&wire.Rule{
		Id: "night", Tier: "utility", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(12)), StartUnixMicros: new(int64(f.readStoreClock().Add(time.Minute))),
	})
	f.depot.Chargers[0].FallbackAmps = 0
	f.putTopology()
	f.run(7 * time.Second)
	f.devices["a"].dropsUplink, f.devices["b"].dropsDownlink, f.isOwnerDead = true, true, true
	f.stallDuration, f.storeClockError = time.Minute, time.Minute
	f.run(stepDuration)
	f.clearLogs()
	f.isOwnerDead = false
	f.run(time.Second)
	var grantedAmps []int32
	for _, sent := range f.deliveries {
		if sent.ChargerID == "a" && !sent.IsRepetition {
			grantedAmps = append(grantedAmps, sent.Frame.GetGrant().GetLimitAmps())
		}
	}
	require.Equal(t, []int32{0}, grantedAmps)
}

func TestLateChargerIsOfferedAFallbackOfZeroOnceItsGrantHasExpired(t *testing.T) {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 40)
	f.addCharger("a").FallbackAmps = 0
	f.takeOver()
	f.run(7 * time.Second)
	d := f.devices["a"]
	d.dropsDownlink = true
	// Each new demand is a sign of life, so the charger does not become silent.
	for index := range int32(17) {
		f.setDemand("a", 16+index)
		f.run(time.Second)
	}
	f.stallDuration, d.dropsDownlink = 30*time.Second, false
	f.run(3 * time.Second)
	f.requireLimits(32)
}

func TestChargerThatReconnectsLateInATakeoverIsRenewedAtOnce(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 40, "a")
	d := f.devices["a"]
	d.dropsDownlink = true
	f.takeOver()
	f.run(700 * time.Millisecond)
	d.dropsDownlink = false
	d.route.ConnectionID++
	f.perform(d, d.HandleConnect(f.readClock()))
	f.run(2 * stepDuration)
	require.Equal(t, []uint64{uint64(f.owner.GetEpoch()), 1}, []uint64{d.GetLimit().Epoch, d.GetLimit().Sequence})
}

// This one is from a rolling restart. See journal/chaos.md.
func TestDisconnectDuringTakeoverCausesNoCut(t *testing.T) {
	for _, reconnects := range []bool{true, false} {
		config := reconciler.DefaultConfig
		f := newFixture(t, config, 40, "a", "b")
		moved := f.devices["a"]
		moved.dropsDownlink = true
		f.takeOver()
		f.owner.HandleDetach(moved.handle, moved.route)
		f.clearLogs()
		f.run(config.Delivery.AcknowledgementTimeout / 2)
		f.requireLimits(20, 20)

		if reconnects {
			moved.dropsDownlink = false
			f.perform(moved, moved.HandleConnect(f.readClock()))
		}
		f.run(5 * config.Delivery.AcknowledgementTimeout)
		require.Equal(t, []int32{20}, f.devices["b"].limits)
	}
}

func TestNewOwnerDoesNotReportAnUnknownFallbackAsZero(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 40, "a", "b")
	f.devices["a"].dropsDownlink, f.devices["a"].dropsUplink = true, true
	f.takeOver()
	f.run(time.Second)
	require.EqualValues(t, 6, f.getReport("a").FallbackAmps)
}

func TestEndOfAnExcessDoesNotDependOnTheOwnersClock(t *testing.T) {
	const trueDuration = 900 * time.Millisecond
	for name, elapsed := range map[string]time.Duration{"slow": trueDuration / 100 * 99, "stalled": 0} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, reconciler.DefaultConfig, 32, "a")
			f.devices["a"].dropsDownlink = true
			f.putCap("safety", 10)
			f.run(100 * time.Millisecond)

			f.now, f.sharedClockError = f.now.Add(elapsed), trueDuration-elapsed
			trueEnd := f.readStoreClock()
			f.devices["a"].dropsDownlink = false
			f.deliver(f.devices["a"], f.deliveries[len(f.deliveries)-1].Frame)
			f.owner.Step(f.now)
			f.run(2 * caphistory.HeartbeatPeriod)
			intervals := f.readHistory("cap")
			require.Len(t, intervals, 2)
			require.EqualValues(t, 22, intervals[0].Excess.GetExcessAmps())
			require.GreaterOrEqual(t, intervals[0].End, int64(trueEnd))
		})
	}
}

func TestSmallerExcessAfterAGapDoesNotOverlapItsEarlierPart(t *testing.T) {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 32)
	f.addCharger("a")
	f.takeOver()
	f.setDemand("a", 32)
	f.run(2 * time.Second)
	f.devices["a"].dropsDownlink = true
	saveCap := func(amps int32) {
		f.putRule(&wire.Rule{Id: "cap", Tier: "safety", Scope: &wire.Scope{Depot: "north"}, MaxAmps: &amps})
	}
	saveCap(10)
	f.run(caphistory.MinLastingExcess)

	f.now = f.now.Add(2 * caphistory.MaxConfirmationInterval)
	f.owner.HandleConfirmation(f.now, f.now, f.takeClockReading(), 0)
	f.now = f.now.Add(100 * time.Millisecond)
	expectedStart := f.readStoreClock()
	saveCap(20)
	f.owner.Step(f.now)
	f.run(2 * caphistory.HeartbeatPeriod)
	intervals := f.readHistory("cap")
	require.Len(t, intervals, 3)
	require.NotNil(t, intervals[0].Gap)
	require.EqualValues(t, 22, intervals[1].Excess.GetExcessAmps())
	require.EqualValues(t, 12, intervals[2].Excess.GetExcessAmps())
	require.EqualValues(t, expectedStart, intervals[2].Start)
}

func TestScheduledBudgetAboveAPendingRatingHoldsTheExposure(t *testing.T) {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 32)
	f.addCharger("a")
	f.takeOver()
	f.setDemand("a", 32)
	f.run(2 * time.Second)
	f.devices["a"].dropsDownlink = true
	f.depot.Circuits[0].RatingAmps = 16
	f.putTopology()
	f.putRule(&wire.Rule{
		Id: "feeder", Tier: "utility", Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(18)),
		StartUnixMicros: new(int64(f.readStoreClock().Add(5 * time.Second))),
	})
	f.run(time.Second)
	require.Len(t, f.budgetReport.GetUsages(), 1)
	require.EqualValues(t, 32, f.budgetReport.Usages[0].HeldAmps)
}

func TestExcessThatIsFoundWithoutConfirmationsStartsAtTheLatestOne(t *testing.T) {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 32)
	f.addCharger("a")
	f.takeOver()
	f.setDemand("a", 32)
	f.run(2 * time.Second)
	expectedStart := f.readStoreClock()
	f.dropsConfirmations = true
	f.run(2 * caphistory.MaxConfirmationInterval)
	f.putRule(&wire.Rule{Id: "cap", Tier: "safety", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(10))})
	f.run(100 * time.Millisecond)

	f.dropsConfirmations = false
	for range 2 * caphistory.HeartbeatPeriod / stepDuration {
		if f.advance(stepDuration); len(f.capReport.GetEndedExcesses()) > 0 {
			break
		}
	}
	require.Len(t, f.capReport.GetEndedExcesses(), 1)
	require.EqualValues(t, expectedStart, f.capReport.EndedExcesses[0].Start)
}

func TestExcessKeepsNamingAChargerThatWasUnreachable(t *testing.T) {
	f := newFallbackFreeFixture(t, 128, 0, 32, 32, 32, 7)
	f.devices["a"].dropsDownlink, f.devices["b"].dropsDownlink, f.devices["d"].dropsDownlink = true, true, true
	// The cut of c starts a second record, which the cut of d is too early and too small to split.
	f.putCap("safety", 10)
	f.run(10 * time.Second)
	f.devices["d"].dropsDownlink = false
	f.run(8 * time.Second)
	intervals := f.readHistory("cap")
	excess := intervals[len(intervals)-1].Excess
	require.EqualValues(t, 61, excess.GetExcessAmps())
	reasons := map[string]string{}
	for _, charger := range excess.Chargers {
		reasons[charger.Id] = charger.Reason
	}
	require.Equal(t, map[string]string{"a": "unreachable", "b": "unreachable", "d": "unreachable"}, reasons)
}

func TestSecuredCapSurvivesASlowConfirmationWhileAVehicleSettles(t *testing.T) {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 32)
	f.addCharger("a").SettleSeconds = 10
	f.takeOver()
	f.setDemand("a", 32)
	f.run(2 * time.Second)
	scheduleCap := func(id string, amps int32, delay time.Duration) *wire.Rule {
		return f.putRule(&wire.Rule{Id: id, Tier: "utility", Scope: &wire.Scope{Depot: "north"}, MaxAmps: &amps, StartUnixMicros: new(int64(f.readStoreClock().Add(delay)))})
	}
	later := scheduleCap("later", 12, 36*time.Second)
	f.run(12 * time.Second)
	require.True(t, f.owner.Snapshot(f.now).GetEnforcement(later).Secured)

	// The vehicle settles 100 ms before the earlier start, and the write of that step ceiling is lost.
	scheduleCap("earlier", 10, 10*time.Second+120*time.Millisecond)
	f.run(stepDuration)
	f.dropsWrites = true
	f.run(300 * time.Millisecond)
	f.dropsConfirmations = true
	requestedAt := f.now
	f.run(500 * time.Millisecond)
	f.owner.HandleConfirmation(f.now, requestedAt, f.takeClockReading(), 0)
	f.dropsWrites = false
	f.run(2 * time.Second)
	require.True(t, f.owner.Snapshot(f.now).GetEnforcement(later).Secured)
}

func TestStepFromASlowConfirmationIsTimedAgain(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 32, "a")
	f.dropsConfirmations = true
	requestedAt := f.now
	f.run(5 * time.Second)
	f.owner.HandleConfirmation(f.now, requestedAt, f.takeClockReading(), 0)
	f.putRule(&wire.Rule{
		Id: "night", Tier: "utility", Scope: &wire.Scope{Fleet: true}, MaxAmps: new(int32(0)),
		StartUnixMicros: new(int64(f.readStoreClock().Add(7 * time.Second))),
	})
	f.run(100 * time.Millisecond)
	f.dropsConfirmations = false
	for range 60 {
		f.run(100 * time.Millisecond)
		f.requireLimits(32)
	}
	f.run(time.Second)
	f.requireLimits(0)
}

func TestSettleTimeThatIsRaisedDuringALeaseDelaysItsRelease(t *testing.T) {
	for _, hasTakeover := range []bool{false, true} {
		f := newFixture(t, reconciler.DefaultConfig, 32, "a", "b")
		a := f.devices["a"]
		a.dropsUplink, a.dropsDownlink = true, true
		f.run(15 * time.Second)
		a.config.SettleSeconds = 20
		if f.putTopology(); hasTakeover {
			f.takeOver()
		}
		f.run(30 * time.Second)
		f.requireLimits(6, 16)
		f.run(10 * time.Second)
		f.requireLimits(6, 26)
	}
}

func TestUsageLimitFollowsARaisedMinimum(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 100, "a")
	a := f.devices["a"]
	a.changeStatus = func(status *chargerpb.Status) { status.MeasuredAmps = new(int32(1)) }
	f.run(80 * time.Second)
	f.requireLimits(6)
	a.demand.MinAmps = 10
	f.setDemand("a", 32)
	f.run(time.Second)
	f.requireLimits(10)
}

func TestTotalIsEnforcedBesideAFallbackAboveAnInheritedStep(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 100, "a", "b")
	putTotal := func(amps int32) {
		f.putRule(&wire.Rule{Id: "feeder", Tier: "utility", Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: &amps})
	}
	putTotal(64)
	f.putRule(&wire.Rule{
		Id: "stop", Tier: "utility", Scope: &wire.Scope{Charger: "a"}, MaxAmps: new(int32(0)), StartUnixMicros: new(int64(f.readStoreClock().Add(10 * time.Second))),
	})
	f.run(3 * time.Second)
	f.devices["a"].dropsUplink, f.devices["a"].dropsDownlink = true, true
	f.takeOver()
	f.run(40 * time.Second)
	putTotal(32)
	f.run(3 * time.Second)
	require.True(t, f.read(&wire.Read{Query: &wire.Read_RuleId{RuleId: "feeder"}}).Total.IsEnforced)
	f.requireLimits(0, 26)
}

func TestTakeoverGivesNoMeteredCurrentToAPausedSlowCharger(t *testing.T) {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 24)
	f.depot.Circuits[0].MaxBaseLoadAmps = 24
	f.addCharger("a").FallbackAmps = 0
	f.addCharger("b").FallbackAmps = 0
	f.devices["a"].SetApplyDelay(5 * time.Second)
	f.takeOver()
	f.setDemand("a", 32)
	f.setDemand("b", 32)
	f.run(time.Minute)
	f.saveReading("main", 14, 14, 14)
	f.run(5 * time.Second)
	f.requireLimits(0, 10)
	f.clearLogs()
	for range 5 {
		f.takeOver()
		f.run(17 * time.Second)
	}
	require.Equal(t, []int32{10}, f.devices["b"].limits)
}

func TestExplanationNamesNoCircuitThatIsNotFull(t *testing.T) {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 200)
	f.depot.Circuits = append(f.depot.Circuits, &wire.Circuit{Id: "panel", Parent: "main", RatingAmps: 100})
	f.addCharger("a").Circuit = "panel"
	f.addCharger("b")
	f.takeOver()
	f.setDemand("a", 32)
	f.setDemand("b", 32)
	rule := f.putCap("operator", 40)
	f.putRule(&wire.Rule{Id: "hot", Tier: "safety", Scope: &wire.Scope{Depot: "north", Circuit: "panel"}, MaxAmps: new(int32(30))})
	f.run(3 * time.Second)
	f.requireLimits(20, 20)
	require.Equal(t, rule.Id, f.getReport("a").Constraint.RuleId)
	require.Empty(t, f.getReport("a").Constraint.EqualRuleIds)
}

func TestCapStaysEnforcedInATakeoverJustAfterItsCut(t *testing.T) {
	for _, scope := range []*wire.Scope{{Depot: "north"}, {Charger: "a"}} {
		f := newFallbackFreeFixture(t, 64, 0, 32)
		rule := &wire.Rule{Id: "cap", Tier: "utility", Scope: scope, MaxAmps: new(int32(10))}
		f.putRule(rule)
		f.run(3 * stepDuration)
		require.True(t, f.getEnforcement(rule).Enforced)
		writeNumber := f.owner.StoreEnforcement(rule)
		require.True(t, f.owner.AwaitsWrite(writeNumber))
		f.run(stepDuration)
		require.False(t, f.owner.AwaitsWrite(writeNumber))
		require.Zero(t, f.owner.StoreEnforcement(rule), "a further query causes no write")

		f.setCutOff("a", true)
		f.takeOver()
		f.run(time.Second)
		require.True(t, f.getEnforcement(rule).Enforced)
	}
}

func TestStatusGivesNoStoredCeilingAsTheLimitOfASilentCharger(t *testing.T) {
	f := newFallbackFreeFixture(t, 20, 0, 32, 32)
	f.setCutOff("a", true)
	f.takeOver()
	f.run(3 * time.Second)
	require.EqualValues(t, 10, f.devices["a"].GetLimit().ActiveAmps)
	require.EqualValues(t, 14, f.getReport("a").LimitAmps)
	require.True(t, f.getReport("a").LimitIsUpperBound)
	require.False(t, f.getReport("b").LimitIsUpperBound)

	f.setCutOff("a", false)
	f.run(5 * time.Second)
	require.EqualValues(t, 10, f.getReport("a").LimitAmps)
	require.False(t, f.getReport("a").LimitIsUpperBound)
}
