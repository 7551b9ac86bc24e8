package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

func TestALockedDepotDelaysNoOtherAndKeepsItsOrder(t *testing.T) {
	t.Parallel()
	c := newController(Config{Node: nodetest.New(t, pkitest.New(t), pki.RoleController, "controller-1"), Reconciler: reconciler.DefaultConfig}, nil)
	apply := func(update *wire.SessionUpdate) {
		c.applyUpdate(update, maxInlineStepDuration)
	}
	newCap := func(id string, scope *wire.Scope, amps int32) []*wire.Rule {
		return []*wire.Rule{{Id: id, Tier: "safety", Scope: scope, MaxAmps: &amps}}
	}
	requireCap := func(depotID string, expectedAmps int32, expectedRevision uint64) {
		snapshot, err := c.takeSnapshot(depotID, nil)
		require.NoError(t, err)
		summary := snapshot.Report("").Summary
		require.Equal(t, []any{expectedAmps, expectedRevision}, []any{summary.CapAmps, summary.Revision})
	}
	apply(&wire.SessionUpdate{Complete: true, Depots: []*wire.DepotUpdate{newAssignment("north", 1), newAssignment("south", 1)}})

	north := c.getDepot("north")
	north.mutex.Lock()
	apply(&wire.SessionUpdate{
		WideUpdates: []*wire.WideRuleUpdate{{Revision: 3, PutRules: newCap("fleet", &wire.Scope{Fleet: true}, 20)}},
		Depots:      []*wire.DepotUpdate{{DepotId: "north", Epoch: 1, Revision: 2, PutRules: newCap("own", &wire.Scope{Depot: "north"}, 8)}},
	})
	c.applyConfirmation(c.readInstant(), &wire.SessionUpdate{Clock: &wire.ClockReading{UnixMicros: 1}})
	apply(&wire.SessionUpdate{Depots: []*wire.DepotUpdate{{DepotId: "north", Epoch: 1, Revision: 4, PutRules: newCap("own", &wire.Scope{Depot: "north"}, 10)}}})
	requireCap("south", 20, 3)

	north.mutex.Unlock()
	c.eventWorkers.Wait()
	requireCap("north", 10, 4)
}
