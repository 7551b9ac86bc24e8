package operator

import (
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// partSize is the size of the parts of a change that is too large for one
// write. It is that of the largest depot, because the store applies nothing else
// while it applies a part.
const partSize = topology.MaxChargersPerDepot

// listAffectedDepotIDs returns, in id order, the depots whose config changes.
func (p *topologyPlan) listAffectedDepotIDs() []string {
	ids := map[string]bool{}
	for _, change := range p.changes {
		ids[change.Depot] = true
		if change.oldDepot != "" {
			ids[change.oldDepot] = true
		}
	}
	return slices.Sorted(maps.Keys(ids))
}

// groupDepots partitions the affected depots so that no charger moves between two
// groups. A charger's id is unique, so its two depots must change in one write.
func (p *topologyPlan) groupDepots() [][]string {
	neighbors := map[string][]string{}
	for _, change := range p.changes {
		if change.oldDepot != "" && change.oldDepot != change.Depot {
			neighbors[change.Depot] = append(neighbors[change.Depot], change.oldDepot)
			neighbors[change.oldDepot] = append(neighbors[change.oldDepot], change.Depot)
		}
	}
	var groups [][]string
	isGrouped := map[string]bool{}
	// Removals come first: the store counts their draining chargers in depots that are created later.
	for _, id := range slices.Concat(p.listDepotIDs(actionRemove), p.listAffectedDepotIDs()) {
		var group []string
		for pending := []string{id}; len(pending) > 0; pending = pending[1:] {
			if next := pending[0]; !isGrouped[next] {
				isGrouped[next], group, pending = true, append(group, next), append(pending, neighbors[next]...)
			}
		}
		if len(group) > 0 {
			groups = append(groups, group)
		}
	}
	return groups
}

// buildPatches returns the plan as one patch if the store accepts that, and otherwise in parts.
func (p *topologyPlan) buildPatches() []*client.TopologyPatch {
	listed := indexDepots(p.fleet)
	sumSizes := func(ids []string) (size int) {
		for _, id := range ids {
			size += max(listed[id].GetSize(), p.stored[id].GetSize())
		}
		return size
	}
	maxSize := topology.MaxWriteSize
	if sumSizes(p.listAffectedDepotIDs()) > maxSize {
		maxSize = partSize
	}
	var patches []*client.TopologyPatch
	patchSize := 0
	for _, group := range p.groupDepots() {
		groupSize := sumSizes(group)
		if len(patches) == 0 || patchSize+groupSize > maxSize {
			patches, patchSize = append(patches, new(client.TopologyPatch)), 0
		}
		patch := patches[len(patches)-1]
		patchSize += groupSize
		for _, id := range group {
			if depot := listed[id]; depot != nil {
				patch.Depots = append(patch.Depots, *depot)
			} else {
				patch.RemovedDepots = append(patch.RemovedDepots, id)
			}
		}
	}
	return patches
}

type fleetSize struct {
	depotCount, chargerCount int
}

func measureFleet(fleet *client.Fleet) fleetSize {
	size := fleetSize{depotCount: len(fleet.Depots)}
	for _, depot := range fleet.Depots {
		size.chargerCount += len(depot.Chargers)
	}
	return size
}

// checkFleetSize refuses parts that exceed the fleet's limits only together, which the dry run of no part shows.
// It counts no removed depot, because the store deletes one at once if it has nothing to drain.
func (p *topologyPlan) checkFleetSize(patches []*client.TopologyPatch) error {
	size := p.storedSize
	for index, patch := range patches {
		size.depotCount -= len(patch.RemovedDepots)
		for _, id := range patch.RemovedDepots {
			size.chargerCount -= len(p.stored[id].Chargers)
		}
		for _, depot := range patch.Depots {
			size.chargerCount += len(depot.Chargers)
			if stored := p.stored[depot.ID]; stored != nil {
				size.chargerCount -= len(stored.Chargers)
			} else {
				size.depotCount++
			}
		}
		if len(patches) > 1 && (size.depotCount > topology.MaxDepotCount || size.chargerCount > topology.MaxChargerCount) {
			return newExitError(ExitRefused, "nothing was saved: after part %d of %d, the fleet would have %d depots and %d chargers; "+
				"the limits are %d and %d; apply any removals first",
				index+1, len(patches), size.depotCount, size.chargerCount, topology.MaxDepotCount, topology.MaxChargerCount)
		}
	}
	return nil
}
