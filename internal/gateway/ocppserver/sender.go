package ocppserver

import (
	"context"
	"sync"

	"github.com/coder/websocket"

	"github.com/veltra-depots/ampgrant/internal/gateway/wsconn"
)

// sender writes messages to a CSMS in the order in which they were queued. It has no goroutine:
// whoever queues the first message flushes.
type sender struct {
	socket *websocket.Conn

	mutex       sync.Mutex
	queue       [][]byte
	queuedBytes int
	isFlushing  bool
}

// enqueue returns s if the caller must flush it, and otherwise nil. A nil sender drops messages.
func (s *sender) enqueue(messages [][]byte) *sender {
	if s == nil || len(messages) == 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queuedBytes > wsconn.MaxUnsentBytes {
		return nil
	}
	for _, message := range messages {
		s.queuedBytes += len(message)
	}
	if s.queuedBytes > wsconn.MaxUnsentBytes {
		go s.socket.CloseNow() //nolint:errcheck // The socket's reader reports its end.
		return nil
	}
	if s.queue = append(s.queue, messages...); s.isFlushing {
		return nil
	}
	s.isFlushing = true
	return s
}

// startFlush does nothing for a nil sender. A CSMS that does not read must not block the caller.
func (s *sender) startFlush() {
	if s != nil {
		go s.flush()
	}
}

// flush needs no timeout. A peer that does not read cannot reply, and the session's
// timeout closes the socket.
func (s *sender) flush() {
	for batch := s.takeBatch(); batch != nil; batch = s.takeBatch() {
		for _, message := range batch {
			if s.socket.Write(context.Background(), websocket.MessageText, message) != nil {
				_ = s.socket.CloseNow()
			}
		}
	}
}

func (s *sender) takeBatch() (batch [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch, s.queue, s.isFlushing = s.queue, nil, s.queue != nil
	for _, message := range batch {
		s.queuedBytes -= len(message)
	}
	return batch
}
