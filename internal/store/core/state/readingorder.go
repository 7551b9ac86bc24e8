package state

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

// sequenceRetention is how long a lower sequence is refused, unless the latest reading lasts longer. A meter that restarts counts from 0 again.
const sequenceRetention = time.Minute

// orderReading returns the result of a reading that must not replace latest, the stored
// reading of its circuit. Otherwise it gives reading what that inherits, and returns nil.
func (s *State) orderReading(reading, latest *wire.Reading) *wire.WriteResult {
	latestAge := time.Duration(reading.UnixMicros-latest.UnixMicros+latest.RepeatedMicros) * time.Microsecond
	lifetime := wire.ReadingDuration
	if !s.isReplaying(migrate.ReadingsWithoutDeadlines) {
		lifetime += time.Duration(latest.PeriodMicros) * time.Microsecond
	}
	switch {
	case reading.Sequence == nil:
		// A reading from the command line must not let a delayed one of the meter in.
		reading.Sequence = latest.Sequence
		isOvertaken := reading.CallUnixMicros != 0 && reading.CallUnixMicros < latest.CallUnixMicros
		if isOvertaken && latestAge < lifetime {
			return mergeOvertakenReading(reading, latest)
		}
		return nil
	case latest.Sequence == nil || *reading.Sequence > *latest.Sequence:
		return nil
	case latestAge > max(sequenceRetention, lifetime) && !s.isReplaying(migrate.PermanentReadingSequence):
		return nil
	case *reading.Sequence == *latest.Sequence && slices.Equal(reading.Amps, latest.Amps):
		// A repetition succeeds, and does not extend the reading.
		return &wire.WriteResult{Version: latest.Revision}
	}
	return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_CONFLICT, "sequence", *reading.Sequence,
		"is not above %d, the sequence of the latest reading, so this reading was discarded", *latest.Sequence)}
}

// mergeOvertakenReading lets a reading whose call began before that of latest raise the
// base load, but not lower it. It may be the newer one after all, from a host whose clock is behind.
func mergeOvertakenReading(reading, latest *wire.Reading) *wire.WriteResult {
	amps := listHighestAmps(reading, latest)
	if slices.Equal(amps, latest.Amps) {
		return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_CONFLICT, "Ampgrant-Call-Time", reading.CallUnixMicros,
			"is before %d, the call time of the latest reading, so this reading was discarded", latest.CallUnixMicros)}
	}
	reading.Amps, reading.CallUnixMicros = amps, latest.CallUnixMicros
	return nil
}
