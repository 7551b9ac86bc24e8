package controller

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

// The store answers nothing by itself, so the drain is in flight for as long as the test says.
func TestSiteDrainsUntilTheStoreShowsNoDelegation(t *testing.T) {
	lockID := []byte("lock")
	revoke := func(open *wire.Delegation) []*wire.DepotUpdate {
		return []*wire.DepotUpdate{{DepotId: "north", Revoked: true, OpenDelegation: open}}
	}
	for name, earlierUpdate := range map[string]*wire.SessionUpdate{
		"during the registration": nil,
		"during a resumption":     {Revision: 5, Complete: true, Depots: revoke(nil)},
		"with an epoch":           {Revision: 6, Complete: true, Depots: []*wire.DepotUpdate{newAssignment("north", 6)}},
	} {
		t.Run(name, func(t *testing.T) {
			config := Config{Node: nodetest.New(t, pkitest.New(t), pki.RoleController, "site-north"), Reconciler: reconciler.DefaultConfig}
			synctest.Test(t, func(t *testing.T) {
				store := &fakeStore{updates: make(chan *wire.SessionUpdate)}
				store.dropsRequests.Store(true)
				c := NewSite(config, store, &wire.Site{DepotId: "north", LockId: lockID})
				c.periods.drainTimeout, c.periods.streamTimeout = time.Hour, time.Hour
				ctx, stopSession := context.WithCancel(t.Context())
				defer stopSession()
				go c.session.run(ctx)
				if earlierUpdate != nil {
					store.updates <- earlierUpdate
				}
				synctest.Wait()
				done := make(chan struct{})
				go func() { c.drainSite(); close(done) }()

				for _, update := range []*wire.SessionUpdate{
					{Revision: 6, Complete: true, Depots: []*wire.DepotUpdate{newAssignment("north", 6)}},
					{Revision: 7, Depots: revoke(&wire.Delegation{Epoch: 6, LockId: lockID})},
					{Revision: 8, Depots: revoke(nil)},
				} {
					select {
					case <-done:
						require.FailNow(t, "the drain has ended too early", "before revision %d", update.Revision)
					case <-time.After(time.Second):
						store.updates <- update
					}
				}
				select {
				case <-done:
				case <-time.After(time.Second):
					require.FailNow(t, "the drain goes on after the closure")
				}
			})
		})
	}
}
