package ocppserver

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
)

// upstreamPongTimeout exceeds csms.HoldTimeout, so that a slow CSMS is judged by its replies.
const upstreamPongTimeout = 30 * time.Second

// pinger forwards a charger's pings to the CSMS, which may close a connection that is idle between two heartbeats.
// Unlike pings on a timer, they end when the charger abandons its connection.
type pinger struct {
	socket *websocket.Conn
	// handleFailure must close socket. TCP sends no keepalive while a ping is unacknowledged, so it would notice a dead link late.
	handleFailure func(error)
	pongTimeout   time.Duration
	isWaiting     atomic.Bool
}

// forwardPing does not block. It does nothing if p is nil, or while an earlier ping awaits its pong.
func (p *pinger) forwardPing() {
	if p == nil || p.isWaiting.Swap(true) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), p.pongTimeout)
		defer cancel()
		if err := p.socket.Ping(ctx); err != nil {
			p.handleFailure(err)
			return
		}
		p.isWaiting.Store(false)
	}()
}
