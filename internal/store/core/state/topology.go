package state

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// depotEdit is a change of one depot's config. A nil config is an absent depot.
type depotEdit struct {
	id                   string
	oldConfig, newConfig *wire.Depot
	// These index the chargers of the configs by id.
	oldChargers, newChargers map[string]*wire.Charger
	// movedChargerIDs are in both configs, under different circuits.
	movedChargerIDs map[string]bool
	// oldPaths is the circuitPaths of oldConfig.
	oldPaths map[string][]string
	// layout has newConfig, and the slots from before the edit.
	layout *depotLayout
	// newView is set by getNewView.
	newView *configView
}

// topologyPlan is a topology change, worked out on copies so that it can still be refused.
type topologyPlan struct {
	edits []*depotEdit
	// arrivals has, by charger id, the edit that adds the charger to its depot.
	arrivals map[string]*depotEdit
	// layouts has those of edits first.
	layouts *layoutSet
	// highReadings is empty before Version4.
	highReadings []*highReading
}

func (s *State) changeTopology(write *wire.Write, change *wire.TopologyChange) *wire.WriteResult {
	plan, refusal := s.planTopologyChange(change)
	if refusal != nil || write.DryRun {
		return &wire.WriteResult{Refusal: refusal}
	}
	if len(change.PutDepots)+len(change.DeletedDepotIds) == 0 {
		return &wire.WriteResult{Version: s.topologyRevision}
	}
	s.revision++
	s.topologyRevision = s.revision
	if !s.isReplaying(migrate.UnconfirmedAssumptions) {
		s.removed = s.removed.appendRemovals(plan)
	}
	if !s.isReplaying(migrate.EditsKeepCeilings) {
		s.raiseEditedRecords(plan)
		s.assumeRepeatedEdits(plan)
	}
	s.holdEditedDepots(plan)
	for _, edit := range plan.edits {
		for _, charger := range edit.oldConfig.GetChargers() {
			if edit.newChargers[charger.Id] == nil {
				s.chargers.removeConfigured(charger.Id)
			}
		}
	}
	for _, edit := range plan.edits {
		if edit.newConfig == nil && !s.isReplaying(migrate.NoRemovedConfigs) {
			edit.layout.removedConfig = edit.layout.depot.buildRemovedConfig(edit.oldConfig)
		}
		s.configureDepot(edit.layout.depot, edit.newConfig, edit.oldChargers)
		s.recordDepotAudit(write.TokenId, edit.id, edit.oldConfig, edit.newConfig)
	}
	if !s.isReplaying(migrate.NoRemovedConfigs) {
		s.recordTakenBaseLoads(plan)
	}
	s.copyHighReadings(plan)
	s.rebuildDepots(plan.layouts)
	s.mergeLostEpochs(false)
	return &wire.WriteResult{Version: s.topologyRevision}
}

// configureDepot makes a depot the configured one of the chargers in config, and
// adds it if it is new. It is that of previous already. The caller saves its layout.
func (s *State) configureDepot(depot *depot, config *wire.Depot, previous map[string]*wire.Charger) {
	if s.depots[depot.id] == nil {
		s.depots[depot.id] = depot
		s.chargers.addDepot(depot)
	}
	for _, charger := range config.GetChargers() {
		if previous[charger.Id] == nil {
			s.chargers.addConfigured(charger.Id, depot)
		}
	}
}

// getSummary returns nil for a depot that does not exist or was removed.
func (s *State) getSummary(depotID string) *configSummary {
	if depot := s.depots[depotID]; depot != nil {
		return depot.summary
	}
	return nil
}

// getLastSummary returns nil for a depot that does not exist or has drained.
func (s *State) getLastSummary(depotID string) *configSummary {
	if depot := s.depots[depotID]; depot != nil {
		return depot.lastSummary
	}
	return nil
}

// planTopologyChange plans the edits of the depots that really change.
func (s *State) planTopologyChange(change *wire.TopologyChange) (*topologyPlan, *wire.Refusal) {
	if change.IsRefused {
		return nil, refuse(wire.Refusal_CODE_CONFLICT, "", "", "the api node has refused the request")
	}
	if refusal := s.checkTopologyPrecondition(change); refusal != nil {
		return nil, refusal
	}
	if change.IfRevision != nil && *change.IfRevision != s.topologyRevision {
		return nil, refuse(wire.Refusal_CODE_VERSION_MISMATCH, "If-Match", *change.IfRevision,
			"the topology has revision %d", s.topologyRevision)
	}
	if !s.isReplaying(migrate.UncheckedTopologyWrites) {
		if refusal := convertToRefusal(checkTopologySize(s.measureTopologyChange(change))); refusal != nil {
			return nil, refusal
		}
	}
	plan := &topologyPlan{arrivals: map[string]*depotEdit{}, layouts: newLayoutSet()}
	for _, config := range change.PutDepots {
		layout := cmp.Or(s.depots[config.Id], &depot{id: config.Id}).decodeLayout()
		if !config.EqualVT(layout.config) {
			plan.addEdit(layout, config)
		}
	}
	for _, id := range change.DeletedDepotIds {
		if s.getSummary(id) == nil {
			return nil, refuse(wire.Refusal_CODE_NOT_FOUND, "depot_id", id, "no such depot")
		}
		plan.addEdit(s.depots[id].decodeLayout(), nil)
	}
	if refusal := s.checkFleet(plan.edits); refusal != nil {
		return nil, refusal
	}
	if s.isReplaying(migrate.UncheckedTopologyWrites) {
		return plan, s.checkSafetyTargets(plan)
	}
	if !s.isReplaying(migrate.UncheckedTotalsAndHighReadings) {
		if refusal := s.checkDepotTotalCounts(plan.edits); refusal != nil {
			return nil, refusal
		}
		plan.highReadings = plan.findHighReadings()
	}
	if !s.isReplaying(migrate.UnconfirmedRewiring) {
		if refusal := convertToRefusal(s.checkAmbiguousIDs(plan)); refusal != nil {
			return nil, refusal
		}
	}
	if refusal := s.checkConfirmations(plan, change); refusal != nil {
		return nil, refusal
	}
	return plan, s.displaceChargers(plan)
}

func (p *topologyPlan) addEdit(layout *depotLayout, config *wire.Depot) {
	edit := &depotEdit{
		id: layout.depot.id, layout: layout,
		oldConfig: layout.config, oldChargers: indexChargers(layout.config), oldPaths: layout.circuitPaths,
		newConfig: config, newChargers: indexChargers(config),
	}
	layout.setConfig(config)
	p.edits = append(p.edits, edit)
	p.layouts.addLayout(layout)
	edit.movedChargerIDs = map[string]bool{}
	for _, charger := range config.GetChargers() {
		before := edit.oldChargers[charger.Id]
		if before == nil {
			p.arrivals[charger.Id] = edit
		} else if !slices.Equal(edit.oldPaths[before.Circuit], layout.circuitPaths[charger.Circuit]) {
			edit.movedChargerIDs[charger.Id] = true
		}
	}
}

// findDestination returns the edit whose new config lists a charger of source, or nil.
func (p *topologyPlan) findDestination(source *depotEdit, chargerID string) *depotEdit {
	if source.newChargers[chargerID] != nil {
		return source
	}
	return p.arrivals[chargerID]
}

// keepsPath reports whether both configs list the charger, under the same circuits.
func (e *depotEdit) keepsPath(chargerID string) bool {
	return !e.movedChargerIDs[chargerID] && e.oldChargers[chargerID] != nil && e.newChargers[chargerID] != nil
}

// checkFleet checks the fleet's size, and the charger ids of the edited depots
// against those of the others.
func (s *State) checkFleet(edits []*depotEdit) *wire.Refusal {
	depotCount, chargerCount := len(s.depots), s.chargers.configuredCount
	isEdited := make(map[string]bool, len(edits))
	for _, edit := range edits {
		isEdited[edit.id] = true
		chargerCount += len(edit.newConfig.GetChargers()) - len(edit.oldConfig.GetChargers())
		if s.depots[edit.id] == nil {
			depotCount++
		}
	}
	if depotCount > topology.MaxDepotCount || chargerCount > topology.MaxChargerCount {
		return refuse(wire.Refusal_CODE_LIMIT_EXCEEDED, "depots", "",
			"the fleet would have %d depots and %d chargers; the limits are %d and %d",
			depotCount, chargerCount, topology.MaxDepotCount, topology.MaxChargerCount)
	}
	for _, edit := range edits {
		for _, charger := range edit.newConfig.GetChargers() {
			if edit.oldChargers[charger.Id] != nil {
				continue
			}
			if other := s.chargers.getCharger(charger.Id).configuredDepot; other != nil && !isEdited[other.id] {
				return refuse(wire.Refusal_CODE_INVALID, "chargers.id", charger.Id,
					"duplicate charger id in depot %s; it is already in depot %s", edit.id, other.id)
			}
		}
	}
	return nil
}

// measureTopologyChange counts each depot at the greater of its stored and its new
// size, without decoding it.
func (s *State) measureTopologyChange(change *wire.TopologyChange) (size int) {
	getStoredSize := func(id string) int {
		if summary := s.getSummary(id); summary != nil {
			return topology.GetDepotSize(s.depots[id].activeCount, summary.circuitIDs.GetLength())
		}
		return 0
	}
	for _, config := range change.PutDepots {
		size += max(getStoredSize(config.Id), topology.GetDepotSize(len(config.Chargers), len(config.Circuits)))
	}
	for _, id := range change.DeletedDepotIds {
		size += getStoredSize(id)
	}
	return size
}
