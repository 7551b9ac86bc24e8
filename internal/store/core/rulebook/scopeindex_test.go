package rulebook

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
)

func TestDepotIsTestedOnlyAgainstRulesThatShareItsRarestLabel(t *testing.T) {
	fleetRule := &wire.Rule{Scope: &wire.Scope{Fleet: true}}
	wideRules := []*wire.Rule{fleetRule}
	for feeder := range 1000 {
		wideRules = append(wideRules, &wire.Rule{Scope: &wire.Scope{Labels: map[string]string{"country": "de", "feeder": strconv.Itoa(feeder)}}})
	}
	index := NewScopeIndex(wideRules)
	for country, expected := range map[string][]*wire.Rule{"de": {fleetRule, wideRules[8]}, "fr": {fleetRule}} {
		summary := &fleet.ConfigSummary{Labels: map[string]string{"country": country, "feeder": "7"}}
		require.Len(t, index.listCandidates(summary.Labels), 2)
		require.Equal(t, expected, index.ListRules(summary))
	}
	require.Empty(t, index.ListRules(nil))
}
