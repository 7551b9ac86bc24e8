package totals

import "github.com/veltra-depots/ampgrant/internal/store/core/fleet"

// setDuplicateAmps takes the depots of the total's budgets, and reports whether it has changed any of those.
func (v *Divider) setDuplicateAmps(total *Total, depots []*fleet.Depot) (hasChanged bool) {
	// Slots with equal keys count against the same limits with the same weights.
	type slotKey struct {
		id, timeZone string
		voltage      int32
	}
	isCounted := map[slotKey]bool{}
	for index, depot := range depots {
		var key slotKey
		if total.Rule.Daily != nil && depot.LastSummary != nil {
			key.timeZone = depot.LastSummary.TimeZone
		}
		if total.Rule.TotalMaxWatts != nil {
			key.voltage = depot.Loads.Voltage
		}
		var amps int32
		for _, slot := range depot.Loads.ForeignSlots {
			if key.id = slot.ID; isCounted[key] {
				amps += depot.Records[slot.Index].GetPinnedAmps()
			}
			isCounted[key] = true
		}
		budget := total.Budgets[index]
		// The reports so far may lack the added slots, so all that they hold goes on counting.
		if amps > budget.DuplicateAmps && budget.RaisedVersion != 0 {
			budget.HeldAmps += amps - budget.DuplicateAmps
			budget.Version, budget.RaisedVersion = 0, *v.Revision+1
		}
		hasChanged = hasChanged || amps != budget.DuplicateAmps
		budget.DuplicateAmps = amps
	}
	return hasChanged
}

// LowerDuplicateAmps precedes the update of the given revision, in which the depot's owner stops counting freedAmps of a foreign slot.
func (v *Divider) LowerDuplicateAmps(depot *fleet.Depot, freedAmps int32, revision uint64) {
	if freedAmps <= 0 {
		return
	}
	for _, total := range v.Table.List {
		index, exists := total.findBudgetIndex(depot.ID)
		if !exists || total.Budgets[index].DuplicateAmps == 0 {
			continue
		}
		budget := total.Budgets[index]
		amps := min(freedAmps, budget.DuplicateAmps)
		values := []*int32{&budget.Amps, &budget.HeldAmps, &budget.FixedAmps, &budget.AvailableAmps, &budget.DuplicateAmps}
		for _, interval := range total.Intervals {
			values = append(values, &interval.HeldAmps[index])
		}
		for _, value := range values {
			*value = max(*value-amps, 0)
		}
		// The reported demand includes the slots too, and would take current from other depots.
		budget.Version, depot.Demand = revision, nil
	}
}
