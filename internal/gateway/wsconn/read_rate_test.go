package wsconn

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// encodeMessage returns the frames of a message of byteCount, with at most fragmentBytes in each.
func encodeMessage(byteCount, fragmentBytes int) (frames []byte) {
	for opCode := ws.OpText; byteCount > 0; opCode, byteCount = ws.OpContinuation, byteCount-fragmentBytes {
		frame := ws.NewFrame(opCode, byteCount <= fragmentBytes, make([]byte, min(byteCount, fragmentBytes)))
		frames = append(frames, ws.MustCompileFrame(ws.MaskFrameInPlace(frame))...)
	}
	return frames
}

// newThrottledConn returns a Conn without a socket that has used up its burst.
func newThrottledConn(budget *Budget, isExpedited bool) *Conn {
	c := NewConn(nil, Upgraded{IsCompressed: true}, budget)
	c.reader.handler = Discard{}
	c.reader.countBytes(BurstBytes, false)
	c.SetExpedited(isExpedited)
	return c
}

func measureRead(t *testing.T, c *Conn, frames ...[]byte) time.Duration {
	startedAt := time.Now()
	assert.NoError(t, c.reader.handleInput(bytes.Join(frames, nil), true))
	return time.Since(startedAt)
}

func TestReplyToACutDoesNotWaitBehindThePeersLargeMessages(t *testing.T) {
	compressed := ws.NewTextFrame(compressMessage(make([]byte, codec.MaxMessageBytes)))
	compressed.Header.Rsv = ws.Rsv(true, false, false)
	for name, large := range map[string][]byte{
		"one frame":  encodeMessage(codec.MaxMessageBytes, codec.MaxMessageBytes),
		"fragments":  encodeMessage(codec.MaxMessageBytes, 4<<10),
		"compressed": ws.MustCompileFrame(ws.MaskFrame(compressed)),
	} {
		synctest.Test(t, func(t *testing.T) {
			const cutDelay = time.Second
			c, reply := newThrottledConn(NewDefaultBudget(), false), encodeMessage(50, 50)
			for range 3 {
				time.AfterFunc(cutDelay, func() { c.SetExpedited(true) })
				require.Less(t, measureRead(t, c, large, large, reply), cutDelay+500*time.Millisecond, name)
				c.SetExpedited(false)
			}
			require.InDelta(t, codec.MaxMessageBytes/BytesPerSecond, measureRead(t, c, large).Seconds(), 0.1, name)
		})
	}
}

func TestExpeditedPeersExceedTheirOwnRatesByOneSharedRate(t *testing.T) {
	for _, peerCount := range []int{1, 16} {
		synctest.Test(t, func(t *testing.T) {
			const messageCount = 48
			budget, large, startedAt := NewDefaultBudget(), encodeMessage(codec.MaxMessageBytes, codec.MaxMessageBytes), time.Now()
			var peers sync.WaitGroup
			for range peerCount {
				peers.Go(func() {
					c := newThrottledConn(budget, true)
					for range messageCount / peerCount {
						measureRead(t, c, large)
					}
				})
			}
			peers.Wait()
			maxBytes := expeditedBurstBytes + time.Since(startedAt).Seconds()*float64(expeditedBytesPerSecond+peerCount*BytesPerSecond)
			require.LessOrEqual(t, float64(messageCount*codec.MaxMessageBytes), maxBytes, peerCount)
		})
	}
}

func TestExpeditedPeerKeepsItsOwnRateWhileTheSharedOneIsExhausted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewDefaultBudget()
		for range 100 {
			budget.expeditedLimiter.ReserveN(time.Now(), expeditedBurstBytes)
		}
		duration := measureRead(t, newThrottledConn(budget, true), encodeMessage(BytesPerSecond, BytesPerSecond))
		require.InDelta(t, 1, duration.Seconds(), 0.01)
	})
}

func TestSmallMessagesOfAnExpeditedPeerKeepItsOwnRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frames := bytes.Repeat(encodeMessage(messageOverheadBytes, messageOverheadBytes), BytesPerSecond/(2*messageOverheadBytes))
		require.InDelta(t, 1, measureRead(t, newThrottledConn(NewDefaultBudget(), true), frames).Seconds(), 0.01)
	})
}

func TestShutdownEndsTheDelayOfALargeMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, startedAt := newThrottledConn(NewDefaultBudget(), false), time.Now()
		time.AfterFunc(time.Second, c.stopWaiting)
		require.ErrorIs(t, c.reader.handleInput(encodeMessage(codec.MaxMessageBytes, codec.MaxMessageBytes), true), context.Canceled)
		require.Equal(t, time.Second, time.Since(startedAt))
	})
}

func TestKnownFaultOfManyCutsBehindLargeMessages(t *testing.T) {
	var duration time.Duration
	synctest.Test(t, func(t *testing.T) {
		budget, large, startedAt := NewDefaultBudget(), encodeMessage(codec.MaxMessageBytes, codec.MaxMessageBytes), time.Now()
		var peers sync.WaitGroup
		for range 32 {
			peers.Go(func() { measureRead(t, newThrottledConn(budget, true), large, encodeMessage(50, 50)) })
		}
		peers.Wait()
		duration = time.Since(startedAt)
	})
	var failure error
	if duration > time.Second {
		failure = fmt.Errorf("the last reply waits for %v", duration)
	}
	knownbug.ExpectFailure(t, "large messages exhaust the shared rate", "the last reply waits for", failure)
}
