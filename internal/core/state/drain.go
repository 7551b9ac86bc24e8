package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/wire"
)

// depotRebuild is a depot between the two passes of rebuildDepots.
type depotRebuild struct {
	depot           *depot
	drainingSlots   []slot
	drainingRecords []record
}

// rebuildDepots brings the slots of changed in line with their configs as far as
// S13 allows, and starts a new epoch of each. A charger that is drained leaves
// its slot; if it is configured in another depot, that depot is rebuilt too.
func (s *State) rebuildDepots(changed []*depot) {
	// movable holds the records of chargers that may take their configured slot.
	movable := map[string]record{}
	var rebuilds []depotRebuild
	for index := 0; index < len(changed); index++ {
		rebuild, destinations := s.releaseSlots(changed[index], movable)
		rebuilds = append(rebuilds, rebuild)
		for _, destination := range destinations {
			if !slices.Contains(changed, destination) {
				changed = append(changed, destination)
			}
		}
	}
	for _, rebuild := range rebuilds {
		s.fillSlots(rebuild, movable)
	}

	var remaining []*depot
	for _, depot := range changed {
		if depot.config == nil && len(depot.slots) == 0 {
			s.revokeDepot(depot)
			delete(s.depots, depot.id)
		} else {
			remaining = append(remaining, depot)
		}
	}
	s.sortedDepots = getSortedValues(s.depots)
	plan := s.newAssignmentPlan()
	plan.assignUnowned()
	for _, depot := range remaining {
		s.scheduleDepotRules(depot)
		s.startEpoch(depot, plan.owners[depot])
	}
}

// releaseSlots moves the record of each charger that stays or is drained to
// movable. It returns the chargers that must drain, and the other depots that
// gain a charger.
func (s *State) releaseSlots(source *depot, movable map[string]record) (rebuild depotRebuild, destinations []*depot) {
	rebuild.depot = source
	configured := make(map[string]*wire.Charger, len(source.config.GetChargers()))
	for _, charger := range source.config.GetChargers() {
		configured[charger.Id] = charger
	}
	for index, slot := range source.slots {
		chargerID, record := slot.charger.Id, source.records[index]
		charger := configured[chargerID]
		stays := charger != nil && !slot.isRetiring && charger.PhaseMask == slot.charger.PhaseMask &&
			slices.Equal(source.circuitPaths[charger.Circuit], slot.circuitPath)
		if !stays && !record.isDrained() {
			slot.isDraining = true
			rebuild.drainingSlots = append(rebuild.drainingSlots, slot)
			rebuild.drainingRecords = append(rebuild.drainingRecords, record)
			continue
		}
		if slot.isRetiring {
			record = record.retireDevice()
		}
		movable[chargerID] = record
		s.chargers.setCountingDepot(chargerID, nil)
		if destination := s.chargers.getCharger(chargerID).configuredDepot; destination != nil && destination != source {
			destinations = append(destinations, destination)
		}
	}
	return rebuild, destinations
}

// fillSlots gives a slot to each configured charger that is not draining anywhere.
func (s *State) fillSlots(rebuild depotRebuild, movable map[string]record) {
	target := rebuild.depot
	capacity := len(target.config.GetChargers()) + len(rebuild.drainingSlots)
	target.slots, target.records = make([]slot, 0, capacity), make([]record, 0, capacity)
	for _, charger := range target.config.GetChargers() {
		if s.chargers.getCharger(charger.Id).countingDepot == nil {
			s.chargers.setCountingDepot(charger.Id, target)
			target.slots = append(target.slots, slot{charger: charger, circuitPath: target.circuitPaths[charger.Circuit]})
			target.records = append(target.records, movable[charger.Id])
		}
	}
	target.slots = append(target.slots, rebuild.drainingSlots...)
	target.records = append(target.records, rebuild.drainingRecords...)
	target.isRecordsShared = false
}

// findCharger returns the depot in which a charger counts and its slot's index.
func (s *State) findCharger(chargerID string) (*depot, int, *wire.Refusal) {
	depot := s.chargers.getCharger(chargerID).countingDepot
	if depot == nil {
		return nil, 0, refuseUnknownCharger(chargerID)
	}
	return depot, depot.findSlot(chargerID), nil
}

func refuseUnknownCharger(chargerID string) *wire.Refusal {
	return refuse(wire.Refusal_CODE_NOT_FOUND, "charger_id", chargerID, "no such charger")
}

func (s *State) retireCharger(write *wire.Write, chargerID string) *wire.WriteResult {
	target, index, refusal := s.findCharger(chargerID)
	if refusal != nil || write.DryRun {
		return &wire.WriteResult{Refusal: refusal}
	}
	s.revision++
	target.slots = slices.Clone(target.slots)
	target.slots[index].isRetiring = true
	s.rebuildDepots([]*depot{target})
	s.recordAudit(write.TokenId, actionRetireCharger, chargerID)
	return &wire.WriteResult{Version: s.revision}
}

func (s *State) isolateCharger(write *wire.Write, chargerID string) *wire.WriteResult {
	target, index, refusal := s.findCharger(chargerID)
	if refusal == nil && !target.slots[index].isDraining {
		refusal = refuse(wire.Refusal_CODE_CONFLICT, "charger_id", chargerID,
			"is not draining; remove, move or retire the charger first")
	}
	if refusal != nil || write.DryRun {
		return &wire.WriteResult{Refusal: refusal}
	}
	s.revision++
	record := &target.getWritableRecords()[index]
	record.targetAmps, record.limitCeilingAmps, record.fallbackCeilingAmps = 0, 0, 0
	s.rebuildDepots([]*depot{target})
	s.recordAudit(write.TokenId, actionIsolateCharger, chargerID)
	return &wire.WriteResult{Version: s.revision}
}
