package state

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// MeasurePendingMicros returns the wire.SessionUpdate.PendingMicros of a confirmation with reading. The oldest entry
// that is not applied yet has the date unappliedMicros. It is read-only.
func (s *State) MeasurePendingMicros(reading *wire.ClockReading, unappliedMicros int64) int64 {
	return reading.UnixMicros - min(reading.UnixMicros, unappliedMicros, s.rules.FindNextBoundary())
}
