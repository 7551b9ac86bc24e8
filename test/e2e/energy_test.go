package e2e

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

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
	var status client.DepotStatus
	require.NoError(t, c.call(http.MethodGet, "/v1/depots/north/status", nil, &status))
	require.NoError(t, c.findNode(status.Owner).Kill())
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

func (c *testCluster) findNode(name string) *localcluster.Node {
	nodes := c.GetNodes()
	return nodes[slices.IndexFunc(nodes, func(node *localcluster.Node) bool { return node.Name == name })]
}
