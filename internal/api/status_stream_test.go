package api

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDepotStatusOmitsRulesOnlyOnRequest(t *testing.T) {
	const ruleCount = 1_000
	f := newFixture(t)
	f.startController("controller-1").omittedRuleCount.Store(ruleCount)

	complete, err := f.admin.GetDepotStatus(t.Context(), "north")
	require.NoError(t, err)
	minimal, err := f.admin.GetMinimalDepotStatus(t.Context(), "north")
	require.NoError(t, err)

	require.Len(t, complete.ActiveRules, ruleCount)
	assert.Equal(t, "bus-999", complete.ActiveRules[ruleCount-1].ID)
	assert.Equal(t, ruleCount, minimal.OmittedRuleCount)
	minimal.ActiveRules, minimal.OmittedRuleCount = complete.ActiveRules, 0
	assert.Equal(t, minimal, complete)
}

func TestDepotStatusFailsIfItsOwnerSendsOnlySomeRules(t *testing.T) {
	f := newFixture(t)
	controller := f.startController("controller-1")
	controller.omittedRuleCount.Store(1_000)
	controller.unsentRuleCount.Store(2)

	_, err := f.admin.GetDepotStatus(t.Context(), "north")

	require.ErrorContains(t, err, "read the response: unexpected EOF")
}
