package simulation

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file has the takeovers from site nodes (D1, D5, D7). Most are forced on a site that still runs, since they must be safe at any moment.

// takeovers is the part of a world that only a schedule with Options.HasTakeovers uses.
type takeovers struct {
	strayReports state.StrayReports
	// declaresEverything leaves only old firmware without capabilities.
	declaresEverything bool
	// deposedSites has the epoch of each site at its latest takeover, or nil.
	deposedSites [maxDepotCount]*ownedDepot
}

var takeoverActions = []action{
	{"take over from a site", 4, (*world).takeOverFromSite},
	{"move a charger to the other side", 4, (*world).moveToOtherSide},
}

// takeoverSequences are the races that need a takeover from the first site.
var takeoverSequences = map[string]sequence{
	"second takeover":           {Features{HasSecondPath: true}, (*world).runSecondTakeover},
	"cap after an outage":       {Features{HasSecondPath: true}, (*world).runCapAfterTakeover},
	"lost cuts":                 {Features{HasSecondPath: true}, func(w *world) { w.runLostCutsInTakeover(false) }},
	"lost cuts before a cap":    {Features{HasSecondPath: true}, func(w *world) { w.runLostCutsInTakeover(true) }},
	"lost cuts under a reading": {Features{HasMeters: true}, func(w *world) { w.runLostCutsInTakeover(false) }},
}

func (w *world) isTakenOver(depotID string) bool {
	return w.options.HasTakeovers && slices.ContainsFunc(w.store.directory.GetDepots(), func(entry *wire.DepotEntry) bool { return entry.Id == depotID && entry.Takeover != nil })
}

// isRestrictedByTakeover reports whether a takeover leaves the depot less than its rules do: a charger
// counts at its maximum for the site (D7), or an offline limit is below what a rating allows (D4).
func (w *world) isRestrictedByTakeover(depotID string) bool {
	if !w.isTakenOver(depotID) {
		return false
	}
	limits := w.site.listOfflineLimits()
	return slices.ContainsFunc(w.listAllDevices(), func(d *device) bool {
		isRestricted, depotIndex := d.slot.record.GetIsDelegated(), d.slot.placement.depotIndex
		for circuit := range d.slot.placement.listCounters {
			if limitAmps := limits[depotIndex][circuit]; limitAmps != unlimitedAmps {
				fuse := w.site.depots[depotIndex].Circuits[circuit]
				isRestricted = isRestricted || limitAmps < fuse.RatingAmps || fuse.MaxOverloadSeconds > 0
			}
		}
		return d.slot.depotID == depotID && isRestricted
	})
}

// isDeposedUnderReadings reports whether c is a site that cannot know what its successor has granted under a reading. That successor has
// counted the site's chargers at their maximums, so a later excess is due to the base load's rise, and P1 bounds it.
func (w *world) isDeposedUnderReadings(c *controller) bool {
	hasMeter := slices.ContainsFunc(w.meters, func(m *circuitMeter) bool { return m.depotIndex == c.index-controllerCount })
	return hasMeter && c.isSite() && len(c.owned) > 0 && slices.Contains(w.deposedSites[:], c.owned[0])
}

// triesBothSides is true while the device's site is down, and often in a takeover.
func (d *device) triesBothSides(siteIndex int) bool {
	_, g := d.getSite(siteIndex)
	return d.options.HasTakeovers && (!g.isRunning(d.now) || d.isTakenOver(d.slot.depotID) && !d.isHealed)
}

// decodeFence drops the field that firmware without the capability does not know.
func (d *device) decodeFence(fence *chargerpb.Fence) *chargerpb.Fence {
	return &chargerpb.Fence{Epoch: fence.Epoch, IsTakeover: fence.IsTakeover && d.declaresCapabilities()}
}

func (g *gateway) reportStrayChargers() {
	if ids := g.router.TakeStrayChargers(); len(ids) > 0 && g.canConnect(g.node, storeNode) && g.store.isAvailable() {
		g.router.KeepStrayChargers(g.strayReports.Record(g.store.state, ids, g.store.readWallClock()))
	}
}

// superviseSites starts and ends outages, and starts takeovers, as the store's leader does.
func (s *store) superviseSites() {
	for _, depot := range s.state.ListDelegatedDepots() {
		silence, siteIndex := wire.SiteSilenceTimeout, slices.Index(depotIDs[:], depot.ID)
		if siteIndex >= 0 && depot.Owner.Name != "" {
			silence = s.now - s.lastRequestAt[controllerCount+siteIndex]
		}
		if isSilent := silence >= wire.SiteSilenceTimeout; depot.Delegation.Takeover == nil && isSilent != (depot.Delegation.Outage != nil) {
			contact := &wire.SiteContact{DepotId: depot.ID, Epoch: depot.Delegation.Epoch}
			if isSilent {
				contact.Outage = &wire.SiteOutage{SinceUnixMicros: s.readWallClock() - silence.Microseconds()}
			}
			s.commit(&wire.Entry{SiteContacts: []*wire.SiteContact{contact}})
		}
	}
	for _, contact := range s.strayReports.ListTakeovers(s.state, s.readWallClock()) {
		s.commitTakeover(contact)
	}
}

// commitTakeover takes contacts of one depot.
func (s *store) commitTakeover(contacts ...*wire.SiteContact) {
	depotID := contacts[0].DepotId
	if siteIndex := slices.Index(depotIDs[:], depotID); siteIndex >= 0 {
		c, _ := s.getSite(siteIndex)
		s.deposedSites[siteIndex] = c.findDepot(depotID)
	}
	if s.commit(&wire.Entry{SiteContacts: contacts}); s.isTakenOver(depotID) {
		s.logf(s, "takes %s over from its site", depotID)
		s.statistics.TakeoverCount++
	}
}

func (w *world) takeOverFromSite(until time.Duration) {
	siteIndex := w.drawSiteIndex()
	if w.drawBool(0.9) {
		w.blockUplink(siteIndex, until)
	}
	w.splitSiteChargers(siteIndex)
}

// forceSiteTakeover waits for no silence and no report.
func (w *world) forceSiteTakeover(siteIndex int) {
	for _, depot := range w.store.state.ListDelegatedDepots() {
		if depot.ID != depotIDs[siteIndex] || depot.Delegation.Takeover != nil || !w.store.isAvailable() {
			continue
		}
		outage := &wire.SiteContact{DepotId: depot.ID, Epoch: depot.Delegation.Epoch, Outage: &wire.SiteOutage{SinceUnixMicros: w.store.readWallClock()}}
		w.store.commitTakeover(outage, &wire.SiteContact{DepotId: depot.ID, Epoch: depot.Delegation.Epoch, StartsTakeover: true})
	}
}

// splitSiteChargers forces a takeover, after which some chargers leave the site.
func (w *world) splitSiteChargers(siteIndex int) {
	w.forceSiteTakeover(siteIndex)
	moveProbability := drawOne(w.scheduler, 0.5, 0.9)
	for _, d := range w.devices {
		if d.slot.placement.depotIndex == siteIndex && w.drawBool(moveProbability) {
			w.schedule(w.now+w.drawLogDuration(time.Millisecond, 40*time.Second), nil, func() { d.moveTo(drawOne(w.scheduler, w.gateways[:gatewayCount]...)) })
		}
	}
}

// moveTo replaces the device's connection, if it can reach g.
func (d *device) moveTo(g *gateway) {
	if d.canReach(g) && !d.isHealed && (d.connection != nil || d.reconnectAt < d.now+time.Second) {
		d.closeConnection(0)
		d.oracle.recordState(d, d.commandAmps, d.getFallbackAmps(), true) // Its owner may see the gap.
		d.connectTo(g)
	}
}

// moveToOtherSide often reboots the charger, which erases a fence.
func (w *world) moveToOtherSide(time.Duration) {
	d := w.drawDevice()
	g := drawOne(w.scheduler, w.gateways[:gatewayCount]...)
	if d.connection != nil && !d.connection.gateway.isOfSite() {
		_, g = w.getSite(d.slot.placement.depotIndex)
	}
	if w.drawBool(0.5) {
		d.boot(0)
	}
	d.moveTo(g)
}

// injectTakeover splits the first site's chargers between two owners for longer than all leases, while the load and the rules change.
func (w *world) injectTakeover() {
	w.declaresEverything = w.drawBool(0.5)
	w.plugAllVehicles()
	w.replugSome()
	for range w.random.IntN(3) {
		w.saveRule(w.drawScheduledCap(w.drawDuration(15*time.Second, 120*time.Second)))
	}
	w.runUntil(w.now + w.drawDuration(3*time.Second, 15*time.Second))
	until := w.now + w.drawDuration(45*time.Second, 150*time.Second)
	w.blockUplink(0, until)
	w.runUntil(w.now + drawOne(w.scheduler, 0, w.drawDuration(0, 40*time.Second)))
	if w.drawBool(0.2) {
		c, g := w.getSite(0)
		pausedUntil := w.drawDuration(w.now, until)
		c.pause(pausedUntil)
		g.pause(pausedUntil)
	} else {
		w.splitSiteChargers(0)
	}
	for range w.random.IntN(6) {
		w.schedule(w.drawDuration(w.now, until), nil, func() { w.moveToOtherSide(0) })
		w.schedule(w.drawDuration(w.now, until), nil, func() { w.drawDevice().setPlugged(w.drawBool(0.7)) })
	}
	if w.drawBool(0.3) {
		w.runUntil(until)
	}
	w.injectFaults(until + w.drawDuration(0, 20*time.Second))
}

// runSecondTakeover replaces the central owner while the site goes on granting to some chargers (D7).
func (w *world) runSecondTakeover() {
	w.declaresEverything = true
	w.settleSite()
	w.blockUplink(0, w.now+time.Hour)
	w.splitSiteChargers(0)
	w.runUntil(w.now + w.drawDuration(2*time.Second, 20*time.Second))
	w.expireOwner(w.drawSiteDevice().slot)
	w.runUntil(w.now + 2*raceDuration)
}

// runCapAfterTakeover takes over from a site whose stored sum ceilings fit a cap that it has since ended (D9).
func (w *world) runCapAfterTakeover() {
	endless := w.saveEndingCap(time.Hour)
	w.runUntil(w.now + 19*time.Second)
	w.saveRule(endless)
	w.forceSiteTakeover(0)
	w.runUntil(w.now + raceDuration)
}

// runLostCutsInTakeover leaves one charger with the site, which raises it as the others' leases and steps end. Those answer the fence,
// and lose their downlinks before the central owner's first grant or just after it (D7). With hasSteps, a cap is deleted that the site still starts.
func (w *world) runLostCutsInTakeover(hasSteps bool) {
	w.declaresEverything = true
	w.editTopology(func(edited *wiring) {
		edited.depots[0].OfflinePercent = new(int32(100))
		for _, circuit := range edited.depots[0].Circuits {
			circuit.RatingAmps, circuit.OfflineAmps = max(circuit.RatingAmps, 48), nil
		}
	})
	if w.runUntil(w.now + w.drawDuration(15*time.Second, 30*time.Second)); hasSteps {
		start := w.store.readWallClock() + w.drawDuration(9*time.Second, 14*time.Second).Microseconds()
		scope := &wire.Scope{Charger: w.drawSiteDevice().slot.id}
		w.saveRule(&wire.Rule{Id: "deleted", Tier: "utility", Scope: scope, MaxAmps: new(int32(0)), StartUnixMicros: &start})
		w.runUntil(w.now + 4*time.Second)
	}
	end, staying := w.now+raceDuration, w.drawSiteDevice()
	if w.blockUplink(0, end); hasSteps {
		w.saveRule(&wire.Rule{Id: "deleted"})
	}
	if w.HasMeters {
		w.schedule(w.now+w.drawDuration(0, 30*time.Second), nil, func() { w.stopMeter(end) })
	}
	w.forceSiteTakeover(0)
	takeoverAt := w.now
	for _, d := range w.devices {
		if d == staying || d.slot.placement.depotIndex != 0 {
			continue
		}
		d.moveTo(w.gateways[0])
		waitsForGrant := w.drawBool(0.5)
		w.schedulePeriodic(20*time.Millisecond, nil, func() {
			if limit := d.logic.GetLimit(); d.stored.TakeoverEpoch > 0 && (limit.Sequence > 0 || !waitsForGrant && w.now > takeoverAt+2*time.Second) {
				d.downlink = impairment{until: end, lossProbability: 1}
			}
		})
	}
	w.runUntil(end)
}

// scheduleTakeoverAroundEdit takes a depot over before an edit or after it, and later moves chargers between its owners.
func (w *world) scheduleTakeoverAroundEdit() {
	w.declaresEverything = true
	takeOver := func() { w.takeOverFromSite(w.now + w.drawDuration(time.Minute, 5*time.Minute)) }
	if w.drawBool(0.5) {
		takeOver()
		w.runRandomInterval()
	} else {
		w.schedule(w.now+w.drawLogDuration(time.Millisecond, 30*time.Second), nil, takeOver)
	}
	for range w.random.IntN(4) {
		w.schedule(w.now+w.drawDuration(0, 2*time.Minute), nil, func() { w.moveToOtherSide(0) })
	}
}

// checkTakeoverLimits runs after every event. One lease after a site's latest confirmation, both owners' grants together are within the offline limits (D4).
func (o *oracle) checkTakeoverLimits() {
	for depotIndex, depot := range o.deposedSites {
		if depot == nil || !depot.isConfirmed || !o.isTakenOver(depotIDs[depotIndex]) {
			continue
		}
		var exposures, fallbacks circuitAmps
		lease := maxLease
		for _, d := range o.listAllDevices() {
			if d.slot.depotID != depotIDs[depotIndex] { // An edit has given its wires to a depot that hears of new rules.
				continue
			}
			amps := d.observation.exposureAmps
			if exposures.add(d.observation.placement, amps); d.logic == nil { // A station's lease is longer, and nothing limits one without a setup.
				lease = max(lease, o.longestOCPPLease+o.findStation(d).charger.Config.ReplyTimeout+maxGatewayClockError)
			}
			if lease = max(lease, maxLease+d.slot.settle); d.logic != nil && !d.isSettlingFromFallback() || d.logic == nil && d.slot.record.GetIsConfigured() {
				amps = o.getOfflineAmps(d)
			}
			fallbacks.add(d.observation.placement, amps)
		}
		if o.now-depot.confirmedAt <= lease {
			continue
		}
		limits, _ := o.findKnownOfflineLimits(depot)
		for circuit, phases := range exposures[depotIndex] {
			for phase, amps := range phases {
				if limitAmps := limits[depotIndex][circuit]; amps > max(limitAmps, fallbacks[depotIndex][circuit][phase]) {
					o.reportViolation(PropertyLease, "in a takeover, %s/%s may draw %d A, above its offline limit of %d A; the site's last confirmation was at %v:%s",
						depotIDs[depotIndex], circuitIDs[circuit], amps, limitAmps, depot.confirmedAt, o.formatExposures())
				}
			}
		}
	}
}

// runSiteDeath stops the first site in a steady state. If all of its chargers can be taken over, no vehicle may stop, and they
// must come to the targets of the offline limits. They must return to the site once it has restarted.
func (w *world) runSiteDeath() {
	w.declaresEverything = true
	w.replugSome()
	w.saveRandomCap(0.3)
	for _, d := range w.devices {
		d.goOffline(0)
	}
	w.endFaults()
	if w.checkConvergence(w.getConvergenceTimeout(), settlingDuration); w.oracle.violation != nil {
		return
	}
	isTakenWhole := !slices.ContainsFunc(w.listSiteDevices(), func(d *device) bool { return d.logic == nil || !d.declaresCapabilities() || d.slot.settle > 0 })
	isPrompt := w.maxRoundTrip < time.Second && w.getSlowestResponse() < time.Second
	if isTakenWhole && isPrompt {
		w.protectOfflineVehicles(3 * time.Minute)
	}
	stoppedAt := w.now
	if w.stopSite(0); w.drawBool(0.5) {
		w.delayChargerInTakeover()
	}
	w.runUntil(stoppedAt + 20*time.Second)
	if isTakenWhole && isPrompt && !w.isTakenOver(depotIDs[0]) {
		w.oracle.reportViolation(PropertyConvergence, "%s is not taken over 20 s after its site has stopped", depotIDs[0])
	}
	if isTakenWhole && w.isTakenOver(depotIDs[0]) && !w.HasTotals && !w.HasMeters {
		w.statistics.ActionCounts["arrive in a takeover"]++
		w.endOfflineProtection()
		w.drawSiteDevice().setPlugged(true)
		w.checkOfflineTargets(w.now + time.Hour)
		if isPrompt {
			w.protectOfflineVehicles(3 * time.Minute)
		}
	}
	w.runUntil(w.now + w.drawDuration(0, time.Minute))
	w.startSite(0)
	if w.checkConvergence(w.getConvergenceTimeout(), settlingDuration); w.isTakenOver(depotIDs[0]) {
		w.oracle.reportViolation(PropertyConvergence, "the site of %s has restarted, and has not got its depot back", depotIDs[0])
	}
	w.endOfflineProtection()
}

// delayChargerInTakeover lets one charger of the first site connect a second after the takeover, unless that waits for it.
func (w *world) delayChargerInTakeover() {
	late, deadline := w.drawSiteDevice(), w.now+10*time.Second
	late.goOffline(time.Minute)
	for w.now < deadline && !w.isTakenOver(depotIDs[0]) && w.oracle.violation == nil {
		w.runUntil(w.now + 100*time.Millisecond)
	}
	w.runUntil(w.now + time.Second)
	late.connectTo(w.gateways[0])
}
