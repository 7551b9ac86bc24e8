package e2e

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAlertRulesNameOnlyExportedMetrics(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newDepot("north", 63, "north-1"))
	require.NoError(t, c.WaitUntilConnected(newWaitContext(t)))
	isExported := map[string]bool{}
	for _, node := range c.GetNodes() {
		response, err := http.Get(node.MetricsURL)
		require.NoError(t, err)
		exposition, err := io.ReadAll(response.Body)
		require.NoError(t, response.Body.Close())
		require.NoError(t, err)
		for _, name := range regexp.MustCompile(`(?m)^\w+`).FindAll(exposition, -1) {
			isExported[string(name)] = true
		}
	}

	alertRules, err := os.ReadFile("../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	names := regexp.MustCompile(`ampgrant_\w+`).FindAllString(string(alertRules), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		assert.True(t, isExported[name], "no node exports %s", name)
	}
}
