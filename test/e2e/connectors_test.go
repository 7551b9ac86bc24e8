package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func (c *testCluster) waitForNorthStatus(isExpected func(*client.DepotStatus) bool) (status *client.DepotStatus) {
	c.t.Helper()
	waitUntil(c.t, func() (err error) {
		if status, err = client.New(c.APIURL, c.Tokens[token.RoleViewer]).GetDepotStatus(c.t.Context(), "north"); err == nil && !isExpected(status) {
			return fmt.Errorf("unexpected status: %+v", status)
		}
		return err
	})
	return status
}

func listConnectors(status *client.DepotStatus) (connectors []client.ConnectorStatus) {
	for _, charger := range status.Chargers {
		connectors = append(connectors, charger.Connectors...)
	}
	return connectors
}

func TestStatusShowsEachConnectorThroughFailures(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 100, "native", "twin")
	twin := useOCPP(depot, 1, topology.OCPPModel{Trust: topology.TrustLeased, Connectors: 2, Unit: topology.UnitWatts, Output: topology.OutputDC})
	twin.MinAmps, twin.FallbackAmps = new(int32(12)), 12
	c := startUnverifiedCluster(t, depot)
	c.runCLI("vehicle set bus-1 --depot north --tag secret-twin")
	for _, chargerID := range []string{"native", "twin"} {
		c.patchCharger(chargerID, object{"demand_max_amps": 32, "vehicle_id": "SECRET-" + chargerID, "battery_wh": 300_000, "state_of_charge_percent": 20, "energy_speedup": 100})
	}
	hasChargedAll := func(leastEnergyWh int64) func(*client.DepotStatus) bool {
		return func(status *client.DepotStatus) bool {
			for _, connector := range listConnectors(status) {
				if connector.SessionEnergyWh == nil || *connector.SessionEnergyWh < leastEnergyWh || connector.PowerWatts == nil || *connector.PowerWatts == 0 || connector.SessionStart.IsZero() {
					return false
				}
			}
			return status.PluggedCount == 3 && status.ChargingCount == 3 && len(listConnectors(status)) == 3
		}
	}
	c.waitForNorthStatus(hasChargedAll(500))
	c.waitForOutput("status north", `twin +main +charging +32 A \(17.9 kW\)`)
	c.waitForOutput("status north", `twin/2 +charging +\(not registered\) +2\d% +8.9 kW +[\d.]+ kWh`)
	c.waitForOutput("status north", `twin/1 +charging +bus-1 `)
	c.waitForOutput("explain native", `native/1 +charging +\(not registered\) +2\d% +22.1 kW`)
	assert.NotContains(t, c.runCLI("status north --json"), "SECRET")
	before := c.waitForNorthStatus(hasChargedAll(500))

	for _, role := range []localcluster.Role{localcluster.RoleGateway, localcluster.RoleController} {
		for _, node := range c.GetNodes(role) {
			require.NoError(t, node.Kill())
		}
	}
	for _, role := range []localcluster.Role{localcluster.RoleGateway, localcluster.RoleController} {
		for _, node := range c.GetNodes(role) {
			require.NoError(t, node.Start())
		}
	}
	after := c.waitForNorthStatus(hasChargedAll(*listConnectors(before)[1].SessionEnergyWh))
	for index, connector := range listConnectors(after) {
		assert.InDelta(t, listConnectors(before)[index].SessionStart.Unix(), connector.SessionStart.Unix(), 3)
		assert.Equal(t, listConnectors(before)[index].Vehicle, connector.Vehicle)
		assert.Equal(t, connector.Vehicle == "", connector.HasUnknownTag)
	}

	for _, chargerID := range []string{"native", "twin"} {
		c.patchCharger(chargerID, object{"connector_fault": "GroundFailure"})
		c.waitForOutput("status north", `(?s)north +faulty.*`+chargerID+` +main +faulty.*`+chargerID+`/1 +faulted .*GroundFailure`)
		c.patchCharger(chargerID, object{"connector_fault": "", "demand_max_amps": 0})
	}
	c.waitForNorthStatus(func(status *client.DepotStatus) bool {
		return status.Condition == client.ConditionOK && status.PluggedCount == 0
	})
}

func TestChargerWithAnOCPPIdentityWorksEverywhere(t *testing.T) {
	t.Parallel()
	const chargerID = "RDAM 1=2|3@x"
	depot := newDepot("north", 100, chargerID)
	useOCPP(depot, 0, leased)
	c := startUnverifiedCluster(t, depot)
	c.patchCharger(chargerID, object{"demand_max_amps": 32})
	c.runCLI("rule set cap --tier operator --max-amps 10 --wait --charger", chargerID)
	assert.Contains(t, c.runCLI("explain", chargerID), chargerID+" has a limit of")
	date := time.Now().AddDate(0, 0, 2).Format(time.DateOnly)
	c.runCLI("departure apply --depot north -f", writeSheet(t, "charger,departure,energy_kwh\n%s,%s 06:00,50\n", chargerID, date))
	assert.Contains(t, c.runCLI("departure list --charger", chargerID), "RDAM_1_2_3_x")
	c.waitForNorthStatus(func(status *client.DepotStatus) bool { return status.Chargers[0].LimitAmps == 10 })
}
