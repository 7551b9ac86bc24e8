package e2e

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// waitForSessions takes the state and the energy of each session.
func (c *testCluster) waitForSessions(expected ...string) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		var list client.SessionList
		if err := c.call(http.MethodGet, "/v1/sessions", nil, &list); err != nil {
			return err
		}
		var actual []string
		for _, session := range list.Sessions {
			actual = append(actual, fmt.Sprint(session.State, " ", session.EnergyWh))
		}
		if !assert.ObjectsAreEqual(expected, actual) {
			return fmt.Errorf("expected sessions %q, actual %q", expected, actual)
		}
		return nil
	})
}

func TestTakeoverLosesAndDoublesNoEnergy(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 100, "-c1"))
	c.plug("-c1")
	c.waitForLimits(limits{"-c1": maxAmps})
	c.patchCharger("-c1", object{"session_energy_wh": 2500})
	c.patchCharger("-c1", object{"demand_max_amps": 0})
	c.waitForSessions("finished 2500")

	c.patchCharger("-c1", object{"demand_max_amps": maxAmps, "session_energy_wh": 0})
	c.waitForLimits(limits{"-c1": maxAmps})
	c.patchCharger("-c1", object{"session_energy_wh": 4000})
	require.NoError(t, c.findNorthOwner().Kill())
	c.waitForSessions("finished 2500", "running 4000")
	c.patchCharger("-c1", object{"session_energy_wh": 6000})
	c.patchCharger("-c1", object{"demand_max_amps": 0})
	c.waitForSessions("finished 2500", "finished 6000")

	var energy client.DepotEnergy
	require.NoError(t, json.Unmarshal([]byte(c.runCLI("energy north --json")), &energy))
	assert.EqualValues(t, 8500, energy.Summary.EnergyWh)
	assert.GreaterOrEqual(t, energy.Summary.PeakWatts, int64(8500*4/2))
	assert.Contains(t, c.runCLI("energy north"), "the chargers of north reported 8.5 kWh")
	assert.Contains(t, c.runCLI("energy north --csv"), "depot,start_utc,start_local,charger_watts")
	assert.Contains(t, c.runCLI("sessions --limit 1"), "2.5 kWh")
	rows, err := csv.NewReader(strings.NewReader(c.runCLI("sessions --depot north --ended --csv"))).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 3)
	assert.Equal(t, []string{"'-c1", "finished", "6000"}, []string{rows[2][2], rows[2][5], rows[2][10]})
	assert.Contains(t, c.runRefusedCLI("energy nort"), "nort")
	assert.Contains(t, c.runRefusedCLI("sessions --from -1h --until -2h"), "must be before until")
}

func TestOCPPSessionOutlastsTheGatewayThatReceivedItsStop(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 100, "van")
	useOCPP(depot, 0, leased)
	c := startUnverifiedCluster(t, depot)
	gateways, controllers := c.GetNodes(localcluster.RoleGateway), c.GetNodes(localcluster.RoleController)
	killNodes := func(nodes []*localcluster.Node) {
		for _, node := range nodes {
			require.NoError(t, node.Kill())
		}
	}
	startNodes := func(nodes []*localcluster.Node) {
		for _, node := range nodes {
			require.NoError(t, node.Start())
		}
	}
	c.plug("van")
	c.waitForLimits(limits{"van": maxAmps})
	c.waitForSessions("running 0")

	// Without a controller, the gateway can report nothing before it is killed.
	killNodes(controllers)
	for _, change := range []object{{"session_energy_wh": 9000}, {"demand_max_amps": 0}} {
		c.patchCharger("van", change)
		time.Sleep(500 * time.Millisecond)
	}
	killNodes(gateways)
	startNodes(slices.Concat(gateways, controllers))
	c.waitForSessions("finished 9000")
}

func (c *testCluster) findNorthOwner() *localcluster.Node {
	var status client.DepotStatus
	require.NoError(c.t, c.call(http.MethodGet, "/v1/depots/north/status", nil, &status))
	nodes := c.GetNodes()
	return nodes[slices.IndexFunc(nodes, func(node *localcluster.Node) bool { return node.Name == status.Owner })]
}

func TestSessionHasItsVehicleAndCostAndItsRiskIsAnEvent(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 100, "c1"))
	receiver := &eventReceiver{t: t}
	webhook := httptest.NewServer(receiver)
	defer webhook.Close()
	defer c.startWebhookRelay(webhook.URL, filepath.Join(t.TempDir(), "cursor"))()
	c.runCLI("tariff set north --currency EUR --price 0.25")
	c.runCLI("vehicle set van-1 --depot north --tag 04A2B3C4")
	c.patchCharger("c1", object{"demand_max_amps": maxAmps, "vehicle_id": "04A2B3C4", "battery_wh": 600_000, "state_of_charge_percent": 10, "energy_speedup": 100})
	waitUntil(t, func() error {
		if energyWh := sumNodeMetric(t, c.findNorthOwner(), "ampgrant_controller_depot_energy_watthours_total"); energyWh == 0 {
			return errors.New("the owner has metered no energy")
		}
		return nil
	})
	c.runCLI("departure set early --vehicle van-1 --energy 500kWh --time", time.Now().Add(time.Hour).Format(time.RFC3339))
	receiver.waitForEvents("vehicle.at_risk c1 time")
	c.patchCharger("c1", object{"demand_max_amps": 0})

	var list client.SessionList
	waitUntil(t, func() error {
		if err := c.call(http.MethodGet, "/v1/sessions?vehicle=van-1&ended=true", nil, &list); err != nil || len(list.Sessions) != 1 {
			return cmp.Or(err, fmt.Errorf("expected one session, actual %+v", list.Sessions))
		}
		return nil
	})
	session := list.Sessions[0]
	require.NotNil(t, session.Cost)
	assert.InDelta(t, float64(session.EnergyWh)/1000*0.25, *session.Cost, 1e-4)
	assert.Equal(t, []any{client.SessionFinished, "EUR"}, []any{session.State, session.Currency})
	receiver.waitForEvents("vehicle.at_risk  not_plugged")
	c.runCLI("departure delete early")
	receiver.waitForEvents("vehicle.risk_ended  not_plugged")
}
