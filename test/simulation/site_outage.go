package simulation

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// This file checks that a site keeps its depot charging through an outage. No other fault occurs meanwhile.

const (
	// maxArrivalDelay is the time in which a vehicle at a prompt native charger gets current from an offline site.
	maxArrivalDelay = time.Second
	// offlineSettlingTime covers the 10 s until the offline limits are caps, and the leases of the confirmed anchors.
	offlineSettlingTime = 13 * time.Second
)

// runSiteOutage starts from the steady state.
func (w *world) runSiteOutage() {
	w.plugAllVehicles()
	w.replugSome()
	w.saveRandomCap(0.3)
	if w.drawBool(0.4) {
		w.saveRule(w.drawScheduledCap(w.drawDuration(100*time.Second, 400*time.Second)))
	}
	w.endFaults()
	w.checkConvergence(w.getConvergenceTimeout(), settlingDuration)
	if w.oracle.violation != nil {
		return
	}
	// Each vehicle that the offline limits leave its minimum charges on while the outage begins, and while the link flaps.
	w.protectOfflineVehicles(2 * time.Minute)
	if w.drawBool(0.4) {
		w.statistics.ActionCounts["flap in a steady state"]++
		end := w.now + w.drawDuration(10*time.Second, time.Minute)
		w.flapUplinkOf(0, end)
		w.runUntil(end)
	}
	end := w.now + w.drawDuration(4*time.Minute, 8*time.Minute)
	if w.drawBool(0.7) {
		w.blockUplink(0, end)
	} else {
		w.loseStoreMajority(end)
	}
	w.runUntil(w.now + offlineSettlingTime)
	for w.checkOfflineTargets(end) && w.now < end-w.getOfflineTimeout()-time.Minute {
		w.endOfflineProtection()
		w.changeLoadOffline()
	}
	w.protectOfflineVehicles(end - w.now + time.Minute)
	w.runUntil(end)
	w.checkConvergence(w.getConvergenceTimeout(), settlingDuration)
	w.endOfflineProtection()
}

func (w *world) replugSome() {
	for _, d := range w.devices {
		d.setPlugged(w.drawBool(0.7))
	}
}

func (w *world) listSiteDevices() []*device {
	return slices.DeleteFunc(slices.Clone(w.listAllDevices()), func(d *device) bool { return d.slot.placement.depotIndex != 0 })
}

// computeOfflineReference is computeReference for the first site, with its offline limits as caps, its last budgets and no readings.
func (w *world) computeOfflineReference() map[*device]int32 {
	caps := w.listActiveRules()
	c, _ := w.getSite(0)
	for _, budget := range c.owned[0].budgets {
		if isActiveAt(budget, w.store.readWallClock()) {
			caps = append(caps, budget)
		}
	}
	for circuit, amps := range w.site.listOfflineLimits()[0] {
		caps = append(caps, &wire.Rule{Scope: &wire.Scope{Depot: depotIDs[0], Circuit: circuitIDs[circuit]}, MaxAmps: &amps})
	}
	return w.computeReferenceUnder(caps, w.getPresentOrder(), w.computeWorstCaseBaseLoad(), nil)
}

// protectOfflineVehicles forbids the stop of a vehicle that charges both online and offline, unless a rule or a plan may change within duration.
func (w *world) protectOfflineVehicles(duration time.Duration) {
	if w.isNearBoundary(duration+w.getStepLead()+oldFirmwareLead) || w.options.HasDepartures || w.HasTotals || w.HasMeters {
		return
	}
	offline, online := w.computeOfflineReference(), w.computeReference(w.computePresentBaseLoad(), nil)
	for _, d := range w.listSiteDevices() {
		d.observation.mustKeepCharging = d.demand.MaxAmps > 0 && offline[d] > 0 && online[d] > 0 && !d.observation.getState().isPaused()
	}
}

func (w *world) endOfflineProtection() {
	for _, d := range w.listAllDevices() {
		d.observation.mustKeepCharging = false
	}
}

// getOfflineTimeout lacks the waits for a silent link, which getConvergenceTimeout has.
func (w *world) getOfflineTimeout() time.Duration {
	timeout := 5*time.Second + slowAnswerCount*w.getSlowestResponse()
	if w.HasOCPP { // An increase interval, and a reboot.
		timeout += time.Minute
	}
	if w.HasMinPause {
		timeout += 2 * maxMinPause
	}
	return timeout
}

// checkOfflineTargets runs until each charger of the first site holds its whole offline target. It reports false if the outage ends first.
func (w *world) checkOfflineTargets(end time.Duration) (isChecked bool) {
	for start := w.now; w.oracle.violation == nil && w.now < end-pollPeriod; w.runUntil(w.now + pollPeriod) {
		// The site's clock and its margin add up to 2% to each boundary (D10).
		margin := (w.now-w.findSiteConfirmation())/40 + time.Second
		if w.isNearBoundary(w.getStepLead()+margin) || w.hasPassedBoundary(margin) {
			start = w.now
			continue
		}
		mismatch := w.findOfflineMismatch()
		switch {
		case mismatch == "":
			w.statistics.OfflineTargetCount++
			return true
		case w.now-start > w.getOfflineTimeout() && w.orderChangedAt < start:
			w.oracle.reportViolation(PropertyConvergence, "offline, %s", mismatch)
			return false
		case w.orderChangedAt >= start:
			start = w.now
		}
	}
	return false
}

func (w *world) findSiteConfirmation() time.Duration {
	c, _ := w.getSite(0)
	return c.owned[0].confirmedAt
}

func (w *world) hasPassedBoundary(margin time.Duration) bool {
	nowMicros := w.store.readWallClock()
	return slices.ContainsFunc(w.site.rules, func(rule *wire.Rule) bool { return findNextChange(rule, nowMicros-margin.Microseconds()) <= nowMicros })
}

// findOfflineMismatch allows for a station whose later reports wait behind a message that only the store may confirm.
// Its gateway assumes a vehicle, so that one that arrives gets current. Behind a stop, that vehicle is admitted last.
func (w *world) findOfflineMismatch() string {
	mismatch := w.compareOfflineTargets()
	for _, s := range w.stations {
		amps, energyWh, assumedWh := s.demand.MaxAmps, s.demand.SessionEnergyWh, s.demand.SessionEnergyWh
		if s.charger.IsBlockedByStop() {
			assumedWh = math.MaxInt32
		}
		if mismatch != "" && (s.mayPassForOccupied() || assumedWh != energyWh) {
			s.demand.MaxAmps, s.demand.SessionEnergyWh = ocppMaxAmps, assumedWh
			if w.findOfflineMismatch() == "" {
				mismatch = ""
			}
			s.demand.MaxAmps, s.demand.SessionEnergyWh = amps, energyWh
		}
	}
	return mismatch
}

func (s *station) mayPassForOccupied() bool {
	return s.demand.MaxAmps == 0 && s.slot.placement.depotIndex == 0 && s.charger.HasQueuedCall()
}

func (w *world) compareOfflineTargets() string {
	targets := w.computeOfflineReference()
	for _, d := range w.listSiteDevices() {
		if amps := d.observation.getState().limitAmps; amps != targets[d] && d.getUncontrolledAmps() == 0 {
			return fmt.Sprintf("%v holds %d A, expected %d A", d, amps, targets[d])
		}
	}
	return ""
}

// changeLoadOffline follows a steady state.
func (w *world) changeLoadOffline() {
	w.runUntil(w.now + w.drawDuration(0, 20*time.Second))
	d, reboots := drawOne(w.scheduler, w.listSiteDevices()...), w.drawBool(0.3)
	switch {
	case d.logic == nil && reboots:
		w.statistics.ActionCounts["reboot OCPP charger offline"]++
		w.oracle.findStation(d).reboot(0)
		w.runUntil(w.now + w.getOfflineTimeout()/2)
		w.oracle.findStation(d).setDemand(ocppMaxAmps - d.demand.MaxAmps)
	case d.logic == nil:
		w.oracle.findStation(d).setDemand(ocppMaxAmps - d.demand.MaxAmps)
	case reboots:
		d.boot(0)
	case d.demand.MaxAmps > 0:
		d.setPlugged(false)
	default:
		w.checkOfflineArrival(d)
	}
	w.runUntil(w.now + pollPeriod)
}

// checkOfflineArrival allows for what the chargers and their links add to the site's own delay.
func (w *world) checkOfflineArrival(d *device) {
	isSteady := w.compareOfflineTargets() == "" && !w.isNearBoundary(time.Minute+w.getStepLead()) && !w.hasPassedBoundary(time.Minute)
	d.setPlugged(true)
	if !isSteady || w.HasMinPause || w.options.HasDepartures || w.computeOfflineReference()[d] == 0 {
		return
	}
	w.statistics.ActionCounts["arrive offline"]++
	delay := maxArrivalDelay + 2*w.getSlowestResponse()
	if w.HasOCPP { // A neighbor's cut may wait behind its other calls.
		delay += 2 * time.Second
	}
	if w.runUntil(w.now + delay); d.commandAmps == 0 && !w.mayYieldToAssumedVehicle(d, w.stations) {
		w.oracle.reportViolation(PropertyConvergence, "offline, %v has no current %v after its vehicle has arrived:%s", d, delay, w.oracle.formatExposures())
	}
}

// mayYieldToAssumedVehicle reports whether the offline reference leaves d no current if some of stations pass for occupied.
func (w *world) mayYieldToAssumedVehicle(d *device, stations []*station) bool {
	if len(stations) == 0 {
		return w.computeOfflineReference()[d] == 0
	}
	s := stations[0]
	if w.mayYieldToAssumedVehicle(d, stations[1:]) {
		return true
	}
	if !s.mayPassForOccupied() {
		return false
	}
	demand := s.demand
	defer func() { s.demand = demand }()
	if s.demand.MaxAmps = ocppMaxAmps; s.charger.IsBlockedByStop() {
		s.demand.SessionEnergyWh = math.MaxInt32
	}
	return w.mayYieldToAssumedVehicle(d, stations[1:])
}

// recordBudgets follows each update that a site applies.
func (d *ownedDepot) recordBudgets(update *wire.DepotUpdate) {
	put := slices.DeleteFunc(slices.Concat(update.PutRules, update.ScheduledRules), func(rule *wire.Rule) bool { return !rule.IsBudget() })
	d.budgets = append(slices.DeleteFunc(d.budgets, func(budget *wire.Rule) bool {
		return update.ReplaceRules || update.KeepsRules || slices.Contains(update.DeletedRuleIds, budget.Id) || slices.ContainsFunc(put, func(rule *wire.Rule) bool { return rule.Id == budget.Id })
	}), put...)
}
