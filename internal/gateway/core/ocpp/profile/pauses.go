package profile

import (
	"slices"
	"time"
)

const (
	// maxEndedPauseCount covers the report of an end that waits in the charger for an hour.
	maxEndedPauseCount = 64
	// maxInheritedPauseCount is lower, because the first pause usually ends the transaction.
	maxInheritedPauseCount = 8
	// maxClockError is that of the timestamps that are compared with a pause.
	maxClockError = 2 * time.Second
)

// Pauses has the times at which a charger's limit is or was 0 A. The zero value has none.
type Pauses struct {
	// Start is when the accepted profile reaches 0 A, or zero if it never does.
	Start time.Time
	// RoundTrip is that of the latest call that began a pause. The charger may have applied it so much earlier.
	RoundTrip time.Duration
	ended     []interval
}

type interval struct {
	start, end time.Time
}

// IsPaused reports whether the accepted profile has reached 0 A.
func (p *Pauses) IsPaused(now time.Time) bool {
	return !p.Start.IsZero() && !now.Before(p.Start)
}

// RecordProfile follows an accepted profile that reaches 0 A at start, or never if that is zero.
func (p *Pauses) RecordProfile(now, start time.Time) {
	switch isPaused := !start.IsZero() && !start.After(now); {
	case isPaused && !p.IsPaused(now):
		p.Start = now
	case isPaused:
	case p.IsPaused(now):
		p.addEnded(interval{p.Start, now})
		p.Start = start
	default:
		p.Start = start
	}
}

// RecordInstant follows a moment at which the limit may have been 0 A.
func (p *Pauses) RecordInstant(now time.Time) {
	p.addEnded(interval{now, now})
}

func (p *Pauses) addEnded(pause interval) {
	p.ended = append(p.ended[max(len(p.ended)+1-maxEndedPauseCount, 0):], pause)
}

// AppendEnded appends the start and the end, in Unix seconds, of the first pauses that have lasted until about since.
func (p *Pauses) AppendEnded(unixSeconds []int64, since time.Time) []int64 {
	for _, pause := range p.ended {
		if since.Sub(pause.end) <= maxClockError && len(unixSeconds) < 2*maxInheritedPauseCount {
			unixSeconds = append(unixSeconds, pause.start.Unix(), pause.end.Unix())
		}
	}
	return unixSeconds
}

// InheritEnded takes AppendEnded of an earlier connection.
func (p *Pauses) InheritEnded(unixSeconds []int64) {
	for ; len(unixSeconds) >= 2; unixSeconds = unixSeconds[2:] {
		p.addEnded(interval{time.Unix(unixSeconds[0], 0), time.Unix(unixSeconds[1], 0)})
	}
}

// FindStart returns the start of the pause that lasted until about instant, or the zero time.
// Unless before is zero, only a pause that began before it counts.
func (p *Pauses) FindStart(instant, before time.Time) time.Time {
	hasBegun := func(start time.Time) bool {
		return !start.After(instant.Add(maxClockError+p.RoundTrip)) && (before.IsZero() || start.Before(before))
	}
	if !p.Start.IsZero() && hasBegun(p.Start) {
		return p.Start
	}
	for _, pause := range slices.Backward(p.ended) {
		if hasBegun(pause.start) && instant.Sub(pause.end) <= maxClockError {
			return pause.start
		}
	}
	return time.Time{}
}
