package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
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
	var changed []*depotLayout
	for _, edit := range edits {
		layout := s.configureDepot(edit.id, edit.newConfig).decodeLayout()
		layout.setConfig(edit.newConfig)
		changed = append(changed, layout)
		if edit.newConfig == nil {
			s.recordAudit(write.TokenId, actionDeleteDepot, edit.id)
		} else {
			s.recordAudit(write.TokenId, actionPutDepot, edit.id)
		}
	}
	s.rebuildDepots(changed)
	return &wire.WriteResult{Version: s.revision}
}

// configureDepot makes a depot the configured one of the chargers in config, and
// creates it if it is new. The caller saves its layout.
func (s *State) configureDepot(id string, config *wire.Depot) *depot {
	if s.depots[id] == nil {
		s.depots[id] = &depot{id: id}
		s.chargers.addDepot(s.depots[id])
	}
	depot := s.depots[id]
	for _, charger := range config.GetChargers() {
		s.chargers.addConfigured(charger.Id, depot)
	}
	return depot
}

// getSummary returns nil for a depot that does not exist or was removed.
func (s *State) getSummary(depotID string) *configSummary {
	if depot := s.depots[depotID]; depot != nil {
		return depot.summary
	}
	return nil
}

// decodeConfig returns nil for a depot that does not exist or was removed.
func (s *State) decodeConfig(depotID string) *wire.Depot {
	if depot := s.depots[depotID]; depot != nil {
		return depot.layout.decode().Config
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
		if oldConfig := s.decodeConfig(config.Id); !config.EqualVT(oldConfig) {
			edits = append(edits, depotEdit{config.Id, oldConfig, config})
		}
	}
	for _, id := range change.DeletedDepotIds {
		oldConfig := s.decodeConfig(id)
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
	after := summarizeConfig(edit.newConfig)
	losing := slices.DeleteFunc(s.listSharedRules(s.getSummary(edit.id)), func(rule *wire.Rule) bool {
		// A removed depot drains, so a wide rule loses nothing.
		return after.isInScope(rule.Scope) || after == nil && isWide(rule)
	})
	for _, charger := range edit.oldConfig.Chargers {
		if !keptChargerIDs[charger.Id] {
			losing = s.rules.appendTargetRules(losing, getChargerTarget(charger.Id))
		}
	}
	return sortRules(losing)
}
