package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const settleDuration = 200 * time.Millisecond

func TestRenewalsKeepLimitsAndWriteOnlyHeartbeats(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 40, "a", "b")
	f.clearLogs()
	f.run(5 * time.Minute)
	require.Equal(t, []int32{20}, f.devices["a"].limits)
	require.Zero(t, f.writeCount)
	require.InDelta(t, 60, len(f.deliveries), 25, "about one renewal per charger in 10 s")
}

func TestALostCutKeepsItsHeadroomUntilTheLeaseEnds(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 32, "a", "b")
	f.setDemand("b", 0)
	f.run(settleDuration)
	f.requireLimits(32, 0)

	f.devices["a"].dropsDownlink = true
	f.setDemand("b", 32)
	f.run(settleDuration)
	pending := f.getReport("b").PendingIncrease
	require.Equal(t, "cuts", pending.WaitingFor)
	require.Len(t, pending.Blockers, 1)
	require.Equal(t, "a", pending.Blockers[0].ChargerId)
	require.Equal(t, int32(16), pending.Blockers[0].ExcessAmps)

	f.run(25 * time.Second)
	f.requireLimits(32, 0)
	f.run(7 * time.Second)
	f.requireLimits(6, 26)

	f.devices["a"].dropsDownlink = false
	f.run(3 * time.Second)
	f.requireLimits(16, 16)
}

// The owner offers the fallback under a fresh anchor shortly before it releases
// the expired lease. A resend in between must not put a higher limit on that anchor.
func TestADeadDownlinkHoldsCurrentForOneLeaseOnly(t *testing.T) {
	for offset := time.Duration(0); offset < 5*time.Second; offset += 100 * time.Millisecond {
		f := newFixture(t, reconciler.DefaultConfig, 40, "a", "b")
		f.setDemand("b", 0)
		f.run(settleDuration + offset)
		f.devices["a"].dropsDownlink = true
		f.setDemand("b", 32)
		f.run(32 * time.Second)
		require.EqualValues(t, 6, f.getReport("a").ExposureAmps, "offset %v", offset)
		f.requireLimits(6, 32)
	}
}

func TestReachableChargersAreCutFurtherForAnUnreachableOne(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 60, "a", "b", "c")
	f.devices["a"].dropsDownlink = true
	rule := f.putCap("safety", 36)
	f.run(2 * stepDuration)
	f.requireLimits(20, 12, 12)
	require.False(t, f.owner.Snapshot(f.now).GetEnforcement(rule).Enforced)
	f.run(settleDuration)
	f.requireLimits(20, 8, 8)
	require.True(t, f.owner.Snapshot(f.now).GetEnforcement(rule).Enforced)

	stricter := f.putCap("safety", 15)
	f.run(settleDuration)
	f.requireLimits(20, 0, 0)
	require.False(t, f.owner.Snapshot(f.now).GetEnforcement(rule).Applied, "the earlier version is replaced")
	enforcement := f.owner.Snapshot(f.now).GetEnforcement(stricter)
	require.False(t, enforcement.Enforced)
	require.Equal(t, int32(5), enforcement.ExcessAmps)
	require.Len(t, enforcement.Blockers, 1)
	require.Equal(t, "a", enforcement.Blockers[0].ChargerId)
}

func TestCutsNeedNoWriteAndIncreasesDo(t *testing.T) {
	f := newFixture(t, slacklessConfig, 40, "a", "b")
	f.dropsWrites = true
	f.setDemand("a", 10)
	f.run(time.Minute)
	f.requireLimits(10, 20)
	require.Equal(t, "store", f.getReport("b").PendingIncrease.WaitingFor)
	f.dropsWrites = false
	f.run(2 * time.Second)
	f.requireLimits(10, 30)
}

func TestAnIncreaseWithinTheSlackNeedsNoWrite(t *testing.T) {
	config := reconciler.DefaultConfig
	config.Authority.CeilingSlackAmps = 4
	f := newFixture(t, config, 40, "a", "b")
	f.run(10 * time.Second)
	f.dropsWrites = true
	f.setDemand("a", 16)
	f.run(settleDuration)
	f.requireLimits(16, 24)
	f.setDemand("a", 10)
	f.run(settleDuration)
	f.requireLimits(10, 24)
}

func TestWithoutConfirmationsLeasesRunOutAndOnlyAReportReleasesThem(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 40, "a", "b")
	silent := f.devices["a"]
	silent.HandleDisconnect(f.readClock())
	f.dropsConfirmations = true
	f.run(30 * time.Second)
	f.requireLimits(6, 6)
	f.clearLogs()
	f.run(time.Minute)
	require.Equal(t, []int32{6}, f.devices["b"].limits, "no anchor is confirmed")
	require.Equal(t, int32(20), f.getReport("a").ExposureAmps, "a successor may have renewed the lease")
	require.Equal(t, int32(6), f.getReport("b").ExposureAmps, "b reports its fallback under this owner's epoch")
	f.dropsConfirmations = false
	f.perform(silent, silent.HandleConnect(f.readClock()))
	f.run(3 * time.Second)
	f.requireLimits(20, 20)
}

func TestAReportFromALaterEpochReleasesNothing(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 40, "a", "b")
	f.dropsConfirmations = true
	f.deliver(f.devices["a"], &chargerpb.Downlink{Fence: &chargerpb.Fence{Epoch: f.state.GetRevision() + 1}})
	f.run(time.Minute)
	f.requireLimits(6, 6)
	require.Equal(t, int32(20), f.getReport("a").ExposureAmps, "the successor may grant 20 A again at any time")
}

func TestAGrantAfterAnExpiryNeedsHeadroomUnderACapLoweredDuringAnOutage(t *testing.T) {
	// Within both drift margins of a's expiry, only its report shows the expiry.
	const marginDuration = 2*charger.DriftMargin + stepDuration
	for delay := time.Duration(0); delay < 1500*time.Millisecond; delay += 30 * time.Millisecond {
		f := newFixture(t, reconciler.DefaultConfig, 40, "a", "b")
		f.run(5 * time.Second)
		for _, amps := range []int32{31, 30} { // The second grant has a newer anchor than a's.
			f.setDemand("b", amps)
			f.run(settleDuration)
		}
		f.dropsConfirmations = true
		for f.devices["a"].GetLimit().ActiveAmps == 20 {
			f.run(stepDuration)
		}
		if delay <= marginDuration {
			f.setDemand("a", 31)
		}
		f.run(delay)
		f.requireLimits(6, 20)

		f.dropsConfirmations, f.devices["b"].dropsDownlink = false, true
		f.putCap("safety", 30)
		f.run(settleDuration)
		f.requireLimits(10, 20)
	}
}

func TestATakeoverChangesNoLimit(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 50, "a", "b", "c")
	f.clearLogs()
	f.takeOver()
	f.run(time.Minute)
	f.requireLimits(17, 17, 16)
	for id, d := range f.devices {
		require.Len(t, d.limits, 1, id)
	}
}

func TestASilentChargerWithholdsOnlyItsCeilingAfterATakeover(t *testing.T) {
	// A charger is late after 1 s, and silent after 2 s more without a Status. With a working
	// uplink it repeats its first Status at shorter intervals for 5 s, as a slow charger would.
	for dropsUplink, timeout := range map[bool]time.Duration{true: 3200 * time.Millisecond, false: 7 * time.Second} {
		f := newFixture(t, slacklessConfig, 45, "a", "b", "c")
		f.devices["a"].dropsDownlink, f.devices["a"].dropsUplink = true, dropsUplink
		f.takeOver()
		f.setDemand("b", 8)
		f.run(2 * time.Second)
		f.requireLimits(15, 8, 18)
		f.run(timeout - 2*time.Second)
		f.requireLimits(15, 8, 22)
		f.run(30 * time.Second)
		f.requireLimits(6, 8, 31)
	}
}

func TestARebootedChargerStartsAtItsFallbackAndGetsItsTargetAgain(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 40, "a", "b")
	f.clearLogs()
	f.reboot("a")
	f.run(settleDuration)
	require.Equal(t, []int32{20, 6, 20}, f.devices["a"].limits)
}

func TestASafetyCapPromotesAnUnacknowledgedCut(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 32, "a")
	f.devices["a"].dropsDownlink = true
	f.clearLogs()
	for _, tier := range []string{"utility", "safety"} {
		f.putCap(tier, 10)
		f.run(stepDuration)
	}
	require.Len(t, f.deliveries, 2)
	require.Equal(t, wire.Lane_LANE_CUT, f.deliveries[0].Lane)
	require.Equal(t, wire.Lane_LANE_SAFETY, f.deliveries[1].Lane)
}

func TestResendsSlowDownWithTheRoundTrip(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 32, "a")
	d := f.devices["a"]
	d.dropsDownlink = true
	for round := range int32(40) {
		f.clearLogs()
		f.putCap("utility", 10+round%2)
		f.run(500 * time.Millisecond)
		f.perform(d, d.HandleGrant(f.readClock(), f.deliveries[0].Frame.Grant))
		if round == 0 {
			require.Greater(t, len(f.deliveries), 1)
		}
	}
	require.Len(t, f.deliveries, 1, "an answer after 500 ms has become normal")
}

func TestResendsWaitWhileManyGrantsAreUnacknowledged(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 320, "a", "b", "c", "d", "e", "f", "g", "h", "i", "j")
	for _, d := range f.devices {
		d.dropsDownlink = true
	}
	f.clearLogs()
	f.putCap("utility", 100)
	f.run(350 * time.Millisecond)
	require.Len(t, f.deliveries, 10)
	f.run(150 * time.Millisecond)
	require.Len(t, f.deliveries, 20)
}

func TestChangesBetweenStepsAreMerged(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 32, "a")
	f.clearLogs()
	for amps := int32(30); amps >= 10; amps-- {
		f.putCap("utility", amps)
	}
	f.run(settleDuration)
	require.Equal(t, []int32{32, 10}, f.devices["a"].limits)
	require.Equal(t, f.state.GetRevision(), f.devices["a"].GetLimit().RuleVersion)
}

func TestOnlyTheBoundDeviceAttaches(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 32, "a")
	f.changeStoredDepot(func(stored *wire.StoredDepot) { stored.Records[0].RetiredDeviceIds = [][]byte{[]byte("retired")} })
	f.takeOver()
	_, err := f.owner.Attach("a", []byte("replacement"))
	require.ErrorIs(t, err, authority.ErrOtherDevice)
	require.Equal(t, [][]byte{[]byte("retired")}, f.owner.GetClaim().Devices[0].RetiredDeviceIds)
	_, err = f.owner.Attach("a", []byte("retired"))
	require.ErrorIs(t, err, authority.ErrRetiredDevice)
	_, err = f.owner.Attach("z", []byte("a"))
	require.ErrorIs(t, err, reconciler.ErrUnknownCharger)
}

func TestAnAcknowledgementOfAnUnsentGrantReleasesNothing(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 32, "a")
	d := f.devices["a"]
	f.owner.HandleStatus(f.now, d.handle, d.route,
		&chargerpb.Status{BootId: 1, Clock: time.Hour.Microseconds(), Epoch: uint64(f.owner.GetEpoch()), Sequence: 1 << 40})
	f.run(stepDuration)
	require.Equal(t, int32(32), f.getReport("a").ExposureAmps)
}

func TestADrainingChargerCountsUntilItAcknowledgesZero(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 32, "a", "b")
	f.depot.Circuits[0].Id, f.depot.Chargers[0].Circuit, f.depot.Chargers = "renamed", "renamed", f.depot.Chargers[:1]
	f.devices["b"].dropsDownlink = true
	f.putTopology()
	f.takeOver()
	f.run(time.Minute)
	f.requireLimits(26, 6)
	require.Equal(t, int32(6), f.getRecord(1).FallbackCeilingAmps)

	f.devices["b"].dropsDownlink = false
	f.run(3 * time.Second)
	f.requireLimits(32, 0)
	require.Empty(t, f.takeSnapshot().Depots[0].Draining)
}

func TestASilentDrainingChargerKeepsNoMinimum(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
	f.devices["b"].dropsUplink = true
	f.run(10 * time.Second)
	f.depot.Chargers = f.depot.Chargers[:1]
	f.putTopology()
	f.run(3 * time.Second)
	f.requireLimits(32, 0)
}

// newForeignChargerFixture has the charger a, and one that drains in another depot. Both have 32 A.
func newForeignChargerFixture(t *testing.T, settleSeconds int32) *fixture {
	t.Helper()
	f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
	f.depot.Chargers = f.depot.Chargers[:1]
	f.depot.Chargers[0].SettleSeconds = settleSeconds
	f.putTopology()
	f.changeStoredDepot(func(stored *wire.StoredDepot) {
		stored.Draining[0].Charger.Id, stored.Draining[0].IsForeign = "b@south", true
		stored.Records[1].DeviceId = []byte("b@south")
	})
	foreign := f.devices["b"]
	foreign.dropsUplink, foreign.dropsDownlink = true, true
	f.devices = map[string]*device{"a": f.devices["a"], "b@south": foreign}
	f.takeOver()
	return f
}

func TestASettlingChargerCoversForAForeignOneWithoutPausingForAUtilityCap(t *testing.T) {
	f := newForeignChargerFixture(t, 10)
	f.putRule(&wire.Rule{Id: "curtail", Tier: "utility", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(32))})
	f.putCap("safety", 40)
	f.run(5 * time.Second)
	f.requireLimits(6, 32)
	f.putCap("safety", 34)
	f.run(100 * time.Millisecond)
	f.requireLimits(0, 32)
}

// Its own depot's owner may take 11 s to drain it, and this owner hears nothing of it meanwhile.
func TestAForeignChargerHasTimeToDrainBeforeAVehicleIsPaused(t *testing.T) {
	f := newForeignChargerFixture(t, 0)
	f.putCap("utility", 12)
	f.run(12 * time.Second)
	f.requireLimits(6, 32)
	f.run(5 * time.Second)
	f.requireLimits(0, 32)
}

func TestReportsNameTheConstraint(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 100, "a", "b", "c")
	f.setDemand("a", 10)
	f.setDemand("c", 0)
	f.run(settleDuration)
	require.Equal(t, "vehicle", f.getReport("a").Constraint.Kind)
	require.Equal(t, "charger", f.getReport("b").Constraint.Kind)
	require.Equal(t, "idle", f.getReport("c").Constraint.Kind)

	f.putCap("utility", 30)
	f.run(settleDuration)
	expected := &wire.Constraint{Kind: "circuit", Amps: 30, CircuitId: "main", RuleId: "cap"}
	require.True(t, expected.EqualVT(f.getReport("b").Constraint), f.getReport("b").Constraint)

	changes := f.owner.Snapshot(f.now).Preview(&wire.DepotPreview{DeletedRuleIds: []string{"cap"}}, nil)
	require.Len(t, changes, 2)
	require.True(t, changes[0].EqualVT(&wire.TargetChange{DepotId: "north", ChargerId: "b", OldTargetAmps: 20, NewTargetAmps: 32, Plugged: true}), changes[0])
	f.run(settleDuration)
	f.requireLimits(10, 20, 0)
}
