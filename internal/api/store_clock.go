package api

import (
	"sync"
	"time"
)

// storeClock follows the store's clock by the grants of the token lease. It is behind by the transit time of the latest one.
type storeClock struct {
	mutex       sync.Mutex
	clockMicros int64
	receivedAt  time.Time
}

// recordGrant ignores a clockMicros of 0.
func (c *storeClock) recordGrant(clockMicros int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if clockMicros != 0 {
		c.clockMicros, c.receivedAt = clockMicros, time.Now()
	}
}

// readMicros returns 0 if no grant has had the clock.
func (c *storeClock) readMicros() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.clockMicros == 0 {
		return 0
	}
	return c.clockMicros + time.Since(c.receivedAt).Microseconds()
}
