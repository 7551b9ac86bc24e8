package reconciler_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

func (f *fixture) scheduleCap(id string, amps int32, delay time.Duration) {
	f.putRule(&wire.Rule{Id: id, Tier: "utility", Scope: &wire.Scope{Depot: "north"}, MaxAmps: &amps, StartUnixMicros: new(int64(f.readStoreClock().Add(delay)))})
}

func TestLongSettleTimeStepsToTheTargetAndNotTheFallback(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
	f.depot.Chargers[0].SettleSeconds = 60
	f.putTopology()
	f.scheduleCap("mild", 60, 2*time.Minute)
	f.clearLogs()
	f.run(130 * time.Second)
	require.Equal(t, []int32{32, 30}, f.devices["a"].limits)
}

func TestRampOfCapsBesideAMeterAndAnOCPPChargerOnlyStepsDown(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "station")
	f.depot.Chargers[0].MaxAmps, f.depot.Chargers[0].HardwareMaxAmps, f.depot.Circuits[0].MaxBaseLoadAmps = 16, 16, 30
	f.devices["station"].demand.MaxAmps = 0
	native := f.addCharger("a")
	native.MaxAmps, native.FallbackAmps = 150, 0
	f.putTopology()
	f.setDemand("a", 150)
	f.saveReading("main", 10, 10, 10)
	for index := range 15 {
		f.scheduleCap(fmt.Sprint("ramp-", index), int32(160-5*index), time.Duration(130+10*index)*time.Second)
	}
	f.run(5 * time.Second)
	f.clearLogs()
	f.run(270 * time.Second)
	require.GreaterOrEqual(t, slices.Min(f.devices["a"].limits), int32(40), f.devices["a"].limits)
}

func TestStepOfAnAcknowledgedChargerFreesItsCurrentAtTheStart(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustAcknowledged, LeaseSeconds: 600, ReplyTimeoutSeconds: 5}, "a", "b")
	f.devices["b"].demand.MaxAmps = 64
	f.putCap("operator", 80)
	f.runStations(time.Minute)
	// No renewal may fall between the step and the start.
	f.putRule(&wire.Rule{Id: "later", Tier: "utility", Scope: &wire.Scope{Charger: "a"}, MaxAmps: new(int32(16)), StartUnixMicros: new(int64(f.readStoreClock().Add(40 * time.Second)))})
	f.runStations(39 * time.Second)
	require.EqualValues(t, 40, f.getLatestGrant("b").LimitAmps)
	f.runStations(2 * time.Second)
	require.EqualValues(t, 64, f.getLatestGrant("b").LimitAmps)
}

func TestStatusShowsAStepThatASettlingChargerTakesEarly(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.depot.Chargers[0].SettleSeconds = 20
	f.putTopology()
	for f.scheduleCap("night", 10, 30*time.Second); f.devices["a"].GetLimit().ActiveAmps == 32; {
		require.EqualValues(t, 32, f.getReport("a").LimitAmps)
		f.run(stepDuration)
	}
	for range 90 {
		f.run(200 * time.Millisecond)
		require.EqualValues(t, 10, f.getReport("a").LimitAmps)
		require.Nil(t, f.getReport("a").PendingIncrease)
	}
}

func TestOCPPChargerThatHasSteppedEarlyAwaitsNoIncrease(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	f.runStations(time.Minute)
	f.scheduleCap("night", 20, 3*time.Minute)
	f.runStations(170 * time.Second)
	require.EqualValues(t, 20, f.getReport("a").LimitAmps)
	require.Nil(t, f.getReport("a").PendingIncrease)
	require.Zero(t, f.owner.Summarize(f.now).WaitingCount)
	constraint := f.getReport("a").Constraint
	require.True(t, constraint.EqualVT(&wire.Constraint{Kind: "scheduled_cap", Amps: 20, RuleId: "night", RemainingMs: 10_000}), constraint)
}

func TestOCPPChargerThatHasSteppedToZeroIsNotCharging(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	f.runStations(time.Minute)
	f.scheduleCap("stop", 0, 2*time.Minute)
	f.runStations(5 * time.Second)
	require.EqualValues(t, 1, f.owner.Summarize(f.now).ChargingCount)
	f.runStations(unit.StoreTime(f.getLatestGrant("a").Steps[0].Clock).Sub(f.readStoreClock()) - 8*time.Second)
	f.run(10 * time.Second) // No Status follows the step.
	require.EqualValues(t, 64, f.getLatestGrant("a").LimitAmps)
	require.Zero(t, f.getReport("a").LimitAmps)
	require.Zero(t, f.owner.Summarize(f.now).ChargingCount)
}

func TestEarlierAndHigherCapRestartsVehiclesAfterTheirEarlySteps(t *testing.T) {
	for _, trust := range []topology.Trust{topology.TrustLeased, topology.TrustAcknowledged} {
		f := newStationFixture(t, topology.OCPPModel{Trust: trust}, "a", "b")
		f.devices["b"].demand.MaxAmps, f.depot.Chargers[0].MinPauseSeconds, f.depot.Chargers[1].MinPauseSeconds = 64, 0, 0
		f.putTopology()
		f.runStations(time.Minute)
		f.putScheduledCap(0, 2*time.Minute)
		for f.runStations(5 * time.Second); f.getLatestGrant("a").LimitAmps > 0 && f.getLatestGrant("a").Steps[0].Clock > int64(f.readStoreClock()); {
			f.runStations(time.Second)
		}
		rule := f.putScheduledCap(64, 55*time.Second)
		f.runStations(20 * time.Second)
		require.True(t, f.getEnforcement(rule).Secured, trust)
		require.EqualValues(t, 32, f.getReport("a").LimitAmps, trust)
		require.EqualValues(t, 32, f.getReport("b").LimitAmps, trust)
	}
}

func TestEarlyStepOfAnOCPPChargerBlocksNoNewCap(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	f.runStations(time.Minute)
	f.scheduleCap("night", 20, 90*time.Second)
	f.runStations(30 * time.Second)
	require.EqualValues(t, 20, f.getReport("a").LimitAmps)
	rule := f.putCap("safety", 30)
	f.runStations(time.Second)
	require.True(t, f.getEnforcement(rule).Enforced)
	require.Zero(t, f.getHighestExcess())
}
