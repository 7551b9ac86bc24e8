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

// ResolveNetWatts returns NetWatts, or the power of Amps at voltage.
func (r *Reading) ResolveNetWatts(voltage int32) (watts int64) {
	if r.NetWatts != nil {
		return *r.NetWatts
	}
	for _, amps := range r.Amps {
		watts += int64(amps) * int64(voltage)
	}
	return watts
}
