package simulation

import (
	"time"
)

// sequence is a race that has a test of its own, so that adding one changes no other seed's schedule.
type sequence struct {
	features Features
	run      func(*world)
}

var sequences = map[string]sequence{
	"clock step back beside a stopped meter": {Features{HasMeters: true}, (*world).runStepBackBesideStoppedMeter},
	"cap after a missed jump":                {Features{HasSecondPath: true}, (*world).runCapAfterMissedJump},
	"total across a missed jump":             {Features{HasTotals: true}, (*world).runTotalAcrossMissedJump},
}

// runStepBackBesideStoppedMeter makes the state's clock stand still, so that a successor finds equal times in old and new readings (S17).
func (w *world) runStepBackBesideStoppedMeter() {
	end := w.now + 50*time.Second
	drawOne(w.scheduler, w.meters...).stoppedUntil = end
	w.runUntil(w.now + w.drawDuration(0, 4*time.Second))
	w.store.setClockError(-w.drawDuration(2*time.Second, 50*time.Second))
	w.runUntil(w.now + w.drawDuration(100*time.Millisecond, 6*time.Second))
	w.schedule(w.now+w.drawLogDuration(time.Millisecond, 4*time.Second), nil, func() { w.drawDevice().cutOff(end) })
	w.runUntil(w.now + w.drawDuration(0, time.Second))
	w.forceTakeover()
	w.runUntil(end)
}

// jumpDuringTakeover moves the store's clock past a start for which cut-off chargers have steps. It returns a time after those steps.
func (w *world) jumpDuringTakeover() (end time.Duration) {
	notice := w.drawDuration(15*time.Second, 40*time.Second)
	end = w.now + notice + 10*time.Second
	w.scheduleFleetCap("boundary", w.random.Int32N(30), notice)
	w.runUntil(w.now + w.drawDuration(3*time.Second, 4*time.Second))
	for _, d := range w.devices {
		if w.drawBool(0.5) {
			d.cutOff(end)
		}
	}
	w.forceTakeover()
	w.store.setClockError(notice)
	w.runUntil(w.now + w.drawDuration(100*time.Millisecond, 3*time.Second))
	return end
}

func (w *world) runCapAfterMissedJump() {
	end := w.jumpDuringTakeover()
	w.saveBindingCap("binding", w.drawBindingAmps(), 0)
	w.runUntil(end)
}

// runTotalAcrossMissedJump lets vehicles leave after the jump, so that the store moves current between the depots (S16).
func (w *world) runTotalAcrossMissedJump() {
	w.changeTotal()
	w.runUntil(w.now + w.drawDuration(5*time.Second, 8*time.Second))
	end := w.jumpDuringTakeover()
	for _, d := range w.devices {
		if w.drawBool(0.3) {
			d.setPlugged(false)
		}
	}
	w.runUntil(end)
}
