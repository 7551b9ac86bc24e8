package wsconn

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

const (
	// BytesPerSecond is the rate at which a peer is read after a burst of BurstBytes.
	BytesPerSecond = 128 << 10
	// BurstBytes is two messages of the largest size.
	BurstBytes = 2 * codec.MaxMessageBytes
	// All expedited peers of a Budget together may exceed their own rates by expeditedBytesPerSecond, after a burst of expeditedBurstBytes.
	expeditedBytesPerSecond = 32 * BytesPerSecond
	expeditedBurstBytes     = 8 * BurstBytes
	// messageOverheadBytes is added to each message, so a charger empties its queue at about 100 messages a second.
	messageOverheadBytes = 512
	// LargeMessageBytes is the size above which messages share largeMessageBudgetBytes.
	LargeMessageBytes       = 32 << 10
	largeMessageBudgetBytes = 64 * codec.MaxMessageBytes
	// largeMessageReserveBytes is for expedited peers that find those in use.
	largeMessageReserveBytes = 32 * codec.MaxMessageBytes
	// largeMessageStallTimeout leaves a waiting peer half of the second in which it must follow a cut.
	largeMessageStallTimeout = 500 * time.Millisecond
	// largeMessageTimeout closes a connection that has waited for its turn and read such a message for that long.
	largeMessageTimeout = 2 * time.Minute
	// MaxUnsentBytes bounds the memory of a peer that does not read.
	MaxUnsentBytes = 4 * codec.MaxMessageBytes
	// ReadBufferBytes is a size at which HandleReadable never outgrows its buffer.
	ReadBufferBytes = 32 << 10
)
