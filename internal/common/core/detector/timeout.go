// Package detector decides how long a peer may be silent before it counts as failed.
package detector

import (
	"math"
	"time"
)

const (
	// maxTimeoutFactor bounds the timeout, as a multiple of its base. A longer silence
	// was an outage, and must not slow the detection of the next one.
	maxTimeoutFactor = 4
	// silenceMarginFactor is the timeout as a multiple of the longest recent silence.
	silenceMarginFactor = 2
	// silenceHalfLife is how quickly the timeout returns to its base.
	silenceHalfLife = 5 * time.Second
)

// AdaptiveTimeout lengthens the timeout of a peer that has been late. On a starved
// machine a fixed one causes a failover, whose work delays the next heartbeats, which
// causes another. The zero value has seen no silence. Times are readings of one
// monotonic clock.
type AdaptiveTimeout struct {
	longestSilence time.Duration
	observedAt     time.Duration
}

// ObserveSilence records a silence of the peer that ended at now.
func (t *AdaptiveTimeout) ObserveSilence(silence, base, now time.Duration) {
	if silence < maxTimeoutFactor*base && silence > t.getDecayedSilence(now) {
		t.longestSilence, t.observedAt = silence, now
	}
}

// GetTimeout returns at least base.
func (t *AdaptiveTimeout) GetTimeout(base, now time.Duration) time.Duration {
	return min(max(base, silenceMarginFactor*t.getDecayedSilence(now)), maxTimeoutFactor*base)
}

func (t *AdaptiveTimeout) getDecayedSilence(now time.Duration) time.Duration {
	halfLifeCount := float64(max(now-t.observedAt, 0)) / float64(silenceHalfLife)
	return time.Duration(float64(t.longestSilence) * math.Exp2(-halfLifeCount))
}
