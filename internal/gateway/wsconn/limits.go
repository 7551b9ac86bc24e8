package wsconn

import (
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

const (
	// A peer is read at bytesPerSecond after a burst of two messages of the largest size.
	bytesPerSecond = 128 << 10
	// MessageOverheadBytes is added to each message, so a charger empties its queue at about 100 messages a second.
	MessageOverheadBytes = 512
	// LargeMessageBytes is exceeded by at most maxLargeMessageCount messages in memory.
	LargeMessageBytes    = 32 << 10
	maxLargeMessageCount = 64
	// LargeMessageTimeout closes a connection that has waited for its turn and read such a message for that long.
	LargeMessageTimeout = 2 * time.Minute
	// MaxUnsentBytes bounds the memory of a peer that does not read.
	MaxUnsentBytes = 4 * codec.MaxMessageBytes
)

// NewByteLimiter returns the limiter for reading one peer.
func NewByteLimiter() *rate.Limiter {
	return rate.NewLimiter(bytesPerSecond, 2*codec.MaxMessageBytes)
}

// NewLargeMessagePermits returns the semaphore that the large messages of many peers share.
func NewLargeMessagePermits() *semaphore.Weighted {
	return semaphore.NewWeighted(maxLargeMessageCount)
}
