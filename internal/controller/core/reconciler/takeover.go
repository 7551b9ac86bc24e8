package reconciler

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
)

// capTakeover makes the offline limits caps throughout a takeover, because the site may still serve some chargers without the store (D4). It begins each Step.
func (r *Reconciler) capTakeover() {
	if r.authority.IsTakeover() && r.site.offlineRuleIDs == nil && r.authority.HasBindingOfflineLimit() {
		r.switchOfflineCaps()
	}
}

// keepsOfflineCaps reports whether the result of capTakeover outlasts update.
func (r *Reconciler) keepsOfflineCaps(update *wire.DepotUpdate) bool {
	return r.authority.IsTakeover() && update.Assignment == nil && !update.ReplaceRules
}

// withholdsBudgetReport reports whether the store had better keep what the depot holds of its totals, as for a silent site (D9). The chargers that count
// at their maximums would otherwise stop vehicles in other depots, although the site and this owner together stay within what is held (D7).
func (r *Reconciler) withholdsBudgetReport(latest *wire.BudgetReport) bool {
	if !r.authority.IsTakeover() || r.clock.GetJumpSum() != 0 {
		return false
	}
	isHeldForSite := func(index int) bool { return r.authority.GetCharger(index).IsHeldForSite() }
	ignoresLimits := func(index int) bool {
		return r.authority.GetCharger(index).IsOverdrawing() || r.ledger.GetAccount(index).GetSuspectedDraw() > 0
	}
	exceedsBudget := func(usage *wire.BudgetUsage) bool {
		budgetID := wire.GetBudgetID(usage.RuleId)
		return usage.HeldAmps > *cmp.Or(r.policy.GetRule(budgetID), r.schedule.rules.GetRule(budgetID)).MaxAmps
	}
	return layout.ContainsIndex(len(r.chargers), isHeldForSite) && !layout.ContainsIndex(len(r.chargers), ignoresLimits) && slices.ContainsFunc(latest.Usages, exceedsBudget)
}
