package simulation

import (
	"testing"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// evidenceSequences are races in which status or the cap history could say enforced without evidence.
var evidenceSequences = map[string]sequence{
	"cut during a slow commit":     {Features{HasSecondPath: true}, (*world).runCutDuringSlowCommit},
	"silence after a first sample": {Features{HasOverdraw: true}, (*world).runSilenceAfterFirstSample},
}

func TestEvidenceSequences(t *testing.T) {
	t.Parallel()
	for name, s := range evidenceSequences {
		t.Run(name, func(t *testing.T) {
			run := func(w *world) {
				s.run(w)
				w.oracle.checkHistory()
			}
			options := Options{Features: s.features, runSequence: run, Properties: safetyProperties + "," + string(PropertyHistory) + "," + string(PropertyStatus)}
			checkSchedules(t, (*scheduleCount+4)/5, options)
		})
	}
}

// plugOnlyDevice returns a device that then holds a limit above 0 A, or nil.
func (w *world) plugOnlyDevice() *device {
	target := w.drawDevice()
	for _, d := range w.devices {
		d.setPlugged(d == target)
	}
	if w.runUntil(w.now + 20*time.Second); target.commandAmps == 0 {
		return nil
	}
	return target
}

func (w *world) saveChargerStop(d *device) *wire.Rule {
	rule := &wire.Rule{Id: "stop", Tier: "safety", Scope: &wire.Scope{Charger: d.slot.id}, MaxAmps: new(int32(0))}
	w.saveRule(rule)
	return rule
}

// runCutDuringSlowCommit lets a vehicle leave between the date and the commit of a cap. The owner may fail before it has that cap.
func (w *world) runCutDuringSlowCommit() {
	d := w.plugOnlyDevice()
	if d == nil {
		return
	}
	exceeded := &excess{depotID: d.slot.depotID, start: w.now, amps: d.commandAmps}
	w.store.slowEntryMicros = w.store.readWallClock()
	w.runUntil(w.now + w.drawDuration(50*time.Millisecond, 500*time.Millisecond))
	exceeded.end, exceeded.amps = w.now, min(exceeded.amps, d.commandAmps)
	d.setPlugged(false)
	w.runUntil(w.now + w.drawLogDuration(50*time.Millisecond, 2*time.Second))
	if w.drawBool(0.5) {
		d.slot.owner.stop()
		defer w.startController(d.slot.owner.getIndex())
	}
	exceeded.rule, w.store.slowEntryMicros = w.saveChargerStop(d), 0
	if exceeded.amps > 0 {
		w.oracle.excesses = append(w.oracle.excesses, exceeded)
	}
	w.runUntil(w.now + 10*time.Second)
}

// runSilenceAfterFirstSample cuts a charger off after one sample above its limit of 0 A, which is too soon after its cut to prove an overdraw.
func (w *world) runSilenceAfterFirstSample() {
	d := w.plugOnlyDevice()
	if d == nil {
		return
	}
	rule, end := w.saveChargerStop(d), w.now+2*time.Minute
	for d.getDrawAmps() > 0 && w.now < end {
		w.runUntil(w.now + pollPeriod/10)
	}
	w.runUntil(w.now + 4*time.Second)
	d.startOverdraw(end)
	for startedAt := w.now; d.observation.overdrawShownAt < startedAt && w.now < end; {
		w.runUntil(w.now + pollPeriod/10)
	}
	exceeded := &excess{rule: rule, depotID: d.slot.depotID, start: w.now, end: end, amps: 1}
	w.oracle.excesses = append(w.oracle.excesses, exceeded)
	d.cutOff(end)
	w.schedule(w.now+w.drawDuration(5*time.Second, time.Minute), nil, w.forceTakeover)
	for ; w.now < end; w.runUntil(min(w.now+pollPeriod, end)) {
		for _, c := range w.controllers {
			if depot := c.findDepot(d.slot.depotID); depot != nil && depot.reconciler.Snapshot(c.readClock()).GetEnforcement(rule).Enforced {
				w.oracle.reportViolation(PropertyCaps, "%v reports 0 A as enforced, although the latest sample of %v is %d A", c, d, d.slot.maxAmps)
				return
			}
		}
	}
}
