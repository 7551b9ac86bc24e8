package ocppserver

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// maxCloseReasonBytes is that of a WebSocket close frame.
const maxCloseReasonBytes = 123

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
	// arrivals has an element after a message or a pong of the charger.
	arrivals chan struct{}
	// relay is nil without a CSMS.
	relay *relay
	// id is set before the first update.
	id routing.ConnectionID

	// mutex guards the fields below. It is taken before the router's, and never held
	// while a socket blocks.
	mutex   sync.Mutex
	session *ocpp.Session
	charger *sender
	timer   *time.Timer
	// timerDeadline is when timer fires. It is never postponed, which saves a reset
	// for nearly every message.
	timerDeadline time.Time
	closeReason   string
	isClosed      bool
	isAdmitted    bool
}

// run takes over upstreamSocket, which is nil unless it was opened to choose the version.
func (c *Connection) run(peer pki.Peer, socket, upstreamSocket *websocket.Conn) {
	now, upstream := time.Now(), c.server.config.Upstream
	config := ocpp.Config{Version: getVersion(socket), ConnectionID: c.server.newConnectionID(now), History: c.server.loadHistory(c.deviceID)}

	c.mutex.Lock()
	c.charger = &sender{socket: socket}
	if upstream != nil {
		config.Proxy = &upstream.Policy
	}
	if c.session = ocpp.NewSession(config, now); upstream != nil {
		c.relay = c.server.newAttachedRelay(c, config.Version)
		go c.relay.run(upstreamSocket)
	}
	c.timer = time.AfterFunc(ocpp.ReplyTimeout, func() { c.update(func(time.Time) {}) })
	c.id = c.server.router.Attach(peer, c)
	c.mutex.Unlock()

	if c.hasPassword {
		defer c.server.config.Passwords.AfterRemoval(peer.Name, peer.DeviceID, func() { go c.server.router.Detach(c.id, routing.ReasonRevoked) })()
	}
	c.update(func(time.Time) {})
	err := c.server.chargerReader.readMessages(socket, func(message []byte) {
		c.signalArrival()
		c.update(func(now time.Time) { c.session.HandleMessage(now, message) })
	})
	c.server.router.Detach(c.id, getCloseReason(err))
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
	} else if toCharger, toUpstream := c.step(func(now time.Time) { c.handleFrameLocked(now, frame) }); toCharger != nil || toUpstream != nil {
		go flushBoth(toCharger, toUpstream)
	}
}

func (c *Connection) handleFrameLocked(now time.Time, frame *chargerpb.Downlink) {
	if isFromOwner := frame.Heartbeat == nil; isFromOwner && c.admission != nil && !c.isAdmitted {
		c.isAdmitted = true
		c.server.refusedDeviceIDs.Delete(c.deviceID)
		close(c.admission)
	}
	c.session.HandleFrame(now, frame)
}

// update applies change to the session and writes its output, which may block.
func (c *Connection) update(change func(now time.Time)) {
	flushBoth(c.step(change))
}

// flushBoth takes senders that may be nil. A CSMS that does not read must not
// block the goroutine that reads the charger.
func flushBoth(toCharger, toUpstream *sender) {
	if toUpstream != nil {
		go toUpstream.flush()
	}
	if toCharger != nil {
		toCharger.flush()
	}
}

// step applies change to the session, and returns the senders that the caller must flush.
func (c *Connection) step(change func(now time.Time)) (toCharger, toUpstream *sender) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || c.closeReason != "" {
		return nil, nil
	}
	now := time.Now()
	change(now)
	return c.stepLocked(now)
}

func (c *Connection) stepLocked(now time.Time) (toCharger, toUpstream *sender) {
	output := c.session.Step(now)
	if c.relay != nil {
		toUpstream = c.relay.applyOutputLocked(output.ToUpstream, output.OutboxCommand, output.UpstreamFailure)
	}
	if err := cmp.Or(output.Failure, c.server.checkClock(now)); err != nil {
		c.failLocked(err)
		return nil, toUpstream
	}
	if output.Status != nil {
		c.server.router.HandleStatus(c.id, output.Status)
	}
	if output.Deadline.Before(c.timerDeadline) || !c.timerDeadline.After(now) {
		c.timerDeadline = output.Deadline
		c.timer.Reset(output.Deadline.Sub(now))
	}
	return c.charger.enqueue(output.ToCharger), toUpstream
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
	case errors.Is(cause, codec.ErrMalformed), errors.Is(cause, websocket.ErrMessageTooBig):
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
	c.timer.Stop()
	if c.relay != nil {
		c.relay.detachLocked()
	}
	go c.charger.close(c.closeReason)
}

// waitForCharger returns false if ctx ends before the charger has answered a ping or sent a message. If the
// charger has abandoned this connection, another dial would displace its next one at the CSMS.
func (c *Connection) waitForCharger(ctx context.Context) bool {
	select {
	case <-c.arrivals:
	default:
	}
	go func() {
		// The end of this context would close the socket during the write, so an arrival does not end it.
		pingCtx, cancel := context.WithTimeout(context.Background(), ocpp.InitialReplyTimeout)
		defer cancel()
		_ = c.charger.socket.Ping(pingCtx) // The pong is an arrival.
	}()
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
