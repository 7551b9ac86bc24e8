package simulation

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
)

// siteSequences are the races that need a site node. Each concerns the first site.
var siteSequences = map[string]sequence{
	"second site beside one without its uplink":    {Features{HasSecondPath: true}, (*world).runSecondSite},
	"lost cuts at the start of an outage":          {Features{HasSecondPath: true}, (*world).runLostCutsAtOutage},
	"late confirmation amid an outage":             {Features{HasSecondPath: true}, (*world).runLateConfirmationAmidOutage},
	"late confirmation before a secured cap":       {Features{HasSecondPath: true}, (*world).runLateConfirmationBeforeCap},
	"closure beside an untrusted clock":            {Features{HasOCPP: true}, (*world).runClosureBesideUntrustedClock},
	"late answers to a successor at a start":       {Features{HasSecondPath: true}, (*world).runLateAnswersAtStart},
	"overdraw beside a reading in an outage":       {Features{HasMeters: true, HasOverdraw: true}, (*world).runOverdrawBesideReading},
	"lost delegation of a record with a hold":      {Features{HasSecondPath: true}, (*world).runLostDelegationOfHold},
	"closure before a secured cap":                 {Features{HasSecondPath: true}, (*world).runClosureBeforeSecuredCap},
	"closure just before a secured cap":            {Features{HasSecondPath: true}, (*world).runClosureAtStart},
	"cap that returns after an outage":             {Features{HasSecondPath: true}, (*world).runCapAfterOutage},
	"restore from before a delegation":             {Features{HasSecondPath: true}, (*world).runRestoreBeforeDelegation},
	"failed writes around a closure":               {Features{HasOCPP: true}, (*world).runFailedWritesAroundClosure},
	"total that is extended in an outage":          {Features{HasTotals: true}, (*world).runExtensionOfTotal},
	"edit before a lowered rating holds":           {Features{HasTotals: true}, (*world).runEditBeforeLoweredRatingHolds},
	"late update after a local start":              {Features{HasSecondPath: true}, (*world).runLateUpdateAfterLocalStart},
	"draw above max_amps under a total":            {Features{HasEdits: true}, (*world).runDrawAboveMaximumUnderTotal},
	"overdraw without confirmations under a total": {Features{HasEdits: true}, (*world).runUnconfirmedOverdrawUnderTotal},
	"reboot after a drain before an outage":        {Features{HasTotals: true}, (*world).runRebootAfterDrain},
	"isolation during an outage":                   {Features{HasEdits: true}, (*world).runIsolationDuringOutage},
	"rename during an outage":                      {Features{HasEdits: true}, func(w *world) { w.runRenameDuringOutage(false) }},
	"rename after a lost delegation":               {Features{HasEdits: true}, func(w *world) { w.runRenameDuringOutage(true) }},
}

// settleSite mostly lifts the offline limits to the ratings, so that those bind in an outage.
func (w *world) settleSite() {
	if w.drawBool(0.8) {
		w.editTopology(func(edited *wiring) {
			edited.depots[0].OfflinePercent = new(int32(100))
			for _, circuit := range edited.depots[0].Circuits {
				circuit.OfflineAmps = nil
			}
		})
	}
	w.runUntil(w.now + 15*time.Second)
}

func (w *world) drawSiteDevice() *device {
	for {
		if d := w.drawDevice(); d.slot.placement.depotIndex == 0 {
			return d
		}
	}
}

// scheduleLostCuts cuts chargers off until end, and changes their vehicles, at random times within period.
func (w *world) scheduleLostCuts(period, end time.Duration) {
	for _, d := range w.devices {
		if w.drawBool(0.6) {
			w.schedule(w.now+w.drawDuration(0, period), nil, func() { d.cutOff(end) })
		}
		if w.drawBool(0.5) {
			w.schedule(w.now+w.drawDuration(0, period), nil, func() { d.setPlugged(d.demand.MaxAmps == 0) })
		}
	}
}

// runSecondSite lets some chargers move to a new machine while the old one goes on granting to the others (D1, D8).
func (w *world) runSecondSite() {
	w.settleSite()
	end := w.now + 2*raceDuration
	w.replaceSiteOf(0, end)
	w.drawSiteDevice().goOffline(0)
	w.runUntil(end)
}

// runLostCutsAtOutage loses one charger's cut to an offline limit near the fallbacks, and then the others' later cuts (D4).
func (w *world) runLostCutsAtOutage() {
	w.editTopology(func(edited *wiring) {
		amps := w.random.Int32N(8)
		for _, config := range edited.depots[0].Chargers {
			amps += config.FallbackAmps
		}
		edited.depots[0].Circuits[0].OfflineAmps = &amps
	})
	w.runUntil(w.now + 15*time.Second)
	offlineAt, first := w.now+reconciler.OfflineDelay, w.drawSiteDevice()
	end := offlineAt + raceDuration
	w.blockUplink(0, end)
	for _, d := range w.devices {
		cutAt := offlineAt + w.drawDuration(0, 3*time.Second)
		if d == first {
			cutAt = offlineAt - time.Second
		}
		w.schedule(cutAt, nil, func() { d.cutOff(end) })
	}
	w.runUntil(end)
}

// runLateConfirmationAmidOutage delivers one confirmation that is older than the site's own anchors (D4).
func (w *world) runLateConfirmationAmidOutage() {
	w.runUntil(w.now + 10*time.Second)
	w.blockUplink(0, w.now+12*time.Second)
	w.runUntil(w.now + 12*time.Second)
	c, _ := w.getSite(0)
	for deadline := w.now + 10*time.Second; w.now < deadline && c.session == nil; {
		w.runUntil(w.now + time.Millisecond)
	}
	end, deliveryAt := w.now+raceDuration+15*time.Second, w.now+w.drawDuration(time.Second, 3*time.Second)
	w.blockPath(storeNode, c.node, deliveryAt)
	w.runUntil(w.now + w.drawDuration(0, 500*time.Millisecond))
	w.blockPath(c.node, storeNode, end)
	w.runUntil(deliveryAt + time.Second)
	w.scheduleLostCuts(6*time.Second, end)
	w.runUntil(end)
}

// runLateConfirmationBeforeCap makes the store's clock seem seconds ahead, so that the site starts a cap early (D10).
func (w *world) runLateConfirmationBeforeCap() {
	w.runUntil(w.now + 10*time.Second)
	start := w.now + 20*time.Second
	w.saveBindingCap("scheduled", w.drawBindingAmps(), start-w.now)
	delay := w.streamTimeout * 2 / 3
	w.runUntil(start - delay - w.drawDuration(0, delay+3*time.Second))
	end := start + 15*time.Second
	w.scheduleLostCuts(start-w.now, end)
	w.beginOutageWithLateConfirmation(delay, end)
	w.runUntil(end)
}

// beginOutageWithLateConfirmation delays a request of the first site, and cuts its uplink until end before the prompt confirmations that follow.
func (w *world) beginOutageWithLateConfirmation(delay, end time.Duration) {
	c, _ := w.getSite(0)
	w.blockPath(c.node, storeNode, w.now+delay)
	w.runUntil(w.now + delay)
	for count := c.confirmedCount; c.confirmedCount == count && w.runNextEvent(end); {
		w.oracle.checkSafety()
	}
	c.session = nil
	w.blockUplink(0, end)
}

// runClosureBesideUntrustedClock cuts off a station that keeps its limit for ever, and lets a successor of its site wait for all leases (D2).
func (w *world) runClosureBesideUntrustedClock() {
	s := w.stations[0]
	if s.getConfig().Ocpp.Trust != string(topology.TrustAcknowledged) {
		return
	}
	w.longestOCPPLease = time.Hour // P5 does not cover such a charger.
	w.runUntil(w.now + 25*time.Second)
	end := w.now + 3*time.Minute
	s.disconnect(end - w.now)
	w.restartSiteOf(0, w.now, w.now)
	for w.now < end && w.oracle.violation == nil {
		w.runUntil(w.now + time.Second)
		s.charger.StepClock(-time.Second)
		s.step()
	}
}

// runClosureBeforeSecuredCap gives the steps of a site to a successor that cannot reach all chargers (D10).
func (w *world) runClosureBeforeSecuredCap() {
	w.runUntil(w.now + 10*time.Second)
	delay := w.drawDuration(8*time.Second, 25*time.Second)
	end := w.now + delay + 5*time.Second
	w.saveBindingCap("scheduled", w.drawBindingAmps(), delay)
	w.replugSome()
	w.runUntil(w.now + 5*time.Second)
	w.restartSiteOf(0, w.now, w.now)
	w.scheduleLostCuts(3*time.Second, end)
	w.runUntil(end)
}

// runClosureAtStart lets a cap start between a charger's report to the successor and that one's first grant (D10).
func (w *world) runClosureAtStart() {
	w.runUntil(w.now + 10*time.Second)
	start := w.now + 10*time.Second
	w.saveBindingCap("scheduled", w.drawBindingAmps(), start-w.now)
	w.runUntil(start - w.drawDuration(time.Second, 4*time.Second))
	w.restartSiteOf(0, w.now, w.now)
	w.runUntil(w.now + time.Millisecond)
	c, _ := w.getSite(0)
	for w.now < start && len(c.owned) == 0 {
		w.runUntil(w.now + time.Millisecond)
	}
	w.blockPath(c.node, storeNode, start+w.drawDuration(0, time.Second))
	w.runUntil(start + 10*time.Second)
}

// runLateAnswersAtStart lets a cap start while a successor's first grant, which has a step, is unanswered.
// The other vehicles then leave, and their cuts are lost (D10).
func (w *world) runLateAnswersAtStart() {
	slow := w.drawSiteDevice()
	slow.applyDelay, slow.uplink.delay = 2*time.Second, w.drawDuration(400*time.Millisecond, 900*time.Millisecond)
	slow.logic.SetApplyDelay(slow.applyDelay)
	w.runUntil(w.now + 10*time.Second)
	start := w.now + 15*time.Second
	end := start + 5*time.Second
	w.saveBindingCap("scheduled", w.drawBindingAmps(), start-w.now)
	w.runUntil(start - w.drawDuration(2*time.Second, 6*time.Second))
	w.restartSiteOf(0, w.now, w.now)
	w.runUntil(start + w.drawDuration(-200*time.Millisecond, 200*time.Millisecond))
	for _, d := range w.devices {
		if d != slow {
			d.downlink = impairment{until: end, lossProbability: 1}
			d.setPlugged(false)
		}
	}
	w.runUntil(end)
}

// runOverdrawBesideReading lets a vehicle arrive at a charger that ignores its limits, while the others' cuts are lost and the readings end (D2).
func (w *world) runOverdrawBesideReading() {
	arriving := w.drawSiteDevice()
	arriving.setPlugged(false)
	w.runUntil(w.now + 5*time.Second)
	w.saveBindingCap("binding", w.drawBindingAmps(), 0)
	w.runUntil(w.now + 15*time.Second)
	end := w.now + 15*time.Second
	w.blockUplink(0, end)
	for _, m := range w.meters {
		m.stoppedUntil = end
	}
	for _, d := range w.devices {
		if d != arriving {
			d.downlink = impairment{until: end, lossProbability: 1}
		}
	}
	arriving.startOverdraw(end)
	arriving.setPlugged(true)
	w.runUntil(end)
}

// saveEndingCap saves a binding cap or total, and runs until an outage has begun before its end. The returned rule has no end.
func (w *world) saveEndingCap(outageDuration time.Duration) (endless *wire.Rule) {
	w.settleSite()
	amps := w.drawBindingAmps()
	endless = &wire.Rule{Id: "binding", Tier: "utility", Scope: &wire.Scope{Fleet: true}, MaxAmps: &amps, StartUnixMicros: new(w.store.readWallClock())}
	if w.HasTotals {
		endless.MaxAmps, endless.TotalMaxAmps = nil, &amps
	}
	ending := endless.CloneVT()
	ending.EndUnixMicros = new(w.store.readWallClock() + (20 * time.Second).Microseconds())
	w.saveRule(ending)
	w.runUntil(w.now + 12*time.Second)
	w.blockUplink(0, w.now+outageDuration)
	return endless
}

// runCapAfterOutage closes a delegation whose stored sum ceilings fit a cap that the site has since ended (D9).
func (w *world) runCapAfterOutage() {
	endless := w.saveEndingCap(20 * time.Second)
	w.runUntil(w.now + 19*time.Second)
	w.drawSiteDevice().cutOff(w.now + time.Hour)
	w.saveRule(endless)
	w.restartSiteOf(0, w.now, w.now)
	w.runUntil(w.now + raceDuration)
}

// runExtensionOfTotal removes the end of a total, which a site without its uplink still observes (D9).
func (w *world) runExtensionOfTotal() {
	w.saveRule(w.saveEndingCap(time.Hour))
	w.runUntil(w.now + raceDuration)
}

// runDrawAboveMaximumUnderTotal makes a site's true report exceed all that the topology allows (D12).
func (w *world) runDrawAboveMaximumUnderTotal() {
	const drawAmps = 80
	devices := w.enforceTotalOverSite()
	for _, d := range devices {
		d.fault = &deviceFault{drawAmps: drawAmps}
	}
	w.runUntil(w.now + 20*time.Second)
	w.saveBindingCap("binding", drawAmps*int32(len(devices))-1, 0)
	w.runUntil(w.now + 10*time.Second)
}

// enforceTotalOverSite lets an edit schedule, whose oracle judges by the true draws, have a total and measurements. It returns the site's native chargers.
func (w *world) enforceTotalOverSite() []*device {
	w.HasTotals, w.HasOverdraw = true, true
	w.runUntil(w.now + 5*time.Second)
	w.saveBindingCap("binding", w.drawBindingAmps(), 0)
	w.runUntil(w.now + 15*time.Second)
	return slices.DeleteFunc(w.listSiteDevices(), func(d *device) bool { return d.logic == nil })
}

// runUnconfirmedOverdrawUnderTotal lets the writes of a site that gets no confirmations tell the store of an overdraw (D9).
func (w *world) runUnconfirmedOverdrawUnderTotal() {
	devices := w.enforceTotalOverSite()
	c, _ := w.getSite(0)
	end := w.now + w.drawDuration(3*time.Second, 9*time.Second)
	w.blockPath(c.node, storeNode, end)
	for _, d := range devices {
		w.startFault(d)
	}
	w.runUntil(end + 10*time.Second)
}

// runRebootAfterDrain cuts a site off just after the write that ends a charger's drain. That charger then
// gets newer rules in its new depot, and reboots while it is connected to the site (D2).
func (w *world) runRebootAfterDrain() {
	w.settleSite()
	moved := w.drawSiteDevice()
	c, g := w.getSite(0)
	w.moveChargerToOtherDepot(moved.slot)
	for deadline := w.now + 20*time.Second; w.now < deadline && moved.slot.isDraining; {
		w.runUntil(w.now + time.Millisecond)
	}
	c.session = nil
	w.blockUplink(0, w.now+time.Hour)
	w.saveBindingCap("binding", 100, 0)
	moved.goOffline(0)
	w.runUntil(w.now + 20*time.Second)
	moved.boot(0)
	moved.connectTo(g)
	w.runUntil(w.now + 10*time.Second)
}

// runFailedWritesAroundClosure has the stations reboot in an outage, so that only the site knows of their failed writes (D8).
func (w *world) runFailedWritesAroundClosure() {
	w.settleSite()
	w.runUntil(w.now + 10*time.Second)
	end := w.now + w.drawDuration(12*time.Second, 25*time.Second)
	w.blockUplink(0, end)
	for _, s := range w.stations {
		if !s.slot.record.GetIsConfigured() {
			continue
		}
		s.reboot(0)
		w.runUntil(w.now + w.drawLogDuration(time.Millisecond, time.Second))
		s.reboot(0)
		// Unless a reading has followed the first boot, the guard is written directly after the next lease.
		sequence, waitsForLease := s.charger.GetState().Sequence, w.drawBool(0.7)
		for deadline := w.now + 5*time.Second; waitsForLease && w.now < deadline && s.charger.GetState().Sequence == sequence; {
			w.runUntil(w.now + time.Millisecond)
		}
		s.charger.Fault = ocppcharger.FailsWrites
	}
	w.runUntil(max(end-time.Second, w.now+time.Second))
	w.restartSiteOf(0, w.now, w.now)
	w.runUntil(w.now + maxLease)
}

// runRestoreBeforeDelegation restores a backup in which the central controllers own the depot of a site that is cut off (D11).
func (w *world) runRestoreBeforeDelegation() {
	w.settleSite()
	w.restartSiteOf(0, w.now+3*time.Second, w.now+15*time.Second)
	w.runUntil(w.now + 10*time.Second)
	w.takeBackup()
	w.runUntil(w.now + 25*time.Second)
	w.blockUplink(0, w.now+time.Hour)
	w.restoreBackup()
	w.drawSiteDevice().goOffline(0)
	w.runUntil(w.now + 5*time.Second)
	w.store.confirmRestore()
	w.runUntil(w.now + 2*raceDuration)
}

// runIsolationDuringOutage attests that a moved charger is isolated, although its site has not heard of the move (D11).
func (w *world) runIsolationDuringOutage() {
	w.settleSite()
	w.blockUplink(0, w.now+time.Hour)
	moved := w.drawSiteDevice().slot
	if w.moveChargerToOtherDepot(moved); moved.isDraining {
		w.isolateSlot(moved)
	}
	w.runUntil(w.now + raceDuration)
}

// runRenameDuringOutage gives the circuits of a site to another depot, which has a new charger (D11).
// With losesDelegation, the site has just restarted, and the store has none of its writes (D2).
func (w *world) runRenameDuringOutage(losesDelegation bool) {
	if w.settleSite(); losesDelegation {
		w.restartSiteOf(0, w.now, w.now)
		w.runUntil(w.now + time.Millisecond)
		c, _ := w.getSite(0)
		for deadline := w.now + 10*time.Second; w.now < deadline && len(c.owned) == 0; {
			w.runUntil(w.now + time.Millisecond)
		}
		w.store.writeFault = impairment{until: w.now + 4*time.Second, lossProbability: 1}
		w.runUntil(w.now + 3*time.Second)
	}
	w.blockUplink(0, w.now+time.Hour)
	w.editTopology(func(edited *wiring) {
		edited.ids[0].depot = w.newID()
		if len(w.site.slots) < maxSlotCount {
			edited.depots[0].Chargers = append(edited.depots[0].Chargers, w.drawCharger(w.addNativeSlot().id))
		}
	})
	w.plugAllVehicles()
	w.runUntil(w.now + raceDuration + 10*time.Second)
}

// runLostDelegationOfHold gives a site a charger whose stored hold is nearly over, and loses that site's writes. Its successor goes by that hold (D2).
func (w *world) runLostDelegationOfHold() {
	setSite := func(hasSite bool) { w.editTopology(func(edited *wiring) { edited.depots[0].HasSite = hasSite }) }
	setSite(false)
	w.runUntil(w.now + raceDuration)
	d, silence := w.drawSiteDevice(), w.drawDuration(8*time.Second, 18*time.Second)
	d.cutOff(w.now + silence)
	w.runUntil(w.now + silence - time.Second)
	stopAt := w.now + w.drawDuration(8*time.Second, 20*time.Second)
	w.store.writeFault = impairment{until: stopAt, lossProbability: 1}
	setSite(true)
	w.runUntil(stopAt)
	d.cutOff(w.now + time.Hour)
	w.restartSiteOf(0, w.now, w.now)
	w.runUntil(w.now + raceDuration)
}

// runEditBeforeLoweredRatingHolds outdates a site's report while its chargers, which are cut off, still hold more than its new rating (S16).
func (w *world) runEditBeforeLoweredRatingHolds() {
	w.saveBindingCap("binding", 20+w.random.Int32N(20), 0)
	w.runUntil(w.now + 15*time.Second)
	end := w.now + 15*time.Second
	w.drawSiteDevice().cutOff(end)
	w.editTopology(func(edited *wiring) { edited.depots[0].Circuits[0].RatingAmps = 6 })
	w.runUntil(w.now + 3*time.Second)
	moved := w.drawSiteDevice().slot
	w.editTopology(func(edited *wiring) {
		_, config := findCharger(edited.depots, moved.id)
		config.Circuit = circuitIDs[(slices.Index(circuitIDs[:], config.Circuit)+1)%circuitCount]
	})
	w.runUntil(end)
}

// runLateUpdateAfterLocalStart delivers the store's messages from before a start once the site has certainly started that cap (D10).
func (w *world) runLateUpdateAfterLocalStart() {
	const notice = 15 * time.Second
	// With one rule and one depot, the interval between two plans is too short for any message.
	w.reconcilerConfig.CountDepots = func() int { return 100_000 }
	w.stopSite(0)
	w.startSite(0)
	w.settleSite()
	start := w.now + notice
	w.saveBindingCap("boundary", w.random.Int32N(12), notice)
	w.runUntil(start - w.drawDuration(time.Second, 4*time.Second))
	c, _ := w.getSite(0)
	w.blockPath(storeNode, c.node, start+w.drawDuration(0, 2*time.Second))
	w.runUntil(start + 5*time.Second)
}
