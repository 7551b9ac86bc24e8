package wire

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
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
func (r *Reading) ResolveNetWatts(voltage int32) int64 {
	if r.NetWatts != nil {
		return *r.NetWatts
	}
	return r.SumWatts(voltage)
}

// SumWatts returns the power of Watts, or of Amps at voltage.
func (r *Reading) SumWatts(voltage int32) (sumWatts int64) {
	for _, watts := range r.Watts {
		sumWatts += int64(watts)
	}
	for _, amps := range r.Amps {
		sumWatts += int64(amps) * int64(voltage)
	}
	return sumWatts
}

// Validate checks the values of a reading in a Write. It accepts nil.
func (r *Reading) Validate() error {
	if r.GetIsStale() && len(r.Amps)+len(r.Watts) == 0 {
		return nil
	}
	if len(r.GetWatts()) == 0 {
		return validatePhaseValues("amps", r.GetAmps(), topology.MaxCircuitAmps)
	}
	if len(r.Amps) > 0 {
		return invalid.Errorf("watts", r.Watts, "must not be given together with amps")
	}
	if err := invalid.CheckRange("power_factor_percent", r.PowerFactorPercent, 1, 100); err != nil {
		return err
	}
	return validatePhaseValues("watts", r.Watts, topology.MaxPhaseWatts)
}

func validatePhaseValues(field string, values []int32, maximum int32) error {
	if len(values) != topology.PhaseCount {
		return invalid.Errorf(field, values, "must have %d values, for L1, L2 and L3", topology.PhaseCount)
	}
	for _, value := range values {
		if err := invalid.CheckRange(field, value, -maximum, maximum); err != nil {
			return err
		}
	}
	return nil
}
