package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// previewWrite makes a dry run at h.now.
func (h *harness) previewWrite(write *wire.Write) *wire.WriteResult {
	_, refusal := state.PrepareWrite(write)
	require.Nil(h.t, refusal)
	view := h.state.TakeView(&wire.Read{TokenId: write.TokenId, Query: &wire.Read_DryRun{DryRun: write}})
	view.AdvanceClock(h.now.UnixMicro())
	return view.Read(isNeverCanceled).DryRunResult
}

func TestDryRunJudgesAStartThatHasPassedSinceTheLatestEntry(t *testing.T) {
	h := newFleetHarness(t)
	const fields = "scope: {depot: north}, max_amps: 10, start_time: 2027-01-07T12:00:10Z"
	assert.NotNil(t, h.previewWrite(newCapWrite(t, fields)).ImmediatePreview)
	h.now = h.now.Add(20 * time.Second)
	assert.Nil(t, h.previewWrite(newCapWrite(t, fields)).ImmediatePreview)
}

func TestDryRunAsksForBudgetsBeforeTheFirstReport(t *testing.T) {
	h := newFleetHarness(t)
	getQuery := func() *wire.BudgetQuery {
		stop := &wire.Rule{Tier: "utility", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(0))}
		return h.previewWrite(newRuleWrite("utility", "stop", stop)).Preview.BudgetQuery
	}
	require.Nil(t, getQuery())
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(30)))
	require.NotNil(t, getQuery())
	h.state = restoreCopy(t, h.state.TakeSnapshot())
	require.NotNil(t, getQuery())
}
