package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
)

// resetObservedMax is the reset of a meter that still reports. It takes effect with the next reading, because
// an owner counts a reading as new from its arrival, and one that ended now would cut the chargers to their shares.
func (s *State) resetObservedMax(write *wire.Write, target *fleet.Depot, latest *wire.Reading) *wire.WriteResult {
	reset := latest.CloneVT()
	if write.DryRun {
		reset.ObservedMaxAmps = nil
		return &wire.WriteResult{Preview: s.newPreview(&wire.DepotPreview{DepotId: target.ID, Reading: reset})}
	}
	s.revision++
	reset.ResetsObservedMax = true
	target.Readings = slices.Clone(target.Readings)
	target.Readings[slices.Index(target.Readings, latest)] = reset
	s.recordAudit(write.TokenId, actionResetReading, target.ID+"/"+latest.CircuitId)
	return &wire.WriteResult{Version: s.revision}
}
