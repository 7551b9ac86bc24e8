package controller

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

// ListDepots implements rpc.ControllerServer.
func (c *Controller) ListDepots(ctx context.Context, _ *wire.ListDepotsRequest) (*wire.ListDepotsResponse, error) {
	if err := node.RequireRole(ctx, pki.RoleAPI); err != nil {
		return nil, err
	}
	return &wire.ListDepotsResponse{Depots: c.summarizeDepots()}, nil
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
	if err := node.RequireRole(ctx, pki.RoleAPI); err != nil {
		return nil, err
	}
	var report *wire.DepotReport
	err := c.inspectDepot(request.DepotId, func(d *depot) {
		now := c.readClock()
		report = d.reconciler.Snapshot(c.readInstant()).Report(request.ChargerId)
		if request.ChargerId == "" {
			for _, s := range d.samples {
				report.Samples = append(report.Samples,
					&wire.ExposureSample{AgeMs: (now - s.takenAt).Milliseconds(), CapAmps: s.capAmps, ExposureAmps: s.exposureAmps})
			}
		}
	})
	return report, err
}

// GetEnforcement implements rpc.ControllerServer.
func (c *Controller) GetEnforcement(ctx context.Context, request *wire.GetEnforcementRequest) (*wire.GetEnforcementResponse, error) {
	if err := node.RequireRole(ctx, pki.RoleAPI); err != nil {
		return nil, err
	}
	response := &wire.GetEnforcementResponse{}
	for _, id := range request.DepotIds {
		// The response leaves out a depot that this controller does not own.
		_ = c.inspectDepot(id, func(d *depot) {
			response.Depots = append(response.Depots, d.reconciler.Snapshot(c.readInstant()).GetEnforcement(request.Rule))
		})
	}
	return response, nil
}

// Preview implements rpc.ControllerServer.
func (c *Controller) Preview(ctx context.Context, request *wire.PreviewRequest) (*wire.PreviewResponse, error) {
	if err := node.RequireRole(ctx, pki.RoleAPI); err != nil {
		return nil, err
	}
	response := &wire.PreviewResponse{}
	for _, change := range request.Depots {
		err := c.inspectDepot(change.DepotId, func(d *depot) {
			response.Changes = append(response.Changes, d.reconciler.Snapshot(c.readInstant()).Preview(change)...)
		})
		if err != nil {
			return nil, err
		}
	}
	return response, nil
}

// inspectDepot calls read with the depot locked and stepped, so that its targets
// match its rules.
func (c *Controller) inspectDepot(id string, read func(*depot)) error {
	d := c.getDepot(id)
	defer c.flushOutboxes()
	if d == nil || !d.useReconciler(func(*reconciler.Reconciler) { c.stepDepotLocked(d); read(d) }) {
		return status.Errorf(codes.NotFound, "controller %q does not own depot %q", c.config.Node.Name, id)
	}
	return nil
}
