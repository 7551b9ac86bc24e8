package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLostCutKeepsItsHeadroomUntilTheLeaseEnds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newDepot("north", 40, "a", "b"))
	c.plug("a")
	c.waitForLimits(limits{"a": 32, "b": fallbackAmps})

	// The targets become 20 A each, but charger a never receives its cut.
	c.patchCharger("a", object{"downlink_loss": 1})
	c.plug("b")
	c.waitForLimits(limits{"a": 32, "b": 8})
	waitUntil(t, func() error {
		// The limit of a only falls, so reading it second cannot overstate the sum.
		ampsOfB := c.getCharger("b").ActiveAmps
		require.LessOrEqual(t, ampsOfB+c.getCharger("a").ActiveAmps, int32(40))
		return c.checkLimits(limits{"a": fallbackAmps, "b": 32})
	})

	c.patchCharger("a", object{"downlink_loss": 0})
	c.waitForLimits(limits{"a": 20, "b": 20})
}

func TestCutOffChargerReachesItsFallbackWithinTheLease(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newDepot("north", 64, "cut-off", "healthy"))
	c.plug("cut-off", "healthy")
	c.waitForLimits(limits{"cut-off": 32, "healthy": 32})

	c.patchCharger("cut-off", object{"uplink_loss": 1, "downlink_loss": 1})
	cutOffTime := time.Now()
	waitUntil(t, func() error {
		// Taken before the query, so that a slow query cannot fail the test.
		elapsed := time.Since(cutOffTime)
		err := c.checkLimits(limits{"cut-off": fallbackAmps})
		if err != nil {
			require.Less(t, elapsed, 30*time.Second, err)
		}
		return err
	})
	assert.NoError(t, c.checkLimits(limits{"healthy": 32}), "the healthy charger's lease is renewed")

	c.patchCharger("cut-off", object{"uplink_loss": 0, "downlink_loss": 0})
	c.waitForLimits(limits{"cut-off": 32})
}

func TestRebootedChargerStartsAtItsLastFallback(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newDepot("north", 64, "charging", "paused"))
	c.plug("charging", "paused")
	c.waitForLimits(limits{"charging": 32, "paused": 32})
	// A cut to 0 A lowers the fallback below its configured value.
	c.putRule("pause", newChargerCap("paused", 0))
	c.waitForLimits(limits{"paused": 0})

	lastFallbacks := limits{"charging": fallbackAmps, "paused": 0}
	for chargerID := range lastFallbacks {
		c.patchCharger(chargerID, object{"downlink_loss": 1})
		c.rebootCharger(chargerID, 0)
	}
	c.deleteRule("pause")
	for start := time.Now(); time.Since(start) < 2*time.Second; time.Sleep(pollInterval) {
		require.NoError(t, c.checkLimits(lastFallbacks))
	}

	for chargerID := range lastFallbacks {
		c.patchCharger(chargerID, object{"downlink_loss": 0})
	}
	c.waitForLimits(limits{"charging": 32, "paused": 32})
}

func TestOfflineChargerDoesNotStopTheOthers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newDepot("north", 60, "offline", "a", "b"))
	c.plug("offline")
	c.putRule("limit", newChargerCap("offline", 12))
	c.waitForLimits(limits{"offline": 12})
	c.patchCharger("offline", object{"uplink_loss": 1, "downlink_loss": 1})

	// Each step must complete while the offline charger still holds its lease.
	c.plug("a", "b")
	c.waitForLimits(limits{"offline": 12, "a": 24, "b": 24})
	c.putRule("cap", newDepotCap("north", 28))
	c.waitForLimits(limits{"offline": 12, "a": 8, "b": 8})
	c.deleteRule("cap")
	c.waitForLimits(limits{"offline": 12, "a": 24, "b": 24})
}
