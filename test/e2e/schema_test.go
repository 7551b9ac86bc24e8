package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

func TestCapInWattsSurvivesAnUndeclaredWriteUntilTheCLIRemovesIt(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	c.plug("a")
	c.runCLI("rule set cap --tier utility --depot north --max-amps 30 --max-watts 6900")
	c.waitForLimits(limits{"a": 10})

	var result client.WriteResult
	require.NoError(t, c.call(http.MethodPut, "/v1/rules/cap", object{"tier": "utility", "scope": object{"depot": "north"}, "max_amps": 8}, &result))
	require.Len(t, result.Notices, 1)
	assert.Contains(t, result.Notices[0], "kept the stored max_watts of rule cap")
	assert.Equal(t, new(int32(6900)), c.readRule("cap").MaxWatts)
	c.waitForLimits(limits{"a": 8})

	c.runCLI("rule set cap --tier utility --depot north --max-amps 20 --replace")
	c.waitForLimits(limits{"a": 20})
}
