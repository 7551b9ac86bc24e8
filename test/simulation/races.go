package simulation

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// A race is a sequence of three or more faults against which only one clause of a safety rule
// protects. Independent random faults almost never come in that order.

// raceDuration outlasts every lease that was granted before a race's last fault.
const raceDuration = charger.LeaseDuration + 5*time.Second

// plugAllVehicles fills the site, so that current which is counted wrongly overdraws a circuit.
func (w *world) plugAllVehicles() {
	for _, d := range w.devices {
		d.setPlugged(true)
	}
	for _, s := range w.stations {
		s.setDemand(ocppMaxAmps)
	}
	w.runUntil(w.now + w.drawDuration(5*time.Second, 15*time.Second))
}

func (w *world) injectRace() {
	w.plugAllVehicles()
	races := []action{
		{name: "race with a stored hold", perform: (*world).raceStoredHold},
		{name: "race with an unanswered write", perform: (*world).raceUnansweredWrite},
		{name: "race with a late write", perform: (*world).raceLateWrite},
		{name: "race with a lost grant", perform: (*world).raceLostGrant},
		{name: "race with a pending rating", perform: (*world).racePendingRating},
		{name: "race with a late rule", perform: (*world).raceLateRule},
		{name: "split chargers between owners", perform: (*world).splitChargersBetweenOwners},
	}
	if w.HasOCPP {
		races = []action{
			{name: "race with a shorter lease", perform: (*world).raceShorterLease},
			{name: "race with a dead connection", perform: (*world).raceDeadConnection},
		}
	}
	until := w.now + raceDuration
	w.performAction(drawOne(w.scheduler, races...), until)
	w.runUntil(max(w.now, until))
}

// raceStoredHold lets a silent charger return while the write that would remove its stored hold is lost (S7).
func (w *world) raceStoredHold(time.Duration) {
	d, returnAt := w.drawDevice(), w.now+w.drawDuration(9*time.Second, 20*time.Second)
	d.cutOff(returnAt)
	w.runUntil(returnAt)
	w.store.writeFault = impairment{until: w.now + w.drawDuration(time.Second, 7*time.Second), lossProbability: 1}
	w.runUntil(w.store.writeFault.until)
	w.takeOverWithout(d)
}

// raceUnansweredWrite lets a vehicle arrive after the store has lowered its charger's ceiling, but before the owner knows (S7).
func (w *world) raceUnansweredWrite(time.Duration) {
	d, end := w.drawDevice(), w.now+w.drawDuration(time.Second, 4*time.Second)
	d.setPlugged(false)
	if owner := d.slot.owner; owner != nil {
		w.blockPath(storeNode, owner.node, end)
	}
	w.runUntil(w.drawDuration(w.now, end))
	d.setPlugged(true)
	w.runUntil(end - time.Millisecond)
	w.takeOverWithout(d)
}

// raceLateWrite delivers the write that lowers a charger's ceiling after the one that raises it again (S7).
func (w *world) raceLateWrite(time.Duration) {
	d, arrivalAt := w.drawDevice(), w.now+w.drawDuration(6*time.Second, 10*time.Second)
	w.store.writeFault = impairment{until: arrivalAt, delayProbability: 1}
	d.setPlugged(false)
	w.runUntil(w.now + w.drawDuration(time.Second, 3*time.Second))
	w.store.writeFault.delayProbability = 0
	d.setPlugged(true)
	w.runUntil(arrivalAt + w.maxChargerLatency)
	w.takeOverWithout(d)
}

// raceLostGrant loses the grant that removes a charger's step. The charger returns with
// less than its owner counts, while a new cap is pending (S5).
func (w *world) raceLostGrant(until time.Duration) {
	d := w.drawDevice()
	w.scheduleFleetCap("boundary", 0, until-w.now)
	w.runUntil(w.now + 3*time.Second)
	d.cutOff(until)
	w.scheduleFleetCap("boundary", 0, maxNotice)
	w.runUntil(until + w.drawDuration(-time.Second, charger.StatusPeriod))
	w.drawDevice().downlink = impairment{until: w.now + charger.StatusPeriod, delayProbability: 1}
	w.saveBindingCap("binding", w.drawBindingAmps(), 0)
	w.runUntil(w.now + charger.StatusPeriod)
}

// racePendingRating lowers a rating to a secured cap, and prefers a charger that answers no more. Its cut
// for the rating is above its step for the cap, while the others are cut off and keep their steps (S14).
func (w *world) racePendingRating(until time.Duration) {
	preferred, amps := w.devices[0], max(w.drawBindingAmps(), 1)
	w.scheduleFleetCap("boundary", amps, 12*time.Second)
	w.runUntil(w.now + 4*time.Second)
	for _, d := range w.devices {
		if d.uplink = (impairment{until: until, lossProbability: 1}); d != preferred {
			d.downlink = d.uplink
		}
	}
	w.saveRule(&wire.Rule{Id: "preferred", Tier: "operator", Scope: &wire.Scope{Charger: preferred.slot.id}, Priority: new(int32(1))})
	w.editTopology(func(edited *wiring) { edited.depots[0].Circuits[0].RatingAmps = amps })
}

// raceLateRule lets a vehicle leave after a cap is saved, but before its owner has that cap. The history must have the excess.
func (w *world) raceLateRule(time.Duration) {
	d := w.drawDevice()
	if owner := d.slot.owner; owner != nil {
		w.blockPath(storeNode, owner.node, w.now+w.drawDuration(0, time.Second))
	}
	w.saveRule(&wire.Rule{Id: "binding", Tier: "utility", Scope: &wire.Scope{Depot: d.slot.depotID}, MaxAmps: new(w.drawBindingAmps())})
	d.setPlugged(false)
}

// raceShorterLease shortens the lease of an OCPP charger that is cut off with a long one, before a takeover (O4).
func (w *world) raceShorterLease(time.Duration) {
	const longLease = time.Minute
	s := w.drawStation()
	setLease := func(lease time.Duration) {
		w.editTopology(func(edited *wiring) {
			_, config := findCharger(edited.depots, s.slot.id)
			config.Ocpp.LeaseSeconds = int32(lease.Seconds())
		})
		w.oracle.markSitePending(s.slot.placement.depotIndex) // The edit voids the stored sum ceilings.
	}
	w.longestOCPPLease = longLease
	setLease(longLease)
	w.saveBindingCap("binding", ocppMaxAmps+w.drawBindingAmps(), 0)
	w.runUntil(w.now + w.drawDuration(3*time.Second, 10*time.Second))
	end := w.now + longLease
	s.cutOff(w.now, end)
	w.runUntil(w.now + time.Second)
	setLease(charger.LeaseDuration)
	w.forceTakeover()
	w.runUntil(end)
}

// raceDeadConnection cuts an OCPP charger while a gateway still has its former connection, with the limit from
// before the cut. A successor gets that limit, while a neighbour that is cut off has the current (O5).
func (w *world) raceDeadConnection(time.Duration) {
	for _, d := range w.devices {
		d.setPlugged(false)
	}
	w.runUntil(w.now + 2*raceDuration) // Both OCPP chargers rise to their maximum, and may then rise again at once.
	s, neighbour, until := w.stations[0], w.stations[1], w.now+raceDuration
	s.uplink = impairment{until: until, delayProbability: 1}
	s.disconnect(0)
	s.uplink = impairment{}
	s.setDemand(0)
	w.runUntil(w.now + 2*time.Second)
	w.saveBindingCap("binding", ocppMaxAmps+ocppFallbackAmps, 0)
	w.runUntil(w.now + time.Second)
	neighbour.downlink = impairment{until: until, delayProbability: 1}
	s.setDemand(ocppMaxAmps)
	w.runUntil(w.now + w.drawDuration(0, time.Second))
	s.cutOff(w.now, w.now+w.drawDuration(0, 2*time.Second))
	w.forceTakeover()
	w.runUntil(until)
}

// takeOverWithout leaves a successor only the store's record of d.
func (w *world) takeOverWithout(d *device) {
	end := w.now + raceDuration
	d.cutOff(end)
	w.forceTakeover()
	w.runUntil(end)
}
