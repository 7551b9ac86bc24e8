package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/core/topology"
	"github.com/veltra-depots/ampgrant/internal/wire"
)

// MaxChargerCount limits the configured chargers of the fleet.
const MaxChargerCount = 1_000_000

// depotEdit is a change of one depot's config. A nil config is an absent depot.
type depotEdit struct {
	id                   string
	oldConfig, newConfig *wire.Depot
}

func (s *State) changeTopology(write *wire.Write, change *wire.TopologyChange) *wire.WriteResult {
	edits, refusal := s.checkTopologyChange(change)
	if refusal != nil || write.DryRun {
		return &wire.WriteResult{Refusal: refusal}
	}
	s.revision++
	s.topologyRevision = s.revision
	for _, edit := range edits {
		for _, charger := range edit.oldConfig.GetChargers() {
			s.chargers.removeConfigured(charger.Id)
		}
	}
	var changed []*depot
	for _, edit := range edits {
		changed = append(changed, s.configureDepot(edit.id, edit.newConfig))
		if edit.newConfig == nil {
			s.recordAudit(write.TokenId, actionDeleteDepot, edit.id)
		} else {
			s.recordAudit(write.TokenId, actionPutDepot, edit.id)
		}
	}
	s.rebuildDepots(changed)
	return &wire.WriteResult{Version: s.revision}
}

// configureDepot sets a depot's config, and creates the depot if it is new.
func (s *State) configureDepot(id string, config *wire.Depot) *depot {
	if s.depots[id] == nil {
		s.depots[id] = &depot{id: id}
	}
	depot := s.depots[id]
	depot.setConfig(config)
	for _, charger := range config.GetChargers() {
		s.chargers.addConfigured(charger.Id, depot)
	}
	return depot
}

// getConfig returns nil for a depot that does not exist or was removed.
func (s *State) getConfig(depotID string) *wire.Depot {
	if depot := s.depots[depotID]; depot != nil {
		return depot.config
	}
	return nil
}

// checkTopologyChange returns the edits of the depots that really change.
func (s *State) checkTopologyChange(change *wire.TopologyChange) ([]depotEdit, *wire.Refusal) {
	if change.IfRevision != nil && *change.IfRevision != s.topologyRevision {
		return nil, refuse(wire.Refusal_CODE_VERSION_MISMATCH, "If-Match", *change.IfRevision,
			"the topology has revision %d", s.topologyRevision)
	}
	var edits []depotEdit
	for _, config := range change.PutDepots {
		if oldConfig := s.getConfig(config.Id); !config.EqualVT(oldConfig) {
			edits = append(edits, depotEdit{config.Id, oldConfig, config})
		}
	}
	for _, id := range change.DeletedDepotIds {
		oldConfig := s.getConfig(id)
		if oldConfig == nil {
			return nil, refuse(wire.Refusal_CODE_NOT_FOUND, "depot_id", id, "no such depot")
		}
		edits = append(edits, depotEdit{id: id, oldConfig: oldConfig})
	}
	if refusal := s.checkFleet(edits); refusal != nil {
		return nil, refusal
	}
	return edits, s.checkSafetyTargets(edits)
}

// checkFleet checks the fleet's size, and the charger ids of the edited depots
// against those of the others.
func (s *State) checkFleet(edits []depotEdit) *wire.Refusal {
	depotCount, chargerCount := len(s.depots), s.chargers.configuredCount
	isEdited := make(map[string]bool, len(edits))
	for _, edit := range edits {
		isEdited[edit.id] = true
		chargerCount += len(edit.newConfig.GetChargers()) - len(edit.oldConfig.GetChargers())
		if s.depots[edit.id] == nil {
			depotCount++
		}
	}
	if depotCount > topology.MaxDepotCount || chargerCount > MaxChargerCount {
		return refuse(wire.Refusal_CODE_LIMIT_EXCEEDED, "depots", "",
			"the fleet would have %d depots and %d chargers; the limits are %d and %d",
			depotCount, chargerCount, topology.MaxDepotCount, MaxChargerCount)
	}
	for _, edit := range edits {
		for _, charger := range edit.newConfig.GetChargers() {
			if other := s.chargers.getCharger(charger.Id).configuredDepot; other != nil && !isEdited[other.id] {
				return refuse(wire.Refusal_CODE_INVALID, "chargers.id", charger.Id,
					"duplicate charger id in depot %s; it is already in depot %s", edit.id, other.id)
			}
		}
	}
	return nil
}

// checkSafetyTargets refuses edits that would lift a safety rule as a side effect.
func (s *State) checkSafetyTargets(edits []depotEdit) *wire.Refusal {
	keptChargerIDs := map[string]bool{}
	for _, edit := range edits {
		for _, charger := range edit.newConfig.GetChargers() {
			keptChargerIDs[charger.Id] = true
		}
	}
	for _, edit := range edits {
		if edit.oldConfig == nil {
			continue
		}
		for _, rule := range s.listRulesLosingTarget(edit, keptChargerIDs) {
			if rule.IsSafety() && !s.clock.hasRuleEnded(rule) {
				return refuse(wire.Refusal_CODE_CONFLICT, "rule_id", rule.Id,
					"the change of depot %s would lift safety rule %s; change or delete that rule first", edit.id, rule.Id)
			}
		}
	}
	return nil
}

// listRulesLosingTarget returns, in id order, the rules whose depot, circuit or
// charger the edit removes, or whose label scope the depot leaves.
func (s *State) listRulesLosingTarget(edit depotEdit, keptChargerIDs map[string]bool) []*wire.Rule {
	var losing []*wire.Rule
	before, after := s.depots[edit.id], &depot{id: edit.id}
	after.setConfig(edit.newConfig)
	candidates := s.rules.byDepot[edit.id]
	if edit.newConfig != nil { // A removed depot drains, so a wide rule loses nothing.
		candidates = slices.Concat(candidates, s.rules.byDepot[wideKey])
	}
	for _, rule := range decodeRules(candidates) {
		if before.isInScope(rule.Scope) && !after.isInScope(rule.Scope) {
			losing = append(losing, rule)
		}
	}
	for _, charger := range edit.oldConfig.Chargers {
		if !keptChargerIDs[charger.Id] {
			losing = append(losing, decodeRules(s.chargers.getCharger(charger.Id).rules)...)
		}
	}
	return sortRules(losing)
}
