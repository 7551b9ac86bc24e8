package stream

import (
	"context"
	"sync"
)

// maxInlineBytes take about 0.1 ms to encode, encrypt and send.
const maxInlineBytes = 64 << 10

// Sender sends a queue that its owner keeps, without a goroutine of its own: whoever adds
// to the queue calls Flush. While the peer is slow, the queue is not read, so its entries
// can merge or be overtaken.
type Sender[T any] struct {
	// connection is nil for a stream of another transport.
	connection *connection
	send       func(*T) error
	take       func() *T

	mutex sync.Mutex
	// isActive is set while a goroutine sends, and for good after a failure.
	isActive bool
	// isRequested is set if the queue may have grown since the latest call of take.
	isRequested bool
}

// NewSender takes over the Send of stream. take removes and returns the next message, or nil.
// Its calls do not overlap. A failure to send ends the stream, and Recv reports it.
func NewSender[T any](stream interface{ Send(*T) error }, take func() *T) *Sender[T] {
	sender := &Sender[T]{send: stream.Send, take: take}
	if withContext, ok := stream.(interface{ Context() context.Context }); ok {
		sender.connection, _ = withContext.Context().Value(connectionKey{}).(*connection)
	}
	return sender
}

// Flush sends until take returns nil, and never waits for the peer. It does so on the
// caller's goroutine while the socket has room and the messages are small, and otherwise
// continues on a new one. The caller must hold no lock that take needs.
func (s *Sender[T]) Flush() {
	s.mutex.Lock()
	wasActive := s.isActive
	s.isActive, s.isRequested = true, wasActive
	s.mutex.Unlock()
	if wasActive {
		return
	}
	c := s.connection
	for sentBytes := 0; ; {
		next := s.takeMessage()
		if next == nil {
			return
		}
		content := any(next).(message)
		sentBytes += content.SizeVT()
		if c == nil || sentBytes > maxInlineBytes || !c.sendMutex.TryLock() {
			go s.sendBlocking(next)
			return
		}
		isSent, _ := c.flushFrameLocked(frameMessage, content, false) // finishSend meets the same failure.
		c.sendMutex.Unlock()
		if !isSent {
			go s.finishSend()
			return
		}
	}
}

// takeMessage ends the activity if it returns nil.
func (s *Sender[T]) takeMessage() *T {
	for {
		if next := s.take(); next != nil {
			return next
		}
		s.mutex.Lock()
		isRequested := s.isRequested
		s.isActive, s.isRequested = isRequested, false
		s.mutex.Unlock()
		if !isRequested {
			return nil
		}
	}
}

// finishSend waits until the kernel has the rest of the latest message.
func (s *Sender[T]) finishSend() {
	if s.connection.sendFrame(framePing, text("")) == nil {
		s.sendBlocking(s.takeMessage())
	}
}

func (s *Sender[T]) sendBlocking(next *T) {
	for next != nil && s.send(next) == nil {
		next = s.takeMessage()
	}
}
