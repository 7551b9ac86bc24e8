package simulation

import (
	"fmt"
	"slices"
)

// findNeedlessPauseUnderTotals describes a vehicle that only its budget pauses in the steady state, although every total has room for
// its minimum beside those of the running vehicles (P8). Floors, plans and readings take current before those minimums, so it skips them.
func (w *world) findNeedlessPauseUnderTotals() string {
	if w.HasMeters || w.options.HasDepartures {
		return ""
	}
	allowed := w.site.computeLimits(&w.site.wiring, w.listActiveRules(), &noBaseLoad, &noBaseLoad)
	devices := slices.DeleteFunc(slices.Clone(w.listAllDevices()), func(d *device) bool { return !d.isActive() })
	if slices.ContainsFunc(devices, func(d *device) bool {
		return allowed.chargers[d.slot.index].floorAmps > 0 || d.getUncontrolledAmps() > 0
	}) {
		return ""
	}
	budgeted, unbudgeted := w.computeReference(&noBaseLoad, nil), w.allocateReference(allowed, order{}, nil)
	var minimums circuitAmps
	for _, d := range devices {
		if d.demand.MaxAmps > 0 && budgeted[d] > 0 {
			if unbudgeted[d] == 0 { // It runs in place of a vehicle that its own circuits prefer, so no higher budget admits both.
				return ""
			}
			minimums.add(d.slot.placement, getLowerAmps(d.demand))
		}
	}
	for _, d := range devices {
		if d.demand.MaxAmps == 0 || budgeted[d] > 0 || unbudgeted[d] == 0 {
			continue
		}
		raised := minimums
		raised.add(d.slot.placement, getLowerAmps(d.demand))
		if !slices.ContainsFunc(w.oracle.totals, func(t *total) bool {
			return t.coversSite[d.slot.placement.depotIndex] && isActiveAt(t.rule, w.store.readWallClock()) && t.sumSites(&raised, &noBaseLoad) > t.savedAmps
		}) {
			return fmt.Sprintf("%v is paused, although its totals have room for its minimum of %d A", d, getLowerAmps(d.demand))
		}
	}
	return ""
}
