package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/schema"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestLargeBatchOfAnEarlierSchemaKeepsTheLaterFieldOfOneRule(t *testing.T) {
	const ruleCount, wattsIndex = 3_000, 2_500
	h := newFleetHarness(t)
	first := newNumberedBatch("operator", "cap", ruleCount, newRule("operator", northScope))
	inWatts := first.GetRules().Operations[wattsIndex]
	inWatts.Rule.MaxWatts = new(int32(9_000))
	h.requireSaved(first)

	second := newNumberedBatch("operator", "cap", ruleCount, newRule("operator", northScope))
	second.ClientSchema = schema.Schema1
	omitted := h.submitWrite(second).OmittedFields
	require.Len(t, omitted, 1)
	require.True(t, omitted[0].EqualVT(&wire.OmittedField{Name: "max_watts", FirstSubject: "rule " + inWatts.Id, SubjectCount: 1, IsKept: true}), omitted[0])
}
