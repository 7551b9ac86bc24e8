package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func newSettledFixture(t *testing.T, demands ...int32) *fixture {
	f := newFallbackFreeFixture(t, 64, 0, demands...)
	f.run(time.Second)
	return f
}

func TestOnlyALateStepWithdrawsASecuredCap(t *testing.T) {
	for name, test := range map[string]struct {
		stall, jump                     time.Duration
		isRetimed, isUnsaved, isSecured bool
	}{
		"stall":                         {stall: time.Second, isSecured: true},
		"jump with a new step":          {jump: time.Second, isRetimed: true, isSecured: true},
		"jump":                          {jump: time.Second},
		"jump during a stall":           {stall: time.Second, jump: time.Second},
		"jump whose write is not saved": {jump: time.Second, isUnsaved: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSettledFixture(t, 32)
			rule := f.putScheduledCap(10, 20*time.Second)
			f.run(time.Second)
			f.setCutOff("a", !test.isRetimed)
			f.stallDuration, f.storeClockError, f.dropsWrites = test.stall, test.jump, test.isUnsaved
			f.run(3 * time.Second)
			require.Equal(t, test.isSecured, f.getEnforcement(rule).Secured)

			f.setCutOff("a", true)
			f.dropsWrites = false
			f.takeOver()
			f.run(time.Second)
			require.Equal(t, test.isSecured, f.getEnforcement(rule).Secured, "after a takeover")
		})
	}
}

func TestStallBesideACutOffChargerStopsNoNeighbour(t *testing.T) {
	f := newSettledFixture(t, 32, 32)
	f.scheduleCap("night", 16, 15*time.Second)
	f.run(2 * time.Second)
	f.setCutOff("a", true)
	f.stallDuration += 300 * time.Millisecond
	f.clearLogs()
	f.run(15 * time.Second)
	require.False(t, f.hasStopped("b"))
}

func TestTotalIsWithdrawnBeforeTheReportOfAnOverdrawOrJumpIsSaved(t *testing.T) {
	for _, isJump := range []bool{false, true} {
		f := newSettledFixture(t, 32)
		total := &wire.Rule{Id: "total", Tier: "utility", Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(10))}
		if isJump {
			f.scheduleRule(total, 20*time.Second)
		} else {
			f.putRule(total)
		}
		isHeld := func() bool { return f.getEnforcement(total).Enforced || f.getEnforcement(total).Secured }
		f.run(2 * time.Second)
		require.True(t, isHeld())

		f.dropsWrites = true
		if f.setCutOff("a", isJump); isJump {
			f.storeClockError = 5 * time.Second
		}
		f.devices["a"].changeStatus = func(status *chargerpb.Status) { status.LimitAmps = 32 }
		f.setDemand("a", 31)
		f.run(stepDuration)
		require.False(t, isHeld(), "isJump %t", isJump)

		f.dropsWrites = false
		f.run(2 * time.Second)
		require.EqualValues(t, 32, f.budgetReport.Usages[0].HeldAmps)
		require.True(t, isHeld(), "the store decides once it has the report")
	}
}

// The new owner has no reading from before the jump.
func TestScheduledCapIsNotEnforcedByAStepThatAMissedJumpHasPassed(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a")
	rule := f.putScheduledCap(10, 20*time.Second)
	f.run(time.Second)
	f.setCutOff("a", true)
	f.storeClockError = time.Minute
	f.takeOver()
	f.run(2 * time.Second)
	f.requireLimits(32)
	require.False(t, f.getEnforcement(rule).Enforced)
	f.run(20 * time.Second)
	f.requireLimits(10)
	require.True(t, f.getEnforcement(rule).Enforced)
}

// A confirmation does not say which leader has sent it.
func TestCapStaysSecuredAfterAStallDuringAnElection(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	rule := f.putScheduledCap(10, 20*time.Second)
	f.run(time.Second)
	require.True(t, f.getEnforcement(rule).Secured)
	f.setCutOff("a", true)
	f.stallDuration += time.Second
	f.owner.HandleStreamReset()
	f.run(time.Second)
	require.True(t, f.getEnforcement(rule).Secured)
}

func TestStepBackOfTheClockChangesNoReadingsAge(t *testing.T) {
	f := newFallbackFreeFixture(t, 40, 38, 0, 32)
	f.clearLogs()
	f.storeClockError = -30 * time.Second
	f.run(15 * time.Second)
	require.False(t, f.hasStopped("b"))

	// The owner's own clock misses most of the reading's duration.
	clear(f.meterAmps)
	f.storeClockError -= 5 * time.Second
	f.stallDuration += 9500 * time.Millisecond
	f.run(time.Second)
	require.True(t, f.hasStopped("b"))
}
