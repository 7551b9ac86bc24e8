package state_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/caplog"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
)

// storeFactsWithin is storeFacts with a fraction of each budget.
func (h *harness) storeFactsWithin(divisor uint64) {
	pending := h.state.CopyPendingFacts()
	pending.Budgets = slices.Clone(pending.Budgets)
	for index := range pending.Budgets {
		budget := &pending.Budgets[index]
		var streams []*facts.Stream
		for _, stream := range budget.Streams {
			streams = append(streams, new(*stream))
			streams[len(streams)-1].ReservedBytes /= divisor
		}
		budget.Streams = streams
	}
	positions, err := pending.Flush(&h.records)
	require.NoError(h.t, err)
	h.state.ConfirmFacts(positions)
	for _, budget := range pending.Budgets {
		usedBytes, err := budget.ReadUsedBytes(h.storeFacts())
		require.NoError(h.t, err)
		require.LessOrEqual(h.t, usedBytes, budget.GetLimitBytes(), budget.Name)
	}
}

func (h *harness) reportExcesses(depotID string, excesses ...*wire.CapExcess) {
	h.reportCaps(depotID, &wire.CapReport{EndedExcesses: excesses, EndedCount: h.endedCounts[depotID] + uint64(len(excesses))})
}

func newVerboseRule(tier string, scope *wire.Scope) *wire.Rule {
	rule := newRule(tier, scope)
	// Long reasons reach a limit in bytes with few records.
	rule.Reason = strings.Repeat("x", 1000)
	return rule
}

func TestFloodOfRulesEvictsNoOtherTierNoLastingRuleAndNoExcess(t *testing.T) {
	h := newFleetHarness(t)
	saveRuleFor := func(tier, id string, duration, excessDuration time.Duration) {
		version := h.requireSaved(newRuleWrite(tier, id, newRule(tier, northScope)))
		if h.observeFor(duration, "north"); excessDuration > 0 {
			h.reportExcesses("north", h.newExcess(id, version, excessDuration))
		}
		h.requireSaved(newRuleWrite(tier, id, nil))
	}
	saveRuleFor("safety", "brief-safety", time.Minute, 0)
	saveRuleFor("utility", "lasting", time.Hour, 0)
	saveRuleFor("utility", "brief", time.Minute, 0)
	saveRuleFor("utility", "exceeded", time.Minute, 10*time.Second)
	for range 6 {
		h.requireSaved(newNumberedBatch("utility", "flood", 1000, newVerboseRule("utility", southScope)))
		h.observeFor(time.Second, "north")
		h.requireSaved(newNumberedBatch("utility", "flood", 1000, nil))
	}
	h.storeFactsWithin(128)
	for ruleID, expected := range map[string][]string{
		"brief-safety": {"Jan 7 12:00:00 1m0s north enforced"},
		"lasting":      {"Jan 7 12:01:00 1h0m0s north enforced", "DISPLACED"},
		"brief":        {"DISPLACED"},
		"exceeded":     {"DISPLACED", "Jan 7 13:02:50 10s north 140 A over"},
	} {
		assert.Equal(t, expected, h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: ruleID}), ruleID)
	}
}

func TestFullBudgetMergesEnforcedVersionsAndKeepsAnExceededOne(t *testing.T) {
	const ruleCount, versionCount, exceededNumber = 300, 16, 3
	h := newFleetHarness(t)
	for number := range versionCount {
		rule := newVerboseRule("utility", northScope)
		rule.MaxAmps = new(int32(100 + number))
		version := h.requireSaved(newNumberedBatch("utility", "dispatch", ruleCount, rule))
		if h.observeFor(time.Minute, "north"); number == exceededNumber {
			h.reportExcesses("north", h.newExcess("dispatch-000000", version, 10*time.Second))
		}
	}
	h.storeFactsWithin(128)

	filter := &wire.CapHistoryFilter{RuleId: "dispatch-000000"}
	lines := h.formatTimeline("viewer", filter)
	expected := []string{"Jan 7 12:00:00 3m0s north 3 versions, 0 brief", "Jan 7 12:03:00 50s north enforced", "Jan 7 12:03:50 10s north 140 A over"}
	assert.Equal(t, expected, lines[:3])
	assert.Equal(t, "Jan 7 12:15:00 1m0s north enforced", lines[len(lines)-1])
	intervals, err := caphistory.BuildTimeline(filter, h.readHistory("viewer", filter).CapHistory.Records, h.now.UnixMicro())
	require.NoError(t, err)
	assert.Equal(t, []int32{100, 102, 103}, []int32{*intervals[0].Period.LowestAmps, *intervals[0].Period.HighestAmps, *intervals[2].Period.Rule.MaxAmps})
	for index := 1; index < len(intervals); index++ {
		assert.Equal(t, intervals[index-1].End, intervals[index].Start)
		assert.Nil(t, intervals[index].Gap)
	}
}

func TestOneMetersBriefExcessesAreMergedAndEvictNoneOfAnotherDepot(t *testing.T) {
	const riseCount = 1000
	h := newFleetHarness(t)
	versions := map[string]uint64{}
	reportRise := func(depotID string) {
		h.observeFor(time.Second, "north", "south")
		excess := h.newExcess(depotID, versions[depotID], 10*time.Millisecond)
		// A long circuit id reaches the limit in bytes with few records.
		excess.StartsWithVersion, excess.BaseLoadAmps, excess.CircuitId = new(false), 50, strings.Repeat("x", 5000)
		h.reportExcesses(depotID, excess)
	}
	for _, depotID := range []string{"north", "south"} {
		versions[depotID] = h.requireSaved(newRuleWrite("utility", depotID, newRule("utility", &wire.Scope{Depot: depotID})))
	}
	reportRise("north")
	for range riseCount {
		reportRise("south")
	}
	countExcesses := func() (recordedCount, mergedCount int, lacksRecords bool) {
		filter := &wire.CapHistoryFilter{RuleId: "south"}
		intervals, err := caphistory.BuildTimeline(filter, h.readHistory("viewer", filter).CapHistory.Records, h.now.UnixMicro())
		require.NoError(t, err)
		for _, interval := range intervals {
			if interval.Excess != nil {
				recordedCount++
			} else if count := int(interval.Period.GetBriefExcessCount()); count > mergedCount {
				mergedCount = count
				assert.EqualValues(t, 140, interval.Period.BriefExcessAmps)
			}
			lacksRecords = lacksRecords || interval.LacksBriefExcesses
		}
		return recordedCount, mergedCount, lacksRecords
	}

	h.storeFactsWithin(128)
	recordedCount, mergedCount, lacksRecords := countExcesses()
	assert.Positive(t, mergedCount)
	assert.Equal(t, riseCount, recordedCount+mergedCount)
	assert.False(t, lacksRecords)

	// This budget is below what merging leaves.
	h.storeFactsWithin(768)
	_, _, lacksRecords = countExcesses()
	assert.True(t, lacksRecords)
	north := h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: "north"})
	assert.Contains(t, north, "Jan 7 12:00:00 10ms north 140 A over")
	assert.NotContains(t, north, "DISPLACED")
}

func TestRelabellingEvictsNoHistoryButThatOfRulesByTheChangedLabel(t *testing.T) {
	h := newHarness(t)
	h.connectController("a", 1)
	depots := append(newFleet(400, 0), newDepot("north", "n1", "n2"))
	relabel := func(number int) {
		for _, depot := range depots {
			depot.Labels = map[string]string{"region": "east", "tariff": []string{"day", "night"}[number%2], "note": strings.Repeat("x", 60)}
		}
		h.requireSaved(allowLoosening(newTopologyWrite(nil, depots...)))
	}
	relabel(0)
	scopes := map[string]*wire.Scope{"depot": northScope, "region": {Labels: map[string]string{"region": "east"}}, "tariff": {Labels: map[string]string{"tariff": "day"}}}
	var excesses []*wire.CapExcess
	for _, id := range []string{"depot", "region", "tariff"} {
		excess := h.newExcess(id, h.requireSaved(newRuleWrite("safety", id, newRule("safety", scopes[id]))), 0)
		excess.End, excesses = h.now.Add(5*time.Second).UnixMicro(), append(excesses, excess)
	}
	h.observeFor(10*time.Second, "north")
	h.reportExcesses("north", excesses...)
	for number := 1; number <= 60; number++ {
		relabel(number)
		h.observeFor(time.Second, "north")
	}
	readNorth := func(ruleID string) []string {
		return h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: ruleID, DepotId: "north"})
	}
	expected := []string{"Jan 7 12:00:00 5s north 140 A over", "Jan 7 12:00:05 1m5s north enforced"}
	assert.Equal(t, expected, readNorth("depot"))
	assert.Len(t, readNorth("tariff"), 2+30)

	h.storeFactsWithin(24)

	assert.Equal(t, expected, readNorth("depot"))
	assert.Equal(t, expected, readNorth("region"))
	tariff := readNorth("tariff")
	assert.Equal(t, expected[0], tariff[0])
	assert.Contains(t, tariff[1], "DISPLACED")
}

func TestMergeKeepsARareChangeOfALabelAndShowsLimitedTokensTheRest(t *testing.T) {
	h := newHarness(t)
	h.connectController("a", 1)
	for tokenID, labels := range map[string]map[string]string{"west": {"region": "west"}, "day": {"tariff": "day"}, "other": {"region": "south"}} {
		limited := newToken(tokenID, "viewer")
		limited.Labels = labels
		h.requireSaved(newTokenWrite(limited))
	}
	depots := append(newFleet(400, 0), newDepot("north", "n1", "n2"))
	for number := range 60 {
		for _, depot := range depots {
			depot.Labels = map[string]string{"region": "east", "tariff": []string{"day", "night"}[number%2], "note": strings.Repeat("x", 60)}
			if number >= 10 {
				depot.Labels["region"] = "west"
			}
		}
		h.requireSaved(allowLoosening(newTopologyWrite(nil, depots...)))
		h.requireSaved(newRuleWrite("utility", "curtail", newRule("utility", northScope)))
		h.observeFor(time.Second, "north")
	}
	expected := h.formatTimeline("west", &wire.CapHistoryFilter{DepotId: "north"})

	h.storeFactsWithin(24)

	for tokenID, expectedCount := range map[string]int{"west": 50, "other": 0} {
		page := h.readStoredAudit(tokenID, &wire.AuditFilter{RuleId: "curtail"})
		assert.Len(t, page.AuditEntries, expectedCount, tokenID)
		assert.Empty(t, page.AuditGaps, tokenID)
	}
	assert.Equal(t, expected, h.formatTimeline("west", &wire.CapHistoryFilter{DepotId: "north"}))
	page := h.readStoredAudit("day", &wire.AuditFilter{RuleId: "curtail"})
	assert.Less(t, len(page.AuditEntries), 30)
	assert.Len(t, page.AuditGaps, 1)
	assert.Contains(t, strings.Join(h.formatTimeline("day", &wire.CapHistoryFilter{DepotId: "north"}), "\n"), "DISPLACED")
}

func TestRecordsExpireAfterTheRetentionAndLeaveAGap(t *testing.T) {
	h := newFleetHarness(t)
	h.requireSaved(newRuleWrite("utility", "curtail", newRule("utility", northScope)))
	h.observeFor(time.Minute, "north")
	h.requireSaved(newRuleWrite("utility", "curtail", nil))
	filter := &wire.CapHistoryFilter{RuleId: "curtail"}
	for age, expected := range []string{"Jan 7 12:00:00 1m0s north enforced", "DISPLACED"} {
		pending := h.state.CopyPendingFacts()
		pending.UnixMicros = h.now.Add(caplog.Retention).UnixMicro() + int64(age)
		_, err := pending.Flush(&h.records)
		require.NoError(t, err)
		assert.Equal(t, []string{expected}, h.formatTimeline("viewer", filter))
	}
}

func TestClockThatHasJumpedAheadExpiresNoRecords(t *testing.T) {
	h := newFleetHarness(t)
	start := h.now
	h.now = h.now.AddDate(5, 0, 0)
	h.applyEntry(&wire.Entry{})
	assert.Equal(t, start.UnixMicro(), h.state.CopyPendingFacts().UnixMicros)
}

func TestLimitedTokenSeesCapsAndNightsByTheLabelsOfTheirTime(t *testing.T) {
	h := newFleetHarness(t)
	for _, site := range []string{"north", "elsewhere"} {
		limited := newToken(site, "viewer")
		limited.Labels = map[string]string{"site": site}
		h.requireSaved(newTokenWrite(limited))
	}
	h.requireSaved(newRuleWrite("utility", "curtail", newRule("utility", northScope)))
	reportNights := func(firstDay, lastDay int) {
		for day := firstDay; day <= lastDay; day++ {
			h.reportCaps("north", &wire.CapReport{Nights: []*wire.NightTotals{{Date: fmt.Sprintf("2027-01-%02d", day)}}})
		}
		h.observeFor(time.Minute, "north")
	}
	reportNights(1, 5)
	north := newDepot("north", "n1", "n2")
	north.Labels["site"] = "elsewhere"
	h.requireSaved(allowLoosening(newTopologyWrite(nil, north)))
	reportNights(6, 7)

	for tokenID, expected := range map[string]struct {
		line       string
		nightCount int
	}{"north": {"Jan 7 12:00:00 1m0s north enforced", 5}, "elsewhere": {"Jan 7 12:01:00 1m0s north enforced", 2}, "viewer": {"Jan 7 12:00:00 2m0s north enforced", 7}} {
		assert.Equal(t, []string{expected.line}, h.formatTimeline(tokenID, &wire.CapHistoryFilter{DepotId: "north"}), tokenID)
		result := h.readRecords(&wire.Read{TokenId: tokenID, Query: &wire.Read_Shortfalls{Shortfalls: &wire.ShortfallFilter{DepotId: "north"}}})
		assert.Len(t, result.Shortfalls[0].Nights, expected.nightCount, tokenID)
	}
}
