package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// lostCaps says when a restore has lost a scheduled cap, or no witness has shown that it has not.
type lostCaps struct {
	// hasLostSchedule is set if the latest restore has lost a scheduled rule, or has inherited that doubt.
	hasLostSchedule bool
	// lostCapsEnds has, by depot id, when that time last ended, or math.MaxInt64 while it lasts.
	lostCapsEnds map[string]time.Duration
}

// losesSchedule precedes the restore of w.backup. A lost edit or division may change what a scheduled rule of the backup covers.
func (w *world) losesSchedule() bool {
	return slices.ContainsFunc(w.site.rules, func(rule *wire.Rule) bool {
		return hasSchedule(rule) && (rule.Version > w.backup.snapshot.Revision || rule.IsTotal() || len(w.savedEdits) > w.backup.editCount)
	})
}

func (s *store) commitWitnesses(witnesses []*wire.EpochWitness) {
	s.logf(s, "commits the witnesses %v", witnesses)
	s.commit(&wire.Entry{Witnesses: witnesses})
}

func (s *store) followWitnesses(snapshot *wire.Snapshot) {
	if s.lostCapsEnds == nil {
		s.lostCapsEnds = map[string]time.Duration{}
	}
	for id, end := range s.lostCapsEnds {
		s.lostCapsEnds[id] = min(end, s.now)
	}
	for _, depot := range snapshot.Depots {
		isWitnessed := func(witnessed *wire.WitnessedDepot) bool {
			return witnessed.DepotId == depot.Id && witnessed.HasWitness
		}
		if snapshot.Recovery.GetMayLackWrites() && (s.hasLostSchedule || !slices.ContainsFunc(snapshot.Witnesses.Depots, isWitnessed)) {
			s.lostCapsEnds[depot.Id] = math.MaxInt64
		}
	}
}

// mayHaveLackedCapsSince reports whether a renewal for d could have broken a lost cap at any time since start (S15).
func (s *store) mayHaveLackedCapsSince(d *device, start time.Duration) bool {
	end, exists := s.lostCapsEnds[d.slot.depotID]
	return exists && end >= start
}

// restartAllControllers leaves no witness of the present epochs for a restore that follows at once.
func (w *world) restartAllControllers() {
	for index, c := range w.controllers {
		c.stop()
		w.startController(index)
	}
}

// runRestoreThatKeepsLeases loses no cap, and stays unconfirmed for two leases (P8, S15).
func (w *world) runRestoreThatKeepsLeases() {
	w.takeBackup()
	w.requireLeasesAfterRestore()
}

// runRestoreThatKeepsProfiles is runRestoreThatKeepsLeases for the vehicles at trusted OCPP chargers.
func (w *world) runRestoreThatKeepsProfiles() {
	w.runUntil(w.now + 2*raceDuration)
	if slices.ContainsFunc(w.stations, (*station).isUncontrolled) {
		return
	}
	var limits []float64
	for _, s := range w.stations {
		limits = append(limits, float64(s.charger.GetState().LimitAmps))
	}
	w.takeBackup()
	w.restoreIncompleteBackup()
	w.runUntil(w.now + 3*time.Minute)
	for index, s := range w.stations {
		if amps := float64(s.charger.GetState().LimitAmps); amps < limits[index] && amps <= float64(ocppFallbackAmps) {
			w.oracle.reportViolation(PropertyNoStop, "%v has fallen from %v A to %v A before the confirmation", s, limits[index], amps)
		}
	}
}

// runLostDistantCap loses a cap that starts long after those leases (P8, S15).
func (w *world) runLostDistantCap() {
	w.takeBackup()
	w.saveBindingCap("lost", w.drawBindingAmps(), time.Hour)
	w.runUntil(w.now + 5*time.Second)
	w.requireLeasesAfterRestore()
}

func (w *world) requireLeasesAfterRestore() {
	if w.hasSlowChargers {
		return
	}
	w.restoreIncompleteBackup()
	for _, d := range w.devices {
		d.observation.mustKeepLease = true
	}
	w.runUntil(w.now + 2*maxLease)
	for _, d := range w.devices {
		d.observation.mustKeepLease = false
	}
}

// restoreAndAttestBlindly repeats edits, confirms, and attests all depots without any of the checks that the review names.
func (w *world) restoreAndAttestBlindly(hasWitness bool, edits []savedEdit) {
	if !hasWitness {
		w.restartAllControllers()
	}
	w.hasLostEdits = true
	w.restoreIncompleteBackup()
	for _, edit := range edits {
		w.store.commitWrite(edit.write)
	}
	w.hasLostEdits = false
	w.store.publishState()
	w.oracle.observeRepeatedEdits()
	w.runUntil(w.now + 10*time.Second)
	w.store.confirmTopology()
	w.store.attestDepots(&wire.IdSelection{All: true})
	w.runUntil(w.now + raceDuration)
	w.saveBindingCap("binding", 0, 0)
	w.runUntil(w.now + 5*time.Second)
}

// runSecondReplacement loses the binding of a replacement, which keeps its grant. The repeated retirement binds another device (S12, S15).
func (w *world) runSecondReplacement(hasWitness bool) {
	target := w.drawDevice().slot
	w.takeBackup()
	w.replaceSlotDevice(target)
	w.runUntil(w.now + 10*time.Second)
	w.devices[len(w.devices)-1].cutOff(w.now + time.Hour)
	w.addDeviceLike(target, target.lastConfig)
	w.restoreAndAttestBlindly(hasWitness, w.savedEdits[w.backup.editCount:])
}

// runReturnOfRetiredDevice ends a repeated drain in a released depot, while the lost replacement is cut off. No witness names that (S12, S15).
func (w *world) runReturnOfRetiredDevice() {
	retired := w.drawDevice()
	w.takeBackup()
	w.replaceSlotDevice(retired.slot)
	w.runUntil(w.now + 10*time.Second)
	w.devices[len(w.devices)-1].cutOff(w.now + time.Hour)
	retired.cutOff(w.now + w.drawDuration(11*time.Second, 25*time.Second))
	w.restoreAndAttestBlindly(false, w.savedEdits[w.backup.editCount:])
}

// runForgottenCharger loses the addition and the removal of a charger that is cut off, and repeats neither (S13, S15).
func (w *world) runForgottenCharger(hasWitness bool) {
	if len(w.site.slots) == maxSlotCount {
		return
	}
	w.takeBackup()
	added := w.addNativeSlot()
	device := w.devices[len(w.devices)-1]
	w.editTopology(func(edited *wiring) {
		config := w.drawCharger(added.id)
		config.FallbackAmps = 6
		edited.depots[0].Chargers = append(edited.depots[0].Chargers, config)
	})
	device.setPlugged(true)
	w.runUntil(w.now + 10*time.Second)
	device.cutOff(w.now + time.Hour)
	w.removeCharger(added)
	w.runUntil(w.now + time.Second)
	w.restoreAndAttestBlindly(hasWitness, nil)
}

// runMoveToReleasedDepot moves a silent charger to a depot that has had all its evidence. A lost move may have wired it there already (S15).
func (w *world) runMoveToReleasedDepot() {
	moved := w.drawDevice()
	w.takeBackup()
	moved.cutOff(w.now + time.Hour)
	w.runUntil(w.now + time.Second)
	w.restoreIncompleteBackup()
	w.store.confirmTopology()
	w.runUntil(w.now + 10*time.Second)
	w.moveChargerToOtherDepot(moved.slot)
	for _, depot := range w.store.directory.Depots {
		if !depot.IsHeld && w.store.isListedIn(moved.slot, depot.Id) {
			w.oracle.reportViolation(PropertyCaps, "depot %s stays released, although %v has not answered since the restore", depot.Id, moved)
		}
	}
	w.runUntil(w.now + raceDuration)
}

// runAdditionToVerifiedDepot adds a silent charger to a depot that has had all its evidence, and is held only for another under the same total (S15).
func (w *world) runAdditionToVerifiedDepot() {
	if len(w.site.slots) == maxSlotCount {
		return
	}
	w.saveBindingCap("binding", w.drawBindingAmps(), 0)
	w.takeBackup()
	silent := w.drawDevice()
	silent.cutOff(w.now + 15*time.Second)
	w.runUntil(w.now + time.Second)
	w.restoreIncompleteBackup()
	w.store.confirmTopology()
	w.runUntil(w.now + 10*time.Second)
	added := w.addNativeSlot()
	w.devices[len(w.devices)-1].cutOff(w.now + time.Hour)
	w.editTopology(func(edited *wiring) {
		destination := edited.depots[(silent.slot.placement.depotIndex+1)%len(edited.depots)]
		destination.Chargers = append(destination.Chargers, w.drawCharger(added.id))
	})
	w.runUntil(w.now + raceDuration)
}

// runOutdatedWitness loses a cap that only the successor of a cut-off owner has secured. That successor ends with the store, and the former owner survives (S15).
func (w *world) runOutdatedWitness(restartsGateways bool) {
	w.takeBackup()
	former := w.drawDevice().slot.owner
	if former == nil {
		return
	}
	restoreTime := w.now + w.drawDuration(6*time.Second, 12*time.Second)
	w.blockSide(1<<former.node, restoreTime, true)
	w.runUntil(w.now + 3*time.Second)
	amps, delay := w.drawBindingAmps(), w.drawDuration(10*time.Second, 80*time.Second)
	start := w.now + delay
	w.saveBindingCap("lost", amps, delay)
	w.runUntil(restoreTime)
	secured := w.listSecuredCaps("lost")
	for index, c := range w.controllers {
		if c != former {
			c.stop()
			w.startController(index)
		}
	}
	for index := 0; restartsGateways && index < gatewayCount; index++ {
		w.gateways[index].stop()
		w.startGateway(index)
	}
	w.restoreIncompleteBackup()
	if w.drawBool(0.5) {
		w.runUntil(w.now + 2*time.Second)
		w.editTopology(func(edited *wiring) {
			for _, depot := range edited.depots {
				depot.Labels = map[string]string{"edit": "repeated"}
			}
		})
	}
	// The oracle's exposures are those of the latest event, and a vehicle may have settled since.
	w.runUntil(start)
	for _, d := range w.devices {
		w.oracle.updateExposure(d)
	}
	w.checkCapsAfterRestore(secured, amps, start)
}
