package state

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestDepotIsTestedOnlyAgainstRulesThatShareItsRarestLabel(t *testing.T) {
	fleetRule := &wire.Rule{Scope: &wire.Scope{Fleet: true}}
	wideRules := []*wire.Rule{fleetRule}
	for feeder := range 1000 {
		wideRules = append(wideRules, &wire.Rule{Scope: &wire.Scope{Labels: map[string]string{"country": "de", "feeder": strconv.Itoa(feeder)}}})
	}
	index := newScopeIndex(wideRules)
	for country, expected := range map[string][]*wire.Rule{"de": {fleetRule, wideRules[8]}, "fr": {fleetRule}} {
		summary := &configSummary{labels: map[string]string{"country": country, "feeder": "7"}}
		require.Len(t, index.listCandidates(summary.labels), 2)
		require.Equal(t, expected, index.listRules(summary))
	}
	require.Empty(t, index.listRules(nil))
}
