package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

func TestRestoreWithoutLogsGrantsLeasesAndNamesAChargerThatItLacks(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	backup := c.takeBackup()
	c.plug("a")
	c.waitForLimits(limits{"a": 32})
	extended := newDepot("north", 64, "a", "b")
	useOCPP(extended, 1, topology.OCPPModel{Trust: topology.TrustUncontrolled})
	require.NoError(t, c.Request(t.Context(), http.MethodPut, c.APIURL+"/v1/depots/north", extended, nil))
	c.runCLI("rule set applied --tier utility --depot north --max-amps 64 --wait")

	tokenFile := c.restoreWithoutLogs(backup)

	c.waitForOutput("cluster attest --token-file "+tokenFile, `(?m)^north .* b$`)
	c.runCLI("rule set cut --tier safety --depot north --max-amps 20 --token-file", tokenFile)
	c.waitForLimits(limits{"a": 20})
	c.confirmWithRunningNodes(tokenFile, 0)
	c.runCLI("rule delete cut --loosen-safety --token-file", tokenFile)
	c.runCLI("cluster attest --all --token-file", tokenFile)
	assert.Regexp(t, `(?m)^north .* b$`, c.runCLI("cluster attest --token-file", tokenFile))
	require.NoError(t, c.checkLimits(limits{"a": 20}))
	c.runCLI("cluster attest north --token-file", tokenFile)
	c.waitForLimits(limits{"a": 32})
}
