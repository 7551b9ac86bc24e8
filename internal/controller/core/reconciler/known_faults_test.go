package reconciler_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// This file has expected failures for rows of docs/known-faults.md.

// expectFault ends a test with knownbug.ExpectFailure. The right behaviour is that isFaulty is false.
func expectFault(t *testing.T, isFaulty bool, symptom string) {
	t.Helper()
	var failure error
	if isFaulty {
		failure = errors.New(symptom)
	}
	knownbug.ExpectFailure(t, t.Name(), symptom, failure)
}

// newFallbackFreeFixture has chargers without a fallback, of which demands lists the vehicles' maximums in the order a, b, c.
func newFallbackFreeFixture(t *testing.T, ratingAmps, maxBaseLoadAmps int32, demands ...int32) *fixture {
	f := newEmptyFixture(t, reconciler.DefaultConfig, ratingAmps)
	f.depot.Circuits[0].MaxBaseLoadAmps = maxBaseLoadAmps
	for index := range demands {
		f.addCharger(string(rune('a' + index))).FallbackAmps = 0
	}
	f.takeOver()
	for index, id := range f.listIDs() {
		f.setDemand(id, demands[index])
	}
	if maxBaseLoadAmps > 0 {
		f.saveReading("main", 0, 0, 0)
	}
	f.run(4 * time.Second)
	return f
}

func (f *fixture) setCutOff(id string, isCutOff bool) {
	f.devices[id].dropsUplink, f.devices[id].dropsDownlink = isCutOff, isCutOff
}

// hasStopped reports whether the charger has gone to 0 A from a higher limit since clearLogs.
func (f *fixture) hasStopped(id string) bool {
	return slices.Contains(f.devices[id].limits[1:], 0)
}

func (f *fixture) getEnforcement(rule *wire.Rule) *wire.Enforcement {
	return f.owner.Snapshot(f.now).GetEnforcement(rule)
}

func (f *fixture) putScheduledCap(amps int32, delay time.Duration) *wire.Rule {
	rule := &wire.Rule{Scope: &wire.Scope{Depot: "north"}, MaxAmps: &amps}
	f.scheduleRule(rule, delay)
	return rule
}

func TestOldFirmwareUndoesNoStepBeforeTheConfirmation(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.ignoreForbidsIncrease("a")
	f.deleteCapAfterUnconfirmedStep()
	expectFault(t, f.devices["a"].GetLimit().ActiveAmps > 10, "the limit rises before the confirmation")
}

// Each of these returns a fixture in which the vehicle of charger b has had room all along.
var needlessStops = map[string]func(t *testing.T) *fixture{
	"early step after a stall": func(t *testing.T) *fixture {
		f := newFallbackFreeFixture(t, 64, 0, 0, 32)
		f.scheduleCap("stop", 0, 20*time.Second)
		f.run(time.Second)
		f.setCutOff("b", true)
		f.stallDuration += 8 * time.Second
		f.putRule(&wire.Rule{Id: "other", Tier: "utility", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(20))})
		f.run(4 * time.Second)
		f.setCutOff("b", false)
		f.clearLogs()
		f.run(4 * time.Second)
		return f
	},
	"arrival at standby current just before a start": func(t *testing.T) *fixture {
		f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
		f.setDemand("b", 0)
		f.scheduleCap("night", 16, 5*time.Second)
		f.run(4 * time.Second)
		f.devices["a"].linkDelay = 600 * time.Millisecond
		f.clearLogs()
		f.setDemand("b", 32)
		f.run(3 * time.Second)
		return f
	},
	"stored bound of an unreachable charger": func(t *testing.T) *fixture {
		f := newFallbackFreeFixture(t, 64, 0, 32, 32)
		f.putCap("utility", 20)
		f.run(3 * time.Second)
		f.setCutOff("a", true)
		f.takeOver()
		f.clearLogs()
		f.putCap("utility", 16)
		f.run(5 * time.Second)
		require.EqualValues(t, 10, f.devices["a"].GetLimit().ActiveAmps)
		return f
	},
	"unreachable draining charger": func(t *testing.T) *fixture {
		f := newFallbackFreeFixture(t, 64, 0, 32, 32)
		f.depot.Circuits = append(f.depot.Circuits, &wire.Circuit{Id: "panel", Parent: "main", RatingAmps: 32})
		f.depot.Chargers[1].Circuit = "panel"
		f.putTopology()
		f.run(3 * time.Second)
		f.setCutOff("a", true)
		f.clearLogs()
		moved := f.depot.Chargers[0].CloneVT() // The device itself stays wired to main.
		moved.Circuit, f.depot.Chargers[0] = "panel", moved
		f.putTopology()
		f.run(3 * time.Second)
		return f
	},
	"stalled gateway under a pending cap": func(t *testing.T) *fixture {
		f := newFallbackFreeFixture(t, 64, 0, 32, 32)
		f.devices["a"].linkDelay = 400 * time.Millisecond
		f.clearLogs()
		f.putCap("utility", 20)
		f.run(3 * time.Second)
		return f
	},
	"unacknowledged start of firmware that declares nothing": func(t *testing.T) *fixture {
		f := newFallbackFreeFixture(t, 64, 0, 32, 0)
		f.ignoreForbidsIncrease("b")
		f.devices["a"].SetApplyDelay(5 * time.Second)
		f.setDemand("b", 32)
		f.devices["b"].dropsUplink = true
		f.run(50 * time.Millisecond)
		f.clearLogs()
		f.putCap("utility", 20)
		f.run(1500 * time.Millisecond)
		f.devices["b"].dropsUplink = false
		f.run(2 * time.Second)
		return f
	},
	"stop that was sent during an outage": func(t *testing.T) *fixture {
		f := newFallbackFreeFixture(t, 64, 0, 32, 32)
		f.setCutOff("a", true)
		f.setCutOff("b", true)
		f.putCap("utility", 0)
		f.run(3 * time.Second)
		f.putCap("utility", 20)
		f.run(3 * time.Second)
		f.setCutOff("a", false)
		f.setCutOff("b", false)
		f.devices["a"].linkDelay = 200 * time.Millisecond
		f.clearLogs()
		f.run(5 * time.Second)
		return f
	},
	"arrival just before a reading ends": func(t *testing.T) *fixture {
		f := newFixture(t, reconciler.DefaultConfig, 50, "a", "b")
		f.depot.Circuits[0].MaxBaseLoadAmps = 30
		f.putTopology()
		f.setDemand("b", 0)
		f.saveReading("main", 0, 0, 0)
		f.run(4 * time.Second)
		f.devices["a"].linkDelay = 900 * time.Millisecond
		clear(f.meterAmps)
		f.run(f.savedAt["main"].Add(8700 * time.Millisecond).Sub(f.now))
		f.clearLogs()
		f.setDemand("b", 32)
		f.run(3 * time.Second)
		return f
	},
	"safety cut of firmware that lists no steps": func(t *testing.T) *fixture {
		f := newFallbackFreeFixture(t, 60, 50, 0, 32)
		f.devices["b"].changeStatus = func(status *chargerpb.Status) { status.ListsSteps = false }
		clear(f.meterAmps)
		f.restore()
		f.run(time.Second)
		f.clearLogs()
		f.putRule(&wire.Rule{Id: "cut", Tier: "safety", Scope: &wire.Scope{Charger: "b"}, MaxAmps: new(int32(8))})
		f.run(time.Second)
		return f
	},
	"settle time beside a meter": func(t *testing.T) *fixture {
		f := newFallbackFreeFixture(t, 40, 38, 0, 32)
		f.clearLogs()
		f.depot.Chargers[1].SettleSeconds = 1
		f.putTopology()
		f.run(15 * time.Second)
		return f
	},
	"settle time that outlasts the readings": func(t *testing.T) *fixture {
		f := newSettleEditFixture(t)
		f.depot.Chargers[0].SettleSeconds = 20
		f.putTopology()
		f.run(5 * time.Second)
		return f
	},
	"takeover just after a settle time has risen": func(t *testing.T) *fixture {
		f := newSettleEditFixture(t)
		f.takeOver()
		f.run(15 * time.Second)
		return f
	},
	"new OCPP charger before its setup": func(t *testing.T) *fixture {
		f := newFallbackFreeFixture(t, 64, 0, 0, 32)
		f.putCap("safety", 32)
		f.run(time.Second)
		f.addCharger("c")
		f.setCutOff("c", true)
		f.depot.Chargers[2] = wire.EncodeDepot(&topology.Depot{Chargers: []topology.Charger{{
			ID: "c", Circuit: "main", MaxAmps: 32, Protocol: topology.ProtocolOCPP, OCPP: &topology.OCPPModel{Trust: topology.TrustLeased},
		}}}).Chargers[0]
		f.clearLogs()
		f.putTopology()
		f.run(100 * time.Millisecond)
		return f
	},
	"outage of all controllers": func(t *testing.T) *fixture {
		f := newFallbackFreeFixture(t, 64, 0, 0, 32)
		f.run(8 * time.Second)
		f.clearLogs()
		f.isOwnerDead = true
		f.run(28 * time.Second)
		f.isOwnerDead = false
		f.takeOver()
		f.run(time.Minute)
		return f
	},
}

func TestNoVehicleStopsAlthoughThereIsRoom(t *testing.T) {
	for name, run := range needlessStops {
		t.Run(name, func(t *testing.T) { expectFault(t, run(t).hasStopped("b"), "the vehicle of b stops") })
	}
}

func TestTakeoverDelaysNoCutOfASlowCharger(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.devices["a"].SetApplyDelay(5 * time.Second)
	f.putCap("utility", 20)
	f.run(100 * time.Millisecond)
	f.takeOver()
	f.clearLogs()
	f.putCap("utility", 10)
	f.run(time.Second)
	expectFault(t, !slices.Contains(f.devices["a"].limits, 10), "the cut is not commanded within 1 s")
}

func TestOldFirmwareRegainsItsFallbackBeforeADistantCap(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a")
	f.devices["a"].lacksSteps = true
	f.putCap("utility", 0)
	f.run(10 * time.Second)
	f.putScheduledCap(0, time.Hour)
	f.run(time.Minute)
	f.requireLimits(32)
	expectFault(t, f.devices["a"].GetLimit().FallbackAmps != 6, "the fallback stays lowered")
}

func TestCapStaysEnforcedInATakeoverWhileNoWriteCommits(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	rule := f.putCap("utility", 10)
	f.run(3 * stepDuration)
	require.True(t, f.getEnforcement(rule).Enforced)
	f.dropsWrites = true
	f.owner.StoreEnforcement(rule)
	f.run(time.Second)
	f.dropsWrites = false
	f.setCutOff("a", true)
	f.takeOver()
	f.run(time.Second)
	expectFault(t, !f.getEnforcement(rule).Enforced, "the cap reads blocked again")
}

func TestCapStaysEnforcedInATakeoverAsAReadingTurnsStale(t *testing.T) {
	f := newTwoMeterTotalFixture(t)
	rule := f.putCap("utility", 75)
	f.run(3 * time.Second)
	delete(f.meterAmps, "main")
	f.setCutOff("a", true)
	f.run(9 * time.Second)
	require.True(t, f.getEnforcement(rule).Enforced)
	f.takeOver()
	wasBlocked := false
	for range 100 {
		f.run(50 * time.Millisecond)
		wasBlocked = wasBlocked || !f.getEnforcement(rule).Enforced
	}
	expectFault(t, wasBlocked, "the cap reads blocked again")
}

func TestMeteredCapStaysSecuredUntilItsStart(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 40, 32)
	f.saveReading("main", 35, 35, 35)
	f.run(3 * time.Second)
	f.dropsWrites = true
	rule := f.putScheduledCap(64, 20*time.Second)
	f.run(time.Second)
	require.True(t, f.getEnforcement(rule).Secured)
	f.run(15 * time.Second)
	expectFault(t, !f.getEnforcement(rule).Secured, "the cap is no longer secured")
}

func TestChargerThatRecoversUnannouncedGetsMeteredCurrentWithinASecond(t *testing.T) {
	f := newFallbackFreeFixture(t, 60, 50, 32)
	f.jitterPercent = 0 // Renewals are as late as possible.
	f.devices["a"].changeStatus = func(status *chargerpb.Status) { status.AwaitsEcho = false }
	f.devices["a"].SetApplyDelay(2 * time.Second)
	f.run(30 * time.Second)
	for f.clearLogs(); f.getLatestGrant("a") == nil; {
		f.run(stepDuration)
	}
	f.run(3 * time.Second)
	f.requireLimits(10)
	f.devices["a"].SetApplyDelay(0)
	f.run(3 * time.Second)
	isLate := f.devices["a"].GetLimit().ActiveAmps == 10
	f.run(12 * time.Second)
	f.requireLimits(32)
	expectFault(t, isLate, "the charger keeps its worst-case share until its next renewal")
}

func TestCapCutsNoOldFirmwareBelowItsTargetDuringAnAcknowledgement(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32, 7)
	f.ignoreForbidsIncrease("b")
	f.saveCapDuringAcknowledgement()
	expectFault(t, slices.Min(f.devices["b"].limits) < 10, "b is cut below its target")
}

func TestCapThatIsSavedWhileTheOwnersClockStandsStillHasNoGap(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.setDemand("a", 10)
	for range 20 {
		f.stallDuration += 100 * time.Millisecond
		f.advance(0)
	}
	f.requireLimits(10)
	f.putCap("utility", 12)
	f.advance(0)
	require.Zero(t, f.getHighestExcess())
	expectFault(t, slices.ContainsFunc(f.readHistory("cap"), func(interval caphistory.Interval) bool {
		return interval.Gap.GetCause() == wire.CapGap_CAUSE_UNCONFIRMED_LIMITS
	}), "the history has a gap")
}

// The owner dates each confirmation by its request, so one that has taken longer moves the start earlier on the owner's clock.
func TestCapThatStartsJustAfterASettleTimeStaysSecuredAfterASlowConfirmation(t *testing.T) {
	const latency = 50 * time.Millisecond
	isWithdrawn := false
	for delay := 5 * time.Second; delay < 5500*time.Millisecond; delay += latency / 2 {
		f := newSettledFixture(t, 32)
		f.depot.Chargers[0].SettleSeconds = 5
		f.putTopology()
		f.run(time.Second)
		f.putCap("operator", 0)
		rule := f.putScheduledCap(0, delay)
		if f.run(3 * time.Second); !f.getEnforcement(rule).Secured {
			continue
		}
		f.dropsConfirmations = true
		f.run(2 * latency)
		f.owner.HandleConfirmation(f.now, f.now.Add(-latency), f.takeClockReading(), 0)
		f.advance(0)
		isWithdrawn = isWithdrawn || !f.getEnforcement(rule).Secured
	}
	expectFault(t, isWithdrawn, "the cap loses secured")
}
