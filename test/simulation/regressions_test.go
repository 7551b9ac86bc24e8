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
	"grants after a stall before a start":    {sequence{Features{HasSecondPath: true}, (*world).runGrantsAfterStall}, PropertyCaps},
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
