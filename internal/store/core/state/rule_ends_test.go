package state_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/eventlog"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// logRuleEnds does what the record store's leader does, and returns the rules of the events that query selects.
func (h *harness) logRuleEnds(records *kv.Memory, query *wire.EventQuery) (ids []string) {
	for {
		position, err := eventlog.ReadRuleEndPosition(records, "operator")
		require.NoError(h.t, err)
		ends := h.state.ListRuleEnds("operator", position)
		if ends == nil {
			break
		}
		require.NoError(h.t, eventlog.ApplyRuleEnds(records, eventlog.DefaultRetention, 0, ends))
	}
	query.AfterNumber = new(uint64(0))
	page, err := eventlog.ReadPage(records, query)
	require.NoError(h.t, err)
	for _, event := range page.Events {
		ids = append(ids, cmp.Or(event.RuleId, "gap"))
	}
	return ids
}

func TestEachEndOfARuleIsLoggedOnce(t *testing.T) {
	h, records := newFleetHarness(t), &kv.Memory{}
	batch := newNumberedBatch("operator", "cap", 600, h.newEndingRule("operator", northScope, time.Second))
	var expected []string
	for _, operation := range batch.GetRules().Operations {
		expected = append(expected, operation.Id)
	}
	h.requireSaved(batch)
	assert.Empty(t, h.logRuleEnds(records, &wire.EventQuery{}))
	h.setTime("2027-01-07T12:00:01Z")
	for range 2 {
		assert.Equal(t, expected, h.logRuleEnds(records, &wire.EventQuery{}))
	}
}

func TestRulesEndAgainAfterAClockWasAhead(t *testing.T) {
	h, records := newFleetHarness(t), &kv.Memory{}
	h.requireSaved(newRuleWrite("operator", "a", h.newEndingRule("operator", northScope, time.Hour)))
	require.NoError(t, eventlog.ApplyRuleEnds(records, eventlog.DefaultRetention, 0, &wire.RuleEnds{Tier: "operator", Position: &wire.RuleEndPosition{UnixMicros: h.now.AddDate(1, 0, 0).UnixMicro()}}))
	assert.Equal(t, []string{"gap"}, h.logRuleEnds(records, &wire.EventQuery{DepotId: "south", TokenDepotIds: []string{"south"}}))
	h.setTime("2027-01-07T13:00:00Z")
	assert.Equal(t, []string{"gap", "a"}, h.logRuleEnds(records, &wire.EventQuery{}))
}

func TestEndOfARuleIsSelectedByItsDepots(t *testing.T) {
	h, records := newHarness(t), &kv.Memory{}
	north, south, labels := newDepot("north", "n1"), newDepot("south", "s1"), map[string]string{"feeder": "f7"}
	north.Labels = labels
	h.putDepots(north, south)
	for id, scope := range map[string]*wire.Scope{"charger": {Charger: "n1"}, "depot": {Depot: "south"}, "fleet": {Fleet: true}, "labels": {Labels: labels}} {
		h.requireSaved(newRuleWrite("admin", id, h.newEndingRule("operator", scope, time.Second)))
	}
	h.setTime("2027-01-07T12:00:01Z")
	for query, expected := range map[*wire.EventQuery][]string{
		{}:                                 {"charger", "depot", "fleet", "labels"},
		{DepotId: "north"}:                 {"charger", "fleet", "labels"},
		{TokenLabels: labels}:              {"charger", "fleet", "labels"},
		{TokenDepotIds: []string{"south"}}: {"depot", "fleet"},
	} {
		assert.Equal(t, expected, h.logRuleEnds(records, query), query)
	}
}
