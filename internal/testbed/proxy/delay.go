package proxy

import (
	"net"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

// maxDelayedChunkCount bounds the reads that are in flight on a delayed link, like a TCP window.
const maxDelayedChunkCount = 1024

// delayedChunk is one read, which is due at its destination at dueAt.
type delayedChunk struct {
	data    []byte
	readErr error
	dueAt   time.Time
}

// SetDelay delays the data of the links by the results of drawDelay, which is called concurrently. Data keeps its order.
// A link's first call must precede its connections. Later ones apply at once.
func (n *Network) SetDelay(links []Link, drawDelay func() time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, direction := range links {
		n.delays[direction] = drawDelay
	}
}

// drawDelay reports whether SetDelay has named the link.
func (n *Network) drawDelay(direction Link) (delay time.Duration, isDelayed bool) {
	n.mutex.RLock()
	draw := n.delays[direction]
	n.mutex.RUnlock()
	if draw == nil {
		return 0, false
	}
	return draw(), true
}

// copyDelayedData is copyData for a link with a delay.
func (n *Network) copyDelayedData(destination, source net.Conn, direction Link) {
	chunks := make(chan delayedChunk, maxDelayedChunkCount)
	n.goroutines.Go(func() {
		defer close(chunks)
		for buffer, err := make([]byte, proxyBufferBytes), error(nil); err == nil; {
			var length int
			length, err = source.Read(buffer)
			delay, _ := n.drawDelay(direction)
			chunks <- delayedChunk{append([]byte(nil), buffer[:length]...), err, time.Now().Add(delay)}
		}
	})
	for chunk := range chunks {
		_ = wait.Sleep(n.ctx, time.Until(chunk.dueAt))
		n.waitUntilUnblocked(direction)
		// After a failure, the other direction reads the error and closes source.
		_, _ = destination.Write(chunk.data)
		if chunk.readErr != nil {
			destination.Close()
		}
	}
}
