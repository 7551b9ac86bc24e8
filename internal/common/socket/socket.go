// Package socket reads and writes non-blocking sockets without telling the Go
// scheduler. For an ordinary system call the scheduler wakes its monitor thread,
// which then polls every 20 µs and may hand the processor to another thread. On a
// server that handles a few small messages at a time, that costs more than the
// call. journal/hot-path.md has the measurements.
package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// CallNonblocking makes a system call that takes a descriptor and a buffer and
// cannot block. Linux returns EINTR only from a call that sleeps, so there is no
// retry. The runtime ignores the SIGPIPE of a write to a closed socket.
func CallNonblocking(number uintptr, descriptor int, data unsafe.Pointer, length int) (int, error) {
	result, _, errno := syscall.RawSyscall6(number, uintptr(descriptor), uintptr(data), uintptr(length), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}

// Read is syscall.Read for a non-blocking socket. recvfrom skips the file layer and
// its permission checks.
func Read(descriptor int, buffer []byte) (int, error) {
	return CallNonblocking(syscall.SYS_RECVFROM, descriptor, unsafe.Pointer(unsafe.SliceData(buffer)), len(buffer))
}

// Write is syscall.Write for a non-blocking socket. sendto skips the file layer too.
func Write(descriptor int, data []byte) (int, error) {
	return CallNonblocking(syscall.SYS_SENDTO, descriptor, unsafe.Pointer(unsafe.SliceData(data)), len(data))
}

// connection still waits in the runtime's poller, so deadlines and Close work.
type connection struct {
	*net.TCPConn
	raw syscall.RawConn
}

// Wrap makes a *net.TCPConn use Read and Write.
func Wrap(plain net.Conn) (net.Conn, error) {
	tcp := plain.(*net.TCPConn)
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	return &connection{tcp, raw}, nil
}

func (c *connection) Read(buffer []byte) (count int, err error) {
	pollErr := c.raw.Read(func(descriptor uintptr) (isDone bool) {
		count, err = Read(int(descriptor), buffer)
		return !errors.Is(err, syscall.EAGAIN)
	})
	if pollErr == nil && err == nil && count == 0 && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, c.describeError("read", pollErr, err)
}

func (c *connection) Write(data []byte) (total int, err error) {
	pollErr := c.raw.Write(func(descriptor uintptr) (isDone bool) {
		for err = nil; err == nil && total < len(data); {
			var count int
			count, err = Write(int(descriptor), data[total:])
			total += count
		}
		return !errors.Is(err, syscall.EAGAIN)
	})
	return total, c.describeError("write", pollErr, err)
}

// describeError returns the error that a net.TCPConn would.
func (c *connection) describeError(operation string, pollErr, callErr error) error {
	cause := errors.Unwrap(pollErr)
	if pollErr == nil {
		cause = os.NewSyscallError(operation, callErr)
	}
	if cause == nil {
		return nil
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}
