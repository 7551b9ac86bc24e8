package state

import (
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// A removed depot keeps its circuits, labels, voltage and time zone until it has drained. To its
// owner and to every rule, it is a depot from which only the chargers were removed.

func cloneWithoutChargers(config *wire.Depot) *wire.Depot {
	clone := config.CloneVT()
	clone.Chargers = nil
	return clone
}

// buildRemovedConfig includes the depot's high readings, which no later reading can replace.
func (d *depot) buildRemovedConfig(config *wire.Depot) *wire.Depot {
	removed, highestAmps := cloneWithoutChargers(config), map[string]int32{}
	for _, reading := range d.readings {
		if len(reading.Amps) > 0 {
			highestAmps[reading.CircuitId] = slices.Max(reading.ListWorstAmps())
		}
	}
	for _, circuit := range removed.Circuits {
		if amps := highestAmps[circuit.Id]; amps > circuit.MaxBaseLoadAmps {
			circuit.HighReadingAmps = amps
		}
	}
	return removed
}

// computeMaxBaseLoad returns the base load of the root of config, or 0 if that is nil.
func computeMaxBaseLoad(config *wire.Depot) (amps int32) {
	children := groupByParent(config)
	for _, root := range children[""] {
		amps, _ = sumBaseLoad(root, children)
	}
	return amps
}

// recordTakenBaseLoads credits each removed depot with the base load that plan adds to the depots that list its chargers.
// The load that such a depot had before is that of its own site.
func (s *State) recordTakenBaseLoads(plan *topologyPlan) {
	gains := map[*depot]int32{}
	for _, edit := range plan.edits {
		if amps := computeMaxBaseLoad(edit.newConfig) - computeMaxBaseLoad(edit.oldConfig); amps > 0 {
			gains[edit.layout.depot] = amps
		}
	}
	if len(gains) == 0 {
		return
	}
	for _, removed := range s.sortedDepots {
		isRemoved, chargerIDs := removed.summary == nil, removed.departedChargerIDs
		if layout := plan.layouts.byDepot[removed]; layout != nil {
			isRemoved, chargerIDs = layout.config == nil, layout.departedChargerIDs
		}
		if !isRemoved {
			continue
		}
		isCounted := map[*depot]bool{}
		for _, chargerID := range chargerIDs {
			if successor := s.chargers.getCharger(chargerID).configuredDepot; gains[successor] > 0 && !isCounted[successor] {
				isCounted[successor] = true
				plan.layouts.includeDepot(removed)
				layout := plan.layouts.byDepot[removed]
				layout.takenBaseLoadAmps = int32(min(int64(layout.takenBaseLoadAmps)+int64(gains[successor]), math.MaxInt32))
			}
		}
	}
}

// getRemovedBaseLoadAmps returns the base load that a removed depot counts in a total. That is 0 A if the depots
// which have its chargers now have taken the load over, because it would count twice after each rename.
func (s *State) getRemovedBaseLoadAmps(removed *depot) int32 {
	if removed.loads.removedWorstCaseAmps == 0 || !removed.loads.isBaseLoadTaken {
		return removed.loads.removedWorstCaseAmps
	}
	successorAmps, isCounted := int32(0), map[*depot]bool{}
	for _, chargerID := range removed.departedChargerIDs {
		successor := s.chargers.getCharger(chargerID).configuredDepot
		if successor == nil || isCounted[successor] {
			continue
		}
		isCounted[successor] = true
		if successorAmps += successor.loads.baseLoadAmps; successorAmps >= removed.loads.removedBaseLoadAmps {
			return 0
		}
	}
	return removed.loads.removedWorstCaseAmps
}
