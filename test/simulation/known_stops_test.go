package simulation

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
)

// knownStops has a sequence for each cause of a needless stop that a sweep has found.
var knownStops = map[string]knownFault{
	"setup of OCPP chargers after a restore":       {Features{HasOCPP: true}, (*world).runRestoreThatKeepsProfiles, PropertyNoStop, "before the confirmation"},
	"leases after a restore without a witness":     {Features{HasSecondPath: true}, (*world).runRestoreWithoutWitness, PropertyNoStop, "has expired"},
	"silent charger at its ceiling under a cap":    {Features{HasSecondPath: true}, (*world).runSilentChargerAtCeiling, PropertyNoStop, "the story leaves room"},
	"silent charger at its ceiling under a total":  {Features{HasTotals: true}, (*world).runSilentChargerAtCeiling, PropertyNoStop, "the story leaves room"},
	"slow charger that discards its renewals":      {Features{HasSecondPath: true}, (*world).runArrivalAtSlowCharger, PropertyNoStop, "has expired"},
	"slow charger whose step rises late":           {Features{HasSecondPath: true}, (*world).runDepartureBesideSlowCharger, PropertyNoStop, "stops its vehicle"},
	"frozen clock beside a silent charger":         {Features{HasTotals: true}, (*world).runFrozenClockBesideSilentCharger, PropertyNoStop, "an ended lease"},
	"lowered maximum of an overdrawing charger":    {Features{HasOverdraw: true}, (*world).runLowerMaximumOfOverdrawingCharger, PropertyNoStop, "has been paused"},
	"OCPP session that ends on a later connection": {Features{HasOCPP: true}, (*world).runSessionEndOnLaterConnection, PropertyConvergence, "is not resumed"},
}

// plugOneDepot leaves vehicles only in the depot with depotIndex.
func (w *world) plugOneDepot(depotIndex int) {
	for _, d := range w.devices {
		d.setPlugged(d.slot.placement.depotIndex == depotIndex)
	}
}

func (d *device) setApplyDelay(delay time.Duration) {
	d.applyDelay = delay
	d.logic.SetApplyDelay(delay)
}

// runStepOfLostCap leaves the chargers steps to 0 A, which may be all that is left of a cap (S15).
func (w *world) runStepOfLostCap() {
	w.takeBackup()
	w.saveBindingCap("boundary", 0, 25*time.Second)
	w.runUntil(w.now + 5*time.Second)
	w.restoreBackup()
	w.runUntil(w.now + raceDuration)
}

// runRestoreWithoutWitness withdraws the exemption of mayHaveLackedCapsSince. The restore loses no cap, but nothing can prove that (S15).
func (w *world) runRestoreWithoutWitness() {
	w.restartAllControllers()
	w.runRestoreThatKeepsLeases()
}

// runTakeoverJustAfterRestore ends an owner whose first grants have a step to 0 A, because the neighbours' steps were still
// unknown. Its successor cannot tell that step from one of a lost cap (S15).
func (w *world) runTakeoverJustAfterRestore() {
	w.saveBindingCap("boundary", 26, 30*time.Second)
	w.runUntil(w.now + 5*time.Second)
	w.takeBackup()
	w.restoreBackup()
	w.runUntil(w.now + w.drawDuration(0, 4*w.maxRoundTrip))
	w.forceTakeover()
	w.runUntil(w.now + raceDuration)
}

// runDemandMoveBeforeConfirmation frees the current of a scheduled total, for which no step may rise (S15).
func (w *world) runDemandMoveBeforeConfirmation() {
	w.saveBindingCap("boundary", 14, 30*time.Second)
	w.runUntil(w.now + 5*time.Second)
	w.takeBackup()
	w.restoreBackup()
	w.runUntil(w.now + time.Second)
	w.plugOneDepot(0)
	w.runUntil(w.now + raceDuration)
}

// runDepartureBesideSlowCharger frees current for a step that rises only once the neighbour's is confirmed lower (S14).
func (w *world) runDepartureBesideSlowCharger() {
	const notice = 70 * time.Second
	end := w.now + notice + 5*time.Second
	for _, d := range w.devices {
		d.setApplyDelay(10 * time.Second)
	}
	w.saveBindingCap("boundary", 13, notice)
	w.runUntil(w.now + notice - w.drawDuration(12*time.Second, 25*time.Second))
	w.drawDevice().setPlugged(false)
	w.runUntil(end)
}

// runLowerMaximumOfOverdrawingCharger has it count at its former max_amps, although it draws less.
func (w *world) runLowerMaximumOfOverdrawingCharger() {
	end, d := w.now+70*time.Second, w.drawDevice()
	d.startOverdraw(end)
	w.runUntil(w.now + 4*time.Second)
	w.editConfig(d.slot, func(config *wire.Charger) { config.MaxAmps = 10 })
	w.runUntil(end)
}

// runSessionEndOnLaterConnection stops the session of a charger that rejects a cut. It reports the end to another owner.
func (w *world) runSessionEndOnLaterConnection() {
	s := w.stations[0]
	if s.isUncontrolled() || s.charger.GetDrawAmps() == 0 {
		return
	}
	s.charger.Fault = ocppcharger.RejectsProfiles
	w.saveBindingCap("binding", 0, 0)
	for end := w.now + raceDuration; w.now < end && !s.charger.IsStopped(0); {
		w.runUntil(w.now + time.Millisecond)
	}
	s.cutOff(w.now, w.now+5*time.Second)
	w.forceTakeover()
	s.charger.Fault = ocppcharger.NoFault
	w.saveBindingCap("binding", 1000, 0)
	if w.runUntil(w.now + 4*time.Minute); s.charger.IsStopped(0) {
		w.oracle.reportViolation(PropertyConvergence, "the session of %v is not resumed", s)
	}
}

// sumOtherMinimums returns the current with which every vehicle charges, except that of excluded.
func (w *world) sumOtherMinimums(excluded *device) (amps int32) {
	for _, d := range w.devices {
		if d != excluded {
			amps += getLowerAmps(d.demand)
		}
	}
	return amps
}

// runSilentChargerAtCeiling saves a cap with room for what a silent charger really draws. A successor knows only its stored ceiling.
func (w *world) runSilentChargerAtCeiling() {
	end, silent := w.now+12*time.Second, w.drawDevice()
	if w.hasSlowChargers || w.hasPausedVehicle() {
		return
	}
	silent.goOffline(end - w.now)
	w.forceTakeover()
	w.runUntil(w.now + 2*time.Second)
	for _, d := range w.devices {
		d.observation.mustKeepCharging = d != silent && !d.lacksSteps
	}
	w.saveBindingCap("binding", max(silent.commandAmps, silent.getFallbackAmps())+w.sumOtherMinimums(silent), drawOne(w.scheduler, 0, 5*time.Second))
	w.runUntil(end)
}

// runArrivalAtSlowCharger makes it discard the grants with requires_idle, which were also its renewals.
func (w *world) runArrivalAtSlowCharger() {
	d := w.drawDevice()
	if w.hasSlowChargers || w.hasPausedVehicle() {
		return
	}
	// The owner has yet to see that the charger is slow.
	d.setApplyDelay(maxTakeoverAnswerTime - w.drawDuration(0, time.Second))
	d.setPlugged(false)
	w.runUntil(w.now + d.applyDelay - w.drawDuration(0, time.Second))
	d.setPlugged(true)
	w.runUntil(w.now + 15*time.Second)
}

// runFrozenClockBesideSilentCharger keeps an owner from releasing the current of a charger whose lease has ended.
func (w *world) runFrozenClockBesideSilentCharger() {
	end, silent := w.now+2*raceDuration, w.drawDevice()
	if w.hasSlowChargers || w.hasPausedVehicle() {
		return
	}
	silent.goOffline(end - w.now)
	w.saveBindingCap("binding", silent.getFallbackAmps()+w.sumOtherMinimums(silent), 0)
	w.runUntil(w.now + 15*time.Second)
	silent.slot.owner.freezeClock(end)
	w.runUntil(end - time.Second)
	for _, d := range w.devices {
		if d != silent && d.commandAmps == 0 {
			w.oracle.reportViolation(PropertyNoStop, "the vehicle of %v waits for the current of an ended lease", d)
		}
	}
}
