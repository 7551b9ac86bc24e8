package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
)

// regression is a sequence for a fault that sweeps find in fewer than one of 10,000 schedules. It must violate neither property nor safety.
type regression struct {
	sequence
	property Property
}

var regressions = map[string]regression{
	"samples of 0 A during refusals":         {sequence{Features{HasOCPP: true}, (*world).runZeroSamplesDuringRefusals}, PropertyAdmission},
	"takeover after two meters have stopped": {sequence{Features{HasMeters: true}, (*world).runTakeoverAfterTwoStoppedMeters}, PropertyCaps},
	"cuts under an undated reading":          {sequence{Features{HasMeters: true}, (*world).runCutsUnderUndatedReading}, PropertyCaps},
	"grants after a stall before a start":    {sequence{Features{HasSecondPath: true}, (*world).runGrantsAfterStall}, PropertyCaps},
	"lower rating before a secured cap":      {sequence{Features{HasSecondPath: true}, (*world).runLowerRatingBeforeSecuredCap}, PropertyCaps},
	"scheduled cap after late steps":         {sequence{Features{HasSecondPath: true}, (*world).runCapAfterLateSteps}, PropertyCaps},
	"removal below a renamed circuit":        {sequence{Features{HasSecondPath: true}, (*world).runRemovalBelowRenamedCircuit}, PropertyCaps},
	"arrival during an unanswered write":     {sequence{Features{HasSecondPath: true}, func(w *world) { w.raceUnansweredWrite(0); w.runUntil(w.now + raceDuration) }}, PropertyCaps},
	"step back just after a start":           {sequence{Features{HasSecondPath: true}, (*world).runStepBackAfterStart}, PropertyCaps},
	"prompt takeover after a step back":      {sequence{Features{HasSecondPath: true}, (*world).runPromptTakeoverAfterStepBack}, PropertyCaps},
	"missed jump that is undone":             {sequence{Features{HasSecondPath: true}, (*world).runCorrectionOfMissedJump}, PropertyCaps},
	"lost reading of a silent meter":         {sequence{Features{HasMeters: true}, (*world).runLostReadingOfSilentMeter}, PropertyCaps},
}

func TestRegressions(t *testing.T) {
	t.Parallel()
	for name, r := range regressions {
		t.Run(name, func(t *testing.T) {
			checkSchedules(t, (*scheduleCount+49)/50, Options{Features: r.features, runSequence: r.run, Properties: safetyProperties + "," + string(r.property)})
		})
	}
}

// runZeroSamplesDuringRefusals has a paused station that reports Charging, on a connection on which it accepts no grant for three samples.
// If those counted as unusable, it would lose its trust, and count at its hardware maximum above the cap.
func (w *world) runZeroSamplesDuringRefusals() {
	s := w.stations[0]
	if s.isUncontrolled() {
		return
	}
	w.saveRule(&wire.Rule{Id: "stop", Tier: "safety", Scope: &wire.Scope{Fleet: true}, MaxAmps: new(int32(0))})
	s.setDemand(0)
	w.runUntil(w.now + time.Minute)
	s.setDemand(ocppMaxAmps)
	s.charger.Fault = ocppcharger.RejectsProfiles
	s.cutOff(w.now, w.now+5*time.Second)
	w.forceTakeover() // The store does not have the start of the pause.
	w.runUntil(w.now + 200*time.Second)
	s.charger.Fault = ocppcharger.NoFault
	w.runUntil(w.now + 4*time.Minute)
}

// runGrantsAfterStall has leases that begin after a stall of their owner's clock, and last past the start of a cap. The confirmation
// from before the stall must not date their end.
func (w *world) runGrantsAfterStall() {
	stall := w.drawDuration(5*time.Second, 40*time.Second)
	for _, c := range w.controllers {
		c.freezeClock(w.now + stall)
	}
	w.runUntil(w.now + stall + 15*time.Second)
	end := w.now + 2*raceDuration
	w.drawDevice().cutOff(end)
	w.saveBindingCap("boundary", w.drawBindingAmps(), w.drawDuration(2*time.Second, 15*time.Second))
	w.runUntil(end)
}

// runCutsUnderUndatedReading stops a meter just before a takeover by a new controller under a new store leader, and then cuts
// the chargers off, a preferred one last. A cut may last until the predecessor's step, and no longer (S17).
func (w *world) runCutsUnderUndatedReading() {
	for _, m := range w.meters {
		m.amps = phaseAmps{}
	}
	w.runUntil(w.now + 10*time.Second)
	end := w.now + raceDuration
	drawOne(w.scheduler, w.meters...).stoppedUntil = end
	w.runUntil(w.now + w.drawDuration(0, 2*time.Second))
	w.changeStoreLeader(0)
	w.restartAllControllers()
	w.impairLink(w.now + 2*time.Second)
	w.runUntil(w.now + w.drawDuration(2900*time.Millisecond, 3200*time.Millisecond)) // The reading is stale after 3 s.
	preferred := w.drawDevice()
	for _, d := range w.devices {
		if d != preferred {
			d.cutOff(end)
		}
	}
	w.saveRule(&wire.Rule{Id: "preferred", Tier: "operator", Scope: &wire.Scope{Charger: preferred.slot.id}, Priority: new(int32(1))})
	w.runUntil(w.now + w.drawDuration(0, 2*time.Second))
	preferred.cutOff(end)
	w.runUntil(end)
}

// runTakeoverAfterTwoStoppedMeters stops the other meters just before the first one's reading is stale. The grants move to their
// readings all the same, so a successor must not take a new cap for enforced by the first one (S17).
func (w *world) runTakeoverAfterTwoStoppedMeters() {
	for _, m := range w.meters {
		m.amps = phaseAmps{}
	}
	w.runUntil(w.now + 10*time.Second)
	var shares circuitAmps
	for d, amps := range w.computeShares(nil) {
		shares.add(d.slot.placement, amps)
	}
	start, first := w.now, drawOne(w.scheduler, w.meters...)
	end := start + raceDuration
	first.stoppedUntil = end
	w.runUntil(start + w.drawDuration(4*time.Second, 7*time.Second))
	for _, m := range w.meters {
		m.stoppedUntil = end
	}
	w.runUntil(start + w.drawDuration(8*time.Second, 12*time.Second))
	for _, d := range w.devices {
		d.cutOff(end)
	}
	w.forceTakeover()
	w.saveBindingCap("binding", w.computeMaxBaseLoad()[first.depotIndex][0][0]+slices.Max(shares[first.depotIndex][0][:]), 0)
	w.runUntil(end)
}

// runStepBackAfterStart sets the clock back before the owner has released the steps of a cap. The grants that undo those steps are increases (S18).
func (w *world) runStepBackAfterStart() {
	const notice, stepBack = 10 * time.Second, time.Hour
	amps, start := w.random.Int32N(6), w.now+notice
	end := start + 10*time.Second
	w.saveBindingCap("boundary", amps, notice)
	w.runUntil(start + w.drawLogDuration(time.Millisecond, time.Second))
	losesWrites := w.drawBool(0.5)
	if losesWrites {
		w.store.writeFault = impairment{until: w.now + time.Second, lossProbability: 1}
	}
	w.store.setClockError(-stepBack)
	w.runUntil(w.now + 500*time.Millisecond)
	for _, d := range w.devices {
		d.cutOff(end)
	}
	if losesWrites { // A successor then has the sum ceilings from under the cap, beside steps that have passed again.
		w.store.setClockError(0)
		w.forceTakeover()
	}
	w.saveBindingCap("binding", amps, 0)
	w.runUntil(end)
}

// runPromptTakeoverAfterStepBack is runStepBackAfterStart without lost writes, and with any takeover within 100 ms, before the chargers are cut off.
func (w *world) runPromptTakeoverAfterStepBack() {
	const notice, stepBack = 10 * time.Second, time.Hour
	amps, start := w.random.Int32N(6), w.now+notice
	end := start + 10*time.Second
	w.saveBindingCap("boundary", amps, notice)
	w.runUntil(start + w.drawLogDuration(time.Millisecond, time.Second))
	w.store.setClockError(-stepBack)
	if w.drawBool(0.5) { // A successor then has the sum ceilings from under the cap, beside steps that have passed again.
		w.runUntil(w.now + w.drawLogDuration(time.Millisecond, 100*time.Millisecond))
		w.forceTakeover()
		w.store.setClockError(0)
	} else {
		w.runUntil(w.now + time.Second)
	}
	for _, d := range w.devices {
		d.cutOff(end)
	}
	w.saveBindingCap("binding", amps, 0)
	w.runUntil(end)
}

// runCorrectionOfMissedJump lets steps pass by an error that all clocks share, and then corrects that error. The chargers have taken none of them (S18).
func (w *world) runCorrectionOfMissedJump() {
	const notice = 20 * time.Second
	amps, end := w.random.Int32N(6), w.now+notice
	w.saveBindingCap("boundary", amps, notice)
	w.runUntil(w.now + 3*time.Second)
	for _, d := range w.devices {
		d.cutOff(end)
	}
	w.store.rebootWithWallClocks(notice, notice)
	w.runUntil(w.now + 3*time.Second)
	w.store.setClockError(0)
	drawOne(w.scheduler, func() {}, w.forceTakeover, w.restartAllControllers)()
	w.runUntil(w.now + 2*time.Second)
	w.saveBindingCap("binding", amps, 0)
	w.runUntil(end)
}

// runLostReadingOfSilentMeter loses a reading above the maximum, whose meter is silent after the restore. No limit may move to the readings of the others (S15).
func (w *world) runLostReadingOfSilentMeter() {
	silent := drawOne(w.scheduler, w.meters...)
	for _, m := range w.meters {
		m.amps = phaseAmps{}
	}
	w.runUntil(w.now + 5*time.Second)
	amps := w.site.depots[silent.depotIndex].Circuits[silent.circuitIndex].MaxBaseLoadAmps + 1 + w.random.Int32N(20)
	w.takeBackup()
	silent.amps = phaseAmps{amps, amps, amps}
	w.runUntil(w.now + 15*time.Second)
	silent.amps = phaseAmps{} // The limits may now exceed the shares that the observed maximum leaves.
	w.runUntil(w.now + 5*time.Second)
	silent.stoppedUntil = w.now + time.Hour
	w.restoreIncompleteBackup()
	w.runUntil(w.now + raceDuration)
	var sums circuitAmps
	for _, d := range w.devices {
		sums.add(d.slot.placement, d.commandAmps)
	}
	chargerAmps, ratingAmps := slices.Max(sums[silent.depotIndex][silent.circuitIndex][:]), w.site.depots[silent.depotIndex].Circuits[silent.circuitIndex].RatingAmps
	if chargerAmps > 0 && chargerAmps+amps > ratingAmps {
		w.oracle.reportViolation(PropertyCaps, "chargers with %d A beside a lost maximum of %d A exceed the rating of %d A", chargerAmps, amps, ratingAmps)
	}
}

// runLowerRatingBeforeSecuredCap lowers a rating to a cap that is about to start. That rating may not hold by then, so it replaces no step (S14).
func (w *world) runLowerRatingBeforeSecuredCap() {
	const notice = 15 * time.Second
	amps, end := 12+w.random.Int32N(16), w.now+notice+time.Second
	w.saveBindingCap("boundary", amps, notice)
	w.runUntil(w.now + 5*time.Second)
	departed := w.drawDevice()
	departed.downlink = impairment{until: end, lossProbability: 1}
	departed.setPlugged(false)
	w.editTopology(func(edited *wiring) {
		for _, depot := range edited.depots {
			depot.Circuits[0].RatingAmps = amps
		}
	})
	w.runUntil(w.now + w.drawLogDuration(10*time.Millisecond, time.Second))
	for _, d := range w.devices {
		d.goOffline(end - w.now)
	}
	w.runUntil(end)
}

// runCapAfterLateSteps saves a cap that starts after the steps of silent chargers, but before those that a jump of the store's clock has made late (S18).
func (w *world) runCapAfterLateSteps() {
	const notice, jump = 20 * time.Second, 8 * time.Second
	amps, start := w.random.Int32N(6), w.now+notice
	w.saveBindingCap("earlier", amps, notice)
	w.runUntil(w.now + 3*time.Second)
	for _, d := range w.devices {
		d.goOffline(notice)
	}
	w.store.setClockError(jump)
	w.runUntil(w.now + 2*time.Second)
	w.saveBindingCap("boundary", amps, start-jump+time.Second-w.now)
	w.runUntil(start)
}

// runRemovalBelowRenamedCircuit removes a silent charger in the edit that renames its circuit. It counts on the new id, also after a further edit (S13).
func (w *world) runRemovalBelowRenamedCircuit() {
	d, end := w.drawDevice(), w.now+10*time.Second
	depotIndex, circuitIndex := d.slot.placement.depotIndex, slices.Index(circuitIDs[:], d.slot.lastConfig.Circuit)
	d.goOffline(end - w.now)
	w.editTopology(func(edited *wiring) {
		edited.deleteCharger(d.slot.id)
		edited.ids[depotIndex].circuits[circuitIndex] = "renamed"
	})
	w.editTopology(func(edited *wiring) { edited.depots[depotIndex].Labels = map[string]string{"edit": "further"} })
	w.saveRule(&wire.Rule{Id: "stop", Tier: "safety", Scope: &wire.Scope{Depot: depotIDs[depotIndex], Circuit: "renamed"}, MaxAmps: new(int32(0))})
	w.runUntil(end)
}
