package simulation

import (
	"fmt"
	"slices"
	"time"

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

// checkStaysSecured reviews a later report on a cap that was secured. One that confirms it ends the effect of earlier reasons for a withdrawal.
func (o *oracle) checkStaysSecured(owner *controller, depot *ownedDepot, c *capacity, report *wire.Enforcement) {
	switch o.observeLocalPhases(owner, depot); {
	case report.Secured:
		c.secured.confirmedAt = max(c.secured.confirmedAt, depot.confirmedAt)
	case report.Scheduled && o.mayWithdrawUntil < c.secured.confirmedAt && !o.mayRestOnOutdatedReading(c):
		o.reportViolation(PropertyStatus, "%v reports %s as not secured, although it was secured: {%v}", owner, c.name, report)
	}
}

// mayRestOnOutdatedReading reports whether a cap starts so soon that limits on a reading
// can last until then, and its owner cannot be certain that these fit it.
func (o *oracle) mayRestOnOutdatedReading(c *capacity) bool {
	window, oldest := c.secured, o.now-maxReadingAge-maxStoreDelay
	if !o.HasMeters || window.startsAt-o.now >= maxReadingAge+pollPeriod {
		return false
	}
	// After a higher reading, the cap holds only if the cuts arrive. The other two cases are in docs/known-faults.md.
	hasReadingRisen := o.readingRisenAt[c.getDepotIndex()] >= window.confirmedAt
	wasJustSecuredByShares := window.firstConfirmedAt > oldest && window.startsAt-window.firstConfirmedAt > maxReadingAge
	mayHaveOutdatedCeilings := slices.ContainsFunc(o.listAllDevices(), func(d *device) bool {
		return d.slot.placement.depotIndex == c.getDepotIndex() && !d.observation.hadOneServingOwner(oldest)
	})
	return hasReadingRisen || wasJustSecuredByShares || mayHaveOutdatedCeilings
}

// maxStoreDelay is the time in which an owner must store the ceilings that show a cut.
const maxStoreDelay = 1500 * time.Millisecond

// mayLackEvidence reports whether a takeover came too soon for the store to show that an enforced cap holds.
// The successor then knows that only from the chargers, and must not claim it before.
func (o *oracle) mayLackEvidence(c *capacity) bool {
	depotIndex := c.getDepotIndex()
	var takeovers []time.Duration
	for _, d := range o.devices {
		if d.slot.placement.depotIndex == depotIndex {
			takeovers = append(takeovers, d.observation.listTakeovers(0)...)
		}
	}
	hasTakeover := func(start, end time.Duration) bool {
		return slices.ContainsFunc(takeovers, func(at time.Duration) bool { return at > start && at < end })
	}
	// Beside a live meter, the cuts for a stopped one come before the end of its reading, and the grants then outlast that end.
	var savedTimes []time.Duration
	for _, m := range o.meters {
		if run := m.getLatestRun(); m.depotIndex == depotIndex && run.isValid && c.slot == nil {
			savedTimes = append(savedTimes, run.lastSavedAt)
		}
	}
	return hasTakeover(c.confirmedAt, c.reportedAt+maxStoreDelay) || slices.ContainsFunc(savedTimes, func(savedAt time.Duration) bool {
		// An owner that inherits a valid reading counts the limits on it for a whole reading's duration.
		heldUntil := savedAt + maxReadingAge
		for _, at := range takeovers {
			if at < savedAt+maxReadingAge {
				heldUntil = max(heldUntil, at+maxReadingAge)
			}
		}
		return slices.Max(savedTimes) > savedAt+minStaleAge && hasTakeover(savedAt+minStaleAge, heldUntil+maxStoreDelay)
	})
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
