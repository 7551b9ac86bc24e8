package e2e

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// storedStateDelay exceeds the time until an owner has stored its ceilings and its enforced revision.
const storedStateDelay = 3 * time.Second

// startCheckedCluster is startCluster with further assertions on the verifier's report.
func startCheckedCluster(t *testing.T, checkReport func(*verify.Report), depot topology.Depot) *testCluster {
	t.Helper()
	directory := t.TempDir()
	// Cleanups run in reverse order, so this one follows the cluster's stop.
	t.Cleanup(func() {
		if report, err := verify.Check(directory, verify.Options{}); assert.NoError(t, err) && !t.Failed() {
			checkReport(report)
		}
	})
	c := startClusterWithHistory(t, directory, []topology.Depot{depot})
	var err error
	c.recorder, err = history.Create(directory, "test")
	require.NoError(t, err)
	return c
}

// startClusterWithoutStops requires that no vehicle stops.
func startClusterWithoutStops(t *testing.T, depot topology.Depot) *testCluster {
	t.Helper()
	return startCheckedCluster(t, func(report *verify.Report) { assert.Zero(t, report.StopCount, "vehicles stopped") }, depot)
}

func removeFallbacks(depot topology.Depot) topology.Depot {
	for index := range depot.Chargers {
		depot.Chargers[index].FallbackAmps = 0
	}
	return depot
}

func (c *testCluster) waitForCapStatus(isExpected func(client.RuleStatus) bool) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		var status client.RuleStatus
		if err := c.Request(c.t.Context(), http.MethodGet, c.APIURL+"/v1/rules/cap/status", nil, &status); err != nil || isExpected(status) {
			return err
		}
		return fmt.Errorf("unexpected status %+v", status)
	})
}

func isSecured(status client.RuleStatus) bool { return status.Secured != nil && *status.Secured }

func isEnforced(status client.RuleStatus) bool { return status.Status == client.RuleEnforced }

// holdLimits requires the limits at every poll for duration.
func (c *testCluster) holdLimits(expected limits, duration time.Duration) {
	c.t.Helper()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(4 * pollInterval) {
		require.NoError(c.t, c.checkLimits(expected), "after %v", time.Since(start))
	}
}

// restartNodes kills all nodes of the roles, and starts them after downtime.
func (c *testCluster) restartNodes(downtime time.Duration, roles ...localcluster.Role) {
	c.t.Helper()
	c.recordMarker(history.MarkerFaultStart)
	nodes := c.GetNodes(roles...)
	for _, node := range nodes {
		require.NoError(c.t, node.Kill())
	}
	time.Sleep(downtime)
	c.startNodes(nodes)
	c.recordMarker(history.MarkerFaultEnd)
}

// editLabels changes a label of the depot in every period until the test ends.
func (c *testCluster) editLabels(depot topology.Depot, period time.Duration) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var editor sync.WaitGroup
	editor.Go(func() {
		for count, next := 0, time.Now(); wait.Sleep(ctx, time.Until(next)) == nil; count, next = count+1, next.Add(period) {
			depot.Labels = map[string]string{"edit": fmt.Sprint(count)}
			if err := c.Request(ctx, http.MethodPut, c.APIURL+"/v1/depots/"+depot.ID, depot, nil); ctx.Err() == nil {
				assert.NoError(c.t, err)
			}
		}
	})
	c.t.Cleanup(func() {
		cancel()
		editor.Wait()
	})
}

func newScheduledCap(amps int, start time.Time) object {
	rule := newDepotCap("north", amps)
	rule["start_time"] = start
	return rule
}

func TestScheduledCapHoldsFromItsFirstInstant(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name        string
		capAmps     int
		cutOffLead  time.Duration
		injectFault func(*testCluster)
	}{
		{"cut off 4 s before", 10, 4 * time.Second, func(*testCluster) {}},
		{"fallback above the cap, through a reboot", 0, 10 * time.Second, func(c *testCluster) { c.rebootCharger("a", 0) }},
		{"through a failover", 10, 10 * time.Second, func(c *testCluster) { c.restartNodes(0, localcluster.RoleController) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := startCheckedCluster(t, func(report *verify.Report) {
				assert.Positive(t, report.Promises["P1"].Checks["scheduled_caps"].CheckedCount)
			}, newDepot("north", 64, "a"))
			c.plug("a")
			c.waitForLimits(limits{"a": maxAmps})
			start := time.Now().Add(36 * time.Second)
			c.putRule("cap", newScheduledCap(test.capAmps, start))
			c.waitForCapStatus(isSecured)

			c.holdLimits(limits{"a": maxAmps}, time.Until(start)-test.cutOffLead)
			assert.EqualValues(t, fallbackAmps, c.getCharger("a").FallbackAmps)
			c.setLinkLoss("a", 1)
			test.injectFault(c)
			time.Sleep(time.Until(start))
			view := c.getCharger("a")
			assert.LessOrEqual(t, max(view.ActiveAmps, view.FallbackAmps), int32(test.capAmps))
			c.waitForCapStatus(isEnforced)
		})
	}
}

func TestScheduledCapNamesTheChargersThatHaveNotConfirmedIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newDepot("north", 64, "a", "b"))
	c.plug("a", "b")
	c.waitForLimits(limits{"a": maxAmps, "b": maxAmps})
	c.setLinkLoss("a", 1)
	c.putRule("cap", newScheduledCap(0, time.Now().Add(23*time.Hour)))
	c.waitForCapStatus(func(status client.RuleStatus) bool {
		return assert.ObjectsAreEqual([]client.UnsecuredDepot{{ID: "north", UnconfirmedChargers: []string{"a"}}}, status.UnsecuredDepots)
	})
	c.setLinkLoss("a", 0)
	c.waitForCapStatus(isSecured)
	assert.NoError(t, c.checkLimits(limits{"a": maxAmps, "b": maxAmps}))
}

func TestSlowChargersCharge(t *testing.T) {
	t.Parallel()
	slownesses := map[string]object{
		"a": {"apply_delay_ms": 1100}, "b": {"apply_delay_ms": 5000}, "c": {"apply_delay_ms": 11_000}, "d": {"delay_ms": 1500},
	}
	c := startCheckedCluster(t, func(report *verify.Report) {
		assert.Positive(t, report.Promises["P4"].Checks["slow_chargers"].CheckedCount)
		assert.Zero(t, report.StopCount)
	}, removeFallbacks(newDepot("north", 200, "a", "b", "c", "d")))
	for chargerID, slowness := range slownesses {
		c.patchCharger(chargerID, slowness)
		c.plug(chargerID)
	}
	expected := limits{"a": maxAmps, "b": maxAmps, "c": maxAmps, "d": maxAmps}
	c.waitForLimits(expected)
	c.holdLimits(expected, charger.LeaseDuration)
}

func TestSlowChargerStopsItsNeighbourOnlyForASafetyCap(t *testing.T) {
	t.Parallel()
	c := startCheckedCluster(t, func(report *verify.Report) { assert.Equal(t, 1, report.StopCount) }, newDepot("north", 64, "prompt", "slow"))
	c.patchCharger("slow", object{"apply_delay_ms": 5000})
	c.plug("prompt", "slow")
	for _, step := range []struct {
		tier         string
		coveringAmps int32
	}{{"utility", 6}, {"safety", 0}} {
		c.waitForLimits(limits{"prompt": maxAmps, "slow": maxAmps})
		time.Sleep(storedStateDelay)
		c.putRule(step.tier, object{"tier": step.tier, "scope": object{"depot": "north"}, "max_amps": 20})
		c.waitForLimits(limits{"prompt": step.coveringAmps, "slow": maxAmps})
		c.waitForLimits(limits{"prompt": 10, "slow": 10})
		c.deleteRule(step.tier)
	}
}

func TestTakeoverStopsNoVehicleBesideASilentCharger(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		ratingAmps int32
		newRule    func() object
	}{
		"under a rating":        {14, nil},
		"under an enforced cap": {64, func() object { return newDepotCap("north", 14) }},
		"under a scheduled cap": {64, func() object { return newScheduledCap(14, time.Now().Add(2*time.Second)) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithoutStops(t, newDepot("north", test.ratingAmps, "healthy", "silent"))
			c.plug("healthy", "silent")
			if test.newRule != nil {
				c.putRule("cap", test.newRule())
				c.waitForCapStatus(isEnforced)
			}
			c.waitForLimits(limits{"healthy": 7, "silent": 7})
			time.Sleep(storedStateDelay)
			c.setLinkLoss("silent", 1)
			c.restartNodes(0, localcluster.RoleController)
			c.holdLimits(limits{"healthy": 7}, 10*time.Second)
		})
	}
}

func TestLostStopIsTakenBackWithItsCap(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutStops(t, removeFallbacks(newDepot("north", 32, "silent")))
	c.plug("silent")
	c.waitForLimits(limits{"silent": maxAmps})
	c.setLinkLoss("silent", 1)
	c.putRule("cap", newDepotCap("north", 0))
	time.Sleep(3 * time.Second)
	c.deleteRule("cap")
	time.Sleep(time.Second)
	c.setLinkLoss("silent", 0)
	c.holdLimits(limits{"silent": maxAmps}, 5*time.Second)
}

func TestRestartOfAllServersStopsNoVehicle(t *testing.T) {
	t.Parallel()
	// Renewals are spread, so some of these leases are about to be renewed at the kill.
	depot := removeFallbacks(newDepot("north", 56, "a", "b", "c", "d", "e", "f", "g", "h"))
	c := startClusterWithoutStops(t, depot)
	expected := newEqualLimits([]topology.Depot{depot}, 7)
	for chargerID := range expected {
		c.plug(chargerID)
	}
	c.waitForLimits(expected)
	time.Sleep(9 * time.Second)
	// The processes take the rest of the 10 s to start.
	c.restartNodes(9*time.Second, localcluster.RoleStore, localcluster.RoleController, localcluster.RoleGateway, localcluster.RoleAPI)
	c.holdLimits(expected, 15*time.Second)
}

// startBesideASilentCharger leaves "waiting" at 0 A, because "silent" holds the whole circuit.
func startBesideASilentCharger(t *testing.T) (*testCluster, topology.Depot) {
	t.Helper()
	depot := removeFallbacks(newDepot("north", 32, "silent", "waiting"))
	c := startCluster(t, depot)
	c.plug("silent")
	c.waitForLimits(limits{"silent": maxAmps})
	c.setLinkLoss("silent", 1)
	c.plug("waiting")
	c.putRule("cap", newDepotCap("north", 20))
	return c, depot
}

func TestEditsDoNotKeepASilentChargersCurrentReserved(t *testing.T) {
	t.Parallel()
	c, depot := startBesideASilentCharger(t)
	c.editLabels(depot, 20*time.Second)
	c.waitForLimits(limits{"silent": 0, "waiting": 20})
	c.waitForCapStatus(isEnforced)
}

func TestTakeoversDoNotKeepASilentChargersCurrentReserved(t *testing.T) {
	t.Parallel()
	c, _ := startBesideASilentCharger(t)
	lastRestart := time.Now()
	waitUntil(t, func() error {
		if time.Since(lastRestart) > 8*time.Second {
			c.restartNodes(0, localcluster.RoleController)
			lastRestart = time.Now()
		}
		return c.checkLimits(limits{"silent": 0, "waiting": 20})
	})
}

func TestFrequentEditsExpireNoLeaseAndHoldBackNoCut(t *testing.T) {
	t.Parallel()
	depot := removeFallbacks(newDepot("north", 64, "a", "b"))
	c := startClusterWithoutStops(t, depot)
	for _, chargerID := range []string{"a", "b"} {
		// The round trip of a cellular link is longer than the time between two edits.
		c.patchCharger(chargerID, object{"delay_ms": 50, "jitter_ms": 50})
		c.plug(chargerID)
	}
	c.waitForLimits(limits{"a": maxAmps, "b": maxAmps})
	c.editLabels(depot, time.Second/39)
	c.holdLimits(limits{"a": maxAmps, "b": maxAmps}, charger.LeaseDuration)
	c.putRule("cap", newDepotCap("north", 20))
	c.waitForLimits(limits{"a": 10, "b": 10})
}

func TestLateStatusIsFollowedByAWholeLease(t *testing.T) {
	t.Parallel()
	const lateness = 28 * time.Second
	c := startCluster(t, newDepot("north", 64, "a"))
	c.plug("a")
	c.waitForLimits(limits{"a": maxAmps})
	// A new demand causes the one Status that gets through.
	c.patchCharger("a", object{"delay_ms": lateness.Milliseconds(), "downlink_loss": 1, "demand_max_amps": 30})
	c.patchCharger("a", object{"delay_ms": 0, "uplink_loss": 1})
	time.Sleep(lateness - 100*time.Millisecond)
	c.setLinkLoss("a", 0)
	c.waitForLimits(limits{"a": 30})
	// The first lease may run from the late Status, and end just before the next Status.
	time.Sleep(charger.StatusPeriod + time.Second)
	c.holdLimits(limits{"a": 30}, charger.StatusPeriod)
}

func TestChargerWithSteadyDemandIsFoundUnresponsiveWithinItsLease(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newDepot("north", 64, "a"))
	c.plug("a")
	c.waitForLimits(limits{"a": maxAmps})
	c.setLinkLoss("a", 1)
	waitUntil(t, func() error {
		var status client.ChargerStatus
		require.NoError(t, c.Request(t.Context(), http.MethodGet, c.APIURL+"/v1/chargers/a/explanation", nil, &status))
		if status.Responsive || status.Constraint.Kind != "unresponsive" {
			return fmt.Errorf("expected an unresponsive charger, actual %+v", status)
		}
		return nil
	})
	assert.True(t, c.getCharger("a").HasLease)
}

func TestVehicleMinimumAndMaximumBelowTheChargersSettings(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newDepot("north", 64, "min8", "max5"))
	c.patchCharger("min8", object{"demand_min_amps": 8, "demand_max_amps": maxAmps})
	c.plug("max5")
	c.waitForLimits(limits{"min8": maxAmps, "max5": maxAmps})
	c.patchCharger("max5", object{"demand_max_amps": 5})
	c.waitForLimits(limits{"max5": 6})
	c.waitForFallback("min8", 0)
}

func TestRestoredHistoryHasNoIncreaseBeforeTheConfirmation(t *testing.T) {
	// This test is not parallel, because its restore must end before the leases do.
	c := startCheckedCluster(t, func(report *verify.Report) {
		assert.Positive(t, report.Promises["P1"].Checks["restore_increases"].CheckedCount)
	}, newDepot("north", 64, "a", "b"))
	c.plug("a")
	c.waitForLimits(limits{"a": maxAmps, "b": fallbackAmps})
	backup := filepath.Join(t.TempDir(), "backup")
	c.runCLI("cluster backup", backup)
	tokenFile := c.recoverStores("cluster restore", backup, c.GetNodes(localcluster.RoleStore))
	c.recordMarker(history.MarkerRestore)
	c.waitForOutput("cluster status", "was restored")
	c.plug("b")
	c.holdLimits(limits{"b": fallbackAmps}, storedStateDelay)
	c.recordMarker(history.MarkerRestoreConfirmation)
	c.confirmRecovery(tokenFile)
	c.waitForLimits(limits{"a": maxAmps, "b": maxAmps})
}
