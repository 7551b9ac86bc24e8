package controller

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestReportOmitsOperatorRulesBeforeSafetyRules(t *testing.T) {
	report := new(wire.DepotReport)
	for index := range maxReportedRuleCount + 5 {
		report.ActiveRules = append(report.ActiveRules, &wire.Rule{Id: fmt.Sprintf("bus-%05d", index), Tier: "operator", Reason: strings.Repeat("a", 1024)})
	}
	report.ActiveRules = append(report.ActiveRules, &wire.Rule{Id: "hot-panel", Tier: "safety"})
	limitActiveRules(report)
	require.Len(t, report.ActiveRules, maxReportedRuleCount)
	assert.Equal(t, "hot-panel", report.ActiveRules[maxReportedRuleCount-1].Id)
	assert.EqualValues(t, 6, report.OmittedRuleCount)
}

func TestReportHasAllOfManySmallRules(t *testing.T) {
	const ruleCount = 10 * maxReportedRuleCount
	report := new(wire.DepotReport)
	for index := range ruleCount {
		report.ActiveRules = append(report.ActiveRules, &wire.Rule{Id: fmt.Sprintf("bus-%05d", index), Tier: "operator"})
	}
	limitActiveRules(report)
	assert.Zero(t, report.OmittedRuleCount)
}

func TestStreamedReportHasAllRulesInSmallMessages(t *testing.T) {
	var expected, received []*wire.Rule
	for index := range maxReportedRuleCount + 5 {
		expected = append(expected, &wire.Rule{Id: fmt.Sprintf("bus-%05d", index), Reason: strings.Repeat("a", 1024)})
	}
	var announcedCounts []uint32

	require.NoError(t, sendInChunks(&wire.DepotReport{ActiveRules: expected}, func(message *wire.DepotReport) error {
		assert.Less(t, message.SizeVT(), 2*ruleChunkBytes)
		received, announcedCounts = append(received, message.ActiveRules...), append(announcedCounts, message.OmittedRuleCount)
		return nil
	}))

	assert.EqualValues(t, len(expected), announcedCounts[0])
	assert.True(t, slices.Equal(expected, received))
}
