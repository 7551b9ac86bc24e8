package controller

import (
	"context"
	"maps"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// sweepPeriod is how often a relay forgets the attachments of ended epochs.
const sweepPeriod = time.Minute

// relay is the controller's end of one gateway's stream. Apart from outbox, only
// the stream's handler goroutine uses it.
type relay struct {
	controller  *Controller
	streamID    uint64
	outbox      *outbox
	attachments map[uint64]attachment // By connection id.
	touched     depotBatch
	sweptAt     time.Duration
}

type attachment struct {
	depot        *depot
	chargerIndex int
}

// Relay implements rpc.ControllerServer.
func (c *Controller) Relay(stream rpc.Controller_RelayServer) error {
	if err := node.RequireRole(stream.Context(), pki.RoleGateway); err != nil {
		return err
	}
	r := c.addRelay()
	defer r.close()

	ctx, cancel := context.WithCancel(stream.Context())
	senderDone := make(chan struct{})
	go func() {
		defer close(senderDone)
		_ = r.outbox.runSender(ctx, stream.Send) // A failed Send also fails Recv, which reports it.
	}()
	defer func() { cancel(); <-senderDone }()
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		r.applyBatch(batch)
	}
}

func (c *Controller) addRelay() *relay {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastStreamID++
	r := &relay{controller: c, streamID: c.lastStreamID, outbox: newOutbox(c.metrics), attachments: map[uint64]attachment{}}
	for _, d := range c.depots {
		r.outbox.putClaim(d.claim)
	}
	c.relays[r.streamID] = r
	return r
}

func (r *relay) close() {
	c := r.controller
	c.mutex.Lock()
	delete(c.relays, r.streamID)
	c.mutex.Unlock()
	for connectionID := range r.attachments {
		r.detach(connectionID)
	}
	c.stepDepots(r.touched.depots)
}

func (r *relay) applyBatch(batch *wire.RelayUplink) {
	// S1: leases are counted from a reading taken after the anchors arrived.
	now := r.controller.readClock()
	r.controller.session.gatewayContactAt.Store(int64(now))
	for _, request := range batch.Attachments {
		r.attach(request)
	}
	for _, relayed := range batch.Statuses {
		if target, isAttached := r.attachments[relayed.ConnectionId]; isAttached && relayed.Status != nil {
			target.depot.useReconciler(func(depot *reconciler.Reconciler) {
				previousAmps := depot.GetExposure(target.chargerIndex)
				depot.HandleStatus(now, target.chargerIndex, r.getRoute(relayed.ConnectionId), relayed.Status)
				if depot.GetExposure(target.chargerIndex) < previousAmps {
					r.controller.recordReceipt(depot.GetChargerID(target.chargerIndex), relayed.Status)
				}
			})
			r.touched.add(target.depot)
		}
	}
	for _, connectionID := range batch.DetachedConnectionIds {
		r.detach(connectionID)
	}
	r.controller.stepDepots(r.touched.depots)
	r.touched.reset()
	r.controller.metrics.statuses.Add(float64(len(batch.Statuses)))

	if now-r.sweptAt > sweepPeriod {
		r.sweptAt = now
		maps.DeleteFunc(r.attachments, func(_ uint64, a attachment) bool { return !a.depot.useReconciler(func(*reconciler.Reconciler) {}) })
	}
}

func (r *relay) attach(request *wire.Attachment) {
	delete(r.attachments, request.ConnectionId)
	d := r.controller.getDepot(request.DepotId)
	if d == nil || d.claim.Epoch != request.Epoch {
		return // The claim that supersedes this one is on its way to the gateway.
	}
	d.useReconciler(func(depot *reconciler.Reconciler) {
		index, err := depot.Attach(request.ChargerId, request.DeviceId)
		if err != nil {
			r.controller.metrics.refusals.Inc()
			r.controller.config.Node.Logger.Warn("charger refused", "charger", request.ChargerId, "error", err)
			r.outbox.putFrame(request.ConnectionId, wire.Lane_LANE_ROUTINE,
				&chargerpb.Downlink{Close: &chargerpb.Close{Reason: err.Error(), Refused: true}})
			r.outbox.flushFrames()
			return
		}
		r.attachments[request.ConnectionId] = attachment{d, index}
		r.touched.add(d)
	})
}

func (r *relay) detach(connectionID uint64) {
	if target, isAttached := r.attachments[connectionID]; isAttached {
		delete(r.attachments, connectionID)
		target.depot.useReconciler(func(depot *reconciler.Reconciler) { depot.HandleDetach(target.chargerIndex, r.getRoute(connectionID)) })
		r.touched.add(target.depot)
	}
	r.outbox.removeFrame(connectionID)
}

func (r *relay) getRoute(connectionID uint64) reconciler.Route {
	return reconciler.Route{StreamID: r.streamID, ConnectionID: connectionID}
}
