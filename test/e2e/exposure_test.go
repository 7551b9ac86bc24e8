package e2e

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// newDepotWithBaseLoad leaves the chargers 24 A without a reading, and gives them no fallbacks.
func newDepotWithBaseLoad(chargerIDs ...string) topology.Depot {
	depot := removeFallbacks(newDepot("north", 64, chargerIDs...))
	depot.Circuits[0].MaxBaseLoadAmps, depot.Circuits[0].MaxOverloadPercent = 40, new(int32(100))
	return depot
}

func (c *testCluster) sendReading(ctx context.Context, amps int) error {
	return c.Request(ctx, http.MethodPut, c.APIURL+"/v1/depots/north/circuits/main/base-load", object{"amps": []int{amps, amps, amps}}, nil)
}

// startMeter sends a reading once a second, and ignores failures as a meter does. No history has
// these readings, so the verifier cannot judge the cluster.
func (c *testCluster) startMeter(amps int) (stopMeter func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ctx.Err() == nil {
			_ = c.sendReading(ctx, amps)
			_ = wait.Sleep(ctx, time.Second)
		}
	}()
	stopMeter = func() {
		cancel()
		<-done
	}
	c.t.Cleanup(stopMeter)
	return stopMeter
}

// requireCharging fails if any of the chargers is at 0 A within duration.
func (c *testCluster) requireCharging(duration time.Duration, chargerIDs ...string) {
	c.t.Helper()
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		for _, id := range chargerIDs {
			require.Positive(c.t, c.getCharger(id).ActiveAmps, id)
		}
	}
}

func TestSecuredCapOutlastsALowerRatingAndAnEarlierCap(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newDepot("north", 64, "a", "b", "idle"))
	c.plug("a", "b")
	c.waitForLimits(limits{"a": 32, "b": 32})
	start := time.Now().Add(12 * time.Second)
	c.putRule("cap", newScheduledCap(18, start))
	isSecured := func(status client.RuleStatus) bool {
		return status.Status == client.RuleEnforced || status.Secured != nil && *status.Secured
	}
	c.waitForCapStatus(isSecured)

	c.setLinkLoss("a", 1)
	c.patchCharger("b", object{"uplink_loss": 1})
	c.applyTopology(newDepot("north", 18, "a", "b", "idle"))
	c.putRule("earlier", newScheduledCap(12, start.Add(-2*time.Second)))
	c.waitForCapStatus(isSecured)
	time.Sleep(time.Until(start))
	assert.LessOrEqual(t, c.getCharger("a").ActiveAmps+c.getCharger("b").ActiveAmps+c.getCharger("idle").ActiveAmps, int32(18))
}

func TestVehicleThatArrivesWhileItsStandbyIsWithdrawnKeepsCharging(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 32, "a", "b")
	depot.Chargers[1].MinPauseSeconds = new(int32(60))
	c := startClusterWithoutStops(t, depot)
	c.waitForLimits(limits{"a": fallbackAmps, "b": fallbackAmps})
	c.patchCharger("b", object{"delay_ms": 400})
	c.plug("a")
	c.plug("b")
	c.waitForLimits(limits{"a": 16, "b": 16})
}

func TestTakeoverBesideASilentChargerAndMeterStopsNobody(t *testing.T) {
	t.Parallel()
	depot := newDepotWithBaseLoad("a", "b", "c", "silent")
	c := startUnverifiedCluster(t, depot)
	c.plug("a", "b", "c", "silent")
	stopMeter := c.startMeter(20)
	c.putRule("cap", newDepotCap("north", 64))
	c.waitForLimits(limits{"a": 11, "b": 11, "c": 11, "silent": 11})
	c.setLinkLoss("silent", 1)
	stopMeter()
	depot.Labels = map[string]string{"region": "east"}
	c.applyTopology(depot)
	c.restartNodes(0, localcluster.RoleController)
	c.requireCharging(13*time.Second, "a", "b", "c")
	c.waitForLimits(limits{"a": 6, "b": 6, "c": 6})
	c.waitForCapStatus(func(status client.RuleStatus) bool { return status.Status == client.RuleEnforced })
}

func TestCapsThatStartInAMeteredDepotStopNobody(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepotWithBaseLoad("a", "b", "c", "d", "e", "idle"))
	c.startMeter(14)
	c.waitForOutput("status north", "s old")
	c.plug("a", "b", "c", "d", "e")
	c.waitForLimits(limits{"a": 10, "e": 10})
	// e has no worst-case share. Its round trip would make a stop last long enough to be seen.
	c.patchCharger("e", object{"delay_ms": 50})
	start := time.Now().Add(4 * time.Second)
	service := newScheduledCap(0, start)
	service["scope"] = object{"charger": "idle"}
	c.putRule("service", service)
	c.putRule("cap", newScheduledCap(54, start.Add(2*time.Second)))
	c.requireCharging(time.Until(start)+3*time.Second, "a", "b", "c", "d", "e")
	c.waitForLimits(limits{"a": 8, "e": 8})
	c.waitForCapStatus(func(status client.RuleStatus) bool { return status.Status == client.RuleEnforced })
}

func TestMeteredDepotKeepsChargingInARestartAndARestore(t *testing.T) {
	// This test is not parallel, because its restore must end before the leases do.
	c := startUnverifiedCluster(t, newDepotWithBaseLoad("a", "b", "c"))
	c.plug("a", "b", "c")
	c.putRule("cap", newDepotCap("north", 64))
	c.patchCharger("c", object{"delay_ms": 150})
	stopMeter := c.startMeter(10)
	c.waitForLimits(limits{"a": 18, "b": 18, "c": 18})
	stopMeter()
	c.restartNodes(0, localcluster.RoleStore, localcluster.RoleController, localcluster.RoleGateway, localcluster.RoleAPI)
	c.requireCharging(10*time.Second, "a", "b", "c")
	c.waitForLimits(limits{"a": 8, "b": 8, "c": 8})

	backup := filepath.Join(t.TempDir(), "backup")
	c.runCLI("cluster backup", backup)
	c.recoverStores("cluster restore", backup, c.GetNodes(localcluster.RoleStore))
	c.waitForOutput("cluster status", "was restored")
	c.holdLimits(limits{"a": 8, "b": 8, "c": 8}, 4*time.Second)
	c.waitForLastInterval("cap", client.CapEnforced, time.Second)
	intervals := c.exportHistory("cap")
	restoreIndex := slices.IndexFunc(intervals, func(interval client.CapInterval) bool { return interval.GapCause == "restored" })
	require.Positive(t, restoreIndex)
	for _, interval := range intervals[restoreIndex:] {
		assert.Nil(t, interval.Excess, "the ceilings of 32 A are no evidence of an excess")
	}

	// The meter's token is from before the restore. The reading leaves 22 A, in which a minimum fits beside two
	// late chargers at 8 A. With less, an answer that takes 60 ms would get a neighbour paused for the rating.
	require.NoError(t, c.sendReading(t.Context(), 42))
	waitUntil(t, func() error {
		if sumAmps := c.getCharger("a").ActiveAmps + c.getCharger("b").ActiveAmps + c.getCharger("c").ActiveAmps; sumAmps > 22 {
			return fmt.Errorf("the limits add up to %d A, expected at most 22 A", sumAmps)
		}
		return nil
	})
	c.requireCharging(2*time.Second, "a", "b", "c")
	require.ErrorContains(t, c.sendReading(t.Context(), 10), "403")
}

func TestHighReadingOfAStoppedMeterCountsUntilItIsReset(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepotWithBaseLoad("a"))
	c.plug("a")
	require.NoError(t, c.sendReading(t.Context(), 54))
	c.waitForLimits(limits{"a": 10})
	assert.Contains(t, c.runRefusedCLI("meter reset north main"), "only that of a meter that has stopped")
	c.holdLimits(limits{"a": 10}, 11*time.Second)
	c.restartNodes(0, localcluster.RoleController)
	c.waitForOutput("status north", "counts until a new one or ampgrant meter reset")
	c.holdLimits(limits{"a": 10}, time.Second)

	output := c.runCLI("rule set cap --tier utility --depot north --max-amps 50 --wait")
	assert.Contains(t, output, "The last measured base load of 54 A on north/main exceeds the cap of 50 A")
	c.waitForOutput("rule history cap", "Up to 54 A against 50 A.*base load")
	output = c.runCLI("rule set other --tier utility --depot north --max-amps 45 --start-time +1h --wait --wait-timeout 2m")
	assert.Regexp(t, "(?s)base load of 54 A on north/main exceeds the cap of 45 A.*secured for the chargers only", output)
	for _, schedule := range []string{"--start-time +1h", ""} {
		c.deleteRule("other")
		c.runCLI("rule set other --tier utility --fleet --total-max-amps 45 " + schedule)
		c.waitForOutput("rule status other", "base load of 54 A on north/main exceeds its depot's budget")
	}
	c.deleteRule("other")
	c.runCLI("meter reset north main")
	c.waitForLastInterval("cap", client.CapEnforced, 0)
	c.deleteRule("cap")
	c.waitForLimits(limits{"a": 24})
}

func TestStatusSaysWhyEachChargerBlocksACap(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 96, "faulty", "settling", "silent")
	depot.Chargers[1].SettleSeconds = new(int32(60)) // It must outlast the commands that follow the cut.
	c := startUnverifiedCluster(t, depot)
	c.runCLI("rule set feeder --tier utility --fleet --total-max-amps 48")
	c.runCLI("rule set hot --tier safety --depot north --max-amps 48 --wait")
	c.plug("faulty", "settling", "silent")
	c.waitForOutput("explain silent", "rule hot.*These rules bind equally: feeder")
	c.putRule("night", newScheduledCap(12, time.Now().Add(time.Hour)))
	c.waitForOutput("explain silent", `6 A \(0 A after a reboot\)`)

	c.setLinkLoss("silent", 1)
	c.patchCharger("faulty", object{"measured_amps": 32})
	c.waitForOutput("explain faulty", "draws more than its limit")
	c.waitForOutput("rule status night", `not secured\.\s+DEPOT.*\s+north .*faulty`)
	for amps := range 3 {
		c.putRule("cap", newDepotCap("north", amps))
		c.waitForLastInterval("cap", client.CapExceeded, time.Second)
	}
	for _, pattern := range []string{"settling .* settling", "silent .* unreachable", "faulty .* uncontrolled"} {
		c.waitForOutput("rule status cap", pattern)
	}
	c.waitForOutput("explain settling", "it has accepted the cut")
	for _, interval := range c.exportHistory("cap") {
		assert.NotEqual(t, client.CapEnforced, interval.State)
	}
}
