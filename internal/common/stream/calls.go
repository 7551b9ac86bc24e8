package stream

import (
	"context"
	"net"

	"google.golang.org/grpc/peer"
)

// callConnection is a connection of a gRPC server. Its local address is all of it that gRPC shows to a handler.
type callConnection struct {
	net.Conn
	socket *Socket
}

type callAddress struct {
	net.Addr
	socket *Socket
}

func (c callConnection) LocalAddr() net.Addr {
	return callAddress{c.Conn.LocalAddr(), c.socket}
}

// ExposeToCalls takes the TLS connection on s, and returns one whose gRPC handlers can use PaceCalls.
func (s *Socket) ExposeToCalls(secure net.Conn) net.Conn {
	return callConnection{secure, s}
}

// PaceCalls is PaceServerLink for the context of a gRPC handler. It applies to all further responses on that connection.
func PaceCalls(ctx context.Context) {
	if caller, exists := peer.FromContext(ctx); exists {
		if address, isExposed := caller.LocalAddr.(callAddress); isExposed {
			address.socket.pacesCalls.Store(true)
		}
	}
}

// writePaced is Write for a connection of gRPC.
func (s *Socket) writePaced(data []byte) (writtenBytes int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.window.Measure == nil {
		_, _ = s.readInfo() // The write reports a closed socket.
		s.window = Window{Measure: s.measureDelivery}
	}
	for err == nil && writtenBytes < len(data) {
		rest, count := data[writtenBytes:], 0
		count, err = s.Conn.Write(rest[:min(len(rest), s.waitForRoomLocked())])
		s.window.ChargeBytes(count)
		writtenBytes += count
	}
	return writtenBytes, err
}
