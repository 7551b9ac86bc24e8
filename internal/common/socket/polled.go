package socket

import (
	"errors"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// minReadBytes is the least free capacity that AppendAvailable reads into.
const minReadBytes = 512

// errWouldBlock is a temporary net.Error. crypto/tls keeps a partial record
// after such an error of Read, and resumes at the next call.
var errWouldBlock error = syscall.EAGAIN

// ErrSendBufferFull is permanent, because part of the data may have been sent.
var ErrSendBufferFull = errors.New("the socket's send buffer is full")

// Polled is the net.Conn under a tls.Conn that an event loop serves. After Detach
// it never blocks, the runtime's network poller does not watch it, and it is not
// safe for concurrent use.
type Polled struct {
	// Blocking carries the handshake, which crypto/tls cannot suspend. Detach sets it to nil.
	Blocking net.Conn
	// descriptor is -1 once the socket is closed.
	descriptor int
	// isReadable permits one read, so a ready socket costs one system call. A
	// Poller reports the socket again if that read leaves data behind.
	isReadable bool
}

// Detach closes tcpConnection, which underlies Blocking, and continues on a duplicate.
func (s *Polled) Detach(tcpConnection *net.TCPConn) (err error) {
	s.Blocking = nil
	s.descriptor, err = Detach(tcpConnection)
	return err
}

// Detach closes connection, and returns a duplicate of its descriptor that the runtime does not watch, or -1.
func Detach(connection interface {
	syscall.Conn
	io.Closer
}) (duplicate int, err error) {
	defer connection.Close()
	raw, err := connection.SyscallConn()
	if err != nil {
		return -1, err
	}
	duplicate = -1
	var duplicateErr error
	err = raw.Control(func(descriptor uintptr) {
		duplicate, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	return duplicate, errors.Join(err, duplicateErr)
}

// GetDescriptor returns the descriptor of a detached socket, or -1 after Close.
func (s *Polled) GetDescriptor() int {
	return s.descriptor
}

// AppendAvailable reads the socket once, so that no peer can occupy the caller, and
// appends all that source, the tls.Conn above it, can then return. An error ends
// the connection; the data before it is valid.
func (s *Polled) AppendAvailable(buffer []byte, source io.Reader) ([]byte, error) {
	s.isReadable = true
	for {
		buffer = slices.Grow(buffer, minReadBytes)
		readBytes, err := source.Read(buffer[len(buffer):cap(buffer)])
		buffer = buffer[:len(buffer)+readBytes]
		if errors.Is(err, errWouldBlock) {
			return buffer, nil
		} else if err != nil {
			return buffer, err
		}
	}
}

func (s *Polled) Read(buffer []byte) (int, error) {
	if s.Blocking != nil {
		return s.Blocking.Read(buffer)
	}
	if !s.isReadable {
		return 0, errWouldBlock
	}
	s.isReadable = false
	readBytes, err := Read(s.descriptor, buffer)
	if readBytes == 0 && err == nil {
		return 0, io.EOF
	}
	return readBytes, err
}

func (s *Polled) Write(data []byte) (int, error) {
	if s.Blocking != nil {
		return s.Blocking.Write(data)
	}
	writtenBytes, err := Write(s.descriptor, data)
	if errors.Is(err, errWouldBlock) || (err == nil && writtenBytes < len(data)) {
		err = ErrSendBufferFull
	}
	return writtenBytes, err
}

// Close also removes the socket from its Poller.
func (s *Polled) Close() error {
	if s.Blocking != nil {
		return s.Blocking.Close()
	}
	descriptor := s.descriptor
	s.descriptor = -1
	return unix.Close(descriptor)
}

// LocalAddr returns nil.
func (*Polled) LocalAddr() net.Addr { return nil }

// RemoteAddr returns nil.
func (*Polled) RemoteAddr() net.Addr { return nil }

// SetDeadline does nothing. Set the handshake's deadline on Blocking.
func (*Polled) SetDeadline(time.Time) error { return nil }

// SetReadDeadline does nothing.
func (*Polled) SetReadDeadline(time.Time) error { return nil }

// SetWriteDeadline does nothing.
func (*Polled) SetWriteDeadline(time.Time) error { return nil }
