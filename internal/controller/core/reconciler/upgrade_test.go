package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// newUpgradeFixture has three chargers at 16 A on 48 A, as an owner of version 1 or 2 stores
// them: with ceilings above the grants, and without sum ceilings. Two are silent.
func newUpgradeFixture(t *testing.T) *fixture {
	f := newFixture(t, slacklessConfig, 48, "a", "b", "c")
	f.run(5 * time.Second)
	f.requireLimits(16, 16, 16)
	f.changeStoredDepot(func(stored *wire.StoredDepot) {
		stored.SumCeilings = nil
		for _, record := range stored.Records {
			record.LimitCeilingAmps = 24
		}
	})
	f.devices["b"].dropsUplink, f.devices["c"].dropsUplink = true, true
	f.clearLogs()
	return f
}

func TestAnUpgradePausesNoVehicleBesideChargersThatHaveNotReconnected(t *testing.T) {
	f := newUpgradeFixture(t)
	for range 2 {
		f.takeOver()
		f.run(4 * time.Second)
	}
	require.Equal(t, []int32{16}, f.devices["a"].limits)
}

func TestAnUpgradeReportsNoCapAsEnforcedByItsStoredTargets(t *testing.T) {
	f := newUpgradeFixture(t)
	rule := f.putCap("safety", 48)
	f.takeOver()
	f.run(4 * time.Second)
	require.False(t, f.owner.Snapshot(f.now).GetEnforcement(rule).Enforced)
	require.Equal(t, []int32{16}, f.devices["a"].limits)
}

func TestASafetyCapBelowTheStoredTargetsStillPausesVehiclesInAnUpgrade(t *testing.T) {
	for name, isSavedBeforeTakeover := range map[string]bool{"before the takeover": true, "after the takeover": false} {
		t.Run(name, func(t *testing.T) {
			f := newUpgradeFixture(t)
			if !isSavedBeforeTakeover {
				f.takeOver()
				f.run(time.Second)
			}
			f.putCap("safety", 34)
			if isSavedBeforeTakeover {
				f.takeOver()
			}
			f.run(time.Second)
			f.requireLimits(0, 16, 16)
		})
	}
}
