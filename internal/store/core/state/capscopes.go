package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// The rule of a charger follows it between depots, and that of a circuit applies only while the
// circuit exists. From Version4, each such change ends the rule's period and starts another.

// noteChargerMove follows a change of the depot that counts the charger.
func (s *State) noteChargerMove(chargerID string) {
	if s.IsVersionAtLeast(Version4) {
		s.capHistory.movedRules = s.rules.appendTargetRules(s.capHistory.movedRules, getChargerTarget(chargerID), classAny)
	}
}

// updateCapScopes runs at the end of each entry, before updateDepotSpans.
func (s *State) updateCapScopes() {
	h := &s.capHistory
	if h.topologyRevision != s.topologyRevision && s.IsVersionAtLeast(Version4) {
		for _, depot := range s.sortedDepots {
			if depot.hasUncheckedCircuits {
				depot.hasUncheckedCircuits = false
				h.movedRules = s.rules.appendTargetRules(h.movedRules, getDepotTarget(depot.id), classAny)
			}
		}
	}
	for _, moved := range h.movedRules {
		if !moved.HasCapHistory() || moved.Scope.Charger == "" && moved.Scope.Circuit == "" {
			continue
		}
		// A later write of the entry may have replaced or deleted the rule.
		if open := h.loadOpenPeriod(moved.Id); open != nil {
			s.splitCapPeriod(open, resolvedRule{rule: s.rules.getRule(moved.Id)})
		}
	}
	h.movedRules = nil
}

// migrateCapScopes ends the periods that have outlasted a move or a circuit before Version4.
func (s *State) migrateCapScopes() {
	var openPeriods []*wire.OpenCapPeriod
	for _, data := range s.capHistory.openPeriods.Ascend("") {
		openPeriods = append(openPeriods, decodeMessage(data, &wire.OpenCapPeriod{}))
	}
	for _, open := range openPeriods {
		s.splitCapPeriod(open, s.resolveRule(s.rules.getRule(open.RuleId)))
	}
}

// splitCapPeriod starts a new period if the rule no longer applies where it did. ended is for completePeriods.
func (s *State) splitCapPeriod(open *wire.OpenCapPeriod, ended resolvedRule) {
	next := s.newCapPeriod(s.resolveRule(ended.rule))
	if next.LacksCircuit == open.Current.LacksCircuit && slices.Equal(next.DepotIds, open.Current.DepotIds) {
		return
	}
	open.Current.End = next.Start
	s.appendPeriods(open, ended, replacedPeriod)
	open.Current = next
	s.capHistory.saveOpenPeriod(open)
}

// lacksCircuit is false for a depot that is gone, since its span has ended.
func (s *State) lacksCircuit(scope *wire.Scope) bool {
	if scope.Circuit == "" || !s.IsVersionAtLeast(Version4) {
		return false
	}
	summary := s.getLastSummary(scope.Depot)
	return summary != nil && !summary.isInScope(scope)
}
