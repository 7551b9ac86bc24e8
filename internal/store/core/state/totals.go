package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
	"github.com/veltra-depots/ampgrant/internal/store/core/totals"
)

// sendBudget skips a removed depot, which counts at its ceilings.
func (s *State) sendBudget(revision uint64, total *totals.Total, budget *wire.Budget, phase rulebook.RulePhase) {
	s.revision = revision
	if depot := s.fleet.Depots[budget.DepotId]; depot != nil && depot.Summary != nil {
		s.addRuleToUpdate(s.recordScheduledChange(depot), budget.BuildRule(total.Rule), phase)
	}
}

// addBudgetsToUpdate completes an update that replaces the depot's rules.
func (s *State) addBudgetsToUpdate(update *wire.DepotUpdate, depot *fleet.Depot) {
	for _, total := range s.totals.Table.List {
		if budget := total.FindBudget(depot.ID); budget != nil && depot.Summary != nil {
			s.addRuleToUpdate(update, budget.BuildRule(total.Rule), totals.GetBudgetPhase(budget))
		}
	}
}

// ListTotalIDs returns the sorted rule ids of the totals that have not ended. It is read-only.
func (s *State) ListTotalIDs() []string {
	ids := make([]string, len(s.totals.Table.List))
	for index, total := range s.totals.Table.List {
		ids[index] = total.Rule.Id
	}
	return ids
}

// ListExceededTotalIDs returns the sorted rule ids of the totals whose depots hold more than the total. It is read-only.
func (s *State) ListExceededTotalIDs() (ids []string) {
	for _, total := range s.totals.Table.List {
		if s.totals.MeasureTotalExcess(total, total.ListHeldAmps()) != nil {
			ids = append(ids, total.Rule.Id)
		}
	}
	return ids
}

// DescribeTotal returns an event that is "enforced" or "blocked" as the total's status is, or nil unless it is active and has a cap history. It is read-only.
func (s *State) DescribeTotal(ruleID string) *wire.DepotEvent {
	index := slices.IndexFunc(s.totals.Table.List, func(total *totals.Total) bool { return total.Rule.Id == ruleID })
	if index < 0 || !s.totals.Table.List[index].Rule.HasCapHistory() {
		return nil
	}
	total := s.totals.Table.List[index]
	event := &wire.DepotEvent{Kind: wire.DepotEvent_KIND_ENFORCEMENT, RuleId: ruleID, Instance: total.Rule.Version, Tier: total.Rule.Tier, State: "blocked"}
	for _, budget := range total.Budgets {
		if depot := s.fleet.Depots[budget.DepotId]; !budget.IsScheduled && depot != nil && depot.LastSummary != nil {
			event.CoveredDepots = append(event.CoveredDepots, &wire.CoveredDepot{Id: depot.ID, Labels: depot.LastSummary.Labels})
		}
	}
	if len(event.CoveredDepots) == 0 {
		return nil
	}
	if s.totals.IsEnforced(total) {
		event.State = "enforced"
	}
	return event
}
