package simulation

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
)

// siteSequences are the races that need a site node. Each concerns the first site.
var siteSequences = map[string]sequence{
	"second site beside one without its uplink": {Features{HasSecondPath: true}, (*world).runSecondSite},
	"lost cuts at the start of an outage":       {Features{HasSecondPath: true}, (*world).runLostCutsAtOutage},
	"late confirmation amid an outage":          {Features{HasSecondPath: true}, (*world).runLateConfirmationAmidOutage},
	"late confirmation before a secured cap":    {Features{HasSecondPath: true}, (*world).runLateConfirmationBeforeCap},
	"closure before a secured cap":              {Features{HasSecondPath: true}, (*world).runClosureBeforeSecuredCap},
	"closure just before a secured cap":         {Features{HasSecondPath: true}, (*world).runClosureAtStart},
	"cap that returns after an outage":          {Features{HasSecondPath: true}, (*world).runCapAfterOutage},
	"restore from before a delegation":          {Features{HasSecondPath: true}, (*world).runRestoreBeforeDelegation},
	"failed writes around a closure":            {Features{HasOCPP: true}, (*world).runFailedWritesAroundClosure},
	"total that is extended in an outage":       {Features{HasTotals: true}, (*world).runExtensionOfTotal},
	"overdraw above the rating under a total":   {Features{HasTotals: true, HasOverdraw: true}, (*world).runOverdrawUnderTotal},
	"isolation during an outage":                {Features{HasEdits: true}, (*world).runIsolationDuringOutage},
	"rename during an outage":                   {Features{HasEdits: true}, func(w *world) { w.runRenameDuringOutage(false) }},
	"rename after a lost delegation":            {Features{HasEdits: true}, func(w *world) { w.runRenameDuringOutage(true) }},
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
	w.runUntil(start - w.drawDuration(8*time.Second, 14*time.Second))
	c, _ := w.getSite(0)
	end := start + 15*time.Second
	w.blockPath(c.node, storeNode, w.now+w.drawDuration(5*time.Second, 8*time.Second))
	w.scheduleLostCuts(5*time.Second, end)
	w.runUntil(end)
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

// runOverdrawUnderTotal makes a site's true report exceed its rating (D12).
func (w *world) runOverdrawUnderTotal() {
	totalAmps := w.site.depots[0].Circuits[0].RatingAmps + w.random.Int32N(12)
	w.saveBindingCap("binding", totalAmps+1, 0)
	w.runUntil(w.now + 10*time.Second)
	for _, d := range w.devices {
		if d.slot.placement.depotIndex == 0 {
			d.startOverdraw(w.now + time.Hour)
		}
	}
	w.runUntil(w.now + 20*time.Second)
	w.saveBindingCap("binding", totalAmps, 0)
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
