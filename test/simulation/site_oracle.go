package simulation

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// minLocalPhaseDelay is the 2 s of D10 by a fast clock.
const minLocalPhaseDelay = 1950 * time.Millisecond

// siteObservation is the part of an observation that only schedules with sites use.
type siteObservation struct {
	// grantingSite is nil unless the latest grant came from a site. siteGrantAt is the time of the latest grant by any site.
	grantingSite *ownedDepot
	siteGrantAt  time.Duration
}

// observeGrantor ignores a grant of an epoch that the device has left. The device discards it, so it neither extends a lease nor explains an exposure.
func (o *oracle) observeGrantor(owner *controller, d *device, epoch uint64) {
	switch seen := &d.observation; {
	case epoch < seen.reportedEpoch:
	case owner.isSite() && len(owner.owned) > 0:
		seen.grantingSite, seen.siteGrantAt = owner.owned[0], o.now
	default:
		seen.grantingSite = nil
	}
}

// observeLocalPhases lets a site withdraw a report of secured after a gap between confirmations, in which it may have started the cap early (D10).
func (o *oracle) observeLocalPhases(owner *controller, depot *ownedDepot) {
	if owner.isSite() && depot.isConfirmed && o.now-depot.confirmedAt > minLocalPhaseDelay {
		o.allowWithdrawal(o.now)
	}
}

// observeOverdrawAtSite ends what was secured above d. A site stops relying on the steps of such a charger before the store knows of it.
func (o *oracle) observeOverdrawAtSite(d *device) {
	depotIndex := d.slot.placement.depotIndex
	for _, c := range o.caps {
		if c.depotIndex == depotIndex {
			c.secured = nil
		}
	}
	for _, t := range o.totals {
		if t.coversSite[depotIndex] {
			t.secured = nil
		}
	}
}

// checkSiteLimits runs after every event. One lease after a site's latest confirmation, its chargers are within the offline limits (D4).
func (o *oracle) checkSiteLimits() {
	o.observeSiteReserves()
	if offset := o.store.readWallClock() - o.now.Microseconds(); len(o.clockOffsets) == 0 || o.clockOffsets[len(o.clockOffsets)-1].value != offset {
		o.clockOffsets = append(o.clockOffsets, timelineEntry[int64]{o.now, offset})
	}
	for depotIndex := range o.site.depots {
		depot, lease := o.findSoleSite(depotIndex)
		if depot != nil && depot.confirmedAt < o.clockCorrectedAt && o.now-depot.confirmedAt > minLocalPhaseDelay {
			o.withdrawEndingCaps(depotIndex, o.findLatestUncorrectedTime(depot.confirmedAt))
		}
		if depot == nil || o.now-depot.confirmedAt <= lease {
			continue
		}
		o.statistics.OfflineCheckCount++
		limits, hasLatestTopology := o.findKnownOfflineLimits(depot)
		var exposures, fallbacks circuitAmps
		if hasLatestTopology && o.now-depot.updatedAt > maxLease { // A new stream brings readings before its first confirmation.
			exposures = *o.computeMaxBaseLoad()
			fallbacks = exposures
		}
		for _, d := range o.listAllDevices() {
			// Nothing limits a station without a setup.
			amps := d.observation.exposureAmps
			if exposures.add(d.observation.placement, amps); d.logic != nil && !d.isSettlingFromFallback() || d.logic == nil && d.slot.record.GetIsConfigured() {
				amps = o.getOfflineAmps(d)
			}
			fallbacks.add(d.observation.placement, amps)
		}
		// An earlier topology may have allowed higher fallbacks, which the site can lower only at the chargers that it reaches.
		if o.now-depot.updatedAt > 2*lease && o.hasReachedAllChargers(depotIndex, o.now-2*lease) {
			fallbacks = circuitAmps{}
		}
		for circuit, phases := range exposures[depotIndex] {
			for phase, amps := range phases {
				if limitAmps := limits[depotIndex][circuit]; amps > max(limitAmps, fallbacks[depotIndex][circuit][phase]) {
					o.reportViolation(PropertyLease, "%s/%s may draw %d A, above its offline limit of %d A; the site's last confirmation was at %v:%s",
						depotIDs[depotIndex], circuitIDs[circuit], amps, limitAmps, depot.confirmedAt, o.formatExposures())
				}
			}
		}
	}
}

// hasReachedAllChargers reports whether the depot's site has run and has had a working link to each of its chargers from start on, and all have followed their limits.
func (o *oracle) hasReachedAllChargers(depotIndex int, start time.Duration) bool {
	return !slices.ContainsFunc(o.listAllDevices(), func(d *device) bool {
		return d.observation.placement.depotIndex == depotIndex && d.observation.hadState(start, func(s *deviceState) bool { return !s.isLinkedToOwner || s.isUnserved() })
	})
}

// findLatestUncorrectedTime returns the present time by the fastest setting that the store's clock has had since confirmedAt.
func (o *oracle) findLatestUncorrectedTime(confirmedAt time.Duration) (unixMicros int64) {
	for _, offset := range o.clockOffsets.listSince(confirmedAt) {
		unixMicros = max(unixMicros, o.now.Microseconds()+offset.value)
	}
	return unixMicros
}

// withdrawEndingCaps is for a site that has missed a correction of the store's clock. A cap holds until it has ended by siteMicros, the time that the site still goes by.
func (o *oracle) withdrawEndingCaps(depotIndex int, siteMicros int64) {
	withdraw := func(p *promise) {
		if p.isScheduled() && p.isActive && p.secured == nil && p.phaseStartedAt < o.now && p.nextChangeMicros <= siteMicros {
			p.withdraw()
		}
	}
	for _, c := range o.caps {
		if c.depotIndex == depotIndex {
			withdraw(&c.promise)
		}
	}
	for _, t := range o.totals {
		if t.coversSite[depotIndex] {
			withdraw(&t.promise)
		}
	}
}

// isSiteSilent reports whether the depot is delegated, and its site has no recent confirmation.
func (o *oracle) isSiteSilent(depotIndex int) bool {
	if !o.HasTotals || !slices.ContainsFunc(o.store.directory.GetDepots(), func(entry *wire.DepotEntry) bool { return entry.IsDelegated && entry.Id == depotIDs[depotIndex] }) {
		return false
	}
	c, _ := o.getSite(depotIndex)
	return c.isStopped || len(c.owned) == 0 || o.now-c.owned[0].confirmedAt > minLocalPhaseDelay
}

// findSoleSite returns the epoch of a site that has sent the latest grant to any charger of a physical site, or nil.
// lease is the longest of those chargers, settling included.
func (o *oracle) findSoleSite(depotIndex int) (depot *ownedDepot, lease time.Duration) {
	for _, d := range o.listAllDevices() {
		seen := &d.observation
		if seen.placement.depotIndex != depotIndex {
			continue
		}
		if lease = max(lease, maxLease+d.slot.settle); d.logic == nil {
			// A late Heartbeat reply sets its clock back (O4).
			lease = max(lease, o.longestOCPPLease+o.findStation(d).charger.Config.ReplyTimeout+maxGatewayClockError)
		}
		if seen.grantingSite == nil && seen.exposureAmps > 0 || depot != nil && seen.grantingSite != nil && seen.grantingSite != depot {
			return nil, 0
		}
		if seen.grantingSite != nil {
			depot = seen.grantingSite
		}
	}
	return depot, lease
}

// findKnownOfflineLimits returns the highest limits from the topology on that the site had at its latest confirmation.
func (o *oracle) findKnownOfflineLimits(depot *ownedDepot) (limits [maxDepotCount][circuitCount]int32, hasLatestTopology bool) {
	for position, version := range slices.Backward(o.offlineVersions) {
		for depotIndex := range limits {
			for circuit, amps := range version.limits[depotIndex] {
				limits[depotIndex][circuit] = max(limits[depotIndex][circuit], amps)
			}
		}
		if version.revision <= depot.confirmedRevision {
			return limits, position == len(o.offlineVersions)-1
		}
	}
	return limits, false
}

// lacksOfflineRoom reports whether a high reading or an uncontrolled charger leaves no room for a fallback that a site would grant (S19).
func (w *world) lacksOfflineRoom(d *device, fallbackAmps int32) bool {
	if !d.slot.owner.isSite() {
		return false
	}
	sums, limits, wires := *w.computeWorstCaseBaseLoad(), w.site.listOfflineLimits(), d.slot.placement
	for _, other := range w.listAllDevices() {
		sums.add(other.slot.placement, max(w.oracle.getOfflineAmps(other), other.getUncontrolledAmps()))
	}
	for circuit, phase := range wires.listCounters {
		if sums[wires.depotIndex][circuit][phase]+fallbackAmps > limits[wires.depotIndex][circuit] {
			return true
		}
	}
	return false
}
