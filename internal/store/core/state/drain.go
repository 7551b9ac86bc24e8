package state

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// layoutSet holds decoded layouts in the order of their first use, so that one
// change decodes each depot once.
type layoutSet struct {
	list    []*depotLayout
	byDepot map[*depot]*depotLayout
}

func newLayoutSet(layouts ...*depotLayout) *layoutSet {
	set := &layoutSet{byDepot: map[*depot]*depotLayout{}}
	for _, layout := range layouts {
		set.addLayout(layout)
	}
	return set
}

func (l *layoutSet) addLayout(layout *depotLayout) {
	l.list, l.byDepot[layout.depot] = append(l.list, layout), layout
}

// includeDepot adds the depot's layout unless the set has it.
func (l *layoutSet) includeDepot(depot *depot) {
	if l.byDepot[depot] == nil {
		l.addLayout(depot.decodeLayout())
	}
}

// iterateLayouts also yields the layouts that are added meanwhile.
func (l *layoutSet) iterateLayouts(yield func(*depotLayout) bool) {
	for index := 0; index < len(l.list) && yield(l.list[index]); {
		index++
	}
}

// depotRebuild is a depot between the two passes of rebuildDepots.
type depotRebuild struct {
	layout *depotLayout
	// staying holds the records of the chargers that keep their slot, by id.
	staying         map[string]movableRecord
	drainingSlots   []slot
	drainingRecords []boundRecord
}

// movableRecord is the record of a charger that has left its slot.
type movableRecord struct {
	boundRecord
	previousConfig *wire.Charger
	// mayRepeatLostDrain is that of the slot, unless the device that takes the next one has drained itself.
	mayRepeatLostDrain bool
}

// rebuildDepots brings the slots of changed in line with their configs as far as
// S13 allows, saves them and tells their owners. A charger that is drained leaves
// its slot; every other depot that configures or counts it is rebuilt too.
func (s *State) rebuildDepots(changed *layoutSet) {
	// movable holds the records of chargers that may take their configured slot.
	movable := map[string]movableRecord{}
	var rebuilds []depotRebuild
	for len(rebuilds) < len(changed.list) { // The list grows meanwhile.
		rebuilds = append(rebuilds, s.releaseSlots(changed.list[len(rebuilds)], movable, changed))
	}
	for _, rebuild := range rebuilds {
		s.fillSlots(rebuild, movable)
	}

	var remaining []*depotLayout
	for _, layout := range changed.list {
		if layout.config == nil && len(layout.slots) == 0 {
			s.getCapRecorder().EndObservation(layout.depot.id)
			s.revokeDepot(layout.depot)
			s.chargers.removeDepot(layout.depot)
			delete(s.depots, layout.depot.id)
			s.capChanges.invalidateDepotSpans()
		} else {
			remaining = append(remaining, layout)
		}
	}
	s.publishEdits(remaining, len(remaining) < len(changed.list))
}

// publishEdits tells the owner of each rebuilt depot. Only the creation or removal
// of a depot needs a pass over the whole fleet.
func (s *State) publishEdits(layouts []*depotLayout, hasRemovedDepots bool) {
	if hasRemovedDepots || len(s.sortedDepots) != len(s.depots) {
		s.sortedDepots = getSortedValues(s.depots)
	}
	s.totals.noteTopologyChange()
	var newOwners map[*depot]*controller
	if slices.ContainsFunc(layouts, func(layout *depotLayout) bool { return layout.depot.owner == nil }) {
		plan := s.newAssignmentPlan()
		plan.assignUnowned()
		newOwners = plan.owners
	}
	for _, layout := range layouts {
		s.publishEdit(layout.depot, cmp.Or(layout.depot.owner, newOwners[layout.depot]))
	}
}

// isConfiguredAt reports whether config, which may be nil, describes the slot's wire and device.
func (l *depotLayout) isConfiguredAt(config *wire.Charger, slot *slot) bool {
	if config == nil || slot.displacement != nil {
		return false
	}
	return config.PhaseMask == slot.charger.PhaseMask && config.Protocol == slot.charger.Protocol &&
		slices.Equal(l.circuitPaths[config.Circuit], slot.circuitPath)
}

func indexChargers(config *wire.Depot) map[string]*wire.Charger {
	chargers := make(map[string]*wire.Charger, len(config.GetChargers()))
	for _, charger := range config.GetChargers() {
		chargers[charger.Id] = charger
	}
	return chargers
}

// releaseSlots moves the record of each drained charger that leaves its slot to
// movable, and adds the other depots that this affects to changed. It returns the
// chargers that stay or must drain.
func (s *State) releaseSlots(source *depotLayout, movable map[string]movableRecord, changed *layoutSet) depotRebuild {
	rebuild := depotRebuild{layout: source, staying: make(map[string]movableRecord, len(source.slots))}
	configured := indexChargers(source.config)
	hasKeptTimers := false
	var drained []*wire.DrainedCharger
	for index, slot := range source.slots {
		chargerID, record := slot.charger.Id, source.depot.records[index]
		bound := boundRecord{record, source.depot.getBinding(index)}
		stays := !slot.isRetiring && source.isConfiguredAt(configured[chargerID], &slot)
		if stays {
			rebuild.staying[chargerID] = movableRecord{boundRecord: bound, previousConfig: slot.charger}
			continue
		}
		slot.mayRepeatLostDrain = slot.mayRepeatLostDrain || s.recovery != nil && !s.isReplaying(migrate.RestoreIgnoresLostEdits)
		if !s.canReleaseSlot(&slot, &record) {
			slot.isDraining = true
			rebuild.drainingSlots = append(rebuild.drainingSlots, slot)
			rebuild.drainingRecords = append(rebuild.drainingRecords, bound)
			continue
		}
		if slot.isForeign {
			continue
		}
		if slot.isRetiring {
			bound = boundRecord{binding: s.retireDevice(bound.binding)}
		}
		movable[chargerID] = movableRecord{bound, slot.charger, slot.mayRepeatLostDrain && (slot.isRetiring || slot.isIsolated)}
		s.chargers.removeCounting(chargerID)
		s.queueChargerMove(chargerID)
		if destination := s.chargers.getCharger(chargerID).configuredDepot; destination != nil {
			changed.includeDepot(destination)
		} else {
			drained = s.appendDrainedCharger(drained, &slot, &bound)
			s.keepRetiredDevices(chargerID, bound.binding)
			hasKeptTimers = s.keepTimers(chargerID, &bound.record) || hasKeptTimers
		}
		for _, depotID := range slot.displacement.GetDepotIds() {
			if other := s.depots[depotID]; other != nil {
				changed.includeDepot(other)
			}
		}
	}
	if s.rememberDrainedChargers(source.depot.id, drained); hasKeptTimers {
		s.deleteEndedTimers()
	}
	return rebuild
}

// canReleaseSlot reports whether a charger may stop counting in a slot that no longer describes it. The ceilings
// of an uncontrolled one never reach 0 A, so it takes them to its new slot once it has stopped.
func (s *State) canReleaseSlot(slot *slot, r *record) bool {
	if s.waitsForHomeSlot(slot.isForeign) {
		return false
	}
	if slot.isRetiring { // Its owner keeps the ceilings for a replacement that a restore may have lost.
		followsLimits := !r.isOverdrawing && (slot.charger.Ocpp == nil || r.isConfigured)
		return r.isDrained() || r.isStopped && slot.mayRepeatLostDrain && followsLimits
	}
	return r.isDrained() || r.isStopped && s.chargers.getCharger(slot.charger.Id).configuredDepot != nil
}

// fillSlots gives a slot to each configured charger that is not draining anywhere.
func (s *State) fillSlots(rebuild depotRebuild, movable map[string]movableRecord) {
	target := rebuild.layout
	target.slots = target.slots[:0]
	var records []boundRecord
	for _, charger := range target.config.GetChargers() {
		moved, isKnown := rebuild.staying[charger.Id]
		if !isKnown {
			if s.chargers.getCharger(charger.Id).countingDepot != nil {
				continue
			}
			moved, isKnown = movable[charger.Id]
			s.chargers.addCounting(charger.Id, target.depot)
			s.queueChargerMove(charger.Id)
		}
		if !isKnown {
			s.restoreTimers(charger.Id, &moved.record)
			moved.binding = s.takeRetiredDevices(charger.Id)
		} else {
			moved.record.followOCPPModel(charger, moved.previousConfig)
		}
		if moved.binding.isPlanned(charger) && !moved.previousConfig.GetIsPlanned() {
			moved.record.attestIsolation()
		}
		// The edit may repeat a lost one, after which the charger has connected.
		if s.mayHoldLostGrants(charger, &moved) {
			moved.record.assumeLostGrants(charger)
		}
		moved.record.isStopped = false
		target.addActiveSlot(charger)
		records = append(records, moved.boundRecord)
	}
	for _, addition := range target.foreignAdditions {
		rebuild.drainingSlots = append(rebuild.drainingSlots, addition.slot)
		rebuild.drainingRecords = append(rebuild.drainingRecords, boundRecord{addition.record, addition.binding})
	}
	for index, slot := range rebuild.drainingSlots {
		// A foreign slot ends when its charger has drained at home.
		if _, hasDrained := movable[slot.getChargerID()]; !hasDrained {
			target.slots, records = append(target.slots, slot), append(records, rebuild.drainingRecords[index])
		} else {
			s.lowerDuplicateAmps(target.depot, rebuild.drainingRecords[index].record.getPinnedAmps(), s.revision)
		}
	}
	hasAddedCurrent, previousBaseLoadAmps := target.moveSumCeilings(records, s.clock.unixMicros), target.depot.loads.baseLoadAmps
	if d := target.depot; d.delegation != nil && d.summary != nil && d.summary.timeZone != target.config.GetTimeZone() {
		s.renewSiteBudgets(d)
	}
	target.saveLayout()
	target.depot.setRecords(records)
	if (hasAddedCurrent || target.depot.loads.baseLoadAmps > previousBaseLoadAmps) && !s.isReplaying(migrate.FirstDivision) {
		s.totals.forgetDepotReports(target.depot.id)
	}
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
	if refusal == nil && len(target.depot.getBinding(index).deviceID) == 0 && !s.isReplaying(migrate.RetirementWithoutDevice) {
		refusal = refuse(wire.Refusal_CODE_CONFLICT, "charger_id", chargerID,
			"has no bound device, so retiring would lock nothing out; to refuse a device that has never connected, revoke its key")
	}
	if refusal != nil || write.DryRun {
		return &wire.WriteResult{Refusal: refusal}
	}
	s.revision++
	target.slots[index].isRetiring = true
	s.rebuildDepots(newLayoutSet(target))
	s.recordAudit(write.TokenId, actionRetireCharger, chargerID)
	result := &wire.WriteResult{Version: s.revision}
	s.mergeLostEpochs(false)
	return result
}

func (s *State) isolateCharger(write *wire.Write, chargerID string) *wire.WriteResult {
	target, index, refusal := s.findCharger(chargerID)
	if refusal == nil && !target.slots[index].isDraining && !target.depot.getBinding(index).isPlanned(target.slots[index].charger) {
		refusal = refuse(wire.Refusal_CODE_CONFLICT, "charger_id", chargerID,
			"is not draining; remove, move or retire the charger first")
	}
	if refusal == nil && target.depot.records[index].isDelegated {
		refusal = refuse(wire.Refusal_CODE_CONFLICT, "charger_id", chargerID,
			"may still get grants from the site node of depot %s, which has not heard of the drain; wait for its link, or attest that it is off", target.depot.id)
	}
	if refusal != nil || write.DryRun {
		return &wire.WriteResult{Refusal: refusal}
	}
	s.revision++
	target.depot.getWritableRecords()[index].attestIsolation()
	target.slots[index].isIsolated = true
	s.rebuildDepots(newLayoutSet(target))
	s.recordAudit(write.TokenId, actionIsolateCharger, chargerID)
	return &wire.WriteResult{Version: s.revision}
}
