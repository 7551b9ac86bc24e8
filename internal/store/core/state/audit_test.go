package state_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

func readAudit(replica *state.State, tokenID string, filter *wire.AuditFilter) *wire.ReadResult {
	return replica.TakeView(&wire.Read{TokenId: tokenID, Query: &wire.Read_Audit{Audit: filter}}).Read(func() bool { return false })
}

// exportAudit returns the numbers of all entries, and the gaps of the first page.
func exportAudit(replica *state.State) (numbers []uint64, gaps []*wire.AuditGap) {
	for after := uint64(0); ; after = numbers[len(numbers)-1] {
		page := readAudit(replica, "viewer", &wire.AuditFilter{AfterNumber: &after, Limit: state.MaxPageSize})
		if after == 0 {
			gaps = page.AuditGaps
		}
		for _, entry := range page.AuditEntries {
			numbers = append(numbers, entry.Number)
		}
		if !page.Truncated {
			return numbers, gaps
		}
	}
}

func TestFloodDisplacesOnlyItsOwnTierAndLeavesAGap(t *testing.T) {
	h := newFleetHarness(t)
	h.requireSaved(newRuleWrite("safety", "cut", newRule("safety", northScope)))
	h.requireSaved(newRuleWrite("admin", "cut", newRule("operator", northScope)))
	h.requireSaved(newRuleWrite("utility", "curtail", newRule("utility", northScope)))
	beforeFlood := readAudit(h.state, "viewer", nil)
	assert.Empty(t, beforeFlood.AuditGaps)
	// Long reasons reach the limit in bytes with few entries.
	verbose := newRule("operator", southScope)
	verbose.Reason = strings.Repeat("x", 1000)
	for range 20 {
		h.requireSaved(newNumberedBatch("operator", "flood", 1000, verbose))
	}

	restored := restoreCopy(t, h.state.TakeSnapshot())
	assert.True(t, proto.Equal(decodeSnapshot(t, h.state.TakeSnapshot()), decodeSnapshot(t, restored.TakeSnapshot())))
	numbers, gaps := exportAudit(restored)
	require.Len(t, gaps, 1)
	assert.Equal(t, "operator", gaps[0].Tier)
	keptCount := len(beforeFlood.AuditEntries)
	assert.EqualValues(t, keptCount, numbers[keptCount-1], "all earlier entries are kept")
	assert.Equal(t, gaps[0].Number+1, numbers[keptCount])
	assert.Len(t, numbers, keptCount+20_000-(int(gaps[0].Number)-keptCount))
	assert.IsIncreasing(t, numbers)

	assert.Empty(t, readAudit(restored, "viewer", &wire.AuditFilter{AfterNumber: &gaps[0].Number}).AuditGaps, "an export that has the dropped entries")
	assert.Empty(t, readAudit(restored, "viewer", &wire.AuditFilter{Limit: 1}).AuditGaps, "a page of newer entries")
	assert.Len(t, readAudit(restored, "viewer", &wire.AuditFilter{RuleId: "flood-000000"}).AuditGaps, 1)
	safety := readAudit(restored, "viewer", &wire.AuditFilter{Tier: "safety"})
	assert.Empty(t, safety.AuditGaps)
	require.Len(t, safety.AuditEntries, 2)
	assert.Equal(t, []string{"operator", "safety"}, []string{safety.AuditEntries[0].Rule.Tier, safety.AuditEntries[0].PreviousRule.Tier})
	assert.Equal(t, wire.Refusal_CODE_CONFLICT, readAudit(restored, "viewer", &wire.AuditFilter{AfterNumber: new(uint64(1 << 40))}).Refusal.GetCode())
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

	numbers, gaps := exportAudit(restoreCopy(t, replica.TakeSnapshot()))
	assert.Len(t, numbers, 22_000-3*256)
	require.Len(t, gaps, 2)
	assert.Equal(t, []uint64{3 * 256, 3*256 + 1}, []uint64{gaps[0].Number, numbers[0]})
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
