package routing

import (
	"maps"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/lanes"
	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// Stream is one relay stream to a controller.
//
// It queues connections, not events: PopUplink sends the difference between
// a connection's state and what the controller was told. A controller that
// does not read therefore costs at most one entry for each connection.
type Stream struct {
	controllerName string
	isClosed       bool
	hasReceived    bool
	lastReceivedAt time.Duration
	changed        lanes.Queue[ConnectionID, *connection]
	isUplinkDue    bool
	// pingNumber is the latest from the controller, and echoedPingNumber the latest sent back.
	pingNumber, echoedPingNumber uint64
	acceptsRepeatedDetails       bool
	// sentClaims has the claim of each Attachment that was sent and not yet
	// followed by a detachment.
	sentClaims map[ConnectionID]*claim
	// receivedClaims has the controller's latest claim of each depot that it has not released.
	receivedClaims map[string]*receivedClaim
	// unknownDigestDepotIDs is that of the next message.
	unknownDigestDepotIDs []string
}

// IsClosed reports whether CloseStream or StreamTimeout has closed the stream.
func (s *Stream) IsClosed() bool {
	return s.isClosed
}

// HasUplink reports whether it is time to call PopUplink. A Status that nothing
// waits for goes with the next message or the next Tick, which spares both ends
// a wakeup.
func (s *Stream) HasUplink() bool {
	return s.isUplinkDue && s.hasUnsentItems()
}

func (s *Stream) hasUnsentItems() bool {
	return s.changed.Len() > 0 || s.pingNumber != s.echoedPingNumber || len(s.unknownDigestDepotIDs) > 0
}

func (s *Stream) markChanged(c *connection, lane wire.Lane) (wasQueued bool) {
	s.isUplinkDue = lane != wire.Lane_LANE_ROUTINE || s.HasUplink()
	return s.changed.Put(c.id, lane, c)
}

// markRouteChanged lets a new owner hear of connections before standby sessions.
func (s *Stream) markRouteChanged(c *connection) {
	if c.isStandby {
		s.markChanged(c, wire.Lane_LANE_ROUTINE)
	} else {
		s.markChanged(c, wire.Lane_LANE_CUT)
	}
}

func (s *Stream) markDetached(c *connection) {
	if s.sentClaims[c.id] == nil {
		s.changed.Remove(c.id)
	} else {
		s.markRouteChanged(c)
	}
}

// OpenStream adds a stream. It has no connections until it delivers a claim.
func (r *Router) OpenStream(controllerName string) *Stream {
	stream := &Stream{
		controllerName: controllerName, lastReceivedAt: r.now,
		sentClaims: make(map[ConnectionID]*claim), receivedClaims: make(map[string]*receivedClaim),
	}
	r.streams = append(r.streams, stream)
	r.isolation = isolation{}
	return stream
}

// CloseStream detaches the connections of stream. They stay open, and are
// attached again by the next claim. Closing a closed stream has no effect.
func (r *Router) CloseStream(stream *Stream) {
	r.streams = slices.DeleteFunc(r.streams, func(other *Stream) bool { return other == stream })
	*stream = Stream{isClosed: true}
	for _, depotID := range slices.Sorted(maps.Keys(r.claimsByDepot)) {
		if depotClaim := r.claimsByDepot[depotID]; depotClaim.stream == stream {
			r.suspendClaim(depotClaim)
			r.resumeClaim(depotClaim)
		}
	}
}

// GetStreamCount returns the number of open streams.
func (r *Router) GetStreamCount() int {
	return len(r.streams)
}

// HandleDownlink processes a message from a controller, and retains only its
// claims and frames. It ignores a message on a closed stream.
func (r *Router) HandleDownlink(stream *Stream, message *wire.RelayDownlink) {
	if stream.isClosed {
		return
	}
	stream.hasReceived, stream.lastReceivedAt = true, r.now
	if message.PingNumber != 0 {
		stream.isUplinkDue, stream.pingNumber = stream.HasUplink(), message.PingNumber
		stream.acceptsRepeatedDetails = message.AcceptsRepeatedDetails
	}
	for _, id := range message.SoleConnectionIds {
		if c := r.connectionsByID.Get(id); c != nil && c.stream == stream && c.sendsProbes && !c.isSolePath {
			c.isSolePath, c.solePathSince = true, r.getAttentiveTime()
		}
	}
	for _, depotClaim := range message.Claims {
		r.handleClaim(stream, depotClaim)
	}
	for group := range slices.Chunk(message.Deliveries, prefetch.MaxGroupSize) {
		for _, delivery := range group {
			r.connectionsByID.Prefetch(delivery.ConnectionId)
		}
		for _, delivery := range group {
			prefetch.Object(r.connectionsByID.Get(delivery.ConnectionId))
		}
		for _, delivery := range group {
			r.handleDelivery(stream, delivery)
		}
	}
}

func (r *Router) handleDelivery(stream *Stream, delivery *wire.Delivery) {
	c := r.connectionsByID.Get(delivery.ConnectionId)
	switch {
	case c == nil || c.stream != stream || delivery.Frame == nil:
		// A deposed owner must not supersede a frame of its successor.
		r.counters.DroppedDeliveries++
	case delivery.Frame.Close != nil:
		r.closeWithFrame(c, ReasonClosedByOwner, delivery.Frame.Close.Reason, delivery.Frame.Close.Refused)
	case delivery.IsSpare && delivery.Lane != wire.Lane_LANE_SAFETY && r.isOverloaded():
		// If all gateways are behind, each late frame would take both paths, and that load would keep them behind.
		r.counters.DroppedDeliveries++
	case r.queueFrame(c, delivery.Lane, delivery.Frame):
		r.counters.SupersededDeliveries++
	}
}

// PopUplink returns the next message for the controller of stream, or nil if
// there is none. The caller must not modify the statuses in it. Those with
// RepeatsDetails are whole, until a wire.DetailRemover has replaced them.
func (r *Router) PopUplink(stream *Stream) *wire.RelayUplink {
	connectionCount := min(stream.changed.Len(), MaxBatchSize)
	if !stream.hasUnsentItems() {
		return nil
	}
	message := &wire.RelayUplink{PingNumber: stream.pingNumber, Statuses: make([]*wire.RelayedStatus, 0, connectionCount)}
	message.AcceptsDigests, message.UnknownDigestDepotIds = stream.pingNumber != stream.echoedPingNumber, stream.unknownDigestDepotIDs
	stream.echoedPingNumber, stream.unknownDigestDepotIDs = stream.pingNumber, nil
	statuses := make([]wire.RelayedStatus, connectionCount)
	for index := range statuses {
		_, _, c, _ := stream.changed.Pop()
		appendChanges(message, stream, c, &statuses[index])
	}
	return message
}

// appendChanges stores the Status of c, if any, in relayed.
func appendChanges(message *wire.RelayUplink, stream *Stream, c *connection, relayed *wire.RelayedStatus) {
	id := c.id
	if c.stream != stream {
		// A deposed owner that has not released its claim would take the charger for unreachable,
		// and pause other vehicles for it through the gateways that its successor has not yet reached.
		sent := stream.sentClaims[id]
		if isDeposed := sent.stream != nil && c.stream != nil && c.owner.depotID == sent.depotID; !isDeposed {
			message.DetachedConnectionIds = append(message.DetachedConnectionIds, id)
		}
		delete(stream.sentClaims, id)
		return
	}
	if owner := c.owner; !c.isAttachmentSent && stream.sentClaims[id] != owner {
		stream.sentClaims[id] = owner
		message.Attachments = append(message.Attachments, &wire.Attachment{
			ConnectionId: id,
			Capabilities: c.capabilities,
			DepotId:      owner.depotID,
			Epoch:        owner.epoch,
			LostEpoch:    owner.lostEpoch,
			ChargerId:    c.chargerID,
			DeviceId:     c.deviceID,
			IsStandby:    c.isStandby,
		})
	}
	if c.isAttachmentSent = true; c.status != nil {
		relayed.ConnectionId, relayed.Status = id, c.status
		relayed.RepeatsDetails = stream.acceptsRepeatedDetails && c.sentDetails.IsRepeatedBy(c.status)
		c.sentDetails = wire.GetStatusDetails(c.status)
		message.Statuses = append(message.Statuses, relayed)
	}
}
