package totals

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/division"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// A site's successor counts each charger at its max_amps until that answers (D8). But the site has kept their sum within
// what it held of each total (D9), and no limit rises meanwhile without headroom. So under a total that held then, the rest of those ceilings pauses no vehicle (P8).

// NoteClosure follows the closure of the depot's delegation.
func (v *Divider) NoteClosure(d *fleet.Depot) {
	if v.Fleet.IsReplaying(migrate.ClosuresForgetBudgets) {
		return
	}
	for _, total := range v.Table.List {
		// An earlier closure's amount stays, since this site may still have counted the same ceilings.
		budget := total.FindBudget(d.ID)
		if budget == nil || budget.IsScheduled || budget.ReportedVersion == 0 || budget.ClosedSiteAmps != nil {
			continue
		}
		heldAmps := total.ListHeldAmps()
		for index, other := range total.Budgets {
			if other.ClosedSiteAmps != nil {
				heldAmps[index] = min(heldAmps[index], *other.ClosedSiteAmps)
			}
		}
		if v.MeasureTotalExcess(total, heldAmps) == nil {
			budget.ClosedSiteAmps = new(budget.HeldAmps)
		}
	}
}

// forgetClosures follows an edit that may raise the load under a total, after which nothing shows that the total still holds.
func forgetClosures(budgets []*wire.Budget) {
	for _, budget := range budgets {
		budget.ClosedSiteAmps = nil
	}
}

// updateClosedSiteAmps precedes the use of an active budget in a division, and returns the part of the claim's need that no charger draws.
func (d *depotEstimate) updateClosedSiteAmps(claim *division.Claim, budget *wire.Budget) (excusedAmps int32) {
	if budget.ClosedSiteAmps == nil {
		return 0
	}
	estimatedAmps := max(d.SumRecords(getEstimatedAmps), d.demand.GetEstimatedAmps())
	if estimatedAmps == 0 || budget.IsScheduled {
		budget.ClosedSiteAmps = nil
		return 0
	}
	budget.ClosedSiteAmps = new(max(*budget.ClosedSiteAmps, budget.Amps))
	if d.isOffline {
		return 0
	}
	fixedAmps := claim.StageAmps[division.StageFixed]
	return max(min(estimatedAmps, fixedAmps, max(fixedAmps, claim.StageAmps[division.StageMinimum])-*budget.ClosedSiteAmps), 0)
}
