package state_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

func isNeverCanceled() bool { return false }

func newDryRun(t *testing.T, write *wire.Write) *wire.Read {
	_, refusal := state.PrepareWrite(write)
	require.Nil(t, refusal)
	return &wire.Read{TokenId: write.TokenId, Query: &wire.Read_DryRun{DryRun: write}}
}

// With the race detector, this also finds a part of the state that a view shares.
func TestAViewIgnoresConcurrentWrites(t *testing.T) {
	h := newFleetHarness(t)
	for id, scope := range map[string]*wire.Scope{"fleet": fleetScope, "north": northScope, "n1": {Charger: "n1"}} {
		h.requireSaved(newRuleWrite("utility", id, newRule("utility", scope)))
	}
	h.writeCeilings("north", "n1", 32, 6, "device")
	reads := []*wire.Read{
		{TokenId: "viewer", Query: &wire.Read_RuleId{RuleId: "fleet"}},
		{TokenId: "viewer", Query: &wire.Read_Rules{Rules: &wire.RuleFilter{}}},
		{TokenId: "viewer", Query: &wire.Read_Rules{Rules: &wire.RuleFilter{ChargerId: "n1"}}},
		{TokenId: "viewer", Query: &wire.Read_Topology{Topology: &wire.TopologyFilter{}}},
		{TokenId: "viewer", Query: &wire.Read_Audit{Audit: &wire.AuditFilter{}}},
		newDryRun(t, newRuleWrite("utility", "fleet", newRule("utility", &wire.Scope{Charger: "n2"}))),
		newDryRun(t, newTopologyWrite([]string{"south"}, newDepot("north", "n2", "s1"))),
		newDryRun(t, newRetireWrite("n1")),
		newDryRun(t, newTokenWrite(newToken("added", "viewer"))),
	}
	before := decodeSnapshot(t, h.state.TakeSnapshot())
	var expected []*wire.ReadResult
	var views []*state.View
	for _, read := range reads {
		expected = append(expected, h.state.TakeView(read.CloneVT()).Read(isNeverCanceled))
		views = append(views, h.state.TakeView(read.CloneVT()))
		if read.GetDryRun() == nil {
			require.True(t, h.state.Read(read).Decode().EqualVT(expected[len(expected)-1]), "%v", read)
		}
	}
	require.True(t, before.EqualVT(decodeSnapshot(t, h.state.TakeSnapshot())), "a dry run changed the state")

	var readers sync.WaitGroup
	for index, view := range views {
		readers.Go(func() { assert.True(t, expected[index].EqualVT(view.Read(isNeverCanceled)), "%v", reads[index]) })
	}
	h.requireSaved(newBatch("utility", &wire.RuleOperation{Id: "fleet"}, &wire.RuleOperation{Id: "north"}, &wire.RuleOperation{Id: "n1"}))
	h.writeCeilings("north", "n1", 0, 0, "")
	h.requireSaved(newRetireWrite("n1"))
	h.requireSaved(newTopologyWrite([]string{"south"}, newDepot("north", "n3"), newDepot("west", "n2")))
	h.requireSaved(newTokenWrite(newToken("added", "viewer")))
	h.connectController("b", 1)
	readers.Wait()
}

func TestACanceledScanEndsEarly(t *testing.T) {
	h := newFleetHarness(t)
	h.requireSaved(newNumberedBatch("utility", "cap", 1_000, newRule("utility", northScope)))
	checkCount := 0
	view := h.state.TakeView(&wire.Read{TokenId: "viewer", Query: &wire.Read_Rules{Rules: &wire.RuleFilter{Tier: "safety"}}})
	assert.Nil(t, view.Read(func() bool { checkCount++; return checkCount > 10 }))
	assert.Less(t, checkCount, 20)
}
