package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
)

// newQuirkDepot returns 40 A for the OCPP chargers ID-1 and ID-2. The first quirkCount of them have quirks.
func newQuirkDepot(id string, quirkCount int, quirks ...ocppcharger.Quirk) topology.Depot {
	depot := removeFallbacks(newDepot(id, 40, id+"-1", id+"-2"))
	for index := range depot.Chargers {
		if index == quirkCount {
			quirks = nil
		}
		useOCPP(depot, index, topology.OCPPModel{Trust: topology.TrustAcknowledged, FirmwareVersion: ocppcharger.FormatFirmwareVersion(quirks...)})
	}
	return depot
}

func startQuirkCluster(t *testing.T, depots ...topology.Depot) *testCluster {
	c := startUnverifiedCluster(t, depots...)
	for _, depot := range depots {
		c.plug(depot.ID+"-1", depot.ID+"-2")
	}
	return c
}

// waitForDraws compares what the depot's two vehicles draw, in any order.
func (c *testCluster) waitForDraws(depotID string, lowerAmps, higherAmps int32) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		draws := []int32{*c.getCharger(depotID + "-1").DrawAmps, *c.getCharger(depotID + "-2").DrawAmps}
		if slices.Min(draws) != lowerAmps || slices.Max(draws) != higherAmps {
			return fmt.Errorf("depot %s draws %v A, expected %d and %d A", depotID, draws, lowerAmps, higherAmps)
		}
		return nil
	})
}

func (c *testCluster) restartOwnersAndGateways(whileDown func()) {
	controllers := c.GetNodes(localcluster.RoleController)
	for _, node := range controllers {
		require.NoError(c.t, node.Kill())
	}
	whileDown()
	for _, node := range c.GetNodes(localcluster.RoleGateway) {
		require.NoError(c.t, node.Kill())
		require.NoError(c.t, node.Start())
	}
	for _, node := range controllers {
		require.NoError(c.t, node.Start())
	}
}

func TestOCPPChargerGainsNoTrustByBeingForgotten(t *testing.T) {
	t.Parallel()
	meter := newQuirkDepot("meter", 1, ocppcharger.NonstandardSamples)
	meter.Chargers[0].Phases = []int{1}
	c := startQuirkCluster(t, newQuirkDepot("twin", 1, ocppcharger.ExtraConnector, ocppcharger.LacksTrigger),
		newQuirkDepot("firmware", 0), newQuirkDepot("volatile", 1, ocppcharger.VolatileProfiles), meter)
	for _, depotID := range []string{"firmware", "volatile", "meter"} {
		c.waitForDraws(depotID, 20, 20)
	}
	c.rebootCharger("volatile-1", 0)
	c.waitForOutput("explain volatile-1", "has lost its charging profiles")
	c.patchCharger("meter-1", object{"meter_period_ms": 500, "session_energy_wh": 1, "profile_fault": "ignore"})
	c.putRule("cap", newChargerCap("meter-1", 10))
	c.waitForOutput("explain meter-1", "draws more than its limit")
	time.Sleep(storedStateDelay)

	c.restartOwnersAndGateways(func() {
		c.patchCharger("firmware-1", object{"firmware_version": "2.0"})
		c.rebootCharger("firmware-1", 0)
		time.Sleep(time.Second)
	})
	for depotID, expectedReason := range map[string]string{"twin": "more than the 1 of", "firmware": `firmware "2.0"`, "volatile": "lose its profiles"} {
		c.waitForOutput("explain "+depotID+"-1", "counts as 32 A.*"+expectedReason+".*is asked to keep")
		c.waitForLimits(limits{depotID + "-2": 8})
	}
	c.runCLI("topology reset volatile-1")
	c.waitForDraws("volatile", 20, 20)
}

func TestCapsHoldAndVehiclesResumeWithNonconformingOCPPChargers(t *testing.T) {
	t.Parallel()
	depots := []topology.Depot{newQuirkDepot("none", 2, ocppcharger.AcceptsNoProfile)}
	for _, quirk := range []ocppcharger.Quirk{
		ocppcharger.SingleStackLevel, ocppcharger.LacksMaximumProfile, ocppcharger.MalformedSettings,
		ocppcharger.IgnoresScheduleCall, ocppcharger.ShortScheduleError, ocppcharger.EndsAtZero,
	} {
		depots = append(depots, newQuirkDepot(string(quirk), 2, quirk))
	}
	c := startQuirkCluster(t, depots...)
	waitForShares := func() {
		c.waitForDraws("none", 0, 32)
		for _, depot := range depots[1:] {
			c.waitForDraws(depot.ID, 20, 20)
		}
	}
	waitForShares()
	c.waitForOutput("status none", "has its sessions refused or stopped")
	c.waitForOutput("explain single_stack_level-1", "counts as 32 A, because it accepts only a single profile")
	c.waitForOutput("explain malformed_settings-1", "counts as 32 A, because .*StackLevel: Format")

	c.putRule("stop", object{"tier": "safety", "scope": object{"fleet": true}, "max_amps": 0})
	for _, depot := range depots {
		c.waitForDraws(depot.ID, 0, 0)
	}
	c.deleteRule("stop")
	waitForShares()
}

func TestOCPPChargerWithAnUnusableClockGivesUpItsShare(t *testing.T) {
	t.Parallel()
	c := startQuirkCluster(t, newQuirkDepot("north", 1, ocppcharger.StuckClock))
	c.waitForDraws("north", 20, 20)
	c.patchCharger("north-1", object{"clock_step_ms": time.Hour.Milliseconds()})
	c.waitForDraws("north", 0, 32)
	c.waitForOutput("explain north-1", "cannot be set")
}
