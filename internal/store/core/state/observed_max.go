package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// A load above max_base_load_amps refutes that value, and replaces it until an admin's reset. One reading may be
// wrong, and would then limit the depot all night. So a load counts only once two successive readings have shown it.

// computeObservedMax returns the ObservedMaxAmps of a reading of amps that replaces latest, which may be nil.
func (d *depot) computeObservedMax(latest *wire.Reading, amps []int32) []int32 {
	if len(latest.GetAmps()) == 0 || len(amps) == 0 {
		return nil
	}
	var observedAmps [topology.PhaseCount]int32
	if !latest.ResetsObservedMax {
		copy(observedAmps[:], latest.ObservedMaxAmps)
	}
	for phase := range observedAmps {
		observedAmps[phase] = max(observedAmps[phase], min(latest.Amps[phase], amps[phase]))
	}
	if slices.Max(observedAmps[:]) <= d.getCircuitLoad(latest.CircuitId).maxBaseLoadAmps {
		return nil
	}
	return slices.Clone(observedAmps[:])
}

// resetObservedMax is the reset of a meter that still reports. It takes effect with the next reading, because
// an owner counts a reading as new from its arrival, and one that ended now would cut the chargers to their shares.
func (s *State) resetObservedMax(write *wire.Write, target *depot, latest *wire.Reading) *wire.WriteResult {
	reset := latest.CloneVT()
	if write.DryRun {
		reset.ObservedMaxAmps = nil
		return &wire.WriteResult{Preview: s.newPreview(&wire.DepotPreview{DepotId: target.id, Reading: reset})}
	}
	s.revision++
	reset.ResetsObservedMax = true
	target.readings = slices.Clone(target.readings)
	target.readings[slices.Index(target.readings, latest)] = reset
	s.recordAudit(write.TokenId, actionResetReading, target.id+"/"+latest.CircuitId)
	return &wire.WriteResult{Version: s.revision}
}
