package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// depotRebuild is a depot between the two passes of rebuildDepots.
type depotRebuild struct {
	layout          *depotLayout
	drainingSlots   []slot
	drainingRecords []boundRecord
}

// rebuildDepots brings the slots of changed in line with their configs as far as
// S13 allows, saves them and starts a new epoch of each. A charger that is drained leaves
// its slot; if it is configured in another depot, that depot is rebuilt too.
func (s *State) rebuildDepots(changed []*depotLayout) {
	// movable holds the records of chargers that may take their configured slot.
	movable := map[string]boundRecord{}
	var rebuilds []depotRebuild
	for index := 0; index < len(changed); index++ {
		rebuild, destinations := s.releaseSlots(changed[index], movable)
		rebuilds = append(rebuilds, rebuild)
		for _, destination := range destinations {
			if !slices.ContainsFunc(changed, func(layout *depotLayout) bool { return layout.depot == destination }) {
				changed = append(changed, destination.decodeLayout())
			}
		}
	}
	for _, rebuild := range rebuilds {
		s.fillSlots(rebuild, movable)
	}

	var remaining []*depotLayout
	for _, layout := range changed {
		if layout.config == nil && len(layout.slots) == 0 {
			s.revokeDepot(layout.depot)
			s.chargers.removeDepot(layout.depot)
			delete(s.depots, layout.depot.id)
		} else {
			remaining = append(remaining, layout)
		}
	}
	s.sortedDepots = getSortedValues(s.depots)
	plan := s.newAssignmentPlan()
	plan.assignUnowned()
	for _, layout := range remaining {
		s.scheduleDepotRules(layout)
		s.startEpoch(layout.depot, plan.owners[layout.depot])
	}
}

// releaseSlots moves the record of each charger that stays or is drained to
// movable. It returns the chargers that must drain, and the other depots that
// gain a charger.
func (s *State) releaseSlots(source *depotLayout, movable map[string]boundRecord) (rebuild depotRebuild, destinations []*depot) {
	rebuild.layout = source
	configured := make(map[string]*wire.Charger, len(source.config.GetChargers()))
	for _, charger := range source.config.GetChargers() {
		configured[charger.Id] = charger
	}
	for index, slot := range source.slots {
		chargerID, record := slot.charger.Id, source.depot.records[index]
		bound := boundRecord{record, source.depot.getBinding(index)}
		charger := configured[chargerID]
		stays := charger != nil && !slot.isRetiring && charger.PhaseMask == slot.charger.PhaseMask &&
			slices.Equal(source.circuitPaths[charger.Circuit], slot.circuitPath)
		if !stays && !record.isDrained() {
			slot.isDraining = true
			rebuild.drainingSlots = append(rebuild.drainingSlots, slot)
			rebuild.drainingRecords = append(rebuild.drainingRecords, bound)
			continue
		}
		if slot.isRetiring {
			bound = boundRecord{binding: bound.binding.retireDevice()}
		}
		movable[chargerID] = bound
		s.chargers.removeCounting(chargerID)
		if destination := s.chargers.getCharger(chargerID).configuredDepot; destination != nil && destination != source.depot {
			destinations = append(destinations, destination)
		}
	}
	return rebuild, destinations
}

// fillSlots gives a slot to each configured charger that is not draining anywhere.
func (s *State) fillSlots(rebuild depotRebuild, movable map[string]boundRecord) {
	target := rebuild.layout
	target.slots = target.slots[:0]
	var records []boundRecord
	for _, charger := range target.config.GetChargers() {
		if s.chargers.getCharger(charger.Id).countingDepot == nil {
			s.chargers.addCounting(charger.Id, target.depot)
			target.addActiveSlot(charger)
			records = append(records, movable[charger.Id])
		}
	}
	target.slots = append(target.slots, rebuild.drainingSlots...)
	target.saveLayout()
	target.depot.setRecords(append(records, rebuild.drainingRecords...))
}

// findCharger returns the layout in which a charger counts and its slot's index.
func (s *State) findCharger(chargerID string) (*depotLayout, int, *wire.Refusal) {
	depot := s.chargers.getCharger(chargerID).countingDepot
	if depot == nil {
		return nil, 0, refuseUnknownCharger(chargerID)
	}
	layout := depot.decodeLayout()
	return layout, layout.findSlot(chargerID), nil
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
	target.slots[index].isRetiring = true
	s.rebuildDepots([]*depotLayout{target})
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
	record := &target.depot.getWritableRecords()[index]
	record.targetAmps, record.limitCeilingAmps, record.fallbackCeilingAmps = 0, 0, 0
	s.rebuildDepots([]*depotLayout{target})
	s.recordAudit(write.TokenId, actionIsolateCharger, chargerID)
	return &wire.WriteResult{Version: s.revision}
}
