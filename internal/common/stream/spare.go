package stream

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc"
)

// Spare is a connection whose handshakes are done and which has no call yet. With a distant
// peer, a call on it starts two round trips sooner.
type Spare struct {
	connection *connection
}

// NewSpare takes ownership of secure, the TLS connection over socket. The end of ctx closes it, also after Open.
func NewSpare(ctx context.Context, socket *Socket, secure net.Conn) *Spare {
	c := newConnection(ctx, socket, secure)
	// Pings and the peer's close must be read. The first other frame is left to the call.
	c.receiveMutex.Lock()
	go func() {
		defer c.receiveMutex.Unlock()
		_ = c.skipPingsLocked() // A failure ends the context.
	}()
	return &Spare{c}
}

// Done returns a channel that is closed when the connection has ended.
func (s *Spare) Done() <-chan struct{} {
	return s.connection.ctx.Done()
}

// Open is like the function of that name. It closes the connection and returns nil if that has failed or
// waits for a retransmission, which takes seconds after a partition.
func (s *Spare) Open(ctx context.Context, description *grpc.StreamDesc, method string) grpc.ClientStream {
	c := s.connection
	if info, err := c.socket.readInfo(); err != nil || info.Retransmits > 0 {
		c.cancel(errUnreachablePeer)
		return nil
	}
	stopWatch := context.AfterFunc(ctx, func() { c.cancel(context.Cause(ctx)) })
	context.AfterFunc(c.ctx, func() { stopWatch() })
	opened, _ := openCall(c, description, method) // The caller tries a new connection.
	return opened
}

// GetRoundTrip takes the context of a stream. It returns the round trip of the network alone, or 0 for a near peer.
func GetRoundTrip(ctx context.Context) time.Duration {
	if c, isStream := ctx.Value(connectionKey{}).(*connection); isStream && c.socket.isDistant() {
		return c.socket.getRoundTrip()
	}
	return 0
}
