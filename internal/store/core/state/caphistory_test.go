package state_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// reportCaps sends report as the depot's owner, which has observed it until now.
func (h *harness) reportCaps(depotID string, report *wire.CapReport) {
	view := h.getDepot(depotID)
	report.ObservedUntil = h.now.UnixMicro()
	h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{
		DepotId: depotID, Epoch: view.epoch, LayoutRevision: view.getLayoutRevision(), Number: view.writeNumber + 1, CapReport: report,
	}}})
}

func (h *harness) readHistory(tokenID string, filter *wire.CapHistoryFilter) *wire.ReadResult {
	filter.Until = h.now.UnixMicro()
	read := &wire.Read{TokenId: tokenID, Query: &wire.Read_CapHistory{CapHistory: filter}}
	return restoreCopy(h.t, h.state.TakeSnapshot()).TakeView(read).Read(func() bool { return false })
}

// formatTimeline returns a line for each interval, read from a restored snapshot.
func (h *harness) formatTimeline(tokenID string, filter *wire.CapHistoryFilter) (lines []string) {
	result := h.readHistory(tokenID, filter)
	require.Nil(h.t, result.Refusal)
	intervals, err := caphistory.BuildTimeline(filter, result.CapHistory.Records, h.now.UnixMicro())
	require.NoError(h.t, err)
	for _, interval := range intervals {
		text := "enforced"
		switch {
		case interval.Gap != nil:
			text = strings.TrimPrefix(interval.Gap.Cause.String(), "CAUSE_")
		case interval.Excess != nil:
			text = fmt.Sprintf("%d A over", interval.Excess.ExcessAmps)
		case interval.Period.IsRun():
			text = fmt.Sprintf("%d versions, %d brief", interval.Period.VersionCount, interval.Period.BriefExcessCount)
		}
		if interval.Period != nil {
			text = fmt.Sprint(time.UnixMicro(interval.Start).UTC().Format("Jan 2 15:04:05 "), time.Duration(interval.End-interval.Start)*time.Microsecond, " ", interval.DepotID, " ", text)
		}
		lines = append(lines, text)
	}
	return lines
}

func (h *harness) newExcess(ruleID string, version uint64, duration time.Duration) *wire.CapExcess {
	return &wire.CapExcess{RuleId: ruleID, FirstVersion: version, Version: version, Start: h.now.Add(-duration).UnixMicro(), End: h.now.UnixMicro(), ExcessAmps: 140}
}

func TestHistoryCountsARepeatedReportOnceAndEndsAnOpenExcessAtATakeover(t *testing.T) {
	h := newFleetHarness(t)
	version := h.requireSaved(newRuleWrite("utility", "curtail", newRule("utility", northScope)))
	h.now = h.now.Add(10 * time.Second)
	// The owner learned of the rule half a second after it was saved.
	ended := h.newExcess("curtail", version, 9500*time.Millisecond)
	h.reportCaps("north", &wire.CapReport{EndedExcesses: []*wire.CapExcess{ended}, EndedCount: 1})
	h.now = h.now.Add(20 * time.Second)
	open := h.newExcess("curtail", version, 5*time.Second)
	open.End = 0
	h.reportCaps("north", &wire.CapReport{EndedExcesses: []*wire.CapExcess{ended}, EndedCount: 1, OpenExcesses: []*wire.CapExcess{open}})
	h.now = h.now.Add(time.Minute)
	expected := []string{"Jan 7 12:00:00 10s north 140 A over", "Jan 7 12:00:10 15s north enforced", "Jan 7 12:00:25 5s north 140 A over", "Jan 7 12:00:30 1m0s north UNREPORTED"}
	assert.Equal(t, expected, h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: "curtail"}))

	h.connectController("a", 2)
	observedFrom := h.now.UnixMicro()
	h.now = h.now.Add(time.Minute)
	h.reportCaps("north", &wire.CapReport{ObservedFrom: observedFrom})
	h.requireSaved(newRuleWrite("utility", "curtail", nil))
	h.now = h.now.Add(time.Hour)
	expected = append(expected[:3], "Jan 7 12:00:30 1m0s north NO_OWNER", "Jan 7 12:01:30 1m0s north enforced")
	assert.Equal(t, expected, h.formatTimeline("viewer", &wire.CapHistoryFilter{DepotId: "north"}))
	excessCount := 0
	for _, record := range decodeSnapshot(t, h.state.TakeSnapshot()).CapRecords {
		if record.Excess != nil {
			excessCount++
		}
	}
	assert.Equal(t, 2, excessCount)
}

func TestHistoryFollowsADepotsLabelsTimeZoneAndTokens(t *testing.T) {
	h := newFleetHarness(t)
	limited := newToken("limited", "viewer")
	limited.DepotIds = []string{"south"}
	h.requireSaved(newTokenWrite(limited))
	rule := newRule("utility", &wire.Scope{Labels: map[string]string{"site": "north"}})
	rule.Daily = &wire.DailyWindow{Start: "17:00", End: "19:00"}
	h.requireSaved(newRuleWrite("utility", "evening", rule))
	assert.Equal(t, wire.Refusal_CODE_NOT_FOUND, h.readHistory("limited", &wire.CapHistoryFilter{RuleId: "evening"}).Refusal.GetCode())

	h.now = h.now.Add(24 * time.Hour)
	south := newDepot("south", "s1")
	south.Labels, south.TimeZone = map[string]string{"site": "north"}, "Europe/Berlin"
	h.putDepots(south)
	h.now = h.now.Add(24 * time.Hour)
	h.reportCaps("north", &wire.CapReport{})
	h.reportCaps("south", &wire.CapReport{})
	expected := []string{"Jan 7 17:00:00 2h0m0s north enforced", "Jan 8 16:00:00 2h0m0s south enforced", "Jan 8 17:00:00 2h0m0s north enforced"}
	assert.Equal(t, expected, h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: "evening"}))
	assert.Equal(t, expected[1:2], h.formatTimeline("limited", &wire.CapHistoryFilter{RuleId: "evening"}))
	assert.Equal(t, wire.Refusal_CODE_FORBIDDEN, h.readHistory("limited", &wire.CapHistoryFilter{DepotId: "north"}).Refusal.GetCode())
}

func TestRuleThatChangesConstantlyAddsNoRecordsAndKeepsALastingVersion(t *testing.T) {
	h := newFleetHarness(t)
	var endedCount uint64
	changeRule := func(count int) {
		for range count {
			version := h.requireSaved(newRuleWrite("utility", "churn", newRule("utility", northScope)))
			h.now, endedCount = h.now.Add(time.Minute), endedCount+1
			h.reportCaps("north", &wire.CapReport{EndedExcesses: []*wire.CapExcess{h.newExcess("churn", version, 10*time.Millisecond)}, EndedCount: endedCount})
		}
	}
	changeRule(100)
	recordCount := len(decodeSnapshot(t, h.state.TakeSnapshot()).CapRecords)
	changeRule(1000)
	assert.Len(t, decodeSnapshot(t, h.state.TakeSnapshot()).CapRecords, recordCount)

	h.requireSaved(newRuleWrite("utility", "churn", newRule("utility", northScope)))
	h.now = h.now.Add(2 * time.Hour)
	changeRule(1)
	lines := h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: "churn"})
	assert.Contains(t, lines, "Jan 7 12:20:00 18h0m0s north 1081 versions, 1080 brief")
	assert.Contains(t, lines, "Jan 8 06:20:00 2h0m0s north enforced")
}

func TestFloodOfRulesDisplacesOnlyItsOwnTierAndClassAndLeavesAGap(t *testing.T) {
	h := newFleetHarness(t)
	saveRuleFor := func(tier, id string, duration time.Duration) {
		h.requireSaved(newRuleWrite(tier, id, newRule(tier, northScope)))
		h.now = h.now.Add(duration)
		h.requireSaved(newRuleWrite(tier, id, nil))
	}
	saveRuleFor("safety", "brief-safety", time.Minute)
	saveRuleFor("utility", "lasting", time.Hour)
	saveRuleFor("utility", "brief", time.Minute)
	// Long reasons reach the limit in bytes with few records.
	verbose := newRule("utility", southScope)
	verbose.Reason = strings.Repeat("x", 1000)
	for range 6 {
		h.requireSaved(newNumberedBatch("utility", "flood", 1000, verbose))
		h.now = h.now.Add(time.Second)
		h.requireSaved(newNumberedBatch("utility", "flood", 1000, nil))
	}
	h.reportCaps("north", &wire.CapReport{})
	assert.Equal(t, []string{"Jan 7 12:00:00 1m0s north enforced"}, h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: "brief-safety"}))
	assert.Equal(t, []string{"DISPLACED", "Jan 7 12:01:00 1h0m0s north enforced"}, h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: "lasting"}))
	assert.Equal(t, []string{"DISPLACED"}, h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: "brief"}))
}

func TestHistoryKeepsNinetyDaysOfTwoDailyCurtailmentsInFourHundredDepots(t *testing.T) {
	const depotCount, curtailmentCount = 400, 180
	h := newHarness(t)
	owner := h.connectController("a", 1)
	h.putDepots(newFleet(depotCount, 1)...)
	owner.isConnected = false
	for number := range uint64(curtailmentCount) {
		var puts, deletes []*wire.RuleOperation
		for depotID := range owner.depots {
			rule := newRule("utility", &wire.Scope{Depot: depotID})
			rule.Reason = "Demand response event of the grid operator"
			id := fmt.Sprintf("curtail-%s-%d", depotID, number)
			puts, deletes = append(puts, &wire.RuleOperation{Id: id, Rule: rule}), append(deletes, &wire.RuleOperation{Id: id})
		}
		version := h.requireSaved(newBatch("utility", puts...))
		h.now = h.now.Add(20 * time.Millisecond)
		reports := &wire.Entry{}
		for _, put := range puts {
			view := owner.depots[put.Rule.Scope.Depot]
			excess := h.newExcess(put.Id, version, 10*time.Millisecond)
			excess.CircuitId, excess.CapAmps = "transformer", 100
			reports.DepotWrites = append(reports.DepotWrites, &wire.DepotWrite{
				DepotId: put.Rule.Scope.Depot, Epoch: view.epoch, LayoutRevision: view.getLayoutRevision(), Number: number + 1,
				CapReport: &wire.CapReport{ObservedUntil: h.now.UnixMicro(), EndedExcesses: []*wire.CapExcess{excess}, EndedCount: number + 1},
			})
		}
		h.applyEntry(reports)
		h.now = h.now.Add(2 * time.Hour)
		h.requireSaved(newBatch("utility", deletes...))
		h.now = h.now.Add(10 * time.Hour)
	}
	snapshot := decodeSnapshot(t, h.state.TakeSnapshot())
	assert.Empty(t, snapshot.CapHistory.Displaced)
	assert.Len(t, snapshot.CapRecords, 2*depotCount*curtailmentCount)
	sizeBytes := map[wire.CapRecordClass]int{}
	for _, record := range snapshot.CapRecords {
		sizeBytes[record.Class] += record.SizeVT()
	}
	t.Log(sizeBytes)
}

func TestUpgradeStartsTheHistoryAndARestoreLeavesAGap(t *testing.T) {
	h := newFleetHarness(t)
	h.requireSaved(newRuleWrite("safety", "old", newRule("safety", northScope)))
	snapshot := decodeSnapshot(t, h.state.TakeSnapshot())
	snapshot.FormatVersion, snapshot.CapHistory, snapshot.OpenCapPeriods = state.Version1, nil, nil
	var err error
	h.state, err = state.Restore(snapshot)
	require.NoError(t, err)
	h.now = h.now.Add(time.Hour)
	h.applyEntry(&wire.Entry{})
	h.now = h.now.Add(time.Hour)
	require.NoError(t, h.state.StartGeneration(h.now.UnixMicro(), newToken("recovery", "admin")))
	assert.Equal(t, []string{"NOT_RECORDED", "RESTORED", "Jan 7 13:00:00 1h0m0s north NO_OWNER"}, h.formatTimeline("recovery", &wire.CapHistoryFilter{RuleId: "old"}))
}

func TestBriefEstimateUnderARuleThatChangesConstantlyIsAGap(t *testing.T) {
	h := newFleetHarness(t)
	var version uint64
	for range 100 {
		version = h.requireSaved(newRuleWrite("utility", "churn", newRule("utility", northScope)))
		h.now = h.now.Add(time.Minute)
	}
	estimate := h.newExcess("churn", version, 10*time.Millisecond)
	estimate.IsEstimate = true
	h.reportCaps("north", &wire.CapReport{EndedExcesses: []*wire.CapExcess{estimate}, EndedCount: 1})
	lines := h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: "churn"})
	assert.Equal(t, []string{"Jan 7 13:39:00 59.99s north enforced", "Jan 7 13:39:59 10ms north UNCONFIRMED_LIMITS"}, lines[len(lines)-2:])
}

func TestExcessThatATakeoverSplitsIsNotCountedAsBrief(t *testing.T) {
	const part = 600 * time.Millisecond
	h := newFleetHarness(t)
	var version uint64
	for range 100 {
		version = h.requireSaved(newRuleWrite("utility", "churn", newRule("utility", northScope)))
		h.now = h.now.Add(time.Minute)
	}
	open := h.newExcess("churn", version, part)
	open.End = 0
	h.reportCaps("north", &wire.CapReport{OpenExcesses: []*wire.CapExcess{open}})
	h.connectController("a", 2)
	h.now = h.now.Add(2 * part)
	ended := h.newExcess("churn", version, part)
	h.reportCaps("north", &wire.CapReport{ObservedFrom: ended.Start, EndedExcesses: []*wire.CapExcess{ended}, EndedCount: 1})
	lines := h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: "churn"})
	expected := []string{"Jan 7 13:39:59 600ms north 140 A over", "Jan 7 13:40:00 600ms north NO_OWNER", "Jan 7 13:40:00 600ms north 140 A over"}
	assert.Equal(t, expected, lines[len(lines)-3:])
}

func TestHistoryHasARuleThatWasSavedWhileTheClockWasAhead(t *testing.T) {
	h := newFleetHarness(t)
	h.now = h.now.Add(24 * time.Hour)
	h.requireSaved(newRuleWrite("utility", "curtail", newRule("utility", northScope)))
	h.reportCaps("north", &wire.CapReport{})
	h.now = h.now.Add(-24 * time.Hour)
	h.applyEntry(&wire.Entry{})
	h.now = h.now.Add(time.Minute)
	filter := &wire.CapHistoryFilter{RuleId: "curtail"}
	assert.Equal(t, []string{"Jan 7 12:00:00 1m0s north UNREPORTED"}, h.formatTimeline("viewer", filter))

	h.reportCaps("north", &wire.CapReport{})
	h.requireSaved(newRuleWrite("utility", "curtail", nil))
	assert.Equal(t, []string{"Jan 7 12:00:00 1m0s north enforced"}, h.formatTimeline("viewer", filter))
}

// Version 16 is the last with a record of its own, 17 and 18 form the run, and 19 is the current one.
func TestBriefExcessAcrossABoundaryOfARunAppearsInEachPeriod(t *testing.T) {
	for name, indexes := range map[string]struct{ first, last int }{"start": {16, 17}, "end": {18, 19}, "both": {16, 19}} {
		t.Run(name, func(t *testing.T) {
			const changeInterval = 100 * time.Millisecond
			h := newFleetHarness(t)
			excess := &wire.CapExcess{RuleId: "churn", ExcessAmps: 24, StartsWithVersion: new(true)}
			for index := 1; index <= 19; index++ {
				version := h.requireSaved(newRuleWrite("utility", "churn", newRule("utility", northScope)))
				if index == indexes.first {
					excess.FirstVersion, excess.Start = version, h.now.UnixMicro()
				}
				if h.now = h.now.Add(changeInterval); index == indexes.last {
					excess.Version, excess.End = version, h.now.UnixMicro()
				}
			}
			h.reportCaps("north", &wire.CapReport{EndedExcesses: []*wire.CapExcess{excess}, EndedCount: 1})

			filter := &wire.CapHistoryFilter{RuleId: "churn"}
			intervals, err := caphistory.BuildTimeline(filter, h.readHistory("viewer", filter).CapHistory.Records, h.now.UnixMicro())
			require.NoError(t, err)
			require.True(t, intervals[16].Period.IsRun())
			for index, interval := range intervals {
				var expectedAmps int32
				if interval.Start < excess.End && interval.End > excess.Start {
					expectedAmps = excess.ExcessAmps
				}
				assert.Equal(t, expectedAmps, max(interval.Excess.GetExcessAmps(), interval.Period.BriefExcessAmps), "interval %d", index)
				assert.Equal(t, expectedAmps > 0, interval.Excess != nil || interval.Period.BriefExcessCount > 0, "interval %d", index)
			}
		})
	}
}
