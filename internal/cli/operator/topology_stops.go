package operator

import (
	"context"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// previewElementCount is the number of chargers and circuits after which a request ends.
const previewElementCount = 5000

// previewStops adds to result the vehicles that the plan would stop. A failure is only a
// notice, because an admin may need the edit just when a depot has no owner.
func (s *session) previewStops(ctx context.Context, plan *topologyPlan, result *topologyResult) {
	isChanged := map[string]bool{}
	for _, change := range plan.changes {
		isChanged[change.Depot], isChanged[change.oldDepot] = true, true
	}
	depots := slices.DeleteFunc(slices.Clone(plan.fleet.Depots), func(depot client.Depot) bool { return !isChanged[depot.ID] || plan.stored[depot.ID] == nil })
	for _, id := range plan.listDepotIDs(actionRemove) {
		emptied := *plan.stored[id]
		emptied.Chargers = nil
		depots = append(depots, emptied)
	}
	for len(depots) > 0 {
		count := 0
		for elementCount := 0; count < len(depots) && elementCount < previewElementCount; count++ {
			elementCount += len(depots[count].Chargers) + len(depots[count].Circuits)
		}
		effect, err := s.api.PreviewTopology(ctx, depots[:count])
		if err != nil {
			s.command.PrintErrln("Warning: the vehicles that this change would stop are not all known:", EscapeText(err.Error()))
			return
		}
		result.StoppedVehicles, depots = append(result.StoppedVehicles, effect.TargetChanges...), depots[count:]
	}
}

// countUnplannedAdditions returns the number of new OCPP chargers that count at their hardware maximum until they connect.
func (p *topologyPlan) countUnplannedAdditions() (count int) {
	isAdded := map[string]bool{}
	for _, change := range p.changes {
		isAdded[change.ID] = isAdded[change.ID] || change.Kind == kindCharger && change.Action == actionAdd
	}
	for _, depot := range p.fleet.Depots {
		for _, charger := range depot.Chargers {
			if isAdded[charger.ID] && charger.Protocol == topology.ProtocolOCPP && !charger.Planned {
				count++
			}
		}
	}
	return count
}

func (r *report) addStoppedVehicles(plan *topologyPlan, stopped []client.TargetChange) {
	if len(stopped) == 0 {
		return
	}
	r.addLine("Vehicles that this change stops: %d.", len(stopped))
	if count := plan.countUnplannedAdditions(); count > 0 {
		r.addLine("%d new OCPP chargers count at their hardware maximum until they have connected. Set planned: true for those that have no power yet.", count)
	}
	r.startTable("DEPOT", "CHARGER", "OLD TARGET", "NEW TARGET")
	for _, change := range stopped {
		r.addTargetChange(change)
	}
}
