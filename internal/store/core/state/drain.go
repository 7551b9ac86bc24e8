package state

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/maputil"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

// rebuildDepots brings the slots of changed in line with their configs as far as
// S13 allows, saves them and tells their owners. A charger that is drained leaves
// its slot; every other depot that configures or counts it is rebuilt too.
func (s *State) rebuildDepots(changed *fleet.LayoutSet) {
	// movable holds the records of chargers that may take their configured slot.
	movable := map[string]fleet.MovableRecord{}
	var rebuilds []fleet.DepotRebuild
	for len(rebuilds) < len(changed.List) { // The list grows meanwhile.
		rebuilds = append(rebuilds, s.releaseSlots(changed.List[len(rebuilds)], movable, changed))
	}
	previousLayouts := make(map[*fleet.Depot]fleet.EncodedLayout, len(rebuilds))
	for _, rebuild := range rebuilds {
		previousLayouts[rebuild.Layout.Depot] = rebuild.Layout.Depot.Layout
		s.fleet.FillSlots(rebuild, movable)
	}

	var remaining []*fleet.Layout
	for _, layout := range changed.List {
		if layout.Config == nil && len(layout.Slots) == 0 {
			s.getCapRecorder().EndObservation(layout.Depot.ID)
			s.revokeDepot(layout.Depot)
			s.fleet.Chargers.RemoveDepot(layout.Depot)
			delete(s.fleet.Depots, layout.Depot.ID)
			s.capChanges.invalidateDepotSpans()
		} else {
			remaining = append(remaining, layout)
		}
	}
	s.publishEdits(remaining, previousLayouts, len(remaining) < len(changed.List))
}

// publishEdits tells the owner of each rebuilt depot. Only the creation or removal
// of a depot needs a pass over the whole fleet.
func (s *State) publishEdits(layouts []*fleet.Layout, previousLayouts map[*fleet.Depot]fleet.EncodedLayout, hasRemovedDepots bool) {
	if hasRemovedDepots || len(s.fleet.SortedDepots) != len(s.fleet.Depots) {
		s.fleet.SortedDepots = maputil.GetSortedValues(s.fleet.Depots)
	}
	s.totals.Table.NoteTopologyChange()
	var newOwners map[*fleet.Depot]*fleet.Controller
	if slices.ContainsFunc(layouts, func(layout *fleet.Layout) bool { return layout.Depot.Owner == nil }) {
		plan := s.fleet.NewAssignmentPlan()
		plan.AssignUnowned()
		newOwners = plan.Owners
	}
	for _, layout := range layouts {
		s.publishEdit(layout.Depot, previousLayouts[layout.Depot], cmp.Or(layout.Depot.Owner, newOwners[layout.Depot]))
	}
}

// releaseSlots moves the record of each drained charger that leaves its slot to
// movable, and adds the other depots that this affects to changed. It returns the
// chargers that stay or must drain.
func (s *State) releaseSlots(source *fleet.Layout, movable map[string]fleet.MovableRecord, changed *fleet.LayoutSet) fleet.DepotRebuild {
	rebuild := fleet.DepotRebuild{Layout: source, Staying: make(map[string]fleet.MovableRecord, len(source.Slots))}
	configured := fleet.IndexChargers(source.Config)
	hasKeptTimers := false
	var drained []*wire.DrainedCharger
	for index, slot := range source.Slots {
		chargerID, record := slot.Charger.Id, source.Depot.Records[index]
		bound := fleet.BoundRecord{Record: record, Binding: source.Depot.GetBinding(index)}
		stays := !slot.IsRetiring && source.IsConfiguredAt(configured[chargerID], &slot)
		if stays {
			rebuild.Staying[chargerID] = fleet.MovableRecord{BoundRecord: bound, PreviousConfig: slot.Charger}
			continue
		}
		slot.MayRepeatLostDrain = slot.MayRepeatLostDrain || s.IsUnconfirmed() && !s.isReplaying(migrate.RestoreIgnoresLostEdits)
		if !s.fleet.CanReleaseSlot(&slot, &record) {
			slot.IsDraining = true
			rebuild.DrainingSlots = append(rebuild.DrainingSlots, slot)
			rebuild.DrainingRecords = append(rebuild.DrainingRecords, bound)
			continue
		}
		if slot.IsForeign {
			continue
		}
		if slot.IsRetiring {
			bound = fleet.BoundRecord{Binding: s.fleet.RetireDevice(bound.Binding)}
		}
		movable[chargerID] = fleet.MovableRecord{BoundRecord: bound, PreviousConfig: slot.Charger, MayRepeatLostDrain: slot.MayRepeatLostDrain && (slot.IsRetiring || slot.IsIsolated)}
		s.fleet.Chargers.RemoveCounting(chargerID)
		s.queueChargerMove(chargerID)
		if destination := s.fleet.Chargers.GetCharger(chargerID).ConfiguredDepot; destination != nil {
			changed.IncludeDepot(destination)
		} else {
			drained = s.appendDrainedCharger(drained, &slot, &bound)
			s.fleet.KeepRetiredDevices(chargerID, bound.Binding)
			hasKeptTimers = s.fleet.KeepTimers(chargerID, &bound.Record) || hasKeptTimers
			hasKeptTimers = s.fleet.KeepSessions(chargerID, bound.Binding) || hasKeptTimers
		}
		for _, depotID := range slot.Displacement.GetDepotIds() {
			if other := s.fleet.Depots[depotID]; other != nil {
				changed.IncludeDepot(other)
			}
		}
	}
	if s.rememberDrainedChargers(source.Depot.ID, drained); hasKeptTimers {
		s.fleet.DeleteEndedTimers()
	}
	return rebuild
}

func (s *State) retireCharger(write *wire.Write, chargerID string) *wire.WriteResult {
	target, index, refusal := s.fleet.FindCharger(chargerID)
	if refusal == nil && len(target.Depot.GetBinding(index).DeviceID) == 0 && !s.isReplaying(migrate.RetirementWithoutDevice) {
		refusal = refusals.Newf(wire.Refusal_CODE_CONFLICT, "charger_id", chargerID,
			"has no bound device, so retiring would lock nothing out; to refuse a device that has never connected, revoke its key")
	}
	if refusal != nil || write.DryRun {
		return &wire.WriteResult{Refusal: refusal}
	}
	s.revision++
	target.Slots[index].IsRetiring = true
	s.rebuildDepots(fleet.NewLayoutSet(target))
	s.recordAudit(write.TokenId, actionRetireCharger, chargerID)
	result := &wire.WriteResult{Version: s.revision}
	s.mergeLostEpochs(false)
	return result
}

func (s *State) isolateCharger(write *wire.Write, chargerID string) *wire.WriteResult {
	target, index, refusal := s.fleet.FindCharger(chargerID)
	if refusal == nil && !target.Slots[index].IsDraining && !target.Depot.GetBinding(index).IsPlanned(target.Slots[index].Charger) {
		refusal = refusals.Newf(wire.Refusal_CODE_CONFLICT, "charger_id", chargerID,
			"is not draining; remove, move or retire the charger first")
	}
	if refusal == nil && target.Depot.Records[index].IsDelegated {
		refusal = refusals.Newf(wire.Refusal_CODE_CONFLICT, "charger_id", chargerID,
			"may still get grants from the site node of depot %s, which has not heard of the drain; wait for its link, or attest that it is off", target.Depot.ID)
	}
	if refusal != nil || write.DryRun {
		return &wire.WriteResult{Refusal: refusal}
	}
	s.revision++
	target.Depot.GetWritableRecords()[index].AttestIsolation()
	target.Slots[index].IsIsolated = true
	s.rebuildDepots(fleet.NewLayoutSet(target))
	s.recordAudit(write.TokenId, actionIsolateCharger, chargerID)
	return &wire.WriteResult{Version: s.revision}
}
