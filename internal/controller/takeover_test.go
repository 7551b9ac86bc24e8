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
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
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
			c.applyUpdate(update, &depotBatch{}, &depotBatch{}, 0)
			require.NoError(t, streamContext.Err())
		}

		time.Sleep(streamTimeout + time.Second)
		require.ErrorIs(t, c.checkHealth(), errStuck)
		require.Error(t, streamContext.Err())
	})
}
