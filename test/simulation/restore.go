package simulation

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// restoreBackup takes the backup for complete. Unless it is, all members' disks were rolled back, and the proof is wrong.
func (w *world) restoreBackup() {
	w.logf(label("admin"), "restores the backup of revision %d as a complete one", w.backup.snapshot.Revision)
	w.startGeneration(false)
}

// restoreIncompleteBackup is the restore of a backup or an archive without the old logs.
func (w *world) restoreIncompleteBackup() {
	w.logf(label("admin"), "restores the backup of revision %d", w.backup.snapshot.Revision)
	w.startGeneration(true)
}

func (w *world) startGeneration(mayLackWrites bool) {
	w.store.hasLostSchedule = slices.Contains(slices.Collect(maps.Values(w.store.lostCapsEnds)), math.MaxInt64) || w.losesSchedule()
	w.store.startGeneration(w.backup.snapshot, mayLackWrites)
	w.site.rules = w.backup.rules
	w.hasLostHandovers = true
	for index, m := range w.meters {
		w.recordStaleReading(m, w.backup.readings[index])
	}
	w.oracle.observeRestore(w.store.state.GetRevision())
	w.scheduleNextBoundary()
}

// startGeneration loses every entry after the backup.
func (s *store) startGeneration(backup *wire.Snapshot, mayLackWrites bool) {
	s.awaitsConfirmation = true
	hadWrongClock := s.hasWrongClock()
	s.directory, s.isAttested = nil, !mayLackWrites
	s.loadSnapshot(backup)
	s.setWallErrors(0, 0) // A restore takes its revision from the clock, and the admin checks that first.
	s.tokenID = fmt.Sprintf("recovery-%d", s.readTrueTime())
	if adminToken := (&wire.Token{Id: s.tokenID, Role: token.RoleAdmin}); mayLackWrites {
		checkError(s.state.StartIncompleteGeneration(backup.UnixMicros, s.readTrueTime(), adminToken))
	} else {
		checkError(s.state.StartGeneration(s.readTrueTime(), adminToken))
	}
	if s.restartClock(); hadWrongClock {
		s.observeClockChange()
	}
	s.publishState()
}

// confirmRestore also attests all depots, after the checks that the manual names. It does nothing unless a restore is unconfirmed or holds one.
func (s *store) confirmRestore() {
	if s.confirmTopology(); !s.isUnconfirmed {
		return
	}
	selection := &wire.IdSelection{}
	for _, held := range s.readReview().Depots {
		selection.Ids = append(selection.Ids, held.Id)
		for _, id := range slices.Concat(held.MissingChargerIds, held.UnprovenChargerIds) {
			s.resetOtherDevices(s.site.getSlot(id))
		}
	}
	s.attestDepots(selection)
}

func (s *store) attestDepots(selection *wire.IdSelection) {
	s.logf(label("admin"), "attests %v", selection)
	s.isAttested = true
	s.commitWrite(&wire.Write{Change: &wire.Write_AttestDepots{AttestDepots: selection}})
}

func (s *store) readReview() *wire.RecoveryReview {
	return s.state.TakeView(&wire.Read{TokenId: s.tokenID, Query: &wire.Read_Recovery{Recovery: true}}).Read(func() bool { return false }).Recovery
}

// resetOtherDevices takes all current from the devices of an id that the store cannot count, because it lacks that id or has bound another.
func (w *world) resetOtherDevices(target *slot) {
	for _, d := range w.devices {
		if d.slot == target && !d.mayBeBound() {
			d.stored.FallbackAmps, d.fault = 0, nil
			d.boot(0)
		}
	}
	for _, s := range w.listStations(target) {
		if !s.mayBeBound() {
			s.isSwitchedOff = true
			s.reboot(time.Hour)
		}
	}
}

// confirmTopology leaves each held depot to its evidence.
func (s *store) confirmTopology() {
	if s.awaitsConfirmation {
		s.awaitsConfirmation = false
		s.logf(label("admin"), "confirms the restore")
		s.commitWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	}
}

// isHeld reports whether an api node withholds the depot's enforcement.
func (s *store) isHeld(depotID string) bool {
	return slices.ContainsFunc(s.directory.GetDepots(), func(depot *wire.DepotEntry) bool { return depot.Id == depotID && depot.IsHeld })
}

// forbidsIncreases reports whether S15 applies to the depot.
func (s *store) forbidsIncreases(depotID string) bool {
	return s.awaitsConfirmation || s.isHeld(depotID)
}

// runLostScheduledCap restores a backup that lacks a secured cap. That must hold from its start, also after a cut (S15).
func (w *world) runLostScheduledCap() {
	w.takeBackup()
	amps, delay := w.drawBindingAmps(), w.drawDuration(10*time.Second, 80*time.Second)
	start := w.now + delay
	w.saveBindingCap("lost", amps, delay)
	w.runUntil(w.now + w.drawDuration(time.Second, 9*time.Second))
	secured := w.listSecuredCaps("lost")
	w.restoreIncompleteBackup()
	if w.drawBool(0.5) {
		w.runUntil(w.now + w.drawDuration(0, time.Second))
		cut := w.drawDevice()
		w.saveRule(&wire.Rule{Id: "cut", Tier: "safety", Scope: &wire.Scope{Charger: cut.slot.id}, MaxAmps: new(max(cut.observation.exposureAmps-1, 0))})
	}
	w.checkCapsAfterRestore(secured, amps, start)
}

// runRestoreBeforeSecuredCap restores a backup that has a secured cap, whose current a cut-off charger holds. No firmware lists its steps (S15).
func (w *world) runRestoreBeforeSecuredCap() {
	silent := w.drawDevice()
	for _, d := range w.devices {
		d.omitsStepList = true
		d.setPlugged(d == silent)
	}
	amps, delay := w.drawBindingAmps(), w.drawDuration(15*time.Second, 25*time.Second)
	start := w.now + delay
	w.saveBindingCap("kept", amps, delay)
	w.runUntil(w.now + 3*time.Second)
	silent.cutOff(start + raceDuration)
	for _, d := range w.devices {
		d.setPlugged(true)
	}
	w.runUntil(start - w.drawDuration(time.Second, 8*time.Second))
	secured := w.listSecuredCaps("kept")
	w.takeBackup()
	w.restoreBackup()
	w.runUntil(start)
	for _, d := range w.devices { // The end of a settle time is no event, so the oracle may still have the draw from before a step.
		w.oracle.updateExposure(d)
	}
	w.checkCapsAfterRestore(secured, amps, start)
}

func (w *world) listSecuredCaps(ruleID string) []*capacity {
	return slices.DeleteFunc(slices.Clone(w.oracle.caps), func(c *capacity) bool { return c.rule.GetId() != ruleID || c.secured == nil })
}

// checkCapsAfterRestore is needed because the oracle withdraws every secured cap at a restore.
func (w *world) checkCapsAfterRestore(secured []*capacity, amps int32, start time.Duration) {
	for w.runUntil(start); w.now < start+raceDuration && w.oracle.violation == nil; w.runUntil(w.now + time.Second) {
		for _, c := range secured {
			var sums circuitAmps
			for _, d := range w.devices {
				sums.add(d.observation.placement, d.observation.exposureAmps)
			}
			if loadAmps := slices.Max(sums[c.depotIndex][c.circuitIndex][:]); loadAmps > amps {
				w.oracle.reportViolation(PropertyCaps, "%s was secured at %d A before the restore, and its chargers may draw %d A", c.name, amps, loadAmps)
			}
		}
	}
}

// runLostIncrease restores a backup from before a charger got its current, while that charger is cut off (S7, S15).
// With raisesMaximum, the backup also lacks the edit that allowed that current.
func (w *world) runLostIncrease(raisesMaximum bool) {
	raised := w.drawDevice()
	maxAmps := raised.slot.lastConfig.MaxAmps
	setMaximum := func(amps int32) {
		w.editConfig(raised.slot, func(config *wire.Charger) { config.MaxAmps, config.FallbackAmps = amps, 0 })
	}
	if raised.setPlugged(raisesMaximum); raisesMaximum {
		setMaximum(raised.slot.lastConfig.MinAmps)
	}
	w.runUntil(w.now + 40*time.Second)
	w.takeBackup()
	if raised.setPlugged(true); raisesMaximum {
		setMaximum(maxAmps)
	}
	w.runUntil(w.now + 10*time.Second)
	raised.cutOff(w.now + time.Hour)
	w.restoreAndRepeatEdits()
	w.runUntil(w.now + raceDuration)
}

// runLostMoveAndRemoval leaves a charger that is cut off in a depot which neither the backup nor the present topology gives it (S15).
func (w *world) runLostMoveAndRemoval() {
	moved := w.drawDevice()
	w.takeBackup()
	w.moveChargerToOtherDepot(moved.slot)
	w.runUntil(w.now + 15*time.Second)
	moved.cutOff(w.now + time.Hour)
	w.removeCharger(moved.slot)
	w.restoreAndRepeatEdits()
	w.runUntil(w.now + raceDuration)
}

// checkReleases requires that the owner of a depot has heard each of its native chargers since the restore,
// if neither the depot nor that charger's isolation is attested (S15). previous is the directory before the latest entry.
func (s *store) checkReleases(previous *wire.Directory) {
	if s.isAttested || len(s.oracle.restoreTimes) == 0 {
		return
	}
	restoredAt := s.oracle.restoreTimes[len(s.oracle.restoreTimes)-1]
	for _, entry := range previous.GetDepots() {
		isListed := slices.ContainsFunc(s.directory.Depots, func(current *wire.DepotEntry) bool { return current.Id == entry.Id })
		if !entry.IsHeld || !isListed || s.isHeld(entry.Id) {
			continue
		}
		for _, d := range s.devices {
			isHeard := func(other *device) bool { return other.slot == d.slot && other.observation.heardAt >= restoredAt }
			if d.slot.record != nil && d.slot.isolatedAt < restoredAt && s.isListedIn(d.slot, entry.Id) && !slices.ContainsFunc(s.devices, isHeard) {
				s.oracle.reportViolation(PropertyCaps, "depot %s is released, although %v has not answered since the restore", entry.Id, d)
			}
		}
	}
}

// isListedIn takes the id that the latest topology gives the depot.
func (s *store) isListedIn(target *slot, depotID string) bool {
	for index, depot := range s.site.depots {
		if s.site.listedIDs[index].depot == depotID {
			return slices.ContainsFunc(depot.Chargers, func(config *wire.Charger) bool { return config.Id == target.id })
		}
	}
	return false
}
