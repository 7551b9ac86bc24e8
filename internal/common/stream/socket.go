package stream

import (
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/socket"
)

const (
	// maxUnsentBytes bounds what waits in the kernel ahead of a safety cut while the
	// link is slow. The rest stays in the sender's priority queue.
	maxUnsentBytes = 128 << 10
	// acknowledgementTimeout ends a connection whose peer's kernel does not answer, because
	// after a partition it may be deep in retransmission backoff.
	acknowledgementTimeout       = 5 * time.Second
	acknowledgementCheckInterval = 500 * time.Millisecond
	// minDistantRoundTrip is where 1% loss limits a connection to 9 MB/s, six times the store's log at its peak.
	// A nearer peer is worth no CPU for compression.
	minDistantRoundTrip = 2 * time.Millisecond
	// From minRemoteRoundTrip on, the initial congestion window allows only 1.4 MB/s, so a connection is slow without any loss.
	minRemoteRoundTrip = 10 * time.Millisecond
	// A nearer one is slow while it retransmits one segment in lossySegmentCount, which limits it to 5 MB/s at 10 ms.
	lossySegmentCount = 1000
	// segmentDecay makes the counts of segments cover about 30 s.
	segmentDecay = 1 - float64(acknowledgementCheckInterval)/float64(30*time.Second)
)

// Socket is the net.Conn under TLS. Once it belongs to a stream, Write only buffers,
// because crypto/tls cannot resume a write that would block.
type Socket struct {
	net.Conn
	raw        syscall.RawConn
	getTCPInfo func(syscall.RawConn) (*unix.TCPInfo, error)
	// direct does a stream's reads. gRPC's few messages gain nothing from it.
	direct      net.Conn
	isBuffering bool
	// silentIntervalCount is 0 unless a Read is waiting.
	silentIntervalCount atomic.Int32
	// unansweredTime belongs to the caller of isPeerUnreachable.
	unansweredTime time.Duration
	// roundTripMicros is the kernel's minimum of the last minutes, which no busy process or queue affects.
	roundTripMicros atomic.Uint32
	isLossy         atomic.Bool
	// These belong to the caller of isPeerUnreachable too.
	sentSegments, retransmittedSegments decayingCount

	mutex  sync.Mutex
	unsent []byte
	// unsentBytes is the length of unsent, for readers that must not wait for a flush.
	unsentBytes atomic.Int64
	// window applies to each flush.
	window          Window
	isWindowWidened atomic.Bool
	pacesCalls      atomic.Bool
}

// NewSocket wraps a *net.TCPConn before its TLS handshake.
func NewSocket(plain net.Conn) (*Socket, error) {
	raw, err := plain.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	direct, err := socket.Wrap(plain)
	return &Socket{Conn: plain, raw: raw, direct: direct, getTCPInfo: socket.GetTCPInfo}, errors.Join(err, socket.SetOption(raw, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes))
}

func (s *Socket) startBuffering() {
	s.isBuffering = true
	_, _ = s.readInfo() // The receiver reports a closed socket.
}

func (s *Socket) readInfo() (*unix.TCPInfo, error) {
	info, err := s.getTCPInfo(s.raw)
	// The kernel reports the largest value until it has a sample.
	if err == nil && info.Min_rtt != math.MaxUint32 {
		s.roundTripMicros.Store(info.Min_rtt)
	}
	return info, err
}

func (s *Socket) getRoundTrip() time.Duration {
	return time.Duration(s.roundTripMicros.Load()) * time.Microsecond
}

func (s *Socket) isDistant() bool {
	return s.getRoundTrip() >= minDistantRoundTrip
}

// isSlow reports whether the network limits the connection enough to spend CPU on fewer bytes and on faster recovery from a loss.
func (s *Socket) isSlow() bool {
	return s.isDistant() && (s.isLossy.Load() || s.getRoundTrip() >= minRemoteRoundTrip)
}

// decayingCount is the recent growth of a counter of the kernel.
type decayingCount struct {
	total  uint32
	recent float64
}

func (c *decayingCount) recordTotal(total uint32) (recent float64) {
	c.recent, c.total = c.recent*segmentDecay+float64(total-c.total), total
	return c.recent
}

func (s *Socket) recordLoss(info *unix.TCPInfo) {
	s.isLossy.Store(s.retransmittedSegments.recordTotal(info.Total_retrans)*lossySegmentCount > s.sentSegments.recordTotal(info.Data_segs_out))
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

// isPeerUnreachable is called once in each acknowledgementCheckInterval. TCP_USER_TIMEOUT
// would also end a connection whose peer is reachable and only does not read, such as a
// follower that writes a snapshot to a slow disk.
func (s *Socket) isPeerUnreachable() bool {
	info, err := s.readInfo()
	if err != nil {
		return false // The socket is closed, which the receiver reports.
	}
	s.recordLoss(info)
	// While the peer's window is closed, only the probes of that window need an answer.
	if info.Probes > 0 || info.Unacked > 0 && info.Snd_wnd > 0 {
		s.unansweredTime = min(s.unansweredTime+acknowledgementCheckInterval, time.Duration(info.Last_ack_recv)*time.Millisecond)
	} else {
		s.unansweredTime = 0
	}
	return s.unansweredTime >= acknowledgementTimeout
}

// discardUnsentOnClose keeps the kernel from delivering old messages once a partition heals.
func (s *Socket) discardUnsentOnClose() {
	_ = s.Conn.(*net.TCPConn).SetLinger(0) // It fails only if the socket is closed.
}

func (s *Socket) Write(data []byte) (int, error) {
	if s.pacesCalls.Load() {
		return s.writePaced(data)
	}
	if !s.isBuffering {
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A large frame arrives in TLS records, for which append would grow the buffer by a quarter, and so copy it five times.
	if len(s.unsent)+len(data) > cap(s.unsent) {
		s.unsent = slices.Grow(s.unsent, max(len(data), len(s.unsent)))
	}
	s.unsent = append(s.unsent, data...)
	s.unsentBytes.Store(int64(len(s.unsent)))
	return len(data), nil
}

// flush gives the kernel what it takes at once, or everything if mayBlock is set. Its
// only error is io.EOF.
func (s *Socket) flush(mayBlock bool) (isEmpty bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.window.extraBytes = 0; s.isWindowWidened.Load() {
		s.window.extraBytes = urgentRoomBytes
	}
	rest := s.unsent
	pollErr := s.raw.Write(func(descriptor uintptr) (isDone bool) {
		for err = nil; err == nil && len(rest) > 0; {
			sentBytes := len(rest)
			if mayBlock {
				sentBytes = min(sentBytes, s.waitForRoomLocked())
			} else if sentBytes = min(sentBytes, s.window.GetRoom(false)); sentBytes == 0 {
				err = syscall.EAGAIN
				return true
			}
			sentBytes, err = socket.Write(int(descriptor), rest[:sentBytes])
			s.window.ChargeBytes(sentBytes)
			rest = rest[sentBytes:]
			s.unsentBytes.Store(int64(len(rest)))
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
	// The receiver notices these two by itself, and may still read the peer's status. After any other, such as ENOBUFS, it would wait for ever.
	if !errors.Is(err, syscall.EPIPE) && !errors.Is(err, syscall.ECONNRESET) {
		s.Close()
	}
	return false, io.EOF
}
