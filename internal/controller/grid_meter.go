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

// EstimateBaseLoad implements rpc.ControllerServer. It waits for no slot, because the reading may cause a safety cut.
func (c *Controller) EstimateBaseLoad(ctx context.Context, request *wire.EstimateBaseLoadRequest) (estimate *wire.BaseLoadEstimate, err error) {
	if err := node.RequireRole(ctx, pki.RoleAPI); err != nil {
		return nil, err
	}
	if d := c.getDepot(request.Reading.GetDepotId()); d != nil {
		d.useReconciler(func(r *reconciler.Reconciler) { estimate = r.EstimateBaseLoad(c.readInstant(), request) })
	}
	if estimate == nil {
		return nil, status.Errorf(codes.NotFound, "controller %q does not own depot %q", c.config.Node.Name, request.Reading.GetDepotId())
	}
	return estimate, nil
}
