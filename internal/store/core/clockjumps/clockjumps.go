// Package clockjumps detects forward jumps of a leader's wall clock. A controller that
// has just started cannot, because it has no earlier confirmation to compare its first with.
package clockjumps

import (
	"slices"
	"sync"
	"time"
)

const (
	// minJump is far above the time between the two readings of a sample.
	minJump = time.Second
	// retention covers the restart of an owner that saw a jump but did not store it.
	retention = time.Minute
)

// Log has the recent jumps. The zero value has no sample. It is safe for concurrent use.
type Log struct {
	mutex sync.Mutex
	// offset is the wall clock less the monotonic one at the latest sample.
	offset    time.Duration
	hasSample bool
	jumps     []jump
	identity  identity
}

type jump struct {
	detectedAt, size time.Duration
}

// RecordSample takes simultaneous readings of a monotonic clock and the wall clock.
// It returns the sum of the forward jumps that were detected in the last minute.
func (l *Log) RecordSample(now time.Duration, unixMicros int64) (recentSum time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	offset := time.Duration(unixMicros)*time.Microsecond - now
	if size := offset - l.offset; l.hasSample && size >= minJump {
		l.jumps = append(l.jumps, jump{now, size})
	}
	l.offset, l.hasSample = offset, true
	l.jumps = slices.DeleteFunc(l.jumps, func(j jump) bool { return now-j.detectedAt > retention })
	for _, j := range l.jumps {
		recentSum += j.size
	}
	return recentSum
}
