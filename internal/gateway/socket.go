package gateway

import (
	"errors"
	"net"
	"syscall"
)

// sendBufferBytes bounds the kernel memory of a charger that does not read. It
// holds several seconds of grants to the busiest charger.
const sendBufferBytes = 32 << 10

var errSendBufferFull = errors.New("the socket's send buffer is full")

// socket is a TCP connection whose Write never blocks. When the send buffer is
// full, every frame in it is stale, and the connection is not worth keeping.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn
}

func newSocket(tcpConnection *net.TCPConn) (*socket, error) {
	if err := tcpConnection.SetWriteBuffer(sendBufferBytes); err != nil {
		return nil, err
	}
	raw, err := tcpConnection.SyscallConn()
	return &socket{TCPConn: tcpConnection, raw: raw}, err
}

func (s *socket) Write(data []byte) (int, error) {
	var writtenBytes int
	var writeErr error
	err := s.raw.Write(func(fd uintptr) bool {
		writtenBytes, writeErr = syscall.Write(int(fd), data)
		return true
	})
	switch {
	case err != nil:
		return 0, err
	case writeErr != nil && !errors.Is(writeErr, syscall.EAGAIN):
		return 0, writeErr
	case writtenBytes < len(data):
		return max(writtenBytes, 0), errSendBufferFull
	default:
		return writtenBytes, nil
	}
}
