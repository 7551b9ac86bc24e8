package stream

import (
	"context"
	"math"
	"time"
)

// Bytes that a socket has taken cannot be overtaken, whether they wait in the kernel or in the queue of a modem. Neither the
// congestion window nor a fixed size bounds that wait in time. So bulk data is sent only while the unacknowledged bytes are
// fewer than the peer has acknowledged in the last round trip and queueDelay. See journal/early-updates.md.
const (
	queueDelay = 80 * time.Millisecond
	// The margin lets a window grow. It is TCP's initial window between servers, and 60 ms of minBytesPerSecond for a site.
	serverMarginBytes, siteMarginBytes = 14 << 10, 2 << 10
	// urgentRoomBytes widen the window for data that a safety write may wait for. They are 65 ms of 4 Mbit/s, and twice
	// the congestion window at 70 ms and 1% loss.
	urgentRoomBytes = 32 << 10
	// minBytesPerSecond, or 256 kbit/s, is assumed of a link that has delivered less, for up to serverMarginBytes.
	minBytesPerSecond = 32_000
	// minRoomBytes keeps the headers of a packet small beside its data.
	minRoomBytes = 1 << 10
	// maxMeasurementAge spares a busy connection a system call for each message.
	maxMeasurementAge = 5 * time.Millisecond
	minPollInterval   = 2 * time.Millisecond
	// Unlimited is the room of a near peer, whose backlog comes from its CPU and not from the network.
	Unlimited = math.MaxInt
)

// Delivery is a connection's progress at one time.
type Delivery struct {
	// AcknowledgedBytes counts from the connection's start. The kernel holds the other OutstandingBytes, whether sent or not.
	AcknowledgedBytes, OutstandingBytes int
	MinRoundTrip                        time.Duration
}

type deliverySample struct {
	measuredAt        time.Time
	acknowledgedBytes int
}

// Window admits data at the rate at which a link delivers it. It is not safe for concurrent use, and its zero value is Unlimited.
type Window struct {
	// Measure reports false for a near peer.
	Measure func() (delivery Delivery, isDistant bool)
	// IsSite is set if either end is a site node.
	IsSite bool

	// samples is oldest first, and roomBytes is the result of the latest measurement less the charges since.
	samples   []deliverySample
	roomBytes int
	roundTrip time.Duration
	// extraBytes is added to the room.
	extraBytes int
}

// NewWindow takes the context of a stream.
func NewWindow(ctx context.Context, isSite bool) Window {
	if c, exists := ctx.Value(connectionKey{}).(*connection); exists {
		return Window{Measure: c.socket.measureDelivery, IsSite: isSite}
	}
	return Window{}
}

func (w *Window) getMarginBytes() int {
	if w.IsSite {
		return siteMarginBytes
	}
	return serverMarginBytes
}

// GetRoom returns how many bytes may be sent now, which may be 0. With usesReserve, that is one more
// margin, so that small messages pass while bulk data fills the window.
func (w *Window) GetRoom(usesReserve bool) int {
	if w.Measure == nil {
		return Unlimited
	}
	if count := len(w.samples); count == 0 || w.roomBytes+w.extraBytes < w.getMarginBytes() || time.Since(w.samples[count-1].measuredAt) > maxMeasurementAge {
		delivery, isDistant := w.Measure()
		if !isDistant {
			w.samples = nil
			return Unlimited
		}
		w.recordDelivery(delivery, time.Now())
	}
	roomBytes := w.roomBytes + w.extraBytes
	if usesReserve {
		roomBytes += w.getMarginBytes()
	}
	if roomBytes < minRoomBytes {
		return 0
	}
	return roomBytes
}

// GetPollInterval returns the wait of a sender that has found no room. It grows with the round trip, since many sites may be cut off at once.
func (w *Window) GetPollInterval() time.Duration {
	return min(max(minPollInterval, w.roundTrip/8), queueDelay/4)
}

// ChargeBytes follows each message that is sent. The next measurement replaces the charge by the compressed size.
func (w *Window) ChargeBytes(sizeBytes int) {
	w.roomBytes -= sizeBytes
}

func (w *Window) recordDelivery(delivery Delivery, now time.Time) {
	if count := len(w.samples); count == 0 || now.Sub(w.samples[count-1].measuredAt) >= minPollInterval/2 {
		w.samples = append(w.samples, deliverySample{now, delivery.AcknowledgedBytes})
	}
	w.roundTrip = delivery.MinRoundTrip
	period := delivery.MinRoundTrip + max(queueDelay, delivery.MinRoundTrip/4)
	for now.Sub(w.samples[0].measuredAt) > period {
		w.samples = w.samples[1:]
	}
	deliveredBytes := delivery.AcknowledgedBytes - w.samples[0].acknowledgedBytes
	w.roomBytes = max(deliveredBytes+w.getMarginBytes(), min(int(minBytesPerSecond*period.Seconds()), serverMarginBytes)) - delivery.OutstandingBytes
}

func (s *Socket) measureDelivery() (delivery Delivery, isDistant bool) {
	if !s.isDistant() {
		return Delivery{}, false
	}
	info, err := s.readInfo()
	if err != nil {
		return Delivery{}, false // The next write to the closed socket fails.
	}
	// The kernel counts a client's SYN as an acknowledged byte.
	inFlightBytes := max(int(info.Bytes_sent-info.Bytes_retrans)-int(info.Bytes_acked), 0)
	return Delivery{AcknowledgedBytes: int(info.Bytes_acked), OutstandingBytes: inFlightBytes + int(info.Notsent_bytes), MinRoundTrip: s.getRoundTrip()}, true
}

// PaceUplink takes the context of a stream between a site and a store. Each further Send waits for a Window,
// so that the stream fills no queue that the site's other connections share.
func PaceUplink(ctx context.Context) {
	setWindow(ctx, true)
}

// PaceServerLink is PaceUplink for a stream between servers.
func PaceServerLink(ctx context.Context) {
	setWindow(ctx, false)
}

// WidenWindow adds urgentRoomBytes to the Window of a paced stream until the next call. It does not wait for a Send.
func WidenWindow(ctx context.Context, isWidened bool) {
	if c, exists := ctx.Value(connectionKey{}).(*connection); exists {
		c.socket.isWindowWidened.Store(isWidened)
	}
}

func setWindow(ctx context.Context, isSite bool) {
	if c, exists := ctx.Value(connectionKey{}).(*connection); exists {
		c.socket.mutex.Lock()
		defer c.socket.mutex.Unlock()
		c.socket.window = NewWindow(ctx, isSite)
	}
}

// waitForRoomLocked ends at the latest when the socket is closed.
func (s *Socket) waitForRoomLocked() (roomBytes int) {
	for roomBytes = s.window.GetRoom(false); roomBytes == 0; roomBytes = s.window.GetRoom(false) {
		time.Sleep(s.window.GetPollInterval())
	}
	return roomBytes
}
