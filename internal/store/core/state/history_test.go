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

// recordBusyHistory returns entries with rule writes and cap reports, between which depots come, change and go and facts are confirmed.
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
		case kind < 5: // The owner gets all rules of the depot, from the index by target.
			edited := newSizedDepot(depotID, 1)
			edited.Circuits[0].RatingAmps -= int32(step)
			write := newTopologyWrite(nil, edited)
			write.GetTopology().AllowLoosening = true
			h.requireSaved(write)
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

func TestGroupsOfAnySizeHaveTheEffectsAndTheStateOfSingleEntries(t *testing.T) {
	h := newFleetHarness(t)
	h.controllers["a"].isConnected = false
	start := h.state.TakeSnapshot()
	entries := recordBusyHistory(h)
	expected := decodeSnapshot(t, h.state.TakeSnapshot())
	require.NotEmpty(t, expected.CapRecords)
	serial, expectedHashes := restoreCopy(t, start), make([]uint64, len(entries))
	open := &wire.SessionOpen{Name: "a", Incarnation: 1}
	expectedUpdates := make([]*wire.SessionUpdate, len(entries))
	for index, entry := range entries {
		effects, err := serial.Apply(entry.CloneVT())
		require.NoError(t, err)
		if expectedHashes[index] = effects.ExtendHash(0, 0); index%50 == 49 {
			expectedUpdates[index] = serial.BuildCompleteUpdate(open)
		}
	}
	for _, groupLength := range []int{1, 7, 50, 400} {
		grouped, groupCount := restoreCopy(t, start), 0
		var effectHashes []func() uint64
		for group := range slices.Chunk(entries, groupLength) {
			group = slices.Clone(group)
			for index := range group {
				group[index] = group[index].CloneVT()
			}
			// A member changes between leading and following. A leader uses the effects later.
			if groupCount%5 < 3 {
				require.NoError(t, grouped.ApplyGroup(group, func(effects *state.Effects) {
					effectHashes = append(effectHashes, func() uint64 { return effects.ExtendHash(0, 0) })
				}))
			} else {
				require.NoError(t, grouped.ReplayGroup(group, func(effects *state.Effects) {
					hash := effects.ExtendHash(0, 0)
					effectHashes = append(effectHashes, func() uint64 { return hash })
				}))
			}
			if groupCount++; groupCount%20 == 0 {
				grouped.CopyPendingFacts()
			} else if update := expectedUpdates[len(effectHashes)-1]; update != nil && groupCount%3 == 0 {
				require.True(t, update.EqualVT(grouped.BuildCompleteUpdate(open)), "after entry %d in groups of %d", len(effectHashes), groupLength)
			}
		}
		for index, expectedHash := range expectedHashes {
			require.Equal(t, expectedHash, effectHashes[index](), "entry %d in groups of %d", index, groupLength)
		}
		require.True(t, expected.EqualVT(decodeSnapshot(t, grouped.TakeSnapshot())), "groups of %d entries", groupLength)
	}
}

// A takeover encodes depots on several goroutines, each of which first finishes the jobs of the group.
func TestTakeoverInTheGroupOfRuleWritesRunsEachJobOnce(t *testing.T) {
	h := newFleetHarness(t)
	h.controllers["a"].isConnected = false
	for index := range 8 {
		h.putDepots(newSizedDepot(fmt.Sprint("moved-", index), 300))
	}
	h.connectController("b", 1).isConnected = false
	start := h.state.TakeSnapshot()
	var entries []*wire.Entry
	h.handleEntry = func(entry *wire.Entry) { entries = append(entries, entry) }
	for index := range 1_000 {
		h.requireSaved(newRuleWrite("operator", fmt.Sprint("rule-", index), newRule("operator", &wire.Scope{Depot: fmt.Sprint("moved-", index%8)})))
	}
	h.applyCommand(wire.ControllerCommand_ACTION_EXPIRE, state.ControllerID{Name: "a", Incarnation: 1})

	grouped := restoreCopy(t, start)
	require.NoError(t, grouped.ApplyGroup(entries, func(*state.Effects) {}))
	require.Equal(t, computeChecksum(t, h.state), computeChecksum(t, grouped))
	open := &wire.SessionOpen{Name: "b", Incarnation: 1}
	require.True(t, h.state.BuildCompleteUpdate(open).EqualVT(grouped.BuildCompleteUpdate(open)))
}
