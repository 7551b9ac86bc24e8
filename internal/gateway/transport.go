package gateway

import (
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/socket"
)

// sendBufferBytes bounds the kernel memory of a charger that does not read. It
// holds hundreds of unsent grants.
const sendBufferBytes = 32 << 10

// errWouldBlock is a temporary net.Error. crypto/tls keeps a partial record
// after such an error of Read, and resumes at the next call.
var errWouldBlock error = syscall.EAGAIN

var errSendBufferFull = errors.New("the socket's send buffer is full")

// transport lies under a tls.Conn, so that the blocking connection of the
// handshake can be replaced by a polledSocket.
type transport struct {
	net.Conn
}

// polledSocket is a net.Conn that never blocks and that the runtime's network poller
// does not watch. It is not safe for concurrent use.
type polledSocket struct {
	// descriptor is -1 once the socket is closed.
	descriptor int
	// isReadable permits one read, so a ready socket costs one system call. The
	// poller reports the socket again if that read leaves data behind.
	isReadable bool
}

// detachSocket closes tcpConnection and returns a duplicate of it.
func detachSocket(tcpConnection *net.TCPConn) (*polledSocket, error) {
	defer tcpConnection.Close()
	if err := tcpConnection.SetWriteBuffer(sendBufferBytes); err != nil {
		return nil, err
	}
	raw, err := tcpConnection.SyscallConn()
	if err != nil {
		return nil, err
	}
	var detached polledSocket
	var duplicateErr error
	err = raw.Control(func(descriptor uintptr) {
		detached.descriptor, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	return &detached, errors.Join(err, duplicateErr)
}

func (s *polledSocket) Read(buffer []byte) (int, error) {
	if !s.isReadable {
		return 0, errWouldBlock
	}
	s.isReadable = false
	readBytes, err := socket.Read(s.descriptor, buffer)
	if readBytes == 0 && err == nil {
		return 0, io.EOF
	}
	return readBytes, err
}

// Write fails for good when the send buffer is full: every frame in it is then
// stale, and the charger is better served by a new connection.
func (s *polledSocket) Write(data []byte) (int, error) {
	writtenBytes, err := socket.Write(s.descriptor, data)
	if errors.Is(err, errWouldBlock) || (err == nil && writtenBytes < len(data)) {
		err = errSendBufferFull
	}
	return writtenBytes, err
}

func (s *polledSocket) Close() error {
	descriptor := s.descriptor
	s.descriptor = -1
	return unix.Close(descriptor)
}

// The rest of net.Conn. A socket that never blocks needs no deadlines.

func (*polledSocket) LocalAddr() net.Addr              { return nil }
func (*polledSocket) RemoteAddr() net.Addr             { return nil }
func (*polledSocket) SetDeadline(time.Time) error      { return nil }
func (*polledSocket) SetReadDeadline(time.Time) error  { return nil }
func (*polledSocket) SetWriteDeadline(time.Time) error { return nil }
