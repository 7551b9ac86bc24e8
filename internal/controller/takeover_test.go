package controller

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestATakeoverTimesOutOnlyWithoutProgress(t *testing.T) {
	localNode := nodetest.New(t, pkitest.New(t), pki.RoleController, "controller-1")
	synctest.Test(t, func(t *testing.T) {
		c := newController(Config{Node: localNode, Reconciler: reconciler.DefaultConfig}, nil)
		streamContext, cancelStream := context.WithCancel(t.Context())
		c.session.watchdog = time.AfterFunc(streamTimeout, cancelStream)
		ctx, cancel := context.WithCancel(t.Context())
		var checks sync.WaitGroup
		defer checks.Wait()
		defer cancel()
		checks.Go(func() { c.runHealthChecks(ctx) })

		// No confirmation arrives and no depot is stepped, as during one large update.
		for index := range 10 {
			time.Sleep(time.Second)
			update := &wire.SessionUpdate{Depots: []*wire.DepotUpdate{newAssignment(fmt.Sprint("depot-", index), 1)}}
			require.NoError(t, c.checkHealth())
			c.applyUpdate(update, 0)
			require.NoError(t, streamContext.Err())
		}

		time.Sleep(streamTimeout + time.Second)
		require.ErrorIs(t, c.checkHealth(), errStuck)
		require.Error(t, streamContext.Err())
	})
}

func TestOnlyAnOwnerOfThousandsOfDepotsSkipsConfirmations(t *testing.T) {
	localNode := nodetest.New(t, pkitest.New(t), pki.RoleController, "controller-1")
	synctest.Test(t, func(t *testing.T) {
		c := newController(Config{Node: localNode, Reconciler: reconciler.DefaultConfig}, nil)
		addDepots := func(count int) {
			update := &wire.SessionUpdate{}
			for index := range count {
				update.Depots = append(update.Depots, newAssignment(fmt.Sprint("depot-", c.countDepots()+index), 1))
			}
			c.applyUpdate(update, 0)
		}
		isAppliedAfter := func(delay time.Duration) bool {
			time.Sleep(delay)
			c.applyConfirmation(c.readInstant(), &wire.ClockReading{UnixMicros: time.Now().UnixMicro()}, 0)
			return c.getDepot("depot-0").reconciler.GetConfirmedAt() == c.readInstant()
		}
		addDepots(400)
		require.True(t, isAppliedAfter(time.Millisecond))
		require.True(t, isAppliedAfter(time.Millisecond))
		addDepots(2600)
		require.True(t, isAppliedAfter(time.Millisecond))
		require.False(t, isAppliedAfter(time.Millisecond))
		require.True(t, isAppliedAfter(confirmationPeriod))
		c.getDepot("depot-0").useReconciler(func(r *reconciler.Reconciler) {
			charger, err := r.Attach("depot-0-1", []byte("bound"))
			require.NoError(t, err)
			r.HandleStatus(c.readInstant(), charger, delivery.Route{StreamID: 1}, &chargerpb.Status{BootId: 1, Clock: 1000, Epoch: 1, DemandMaxAmps: 32})
		})
		c.stepDepot(c.getDepot("depot-0"))
		require.True(t, isAppliedAfter(time.Millisecond), "the first grant waits for a confirmation")
		addDepots(1)
		require.True(t, isAppliedAfter(time.Millisecond), "a new epoch waits for its first confirmation")
	})
}
