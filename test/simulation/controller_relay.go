package simulation

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/paths"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file is the controller's end of its streams to the gateways.

type attachment struct {
	connectionID routing.ConnectionID
	depot        *ownedDepot
	charger      reconciler.Handle
	isStandby    bool
}

type chargerPaths = paths.Charger[*relay]

func (c *controller) addRelay(r *relay) {
	c.relays = append(c.relays, r)
	message := &wire.RelayDownlink{}
	for _, depot := range c.owned {
		message.Claims = append(message.Claims, depot.claim)
	}
	c.sendDownlink(r, message)
}

func (c *controller) removeRelay(r *relay) {
	c.relays = slices.DeleteFunc(c.relays, func(other *relay) bool { return other == r })
	r.isSilent = true
	for len(r.attachments) > 0 {
		c.detach(r, r.attachments[0].connectionID)
	}
	c.stepDepots()
}

func (c *controller) broadcastClaim(claim *wire.Claim) {
	for _, r := range c.relays {
		c.sendDownlink(r, &wire.RelayDownlink{Claims: []*wire.Claim{claim}})
	}
}

func (c *controller) deliver(sent paths.Transmission[*relay]) {
	if !sent.Path.Exists() {
		return
	}
	r, connectionID, frame := sent.Path.Gateway, sent.Path.ConnectionID, sent.Frame
	d := r.gateway.connections[connectionID-1].device
	if c.isTracing() && frame.Close == nil {
		c.logf(c, "sends %s to %v", formatFrame(frame), d)
	}
	if c.oracle.observeFrame(d, frame); frame.Grant != nil {
		c.oracle.observeGrant(c, d, d.decodeGrant(frame.Grant))
	}
	c.sendDownlink(r, &wire.RelayDownlink{Deliveries: []*wire.Delivery{{ConnectionId: connectionID, Lane: sent.Lane, Frame: frame}}})
}

func (c *controller) sendDownlink(r *relay, message *wire.RelayDownlink) {
	c.sendOrdered(&r.toGateway, func() { r.gateway.handleDownlink(r, message) })
}

func (c *controller) handleUplink(r *relay, message *wire.RelayUplink) {
	for _, request := range message.Attachments {
		c.attach(r, request)
	}
	for _, relayed := range message.Statuses {
		if target, isAttached := r.findAttachment(relayed.ConnectionId); isAttached {
			d := r.gateway.connections[relayed.ConnectionId-1].device
			c.oracle.observeMeasurement(d, relayed.Status)
			if c.oracle.observeStatusReceipt(d); c.isTracing() {
				c.logf(c, "receives %s from %v", formatStatus(relayed.Status), d)
			}
			target.getPaths().HandleStatus(r.getPath(relayed.ConnectionId), target.isStandby, relayed.Status)
			target.depot.reconciler.HandleStatus(c.readClock(), target.charger, target.getRoute(), relayed.Status)
			target.depot.needsStep = true
		}
	}
	for _, connectionID := range message.DetachedConnectionIds {
		c.detach(r, connectionID)
	}
	c.stepDepots()
}

func (c *controller) attach(r *relay, request *wire.Attachment) {
	r.removeAttachment(request.ConnectionId)
	depot := c.findDepot(request.DepotId)
	if depot == nil || request.Epoch < uint64(depot.reconciler.GetEpoch()) {
		return
	}
	depot.reconciler.ObserveLostEpoch(request.LostEpoch)
	handle, err := depot.reconciler.Attach(request.ChargerId, request.DeviceId)
	if err != nil {
		refusal := &chargerpb.Downlink{Close: &chargerpb.Close{Reason: err.Error(), Refused: true}}
		c.deliver(paths.Transmission[*relay]{Path: r.getPath(request.ConnectionId), Lane: wire.Lane_LANE_ROUTINE, Frame: refusal})
		return
	}
	if !request.IsStandby {
		depot.reconciler.HandleHello(handle, request.Capabilities)
	}
	for len(depot.paths) <= int(handle) {
		depot.paths = append(depot.paths, chargerPaths{})
	}
	r.attachments = append(r.attachments, attachment{request.ConnectionId, depot, handle, request.IsStandby})
	depot.needsStep = true
}

func (c *controller) detach(r *relay, connectionID routing.ConnectionID) {
	if target, isAttached := r.findAttachment(connectionID); isAttached && target.getPaths().RemovePath(r.getPath(connectionID)) {
		if target.getPaths().IsConnected() {
			c.leaveLostPath(target.getPaths())
		} else {
			target.depot.reconciler.HandleDetach(target.charger, target.getRoute())
		}
		target.depot.needsStep = true
	}
	r.removeAttachment(connectionID)
}

func (r *relay) findAttachment(connectionID routing.ConnectionID) (target attachment, isAttached bool) {
	for _, target := range r.attachments {
		if target.connectionID == connectionID {
			return target, !target.depot.hasEnded
		}
	}
	return attachment{}, false
}

func (r *relay) removeAttachment(connectionID routing.ConnectionID) {
	r.attachments = slices.DeleteFunc(r.attachments, func(a attachment) bool { return a.connectionID == connectionID })
}

func (r *relay) getPath(connectionID routing.ConnectionID) paths.Path[*relay] {
	return paths.Path[*relay]{Gateway: r, ConnectionID: connectionID}
}

// IsSilent implements paths.Gateway.
func (r *relay) IsSilent() bool {
	return r.isSilent
}

func (a attachment) getPaths() *chargerPaths {
	return &a.depot.paths[a.charger]
}

func (a attachment) getRoute() delivery.Route {
	route := delivery.Route{StreamID: a.getPaths().GetGeneration(), ConnectionID: uint64(a.charger)}
	if r := a.getPaths().SelectPath().Gateway; r != nil {
		route.GatewayID = r.id
	}
	return route
}

// checkSilence stands in for the pings, which would be most of a schedule's events.
func (c *controller) checkSilence(r *relay) {
	wasSilent := r.isSilent
	if r.isSilent = !r.gateway.isRunning(c.now) || !c.canConnect(c.node, r.gateway.node); r.isSilent == wasSilent {
		return
	}
	for _, target := range r.attachments {
		if !target.depot.hasEnded {
			c.leaveLostPath(target.getPaths())
		}
	}
}

// leaveLostPath repeats the unanswered frame on the other path, and makes the charger replace the lost one.
func (c *controller) leaveLostPath(charger *chargerPaths) {
	if sent, isRerouted := charger.RerouteFrame(); isRerouted {
		c.deliver(sent)
	}
	if path := charger.GetSolePath(); path.Exists() {
		c.sendDownlink(path.Gateway, &wire.RelayDownlink{SoleConnectionIds: []uint64{path.ConnectionID}})
	}
}
