package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

func TestWideRulesTravelOnceHoweverManyDepotsTheyCover(t *testing.T) {
	h := newFleetHarness(t)
	view := h.controllers["a"]
	view.isConnected = false
	var depots []*wire.Depot
	for index := range 400 {
		depots = append(depots, newDepot(fmt.Sprint("depot-", index)))
	}
	h.putDepots(depots...)
	open := &wire.SessionOpen{Name: "a", Incarnation: 1}
	bytesWithoutRules := h.state.BuildCompleteUpdate(open).SizeVT()

	write := newNumberedBatch("utility", "wide", rulebook.MaxWideRuleCount, newRule("utility", fleetScope)).CloneVT()
	prepared, refusal := state.PrepareWrite(write)
	require.Nil(t, refusal)
	effects := h.applyEntry(&wire.Entry{Writes: []*wire.ClientWrite{prepared}})

	assert.Less(t, effects.GetSessionUpdate(view.id).SizeVT(), write.SizeVT())
	assert.Less(t, h.state.BuildCompleteUpdate(open).SizeVT()-bytesWithoutRules, write.SizeVT())
	assert.Len(t, effects.GetSessionUpdate(view.id).WideUpdates[0].PutRules, rulebook.MaxWideRuleCount)
}

func TestADryRunOfWideRulesListsThemOnce(t *testing.T) {
	h := newFleetHarness(t)
	h.requireSaved(newRuleWrite("utility", "cap", newRule("utility", &wire.Scope{Labels: map[string]string{"site": "south"}})))
	scheduled := newRule("utility", fleetScope)
	scheduled.Daily = &wire.DailyWindow{Start: "22:00", End: "23:00"}
	preview := func(id string, rule *wire.Rule) *wire.WriteResult {
		return h.state.TakeView(newDryRun(t, newRuleWrite("utility", id, rule))).Read(isNeverCanceled).DryRunResult
	}

	deletion := preview("cap", nil)
	assert.Equal(t, []string{"cap"}, deletion.Preview.Wide.DeletedRuleIds)
	require.Len(t, deletion.Preview.Depots, 1)
	assert.True(t, deletion.Preview.Depots[0].EqualVT(&wire.DepotPreview{DepotId: "south"}))

	addition := preview("tariff", scheduled)
	assert.Len(t, addition.Preview.Depots, 2)
	assert.Nil(t, addition.Preview.Wide.PutRules[0].Daily, "a preview shows the rule as active")
}
