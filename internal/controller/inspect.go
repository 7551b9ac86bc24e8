package controller

import (
	"context"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/fair"
	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/report"
)

// reportWaitTimeout is below the time after which an api node takes the owner for dead.
const reportWaitTimeout = 250 * time.Millisecond

const (
	// confirmationWaitTimeout is below that time too.
	confirmationWaitTimeout = 400 * time.Millisecond
	confirmationPollPeriod  = time.Millisecond
	// ceilingWaitTimeout counts from the same call, and is far above the time of a write.
	ceilingWaitTimeout = 200 * time.Millisecond
)

// errDepotFailed has the code of a change of owner, after which an api node repeats its query.
var errDepotFailed = status.Error(codes.NotFound, reconciler.ErrFailed.Error())

// queryLimiters keep half of the processors free for grants. Tokens take turns.
type queryLimiters struct {
	// reports serves the queries whose cost follows a depot's rules, and checks the others.
	reports, checks *fair.Limiter
}

func newQueryLimiters() queryLimiters {
	config := fair.Config{SlotCount: max(runtime.GOMAXPROCS(0)/4, 1)}
	return queryLimiters{reports: fair.NewLimiter(config), checks: fair.NewLimiter(config)}
}

// admitQuery checks the caller's role and waits for a slot until ctx ends.
func admitQuery(ctx context.Context, limiter *fair.Limiter) (release func(), err error) {
	if err := node.RequireRole(ctx, pki.RoleAPI); err != nil {
		return nil, err
	}
	if release, err = limiter.Acquire(ctx, node.GetTokenID(ctx)); err != nil {
		return nil, status.Error(codes.ResourceExhausted, "too many queries are waiting")
	}
	return release, nil
}

// recoverQuery turns a panic into *err. An api node repeats a query at the next owner, so it would end one controller after another.
func (c *Controller) recoverQuery(err *error) {
	if cause := recover(); cause != nil {
		c.config.Node.Logger.Error("query panicked", "cause", cause, "stack", string(debug.Stack()))
		*err = status.Errorf(codes.Internal, "controller %q failed to answer the query: %v", c.config.Node.Name, cause)
	}
}

// ListDepots implements rpc.ControllerServer.
func (c *Controller) ListDepots(ctx context.Context, request *wire.ListDepotsRequest) (*wire.ListDepotsResponse, error) {
	release, err := admitQuery(ctx, c.queries.checks)
	if err != nil {
		return nil, err
	}
	defer release()
	if request.ChargerId == "" {
		return &wire.ListDepotsResponse{Depots: c.summarizeDepots()}, nil
	}
	response := new(wire.ListDepotsResponse)
	for _, d := range c.listDepots() {
		d.useReconciler(func(r *reconciler.Reconciler) {
			if r.HasConfiguredCharger(request.ChargerId) {
				response.Depots = append(response.Depots, r.Summarize(c.readInstant()))
			}
		})
	}
	return response, nil
}

func (c *Controller) summarizeDepots() []*wire.DepotSummary {
	var summaries []*wire.DepotSummary
	for _, d := range c.listDepots() {
		d.useReconciler(func(r *reconciler.Reconciler) { summaries = append(summaries, r.Summarize(c.readInstant())) })
	}
	return summaries
}

// GetDepot implements rpc.ControllerServer.
func (c *Controller) GetDepot(ctx context.Context, request *wire.GetDepotRequest) (*wire.DepotReport, error) {
	return c.buildReport(ctx, request, limitActiveRules)
}

// StreamDepot implements rpc.ControllerServer. It holds no slot while it sends, so a slow reader delays no other query.
func (c *Controller) StreamDepot(request *wire.GetDepotRequest, stream rpc.Controller_StreamDepotServer) error {
	report, err := c.buildReport(stream.Context(), request, func(*wire.DepotReport) {})
	if err != nil {
		return err
	}
	return sendInChunks(report, stream.Send)
}

// buildReport calls finish while it holds the query's slot.
func (c *Controller) buildReport(ctx context.Context, request *wire.GetDepotRequest, finish func(*wire.DepotReport)) (_ *wire.DepotReport, err error) {
	defer c.recoverQuery(&err)
	waitCtx, cancel := context.WithTimeout(ctx, reportWaitTimeout)
	defer cancel()
	release, err := admitQuery(waitCtx, c.queries.reports)
	if err != nil {
		return nil, err
	}
	defer release()
	var samples []sample
	snapshot, err := c.takeSnapshot(request.DepotId, func(d *depot) { samples = slices.Clone(d.samples) })
	if err != nil {
		return nil, err
	}
	if snapshot.HasFailed() && request.ChargerId != "" {
		return nil, errDepotFailed
	}
	report := snapshot.Report(request.ChargerId)
	finish(report)
	if request.ChargerId == "" {
		now := c.readClock()
		for _, s := range samples {
			report.Samples = append(report.Samples,
				&wire.ExposureSample{AgeMs: (now - s.takenAt).Milliseconds(), CapAmps: s.capAmps, ExposureAmps: s.exposureAmps})
		}
	}
	return report, nil
}

// GetEnforcement implements rpc.ControllerServer.
func (c *Controller) GetEnforcement(ctx context.Context, request *wire.GetEnforcementRequest) (_ *wire.GetEnforcementResponse, err error) {
	defer c.recoverQuery(&err)
	if err := node.RequireRole(ctx, pki.RoleAPI); err != nil {
		return nil, err
	}
	waitCtx, cancel := context.WithTimeout(ctx, c.periods.ceilingWait)
	defer cancel()
	response, err := c.checkEnforcement(ctx, request.Rule, c.confirmDepots(ctx, request.DepotIds))
	if err == nil {
		c.storeEnforcement(waitCtx, request.Rule, response.Depots)
	}
	return response, err
}

// storeEnforcement waits until a successor would report the rule as enforced too, or until ctx ends. The reports are true either way.
func (c *Controller) storeEnforcement(ctx context.Context, rule *wire.Rule, reports []*wire.Enforcement) {
	writeNumbers := map[*depot]uint64{}
	for _, report := range reports {
		if d := c.getDepot(report.DepotId); d != nil && report.Enforced && ctx.Err() == nil {
			d.useReconciler(func(r *reconciler.Reconciler) {
				if number := r.StoreEnforcement(rule); number != 0 {
					writeNumbers[d] = number
					c.stepDepotLocked(d)
				}
			})
		}
	}
	c.flushOutput()
	for d, number := range writeNumbers {
		for {
			isAwaited := false
			d.useReconciler(func(r *reconciler.Reconciler) { isAwaited = r.AwaitsWrite(number) })
			if !isAwaited || wait.Sleep(ctx, confirmationPollPeriod) != nil {
				break
			}
		}
	}
}

func (c *Controller) checkEnforcement(ctx context.Context, rule *wire.Rule, confirmedIDs []string) (*wire.GetEnforcementResponse, error) {
	release, err := admitQuery(ctx, c.queries.checks)
	if err != nil {
		return nil, err
	}
	defer release()
	response := &wire.GetEnforcementResponse{}
	for _, id := range confirmedIDs {
		if err := ctx.Err(); err != nil {
			return nil, status.FromContextError(err).Err()
		}
		// The response leaves out a depot that this controller does not own.
		if snapshot, err := c.takeSnapshot(id, nil); err == nil {
			response.Depots = append(response.Depots, snapshot.GetEnforcement(rule))
		}
	}
	return response, nil
}

// confirmDepots returns those of depotIDs that have every change which the store had saved before this call (S6).
// A reading or an edit can end a cap's enforcement without a new version of its rule.
func (c *Controller) confirmDepots(ctx context.Context, depotIDs []string) (confirmedIDs []string) {
	ctx, cancel := context.WithTimeout(ctx, c.periods.confirmationWait)
	defer cancel()
	calledAt := c.readInstant()
	c.session.requestConfirmation()
	c.session.flush()
	for _, id := range depotIDs {
		for d := c.getDepot(id); d != nil; d = c.getDepot(id) {
			isConfirmed := false
			if d.useReconciler(func(r *reconciler.Reconciler) { isConfirmed = r.GetConfirmedAt() >= calledAt }); isConfirmed {
				confirmedIDs = append(confirmedIDs, id)
			}
			if isConfirmed || wait.Sleep(ctx, confirmationPollPeriod) != nil {
				break
			}
		}
	}
	return confirmedIDs
}

// Preview implements rpc.ControllerServer.
func (c *Controller) Preview(ctx context.Context, request *wire.PreviewRequest) (_ *wire.PreviewResponse, err error) {
	defer c.recoverQuery(&err)
	release, err := admitQuery(ctx, c.queries.reports)
	if err != nil {
		return nil, err
	}
	defer release()
	var wide *policy.WideRules
	if request.Wide != nil {
		wide = c.wideRules.Load().Apply(request.Wide)
	}
	response := &wire.PreviewResponse{}
	for _, change := range request.Depots {
		if err := ctx.Err(); err != nil {
			return nil, status.FromContextError(err).Err()
		}
		snapshot, err := c.takeSnapshot(change.DepotId, nil)
		if err != nil {
			return nil, err
		}
		if snapshot.HasFailed() {
			return nil, errDepotFailed
		}
		switch {
		case change.Config != nil:
			response.Changes = append(response.Changes, snapshot.PreviewEdit(change, c.wideRules.Load())...)
		case request.ReturnsDemands:
			response.Demands = append(response.Demands, snapshot.PreviewDemand(change, wide))
		default:
			response.Changes = append(response.Changes, snapshot.Preview(change, wide)...)
		}
	}
	return response, nil
}

// takeSnapshot steps the depot first, so that its targets match its rules. It calls
// readLocked, unless that is nil, while it holds the depot's lock.
func (c *Controller) takeSnapshot(id string, readLocked func(*depot)) (snapshot *report.Snapshot, err error) {
	if d := c.getDepot(id); d != nil {
		d.useReconciler(func(r *reconciler.Reconciler) {
			c.stepDepotLocked(d)
			if snapshot = r.Snapshot(c.readInstant()); readLocked != nil {
				readLocked(d)
			}
		})
		c.flushOutput()
	}
	if snapshot == nil {
		return nil, status.Errorf(codes.NotFound, "controller %q does not own depot %q", c.config.Node.Name, id)
	}
	return snapshot, nil
}
