package stream

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/socket"
)

const (
	// maxUnsentBytes bounds what waits in the kernel ahead of a safety cut while the
	// link is slow. The rest stays in the sender's priority queue.
	maxUnsentBytes = 128 << 10
	// userTimeoutMillis ends a connection whose data stays unacknowledged, because after
	// a partition it may be deep in retransmission backoff.
	userTimeoutMillis = 5000
)

// Socket is the net.Conn under TLS. Once it belongs to a stream, Write only buffers,
// because crypto/tls cannot resume a write that would block.
type Socket struct {
	net.Conn
	raw syscall.RawConn
	// direct does a stream's reads. gRPC's few messages gain nothing from it.
	direct      net.Conn
	isBuffering bool
	// silentIntervalCount is 0 unless a Read is waiting.
	silentIntervalCount atomic.Int32

	mutex  sync.Mutex
	unsent []byte
}

// NewSocket wraps a *net.TCPConn before its TLS handshake.
func NewSocket(plain net.Conn) (*Socket, error) {
	raw, err := plain.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	direct, err := socket.Wrap(plain)
	return &Socket{Conn: plain, raw: raw, direct: direct}, errors.Join(err,
		socket.SetOption(raw, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes),
		socket.SetOption(raw, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, userTimeoutMillis))
}

func (s *Socket) startBuffering() {
	s.isBuffering = true
}

func (s *Socket) Read(buffer []byte) (int, error) {
	if !s.isBuffering {
		return s.Conn.Read(buffer)
	}
	s.silentIntervalCount.Store(1)
	defer s.silentIntervalCount.Store(0)
	return s.direct.Read(buffer)
}

// countSilentInterval returns the number of its calls during the Read in progress. A
// receiver that is busy or paused thus does not blame its peer.
func (s *Socket) countSilentInterval() int32 {
	count := s.silentIntervalCount.Load()
	if count == 0 || !s.silentIntervalCount.CompareAndSwap(count, count+1) {
		return 0
	}
	return count
}

func (s *Socket) Write(data []byte) (int, error) {
	if !s.isBuffering {
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsent = append(s.unsent, data...)
	return len(data), nil
}

// flush gives the kernel what it takes at once, or everything if mayBlock is set. Its
// only error is io.EOF.
func (s *Socket) flush(mayBlock bool) (isEmpty bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rest := s.unsent
	pollErr := s.raw.Write(func(descriptor uintptr) (isDone bool) {
		for err = nil; err == nil && len(rest) > 0; {
			var sentBytes int
			sentBytes, err = socket.Write(int(descriptor), rest)
			rest = rest[sentBytes:]
		}
		return !mayBlock || !errors.Is(err, syscall.EAGAIN)
	})
	if len(rest) == 0 {
		s.unsent = recycleBuffer(s.unsent)
		return true, nil
	}
	s.unsent = rest
	if pollErr == nil && errors.Is(err, syscall.EAGAIN) {
		return false, nil
	}
	return false, io.EOF
}
