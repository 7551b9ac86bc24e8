package stream

import (
	"time"

	"golang.org/x/sys/unix"
)

// Backlog is what the network has yet to take of a distant connection, in bytes before compression at its recent ratio.
type Backlog struct {
	UnsentBytes int
	// BytesPerSecond is what the congestion window allows now.
	BytesPerSecond float64
}

// GetRoomBytes returns what may be added so that a further message waits for at most delay. It is negative beyond that.
func (b Backlog) GetRoomBytes(delay time.Duration) int {
	return int(b.BytesPerSecond*delay.Seconds()) - b.UnsentBytes
}

// MeasureBacklog reports false for a near peer, whose backlog comes from its CPU or disk and not from the network.
func (s *Sender[T]) MeasureBacklog() (backlog Backlog, isDistant bool) {
	if s.connection == nil || !s.connection.socket.isDistant() {
		return Backlog{}, false
	}
	socket := s.connection.socket
	info, err := socket.readInfo()
	if err != nil {
		return Backlog{}, true // A closed socket takes nothing.
	}
	roundTrip := time.Duration(max(info.Rtt, info.Min_rtt)) * time.Microsecond
	ratio := s.connection.compressor.getRatio()
	return Backlog{
		UnsentBytes:    int(ratio * float64(int64(info.Notsent_bytes)+socket.unsentBytes.Load())),
		BytesPerSecond: ratio * float64(info.Snd_cwnd) * float64(info.Snd_mss) / roundTrip.Seconds(),
	}, true
}

// HasUnreadInput reports whether the kernel holds bytes from the stream's peer that its receiver has yet to read.
func (s *Sender[T]) HasUnreadInput() bool {
	unreadBytes := 0
	if s.connection != nil {
		// The receiver reports a closed socket.
		_ = s.connection.socket.raw.Control(func(descriptor uintptr) { unreadBytes, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) })
	}
	return unreadBytes > 0
}
