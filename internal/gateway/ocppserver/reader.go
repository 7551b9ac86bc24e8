package ocppserver

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/semaphore"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/wsconn"
)

// messageReader bounds the memory and the CPU time that the messages of many peers take, each of which has a goroutine.
type messageReader struct {
	largeMessages *semaphore.Weighted
}

func newMessageReader() *messageReader {
	return &messageReader{wsconn.NewLargeMessagePermits()}
}

// readMessages returns why socket has ended.
func (r *messageReader) readMessages(socket *websocket.Conn, handle func(message []byte)) error {
	socket.SetReadLimit(codec.MaxMessageBytes)
	limiter := wsconn.NewByteLimiter()
	for {
		byteCount, err := r.readMessage(socket, handle)
		if err != nil {
			return err
		}
		time.Sleep(limiter.ReserveN(time.Now(), byteCount+wsconn.MessageOverheadBytes).Delay())
	}
}

func (r *messageReader) readMessage(socket *websocket.Conn, handle func(message []byte)) (byteCount int, err error) {
	_, source, err := socket.Reader(context.Background())
	if err != nil {
		return 0, err
	}
	message, err := io.ReadAll(io.LimitReader(source, wsconn.LargeMessageBytes))
	if err == nil && len(message) == wsconn.LargeMessageBytes {
		ctx, cancel := context.WithTimeout(context.Background(), wsconn.LargeMessageTimeout)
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
