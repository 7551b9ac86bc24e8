package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file has the schedules with offline limits, and checks S19 by the fallbacks that the devices really have.

const (
	// steadyOfflineDuration is the time without a change after which the vehicles must keep minKeptPercent of what they could.
	steadyOfflineDuration = 2 * time.Minute
	minKeptPercent        = 95
	// maxRefillDuration is that of a budget in which the raises for higher shares are not used up.
	maxRefillDuration = 22 * time.Hour
)

var offlineActions = []action{
	{"change offline limit", 2, newAdminAction((*world).changeOfflineLimit)},
	{"cut off a depot", 1, (*world).cutOffDepot},
}

// offlineVersion has the offline limits of one topology, by site and fuse.
type offlineVersion struct {
	revision uint64
	limits   [maxDepotCount][circuitCount]int32
}

// fallbackObservation is the part of an observation that only schedules with offline limits use.
type fallbackObservation struct {
	// grantedFallbacks has the fallback of each grant to a station, by epoch and sequence.
	grantedFallbacks    map[[2]uint64]int32
	highestFallbackAmps int32
}

func (w *world) addOfflineLimits() {
	w.reconcilerConfig.Offline.RaiseDelay = drawOne(w.scheduler, 0, 0, time.Second, w.reconcilerConfig.Offline.RaiseDelay)
	for index, depot := range w.site.depots {
		if index == 0 || w.drawBool(0.7) {
			w.drawOfflineLimits(depot)
		}
	}
}

// drawOfflineLimits replaces those of depot with valid ones.
func (w *world) drawOfflineLimits(depot *wire.Depot) {
	for attempt := range 10 {
		if depot.OfflinePercent = nil; w.drawBool(0.6) {
			depot.OfflinePercent = new(drawOne(w.scheduler, 100, 30+w.random.Int32N(70), 30+w.random.Int32N(70)))
		}
		for _, circuit := range depot.Circuits {
			if circuit.OfflineAmps = nil; w.drawBool(0.3) && attempt < 9 {
				circuit.OfflineAmps = new(w.random.Int32N(circuit.RatingAmps + 1))
			}
		}
		if attempt == 9 {
			depot.OfflinePercent = new(int32(100))
		}
		if decoded := depot.Decode(); decoded.HasOfflineLimit() && decoded.Validate() == nil {
			return
		}
	}
}

func (w *world) changeOfflineLimit() {
	w.editTopology(func(edited *wiring) {
		if depot := drawOne(w.scheduler, edited.depots...); w.drawBool(0.2) {
			removeOfflineLimits(depot)
		} else {
			w.drawOfflineLimits(depot)
		}
	})
}

func removeOfflineLimits(depot *wire.Depot) {
	depot.OfflinePercent, depot.HasSite = nil, false
	for _, circuit := range depot.Circuits {
		circuit.OfflineAmps = nil
	}
}

// cutOffDepot is the loss of an uplink.
func (w *world) cutOffDepot(until time.Duration) {
	depotIndex := w.random.IntN(len(w.site.depots))
	for _, d := range w.devices {
		if d.slot.placement.depotIndex == depotIndex {
			d.cutOff(until)
		}
	}
	for _, s := range w.stations {
		if s.slot.placement.depotIndex == depotIndex {
			s.cutOff(w.now, until)
		}
	}
}

// listOfflineLimits follows the documentation, and shares no code with the product.
func (w *wiring) listOfflineLimits() (limits [maxDepotCount][circuitCount]int32) {
	for depotIndex := range limits {
		for index := range circuitCount {
			limits[depotIndex][index] = unlimitedAmps
			if depotIndex >= len(w.depots) || w.isDeleted[depotIndex] || w.ids[depotIndex].isOmitted[index] {
				continue
			}
			depot := w.depots[depotIndex]
			fuse := depot.Circuits[index]
			if fuse.OfflineAmps != nil {
				limits[depotIndex][index] = *fuse.OfflineAmps
			}
			if isRoot := len(w.listPath(depotIndex, fuse.Id)) == 1; isRoot && depot.OfflinePercent != nil {
				limits[depotIndex][index] = min(limits[depotIndex][index], fuse.RatingAmps**depot.OfflinePercent/100)
			}
		}
	}
	return limits
}

// hasDynamicFallback reports whether the present topology has an offline limit above the device.
func (d *device) hasDynamicFallback() bool {
	if !d.options.HasOfflineLimits || d.slot.owner.isSite() {
		return false
	}
	limits := d.site.listOfflineLimits()
	for circuit := range d.slot.placement.listCounters {
		if limits[d.slot.placement.depotIndex][circuit] != unlimitedAmps {
			return true
		}
	}
	return false
}

// mayHoldStandbyShare reports whether the device may have more than the target of the reference allocation. No vehicle may.
func (d *device) mayHoldStandbyShare() bool {
	return d.demand.MaxAmps == 0 && d.isActive() && d.hasDynamicFallback()
}

// getAcceptedFallback returns that of the grant which the station has in force.
func (s *station) getAcceptedFallback() int32 {
	state := s.charger.GetState()
	return s.observation.grantedFallbacks[[2]uint64{state.Epoch, state.Sequence}]
}

func (o *oracle) findStation(d *device) *station {
	return o.stations[slices.IndexFunc(o.stations, func(s *station) bool { return s.device == d })]
}

// getOfflineAmps returns the most that the device draws once its leases have ended, if no further grant is sent.
func (o *oracle) getOfflineAmps(d *device) (amps int32) {
	if d.logic == nil {
		s := o.findStation(d)
		o.checkStation(s)
		amps = min(s.getAcceptedFallback(), s.charger.GetState().LimitAmps)
		for _, grant := range d.observation.grants {
			amps = max(amps, min(grant.FallbackAmps, getSteppedAmps(grant, o.getTimeOfDay().UnixMicro())))
		}
		return amps
	}
	o.updateExposure(d)
	amps = min(d.getFallbackAmps(), d.observation.exposureAmps)
	for _, grant := range d.observation.grants {
		amps = max(amps, min(grant.FallbackAmps, getSteppedAmps(grant, d.readClock())))
	}
	return amps
}

// sumOfflineAmps adds the base loads at their maximums.
func (o *oracle) sumOfflineAmps() *circuitAmps {
	sums := *o.computeMaxBaseLoad()
	for _, d := range o.listAllDevices() {
		sums.add(d.observation.placement, o.getOfflineAmps(d))
	}
	return &sums
}

// observeFallback precedes the other checks of a grant. One that raises a fallback must fit the offline limits that its rule version
// includes, or a later and higher one, beside every fallback that the other devices have or may still get.
func (o *oracle) observeFallback(d *device, grant *chargerpb.Grant) {
	seen := &d.observation
	seen.highestFallbackAmps = max(seen.highestFallbackAmps, grant.FallbackAmps)
	if d.logic == nil {
		if seen.grantedFallbacks == nil {
			seen.grantedFallbacks = map[[2]uint64]int32{}
		}
		seen.grantedFallbacks[[2]uint64{grant.Epoch, grant.Sequence}] = grant.FallbackAmps
	}
	previousAmps := o.getOfflineAmps(d)
	seen.grants = append(seen.grants, grant)
	addedAmps := o.getOfflineAmps(d) - previousAmps
	seen.grants = slices.DeleteFunc(seen.grants, func(other *chargerpb.Grant) bool { return other == grant })
	if addedAmps <= 0 || grant.FallbackAmps <= seen.latestGrant.GetFallbackAmps() || d.getUncontrolledAmps() > 0 {
		return
	}
	o.statistics.FallbackRaiseCount++
	wires, sums := seen.placement, o.sumOfflineAmps()
	for circuit, phase := range wires.listCounters {
		limitAmps := int32(0)
		for _, version := range slices.Backward(o.offlineVersions) {
			if limitAmps = max(limitAmps, version.limits[wires.depotIndex][circuit]); version.revision <= grant.RuleVersion {
				break
			}
		}
		if amps := sums[wires.depotIndex][circuit][phase] + addedAmps; amps > limitAmps {
			o.reportViolation(PropertyLease, "grant %d.%d raises the fallback of %v to %d A, and those under %s to %d A, above its offline limit of %d A:%s",
				grant.Epoch, grant.Sequence, d, grant.FallbackAmps, circuitIDs[circuit], amps, limitAmps, o.formatFallbacks())
		}
	}
}

// checkOfflineLimits runs after every event. Only an edit of the topology can take the fallbacks above a limit.
func (o *oracle) checkOfflineLimits() {
	if len(o.offlineVersions) != 1 {
		return
	}
	for depotIndex, circuits := range o.sumOfflineAmps() {
		for circuit, phases := range circuits {
			if limitAmps := o.offlineVersions[0].limits[depotIndex][circuit]; slices.Max(phases[:]) > limitAmps {
				o.reportViolation(PropertyLease, "the fallbacks under %s/%s are %v A, above its offline limit of %d A:%s",
					depotIDs[depotIndex], circuitIDs[circuit], phases, limitAmps, o.formatFallbacks())
			}
		}
	}
}

func (o *oracle) formatFallbacks() (text string) {
	for _, d := range o.listAllDevices() {
		text += fmt.Sprintf(" [%v keeps %d A]", d, o.getOfflineAmps(d))
	}
	return text
}

// checkKeptCurrent follows the convergence. The fallbacks must come within the offline limits, and leave the vehicles little of them unused.
func (w *world) checkKeptCurrent() {
	start := w.now
	if w.isNearBoundary(steadyOfflineDuration+oldFirmwareLead+w.getStepLead()) || w.oracle.violation != nil {
		return
	}
	if w.runUntil(start + steadyOfflineDuration); w.findMismatch() != "" {
		return
	}
	limits, worstCaseBaseLoad := w.site.listOfflineLimits(), w.computeWorstCaseBaseLoad()
	var free, held circuitAmps
	for _, d := range w.listAllDevices() {
		amps := max(w.oracle.getOfflineAmps(d), d.getUncontrolledAmps())
		held.add(d.slot.placement, amps-d.getUncontrolledAmps())
		if !d.mayHoldStandbyShare() || w.site.depots[d.slot.placement.depotIndex].ReserveStandby || d.getUncontrolledAmps() > 0 {
			free.add(d.slot.placement, -amps)
		}
	}
	uncontrolled := w.sumUncontrolledLoads()
	for depotIndex := range free {
		for circuit, limitAmps := range limits[depotIndex] {
			for phase := range free[depotIndex][circuit] {
				capacityAmps := limitAmps - worstCaseBaseLoad[depotIndex][circuit][phase]
				if amps := held[depotIndex][circuit][phase]; amps > max(capacityAmps-uncontrolled[depotIndex][circuit][phase], 0) {
					w.oracle.reportViolation(PropertyConvergence, "the fallbacks under %s stay at %d A, above its offline limit:%s", circuitIDs[circuit], amps, w.oracle.formatFallbacks())
				}
				// The shares may use the overload of max_overload_seconds, but no fallback may.
				if depotIndex < len(w.site.depots) && w.site.depots[depotIndex].Circuits[circuit].MaxOverloadSeconds > 0 {
					capacityAmps = min(capacityAmps, w.site.depots[depotIndex].Circuits[circuit].RatingAmps-worstCaseBaseLoad[depotIndex][circuit][phase])
				}
				free[depotIndex][circuit][phase] += capacityAmps
			}
		}
	}
	if w.orderChangedAt <= start { // A raise follows a new plan only after its delay.
		w.checkUnusedCurrent(&free)
	}
}

// checkUnusedCurrent gives the vehicles what free has left of the offline limits.
func (w *world) checkUnusedCurrent(free *circuitAmps) {
	targets, worstCaseShares := w.computeReference(w.computePresentBaseLoad(), nil), w.computeShares(nil)
	var keptAmps, unusedAmps int32
	for _, d := range w.listAllDevices() {
		if d.demand.MaxAmps == 0 || !d.isActive() || !d.hasDynamicFallback() || d.getUncontrolledAmps() > 0 {
			continue
		}
		// The fallback of firmware without steps fits every scheduled cap.
		hasSpentBudget := w.store.getTime(d.slot.record.RaisesRefilledUnixMicros)-w.now > maxRefillDuration-steadyOfflineDuration
		if hasSpentBudget || d.lacksSteps && len(d.slot.record.StepCeilings) > 0 {
			return
		}
		amps := w.oracle.getOfflineAmps(d)
		keptAmps += amps
		if raisedAmps := min(targets[d], worstCaseShares[d], amps+free.getLowest(d.slot.placement)); raisedAmps >= max(getLowerAmps(d.demand), amps) {
			unusedAmps += raisedAmps - amps
			free.add(d.slot.placement, amps-raisedAmps)
		}
	}
	if w.statistics.KeptCurrentCount++; keptAmps*100 < (keptAmps+unusedAmps)*minKeptPercent {
		w.oracle.reportViolation(PropertyConvergence, "the vehicles keep %d A offline, and could keep %d A more:%s", keptAmps, unusedAmps, w.oracle.formatFallbacks())
	}
}

// runLostFallback restores a backup from before a charger got its fallback, while that charger is cut off (S19).
// With losesLimit, the backup also lacks the offline limit.
func (w *world) runLostFallback(losesLimit bool) {
	raised := w.drawDevice()
	addLimit := func() {
		w.editTopology(func(edited *wiring) {
			for _, depot := range edited.depots {
				depot.OfflinePercent = new(int32(100))
			}
		})
	}
	if raised.setPlugged(false); !losesLimit {
		addLimit()
	}
	w.runUntil(w.now + 40*time.Second)
	w.takeBackup()
	if raised.setPlugged(true); losesLimit {
		addLimit()
	}
	w.runUntil(w.now + 40*time.Second)
	raised.cutOff(w.now + time.Hour)
	w.restoreAndRepeatEdits()
	w.runUntil(w.now + 2*raceDuration)
}
