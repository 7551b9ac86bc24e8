package state_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// recordBusyHistory returns entries with rule writes and cap reports, between which depots come and go and facts are confirmed.
func recordBusyHistory(h *harness) (entries []*wire.Entry) {
	random := rand.New(rand.NewPCG(1, 2))
	h.handleEntry = func(entry *wire.Entry) { entries = append(entries, entry) }
	epochs := map[string]uint64{}
	for step := range uint64(3_000) {
		h.now = h.now.Add(time.Duration(random.IntN(50)) * time.Millisecond)
		depotID, now := fmt.Sprint("busy-", random.IntN(4)), h.now.UnixMicro()
		tier, ruleID := []string{"safety", "utility", "operator"}[step%3], fmt.Sprint("rule-", step%3, "-", random.IntN(8))
		switch kind := random.IntN(300); {
		case epochs[depotID] == 0:
			epochs[depotID] = h.requireSaved(newTopologyWrite(nil, newSizedDepot(depotID, 1)))
		case kind == 0:
			epochs[depotID] = 0
			write := newTopologyWrite([]string{depotID})
			write.GetTopology().AllowLoosening = true
			h.requireSaved(write)
		case kind == 1:
			h.applyEntry(&wire.Entry{StoredFacts: []*wire.FactPosition{{Stream: 2, Number: step / 2}}})
		case kind < 100:
			excess := &wire.CapExcess{RuleId: ruleID, Start: now - 2, End: now - 1, ExcessAmps: 1, BaseLoadAmps: 1, StartsWithVersion: new(false)}
			report := &wire.CapReport{ObservedUntil: now, EndedCount: step, EndedExcesses: []*wire.CapExcess{excess}}
			h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{DepotId: depotID, Epoch: epochs[depotID], Number: step, CapReport: report}}})
		case kind < 120:
			h.submitWrite(newRuleWrite(tier, ruleID, nil))
		default:
			rule := newRule(tier, &wire.Scope{Depot: depotID})
			rule.MaxAmps = new(random.Int32N(100))
			h.requireSaved(newRuleWrite(tier, ruleID, rule))
		}
	}
	return entries
}

func TestGroupsOfAnySizeLeaveTheSameStateAsSingleEntries(t *testing.T) {
	h := newFleetHarness(t)
	h.controllers["a"].isConnected = false
	start := h.state.TakeSnapshot()
	entries := recordBusyHistory(h)
	expected := decodeSnapshot(t, h.state.TakeSnapshot())
	require.NotEmpty(t, expected.CapRecords)
	for _, groupLength := range []int{1, 7, 50, 400} {
		grouped, groupCount := restoreCopy(t, start), 0
		for group := range slices.Chunk(entries, groupLength) {
			group = slices.Clone(group)
			for index := range group {
				group[index] = group[index].CloneVT()
			}
			require.NoError(t, grouped.ApplyGroup(group, func(*state.Effects) {}))
			if groupCount++; groupCount%20 == 0 {
				grouped.CopyPendingFacts()
			}
		}
		require.True(t, expected.EqualVT(decodeSnapshot(t, grouped.TakeSnapshot())), "groups of %d entries", groupLength)
	}
}
