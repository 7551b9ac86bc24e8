package controller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestReportOmitsOperatorRulesBeforeSafetyRules(t *testing.T) {
	report := new(wire.DepotReport)
	for index := range maxReportedRuleCount + 5 {
		report.ActiveRules = append(report.ActiveRules, &wire.Rule{Id: fmt.Sprintf("bus-%05d", index), Tier: "operator"})
	}
	report.ActiveRules = append(report.ActiveRules, &wire.Rule{Id: "hot-panel", Tier: "safety"})
	limitActiveRules(report)
	require.Len(t, report.ActiveRules, maxReportedRuleCount)
	assert.Equal(t, "hot-panel", report.ActiveRules[maxReportedRuleCount-1].Id)
	assert.EqualValues(t, 6, report.OmittedRuleCount)
}
