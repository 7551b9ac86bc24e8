package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
)

// sequence is a race that has a test of its own, so that adding one changes no other seed's schedule.
type sequence struct {
	features Features
	run      func(*world)
}

var sequences = map[string]sequence{
	"clock step back beside a stopped meter":      {Features{HasMeters: true}, (*world).runStepBackBesideStoppedMeter},
	"takeovers after a short clock step back":     {Features{HasMeters: true}, (*world).runTakeoversAfterShortStepBack},
	"reset of a reading before a takeover":        {Features{HasMeters: true}, (*world).runResetBeforeTakeover},
	"restore of a backup without readings":        {Features{HasMeters: true}, (*world).runRestoreWithoutReadings},
	"scheduled cap across a jump":                 {Features{HasSecondPath: true}, (*world).runJumpDuringTakeover},
	"scheduled cap across a jump and restarts":    {Features{HasSecondPath: true}, (*world).runJumpDuringRestarts},
	"scheduled total across a jump and restarts":  {Features{HasTotals: true}, (*world).runJumpDuringRestarts},
	"short step back beside a frozen clock":       {Features{HasMeters: true}, (*world).runShortStepBackBesideFrozenClock},
	"start of a cap in a dispute":                 {Features{HasSecondPath: true}, (*world).runStartInDispute},
	"end of a cap in a dispute":                   {Features{HasSecondPath: true}, (*world).runEndInDispute},
	"dispute before a secured cap":                {Features{HasSecondPath: true}, (*world).runDisputeBeforeSecuredStart},
	"dispute before a secured total":              {Features{HasTotals: true}, (*world).runDisputeBeforeSecuredStart},
	"takeover after a stall of the store's clock": {Features{HasMeters: true}, (*world).runTakeoversAfterStoreStall},
	"start behind a frozen clock":                 {Features{HasMeters: true}, (*world).runStartBehindFrozenClock},
	"outvoted source of time":                     {Features{HasSecondPath: true}, (*world).runOutvotedSource},
	"untrusted clock beside neighbours":           {Features{HasOCPP: true}, (*world).runUntrustedClockBesideNeighbours},
	"return of a retired device after a restore":  {Features{HasEdits: true}, (*world).runReturnOfRetiredDevice},
	"wrong clocks of a minority":                  {Features{HasSecondPath: true}, (*world).runWrongMinority},
	"cap after a missed jump":                     {Features{HasSecondPath: true}, (*world).runCapAfterMissedJump},
	"total across a missed jump":                  {Features{HasTotals: true}, (*world).runTotalAcrossMissedJump},
	"earlier start of a total":                    {Features{HasTotals: true}, (*world).runEarlierStartOfTotal},
	"restore that loses a secured cap":            {Features{HasSecondPath: true}, (*world).runLostScheduledCap},
	"restore before a secured cap":                {Features{HasSecondPath: true}, (*world).runRestoreBeforeSecuredCap},
	"restore with an outdated witness":            {Features{HasSecondPath: true}, func(w *world) { w.runOutdatedWitness(false) }},
	"restore that loses a removed charger":        {Features{HasEdits: true}, func(w *world) { w.runForgottenCharger(true) }},
	"second replacement after a restore":          {Features{HasEdits: true}, func(w *world) { w.runSecondReplacement(true) }},
	"move from a held depot to a released one":    {Features{HasEdits: true}, (*world).runMoveToReleasedDepot},
	"addition to a depot held for another":        {Features{HasTotals: true}, (*world).runAdditionToVerifiedDepot},
	"restore that loses an increase":              {Features{HasEdits: true}, func(w *world) { w.runLostIncrease(false) }},
	"restore that loses a higher fallback":        {Features{HasEdits: true}, func(w *world) { w.runLostFallback(false) }},
	"restore that loses an offline limit":         {Features{HasEdits: true}, func(w *world) { w.runLostFallback(true) }},
	"restore that loses a higher maximum":         {Features{HasEdits: true}, func(w *world) { w.runLostIncrease(true) }},
	"restore that loses a move and a removal":     {Features{HasEdits: true}, (*world).runLostMoveAndRemoval},
	"restore from before a derating":              {Features{HasMeters: true}, (*world).runRestoreBeforeDerating},
	"lost cut beside a stale reading":             {Features{HasMeters: true}, (*world).runLostCutBesideStaleReading},
	"clock step beside a paused owner":            {Features{HasMeters: true}, (*world).runClockStepBesidePausedOwner},
	"clock step beside a frozen clock":            {Features{HasMeters: true}, (*world).runClockStepBesideFrozenClock},
	"renamed depot under a total":                 {Features{HasMeters: true, HasTotals: true}, (*world).runRenameUnderTotal},
	"reconnect with a wrong clock":                {Features{HasOCPP: true}, (*world).runReconnectWithWrongClock},
	"planned stations that have connected":        {Features{HasOCPP: true}, (*world).runOutdatedPlanning},
	"failed write after a setup":                  {Features{HasOCPP: true}, (*world).runFailedWriteAfterSetup},
	"failed writes around a restore":              {Features{HasOCPP: true}, (*world).runFailedWritesAroundRestore},
	"dead connections at a restore":               {Features{HasOCPP: true}, (*world).runDeadConnectionsAtRestore},
	"second restore after a temporary guard":      {Features{HasOCPP: true}, (*world).runRestoreAfterTemporaryGuard},
	"start of a vehicle before a long outage":     {Features{HasSecondPath: true}, (*world).runStartBeforeLongOutage},
	"outage after a corrected clock":              {Features{HasOCPP: true}, (*world).runOutageAfterClockCorrection},
	"correction after an unstored cut":            {Features{HasOCPP: true}, (*world).runCorrectionAfterUnstoredCut},
	"jump that only a successor has seen":         {Features{HasSecondPath: true}, (*world).runJumpSeenBySuccessor},
	"meter that includes the chargers":            {Features{HasMeters: true, HasOverdraw: true}, (*world).runGridMeter},
	"move at the start of an overdraw":            {Features{HasOverdraw: true}, (*world).runMoveAtOverdraw},
}

// runStepBackBesideStoppedMeter lets a successor find a later date in an old reading than in a new one (S17).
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

// runTakeoversAfterShortStepBack has takeovers after a stopped meter's reading has ended, but before it has by the store's clock (S17).
func (w *world) runTakeoversAfterShortStepBack() {
	start := w.now
	end := start + 35*time.Second
	drawOne(w.scheduler, w.meters...).stoppedUntil = end
	w.runUntil(start + w.drawDuration(0, 6*time.Second))
	stepBack := w.drawDuration(200*time.Millisecond, 12*time.Second)
	w.store.setClockError(-stepBack)
	at := start + w.drawDuration(6*time.Second, 8*time.Second+stepBack)
	w.schedule(max(at-w.drawLogDuration(time.Millisecond, 4*time.Second), w.now), nil, func() { w.drawDevice().cutOff(end) })
	if w.drawBool(0.5) {
		w.schedule(max(at-w.drawDuration(time.Second, 8*time.Second), w.now), nil, w.forceTakeover)
	}
	w.runUntil(at)
	w.forceTakeover()
	w.runUntil(end)
}

// runResetBeforeTakeover also lets a step of the store's clock allow the reset while limits still rest on the reading (S17).
func (w *world) runResetBeforeTakeover() {
	end, m := w.now+35*time.Second, drawOne(w.scheduler, w.meters...)
	m.stoppedUntil = end
	if w.drawBool(0.3) {
		w.runUntil(w.now + w.drawDuration(9*time.Second, 11*time.Second))
	} else {
		w.runUntil(w.now + w.drawDuration(0, 4*time.Second))
		w.store.setClockError(drawOne(w.scheduler, w.drawDuration(5*time.Second, 100*time.Second), -w.drawDuration(65*time.Second, 200*time.Second)))
		w.runUntil(w.now + w.drawLogDuration(time.Millisecond, 2*time.Second))
	}
	for range 2 {
		w.schedule(w.now+w.drawLogDuration(time.Millisecond, 4*time.Second), nil, func() { w.drawDevice().cutOff(end) })
	}
	w.resetMeter(m)
	w.runUntil(w.now + w.drawLogDuration(time.Millisecond, time.Second))
	w.forceTakeover()
	w.runUntil(end)
}

// runRestoreWithoutReadings restores a backup that has no sign of the readings on which the limits rest (S17).
func (w *world) runRestoreWithoutReadings() {
	for _, m := range w.meters {
		m.stoppedUntil = w.now + 80*time.Second // The owner deletes a reading after a minute.
	}
	w.runUntil(w.now + 75*time.Second)
	w.takeBackup()
	w.runUntil(w.now + w.drawDuration(10*time.Second, 15*time.Second))
	end := w.now + 45*time.Second
	for _, m := range w.meters {
		m.stoppedUntil = drawOne(w.scheduler, 0, end)
	}
	w.runUntil(w.now + w.drawDuration(0, 9*time.Second))
	w.restoreBackup()
	for range 2 {
		w.schedule(w.now+w.drawLogDuration(time.Millisecond, 10*time.Second), nil, func() { w.drawDevice().cutOff(end) })
	}
	for _, event := range []func(){w.store.confirmRestore, w.forceTakeover} {
		if w.drawBool(0.5) {
			w.runUntil(w.now + w.drawDuration(0, 5*time.Second))
			event()
		}
	}
	w.runUntil(end)
}

// jumpDuringTakeover moves the store's clock past a start for which cut-off chargers have steps. It returns a time after those steps.
func (w *world) jumpDuringTakeover(jump func(size time.Duration)) (end time.Duration) {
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
	jump(notice)
	w.runUntil(w.now + w.drawDuration(100*time.Millisecond, 3*time.Second))
	return end
}

// missJump is jumpDuringTakeover for an error that all clocks share after a reboot of all stores. Only scheduled caps may then break.
func (w *world) missJump() (end time.Duration) {
	return w.jumpDuringTakeover(func(size time.Duration) { w.store.rebootWithWallClocks(size, size) })
}

func (w *world) runJumpDuringTakeover() {
	w.runUntil(w.jumpDuringTakeover(w.store.setClockError))
}

// runJumpDuringRestarts leaves no process that has read the clock before the jump.
func (w *world) runJumpDuringRestarts() {
	const notice = 25 * time.Second
	end := w.now + notice
	w.saveBindingCap("boundary", w.drawBindingAmps(), notice)
	w.runUntil(w.now + 4*time.Second)
	w.drawDevice().cutOff(end)
	for _, c := range w.controllers {
		c.stop()
		w.startController(c.getIndex())
	}
	w.store.changeLeader()
	w.store.setClockError(notice)
	w.runUntil(end)
}

func (w *world) runShortStepBackBesideFrozenClock() {
	w.stopAllMeters()
	w.runUntil(w.now + 2*time.Second)
	for _, c := range w.controllers {
		c.freezeClock(w.now + 3*time.Second)
	}
	w.store.setClockError(-drawOne(w.scheduler, time.Second, w.drawLogDuration(100*time.Millisecond, 4*time.Second)))
	w.runUntil(w.now + 2*maxReadingAge)
}

func (w *world) runCapAfterMissedJump() {
	end := w.missJump()
	w.saveBindingCap("binding", w.drawBindingAmps(), 0)
	w.runUntil(end)
}

// runTotalAcrossMissedJump lets vehicles leave after the jump, so that the store moves current between the depots (S16).
func (w *world) runTotalAcrossMissedJump() {
	w.changeTotal()
	w.runUntil(w.now + w.drawDuration(5*time.Second, 8*time.Second))
	end := w.missJump()
	for _, d := range w.devices {
		if w.drawBool(0.3) {
			d.setPlugged(false)
		}
	}
	w.runUntil(end)
}

// runEarlierStartOfTotal brings a total's start forward while a report on its former start is on its way (S16).
func (w *world) runEarlierStartOfTotal() {
	amps := w.random.Int32N(20)
	saveTotal := func(notice time.Duration) {
		start := w.store.readWallClock() + notice.Microseconds()
		w.saveRule(&wire.Rule{Id: "total.fleet", Tier: "utility", Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: &amps, StartUnixMicros: &start})
	}
	saveTotal(time.Hour)
	w.runUntil(w.now + w.drawDuration(2*time.Second, 5*time.Second))
	end := w.now + 15*time.Second
	w.drawDevice().cutOff(end)
	for _, d := range w.devices {
		d.setPlugged(w.drawBool(0.5))
	}
	w.runUntil(w.now + w.drawLogDuration(time.Millisecond, 3*time.Second))
	saveTotal(w.drawDuration(time.Second, 10*time.Second))
	w.runUntil(end)
}

// runRestoreBeforeDerating stops the meters while the backup's rating leaves room for higher worst-case shares (S15).
func (w *world) runRestoreBeforeDerating() {
	w.takeBackup()
	taken := w.backup
	w.editTopology(func(edited *wiring) { edited.depots[0].Circuits[0].RatingAmps -= 1 + w.random.Int32N(20) })
	w.backup = taken
	w.runUntil(w.now + w.drawDuration(5*time.Second, 15*time.Second))
	if slices.ContainsFunc(w.oracle.caps, func(c *capacity) bool { return c.enforcedAmps != c.savedAmps }) {
		return // The restored owner's report would be on the backup's rating.
	}
	end := w.now + raceDuration
	for _, m := range w.meters {
		m.stoppedUntil = end
	}
	w.restoreBackup()
	w.runUntil(end)
}

// runLostCutBesideStaleReading stops one of several meters, and gives a charger the targets of neighbours that keep
// their worst-case shares. Its limit must end with the stale reading, although the other meters renew theirs (S17).
func (w *world) runLostCutBesideStaleReading() {
	start, preferred := w.now, w.drawDevice()
	end := start + 2*maxReadingAge
	drawOne(w.scheduler, w.meters...).stoppedUntil = end
	w.runUntil(start + w.drawDuration(minStaleAge-2*time.Second, minStaleAge+time.Second))
	for _, d := range w.devices {
		if d != preferred {
			d.cutOff(end)
		}
	}
	w.saveRule(&wire.Rule{Id: "preferred", Tier: "operator", Scope: &wire.Scope{Charger: preferred.slot.id}, Priority: new(int32(1))})
	w.runUntil(end)
}

// runReconnectWithWrongClock has a gateway correct the clock of an OCPP charger that holds a step for a scheduled cap.
func (w *world) runReconnectWithWrongClock() {
	notice := w.drawDuration(50*time.Second, 70*time.Second)
	end := w.now + notice + 5*time.Second
	w.scheduleFleetCap("boundary", w.random.Int32N(10), notice)
	w.runUntil(w.now + w.drawDuration(time.Second, 10*time.Second))
	s, offset := w.drawStation(), w.drawDuration(-200*time.Second, 200*time.Second)
	w.logf(s, "steps its clock by %v", offset)
	s.charger.StepClock(offset)
	s.step()
	s.cutOff(w.now, w.now+w.drawDuration(0, time.Second))
	w.runUntil(end)
}

// runOutageAfterClockCorrection cuts each station off soon after a Heartbeat may have set its clock back by the CSMS's error (O4).
func (w *world) runOutageAfterClockCorrection() {
	for _, s := range w.stations {
		s.setDemand(ocppMaxAmps)
	}
	w.runUntil(w.now + maxLease)
	end := w.now + 4*maxLease
	for _, s := range w.stations {
		s.charger.StepClock(time.Minute)
		s.step()
		s.cutOff(w.now+w.drawDuration(5*time.Second, 25*time.Second), end)
	}
	w.runUntil(end)
}

func (w *world) runClockStepBesidePausedOwner() {
	w.stepClockBeside(w.pauseController)
}

func (w *world) runClockStepBesideFrozenClock() {
	w.stepClockBeside(w.freezeControllerClock)
}

// stepClockBeside combines a fault of a controller, a step of the store's clock and a stopped meter, in any order (S17).
func (w *world) stepClockBeside(injectFault func(until time.Duration)) {
	end := w.now + 40*time.Second
	for _, event := range []func(){
		func() { injectFault(w.now + w.drawLogDuration(100*time.Millisecond, 20*time.Second)) },
		func() {
			w.store.setClockError(drawOne[time.Duration](w.scheduler, -1, 1) * w.drawLogDuration(100*time.Millisecond, 5*time.Minute))
		},
		func() { w.stopMeter(end) },
		func() { w.drawDevice().cutOff(end) },
		drawOne(w.scheduler, func() {}, w.forceTakeover),
	} {
		w.schedule(w.now+w.drawDuration(0, 12*time.Second), nil, event)
	}
	w.runUntil(end)
}

// runRenameUnderTotal loses the first reports of a renamed depot, so that only the store's estimate has its high reading (S16).
func (w *world) runRenameUnderTotal() {
	m, target := w.meters[0], w.devices[0].slot
	highAmps := w.computeMaxBaseLoad()[m.depotIndex][0][0] + 10
	m.amps = phaseAmps{highAmps, highAmps, highAmps}
	w.sendReading(m)
	w.stopAllMeters()
	w.oracle.withdrawAllReports()
	w.runUntil(w.now + 2*maxReadingAge)
	baseLoad := w.computeWorstCaseBaseLoad()
	w.saveBindingCap("binding", getRootLoad(0, &noBaseLoad, baseLoad)+getRootLoad(1, &noBaseLoad, baseLoad)+w.random.Int32N(12), 0)
	w.runUntil(w.now + 5*time.Second)
	w.store.writeFault = impairment{until: w.now + 15*time.Second, lossProbability: 0.6}
	w.keepsHighReadings = true
	w.renameDepot(target)
	w.runUntil(w.store.writeFault.until)
}

func (w *world) stopAllMeters() {
	for _, m := range w.meters {
		m.stoppedUntil = w.now + time.Hour
	}
}

// runFailedWriteAfterSetup deletes each lease under an enforced cap (O6). Most setups are followed by a repair or
// a check of the guard. One after a restore, of a charger that has no guard and has not just booted, is not.
func (w *world) runFailedWriteAfterSetup() {
	removal := codec.Frame{Type: codec.TypeCall, ID: "installer", Action: "ClearChargingProfile", Payload: fmt.Appendf(nil, `{"id":%d,"chargingProfileId":%[1]d}`, profile.GuardID)}
	for _, s := range w.stations {
		for _, trust := range []string{string(topology.TrustUncontrolled), s.getConfig().Ocpp.Trust} {
			w.editConfig(s.slot, func(config *wire.Charger) { config.Ocpp.Trust = trust })
		}
		if !s.slot.record.GetIsConfigured() { // The store may have refused the first edit.
			checkError(s.charger.HandleMessage(w.getTimeOfDay(), removal.Encode()))
		}
		s.disconnect(0)
		s.step()
	}
	w.takeBackup()
	w.restoreBackup()
	w.store.confirmRestore()
	w.saveBindingCap("binding", ocppMaxAmps+w.random.Int32N(ocppMaxAmps), 0)
	w.runUntil(w.now + w.drawDuration(10*time.Second, 20*time.Second))
	for _, s := range w.stations {
		if s.slot.record.GetIsConfigured() {
			s.charger.Fault = ocppcharger.FailsWrites
		}
	}
	w.runUntil(w.now + maxLease/2)
}

// runFailedWritesAroundRestore deletes each lease under an enforced cap, and restores a backup from before that.
// The next connection must not write the guard, which is then the only profile (O6).
func (w *world) runFailedWritesAroundRestore() {
	w.saveBindingCap("binding", ocppMaxAmps/2+w.random.Int32N(ocppMaxAmps), 0)
	w.runUntil(w.now + w.drawDuration(10*time.Second, 20*time.Second))
	w.takeBackup()
	for _, s := range w.stations {
		if s.slot.record.GetIsConfigured() {
			s.charger.Fault = ocppcharger.FailsWrites
		}
	}
	w.runUntil(w.now + maxLease/2)
	w.restoreIncompleteBackup()
	for _, s := range w.stations {
		s.disconnect(0)
		s.step()
	}
	w.runUntil(w.now + maxLease/2)
}

// runDeadConnectionsAtRestore leaves a connection at its gateway, and has a later one lose the guard after the backup.
// The restored owner gets the first one's handover, which shows no such loss (O6).
func (w *world) runDeadConnectionsAtRestore() {
	w.saveBindingCap("binding", 0, 0)
	w.runUntil(w.now + w.drawDuration(10*time.Second, 20*time.Second))
	w.takeBackup()
	for _, s := range w.stations {
		if !s.slot.record.GetIsConfigured() {
			continue
		}
		s.connection = nil // Its gateway does not learn of this.
		s.charger.Disconnect()
		for range 2 { // Unless a reading has followed the first boot, the guard is written directly after the next lease.
			s.reboot(0)
			w.runUntil(w.now + w.drawLogDuration(time.Millisecond, time.Second))
		}
		sequence := s.charger.GetState().Sequence
		for deadline := w.now + 5*time.Second; w.now < deadline && s.charger.GetState().Sequence == sequence; {
			w.runUntil(w.now + time.Millisecond)
		}
		s.charger.Fault = ocppcharger.FailsWrites
	}
	w.runUntil(w.now + 2*time.Second)
	for _, s := range w.stations {
		s.disconnect(2 * time.Second)
		s.step()
	}
	w.runUntil(w.now + 100*time.Millisecond)
	w.restoreIncompleteBackup()
	w.runUntil(w.now + maxLease/2)
}

// runRestoreAfterTemporaryGuard interrupts the setups that follow an incomplete restore with a complete one, which needs no setup.
// The stations must not keep their temporary guards (P4).
func (w *world) runRestoreAfterTemporaryGuard() {
	w.saveBindingCap("binding", 0, 0)
	w.runUntil(w.now + 15*time.Second)
	w.takeBackup()
	w.restoreIncompleteBackup()
	for _, s := range w.stations {
		s.disconnect(0)
		s.step()
	}
	w.runUntil(w.now + w.drawDuration(500*time.Millisecond, 3*time.Second))
	w.restoreBackup()
	for _, s := range w.stations {
		if w.random.IntN(2) == 0 {
			s.disconnect(0)
			s.step()
		}
	}
	w.runUntil(w.now + 5*time.Second)
	w.saveBindingCap("binding", 1000, 0)
	w.endFaults()
	w.checkConvergence(w.getConvergenceTimeout(), 0)
}

// runStartBeforeLongOutage loses the grant that would start a vehicle, and has the owner's clock miss its expiry.
// The charger discards that grant after the outage, so the owner must replace it (P8).
func (w *world) runStartBeforeLongOutage() {
	w.runUntil(w.now + 15*time.Second)
	end, d := w.now+90*time.Second, w.drawDevice()
	if d.getFallbackAmps() > 0 {
		return
	}
	w.saveBindingCap("boundary", 8, w.drawDuration(45*time.Second, 60*time.Second))
	w.runUntil(w.now + 200*time.Millisecond)
	if d.slot.owner == nil {
		return
	}
	d.slot.owner.freezeClock(end)
	w.runUntil(w.now + time.Second)
	d.setPlugged(false)
	w.runUntil(w.now + w.drawLogDuration(time.Millisecond, 300*time.Millisecond))
	d.setPlugged(true)
	w.runUntil(w.now + w.drawLogDuration(time.Millisecond, 100*time.Millisecond))
	d.goOffline(end - w.now)
	w.runUntil(end + 2*maxLease)
}

// runCorrectionAfterUnstoredCut moves a station, and doubles what its profile allows, before the owner has written
// the ceiling for a cut. The draining slot keeps its model, and a ceiling at the hardware maximum cannot rise (S13).
func (w *world) runCorrectionAfterUnstoredCut() {
	s, end := w.drawStation(), w.now+5*time.Second
	w.HasEdits = true // The oracle then ignores reports by an owner that cannot know of the correction.
	w.saveRule(&wire.Rule{Id: "binding", Tier: "utility", Scope: &wire.Scope{Charger: s.slot.id}, MaxAmps: new(ocppMaxAmps / 2)})
	w.runUntil(w.now + w.drawDuration(w.maxRoundTrip/2, w.maxRoundTrip))
	s.cutOff(w.now, end)
	w.editWithConnectors(s.slot, w.drawOtherCircuit)
	w.runUntil(end)
}

// runJumpSeenBySuccessor has a jump that ends before a scheduled start. The owner stops
// soon after, and its successor must count the jump whatever that one has stored (S14).
func (w *world) runJumpSeenBySuccessor() {
	const notice = 25 * time.Second
	end, restarted := w.now+notice+5*time.Second, w.drawController()
	w.saveBindingCap("boundary", w.drawBindingAmps(), notice)
	w.runUntil(w.now + 4*time.Second)
	w.drawDevice().cutOff(end)
	w.forceTakeover()
	w.store.changeLeader()
	w.store.setClockError(w.drawDuration(5*time.Second, 10*time.Second))
	w.runUntil(w.now + w.drawDuration(1500*time.Millisecond, 3*time.Second))
	restarted.stop()
	w.store.commitCommand(wire.ControllerCommand_ACTION_EXPIRE, restarted.getID())
	w.runUntil(end)
}

// runMoveAtOverdraw moves a charger whose first sample of an overdraw comes with its acknowledgement of 0 A (S13).
func (w *world) runMoveAtOverdraw() {
	target := w.drawDevice()
	w.HasEdits = true // The oracle then counts what a draining charger really draws.
	for _, d := range w.devices {
		d.setPlugged(d == target)
	}
	w.runUntil(w.now + 5*time.Second)
	w.startLastingOverdraw(target.slot)
	w.moveChargerToOtherDepot(target.slot)
	w.saveBindingCap("binding", w.random.Int32N(16), 0)
	w.runUntil(w.now + 20*time.Second)
}
