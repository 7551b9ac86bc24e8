package simulation

import (
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// checkBlockers rejects a report that would send an electrician to a charger that answers.
func (o *oracle) checkBlockers(depot *ownedDepot, report *wire.Enforcement) {
	for _, blocker := range report.Blockers {
		if blocker.Reason != "unreachable" || !o.isCurrent(depot) {
			continue
		}
		for _, d := range o.listAllDevices() {
			seen, start := &d.observation, o.now-o.getMaxInputAge()
			if d.logic == nil { // A new connection takes many round trips to set up.
				start -= maxLease
			}
			if d.slot.id == blocker.ChargerId && !seen.hadState(start, func(s *deviceState) bool { return !s.isActive || !s.isReachable }) && len(seen.listTakeovers(start)) == 0 {
				o.reportViolation(PropertyStatus, "%v is reported as unreachable, although it answers", d)
			}
		}
	}
}

// findStatusMismatch compares the owners' reports with a steady state.
func (w *world) findStatusMismatch() string {
	baseLoad := w.computePresentBaseLoad()
	isReported := func(d *device, report *wire.ChargerReport) bool {
		return d.slot.id == report.Id && d.isActive() && w.now-d.observation.latestGrantAt > d.getAnswerTime()+w.maxRoundTrip+pollPeriod
	}
	for _, owner := range w.controllers {
		for _, depot := range owner.owned {
			snapshot := depot.reconciler.Snapshot(owner.readClock())
			for _, report := range snapshot.Report("").Chargers {
				bootAmps := report.FallbackAmps
				if report.RebootAmps != nil {
					bootAmps = *report.RebootAmps
				}
				if index := slices.IndexFunc(w.devices, func(d *device) bool { return isReported(d, report) }); index >= 0 && w.devices[index].stored.FallbackAmps != bootAmps {
					return fmt.Sprintf("%v would boot at %d A, but its status says %d A", w.devices[index], w.devices[index].stored.FallbackAmps, bootAmps)
				}
			}
			for _, c := range w.oracle.caps {
				isOfDepot := c.rule != nil && c.slot == nil && c.isActive && c.depotID == depot.claim.DepotId && isActiveAt(c.rule, w.store.readWallClock())
				if isOfDepot && slices.Max(baseLoad[c.depotIndex][c.circuitIndex][:]) > c.savedAmps && snapshot.GetEnforcement(c.rule).BaseLoadExcess == nil {
					return "the status of " + c.name + " omits that the base load alone exceeds it"
				}
			}
		}
	}
	return ""
}
