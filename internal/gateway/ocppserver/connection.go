package ocppserver

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/common/deadlines"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/gateway/billingqueue"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/internal/gateway/wsconn"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// Connection is one charger's WebSocket and its session. With a CSMS it has a relay, which outlasts both.
type Connection struct {
	server    *Server
	chargerID string
	deviceID  string
	// hasPassword is set if the charger has authenticated without a certificate.
	hasPassword bool
	// offeredVersions are the supported subprotocols of the charger's request.
	offeredVersions []string
	// admission is nil for an expected device. Otherwise it is closed by the owner's first frame, and the
	// CSMS is not dialed before, because the connection would displace that of the charger's real device.
	admission chan struct{}
	// arrivals has an element after a message or a pong of the charger. It, queue and relay are nil without a CSMS.
	arrivals chan struct{}
	queue    *billingqueue.Queue
	relay    *relay
	charger  *wsconn.Conn
	// id is set before the first update.
	id routing.ConnectionID
	// stopPasswordWatch is nil without a password.
	stopPasswordWatch func()

	// mutex guards the fields below. It is taken before the router's, and never held
	// while a socket blocks.
	mutex   sync.Mutex
	session *ocpp.Session
	timer   deadlines.Timer[*Connection]
	// deadline is that of timer. It is never postponed, which saves an update
	// of the queue for nearly every message.
	deadline    time.Time
	closeReason string
	isClosed    bool
	isAdmitted  bool
	cut         cutState
}

// start takes over negotiated, which is nil unless it was opened to choose the version.
func (c *Connection) start(peer pki.Peer, version codec.Version, negotiated *upstreamSocket) {
	now, upstream := time.Now(), c.server.config.Upstream
	config := ocpp.Config{Version: version, ConnectionID: c.server.newConnectionID(now), History: c.server.loadHistory(c.deviceID)}

	c.mutex.Lock()
	if upstream != nil {
		config.Proxy = &upstream.Policy
	}
	if c.session = ocpp.NewSession(config, now); upstream != nil {
		c.arrivals, c.relay = make(chan struct{}, 1), c.server.newAttachedRelay(c, config.Version)
		go c.relay.run(negotiated)
	}
	c.timer.Owner = c
	c.id = c.server.router.Attach(peer, c)
	c.mutex.Unlock()

	if c.hasPassword {
		c.stopPasswordWatch = c.server.config.Passwords.AfterRemoval(peer.Name, peer.DeviceID, func() { go c.server.router.Detach(c.id, routing.ReasonRevoked) })
	}
	c.update(func(time.Time) {})
	c.charger.Start(c)
}

// GetID returns the result of Router.Attach. It is set before the first message is read.
func (c *Connection) GetID() routing.ConnectionID {
	return c.id
}

// Prefetch implements prefetch.Node.
func (c *Connection) Prefetch(depth int) {
	if depth == 0 {
		prefetch.Object(c)
		return
	}
	if c.charger.Prefetch(depth - 1); c.mutex.TryLock() {
		c.session.Prefetch(depth - 1)
		c.mutex.Unlock()
	}
}

// HandleMessage implements wsconn.Handler.
func (c *Connection) HandleMessage(message []byte) {
	c.signalArrival()
	c.update(func(now time.Time) { c.session.HandleMessage(now, message) })
}

// HandlePing implements wsconn.Handler.
func (c *Connection) HandlePing() {
	c.update(func(now time.Time) {
		if c.session.HandleControlFrame(now); c.relay != nil && c.relay.upstream != nil {
			c.relay.upstream.forwardPing(upstreamPongTimeout)
		}
	})
}

// HandlePong implements wsconn.Handler.
func (c *Connection) HandlePong() {
	c.signalArrival()
	c.update(c.session.HandleControlFrame)
}

// HandleEnd implements wsconn.Handler.
func (c *Connection) HandleEnd(cause error) {
	c.server.router.Detach(c.id, getCloseReason(cause))
	if c.hasPassword {
		c.stopPasswordWatch()
	}
}

// Deliver passes a frame of the router to the session. It does not block.
func (c *Connection) Deliver(frame *chargerpb.Downlink) {
	if frame.Close != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.closeReason = frame.Close.Reason
		if frame.Close.Refused {
			c.server.refusedDeviceIDs.Store(c.deviceID, nil)
		}
		c.session.HandleFrame(time.Now(), frame)
	} else {
		c.update(func(now time.Time) { c.handleFrameLocked(now, frame) })
	}
}

func (c *Connection) handleFrameLocked(now time.Time, frame *chargerpb.Downlink) {
	if c.admission != nil && !c.isAdmitted {
		c.isAdmitted = true
		c.server.refusedDeviceIDs.Delete(c.deviceID)
		close(c.admission)
	}
	c.cut.observeGrant(frame.Grant)
	c.session.HandleFrame(now, frame)
}

// update applies change to the session and sends its output. It does not wait for a peer.
func (c *Connection) update(change func(now time.Time)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed && c.closeReason == "" {
		now := time.Now()
		change(now)
		c.stepLocked(now)
	}
}

func (c *Connection) stepLocked(now time.Time) {
	output := c.session.Step(now)
	if c.relay != nil {
		c.relay.applyOutputLocked(output.ToUpstream, output.OutboxCommand, output.UpstreamFailure)
	}
	if err := cmp.Or(output.Failure, c.server.checkClock(now)); err != nil {
		c.failLocked(err)
		return
	}
	if output.Status != nil {
		c.server.router.HandleStatus(c.id, output.Status)
	}
	if c.cut.observeStatus(output.Status) {
		c.charger.SetExpedited(c.cut.isPending)
	}
	if output.Deadline.Before(c.deadline) || !c.deadline.After(now) {
		c.deadline = output.Deadline
		c.server.deadlines.Schedule(&c.timer, c.deadline.Sub(c.server.startedAt))
	}
	for _, message := range output.ToCharger {
		c.charger.WriteMessage(message)
	}
}

func (c *Connection) failLocked(cause error) {
	reason := getCloseReason(cause)
	c.closeReason = reason.String() + ": " + cause.Error()
	c.server.node.Logger.Debug("OCPP session failed", "charger", c.chargerID, "error", cause)
	// Detach calls Close, which needs the mutex.
	go c.server.router.Detach(c.id, reason)
}

func getCloseReason(cause error) routing.CloseReason {
	switch {
	case errors.Is(cause, codec.ErrMalformed), errors.Is(cause, wsconn.ErrMessageTooBig):
		return routing.ReasonMalformedFrame
	case errors.Is(cause, ocpp.ErrRateLimit), errors.Is(cause, csms.ErrOverflow):
		return routing.ReasonRateLimit
	case errors.Is(cause, ocpp.ErrReplyTimeout):
		return routing.ReasonReplyTimeout
	case errors.Is(cause, ocpp.ErrClockMismatch):
		return routing.ReasonClockMismatch
	case errors.Is(cause, csms.ErrUnavailable):
		return routing.ReasonUpstreamUnavailable
	}
	return routing.ReasonDisconnected
}

// Close ends the session. It does not block.
func (c *Connection) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.server.storeHistory(c.deviceID, c.session.GetDeviceHistory(time.Now()))
	c.server.deadlines.Remove(&c.timer)
	if c.relay != nil {
		c.relay.detachLocked()
	}
	if c.closeReason == "" {
		c.charger.ShutDown()
	} else {
		c.charger.Close(ws.StatusGoingAway, c.closeReason)
	}
}

// waitForCharger returns false if ctx ends before the charger has answered a ping or sent a message. If the
// charger has abandoned this connection, another dial would displace its next one at the CSMS.
func (c *Connection) waitForCharger(ctx context.Context) bool {
	select {
	case <-c.arrivals:
	default:
	}
	c.charger.WritePing()
	select {
	case <-c.arrivals:
		return true
	case <-ctx.Done():
		return false
	}
}

func (c *Connection) signalArrival() {
	select {
	case c.arrivals <- struct{}{}:
	default:
	}
}
