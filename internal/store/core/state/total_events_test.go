package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/eventlog"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

func TestEachVersionOfATotalIsEnforcedOnce(t *testing.T) {
	h, records, watch, readNumber := newFleetHarness(t), &kv.Memory{}, &eventlog.TotalWatch{}, uint64(0)
	// runRound does what the record store's leader does, and returns the states of the new events of the depot "south".
	runRound := func() (states []string) {
		var totals []*wire.DepotEvent
		if event := h.state.DescribeTotal("feeder"); event != nil {
			totals = append(totals, event)
		}
		if command := watch.ObserveTotals(totals); command != nil {
			require.NoError(t, eventlog.ApplyTotalStates(records, wire.Version, eventlog.DefaultRetention, h.now.UnixMicro(), command))
		}
		page, err := eventlog.ReadPage(records, &wire.EventQuery{AfterNumber: &readNumber, DepotId: "south"})
		require.NoError(t, err)
		for _, event := range page.Events {
			require.Equal(t, "south", event.DepotId)
			states = append(states, event.State)
		}
		readNumber = page.LastNumber
		return states
	}
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(30)))
	assert.Empty(t, runRound())
	assert.Equal(t, []string{"blocked"}, runRound())
	h.settleBudgets(64, 0)
	assert.Equal(t, []string{"enforced"}, runRound())
	watch = &eventlog.TotalWatch{}
	assert.Empty(t, runRound(), "a new leader repeats nothing")
	open, _, err := eventlog.ListOpenStates(records, nil, 10)
	require.NoError(t, err)
	assert.Empty(t, open, "no search for removed depots ends a total's state")

	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(20)))
	assert.Empty(t, runRound())
	h.settleBudgets(64, 0)
	assert.Equal(t, []string{"enforced"}, runRound())
	page, err := eventlog.ReadPage(records, &wire.EventQuery{AfterNumber: new(uint64(0)), TokenDepotIds: []string{"elsewhere"}})
	require.NoError(t, err)
	assert.Empty(t, page.Events)
}
