package caphistory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestExcessOfATotalNamesTheChargersOfTheLongestOverlap(t *testing.T) {
	newBudgetExcess := func(start, end int64, chargerID string) *wire.CapExcess {
		return &wire.CapExcess{Start: start, End: end, Chargers: []*wire.ExcessCharger{{Id: chargerID}}}
	}
	b := &timelineBuilder{now: 100, excesses: map[excessKey][]*wire.CapExcess{
		{"", "feeder"}:                        {{Start: 10, End: 50}},
		{"north", wire.GetBudgetID("feeder")}: {newBudgetExcess(1, 11, "first"), newBudgetExcess(11, 49, "longest"), newBudgetExcess(49, 0, "last")},
	}}
	require.Equal(t, "longest", b.listExcesses("north", "feeder")[0].Chargers[0].Id)
}

func TestExcessCoversALaterVersionThatWasDatedBeforeItsStart(t *testing.T) {
	excess := &wire.CapExcess{RuleId: "cap", FirstVersion: 1, Version: 2, Start: 30, End: 90, StartsWithVersion: new(true)}
	b := &timelineBuilder{now: 100, filter: &wire.CapHistoryFilter{Until: 100}, excesses: map[excessKey][]*wire.CapExcess{{"north", "cap"}: {excess}}}
	period := &wire.CapPeriod{Rule: &wire.Rule{Id: "cap"}, FirstVersion: 2, LastVersion: 2}
	b.addWindow(Interval{Start: 20, End: 90, DepotID: "north", Period: period}, 0)
	require.Len(t, b.intervals, 1)
	require.NotNil(t, b.intervals[0].Excess)
}

func TestExcessThatWasMeasuredAfterStalledCommitsDoesNotReplaceTheirGap(t *testing.T) {
	excess := &wire.CapExcess{RuleId: "cap", FirstVersion: 1, Version: 1, Start: 60, End: 90, StartsWithVersion: new(true)}
	gap := &wire.CapGap{Cause: wire.CapGap_CAUSE_NO_STORE, Start: 10, End: 62}
	b := &timelineBuilder{
		now: 100, filter: &wire.CapHistoryFilter{Until: 100},
		excesses: map[excessKey][]*wire.CapExcess{{"north", "cap"}: {excess}}, shared: map[string][]*wire.CapGap{"": {gap}},
	}
	period := &wire.CapPeriod{Rule: &wire.Rule{Id: "cap"}, FirstVersion: 1, LastVersion: 1}
	b.addWindow(Interval{Start: 20, End: 90, DepotID: "north", Period: period}, 0)
	require.Equal(t, []Interval{
		{Start: 20, End: 60, DepotID: "north", Period: period, Gap: gap},
		{Start: 60, End: 90, DepotID: "north", Period: period, Excess: excess},
	}, b.intervals)
}

func TestReportThatMayPrecedeTheCommitOfARuleIsNoEvidence(t *testing.T) {
	const start, end = 10_000_000, 20_000_000
	period := &wire.CapPeriod{Rule: &wire.Rule{Id: "cap", Version: 1}, Start: start, FirstVersion: 1, LastVersion: 1}
	getGapStart := func(observedMicros int64, excesses ...*wire.CapExcess) int64 {
		b := &timelineBuilder{
			now: end, filter: &wire.CapHistoryFilter{Until: end}, excesses: map[excessKey][]*wire.CapExcess{{"north", "cap"}: excesses},
			gaps: map[string][]*wire.CapGap{"north": {{Cause: wire.CapGap_CAUSE_NO_OWNER, Start: start + observedMicros}}},
		}
		b.addWindow(Interval{Start: start, End: end, DepotID: "north", Period: period}, 0)
		return b.intervals[len(b.intervals)-1].Start - start
	}

	require.Zero(t, getGapStart(999_999))
	require.EqualValues(t, 1_000_000, getGapStart(1_000_000))
	excess := &wire.CapExcess{FirstVersion: 1, Version: 1, Start: start + 100, End: start + 200, StartsWithVersion: new(false)}
	require.EqualValues(t, 500, getGapStart(500, excess))
}

func TestGapCoversTheLastSecondOfMergedVersions(t *testing.T) {
	const gapStart, end = 10_000_000, 20_000_000
	run := &wire.CapPeriod{Rule: &wire.Rule{Id: "cap"}, FirstVersion: 1, LastVersion: 30}
	getGapStart := func(excesses ...*wire.CapExcess) int64 {
		b := &timelineBuilder{
			now: end, filter: &wire.CapHistoryFilter{Until: end}, excesses: map[excessKey][]*wire.CapExcess{{"north", "cap"}: excesses},
			gaps: map[string][]*wire.CapGap{"north": {{Cause: wire.CapGap_CAUSE_NO_OWNER, Start: gapStart}}},
		}
		b.addWindow(Interval{End: end, DepotID: "north", Period: run}, 0)
		return b.intervals[len(b.intervals)-1].Start
	}

	require.EqualValues(t, 9_000_000, getGapStart())
	require.EqualValues(t, 9_600_000, getGapStart(&wire.CapExcess{FirstVersion: 20, Version: 20, Start: 8_000_000, End: 9_600_000}))
	require.EqualValues(t, gapStart, getGapStart(&wire.CapExcess{FirstVersion: 20, Version: 20, Start: 8_000_000, End: 11_000_000}))
}

func TestLabelChangeKeepsTheGapOfAWindowThatEndsBeforeItsActivation(t *testing.T) {
	const start, labelChange = 10_000_000, 10_500_000
	getLastGap := func(end int64) *wire.CapGap {
		rule := &wire.Rule{Id: "cap", Scope: &wire.Scope{Fleet: true}, StartUnixMicros: new(int64(start))}
		b := &timelineBuilder{
			now: 2 * start, filter: &wire.CapHistoryFilter{Until: 2 * start},
			periods: []*wire.CapPeriod{{Rule: rule, Start: 1, End: end}},
			spans:   map[string][]*wire.DepotSpan{"north": {{Start: 1, End: labelChange}, {Start: labelChange}}},
		}
		b.addSpans()
		require.Len(t, b.intervals, 2)
		return b.intervals[1].Gap
	}

	require.Equal(t, unreportedGap, getLastGap(start+999_999))
	require.Nil(t, getLastGap(start+1_000_000))
}
