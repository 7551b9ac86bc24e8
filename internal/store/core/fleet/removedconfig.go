package fleet

import (
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// A removed depot keeps its circuits, labels, voltage and time zone until it has drained. To its
// owner and to every rule, it is a depot from which only the chargers were removed.

// CloneWithoutChargers returns the settings and circuits of config.
func CloneWithoutChargers(config *wire.Depot) *wire.Depot {
	clone := config.CloneVT()
	clone.Chargers = nil
	return clone
}

// BuildRemovedConfig includes the depot's high readings, which no later reading can replace.
func (d *Depot) BuildRemovedConfig(config *wire.Depot) *wire.Depot {
	removed, highestAmps := CloneWithoutChargers(config), map[string]int32{}
	for _, reading := range d.Readings {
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

// RecordTakenBaseLoads credits each removed depot with the base load that plan adds to the depots that list its chargers.
// The load that such a depot had before is that of its own site.
func (f *Fleet) RecordTakenBaseLoads(plan *TopologyPlan) {
	gains := map[*Depot]int32{}
	for _, edit := range plan.Edits {
		if amps := computeMaxBaseLoad(edit.NewConfig) - computeMaxBaseLoad(edit.OldConfig); amps > 0 {
			gains[edit.Layout.Depot] = amps
		}
	}
	if len(gains) == 0 {
		return
	}
	for _, removed := range f.SortedDepots {
		isRemoved, chargerIDs := removed.Summary == nil, removed.departedChargerIDs
		if layout := plan.Layouts.ByDepot[removed]; layout != nil {
			isRemoved, chargerIDs = layout.Config == nil, layout.departedChargerIDs
		}
		if !isRemoved {
			continue
		}
		isCounted := map[*Depot]bool{}
		for _, chargerID := range chargerIDs {
			if successor := f.Chargers.GetCharger(chargerID).ConfiguredDepot; gains[successor] > 0 && !isCounted[successor] {
				isCounted[successor] = true
				plan.Layouts.IncludeDepot(removed)
				layout := plan.Layouts.ByDepot[removed]
				layout.TakenBaseLoadAmps = int32(min(int64(layout.TakenBaseLoadAmps)+int64(gains[successor]), math.MaxInt32))
			}
		}
	}
}

// GetRemovedBaseLoadAmps returns the base load that a removed depot counts in a total. That is 0 A if the depots
// which have its chargers now have taken the load over, because it would count twice after each rename.
func (f *Fleet) GetRemovedBaseLoadAmps(removed *Depot) int32 {
	if removed.Loads.removedWorstCaseAmps == 0 || !removed.Loads.isBaseLoadTaken {
		return removed.Loads.removedWorstCaseAmps
	}
	successorAmps, isCounted := int32(0), map[*Depot]bool{}
	for _, chargerID := range removed.departedChargerIDs {
		successor := f.Chargers.GetCharger(chargerID).ConfiguredDepot
		if successor == nil || isCounted[successor] {
			continue
		}
		isCounted[successor] = true
		if successorAmps += successor.Loads.BaseLoadAmps; successorAmps >= removed.Loads.removedBaseLoadAmps {
			return 0
		}
	}
	return removed.Loads.removedWorstCaseAmps
}
