package rulebook

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/access"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet/fleettest"
)

var (
	adminToken  = &wire.Token{Id: "admin", Role: token.RoleAdmin}
	northLabels = map[string]string{"region": "north"}
)

func newTestBook() *Book {
	depots := fleettest.NewFleet(fleettest.NewConfig("a", "north", 1), fleettest.NewConfig("b", "south", 1), fleettest.NewConfig("c", "north", 1))
	return &Book{Fleet: depots, Access: &access.Table{Fleet: depots}, Revision: new(uint64)}
}

func newPut(id string, scope *wire.Scope) *wire.RuleOperation {
	return &wire.RuleOperation{Id: id, Rule: &wire.Rule{Id: id, Tier: "safety", Scope: scope, MaxAmps: new(int32(10))}}
}

func applyBatch(book *Book, operations ...*wire.RuleOperation) *wire.Refusal {
	edits := make([]Edit, len(operations))
	edits, refusal := book.CompleteBatch(adminToken, edits, book.ResolveOperations(adminToken, operations, edits, 0, &Resolver{}))
	if refusal == nil {
		*book.Revision++
		for _, edit := range edits {
			book.Set.Apply(edit.GetSetEdit())
		}
	}
	return refusal
}

func TestDepotsOfARuleAndRulesOfADepotAgree(t *testing.T) {
	book := newTestBook()
	require.Nil(t, applyBatch(book, newPut("charger", &wire.Scope{Charger: "b-0"}), newPut("circuit", &wire.Scope{Depot: "c", Circuit: "main"}),
		newPut("fleet", &wire.Scope{Fleet: true}), newPut("label", &wire.Scope{Labels: northLabels})))
	byRule, byDepot := map[string]string{}, map[string]string{}
	for _, depot := range book.Fleet.SortedDepots {
		for _, rule := range book.ListDepotRules(depot.DecodeLayout()) {
			byDepot[rule.Id] += depot.ID
		}
	}
	expected := map[string]string{"charger": "b", "circuit": "c", "fleet": "abc", "label": "ac"}
	for id := range expected {
		for _, depot := range book.AppendTargetDepots(nil, book.ResolveRule(book.Set.GetRule(id))) {
			byRule[id] += depot.ID
		}
	}
	assert.Equal(t, expected, byRule)
	assert.Equal(t, expected, byDepot)
}

func TestRefusalNamesTheFirstBadOperation(t *testing.T) {
	book := newTestBook()
	require.Nil(t, applyBatch(book, newPut("saved", &wire.Scope{Depot: "a"})))
	outdated := newPut("saved", &wire.Scope{Depot: "a"})
	outdated.IfVersion = new(uint64(2))
	for expectedField, operation := range map[string]*wire.RuleOperation{
		"scope.charger": newPut("bad", &wire.Scope{Charger: "a-1"}),
		"scope.circuit": newPut("bad", &wire.Scope{Depot: "a", Circuit: "other"}),
		"scope.labels":  newPut("bad", &wire.Scope{Labels: map[string]string{"region": "east"}}),
		"If-Match":      outdated,
		"id":            {Id: "absent"},
	} {
		refusal := applyBatch(book, newPut("good", &wire.Scope{Fleet: true}), operation, &wire.RuleOperation{Id: "later"})
		assert.Equal(t, expectedField, refusal.GetField())
		assert.EqualValues(t, 1, refusal.GetOperationIndex())
	}
}

func TestDepotLeavesASafetyCapOnlyWithConfirmation(t *testing.T) {
	book := newTestBook()
	require.Nil(t, applyBatch(book, newPut("north", &wire.Scope{Labels: northLabels})))
	change := &wire.TopologyChange{PutDepots: []*wire.Depot{fleettest.NewConfig("a", "south", 1)}}
	_, refusal := book.PlanTopologyChange(change)
	assert.Equal(t, []string{"north"}, refusal.GetRuleIds())
	change.AllowLoosening = true
	plan, refusal := book.PlanTopologyChange(change)
	require.Nil(t, refusal)
	assert.Len(t, plan.Edits, 1)
}

func TestRuleIsActiveWhileAnyClockSaysSo(t *testing.T) {
	depot := newTestBook().Fleet.Depots["a"]
	rule := &wire.Rule{StartUnixMicros: new(int64(100)), EndUnixMicros: new(int64(200))}
	for unixMicros, expected := range map[int64]RulePhase{89: PhaseScheduled, 90: PhaseActive, 219: PhaseActive, 220: PhaseAbsent} {
		clock := Clock{UnixMicros: unixMicros, Replicated: &wire.ClockState{LeadMicros: 10, LagMicros: 20}}
		assert.Equal(t, expected, clock.GetRulePhase(rule, depot), unixMicros)
	}
}
