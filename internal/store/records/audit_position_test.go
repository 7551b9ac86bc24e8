package records

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/eventlog"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

func TestEventsHaveTheHighestAuditNumberThatALeaderHasLogged(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	leader, owner := c.waitForLeader(), c.newClient(pki.RoleController)
	running := leader.store.Load().group.Load()
	reportCondition := func(number uint64, condition string) {
		report := &wire.EventReport{DepotId: "north", Epoch: 1, Number: number, Events: []*wire.DepotEvent{{Kind: wire.DepotEvent_KIND_CONDITION, State: condition}}}
		_, err := retryCall(t.Context(), func() (any, error) { return nil, owner.ReportEvents(t.Context(), report) })
		require.NoError(t, err)
	}
	reportCondition(1, "paused")
	leader.auditNumber.Store(7)
	require.NoError(t, running.term.Load().logAuditNumber())
	require.NoError(t, running.term.Load().commitOwnCommand(&wire.RecordCommand{Kind: &wire.RecordCommand_AuditNumber{AuditNumber: 5}}))
	reportCondition(2, "short")

	require.NoError(t, running.machine.readSnapshot(func(store kv.Reader) error {
		page, err := eventlog.ReadPage(store, &wire.EventQuery{AfterNumber: new(uint64(0))})
		require.NoError(t, err)
		require.Len(t, page.Events, 2)
		assert.Equal(t, []uint64{0, 7, 7}, []uint64{page.Events[0].AuditNumber, page.Events[1].AuditNumber, page.AuditNumber})
		return nil
	}))
}
