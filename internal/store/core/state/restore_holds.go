package state

import (
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/access"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/maputil"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

// A restore that may lack writes may lack what no admin can repeat: a meter's high reading, a charger's overdraw,
// or a device's binding. So each depot is held, and none of its limits rises (S15). After the confirmation, a
// hold ends once the depot's chargers and meters have reported anew, or an admin has attested the depot.

const actionAttestDepot = "attest_depot"

func (s *State) findHoldIndex(depotID string) (index int, exists bool) {
	return slices.BinarySearchFunc(s.holds, depotID, func(hold *wire.RestoreHold, id string) int { return strings.Compare(hold.DepotId, id) })
}

// getHold returns nil unless the depot is held.
func (s *State) getHold(depotID string) *wire.RestoreHold {
	if index, exists := s.findHoldIndex(depotID); exists {
		return s.holds[index]
	}
	return nil
}

func (s *State) putHold(hold *wire.RestoreHold) {
	s.holds = slices.Clone(s.holds)
	if index, exists := s.findHoldIndex(hold.DepotId); exists {
		s.holds[index] = hold
	} else {
		s.holds = slices.Insert(s.holds, index, hold)
	}
}

// GetHeldDepotCount is read-only.
func (s *State) GetHeldDepotCount() int {
	return len(s.holds)
}

func (s *State) isDepotUnconfirmed(depotID string) bool {
	return s.recovery != nil || s.getHold(depotID) != nil
}

func (s *State) markUnconfirmed(assignment *wire.Assignment, depotID string) {
	assignment.IsUnconfirmed = s.isDepotUnconfirmed(depotID)
	assignment.LostCaps = s.getLostCaps(depotID)
	assignment.GenerationRevision, assignment.WitnessedEpoch = s.getWitnessedRange(depotID)
}

// holdAllDepots discards the evidence of earlier holds, which may be outdated too.
func (s *State) holdAllDepots() {
	holds := slices.DeleteFunc(slices.Clone(s.holds), func(hold *wire.RestoreHold) bool { return s.fleet.Depots[hold.DepotId] != nil })
	for _, depot := range s.fleet.SortedDepots {
		earlier := s.getHold(depot.ID)
		hold := &wire.RestoreHold{
			DepotId: depot.ID, ReboundChargerIds: earlier.GetReboundChargerIds(), ArrivingChargerIds: slices.Clone(earlier.GetArrivingChargerIds()),
			MissingDevices: earlier.GetMissingDevices(),
		}
		for _, charger := range depot.DecodeLayout().Config.GetChargers() {
			if s.fleet.Chargers.GetCharger(charger.Id).CountingDepot != depot {
				hold.ArrivingChargerIds = insertSorted(hold.ArrivingChargerIds, charger.Id)
			}
		}
		holds = append(holds, hold)
	}
	slices.SortFunc(holds, func(a, b *wire.RestoreHold) int { return strings.Compare(a.DepotId, b.DepotId) })
	s.holds = holds
}

// holdEditedDepots precedes a topology change. A depot that it adds may be one that the restore has lost, or a held one under a new id.
func (s *State) holdEditedDepots(plan *fleet.TopologyPlan) {
	if len(s.holds) == 0 && !s.recovery.GetMayLackWrites() {
		return
	}
	mayRepeatLostEdit := s.recovery.GetMayLackWrites() || s.hasUnplacedDevices() || slices.ContainsFunc(plan.Edits, func(edit *fleet.DepotEdit) bool {
		return edit.NewConfig == nil && s.getHold(edit.ID) != nil
	})
	slots := slotFinder{}
	for _, edit := range plan.Edits {
		if mayRepeatLostEdit && s.fleet.Depots[edit.ID] == nil && s.getHold(edit.ID) == nil {
			s.putHold(&wire.RestoreHold{DepotId: edit.ID})
		}
		isUnverified := s.isUnverified(edit.ID)
		var arrivingIDs []string
		for _, charger := range edit.NewConfig.GetChargers() {
			home := s.fleet.Chargers.GetCharger(charger.Id).CountingDepot
			// A verified depot may still be held for another. Neither its evidence nor its attestation covers an added charger.
			if home == nil && s.getHold(edit.ID).GetIsVerified() && !s.isReplaying(migrate.AdditionsKeepVerification) {
				s.putHold(&wire.RestoreHold{DepotId: edit.ID})
			}
			if home == nil || home.ID == edit.ID {
				continue
			}
			// No evidence or attestation of the destination covers a silent charger from an unverified depot.
			if mayRepeatLostEdit && isUnverified || edit.OldChargers[charger.Id] == nil && s.isUnverified(home.ID) && home.LacksAnswer(slots.findIndex(home, charger.Id)) {
				arrivingIDs = append(arrivingIDs, charger.Id)
			}
		}
		s.extendHold(edit.ID, arrivingIDs, nil)
	}
}

func (s *State) isUnverified(depotID string) bool {
	hold := s.getHold(depotID)
	return hold != nil && !hold.IsVerified
}

// extendHold does nothing if both lists are empty. Otherwise a depot that is verified or released needs all its evidence again.
func (s *State) extendHold(depotID string, arrivingChargerIDs []string, missing []*wire.CountedDevice) {
	if len(arrivingChargerIDs)+len(missing) == 0 {
		return
	}
	hold := &wire.RestoreHold{DepotId: depotID}
	if s.isUnverified(depotID) {
		hold = s.getHold(depotID).CloneVT()
	} else if !s.isDepotUnconfirmed(depotID) {
		s.effects.restrictedDepotIDs = append(s.effects.restrictedDepotIDs, depotID)
	}
	hold.ArrivingChargerIds = slices.Compact(slices.Sorted(slices.Values(append(hold.ArrivingChargerIds, arrivingChargerIDs...))))
	hold.MissingDevices = slices.CompactFunc(slices.SortedFunc(slices.Values(append(hold.MissingDevices, missing...)), compareDevices), (*wire.CountedDevice).EqualVT)
	s.putHold(hold)
	s.effects.DirectoryChanged = true
}

// isChargerEvidence reports whether r shows that the charger in the slot with index has answered since the restore, which has withdrawn each setup.
// The end of a delegation makes the record an estimate again, and no OCPP charger gets the grant that would end that while its depot is held.
func (s *State) isChargerEvidence(d *fleet.Depot, index int, r *fleet.Record) bool {
	return r.HasAnswered() || r.IsResponsive && r.IsConfigured && index < d.ActiveCount && !s.isReplaying(migrate.SetupsProveNoAnswer)
}

func (s *State) lacksChargerEvidence(d *fleet.Depot, index int) bool {
	return d.LacksAnswer(index) && !s.isChargerEvidence(d, index, &d.Records[index])
}

// recordChargerEvidence precedes the storing of written.
func (s *State) recordChargerEvidence(target *fleet.Depot, written []*wire.ChargerRecord) {
	if len(s.holds) == 0 {
		return
	}
	var reboundIndexes []uint32
	for _, encoded := range written {
		if next := fleet.DecodeRecord(encoded); s.isChargerEvidence(target, int(encoded.Index), &next) && !s.isChargerEvidence(target, int(encoded.Index), &target.Records[encoded.Index]) {
			s.effects.reportedDepotIDs = append(s.effects.reportedDepotIDs, target.ID)
		}
		if len(encoded.DeviceId) > 0 && len(target.GetBinding(int(encoded.Index)).DeviceID) == 0 {
			reboundIndexes = append(reboundIndexes, encoded.Index)
		}
	}
	if s.effects.hasBoundDevice = s.effects.hasBoundDevice || len(reboundIndexes) > 0; len(reboundIndexes) == 0 || !s.isUnverified(target.ID) {
		return
	}
	hold, slots := s.getHold(target.ID).CloneVT(), target.DecodeLayout().Slots
	for _, index := range reboundIndexes {
		hold.ReboundChargerIds = insertSorted(hold.ReboundChargerIds, slots[index].Charger.Id)
	}
	s.putHold(hold)
}

func (s *State) recordReadingEvidence(target *fleet.Depot, saved *wire.Reading) {
	hold := s.getHold(target.ID)
	if hold == nil || hold.IsVerified || saved.IsStale || slices.Contains(hold.ReportedCircuitIds, saved.CircuitId) {
		return
	}
	hold = hold.CloneVT()
	hold.ReportedCircuitIds = insertSorted(hold.ReportedCircuitIds, saved.CircuitId)
	s.putHold(hold)
	s.effects.reportedDepotIDs = append(s.effects.reportedDepotIDs, target.ID)
}

func insertSorted(ids []string, id string) []string {
	if index, exists := slices.BinarySearch(ids, id); !exists {
		return slices.Insert(ids, index, id)
	}
	return ids
}

func (s *State) findMissingEvidence(hold *wire.RestoreHold) *wire.HeldDepot {
	d, missing := s.fleet.Depots[hold.DepotId], &wire.HeldDepot{Id: hold.DepotId}
	for _, device := range hold.MissingDevices {
		missing.MissingChargerIds = insertSorted(missing.MissingChargerIds, device.ChargerId)
	}
	if missing.LacksWitness = !s.getWitnessedDepot(hold.DepotId).GetHasWitness(); d == nil || hold.IsVerified {
		return missing
	}
	layout := d.DecodeLayout()
	missing.UnprovenChargerIds = slices.Clone(hold.ReboundChargerIds)
	for index, slot := range layout.Slots {
		if s.lacksChargerEvidence(d, index) {
			missing.SilentChargerIds = insertSorted(missing.SilentChargerIds, slot.GetChargerID())
		}
		// A charger reports its firmware only when it boots, and the restore may have lost that boot.
		if model := slot.Charger.Ocpp; model.GetFirmwareVersion() != "" && !fleet.IsUncontrolled(slot.Charger) {
			missing.UnprovenChargerIds = insertSorted(missing.UnprovenChargerIds, slot.GetChargerID())
		}
	}
	for _, id := range hold.ArrivingChargerIds {
		if home, index, refusal := s.fleet.FindCharger(id); refusal == nil && (home.Slots[index].IsDraining || !home.Depot.Records[index].HasAnswered()) {
			missing.SilentChargerIds = insertSorted(missing.SilentChargerIds, id)
		}
	}
	for _, circuit := range layout.GetLastConfig().GetCircuits() {
		hasReading := slices.ContainsFunc(d.Readings, func(reading *wire.Reading) bool { return reading.CircuitId == circuit.Id })
		if (circuit.MaxBaseLoadAmps > 0 || hasReading) && !slices.Contains(hold.ReportedCircuitIds, circuit.Id) {
			missing.UnreportedCircuitIds = append(missing.UnreportedCircuitIds, circuit.Id)
		}
	}
	return missing
}

func (s *State) hasAllEvidence(d *fleet.Depot, hold *wire.RestoreHold) bool {
	for index := range d.Records {
		if s.lacksChargerEvidence(d, index) {
			return false // This usual case needs no layout.
		}
	}
	missing := s.findMissingEvidence(hold)
	return len(missing.MissingChargerIds)+len(missing.SilentChargerIds)+len(missing.UnprovenChargerIds)+len(missing.UnreportedCircuitIds) == 0
}

// releaseHolds ends an entry, before which the state had previousRevision.
func (s *State) releaseHolds(previousRevision uint64) {
	if len(s.holds) == 0 {
		return
	}
	if s.effects.hasBoundDevice || s.fleet.TopologyRevision > previousRevision {
		s.deleteFoundDevices()
	}
	s.deleteHolds(func(hold *wire.RestoreHold) bool {
		return s.fleet.Depots[hold.DepotId] == nil && len(hold.MissingDevices) == 0
	})
	s.restartEpochs(s.effects.restrictedDepotIDs)
	// Until the confirmation, the topology may lack the chargers and circuits that have yet to report.
	if s.recovery != nil {
		return
	}
	for _, hold := range s.holds {
		target := s.fleet.Depots[hold.DepotId]
		if target == nil {
			continue
		}
		hasChanged := target.GetLayoutRevision() > previousRevision || slices.Contains(s.effects.reportedDepotIDs, target.ID)
		mayHaveArrived := len(hold.ArrivingChargerIds) > 0 && (s.revision > previousRevision || len(s.effects.reportedDepotIDs) > 0)
		if !hold.IsVerified && (hasChanged || mayHaveArrived) && s.hasAllEvidence(target, hold) {
			s.putHold(&wire.RestoreHold{DepotId: target.ID, IsVerified: true})
		}
	}
	if !slices.ContainsFunc(s.holds, (*wire.RestoreHold).GetIsVerified) || s.hasUnplacedDevices() {
		return
	}
	isBlocked, releasedIDs := s.findBlockedDepots(), []string(nil)
	s.deleteHolds(func(hold *wire.RestoreHold) bool {
		isReleased := hold.IsVerified && !isBlocked[hold.DepotId]
		if isReleased {
			releasedIDs = insertSorted(releasedIDs, hold.DepotId)
		}
		return isReleased
	})
	if len(releasedIDs) == 0 {
		return
	}
	s.revision++
	s.totals.ResumeDivision(func(depotID string) bool { return slices.Contains(releasedIDs, depotID) })
	for _, id := range releasedIDs {
		s.startEpoch(s.fleet.Depots[id], s.fleet.Depots[id].Owner)
	}
}

// restartEpochs tells the owners of a change in what a restore holds back. It skips the ids of absent depots.
func (s *State) restartEpochs(depotIDs []string) {
	if len(depotIDs) > 0 {
		s.revision++
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(depotIDs))) {
		if target := s.fleet.Depots[id]; target != nil {
			s.startEpoch(target, target.Owner)
		}
	}
}

func (s *State) deleteHolds(isDeleted func(*wire.RestoreHold) bool) {
	if slices.ContainsFunc(s.holds, isDeleted) {
		s.holds, s.effects.DirectoryChanged = slices.DeleteFunc(slices.Clone(s.holds), isDeleted), true
	}
}

// findBlockedDepots returns those that share a total with an unverified depot, whose unknown load counts toward it.
func (s *State) findBlockedDepots() map[string]bool {
	isBlocked := map[string]bool{}
	isUnverified := func(budget *wire.Budget) bool { return s.isUnverified(budget.DepotId) }
	for _, total := range s.totals.Table.List {
		if slices.ContainsFunc(total.Budgets, isUnverified) {
			for _, budget := range total.Budgets {
				isBlocked[budget.DepotId] = true
			}
		}
	}
	return isBlocked
}

func validateSelection(selection *wire.IdSelection, validateID func(field, id string) error) error {
	if selection.GetAll() == (len(selection.GetIds()) > 0) {
		return invalid.Errorf("ids", len(selection.GetIds()), "must have an element unless all is set, and none if it is")
	}
	for _, id := range selection.Ids {
		if err := validateID("ids", id); err != nil {
			return err
		}
	}
	return nil
}

// attestDepots succeeds for a depot that is not held, because its evidence may have arrived since the review.
// selection.All skips a depot with missing devices, which is known to carry current that the state does not count.
func (s *State) attestDepots(write *wire.Write, selection *wire.IdSelection) *wire.WriteResult {
	for _, id := range selection.Ids {
		if s.fleet.Depots[id] == nil && s.getHold(id) == nil {
			return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_NOT_FOUND, "ids", id, "no such depot")}
		}
	}
	if write.DryRun {
		return &wire.WriteResult{}
	}
	s.revision++
	s.effects.DirectoryChanged = true
	isSelected := maputil.NewSet(selection.Ids)
	for _, hold := range s.holds {
		if !hold.IsVerified && (selection.All && len(hold.MissingDevices) == 0 || isSelected[hold.DepotId]) {
			s.putHold(&wire.RestoreHold{DepotId: hold.DepotId, IsVerified: true})
			s.recordAudit(write.TokenId, actionAttestDepot, hold.DepotId)
		}
	}
	return &wire.WriteResult{Version: s.revision}
}

func (s *State) readRecovery(caller *wire.Token) *wire.ReadResult {
	if !access.IsAdmin(caller) {
		return &wire.ReadResult{Refusal: refusals.Newf(wire.Refusal_CODE_FORBIDDEN, "token", caller.Id, "has the role %s; this query needs the role admin", caller.Role)}
	}
	review := &wire.RecoveryReview{DisabledTokenIds: s.ListDisabledTokenIDs()}
	for _, hold := range s.holds {
		review.Depots = append(review.Depots, s.findMissingEvidence(hold))
	}
	if s.recovery.GetMayLackWrites() {
		for _, key := range s.access.NodeKeys {
			review.NodeKeys = append(review.NodeKeys, key.CloneVT())
		}
	}
	return &wire.ReadResult{Recovery: review}
}
