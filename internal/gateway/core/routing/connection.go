package routing

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// creditPerFrame is the number of answers that a frame permits. It leaves
	// room for a network that duplicates both the frame and its answers.
	creditPerFrame = 4
	// maxCredit lets a charger answer a full socket buffer of grants at once.
	maxCredit = 16384
)

// ConnectionID identifies a charger's connection. It is never 0 and never reused.
type ConnectionID = uint64

type connection struct {
	id        ConnectionID
	index     int // in Router.connections
	chargerID string
	deviceID  []byte
	hasHello  bool
	isStandby bool
	// capabilities is from the first Hello, and is never modified.
	capabilities []chargerpb.Capability
	// sendsProbes is set if the charger asks for its heartbeats.
	sendsProbes bool
	// isLocal is set for a session in the gateway's process, which needs no heartbeats and never modifies a Status.
	isLocal bool
	// isSolePath is set from the owner's notice that the charger has lost its other path.
	// For a standby session it lasts until the charger answers, else until it has been told.
	isSolePath bool
	// isProbed is set while the connection is in backlog.probed.
	isProbed bool
	// solePathSince is a reading of getAttentiveTime.
	solePathSince time.Duration
	// owner is the claim that lists the charger, or nil. It is nil until Hello.
	owner *claim
	// stream is the stream that the connection is attached to, or nil.
	stream *Stream
	status *chargerpb.Status
	// sentDetails are those of the latest Status on stream. isAttachmentSent spares a lookup in its sentClaims. attach resets both.
	sentDetails      wire.StatusDetails
	isAttachmentSent bool
	// lastCutSequence is that of the latest grant above the routine lane, or 0
	// after a fence.
	lastCutSequence uint64
	// lastCutEpoch is that grant's. An OCPP charger gets no fence, so a new owner's sequences start below it.
	lastCutEpoch uint64
	// isSafetyFramePending is set from a frame in the safety lane until a Status shows a change.
	isSafetyFramePending bool

	lastSentAt     time.Duration
	lastReceivedAt time.Duration
	// credit is the number of frames that the charger may send before refillAt.
	credit   int
	refillAt time.Duration
	// reachability has been the state of the charger's owner since reachabilitySince.
	reachability      reachability
	reachabilitySince moment
}

// Connect adds a connection whose certificate names chargerID and deviceID.
// It is attached once it has sent a Hello and a claim lists chargerID.
func (r *Router) Connect(chargerID string, deviceID []byte) ConnectionID {
	added := r.addConnection(chargerID, deviceID)
	r.limitDuplicates(added)
	return added.id
}

// ConnectLocal adds a session that the gateway runs for a charger of another protocol. It needs no Hello and gets no
// heartbeats. HandleFrame retains its statuses.
func (r *Router) ConnectLocal(chargerID string, deviceID []byte) ConnectionID {
	added := r.addConnection(chargerID, deviceID)
	added.hasHello, added.isLocal = true, true
	r.attach(added)
	r.limitDuplicates(added)
	return added.id
}

// ConnectStandby adds a standby session, which needs no Hello. It replaces the device's
// previous one, since a charger does not report that it has given a session up.
func (r *Router) ConnectStandby(chargerID string, deviceID []byte) ConnectionID {
	for _, c := range slices.Clone(r.connectionsByCharger[chargerID]) {
		if c.isStandby && bytes.Equal(c.deviceID, deviceID) {
			r.Close(c.id, ReasonDuplicate, "the device has opened another standby session")
		}
	}
	added := r.addConnection(chargerID, deviceID)
	added.hasHello, added.isStandby, added.sendsProbes = true, true, true
	r.standbyCount++
	r.attach(added)
	r.limitDuplicates(added)
	return added.id
}

func (r *Router) addConnection(chargerID string, deviceID []byte) *connection {
	r.lastConnectionID++
	added := &connection{
		id:             r.lastConnectionID,
		index:          len(r.connections),
		chargerID:      chargerID,
		deviceID:       deviceID,
		lastSentAt:     r.now,
		lastReceivedAt: r.now,
	}
	r.connections = append(r.connections, added)
	r.connectionsByID.Put(added.id, added)
	r.connectionsByCharger[chargerID] = append(r.connectionsByCharger[chargerID], added)
	return added
}

// limitDuplicates closes the oldest connection of the added device, so that
// one device cannot displace another.
func (r *Router) limitDuplicates(added *connection) {
	duplicates := r.connectionsByCharger[added.chargerID]
	if len(duplicates) <= MaxConnectionsPerCharger {
		return
	}
	index := slices.IndexFunc(duplicates, func(c *connection) bool { return bytes.Equal(c.deviceID, added.deviceID) })
	r.Close(duplicates[index].id, ReasonDuplicate,
		fmt.Sprintf("charger_id %q has more than %d connections", added.chargerID, MaxConnectionsPerCharger))
}

// HandleFrame processes a frame from a charger without retaining it, and
// reports whether the connection is still open.
func (r *Router) HandleFrame(id ConnectionID, frame *chargerpb.Uplink) (isOpen bool) {
	c := r.connectionsByID.Get(id)
	if c == nil {
		return false
	}
	r.counters.ReceivedFrames++
	c.lastReceivedAt = r.now
	if c.isStandby {
		c.isSolePath = false
	}
	switch {
	case !c.takeCredit(r.now):
		r.Close(id, ReasonRateLimit, fmt.Sprintf("more than %d unsolicited frames in a second", MaxFramesPerSecond))
	case frame.Probe == nil && (frame.Hello == nil) == (frame.Status == nil):
		r.Close(id, ReasonMalformedFrame, "exactly one of hello, status and probe must be set")
	case frame.Hello != nil:
		r.handleHello(c, frame.Hello)
	case !c.hasHello:
		r.Close(id, ReasonMalformedFrame, "the first frame must be a hello")
	case frame.Probe != nil:
		r.answerProbe(c)
	default:
		r.handleStatus(c, frame.Status)
	}
	return c.index >= 0
}

func (c *connection) takeCredit(now time.Duration) bool {
	if now >= c.refillAt {
		c.credit = max(c.credit, MaxFramesPerSecond)
		c.refillAt = now + time.Second
	}
	c.credit--
	return c.credit >= 0
}

func (r *Router) handleHello(c *connection, hello *chargerpb.Hello) {
	switch {
	case hello.ProtocolVersion != charger.ProtocolVersion:
		r.Close(c.id, ReasonUnsupportedVersion,
			fmt.Sprintf("protocol_version is %d, expected %d", hello.ProtocolVersion, charger.ProtocolVersion))
	case hello.ChargerId != c.chargerID:
		r.Close(c.id, ReasonHelloMismatch, fmt.Sprintf("charger_id must be %q, as in the certificate", c.chargerID))
	case !c.hasHello:
		c.hasHello, c.sendsProbes, c.capabilities = true, hello.RequestsStandby, hello.Capabilities
		r.attach(c)
	}
}

func (r *Router) handleStatus(c *connection, status *chargerpb.Status) {
	if c.status != nil && !isNewer(status, c.status) {
		r.counters.SupersededStatuses++
		return
	}
	lane := c.selectUplinkLane(status)
	c.isSafetyFramePending = c.isSafetyFramePending && lane != wire.Lane_LANE_SAFETY
	if c.status = status; !c.isLocal {
		c.status = status.CloneVT()
	}
	if c.stream != nil && c.stream.markChanged(c, lane) {
		r.counters.SupersededStatuses++
	}
	if c.owner == nil && r.observeUnclaimed != nil {
		r.observeUnclaimed(c.chargerID, c.deviceID, c.status)
	}
}

// StatusObserver may retain status, and must not modify it.
type StatusObserver func(chargerID string, deviceID []byte, status *chargerpb.Status)

// SetUnclaimedObserver gives observe each Status of a charger that no claim lists.
func (r *Router) SetUnclaimedObserver(observe StatusObserver) {
	r.observeUnclaimed = observe
}

// selectUplinkLane lets the answer to a safety cut overtake the attachments of a storm.
func (c *connection) selectUplinkLane(status *chargerpb.Status) wire.Lane {
	switch {
	case c.isSafetyFramePending && (status.Epoch != c.status.GetEpoch() || status.Sequence != c.status.GetSequence()):
		return wire.Lane_LANE_SAFETY
	case c.isAwaited(status):
		return wire.Lane_LANE_CUT
	default:
		return wire.Lane_LANE_ROUTINE
	}
}

// isAwaited reports whether an increase, an allocation or the next OCPP connection may wait for status.
// Any other Status only offers a newer anchor, or acknowledges a renewal or an
// increase, which frees nothing.
func (c *connection) isAwaited(status *chargerpb.Status) bool {
	previous := c.status
	return previous == nil || status.AwaitsEcho || status.BootId != previous.BootId || status.Epoch != previous.Epoch ||
		status.Sequence != previous.Sequence && previous.Sequence < c.lastCutSequence ||
		status.LimitAmps < previous.LimitAmps ||
		status.DemandMinAmps != previous.DemandMinAmps || status.DemandMaxAmps != previous.DemandMaxAmps ||
		status.SessionEnergyWh/charger.EnergyStepWh != previous.SessionEnergyWh/charger.EnergyStepWh ||
		status.Ocpp.GetDemand() != previous.Ocpp.GetDemand() || status.Ocpp.GetActivity() != previous.Ocpp.GetActivity() ||
		status.Sequence == previous.Sequence && !status.Ocpp.GetHandover().EqualVT(previous.Ocpp.GetHandover())
}

// hasUnacknowledgedCut also holds while a Status, which may be the answer, waits for the owner's stream.
func (c *connection) hasUnacknowledgedCut() bool {
	precedesCut := cmp.Or(cmp.Compare(c.status.GetEpoch(), c.lastCutEpoch), cmp.Compare(c.status.GetSequence(), c.lastCutSequence)) < 0
	return c.stream != nil && (precedesCut || c.stream.changed.Contains(c.id))
}

func isNewer(status, other *chargerpb.Status) bool {
	if status.BootId != other.BootId {
		return status.BootId > other.BootId
	}
	return status.Clock > other.Clock
}

// PopFrame returns the next frame to write. If it is a Close, the caller
// closes the socket after writing it. The caller must not modify the frame.
func (r *Router) PopFrame() (id ConnectionID, frame *chargerpb.Downlink, found bool) {
	queued, found := r.popQueuedFrame()
	if !found {
		return 0, nil, false
	}
	r.counters.SentFrames++
	if queued.frame == probeRequest && !queued.connection.isStandby {
		queued.connection.isSolePath = false
	}
	queued.connection.credit = min(queued.connection.credit+creditPerFrame, maxCredit)
	return queued.connection.id, queued.frame, true
}

func (r *Router) queueFrame(c *connection, lane wire.Lane, frame *chargerpb.Downlink) (superseded bool) {
	c.lastSentAt = r.now
	if lane != wire.Lane_LANE_ROUTINE {
		c.lastCutEpoch, c.lastCutSequence = frame.Grant.GetEpoch(), frame.Grant.GetSequence()
	}
	c.isSafetyFramePending = c.isSafetyFramePending || lane == wire.Lane_LANE_SAFETY
	return r.frames.Put(c.id, lane, queuedFrame{c, frame})
}

// queueHeartbeat replaces no frame, since any frame shows that the gateway is alive.
func (r *Router) queueHeartbeat(c *connection, frame *chargerpb.Downlink) {
	if !r.frames.Contains(c.id) {
		r.queueFrame(c, wire.Lane_LANE_ROUTINE, frame)
	}
}

// Close ends a connection and queues a Close frame that gives reason and
// detail. It ignores a connection that has ended.
func (r *Router) Close(id ConnectionID, reason CloseReason, detail string) {
	if c := r.connectionsByID.Get(id); c != nil {
		r.closeWithFrame(c, reason, reason.String()+": "+detail, reasons[reason].isRefusal)
	}
}

func (r *Router) closeWithFrame(c *connection, reason CloseReason, text string, isRefusal bool) {
	retryDelay := reasons[reason].retryDelay
	if isRefusal {
		retryDelay = refusalRetryDelay
	}
	r.queueFrame(c, wire.Lane_LANE_ROUTINE, &chargerpb.Downlink{Close: &chargerpb.Close{
		Reason: text, Refused: isRefusal, RetryDelayMs: uint32(c.addJitter(retryDelay).Milliseconds()),
	}})
	r.removeConnection(c, reason)
}

// addJitter returns at least delay and less than twice that, evenly spread over the connections.
func (c *connection) addJitter(delay time.Duration) time.Duration {
	const stepCount = 64
	return delay + delay*time.Duration(c.id%stepCount)/stepCount
}

// Disconnect reports that a connection's socket is closed, and discards its
// queued frame. reason is counted unless the connection has already ended.
func (r *Router) Disconnect(id ConnectionID, reason CloseReason) {
	r.frames.Remove(id)
	if c := r.connectionsByID.Get(id); c != nil {
		r.removeConnection(c, reason)
	}
}

func (r *Router) removeConnection(c *connection, reason CloseReason) {
	r.counters.Closes[reason]++
	c.detach()
	if c.isStandby {
		r.standbyCount--
	}
	r.connectionsByID.Delete(c.id)

	duplicates := slices.DeleteFunc(r.connectionsByCharger[c.chargerID], func(other *connection) bool { return other == c })
	if len(duplicates) == 0 {
		delete(r.connectionsByCharger, c.chargerID)
	} else {
		r.connectionsByCharger[c.chargerID] = duplicates
	}

	lastIndex := len(r.connections) - 1
	last := r.connections[lastIndex]
	r.connections[c.index], last.index = last, c.index
	r.connections = slices.Delete(r.connections, lastIndex, lastIndex+1)
	c.index = -1
}
