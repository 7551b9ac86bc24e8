package state

// Each depot to which a draining charger may be wired counts it on all phases, also within its budget. The charger
// is at one site only, so one of these foreign slots is enough for a total. The fallbacks of the others are added to
// the total's limits. That holds S16 because a budget falls in the same update in which such a fallback does.

// foreignSlot is for the totals, which decode no layout.
type foreignSlot struct {
	id    string
	index int
}

// getPinnedAmps returns what the owner of a foreign slot counts until the store changes its record.
func (r *record) getPinnedAmps() int32 {
	amps := r.fallbackCeilingAmps
	for _, step := range r.steps.encode() {
		amps = min(amps, step.Amps)
	}
	return amps
}

// setDuplicateAmps takes the depots of the total's budgets, and reports whether it has changed any of those.
func (s *State) setDuplicateAmps(total *total, depots []*depot) (hasChanged bool) {
	// Slots with equal keys count against the same limits with the same weights.
	type slotKey struct {
		id, timeZone string
		voltage      int32
	}
	isCounted := map[slotKey]bool{}
	for index, depot := range depots {
		var key slotKey
		if total.rule.Daily != nil && depot.lastSummary != nil {
			key.timeZone = depot.lastSummary.timeZone
		}
		if total.rule.TotalMaxWatts != nil {
			key.voltage = depot.loads.voltage
		}
		var amps int32
		for _, slot := range depot.loads.foreignSlots {
			if key.id = slot.id; isCounted[key] {
				amps += depot.records[slot.index].getPinnedAmps()
			}
			isCounted[key] = true
		}
		budget := total.budgets[index]
		// The reports so far may lack the added slots, so all that they hold goes on counting.
		if amps > budget.DuplicateAmps && budget.RaisedVersion != 0 {
			budget.HeldAmps += amps - budget.DuplicateAmps
			budget.Version, budget.RaisedVersion = 0, s.revision+1
		}
		hasChanged = hasChanged || amps != budget.DuplicateAmps
		budget.DuplicateAmps = amps
	}
	return hasChanged
}

// lowerDuplicateAmps precedes the update of the given revision, in which the depot's owner stops counting freedAmps of a foreign slot.
func (s *State) lowerDuplicateAmps(depot *depot, freedAmps int32, revision uint64) {
	if freedAmps <= 0 {
		return
	}
	for _, total := range s.totals.list {
		index, exists := total.findBudgetIndex(depot.id)
		if !exists || total.budgets[index].DuplicateAmps == 0 {
			continue
		}
		budget := total.budgets[index]
		amps := min(freedAmps, budget.DuplicateAmps)
		values := []*int32{&budget.Amps, &budget.HeldAmps, &budget.FixedAmps, &budget.AvailableAmps, &budget.DuplicateAmps}
		for _, interval := range total.intervals {
			values = append(values, &interval.HeldAmps[index])
		}
		for _, value := range values {
			*value = max(*value-amps, 0)
		}
		// The reported demand includes the slots too, and would take current from other depots.
		budget.Version, depot.demand = revision, nil
	}
}
