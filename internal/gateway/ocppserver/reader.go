package ocppserver

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

const (
	// A peer is read at bytesPerSecond after a burst of two messages of the largest size. Each message
	// counts messageOverheadBytes more, so a charger empties its queue at about 100 messages a second.
	bytesPerSecond       = 128 << 10
	messageOverheadBytes = 512
	// Only maxLargeMessageCount messages above largeMessageBytes are in memory at once. A connection
	// that has waited for its turn and read for largeMessageTimeout is closed.
	largeMessageBytes    = 32 << 10
	maxLargeMessageCount = 64
	largeMessageTimeout  = 2 * time.Minute
)

// messageReader bounds the memory and the CPU time that the messages of many peers take.
type messageReader struct {
	largeMessages *semaphore.Weighted
}

func newMessageReader() *messageReader {
	return &messageReader{semaphore.NewWeighted(maxLargeMessageCount)}
}

// readMessages returns why socket has ended.
func (r *messageReader) readMessages(socket *websocket.Conn, handle func(message []byte)) error {
	socket.SetReadLimit(codec.MaxMessageBytes)
	limiter := rate.NewLimiter(bytesPerSecond, 2*codec.MaxMessageBytes)
	for {
		byteCount, err := r.readMessage(socket, handle)
		if err != nil {
			return err
		}
		time.Sleep(limiter.ReserveN(time.Now(), byteCount+messageOverheadBytes).Delay())
	}
}

func (r *messageReader) readMessage(socket *websocket.Conn, handle func(message []byte)) (byteCount int, err error) {
	_, source, err := socket.Reader(context.Background())
	if err != nil {
		return 0, err
	}
	message, err := io.ReadAll(io.LimitReader(source, largeMessageBytes))
	if err == nil && len(message) == largeMessageBytes {
		ctx, cancel := context.WithTimeout(context.Background(), largeMessageTimeout)
		defer cancel()
		defer context.AfterFunc(ctx, func() { _ = socket.CloseNow() })()
		if err := r.largeMessages.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		defer r.largeMessages.Release(1)
		message, err = io.ReadAll(io.MultiReader(bytes.NewReader(message), source))
	}
	if err == nil {
		handle(message)
	}
	return len(message), err
}
