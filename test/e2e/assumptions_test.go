package e2e

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// putSheet sends CSV to PUT /v1/topology.
func (c *testCluster) putSheet(sheet string) (statusCode int, body string) {
	request, err := http.NewRequestWithContext(newWaitContext(c.t), http.MethodPut, c.APIURL+"/v1/topology", strings.NewReader(sheet))
	require.NoError(c.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + c.bearer}, "Content-Type": {"text/csv"}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(content)
}

func TestNoWriteErasesABaseLoadOrAcceptsALineVoltageUnlessConfirmed(t *testing.T) {
	t.Parallel()
	north, bare := newDepot("north", 50, "a"), newDepot("north", 50, "a")
	north.TimeZone, north.Circuits[0].MaxBaseLoadAmps = "Europe/Berlin", 30
	c := startUnverifiedCluster(t, north)
	c.plug("a")
	c.waitForLimits(limits{"a": 20})

	const header = "depot,circuit,rating_amps,charger,max_amps"
	c.runCLI("topology apply -f", writeFile(t, "north.csv", header+"\nnorth,main,48,a,32"))
	c.waitForLimits(limits{"a": 18})
	statusCode, body := c.putSheet(header + "\nnorth,main,46,a,32")
	require.Equal(t, http.StatusOK, statusCode, body)
	c.waitForLimits(limits{"a": 16})
	exported := c.runCLI("topology export")
	assert.Regexp(t, `(?s)Europe/Berlin.*max_base_load_amps: 30.*fallback_amps: 6`, exported)

	const reasons = `time_zone of depot north changes from Europe/Berlin to UTC.*max_base_load_amps of circuit main of depot north changes from 30 to 0`
	fleet := topology.Fleet{Depots: []topology.Depot{bare}}
	assert.Regexp(t, "409.*"+reasons, c.call(http.MethodPut, "/v1/topology", fleet, nil))
	assert.Regexp(t, "409.*"+reasons, c.call(http.MethodPatch, "/v1/topology", fleet, nil))
	assert.Regexp(t, "409.*"+reasons, c.call(http.MethodPut, "/v1/depots/north", bare, nil))
	assert.Regexp(t, reasons+".*--allow-loosening", c.runRefusedCLI("topology apply --dry-run -f", writeTopology(t, bare)))
	for sheet, expected := range map[string]string{
		header + ",max_base_load_amps\nnorth,main,46,a,32,": "from 30 to 0",
		header + "\nnorth,trafo,46,a,32":                    "from 30 to 0 (it takes the place of circuit main",
		header + ",voltage\nnorth,main,46,a,32,400":         "between phases",
	} {
		statusCode, body := c.putSheet(sheet)
		assert.Equal(t, http.StatusConflict, statusCode)
		assert.Contains(t, body, expected)
	}
	assert.Equal(t, exported, c.runCLI("topology export"))

	south := writeFile(t, "south.yaml", "depots: [{id: south, voltage: 400, circuits: [{id: main, rating_amps: 63}]}]")
	for _, command := range []string{"topology validate", "topology apply --partial"} {
		assert.Contains(t, c.runRefusedCLI(command+" -f", south), "230 for 400")
		c.runCLI(command+" --allow-loosening -f", south)
	}

	require.NoError(t, c.call(http.MethodDelete, "/v1/depots/north", nil, nil))
	assert.Regexp(t, reasons, c.runRefusedCLI("topology apply --partial -f", writeTopology(t, bare)))
	c.runCLI("topology apply --partial --allow-loosening -f", writeTopology(t, bare))
	assert.NotContains(t, c.runCLI("topology export"), "max_base_load_amps")
}
