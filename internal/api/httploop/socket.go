package httploop

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/socket"
)

// Socket is a TCP connection that blocks while net/http has it, and does not while a loop has.
type Socket struct {
	polled socket.Polled
	// tcp is nil while a loop has the socket.
	tcp                         *net.TCPConn
	localAddress, remoteAddress net.Addr
	// unsent is what the kernel has not taken from a loop.
	unsent []byte
}

// NewSocket takes accepted, which is tcp or a wrapper of it that buffers nothing after the first request.
func NewSocket(accepted net.Conn, tcp *net.TCPConn) *Socket {
	return &Socket{polled: socket.Polled{Blocking: accepted}, tcp: tcp, localAddress: tcp.LocalAddr(), remoteAddress: tcp.RemoteAddr()}
}

func getSocket(stream net.Conn) *Socket {
	if secure, isTLS := stream.(*tls.Conn); isTLS {
		stream = secure.NetConn()
	}
	return stream.(*Socket)
}

func (s *Socket) detach() error {
	tcp := s.tcp
	s.tcp = nil
	return s.polled.Detach(tcp)
}

// attach also sends the rest of a response, within timeout.
func (s *Socket) attach(timeout time.Duration) (err error) {
	if s.tcp, err = s.polled.Attach(); err != nil || len(s.unsent) == 0 {
		return err
	}
	if err = s.SetWriteDeadline(time.Now().Add(timeout)); err == nil {
		_, err = s.tcp.Write(s.unsent)
	}
	s.unsent = nil
	return err
}

func (s *Socket) Read(buffer []byte) (int, error) { return s.polled.Read(buffer) }

// Write keeps what would block a loop, because crypto/tls cannot resume a write.
func (s *Socket) Write(data []byte) (writtenBytes int, err error) {
	if len(s.unsent) == 0 {
		if writtenBytes, err = s.polled.Write(data); !errors.Is(err, socket.ErrSendBufferFull) {
			return writtenBytes, err
		}
	}
	// crypto/tls also writes in answer to a key update, so a client that does not read could cause any amount.
	if len(s.unsent) > maxUnsentBytes {
		return 0, socket.ErrSendBufferFull
	}
	s.unsent = append(s.unsent, data[writtenBytes:]...)
	return len(data), nil
}

const maxUnsentBytes = 64 << 10

// Close implements net.Conn.
func (s *Socket) Close() error { return s.polled.Close() }

// CloseWrite lets net/http send an early refusal without a reset.
func (s *Socket) CloseWrite() error { return s.tcp.CloseWrite() }

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return s.localAddress }

// RemoteAddr implements net.Conn.
func (s *Socket) RemoteAddr() net.Addr { return s.remoteAddress }

// SetDeadline does nothing while a loop has the socket.
func (s *Socket) SetDeadline(deadline time.Time) error {
	return s.getDeadlineOwner().SetDeadline(deadline)
}

// SetReadDeadline is like SetDeadline.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	return s.getDeadlineOwner().SetReadDeadline(deadline)
}

// SetWriteDeadline is like SetDeadline.
func (s *Socket) SetWriteDeadline(deadline time.Time) error {
	return s.getDeadlineOwner().SetWriteDeadline(deadline)
}

func (s *Socket) getDeadlineOwner() net.Conn {
	if s.tcp == nil {
		return &s.polled
	}
	return s.tcp
}

// returnedConnection gives net/http the bytes that a loop has read and not served.
type returnedConnection struct {
	net.Conn
	unread []byte
}

func (c *returnedConnection) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	byteCount := copy(buffer, c.unread)
	c.unread = c.unread[byteCount:]
	return byteCount, nil
}

func (c *returnedConnection) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// returnListener is where net/http accepts the connections that the loops return.
type returnListener struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newReturnListener(address net.Addr) *returnListener {
	return &returnListener{address: address, connections: make(chan net.Conn), closed: make(chan struct{})}
}

func (l *returnListener) deliver(returned net.Conn) (isAccepted bool) {
	select {
	case l.connections <- returned:
		return true
	case <-l.closed:
		return false
	}
}

func (l *returnListener) Accept() (net.Conn, error) {
	select {
	case returned := <-l.connections:
		return returned, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *returnListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *returnListener) Addr() net.Addr { return l.address }
