package load

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

const (
	healthCheckPeriod  = 25 * time.Millisecond
	healthCheckTimeout = 200 * time.Millisecond
	// failoverTimeout is the first timeout of a write. It outlasts a store election.
	failoverTimeout = 450 * time.Millisecond
)

func (g *Generator) canFailOver() bool {
	return g.config.FailsOverQuickly && len(g.apiEndpoints) > 1
}

// health tells whether an api node answers, as the health check of a load balancer
// would. So short a timeout on each write could not tell a frozen node from a
// store election, and would replace all connections during one.
type health struct {
	// uptime ends when a check fails. The next success replaces it.
	uptime atomic.Pointer[context.Context]
}

// getUptime returns a context that never ends for a node that is not checked.
func (h *health) getUptime() context.Context {
	if uptime := h.uptime.Load(); uptime != nil {
		return *uptime
	}
	return context.Background()
}

// checkHealth updates e.health until ctx ends. It calls handleStart once health is in use.
func (e endpoint) checkHealth(ctx context.Context, handleStart func()) {
	defer e.health.uptime.Store(nil)
	probe := &connection{endpoints: []endpoint{{address: e.address, tlsConfig: e.tlsConfig, health: &health{}}}}
	defer probe.close()
	isHealthy := func() bool {
		if probe.open(ctx) != nil {
			return false
		}
		_, _, err := probe.exchange(&Request{Method: http.MethodGet, Path: "/healthz"}, time.Now().Add(healthCheckTimeout))
		return err == nil
	}
	for ctx.Err() == nil {
		uptime, endUptime := context.WithCancel(ctx)
		e.health.uptime.Store(&uptime)
		handleStart()
		for wait.Sleep(ctx, healthCheckPeriod) == nil && isHealthy() {
			continue
		}
		endUptime()
		for wait.Sleep(ctx, healthCheckPeriod) == nil && !isHealthy() {
			continue
		}
	}
}
