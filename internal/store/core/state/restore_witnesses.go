package state

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// No charger or meter can show what else a restore has lost: a device that is cut off, or a scheduled cap that has sent no step.
// An owner that has outlived the restore can. Its witness changes no record and no rule. It holds the depot while a device that
// it counted is missing from the state, and it lets the leases be renewed up to the first lost cap. See journal/restore-witnesses.md.

// expectWitnesses precedes the recovery and the epochs of a new generation.
func (s *State) expectWitnesses(loss *wire.Recovery, generationRevision uint64) {
	if !loss.MayLackWrites && len(s.holds) == 0 {
		s.witnesses = nil
		return
	}
	table := &wire.WitnessTable{Gap: &wire.RevisionGap{RecoveredRevision: loss.RecoveredRevision, GenerationRevision: generationRevision}}
	for _, depot := range s.fleet.SortedDepots {
		witnessed := &wire.WitnessedDepot{DepotId: depot.ID, MinEpoch: depot.Epoch}
		if earlier := s.getWitnessedDepot(depot.ID); earlier != nil && s.isDepotUnconfirmed(depot.ID) {
			witnessed.MinEpoch, witnessed.Epochs = earlier.MinEpoch, earlier.Epochs
		}
		table.Depots = append(table.Depots, witnessed)
	}
	s.witnesses = table
}

func (s *State) findWitnessedIndex(depotID string) (index int, exists bool) {
	return slices.BinarySearchFunc(s.witnesses.GetDepots(), depotID, func(witnessed *wire.WitnessedDepot, id string) int { return strings.Compare(witnessed.DepotId, id) })
}

// getWitnessedDepot returns nil for a depot that neither the recovered state nor a witness has had.
func (s *State) getWitnessedDepot(depotID string) *wire.WitnessedDepot {
	if index, exists := s.findWitnessedIndex(depotID); exists {
		return s.witnesses.Depots[index]
	}
	return nil
}

// getLostCaps returns nil if the depot's leases may be renewed without a bound.
func (s *State) getLostCaps(depotID string) *wire.LostCaps {
	if !s.recovery.GetMayLackWrites() {
		return nil
	}
	if witnessed := s.getWitnessedDepot(depotID); witnessed.GetHasWitness() {
		return witnessed.LostCaps
	}
	return &wire.LostCaps{}
}

// getWitnessedRange returns those two fields of a wire.Assignment.
func (s *State) getWitnessedRange(depotID string) (generationRevision, witnessedEpoch uint64) {
	if !s.recovery.GetMayLackWrites() || s.isReplaying(migrate.UncheckedWitnesses) {
		return 0, 0
	}
	return s.recovery.GenerationRevision, slices.Max(append([]uint64{0}, s.getWitnessedDepot(depotID).GetEpochs()...))
}

// buildWitnessRequest returns nil unless the latest restore may lack writes.
func (s *State) buildWitnessRequest() *wire.WitnessRequest {
	if s.witnesses == nil {
		return nil
	}
	return &wire.WitnessRequest{Gap: s.witnesses.Gap, HoldsDepots: s.recovery != nil || len(s.holds) > 0}
}

// applyWitnesses also works after the confirmation, and then holds a released depot again.
func (s *State) applyWitnesses(witnesses []*wire.EpochWitness) {
	if s.witnesses == nil || len(witnesses) == 0 {
		return
	}
	s.witnesses = &wire.WitnessTable{Gap: s.witnesses.Gap, Depots: slices.Clone(s.witnesses.Depots)}
	var changedIDs []string
	for _, witness := range witnesses {
		index, exists := s.findWitnessedIndex(witness.DepotId)
		if !exists {
			s.witnesses.Depots = slices.Insert(s.witnesses.Depots, index, &wire.WitnessedDepot{DepotId: witness.DepotId, MinEpoch: s.witnesses.Gap.RecoveredRevision + 1})
		}
		witnessed, previousCaps := s.witnesses.Depots[index].CloneVT(), s.getLostCaps(witness.DepotId)
		if witness.Epoch < witnessed.MinEpoch || slices.Contains(witnessed.Epochs, witness.Epoch) {
			continue
		}
		_, previousEpoch := s.getWitnessedRange(witness.DepotId)
		witnessed.Epochs = append(witnessed.Epochs, witness.Epoch)
		// Gateways know an edited depot by the revision of that edit.
		if witness.EditRevision > witness.Epoch && !s.isReplaying(migrate.UncheckedWitnesses) {
			witnessed.Epochs = append(witnessed.Epochs, witness.EditRevision)
		}
		if witness.GenerationRevision == s.witnesses.Gap.GenerationRevision {
			witnessed.HasWitness, witnessed.LostCaps = true, witnessed.LostCaps.Merge(witness.LostCaps)
		}
		s.witnesses.Depots[index] = witnessed
		if _, epoch := s.getWitnessedRange(witness.DepotId); epoch != previousEpoch && witnessed.HasWitness || !s.getLostCaps(witness.DepotId).EqualVT(previousCaps) {
			changedIDs = append(changedIDs, witness.DepotId)
		}
		s.holdForDevices(witness.DepotId, s.listUndrainedDevices(witness, witnessed))
	}
	s.restartEpochs(changedIDs)
}

// listUndrainedDevices omits those that have drained before the witness arrived. Without a lost edit, the recovered state has had
// all its chargers, so any drain counts. After one, an isolation may repeat a lost one, so only the device's own answer counts.
func (s *State) listUndrainedDevices(witness *wire.EpochWitness, witnessed *wire.WitnessedDepot) []*wire.CountedDevice {
	answeringIDs := map[string][]byte{}
	for _, drained := range witnessed.DrainedChargers {
		answeringIDs[drained.ChargerId] = drained.AnsweringDeviceId
	}
	return slices.DeleteFunc(slices.Clone(witness.Devices), func(device *wire.CountedDevice) bool {
		chargerID, _, _ := strings.Cut(device.ChargerId, fleet.ForeignSeparator)
		answeringID, hasDrained := answeringIDs[chargerID]
		if witness.EditRevision > s.witnesses.Gap.RecoveredRevision {
			return len(answeringID) > 0 && bytes.Equal(answeringID, device.DeviceId)
		}
		return hasDrained || s.fleet.Chargers.GetCharger(chargerID).CountingDepot == nil
	})
}

// appendDrainedCharger follows the drain of a removed charger. It appends nothing unless a witness may still arrive.
func (s *State) appendDrainedCharger(drained []*wire.DrainedCharger, released *fleet.Slot, bound *fleet.BoundRecord) []*wire.DrainedCharger {
	if s.witnesses == nil {
		return drained
	}
	added := &wire.DrainedCharger{ChargerId: released.Charger.Id}
	if bound.Record.HasAnswered() && !released.IsIsolated {
		added.AnsweringDeviceId = bound.Binding.DeviceID
	}
	return append(drained, added)
}

// rememberDrainedChargers keeps as many as a depot can have. A witness holds its depot for any other.
func (s *State) rememberDrainedChargers(depotID string, drained []*wire.DrainedCharger) {
	index, exists := s.findWitnessedIndex(depotID)
	if !exists || len(drained) == 0 {
		return
	}
	witnessed, knownIDs := s.witnesses.Depots[index].CloneVT(), map[string]bool{}
	for _, known := range witnessed.DrainedChargers {
		knownIDs[known.ChargerId] = true
	}
	for _, added := range drained {
		if !knownIDs[added.ChargerId] && len(witnessed.DrainedChargers) < topology.MaxChargersPerDepot {
			witnessed.DrainedChargers = append(witnessed.DrainedChargers, added)
		}
	}
	s.witnesses = &wire.WitnessTable{Gap: s.witnesses.Gap, Depots: slices.Clone(s.witnesses.Depots)}
	s.witnesses.Depots[index] = witnessed
}

// holdForDevices holds a depot for each of devices that the state does not count, or counts in another depot without its answer.
func (s *State) holdForDevices(depotID string, devices []*wire.CountedDevice) {
	slots := slotFinder{}
	var arrivingIDs []string
	var missing []*wire.CountedDevice
	for _, device := range devices {
		chargerID, _, _ := strings.Cut(device.ChargerId, fleet.ForeignSeparator)
		home := s.fleet.Chargers.GetCharger(chargerID).CountingDepot
		var stored fleet.Binding
		if home == nil {
			stored.RetiredDeviceIDs = s.fleet.RemovedBindings[chargerID].GetRetiredDeviceIds()
		} else {
			stored = home.GetBinding(slots.findIndex(home, chargerID))
		}
		switch {
		case stored.HasRetired(device.DeviceId): // It has drained since.
		case home == nil || len(device.DeviceId) > 0 && !bytes.Equal(stored.DeviceID, device.DeviceId):
			missing = append(missing, &wire.CountedDevice{ChargerId: chargerID, DeviceId: device.DeviceId})
		case home.ID != depotID && (s.isUnverified(depotID) || !home.Records[slots.findIndex(home, chargerID)].HasAnswered()):
			arrivingIDs = append(arrivingIDs, chargerID)
		}
	}
	s.extendHold(depotID, arrivingIDs, missing)
}

// deleteFoundDevices follows a binding or an edit.
func (s *State) deleteFoundDevices() {
	for _, hold := range s.holds {
		if len(hold.MissingDevices) > 0 {
			reduced := hold.CloneVT()
			reduced.MissingDevices = nil
			s.putHold(reduced)
			s.holdForDevices(hold.DepotId, hold.MissingDevices)
			s.effects.reportedDepotIDs = append(s.effects.reportedDepotIDs, hold.DepotId)
		}
	}
}

// hasUnplacedDevices reports whether the topology lacks a depot with missing devices. That may be any depot under another id, and under any total.
func (s *State) hasUnplacedDevices() bool {
	return slices.ContainsFunc(s.holds, func(hold *wire.RestoreHold) bool {
		return len(hold.MissingDevices) > 0 && s.fleet.GetSummary(hold.DepotId) == nil
	})
}

func compareDevices(a, b *wire.CountedDevice) int {
	return cmp.Or(strings.Compare(a.ChargerId, b.ChargerId), bytes.Compare(a.DeviceId, b.DeviceId))
}

// slotFinder has the slot indexes of each depot by charger id, so that a layout is decoded once.
type slotFinder map[*fleet.Depot]map[string]int

// findIndex requires that the charger counts in home.
func (f slotFinder) findIndex(home *fleet.Depot, chargerID string) int {
	if f[home] == nil {
		f[home] = home.DecodeLayout().IndexSlots()
	}
	return f[home][chargerID]
}
