package controller

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
)

func TestAStuckControllerFailsItsHealthCheckAndDrains(t *testing.T) {
	for name, setStuck := range map[string]func(c *Controller){
		"a depot is not stepped":   func(c *Controller) { c.getDepot("north").deadline.Store(int64(c.readClock())) },
		"an update is not applied": func(c *Controller) { c.health.updateStartedAt.Store(int64(c.readClock())) },
	} {
		t.Run(name, func(t *testing.T) {
			localNode := nodetest.New(t, pkitest.New(t), pki.RoleController, "controller-1")
			synctest.Test(t, func(t *testing.T) {
				c := newController(Config{Node: localNode}, nil)
				c.replaceDepot("north", &depot{})
				setHealthy := func() {
					c.getDepot("north").deadline.Store(int64(time.Hour))
					c.health.updateStartedAt.Store(0)
				}
				requireStuckAfter := func(delay time.Duration, isExpected bool) {
					time.Sleep(delay)
					require.Equal(t, isExpected, localNode.CheckHealth() != nil)
					require.Equal(t, isExpected, takeHeartbeat(c.session).Drain)
				}
				ctx, cancel := context.WithCancel(t.Context())
				var checks sync.WaitGroup
				defer checks.Wait()
				defer cancel()
				setHealthy()
				checks.Go(func() { c.runHealthChecks(ctx) })

				requireStuckAfter(time.Minute, false)
				setStuck(c)
				requireStuckAfter(2500*time.Millisecond, false)
				requireStuckAfter(time.Second, true)
				setHealthy()
				requireStuckAfter(time.Second, false)
			})
		})
	}
}
