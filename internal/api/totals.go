package api

import (
	"context"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// Owners know only their budgets, which move while the total holds. So whether a total
// is enforced or secured comes from the store, and owners only name the chargers.

// refreshTotal returns a new read of a rule with a total, which has the owners' later reports.
// It returns previous for any other rule, if the read fails, or if the rule's version has changed.
func (s *server) refreshTotal(ctx context.Context, caller *wire.Token, previous *wire.ReadResult) *wire.ReadResult {
	if previous.Total == nil {
		return previous
	}
	ctx, cancel := context.WithTimeout(ctx, ownerCallTimeout)
	defer cancel()
	result, err := s.readRule(ctx, caller, previous.Rules[0].Id)
	if err != nil || result.Rules[0].Version != previous.Rules[0].Version {
		return previous
	}
	return result
}

// listPendingBudgets returns the budgets that keep the total from being enforced, or with
// isScheduled from being secured. total is nil for a rule without one.
func listPendingBudgets(total *wire.TotalStatus, isScheduled bool) (pending []*wire.Budget) {
	if isScheduled && total.GetIsSecured() || !isScheduled && total.GetIsEnforced() {
		return nil
	}
	for _, budget := range total.GetBudgets() {
		if budget.IsScheduled == isScheduled && (!budget.HasCurrentReport() || budget.HeldAmps > budget.Amps) {
			pending = append(pending, budget)
		}
	}
	return pending
}

// applyPendingBudgets withdraws what the owners' reports say of a depot that exceeds its budget.
func applyPendingBudgets(reports map[string]*wire.Enforcement, pending []*wire.Budget) {
	for _, budget := range pending {
		if report := reports[budget.DepotId]; report != nil {
			// If the owner is within its budget, nothing blocks the total there, and only its report is on its way to the store.
			isWithinBudget := report.Enforced && len(report.Blockers) == 0 && report.BaseLoadExcess == nil
			report.Applied = report.Applied && budget.HasCurrentReport() && !isWithinBudget
			report.Enforced, report.Secured = false, false
			report.ExcessAmps = max(report.ExcessAmps, budget.HeldAmps-budget.Amps)
		}
	}
}

// addTotal completes the status of a rule with a total. The depots that block it may
// be outside the caller's token or filter.
func (t *enforcementTracker) addTotal(total *wire.TotalStatus) {
	if total == nil {
		return
	}
	if t.status.Status == client.RuleEnforced && !total.IsEnforced {
		t.status.Status = client.RuleBlocked
	}
	if t.status.Secured != nil && !total.IsSecured {
		t.status.Secured = new(false)
	}
	if t.status.Status != client.RuleBlocked && (t.status.Secured == nil || *t.status.Secured) {
		// A base load that has just risen above its depot's budget may still fit the total.
		t.status.BaseLoadExcesses = slices.DeleteFunc(t.status.BaseLoadExcesses, func(excess client.BaseLoadExcess) bool { return excess.IsBudget })
	}
	t.status.Budgets = convertAll(total.Budgets, func(budget *wire.Budget) client.DepotBudget {
		return client.DepotBudget{Depot: budget.DepotId, Amps: budget.SubtractDuplicates(budget.Amps), HeldAmps: budget.SubtractDuplicates(budget.HeldAmps)}
	})
}

// getCapScope returns client.CapEachDepot for a rule that caps a sum in several depots separately.
func getCapScope(rule *wire.Rule) client.CapScope {
	if rule.IsWide() && (rule.MaxAmps != nil || rule.MaxPercent != nil || rule.MaxWatts != nil) {
		return client.CapEachDepot
	}
	return ""
}
