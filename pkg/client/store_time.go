package client

import (
	"strconv"
	"time"
)

const (
	// StoreTimeHeader has the store's clock in microseconds, in the response to a reading.
	StoreTimeHeader = "Ampgrant-Store-Time"
	// DeadlineHeader has the value of StoreTimeHeader after which a reading is discarded.
	DeadlineHeader = "Ampgrant-Deadline"

	// storeTimeLifetime is above the longest period of a meter, and bounds the drift of the local clock.
	storeTimeLifetime = 2 * time.Minute
	// passedDeadline is before any time of the store.
	passedDeadline = 1
)

// storeTimeSample relates the store's clock to the local one. A delay of its response only makes a deadline earlier.
// The zero value stands for an unknown time.
type storeTimeSample struct {
	storeMicros int64
	receivedAt  time.Time
}

// parseStoreTime takes the StoreTimeHeader of a response that has just arrived.
func parseStoreTime(value string) storeTimeSample {
	storeMicros, err := strconv.ParseInt(value, 10, 64)
	if err != nil {
		return storeTimeSample{}
	}
	return storeTimeSample{storeMicros, time.Now()}
}

// convertTime returns a value for DeadlineHeader. It asks both local clocks, since the monotonic one stops in a suspend.
func (s storeTimeSample) convertTime(deadline time.Time) int64 {
	if s.receivedAt.IsZero() {
		return passedDeadline
	}
	elapsed := min(deadline.Sub(s.receivedAt), deadline.Round(0).Sub(s.receivedAt))
	return max(s.storeMicros+elapsed.Microseconds(), passedDeadline)
}
