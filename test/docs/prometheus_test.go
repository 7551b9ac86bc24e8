package docs

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPrometheusScrapesEveryNodeOfTheDeploymentGuide(t *testing.T) {
	guide, err := os.ReadFile("../../docs/deployment.md")
	require.NoError(t, err)
	configuration, err := os.ReadFile("../../deploy/prometheus/prometheus.yml")
	require.NoError(t, err)
	names := regexp.MustCompile(`\b(store|controller|gateway|api)-\d\b`).FindAllString(string(guide), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		assert.Contains(t, string(configuration), name+":")
	}
}
