package simulation

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// wiring is the physical installation, and the ids by which the administrator
// describes it. The product sees only buildConfigs; the oracle sees only the wires.
type wiring struct {
	// depots has each site with its fuses under their physical names, also a deleted one.
	depots    []*wire.Depot
	isDeleted [maxDepotCount]bool
	ids       [maxDepotCount]depotIDSet
	// keepsRemovedDepots makes the caps of the fleet cover what the chargers of a deleted depot still draw.
	keepsRemovedDepots bool
}

// depotIDSet is how the topology names one site.
type depotIDSet struct {
	depot    string
	circuits [circuitCount]string
	// isOmitted marks the fuses that the topology does not list. Listing one inserts
	// or splits a circuit, and omitting one merges it with its parent or removes the root.
	isOmitted [circuitCount]bool
}

func newInitialIDs() (ids [maxDepotCount]depotIDSet) {
	for index := range ids {
		ids[index] = depotIDSet{depot: depotIDs[index], circuits: circuitIDs}
	}
	return ids
}

// listFuses returns the index of the fuse with a physical name, and those of its ancestors.
func (w *wiring) listFuses(depotIndex int, name string) (indexes []int) {
	for name != "" {
		index := slices.Index(circuitIDs[:], name)
		indexes, name = append(indexes, index), w.depots[depotIndex].Circuits[index].Parent
	}
	return indexes
}

// listPath is listFuses as the topology describes it.
func (w *wiring) listPath(depotIndex int, name string) (path []string) {
	for _, index := range w.listFuses(depotIndex, name) {
		if ids := &w.ids[depotIndex]; !ids.isOmitted[index] {
			path = append(path, ids.circuits[index])
		}
	}
	return path
}

// buildConfigs returns the topology. It is invalid if an omitted root has a charger or two children.
func (w *wiring) buildConfigs() (configs []*wire.Depot) {
	for depotIndex, depot := range w.depots {
		if w.isDeleted[depotIndex] {
			continue
		}
		getID := func(name string) string { return append(w.listPath(depotIndex, name), "")[0] }
		config := depot.CloneVT()
		config.Id, config.Circuits = w.ids[depotIndex].depot, nil
		for index, fuse := range depot.Circuits {
			if !w.ids[depotIndex].isOmitted[index] {
				config.Circuits = append(config.Circuits, &wire.Circuit{
					Id: getID(fuse.Id), Parent: getID(fuse.Parent), RatingAmps: fuse.RatingAmps, MaxBaseLoadAmps: fuse.MaxBaseLoadAmps,
					MaxOverloadPercent: fuse.MaxOverloadPercent, MeterPeriodSeconds: fuse.MeterPeriodSeconds, MaxOverloadSeconds: fuse.MaxOverloadSeconds, OfflineAmps: fuse.OfflineAmps,
				})
			}
		}
		for _, charger := range config.Chargers {
			charger.Circuit = getID(charger.Circuit)
		}
		config.MarkDynamicFallbacks()
		configs = append(configs, config)
	}
	return configs
}

// findPlacement returns where a charger is to be wired, or the zero value.
func (w *wiring) findPlacement(chargerID string) placement {
	depot, config := findCharger(w.depots, chargerID)
	if config == nil {
		return placement{}
	}
	result := placement{depotIndex: slices.Index(w.depots, depot), phaseMask: config.PhaseMask}
	for _, index := range w.listFuses(result.depotIndex, config.Circuit) {
		result.circuitMask |= 1 << index
	}
	return result
}

// findIDPath returns the ids of the circuits above a charger, or nil.
func (w *wiring) findIDPath(chargerID string) []string {
	depot, config := findCharger(w.depots, chargerID)
	if config == nil {
		return nil
	}
	return w.listPath(slices.Index(w.depots, depot), config.Circuit)
}

// reusesIDPath extends the assumption of isExpressible over several edits: a draining charger
// that gets its former path of ids back is on its former wires, as when an edit is undone.
func (w *wiring) reusesIDPath(s *slot) bool {
	return s.isDraining && slices.Equal(w.findIDPath(s.id), s.idPath) && w.findPlacement(s.id).circuitMask != s.placement.circuitMask
}

// differsOnlyInOmittedFuses reports a difference that the topology cannot describe,
// and that no cap depends on.
func (w *wiring) differsOnlyInOmittedFuses(a, b placement) bool {
	for index, isOmitted := range w.ids[a.depotIndex].isOmitted {
		if isOmitted {
			a.circuitMask, b.circuitMask = a.circuitMask|1<<index, b.circuitMask|1<<index
		}
	}
	return a == b
}

func (w *wiring) isInFleet(depotIndex int) bool {
	return !w.isDeleted[depotIndex] || w.keepsRemovedDepots
}

// listScopeDepotIDs returns the depots of a fleet scope, or else the scope's own depot id, which may be empty.
func (w *wiring) listScopeDepotIDs(scope *wire.Scope) (ids []string) {
	if !scope.Fleet {
		return []string{scope.Depot}
	}
	for index := range w.depots {
		if w.isInFleet(index) {
			ids = append(ids, w.ids[index].depot)
		}
	}
	return ids
}

// findCircuit returns the fuse that ids denote. An empty circuitID is the root.
func (w *wiring) findCircuit(depotID, circuitID string) (depotIndex, circuitIndex int, exists bool) {
	for depotIndex, depot := range w.depots {
		// The renaming of a deleted site saves no revision, so the next site to be renamed gets the same id.
		if w.isDeleted[depotIndex] && w.hasDepot(depotID) {
			continue
		}
		for circuitIndex, fuse := range depot.Circuits {
			ids := &w.ids[depotIndex]
			isMatch := ids.circuits[circuitIndex] == circuitID || circuitID == "" && len(w.listPath(depotIndex, fuse.Id)) == 1
			if ids.depot == depotID && isMatch && !ids.isOmitted[circuitIndex] {
				return depotIndex, circuitIndex, true
			}
		}
	}
	return 0, 0, false
}

// isExpressible is false for an edit that violates the assumption of S13: that a
// charger which keeps its path of ids keeps its wires, and one which keeps its
// depot's id keeps its site. No product could notice that such a charger has moved.
func (w *wiring) isExpressible(previous *wiring) bool {
	for depotIndex, depot := range w.depots {
		for _, config := range depot.Chargers {
			oldDepot, oldConfig := findCharger(previous.depots, config.Id)
			oldIndex := slices.Index(previous.depots, oldDepot)
			if oldConfig == nil || previous.ids[oldIndex].depot != w.ids[depotIndex].depot {
				continue
			}
			keepsPath := slices.Equal(previous.listPath(oldIndex, oldConfig.Circuit), w.listPath(depotIndex, config.Circuit))
			keepsWires := slices.Equal(previous.listFuses(oldIndex, oldConfig.Circuit), w.listFuses(depotIndex, config.Circuit))
			if oldIndex != depotIndex || keepsPath && !keepsWires {
				return false
			}
		}
	}
	return true
}

func (w *wiring) hasDepot(id string) bool {
	for index := range w.depots {
		if w.ids[index].depot == id && !w.isDeleted[index] {
			return true
		}
	}
	return false
}
