package controller

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/roster"
)

// maxPlanWorkerCount bounds the processors that plans take from grants.
const maxPlanWorkerCount = 4

// planQueue has the depots that await a plan, each once, the longest-waiting first.
type planQueue struct {
	wake      chan struct{}
	durations prometheus.Histogram
	failures  prometheus.Counter

	mutex  sync.Mutex
	depots []*depot
	inputs map[*depot]*roster.Input
}

func newPlanQueue(registry prometheus.Registerer) *planQueue {
	factory := promauto.With(registry)
	return &planQueue{
		wake: make(chan struct{}, 1), inputs: map[*depot]*roster.Input{},
		durations: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "plan_duration_seconds", Help: "Time to compute one depot's charging plan.", Buckets: prometheus.ExponentialBuckets(0.0004, 4, 8),
		}),
		failures: factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + "plan_failures_total", Help: "Charging plans that failed, and gave way to a simpler method."}),
	}
}

// putInput never waits for a worker.
func (q *planQueue) putInput(d *depot, input *roster.Input) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.inputs[d] == nil {
		q.depots = append(q.depots, d)
	}
	q.inputs[d] = input
	wait.Notify(q.wake)
}

// takeInput returns nil if the queue is empty.
func (q *planQueue) takeInput() (*depot, *roster.Input) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.depots) == 0 {
		return nil, nil
	}
	d := q.depots[0]
	input := q.inputs[d]
	delete(q.inputs, d)
	if q.depots[0], q.depots = nil, q.depots[1:]; len(q.depots) > 0 {
		wait.Notify(q.wake)
	}
	return d, input
}

// runPlanWorkers computes plans without any depot's lock, until ctx ends.
func (c *Controller) runPlanWorkers(ctx context.Context) {
	var workers sync.WaitGroup
	for range min(max(runtime.GOMAXPROCS(0)/8, 1), maxPlanWorkerCount) {
		workers.Go(func() {
			var planner roster.Planner
			for {
				select {
				case <-ctx.Done():
					return
				case <-c.plans.wake:
				}
				if d, input := c.plans.takeInput(); d != nil {
					c.planDepot(&planner, d, input)
					runtime.Gosched() // On one processor, a waiting cut goes before the next plan.
				}
			}
		})
	}
	workers.Wait()
}

func (c *Controller) planDepot(planner *roster.Planner, d *depot, input *roster.Input) {
	if c.getDepot(d.id) != d {
		return
	}
	startTime := time.Now()
	result := planner.ComputeResult(input)
	c.plans.durations.Observe(time.Since(startTime).Seconds())
	if result.Failure != "" {
		c.plans.failures.Inc()
		c.config.Node.Logger.Error("the charging plan failed; a simpler method replaces it", "depot", d.id, "method", result.Readiness.PlanKind, "failure", result.Failure)
	}
	d.useReconciler(func(r *reconciler.Reconciler) { r.HandlePlan(input, result) })
	c.requestSteps([]*depot{d}, maxInlineStepDuration)
}

// GetReadiness implements rpc.ControllerServer.
func (c *Controller) GetReadiness(ctx context.Context, request *wire.GetReadinessRequest) (_ *wire.GetReadinessResponse, err error) {
	defer c.recoverQuery(&err)
	release, err := admitQuery(ctx, c.queries.checks)
	if err != nil {
		return nil, err
	}
	defer release()
	var depots []*depot
	if len(request.DepotIds) == 0 {
		depots = c.listDepots()
	}
	for _, id := range request.DepotIds {
		if d := c.getDepot(id); d != nil {
			depots = append(depots, d)
		}
	}
	response := &wire.GetReadinessResponse{}
	for _, d := range depots {
		var readiness *wire.DepotReadiness
		if d.useReconciler(func(r *reconciler.Reconciler) { readiness = r.GetReadiness() }) && (readiness.PlanKind != roster.KindNone || len(request.DepotIds) > 0) {
			response.Depots = append(response.Depots, limitReadiness(readiness, request))
		}
	}
	return response, nil
}

// limitReadiness leaves out what the request does not ask for.
func limitReadiness(readiness *wire.DepotReadiness, request *wire.GetReadinessRequest) *wire.DepotReadiness {
	if request.OmitsLoad {
		readiness.Load = nil
	}
	if request.OmitsReadyVehicles {
		readiness.Vehicles = slices.DeleteFunc(slices.Clone(readiness.Vehicles), func(v *wire.VehicleReadiness) bool {
			return v.State == roster.StateReady || v.State == roster.StateOnTrack
		})
	}
	if count := int(request.MaxVehicleCount); count > 0 {
		readiness.Vehicles = readiness.Vehicles[:min(count, len(readiness.Vehicles))]
	}
	return readiness
}
