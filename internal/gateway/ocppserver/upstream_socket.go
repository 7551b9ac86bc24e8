package ocppserver

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/wsconn"
)

// upstreamPongTimeout exceeds csms.HoldTimeout, so that a slow CSMS is judged by its replies.
const upstreamPongTimeout = 30 * time.Second

var errPongTimeout = fmt.Errorf("no pong: %w", context.DeadlineExceeded)

// upstreamSocket is one connection to the CSMS. It needs one call of either readMessages or discard.
type upstreamSocket struct {
	*wsconn.Conn
	version codec.Version

	handleMessage func(message []byte)
	// result receives why the connection has ended.
	result chan error
	// pongTimer is nil unless a ping awaits its pong.
	pongTimer     atomic.Pointer[time.Timer]
	isPongOverdue atomic.Bool
}

func newUpstreamSocket(conn *wsconn.Conn, version codec.Version) *upstreamSocket {
	return &upstreamSocket{Conn: conn, version: version, result: make(chan error, 1)}
}

// discard does nothing if s is nil.
func (s *upstreamSocket) discard() {
	if s != nil {
		s.ShutDown()
		s.Start(wsconn.Discard{})
	}
}

// readMessages returns why the connection has ended, after the last call of handle.
func (s *upstreamSocket) readMessages(ctx context.Context, handle func(message []byte)) error {
	defer context.AfterFunc(ctx, s.ShutDown)()
	s.handleMessage = handle
	s.Start(s)
	err := <-s.result
	return cmp.Or(context.Cause(ctx), err)
}

// forwardPing passes a charger's ping on, because the CSMS may close a connection that is idle between two heartbeats. Unlike
// pings on a timer, these end when the charger abandons its connection. It does nothing while an earlier ping awaits its pong.
// Its calls must not overlap.
func (s *upstreamSocket) forwardPing(pongTimeout time.Duration) {
	if s.pongTimer.Load() != nil {
		return
	}
	// TCP sends no keepalive while a ping is unacknowledged, so it would notice a dead link late.
	s.pongTimer.Store(time.AfterFunc(pongTimeout, func() {
		s.isPongOverdue.Store(true)
		s.ShutDown()
	}))
	s.WritePing()
}

// HandleMessage implements wsconn.Handler.
func (s *upstreamSocket) HandleMessage(message []byte) {
	s.handleMessage(message)
}

// HandlePing implements wsconn.Handler.
func (*upstreamSocket) HandlePing() {}

// HandlePong implements wsconn.Handler.
func (s *upstreamSocket) HandlePong() {
	if timer := s.pongTimer.Swap(nil); timer != nil {
		timer.Stop()
	}
}

// HandleEnd implements wsconn.Handler.
func (s *upstreamSocket) HandleEnd(cause error) {
	if s.isPongOverdue.Load() {
		cause = errPongTimeout
	}
	s.result <- cause
}
