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
	"github.com/veltra-depots/ampgrant/internal/store/core/collection"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// buildReportWrite completes report as the depot's owner, which has observed it until now.
func (h *harness) buildReportWrite(depotID string, report *wire.CapReport) *wire.DepotWrite {
	view := h.getDepot(depotID)
	if h.endedCounts == nil {
		h.endedCounts = map[string]uint64{}
	}
	report.ObservedUntil, h.endedCounts[depotID] = h.now.UnixMicro(), report.EndedCount
	return &wire.DepotWrite{DepotId: depotID, Epoch: view.epoch, LayoutRevision: view.getLayoutRevision(), Number: view.writeNumber + 1, CapReport: report}
}

func (h *harness) reportCaps(depotID string, report *wire.CapReport) {
	h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{h.buildReportWrite(depotID, report)}})
}

// observeFor lets duration pass, and reports it in time as the owner of each depot.
func (h *harness) observeFor(duration time.Duration, depotIDs ...string) {
	for ; duration > 0; duration -= caphistory.MaxReportDelay {
		h.now = h.now.Add(min(duration, caphistory.MaxReportDelay))
		entry := &wire.Entry{}
		for _, id := range depotIDs {
			entry.DepotWrites = append(entry.DepotWrites, h.buildReportWrite(id, &wire.CapReport{EndedCount: h.endedCounts[id]}))
		}
		h.applyEntry(entry)
	}
}

// storeFacts does what the leader does with the queued facts. It returns a reader of the record store.
func (h *harness) storeFacts() kv.Reader {
	positions, err := h.state.CopyPendingFacts().Flush(&h.records)
	require.NoError(h.t, err)
	h.state.ConfirmFacts(positions)
	return collection.NewReader(&h.records, facts.Collection)
}

// readRecords answers from a restored snapshot, and requires the same answer before and after the queued facts are stored.
func (h *harness) readRecords(read *wire.Read) *wire.ReadResult {
	h.t.Helper()
	readCopy := func(records kv.Reader) *wire.ReadResult {
		view := restoreCopy(h.t, h.state.TakeSnapshot()).TakeView(read)
		view.AdvanceClock(h.now.UnixMicro())
		result, err := view.ReadWithRecords(records, isNeverCanceled)
		require.NoError(h.t, err)
		return result
	}
	queued := readCopy(collection.NewReader(&h.records, facts.Collection))
	stored := readCopy(h.storeFacts())
	require.Equal(h.t, queued.SizeVT(), stored.SizeVT(), "the answer has changed as its records were stored")
	return stored
}

func (h *harness) readHistory(tokenID string, filter *wire.CapHistoryFilter) *wire.ReadResult {
	filter.Until = h.now.UnixMicro()
	return h.readRecords(&wire.Read{TokenId: tokenID, Query: &wire.Read_CapHistory{CapHistory: filter}})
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
	h.observeFor(10*time.Second, "north")
	// The owner learned of the rule half a second after it was saved.
	ended := h.newExcess("curtail", version, 9500*time.Millisecond)
	h.reportCaps("north", &wire.CapReport{EndedExcesses: []*wire.CapExcess{ended}, EndedCount: 1})
	h.observeFor(20*time.Second, "north")
	open := h.newExcess("curtail", version, 5*time.Second)
	open.End = 0
	h.reportCaps("north", &wire.CapReport{EndedExcesses: []*wire.CapExcess{ended}, EndedCount: 1, OpenExcesses: []*wire.CapExcess{open}})
	h.now = h.now.Add(time.Minute)
	expected := []string{"Jan 7 12:00:00 10s north 140 A over", "Jan 7 12:00:10 15s north enforced", "Jan 7 12:00:25 5s north 140 A over", "Jan 7 12:00:30 55s north UNREPORTED"}
	assert.Equal(t, expected, h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: "curtail"}))

	h.connectController("a", 2)
	h.reportCaps("north", &wire.CapReport{ObservedFrom: h.now.UnixMicro()})
	h.observeFor(time.Minute, "north")
	h.requireSaved(newRuleWrite("utility", "curtail", nil))
	h.now = h.now.Add(time.Hour)
	expected = append(expected[:3], "Jan 7 12:00:30 1m0s north NO_OWNER", "Jan 7 12:01:30 1m0s north enforced")
	assert.Equal(t, expected, h.formatTimeline("viewer", &wire.CapHistoryFilter{DepotId: "north"}))
	excessCount := 0
	for _, data := range h.readHistory("viewer", &wire.CapHistoryFilter{DepotId: "north"}).CapHistory.Records {
		if facts.MustDecode(data, &wire.CapRecord{}).Excess != nil {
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

	h.observeFor(24*time.Hour, "north", "south")
	south := newDepot("south", "s1")
	south.Labels, south.TimeZone = map[string]string{"site": "north"}, "Europe/Berlin"
	h.putDepots(south)
	h.observeFor(24*time.Hour, "north", "south")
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
			h.observeFor(time.Minute, "north")
			endedCount++
			h.reportCaps("north", &wire.CapReport{EndedExcesses: []*wire.CapExcess{h.newExcess("churn", version, 10*time.Millisecond)}, EndedCount: endedCount})
		}
	}
	changeRule(100)
	recordCount := len(decodeSnapshot(t, h.state.TakeSnapshot()).CapRecords)
	changeRule(1000)
	assert.Len(t, decodeSnapshot(t, h.state.TakeSnapshot()).CapRecords, recordCount)

	h.requireSaved(newRuleWrite("utility", "churn", newRule("utility", northScope)))
	h.observeFor(2*time.Hour, "north")
	changeRule(1)
	lines := h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: "churn"})
	assert.Contains(t, lines, "Jan 7 12:20:00 18h0m0s north 1081 versions, 1080 brief")
	assert.Contains(t, lines, "Jan 8 06:20:00 2h0m0s north enforced")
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
		h.observeFor(time.Minute, "north")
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
	h.observeFor(time.Minute, "north")
	h.requireSaved(newRuleWrite("utility", "curtail", nil))
	assert.Equal(t, []string{"Jan 7 12:00:00 1m0s north enforced"}, h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: "curtail"}))
}

func TestHistoryKeepsTheDatesThatAClockRepeats(t *testing.T) {
	h := newFleetHarness(t)
	version := h.requireSaved(newRuleWrite("utility", "curtail", newRule("utility", northScope)))
	h.observeFor(time.Hour, "north")
	h.now = h.now.Add(-50 * time.Minute)
	h.applyEntry(&wire.Entry{})
	h.observeFor(time.Minute, "north")
	h.reportCaps("north", &wire.CapReport{EndedExcesses: []*wire.CapExcess{h.newExcess("curtail", version, 10*time.Second)}, EndedCount: 1})
	h.requireSaved(newRuleWrite("utility", "curtail", nil))
	h.now = h.now.Add(2 * time.Hour)

	expected := []string{"Jan 7 12:00:00 1h0m0s north enforced", "Jan 7 12:10:00 50s north enforced", "Jan 7 12:10:50 10s north 140 A over"}
	assert.Equal(t, expected, h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: "curtail"}))
}

func TestGapNeverTurnsIntoEnforcedTime(t *testing.T) {
	for name, hasTakeover := range map[string]bool{"late report": false, "first report of a new owner": true} {
		t.Run(name, func(t *testing.T) {
			h, filter := newFleetHarness(t), &wire.CapHistoryFilter{RuleId: "curtail"}
			h.requireSaved(newRuleWrite("utility", "curtail", newRule("utility", northScope)))
			assert.Empty(t, h.formatTimeline("viewer", filter), "the first report may still come")
			h.observeFor(10*time.Second, "north")
			report, cause := &wire.CapReport{}, "UNREPORTED"
			if h.now = h.now.Add(18 * time.Second); hasTakeover {
				h.connectController("a", 2)
				report.ObservedFrom, cause = h.now.UnixMicro(), "NO_OWNER"
			}
			h.now = h.now.Add(2 * time.Second)
			assert.Equal(t, []string{"Jan 7 12:00:00 10s north enforced", "Jan 7 12:00:10 15s north " + cause}, h.formatTimeline("viewer", filter))

			h.reportCaps("north", report)

			expected := []string{"Jan 7 12:00:10 15s north UNREPORTED", "Jan 7 12:00:25 5s north enforced"}
			if hasTakeover {
				expected = []string{"Jan 7 12:00:10 18s north NO_OWNER", "Jan 7 12:00:28 2s north enforced"}
			}
			assert.Equal(t, expected, h.formatTimeline("viewer", filter)[1:])
		})
	}
}

func TestRestoreVoidsTheStoredRecordsOfLostEntries(t *testing.T) {
	h := newFleetHarness(t)
	h.requireSaved(newRuleWrite("utility", "curtail", newRule("utility", northScope)))
	h.observeFor(time.Minute, "north")
	backup := restoreCopy(t, h.state.TakeSnapshot())
	h.observeFor(time.Minute, "north")
	h.requireSaved(newRuleWrite("utility", "curtail", nil))
	h.storeFacts()

	h.state = backup
	require.NoError(t, h.state.StartGeneration(h.now.UnixMicro(), newToken("recovery", "admin")))

	expected := []string{"Jan 7 12:00:00 1m0s north enforced", "RESTORED", "Jan 7 12:01:00 1m0s north NO_OWNER"}
	assert.Equal(t, expected, h.formatTimeline("recovery", &wire.CapHistoryFilter{RuleId: "curtail"}))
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
			h.observeFor(time.Second, "north")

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
