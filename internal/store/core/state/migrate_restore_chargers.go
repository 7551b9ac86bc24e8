package state

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file merges the chargers of a report; see migrate_restore_reports.go.

// mergeCharger reports whether lost needs no further pass.
func (m *lostEpochMerge) mergeCharger(lost *wire.LostCharger) (isDone bool) {
	chargerID, _, _ := strings.Cut(lost.Slot.Charger.Id, foreignSeparator)
	home := m.state.chargers.getCharger(chargerID).countingDepot
	if home == nil || lost.Slot.IsForeign {
		return home != nil
	}
	layout, index := m.findSlot(home, chargerID)
	slot, stored, reported := &layout.slots[index], boundRecord{home.records[index], home.getBinding(index)}, decodeBinding(lost.Record)
	isOtherDevice := len(stored.binding.deviceID) > 0 && !bytes.Equal(stored.binding.deviceID, reported.deviceID)
	switch wasReplaced := isOtherDevice && reported.hasRetired(stored.binding.deviceID); {
	case stored.binding.hasRetired(reported.deviceID):
		return true
	case wasReplaced && m.isFinal:
		// The stored device has drained in the lost generation. At the end of another drain, any device could take the id.
		slot.isRetiring = false
	case wasReplaced || isOtherDevice && slot.isRetiring:
		// A repeated retirement would lock the replacement out.
		return m.isFinal
	}
	merged := mergeLostRecord(stored, lost.Record, slot.charger)
	if merged.record == stored.record && merged.binding.isEqual(stored.binding) {
		return true
	}
	merged.record.binding = home.bindings.appendBinding(merged.binding)
	home.getWritableRecords()[index] = merged.record
	if merged.record.exceeds(&stored.record) {
		layout.markRaised(chargerID)
		if len(slot.displacement.GetDepotIds()) > 0 {
			m.raisedIndexes[home] = append(m.raisedIndexes[home], index)
		}
	}
	m.markChanged(layout)
	return true
}

func (m *lostEpochMerge) findSlot(home *depot, chargerID string) (*depotLayout, int) {
	layout := m.getLayout(home)
	if m.slotIndexes[home] == nil {
		m.slotIndexes[home] = layout.indexSlots()
	}
	return layout, m.slotIndexes[home][chargerID]
}

// mergeLostRecord returns stored with the reported device, and with all that lost holds against it.
func mergeLostRecord(stored boundRecord, lost *wire.ChargerRecord, config *wire.Charger) boundRecord {
	r, b, reported := &stored.record, &stored.binding, decodeBinding(lost)
	if len(b.deviceID) > 0 && !bytes.Equal(b.deviceID, reported.deviceID) {
		if len(reported.deviceID) == 0 && !reported.hasRetired(b.deviceID) {
			return stored // It is the first device.
		}
		// Nothing rises before the confirmation, so the stored device has gained nothing under this id since the restore.
		r.assumeLostGrants(config)
		r.isConfigured, r.isResponsive, b.ocppDeviceState = lost.IsConfigured, false, migrate.ExtractBillingCopies(b.ocppDeviceState)
	}
	b.deviceID, b.ocppDeviceState = reported.deviceID, mergeDeviceStates(b.ocppDeviceState, reported.ocppDeviceState, lost.IsConfigured && !r.isConfigured)
	retired := slices.Concat(b.retiredDeviceIDs, slices.DeleteFunc(slices.Clone(reported.retiredDeviceIDs), b.hasRetired))
	b.retiredDeviceIDs = retired[max(0, len(retired)-MaxRetiredDeviceCount):]
	r.isOverdrawing, r.isConfigured = r.isOverdrawing || lost.IsOverdrawing, r.isConfigured && lost.IsConfigured

	// The restore has assumed every ceiling that config allows, and the charger may have answered since.
	var assumed record
	assumed.assumeLostGrants(config)
	if lost.LimitCeilingAmps > max(assumed.limitCeilingAmps, r.limitCeilingAmps) || lost.FallbackCeilingAmps > max(assumed.fallbackCeilingAmps, r.fallbackCeilingAmps) {
		r.assumeLostGrants(config)
		r.limitCeilingAmps, r.fallbackCeilingAmps = max(r.limitCeilingAmps, lost.LimitCeilingAmps), max(r.fallbackCeilingAmps, lost.FallbackCeilingAmps)
	}
	return stored
}

// mergeDeviceStates returns stored with each doubt of lost. Either may be the newer one.
// hasLostSetup is set if a cap may have relied on a setup that the stored record lacks.
func mergeDeviceStates(stored, lost []byte, hasLostSetup bool) []byte {
	var before, reported chargerpb.OcppDeviceState
	if before.UnmarshalVT(stored) != nil || reported.UnmarshalVT(lost) != nil {
		return stored
	}
	merged := before.CloneVT()
	merged.HasLostProfiles, merged.MayLackGuard = before.HasLostProfiles || reported.HasLostProfiles, before.MayLackGuard || reported.MayLackGuard
	merged.MayHaveBeenSetUp = before.MayHaveBeenSetUp || reported.MayHaveBeenSetUp || hasLostSetup
	merged.ContradictsStop = before.ContradictsStop || reported.ContradictsStop
	merged.ConnectorCount = max(before.ConnectorCount, reported.ConnectorCount)
	// The lease may be the only profile, so the guard must be written first (O6). An owner takes a missing handover for MayHaveDisabled.
	if reported.Handover.GetIsGuardUnconfirmed() && before.Handover.GetGuardFailure() == "" {
		merged.Handover = cmp.Or(merged.Handover, &chargerpb.OcppHandover{MayHaveDisabled: true})
		merged.Handover.IsGuardUnconfirmed = true
	}
	if before.FirmwareVersion == "" || reported.UntrustedFirmwareConnectionId > before.UntrustedFirmwareConnectionId {
		merged.FirmwareVersion, merged.UntrustedFirmwareConnectionId = reported.FirmwareVersion, reported.UntrustedFirmwareConnectionId
	}
	if merged.EqualVT(&before) {
		return stored
	}
	return appendMessage(nil, merged)
}

// addUnknownChargers gives a draining slot to each reported charger that the state lacks and that may draw current.
func (m *lostEpochMerge) addUnknownChargers(reports []*wire.LostEpoch) {
	s, displacements, isRemoved := m.state, map[string]*wire.Displacement{}, m.state.removed.indexChargerIDs()
	for _, isForeign := range []bool{false, true} {
		for _, report := range slices.Backward(reports) {
			// An unconfirmed epoch may be from an older backup. It has raised nothing, so if the state
			// has seen one of its chargers drain, only the confirmed epoch can have given it current again.
			mayBeOutdated := report.IsUnconfirmed && s.lostEpochs.cursors[report.Depot.Id].GetHasConfirmedReport()
			for _, lost := range report.Chargers {
				if lost.Slot.IsForeign != isForeign || mayBeOutdated && isRemoved[lost.Slot.Charger.Id] {
					continue
				}
				id, added := lost.Slot.Charger.Id, decodeRecord(lost.Record)
				switch home := displacements[id]; {
				case !isForeign && !added.isDrained() && s.chargers.getCharger(id).countingDepot == nil:
					displacements[id+foreignSeparator+report.Depot.Id] = m.addLostSlot(report.Depot, lost, added)
					s.chargers.addCounting(id, s.depots[report.Depot.Id])
				case isForeign && home != nil && !slices.Contains(home.DepotIds, report.Depot.Id):
					home.DepotIds = append(home.DepotIds, report.Depot.Id)
					m.addLostSlot(report.Depot, lost, s.newForeignRecord(added))
				}
			}
		}
	}
}

// includeLostDepot adds a depot that the state lacks as a removed one.
func (m *lostEpochMerge) includeLostDepot(config *wire.Depot) *depotLayout {
	s := m.state
	isUnknown := s.depots[config.Id] == nil
	layout := m.getLayout(cmp.Or(s.depots[config.Id], &depot{id: config.Id}))
	if isUnknown {
		layout.removedConfig = config
		s.configureDepot(layout.depot, nil, nil)
		s.capChanges.invalidateDepotSpans()
	}
	m.markChanged(layout)
	return layout
}

// addLostSlot returns the displacement of the added slot.
func (m *lostEpochMerge) addLostSlot(reported *wire.Depot, lost *wire.LostCharger, ceilings record) *wire.Displacement {
	layout := m.includeLostDepot(reported)
	added := slot{charger: lost.Slot.Charger, circuitPath: lost.Slot.CircuitIds, isDraining: true, isForeign: lost.Slot.IsForeign}
	circuits, _ := m.findLostCircuits(layout, reported, lost)
	added.addDisplacement(circuits, 0)
	layout.foreignAdditions = append(layout.foreignAdditions, foreignAddition{slot: added, record: ceilings, binding: decodeBinding(lost.Record)})
	return added.displacement
}
