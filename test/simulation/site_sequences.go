package simulation

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// siteSequences are the races that need a site node. Each concerns the first site.
var siteSequences = map[string]sequence{
	"second site beside one without its uplink": {Features{HasSecondPath: true}, (*world).runSecondSite},
	"lost cuts at the start of an outage":       {Features{HasSecondPath: true}, (*world).runLostCutsAtOutage},
	"late confirmation amid an outage":          {Features{HasSecondPath: true}, (*world).runLateConfirmationAmidOutage},
	"late confirmation before a secured cap":    {Features{HasSecondPath: true}, (*world).runLateConfirmationBeforeCap},
	"closure before a secured cap":              {Features{HasSecondPath: true}, (*world).runClosureBeforeSecuredCap},
	"cap that returns after an outage":          {Features{HasSecondPath: true}, (*world).runCapAfterOutage},
	"restore from before a delegation":          {Features{HasSecondPath: true}, (*world).runRestoreBeforeDelegation},
	"total that is extended in an outage":       {Features{HasTotals: true}, (*world).runExtensionOfTotal},
	"reading above the rating under a total":    {Features{HasTotals: true, HasMeters: true}, (*world).runHighReadingUnderTotal},
	"move during an outage":                     {Features{HasEdits: true}, func(w *world) { w.runMoveDuringOutage(false) }},
	"move after a lost delegation":              {Features{HasEdits: true}, func(w *world) { w.runMoveDuringOutage(true) }},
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

// runLostCutsAtOutage has faults around the first leases from own anchors (D4).
func (w *world) runLostCutsAtOutage() {
	w.replugSome()
	w.runUntil(w.now + 10*time.Second)
	end := w.now + raceDuration + 15*time.Second
	w.blockUplink(0, end)
	w.runUntil(w.now + w.drawDuration(6*time.Second, 10*time.Second))
	w.scheduleLostCuts(8*time.Second, end)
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
	w.runUntil(w.now + w.drawDuration(5*time.Second, 15*time.Second))
	c, _ := w.getSite(0)
	end := start + 15*time.Second
	w.blockPath(storeNode, c.node, w.now+w.drawDuration(2*time.Second, 9*time.Second))
	w.blockPath(c.node, storeNode, end)
	w.scheduleLostCuts(10*time.Second, end)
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

// runHighReadingUnderTotal makes a site's true report exceed its rating (D12).
func (w *world) runHighReadingUnderTotal() {
	w.runUntil(w.now + 5*time.Second)
	w.saveBindingCap("binding", w.drawBindingAmps()+w.random.Int32N(40), 0)
	w.injectFaults(w.now + raceDuration)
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

// runMoveDuringOutage gives another depot a charger that a site goes on serving (D11).
// With losesDelegation, the site has just restarted, and the store has none of its writes (D2).
func (w *world) runMoveDuringOutage(losesDelegation bool) {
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
	moved := w.drawSiteDevice().slot
	w.moveChargerToOtherDepot(moved)
	if w.runUntil(w.now + time.Second); !losesDelegation && moved.isDraining && w.drawBool(0.3) {
		w.isolateSlot(moved)
	}
	w.runUntil(w.now + 2*raceDuration)
}
