package totals

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// ResumeDivision precedes the new epochs of the depots whose limits may rise from now on.
func (v *Divider) ResumeDivision(isReleased func(depotID string) bool) {
	if len(v.Table.List) > 0 && !v.Fleet.IsReplaying(migrate.FirstDivision) {
		v.Table.scheduleDivision() // Budgets follow demand again.
	}
	if !v.Fleet.IsReplaying(migrate.RestoreIgnoresLostEdits) {
		v.withdrawUnusedBudgets(isReleased)
	}
}

// MarkHeldTotals precedes the migration of a restored state, which may forget reports, and the raising of its ceilings.
func (v *Divider) MarkHeldTotals() {
	for _, total := range v.Table.List {
		if v.isTotalHeld(total, isActiveBudget) {
			for _, budget := range total.Budgets {
				budget.HeldInBackup = !budget.IsScheduled
			}
		}
	}
}

// unmarkHeldTotals precedes a division.
func (v *Divider) unmarkHeldTotals() {
	for _, total := range v.Table.List {
		if slices.ContainsFunc(total.Budgets, (*wire.Budget).GetHeldInBackup) && v.isTotalHeld(total, isActiveBudget) {
			for _, budget := range total.Budgets {
				budget.HeldInBackup = false
			}
		}
	}
}

func isActiveBudget(budget *wire.Budget) bool {
	return !budget.IsScheduled
}

// getEstimatedAmps returns what a charger counts for only until it answers or its lease ends.
func getEstimatedAmps(r *fleet.Record, slot fleet.SlotLoad) int32 {
	if !r.IsEstimate {
		return 0
	}
	return getCeilingAmps(r, slot) - r.FallbackCeilingAmps
}

// withdrawUnusedBudgets lowers the active budgets of each exceeded total to what their depots are known to use. A budget from
// the backup may have gone to another depot since, so any increase must wait for that depot's cut (S16).
func (v *Divider) withdrawUnusedBudgets(isReleased func(depotID string) bool) {
	for _, total := range v.Table.List {
		if v.isTotalHeld(total, isActiveBudget) {
			continue
		}
		for _, budget := range total.Budgets {
			depot := v.Fleet.Depots[budget.DepotId]
			if depot == nil {
				continue
			}
			usedAmps := max(depot.Loads.BaseLoadAmps, budget.MaxBaseLoadAmps) + depot.SumRecords(getUsedAmps)
			if !budget.IsScheduled && usedAmps < budget.Amps && isReleased(depot.ID) {
				budget.Amps, budget.Version = usedAmps, *v.Revision
			}
		}
	}
}

// getUsedAmps returns the part of a budget from which no increase can follow, because the charger counts at it already.
func getUsedAmps(r *fleet.Record, slot fleet.SlotLoad) int32 {
	switch {
	case r.IsEstimate:
		return r.FallbackCeilingAmps
	case r.IsResponsive:
		return r.TargetAmps
	}
	return getCeilingAmps(r, slot)
}
