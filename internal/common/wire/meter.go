package wire

import (
	"slices"
	"time"
)

// ReadingDuration is the time from the saving of a reading to its end.
const ReadingDuration = 10 * time.Second

// ListWorstAmps returns what the reading counts at on each phase once it has ended, or nil if it has no values. It accepts nil.
func (r *Reading) ListWorstAmps() []int32 {
	if len(r.GetObservedMaxAmps()) == 0 {
		return r.GetAmps()
	}
	amps := slices.Clone(r.ObservedMaxAmps)
	for phase, latestAmps := range r.Amps {
		amps[phase] = max(amps[phase], latestAmps)
	}
	return amps
}
