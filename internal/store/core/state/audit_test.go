package state_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/collection"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

func readAudit(replica *state.State, tokenID string, filter *wire.AuditFilter) *wire.ReadResult {
	return replica.TakeView(&wire.Read{TokenId: tokenID, Query: &wire.Read_Audit{Audit: filter}}).Read(func() bool { return false })
}

// exportAudit returns the numbers of all entries, and the gaps of all pages.
func (h *harness) exportAudit() (numbers []uint64, gaps []*wire.AuditGap) {
	records := collection.NewReader(&h.records, facts.Collection)
	for after, hasMore := uint64(0), true; hasMore; {
		read := &wire.Read{TokenId: "viewer", Query: &wire.Read_Audit{Audit: &wire.AuditFilter{AfterNumber: &after, Limit: state.MaxPageSize}}}
		page, err := h.state.TakeView(read).ReadWithRecords(records, isNeverCanceled)
		require.NoError(h.t, err)
		for _, entry := range page.AuditEntries {
			numbers = append(numbers, entry.Number)
		}
		for _, gap := range page.AuditGaps {
			if !slices.ContainsFunc(gaps, gap.EqualVT) {
				gaps = append(gaps, gap)
			}
		}
		after, hasMore = page.LastScannedAuditNumber, page.Truncated
	}
	return numbers, gaps
}

func (h *harness) readStoredAudit(tokenID string, filter *wire.AuditFilter) *wire.ReadResult {
	return h.readRecords(&wire.Read{TokenId: tokenID, Query: &wire.Read_Audit{Audit: filter}})
}

func TestFloodDuringAnOutageOfTheRecordStoreDropsOnlyItsOwnTierAndLeavesAGap(t *testing.T) {
	const floodCount = 35_000
	h := newFleetHarness(t)
	h.requireSaved(newRuleWrite("operator", "stored", newRule("operator", northScope)))
	h.storeFacts()
	h.requireSaved(newRuleWrite("safety", "cut", newRule("safety", northScope)))
	h.requireSaved(newRuleWrite("admin", "cut", newRule("operator", northScope)))
	h.requireSaved(newRuleWrite("utility", "curtail", newRule("utility", northScope)))
	beforeFlood, gaps := h.exportAudit()
	assert.Empty(t, gaps)
	// Long reasons reach the limit in bytes with few entries.
	verbose := newRule("operator", southScope)
	verbose.Reason = strings.Repeat("x", 1000)
	for range floodCount / 1000 {
		h.requireSaved(newNumberedBatch("operator", "flood", 1000, verbose))
	}

	// The leader sees that the record store stores nothing.
	var supervisor facts.Supervisor
	supervisor.Decide(h.state.CopyPendingFacts(), nil, false, 0)
	h.applyEntry(&wire.Entry{DroppedFacts: supervisor.Decide(h.state.CopyPendingFacts(), nil, false, facts.StallTimeout).Dropped})

	queued, queuedGaps := h.exportAudit()
	h.state = restoreCopy(t, h.state.TakeSnapshot())
	h.storeFacts()
	numbers, gaps := h.exportAudit()
	assert.Equal(t, queued, numbers)
	require.Len(t, gaps, 1)
	assert.True(t, gaps[0].EqualVT(queuedGaps[0]))
	keptCount := len(beforeFlood)
	assert.Equal(t, "operator", gaps[0].Tier)
	assert.Equal(t, beforeFlood, numbers[:keptCount], "all earlier entries are kept")
	assert.Equal(t, numbers[keptCount-1:keptCount+1], []uint64{gaps[0].AfterNumber, gaps[0].Number + 1})
	assert.Len(t, numbers, keptCount+floodCount-int(gaps[0].Number-gaps[0].AfterNumber))
	assert.IsIncreasing(t, numbers)

	assert.Empty(t, h.readStoredAudit("viewer", &wire.AuditFilter{AfterNumber: &gaps[0].Number}).AuditGaps, "an export that has the dropped entries")
	assert.Empty(t, h.readStoredAudit("viewer", &wire.AuditFilter{Limit: 1}).AuditGaps, "a page of newer entries")
	assert.Empty(t, h.readStoredAudit("viewer", &wire.AuditFilter{BeforeNumber: gaps[0].AfterNumber}).AuditGaps, "a page of older entries")
	assert.Len(t, h.readStoredAudit("viewer", &wire.AuditFilter{RuleId: "flood-000000"}).AuditGaps, 1)
	safety := h.readStoredAudit("viewer", &wire.AuditFilter{Tier: "safety"})
	assert.Empty(t, safety.AuditGaps)
	require.Len(t, safety.AuditEntries, 2)
	assert.Equal(t, []string{"operator", "safety"}, []string{safety.AuditEntries[0].Rule.Tier, safety.AuditEntries[0].PreviousRule.Tier})
	assert.Equal(t, wire.Refusal_CODE_CONFLICT, h.readStoredAudit("viewer", &wire.AuditFilter{AfterNumber: new(uint64(1 << 40))}).Refusal.GetCode())
}

func TestBatchThatExceedsItsQueuesLosesNoRecord(t *testing.T) {
	const ruleCount = 35_000
	h := newFleetHarness(t)
	for range 2 {
		h.storeFacts()
		h.now = h.now.Add(time.Second)
		h.requireSaved(newNumberedBatch("utility", "cap", ruleCount, newVerboseRule("utility", southScope)))
	}

	h.storeFacts()
	numbers, gaps := h.exportAudit()
	assert.Empty(t, gaps)
	assert.Greater(t, len(numbers), 2*ruleCount)
	for _, queue := range h.state.CopyPendingFacts().Queues {
		log, err := facts.OpenLog(&queue, h.storeFacts(), 0)
		require.NoError(t, err)
		assert.Empty(t, log.ListLosses(), "stream %d", queue.GetStream().ID)
	}
}

func TestLimitedTokenSeesAuditEntriesByTheLabelsAndNamesOfTheirTime(t *testing.T) {
	h := newFleetHarness(t)
	for _, site := range []string{"north", "south"} {
		limited := newToken(site, "viewer")
		limited.Labels = map[string]string{"site": site}
		h.requireSaved(newTokenWrite(limited))
	}
	south := newDepot("south", "s1")
	south.Labels["feeder"] = "a"
	h.putDepots(south)
	for id, scope := range map[string]*wire.Scope{"north": northScope, "south": southScope, "s1": {Charger: "s1"}, "feeder": {Labels: map[string]string{"feeder": "a"}}} {
		h.requireSaved(newRuleWrite("operator", id, newRule("operator", scope)))
	}

	// The clock stands still, so only revisions order these changes.
	south.Labels["site"] = "north"
	h.requireSaved(allowLoosening(newTopologyWrite([]string{"north"}, south)))
	h.requireSaved(newRuleWrite("operator", "later", newRule("operator", southScope)))

	require.Equal(t, 1, h.state.GetCounts().DepotCount, "north has drained")
	for tokenID, expected := range map[string][]string{"north": {"north", "later"}, "south": {"south", "s1", "feeder"}} {
		var ruleIDs []string
		for _, entry := range h.readStoredAudit(tokenID, nil).AuditEntries {
			ruleIDs = append(ruleIDs, entry.SubjectId)
		}
		assert.ElementsMatch(t, expected, ruleIDs, tokenID)
	}
}

func TestEntriesOfVersion1SurviveLaterFloodsAndShowTheirGap(t *testing.T) {
	h := newFleetHarness(t)
	snapshot := decodeSnapshot(t, h.state.TakeSnapshot())
	snapshot.FormatVersion, snapshot.AuditEntries, snapshot.AuditNumber = state.Version1, nil, 0
	replica, err := state.Restore(snapshot)
	require.NoError(t, err)
	applyBatch := func(version uint32, tier string, count int) {
		write, refusal := state.PrepareWrite(newNumberedBatch(tier, tier, count, newRule(tier, southScope)))
		require.Nil(t, refusal)
		effects, err := replica.Apply(&wire.Entry{FormatVersion: version, Writes: []*wire.ClientWrite{write}})
		require.NoError(t, err)
		require.Nil(t, effects.Results[0].Refusal)
	}
	applyBatch(state.Version1, "utility", 21_000)
	// The first release drops 256 entries whenever it has 20,480 and adds one.
	require.Len(t, decodeSnapshot(t, replica.TakeSnapshot()).RoutineAuditEntries, 21_000-3*256)
	applyBatch(state.Version2, "operator", 1_000)

	h.state = restoreCopy(t, replica.TakeSnapshot())
	numbers, gaps := h.exportAudit()
	assert.Len(t, numbers, 22_000-3*256)
	require.Len(t, gaps, 2)
	assert.Equal(t, []uint64{3 * 256, 3*256 + 1}, []uint64{gaps[0].Number, numbers[0]})

	h.now = time.UnixMicro(0)
	h.applyEntry(&wire.Entry{})
	h.storeFacts()
	require.Empty(t, decodeSnapshot(t, h.state.TakeSnapshot()).AuditEntries)
	migrated, migratedGaps := h.exportAudit()
	assert.Equal(t, numbers, migrated)
	assert.Len(t, migratedGaps, 2)
}

func TestLimitedTokenDoesNotSeeAPreviousRuleOfAnotherDepot(t *testing.T) {
	h := newFleetHarness(t)
	limited := newToken("limited", "viewer")
	limited.DepotIds = []string{"north"}
	h.requireSaved(newTokenWrite(limited))
	h.requireSaved(newRuleWrite("operator", "moved", newRule("operator", southScope)))
	h.requireSaved(newRuleWrite("operator", "moved", newRule("operator", northScope)))
	entries := readAudit(h.state, "limited", nil).AuditEntries
	require.Len(t, entries, 1)
	assert.Nil(t, entries[0].PreviousRule)
	assert.Equal(t, "south", readAudit(h.state, "viewer", nil).AuditEntries[0].PreviousRule.Scope.Depot)
}

// A large batch is applied by several goroutines, each with a part of the audit trail.
func TestLargeBatchHasOneAuditEntryForEachOperationInOrder(t *testing.T) {
	const ruleCount = 2_500
	h := newFleetHarness(t)
	newWrite := func(amps int32) *wire.Write {
		write := newNumberedBatch("admin", "rule", ruleCount, nil)
		for index, operation := range write.GetRules().Operations {
			operation.Rule = &wire.Rule{Tier: []string{"operator", "utility", "safety"}[index%3], Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(amps + int32(index))}
		}
		return write
	}
	h.requireSaved(newWrite(100))
	readAudit := func(filter *wire.AuditFilter) *wire.ReadResult {
		return h.state.Read(&wire.Read{TokenId: "admin", Query: &wire.Read_Audit{Audit: filter}}).Decode()
	}
	previousNumber := readAudit(&wire.AuditFilter{Limit: 1}).LatestAuditNumber
	write := newWrite(200)
	version := h.requireSaved(write)

	entries := readAudit(&wire.AuditFilter{AfterNumber: &previousNumber, Limit: state.MaxPageSize}).AuditEntries
	require.Len(t, entries, ruleCount)
	for index, entry := range entries {
		require.Equal(t, []uint64{previousNumber + uint64(index) + 1, version, version}, []uint64{entry.Number, entry.Version, entry.Rule.Version})
		require.Equal(t, write.GetRules().Operations[index].Id, entry.SubjectId)
		require.Equal(t, []int32{100 + int32(index), 200 + int32(index)}, []int32{*entry.PreviousRule.MaxAmps, *entry.Rule.MaxAmps})
		require.Equal(t, *entry.Rule.MaxAmps, *h.getDepot("north").rules[entry.SubjectId].MaxAmps)
	}
}
