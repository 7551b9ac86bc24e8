package clocksync

import (
	"slices"
	"time"
)

// Offset bounds how far a wall clock is ahead of another clock. The zero value is unknown.
type Offset struct {
	MinMicros, MaxMicros int64
	IsKnown              bool
}

// NewExactOffset returns an Offset without a margin.
func NewExactOffset(micros int64) Offset {
	return Offset{micros, micros, true}
}

// Subtract returns the offset from a clock that is micros ahead of the present reference.
func (o Offset) Subtract(micros int64) Offset {
	if !o.IsKnown {
		return o
	}
	return Offset{o.MinMicros - micros, o.MaxMicros - micros, true}
}

// GetDeviation returns the value nearest to 0 that the bounds allow, and 0 if they are unknown.
func (o Offset) GetDeviation() int64 {
	return min(max(0, o.MinMicros), o.MaxMicros)
}

// IsBeyondTolerance reports whether the clock certainly differs by more than Tolerance.
func (o Offset) IsBeyondTolerance() bool {
	return isBeyondTolerance(o.GetDeviation())
}

func isBeyondTolerance(micros int64) bool {
	return max(micros, -micros) > Tolerance.Microseconds()
}

// FindMedian returns bounds of the median: a majority of offsets is at least its minimum, and a majority at
// most its maximum. It is unknown unless a majority is known.
func FindMedian(offsets []Offset) Offset {
	var minimums, maximums []int64
	for _, offset := range offsets {
		if offset.IsKnown {
			minimums, maximums = append(minimums, offset.MinMicros), append(maximums, offset.MaxMicros)
		}
	}
	majorityCount := len(offsets)/2 + 1
	if len(minimums) < majorityCount {
		return Offset{}
	}
	slices.Sort(minimums)
	slices.Sort(maximums)
	return Offset{minimums[len(minimums)-majorityCount], maximums[majorityCount-1], true}
}

// reportWindow is how long a ReportFilter keeps a sample, at least. It covers several reports of every role.
const reportWindow = time.Second

// ReportFilter estimates the offset of a wall clock from one-way reports. A delay only makes
// that clock seem behind, so the estimate is the highest recent sample.
type ReportFilter struct {
	current, previous Offset
	startBootMicros   int64
}

// RecordReport takes a reading of the wall clock that has arrived at bootMicros.
func (f *ReportFilter) RecordReport(bootMicros, unixMicros int64) {
	sample := NewExactOffset(unixMicros - bootMicros)
	switch {
	case !f.current.IsKnown || bootMicros-f.startBootMicros >= reportWindow.Microseconds():
		*f = ReportFilter{current: sample, previous: f.current, startBootMicros: bootMicros}
	case sample.MinMicros > f.current.MinMicros:
		f.current = sample
	}
}

// GetOffset returns the offset from the receiver's boot clock.
func (f *ReportFilter) GetOffset() Offset {
	if f.previous.IsKnown && f.previous.MinMicros > f.current.MinMicros {
		return f.previous
	}
	return f.current
}
