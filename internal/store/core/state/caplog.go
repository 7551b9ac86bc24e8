package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/caplog"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// capChanges has what the cap log learns at the end of an entry.
type capChanges struct {
	// topologyRevision is the one that the spans of depots were last compared with.
	topologyRevision uint64
	// movedRules is empty between entries.
	movedRules []*wire.Rule
}

// invalidateDepotSpans follows a change of a depot's LastSummary that leaves the topology's revision unchanged.
func (c *capChanges) invalidateDepotSpans() {
	c.topologyRevision = 0
}

// capFleet is a State as a caplog.Fleet.
type capFleet State

func (f *capFleet) FindDepot(id string) (ownerEpoch uint64, exists bool) {
	depot := f.fleet.Depots[id]
	if depot == nil || depot.Owner == nil {
		return 0, depot != nil
	}
	return depot.Epoch, true
}

func (f *capFleet) HasDepot(id string) bool {
	return f.fleet.Depots[id] != nil
}

func (f *capFleet) FindRule(id string) caplog.Rule {
	s := (*State)(f)
	return s.locateRule(s.rules.ResolveRule(s.rules.Set.GetRule(id)))
}

// locateRule reads no rule but resolved.
func (s *State) locateRule(resolved rulebook.ResolvedRule) caplog.Rule {
	rule := caplog.Rule{Rule: resolved.Rule, ChargerDepotID: resolved.GetChargerDepotID()}
	// A depot that is gone lacks no circuit, since its span has ended.
	if scope := resolved.Rule.GetScope(); scope.GetCircuit() != "" && !s.isReplaying(migrate.ChargerRulesWithoutDepot) {
		summary := s.fleet.GetLastSummary(scope.Depot)
		rule.LacksCircuit = summary != nil && !summary.IsInScope(scope)
	}
	return rule
}

func (s *State) getCapRecorder() caplog.Recorder {
	return s.getHistoryStamp().newRecorder(s.history.getCapLog(), (*capFleet)(s))
}

// startCapHistory opens the periods of the rules that a cluster had before its upgrade.
func (s *State) startCapHistory() {
	if s.history.isCapLogStarted() || s.isReplaying(migrate.NoCapHistory) {
		return
	}
	recorder := s.getCapRecorder()
	recorder.Start(len(s.fleet.Depots) > 0)
	for _, data := range s.rules.Set.Ascend("") {
		recorder.RecordEdit(caplog.Edit{New: s.locateRule(s.rules.ResolveRule(ruleset.Decode(data)))})
	}
	s.updateDepotSpans()
}

// recordCapEdit changes only the cap log, and reads no rule but those in edit.
func (s *State) recordCapEdit(edit *rulebook.Edit) {
	if edit.HasCapHistory {
		s.getCapRecorder().RecordEdit(s.locateCapEdit(edit))
	}
}

func (s *State) locateCapEdit(edit *rulebook.Edit) caplog.Edit {
	recorded := caplog.Edit{Old: s.locateRule(edit.OldRule), New: s.locateRule(edit.NewRule)}
	if edit.IsUpdate {
		recorded.Replaced = edit.Replaced
	}
	return recorded
}

// applyCapReport follows the acceptance of the depot's write. report may be nil.
func (s *State) applyCapReport(depot *fleet.Depot, report *wire.CapReport) {
	if report == nil {
		return
	}
	isHeld := s.getHold(depot.ID) != nil
	if report.LoadRise == nil {
		s.queueHistoryJob(&historyJob{report: report, depotID: depot.ID, epoch: depot.Epoch, isHeld: isHeld})
	} else if rise := s.getCapRecorder().RecordReport(depot.ID, depot.Epoch, report, isHeld); rise != nil {
		s.totals.RecordLoadRise(depot.ID, rise)
	}
}

// recordRestoreGap says that rules may have come and gone after the backup.
func (s *State) recordRestoreGap(startMicros int64) {
	s.getCapRecorder().RecordRestore(startMicros)
}

// recordStepBack follows a change of the clock to an earlier date than previousMicros.
func (s *State) recordStepBack(previousMicros int64) {
	s.getCapRecorder().RecordStepBack(previousMicros)
	for _, total := range s.totals.Table.List {
		for _, interval := range total.Intervals {
			interval.StartUnixMicros = min(interval.StartUnixMicros, s.rules.Clock.UnixMicros)
		}
	}
}

// queueChargerMove follows a change of the depot that counts the charger. From Version4, that ends the periods of its rules.
func (s *State) queueChargerMove(chargerID string) {
	if !s.isReplaying(migrate.ChargerRulesWithoutDepot) {
		s.capChanges.movedRules = slices.AppendSeq(s.capChanges.movedRules, s.rules.Set.IterateTargetRules(ruleset.GetChargerTarget(chargerID), ruleset.ClassGuarded))
	}
}

// updateCapScopes runs at the end of each entry, before updateDepotSpans.
func (s *State) updateCapScopes() {
	c := &s.capChanges
	if c.topologyRevision != s.fleet.TopologyRevision && !s.isReplaying(migrate.ChargerRulesWithoutDepot) {
		for _, depot := range s.fleet.SortedDepots {
			if depot.HasUncheckedCircuits {
				depot.HasUncheckedCircuits = false
				c.movedRules = slices.AppendSeq(c.movedRules, s.rules.Set.IterateTargetRules(ruleset.GetDepotTarget(depot.ID), ruleset.ClassGuarded))
			}
		}
	}
	for _, moved := range c.movedRules {
		if moved.HasCapHistory() && (moved.Scope.Charger != "" || moved.Scope.Circuit != "") {
			s.getCapRecorder().RecordMove(moved.Id)
		}
	}
	c.movedRules = nil
}

// updateDepotSpans follows a change of the topology.
func (s *State) updateDepotSpans() {
	if !s.history.isCapLogStarted() || s.capChanges.topologyRevision == s.fleet.TopologyRevision {
		return
	}
	s.capChanges.topologyRevision = s.fleet.TopologyRevision
	depots := make([]caplog.Depot, 0, len(s.fleet.SortedDepots))
	for _, depot := range s.fleet.SortedDepots {
		if summary := depot.LastSummary; summary != nil {
			depots = append(depots, caplog.Depot{ID: depot.ID, TimeZone: summary.TimeZone, Labels: summary.Labels})
		}
	}
	s.getCapRecorder().RecordDepots(depots, s.fleet.TopologyRevision)
}
