package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// The earlier cap replaces the horizon of the secured one, whose only step ceiling is then that for after the readings.
func TestCapBehindAnEarlierLowerCapStaysSecuredWhenTheReadingEnds(t *testing.T) {
	f := newFallbackFreeFixture(t, 40, 26, 32)
	rule := f.putScheduledCap(34, 20*time.Second)
	f.run(time.Second)
	require.True(t, f.getEnforcement(rule).Secured)

	f.setCutOff("a", true)
	clear(f.meterAmps)
	f.scheduleCap("earlier", 14, 17*time.Second)
	for second := range 18 {
		f.run(time.Second)
		require.True(t, f.getEnforcement(rule).Secured, "second %d", second)
	}
	f.run(time.Second)
	f.requireLimits(8)
}

func TestCapStaysSecuredDuringAStallAfterARevertedClockJump(t *testing.T) {
	f := newSettledFixture(t, 32)
	f.depot.Chargers[0].SettleSeconds = 10
	f.putTopology()
	rule := f.putScheduledCap(2, 40*time.Second)
	f.run(2 * time.Second)
	for _, f.storeClockError = range []time.Duration{5 * time.Minute, 0} {
		f.run(300 * time.Millisecond)
	}
	require.True(t, f.getEnforcement(rule).Secured)

	for second := range 35 {
		f.stallDuration += time.Second
		f.advance(0)
		require.True(t, f.getEnforcement(rule).Secured, "second %d", second)
	}
}

func TestSampleFromBeforeAResetWithdrawsNoSecuredCap(t *testing.T) {
	f := newSettledFixture(t, 32)
	rule := f.putScheduledCap(40, 10*time.Minute)
	f.startSuspectedDraw(showMeasuredOverdraw)
	f.run(15 * time.Second)

	// Only the last Status with the overdraw is delayed.
	d := f.devices["a"]
	d.dropsDownlink, d.linkDelay = true, time.Second
	f.setDemand("a", 31)
	d.linkDelay, d.dropsUplink, d.changeStatus = 0, true, showMeasuredLimit
	f.saveWrite(&wire.Write{Change: &wire.Write_ResetChargerId{ResetChargerId: "a"}})
	f.run(500 * time.Millisecond)
	require.True(t, f.getEnforcement(rule).Secured)

	f.run(time.Second)
	isWithdrawn := !f.getEnforcement(rule).Secured
	f.setCutOff("a", false)
	f.run(10 * time.Second)
	require.True(t, f.getEnforcement(rule).Secured, "after a later sample")
	expectFault(t, isWithdrawn, "the cap is no longer secured")
}

func TestCapStaysSecuredByTheEndOfALeaseDuringAStall(t *testing.T) {
	f := newSettledFixture(t, 32)
	rule := f.putScheduledCap(10, 80*time.Second)
	f.run(2 * time.Second)
	f.setCutOff("a", true)
	f.storeClockError = 3 * time.Second // The steps are late now, but not the end of the lease.
	f.run(2 * time.Second)
	for second := range 70 {
		require.True(t, f.getEnforcement(rule).Secured, "second %d", second)
		f.stallDuration += time.Second
		f.advance(0)
	}
}
