package totals

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
)

// limitVersion2Report returns what a reported heldAmps counts for in an entry of format version 2. A new owner
// then reported its inherited ceilings, although the grants below them had fitted the budget.
func (v *Divider) limitVersion2Report(depot *fleet.Depot, budget *wire.Budget, usage *wire.BudgetUsage, heldAmps int32) int32 {
	hasDelayedSteps := slices.ContainsFunc(depot.Records, func(r fleet.Record) bool { return r.StepDelayMillis > 0 })
	if budget.IsScheduled || budget.ReportedVersion == 0 || v.Host.IsUnconfirmed() || depot.Loads.HasForeignSlots || hasDelayedSteps {
		return heldAmps
	}
	addedAmps := max(usage.BaseLoadAmps-budget.BaseLoadAmps, usage.MaxBaseLoadAmps-budget.MaxBaseLoadAmps, 0)
	return min(heldAmps, budget.HeldAmps+addedAmps)
}
