package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// reportLoadRise writes as north's owner, and returns the highest excess in the history of "feeder".
func (h *harness) reportLoadRise(rise *wire.LoadRise) (highestAmps int64) {
	depot := h.getDepot("north")
	rise.UtilityTotalIds = []string{"feeder"}
	h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{
		DepotId: "north", Epoch: depot.epoch, Number: depot.writeNumber + 1, LayoutRevision: depot.assignment.EditRevision,
		CapReport: &wire.CapReport{ObservedUntil: h.now.UnixMicro(), LoadRise: rise},
	}}})
	h.now = h.now.Add(time.Second)
	h.applyEntry(&wire.Entry{})
	filter := &wire.CapHistoryFilter{RuleId: "feeder"}
	result := h.readHistory("admin", filter)
	intervals, err := caphistory.BuildTimeline(filter, result.CapHistory.Records, filter.Until)
	require.NoError(h.t, err)
	for _, interval := range intervals {
		highestAmps = max(highestAmps, interval.Excess.GetTotal().GetExcess())
	}
	return highestAmps
}

func TestLateRiseAddsToWhatTheDepotsHeldAtItsTime(t *testing.T) {
	for name, test := range map[string]struct{ southBeforeAmps, southAfterAmps, peakAmps int32 }{
		"south's budget has since fallen": {30, 0, 24},
		"south's budget has since risen":  {0, 30, 34},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTotalHarness(t)
			h.settleBudgets(60, test.southBeforeAmps)
			raisedAt := h.now
			h.settleBudgets(60, test.southAfterAmps)
			require.EqualValues(t, 4, h.reportLoadRise(&wire.LoadRise{Start: raisedAt.UnixMicro(), PeakAmps: test.peakAmps, AddedAmps: 4}))
		})
	}
}

func TestCountOfATotalsBriefExcessesHasTheHighestAmountInEachUnit(t *testing.T) {
	h := newFleetHarness(t)
	var version uint64
	for range 20 {
		h.now = h.now.Add(time.Second)
		version = h.requireSaved(newRuleWrite("utility", "dispatch", newRule("utility", northScope)))
	}
	h.now = h.now.Add(time.Second)
	report := &wire.CapReport{}
	for _, total := range []*wire.TotalExcess{{Excess: 7}, {Excess: 690, IsInWatts: true}, {Excess: 3}} {
		excess := h.newExcess("dispatch", version, time.Millisecond)
		excess.ExcessAmps, excess.Total = 0, total
		report.EndedExcesses, report.EndedCount = append(report.EndedExcesses, excess), report.EndedCount+1
	}
	h.reportCaps("north", report)
	period := decodeSnapshot(t, h.state.TakeSnapshot()).OpenCapPeriods[0].Current
	require.EqualValues(t, 7, period.BriefExcessAmps)
	require.EqualValues(t, 690, period.BriefExcessWatts)
}

func TestExcessOfATotalKeepsTheDepotsOfItsHighestAmount(t *testing.T) {
	h := newTotalHarness(t)
	for _, heldAmps := range []int32{50, 40} {
		depot := h.getDepot("north")
		usage := &wire.BudgetUsage{RuleId: "feeder", Version: h.getBudget("north").Version, HeldAmps: heldAmps}
		h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{
			DepotId: "north", Epoch: depot.epoch, Number: depot.writeNumber + 1, LayoutRevision: depot.assignment.EditRevision,
			BudgetReport: &wire.BudgetReport{Demand: &wire.DepotDemand{VehicleAmps: 64}, Usages: []*wire.BudgetUsage{usage}},
		}}})
		h.now = h.now.Add(300 * time.Millisecond)
		h.applyEntry(&wire.Entry{})
	}
	excess := decodeSnapshot(t, h.state.TakeSnapshot()).OpenCapPeriods[0].TotalExcess.Total
	require.EqualValues(t, 20, excess.Excess)
	require.EqualValues(t, 50, excess.Depots[0].HeldAmps)
}

// saveTotalEvery saves the total "feeder" count times, each followed by interval, in which only depotIDs report.
func (h *harness) saveTotalEvery(interval time.Duration, count int, total *wire.Rule, depotIDs ...string) {
	for range count {
		h.requireSaved(newRuleWrite("utility", "feeder", total))
		h.observeFor(interval, depotIDs...)
	}
}

func TestExcessOfATotalThatChangesConstantlyIsNotCountedAsBrief(t *testing.T) {
	for name, earlierCount := range map[string]int{"merged versions": 20, "across the start of a run": 10} {
		t.Run(name, func(t *testing.T) {
			h := newTotalHarness(t)
			h.settleBudgets(30, 0)
			h.saveTotalEvery(500*time.Millisecond, earlierCount, newTotal(30), "north", "south")
			filter := &wire.CapHistoryFilter{RuleId: "feeder", DepotId: "north", From: h.now.UnixMicro()}

			// North goes on holding 30 A.
			h.saveTotalEvery(500*time.Millisecond, 30, newTotal(20), "north", "south")
			h.saveTotalEvery(time.Second, 1, newTotal(30), "north", "south")

			intervals, err := caphistory.BuildTimeline(filter, h.readHistory("viewer", filter).CapHistory.Records, h.now.UnixMicro())
			require.NoError(t, err)
			var exceededMicros int64
			for _, interval := range intervals {
				require.Zero(t, interval.Period.BriefExcessCount)
				if interval.Excess.GetTotal().GetExcess() == 10 {
					exceededMicros += interval.End - interval.Start
				}
			}
			require.Equal(t, (15 * time.Second).Microseconds(), exceededMicros)
		})
	}
}

func TestGapOfATotalOutlastsTheMergeOfItsVersion(t *testing.T) {
	h, total := newTotalHarness(t), newTotal(30)
	h.createLimitedViewer("south")
	h.settleBudgets(0, 0)
	total.MaxAmps = new(int32(150))
	h.saveTotalEvery(time.Second, 20, total, "north", "south")
	filter := &wire.CapHistoryFilter{RuleId: "feeder", From: h.now.UnixMicro()}
	h.observeFor(3*time.Second, "south")
	h.reportCaps("north", &wire.CapReport{ObservedFrom: h.now.UnixMicro(), GapCause: wire.CapGap_CAUSE_NO_STORE})
	before := h.formatTimeline("south", filter)
	require.Len(t, before, 1)
	require.Contains(t, before[0], "3s south NO_STORE")

	h.requireSaved(newRuleWrite("utility", "feeder", total))

	require.Equal(t, before, h.formatTimeline("south", filter))
}

func TestGapOfAJoiningDepotDoesNotStartWithAnEarlierEdit(t *testing.T) {
	h, total := newFleetHarness(t), newTotal(40)
	total.Scope = &wire.Scope{Labels: map[string]string{"site": "north"}}
	h.requireSaved(newRuleWrite("utility", "feeder", total))
	h.reportEnforced("north", 64)
	h.saveTotalEvery(500*time.Millisecond, 1, total, "north", "south")
	filter := &wire.CapHistoryFilter{RuleId: "feeder", DepotId: "north", From: h.now.Add(-500 * time.Millisecond).UnixMicro()}
	joinedAt, south := h.now.UnixMicro(), newDepot("south", "s1")
	south.Labels = total.Scope.Labels
	h.putDepots(south)
	h.observeFor(2*time.Second, "north", "south")

	intervals, err := caphistory.BuildTimeline(filter, h.readHistory("viewer", filter).CapHistory.Records, h.now.UnixMicro())
	require.NoError(t, err)
	last := intervals[len(intervals)-1]
	require.Equal(t, wire.CapGap_CAUSE_UNCONFIRMED_LIMITS, last.Gap.GetCause())
	require.GreaterOrEqual(t, last.Start, joinedAt)
}
