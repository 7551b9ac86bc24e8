package rules_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
)

func TestBlankReasonQuotedNumberAndTierInCapitalsGiveTheCleanRule(t *testing.T) {
	expected, err := rules.Parse([]byte(`rules: [{id: Hot, tier: safety, scope: {labels: {Region: EAST}}, max_amps: 40}]`))
	require.NoError(t, err)
	actual, err := rules.Parse([]byte("rules:\n- id: Hot\n  tier: SAFETY\n  scope: {labels: {Region: EAST}}\n  max_amps: \"40\"\n  reason:\n"))
	require.NoError(t, err)
	assert.Equal(t, expected, actual)
	assert.Equal(t, map[string]string{"Region": "EAST"}, actual.Rules[0].Scope.Labels)
}
