package stream

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// modelLink has an unbounded queue, as a modem's seems to TCP.
type modelLink struct {
	bytesPerSecond int
	roundTrip      time.Duration
	// sentBytes have entered the queue. servedBytes has those that had left it, for each millisecond.
	sentBytes   int
	servedBytes []int
}

func (l *modelLink) measureDelivery() (Delivery, bool) {
	acknowledgedBytes := l.servedBytes[max(len(l.servedBytes)-1-int(l.roundTrip.Milliseconds()), 0)]
	return Delivery{AcknowledgedBytes: acknowledgedBytes, OutstandingBytes: l.sentBytes - acknowledgedBytes, MinRoundTrip: l.roundTrip}, true
}

// saturate returns the longest wait in the queue and the rate, both of the second half of duration.
func (l *modelLink) saturate(window *Window, duration time.Duration) (maxDelay time.Duration, bytesPerSecond int) {
	count := int(duration.Milliseconds())
	for index := range count {
		roomBytes := window.GetRoom(false)
		window.ChargeBytes(roomBytes)
		l.sentBytes += roomBytes
		servedBytes := min(l.servedBytes[len(l.servedBytes)-1]+l.bytesPerSecond/1000, l.sentBytes)
		if l.servedBytes = append(l.servedBytes, servedBytes); index >= count/2 {
			maxDelay = max(maxDelay, time.Duration(l.sentBytes-servedBytes)*time.Second/time.Duration(l.bytesPerSecond))
		}
		time.Sleep(time.Millisecond)
	}
	last := len(l.servedBytes) - 1
	return maxDelay, (l.servedBytes[last] - l.servedBytes[last-count/2]) * 1000 / (count / 2)
}

func TestWindowFillsALinkAndKeepsItsQueueShort(t *testing.T) {
	for name, test := range map[string]struct {
		bytesPerSecond int
		roundTrip      time.Duration
		isSite         bool
	}{
		"cellular":  {32_000, 60 * time.Millisecond, true},
		"satellite": {250_000, 600 * time.Millisecond, true},
		"zones":     {250_000, 70 * time.Millisecond, false},
		"fast":      {100_000_000, 2 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link := &modelLink{bytesPerSecond: test.bytesPerSecond, roundTrip: test.roundTrip, servedBytes: []int{0}}
				window := &Window{Measure: link.measureDelivery, IsSite: test.isSite}
				for range 2 {
					maxDelay, bytesPerSecond := link.saturate(window, 20*time.Second)
					assert.Less(t, maxDelay, 250*time.Millisecond)
					assert.Greater(t, bytesPerSecond, link.bytesPerSecond*9/10)
					link.bytesPerSecond /= 2
				}
			})
		})
	}
}

func TestFullWindowKeepsItsReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &modelLink{roundTrip: 70 * time.Millisecond, servedBytes: []int{0}}
		window := &Window{Measure: link.measureDelivery}
		link.sentBytes = window.GetRoom(false)
		window.ChargeBytes(link.sentBytes)
		assert.Zero(t, window.GetRoom(false))
		assert.Equal(t, serverMarginBytes, window.GetRoom(true))
	})
}

func TestWindowCountsWhatThePeerHasNotAcknowledged(t *testing.T) {
	local, _ := connectToDistantPeer(t, 70_000)
	window := NewWindow(local.ctx, false)
	require.Equal(t, serverMarginBytes, window.GetRoom(false))
	_, err := local.socket.Write(make([]byte, windowFillingBytes))
	require.NoError(t, err)
	_, err = local.socket.flush(false)
	require.NoError(t, err)
	delivery, _ := window.Measure()
	assert.Greater(t, delivery.OutstandingBytes, serverMarginBytes)
	assert.InDelta(t, windowFillingBytes-int(local.socket.unsentBytes.Load()), delivery.AcknowledgedBytes+delivery.OutstandingBytes, 1)

	near, _ := connectToPeer(t)
	window = NewWindow(near.ctx, false)
	assert.Equal(t, Unlimited, window.GetRoom(false))
}
