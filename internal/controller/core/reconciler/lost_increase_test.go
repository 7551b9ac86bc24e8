package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loseIncreaseBeforeCap loses an increase of b from limitAmps. Then a cap of 20 A reaches b, but not a at 32 A.
func (f *fixture) loseIncreaseBeforeCap(limitAmps int32) {
	f.devices["a"].dropsDownlink, f.devices["b"].dropsDownlink = true, true
	f.setDemand("b", 32)
	f.run(50 * time.Millisecond)
	f.requireLimits(32, limitAmps)
	f.putCap("utility", 20)
	f.devices["b"].dropsDownlink = false
	f.run(stepDuration)
}

func TestNoLimitRisesUnderAPendingCapAfterALostIncrease(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32, 7)
	f.loseIncreaseBeforeCap(7)
	f.run(200 * time.Millisecond)
	require.NotContains(t, f.devices["b"].limits, int32(10))

	f.devices["a"].dropsDownlink = false
	f.run(5 * time.Second)
	f.requireLimits(10, 10)
}

func TestUnansweredIncreaseFromBelowTheTargetStopsNoVehicleUnderASafetyCap(t *testing.T) {
	for _, hasFleetScope := range []bool{false, true} {
		s := &scenario{t: t, hasFleetScope: hasFleetScope}
		for _, line := range []string{
			"fuse 32", "chargers a b", "plug a max=6", "plug b", "start", "slow a link=200ms", "plug a", "wait 450ms",
			"slow a link=20ms", "cap fault safety 16", "wait 2s",
		} {
			s.runLine(line + "\n")
		}
		require.Regexp(t, `wait 2s\s+> +0s  a=16 b=16\s+> +10ms  a=16 b=8\s+> +30ms  a=8 b=8\n$`, s.output.String())
	}
}

func TestNoVehicleStartsUnderAPendingCapAfterALostIncrease(t *testing.T) {
	// The cap changes the grant of 32 A, and leaves that of 6 A to be repeated.
	for _, demandAmps := range []int32{32, 6} {
		f := newFallbackFreeFixture(t, 64, 0, 32, 0)
		f.devices["a"].dropsDownlink, f.devices["b"].dropsDownlink = true, true
		f.setDemand("b", demandAmps)
		f.run(50 * time.Millisecond)
		f.putCap("utility", 20)
		f.devices["b"].dropsDownlink = false
		f.run(2 * time.Second)
		require.Equal(t, []int32{0}, f.devices["b"].limits, "demandAmps %d", demandAmps)

		f.devices["a"].dropsDownlink = false
		f.run(5 * time.Second)
		f.requireLimits(20-min(demandAmps, 10), min(demandAmps, 10))
	}
}

func TestLostAcknowledgementOfAStartStopsNoVehicleUnderAPendingCap(t *testing.T) {
	t.Run("declared capabilities", func(t *testing.T) { checkLostAcknowledgementOfAStart(t, false) })
	t.Run("none", func(t *testing.T) { checkLostAcknowledgementOfAStart(t, true) })
}

func checkLostAcknowledgementOfAStart(t *testing.T, declaresNothing bool) {
	f := newFallbackFreeFixture(t, 64, 0, 32, 0)
	f.devices["b"].declaresNothing = declaresNothing
	f.sendHello(f.devices["b"])
	f.devices["a"].SetApplyDelay(500 * time.Millisecond)
	f.setDemand("b", 32)
	f.devices["b"].dropsUplink = true
	f.run(50 * time.Millisecond)
	f.requireLimits(32, 32)
	f.clearLogs()
	f.putCap("utility", 20)
	f.devices["b"].dropsUplink = false
	f.run(2 * time.Second)
	require.False(t, f.hasStopped("b"))
	f.requireLimits(10, 10)
}

func TestWithheldStartUsesUpNoIncreaseInterval(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32, 0)
	f.depot.Chargers[1].MinIncreaseIntervalSeconds, f.depot.Chargers[1].MinPauseSeconds = 30, 30
	f.putTopology()
	f.run(time.Second)
	f.loseIncreaseBeforeCap(0)
	f.run(200 * time.Millisecond)
	f.requireLimits(32, 0)
	f.devices["a"].dropsDownlink = false
	f.run(2 * time.Second)
	f.requireLimits(10, 10)
}

// ignoreForbidsIncrease gives a charger firmware that declares no capability, and ignores that field.
func (f *fixture) ignoreForbidsIncrease(id string) {
	f.devices[id].ignoresForbidsIncrease = true
	f.sendHello(f.devices[id])
}

func TestOldFirmwareStartsNoVehicleUnderAPendingCapAfterALostIncrease(t *testing.T) {
	for _, demandAmps := range []int32{32, 6} {
		f := newFallbackFreeFixture(t, 64, 0, 32, 0)
		f.ignoreForbidsIncrease("b")
		f.devices["a"].dropsDownlink, f.devices["b"].dropsDownlink = true, true
		f.setDemand("b", demandAmps)
		f.run(50 * time.Millisecond)
		f.putCap("utility", 20)
		f.devices["b"].dropsDownlink = false
		f.run(2 * time.Second)
		require.Equal(t, []int32{0}, f.devices["b"].limits, "demandAmps %d", demandAmps)

		f.devices["a"].dropsDownlink = false
		f.run(5 * time.Second)
		f.requireLimits(20-min(demandAmps, 10), min(demandAmps, 10))
	}
}

func TestOldFirmwareRevivesNoExpiredLeaseUnderAPendingCap(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32, 32)
	f.depot.Chargers[0].SettleSeconds = 15
	f.putTopology()
	f.ignoreForbidsIncrease("b")
	f.run(time.Second)
	f.clearLogs()
	for f.devices["b"].dropsDownlink = true; !f.hasStopped("b"); {
		f.run(stepDuration)
	}
	f.devices["b"].dropsUplink = true // The owner does not learn of the expiry.
	f.putCap("utility", 20)
	f.devices["b"].dropsDownlink = false
	f.run(5 * time.Second)
	require.Equal(t, []int32{32, 0}, f.devices["b"].limits)
}

func TestFirmwareThatDeclaresNothingKeepsChargingUnderANewCap(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32, 32)
	f.depot.Chargers[0].SettleSeconds = 45
	f.putTopology()
	f.devices["b"].declaresNothing = true
	f.sendHello(f.devices["b"])
	f.run(time.Second)
	f.clearLogs()
	f.putCap("utility", 20)
	f.run(time.Minute)
	require.False(t, f.hasStopped("b"))
	f.requireLimits(10, 10)
}
