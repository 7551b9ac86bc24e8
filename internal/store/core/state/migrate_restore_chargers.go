package state

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file merges the chargers of a report; see migrate_restore_reports.go.

// mergeCharger reports whether lost needs no further pass.
func (m *lostEpochMerge) mergeCharger(lost *wire.LostCharger) (isDone bool) {
	chargerID, _, _ := strings.Cut(lost.Slot.Charger.Id, fleet.ForeignSeparator)
	home := m.state.fleet.Chargers.GetCharger(chargerID).CountingDepot
	if home == nil || lost.Slot.IsForeign {
		return home != nil
	}
	layout, index := m.findSlot(home, chargerID)
	slot, stored, reported := &layout.Slots[index], fleet.BoundRecord{Record: home.Records[index], Binding: home.GetBinding(index)}, fleet.DecodeBinding(lost.Record)
	isOtherDevice := len(stored.Binding.DeviceID) > 0 && !bytes.Equal(stored.Binding.DeviceID, reported.DeviceID)
	switch wasReplaced := isOtherDevice && reported.HasRetired(stored.Binding.DeviceID); {
	case stored.Binding.HasRetired(reported.DeviceID):
		return true
	case wasReplaced && m.isFinal:
		// The stored device has drained in the lost generation. At the end of another drain, any device could take the id.
		slot.IsRetiring = false
	case wasReplaced || isOtherDevice && slot.IsRetiring:
		// A repeated retirement would lock the replacement out.
		return m.isFinal
	}
	merged := mergeLostRecord(stored, lost.Record, slot.Charger)
	if merged.Record == stored.Record && merged.Binding.IsEqual(stored.Binding) {
		return true
	}
	merged.Record.Binding = home.Bindings.AppendBinding(merged.Binding)
	home.GetWritableRecords()[index] = merged.Record
	if merged.Record.Exceeds(&stored.Record) {
		layout.MarkRaised(chargerID)
		if len(slot.Displacement.GetDepotIds()) > 0 {
			m.raisedIndexes[home] = append(m.raisedIndexes[home], index)
		}
	}
	m.markChanged(layout)
	return true
}

func (m *lostEpochMerge) findSlot(home *fleet.Depot, chargerID string) (*fleet.Layout, int) {
	layout := m.getLayout(home)
	if m.slotIndexes[home] == nil {
		m.slotIndexes[home] = layout.IndexSlots()
	}
	return layout, m.slotIndexes[home][chargerID]
}

// mergeLostRecord returns stored with the reported device, and with all that lost holds against it.
func mergeLostRecord(stored fleet.BoundRecord, lost *wire.ChargerRecord, config *wire.Charger) fleet.BoundRecord {
	r, b, reported := &stored.Record, &stored.Binding, fleet.DecodeBinding(lost)
	if len(b.DeviceID) > 0 && !bytes.Equal(b.DeviceID, reported.DeviceID) {
		if len(reported.DeviceID) == 0 && !reported.HasRetired(b.DeviceID) {
			return stored // It is the first device.
		}
		// Nothing rises before the confirmation, so the stored device has gained nothing under this id since the restore.
		r.AssumeLostGrants(config)
		r.IsConfigured, r.IsResponsive, b.OCPPDeviceState = lost.IsConfigured, false, migrate.ExtractBillingCopies(b.OCPPDeviceState)
	}
	b.DeviceID, b.OCPPDeviceState = reported.DeviceID, mergeDeviceStates(b.OCPPDeviceState, reported.OCPPDeviceState, lost.IsConfigured && !r.IsConfigured)
	retired := slices.Concat(b.RetiredDeviceIDs, slices.DeleteFunc(slices.Clone(reported.RetiredDeviceIDs), b.HasRetired))
	b.RetiredDeviceIDs = retired[max(0, len(retired)-fleet.MaxRetiredDeviceCount):]
	r.IsOverdrawing, r.IsConfigured = r.IsOverdrawing || lost.IsOverdrawing, r.IsConfigured && lost.IsConfigured

	// The restore has assumed every ceiling that config allows, and the charger may have answered since.
	var assumed fleet.Record
	assumed.AssumeLostGrants(config)
	if lost.LimitCeilingAmps > max(assumed.LimitCeilingAmps, r.LimitCeilingAmps) || lost.FallbackCeilingAmps > max(assumed.FallbackCeilingAmps, r.FallbackCeilingAmps) {
		r.AssumeLostGrants(config)
		r.LimitCeilingAmps, r.FallbackCeilingAmps = max(r.LimitCeilingAmps, lost.LimitCeilingAmps), max(r.FallbackCeilingAmps, lost.FallbackCeilingAmps)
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
	return facts.AppendMessage(nil, merged)
}

// addUnknownChargers gives a draining slot to each reported charger that the state lacks and that may draw current.
func (m *lostEpochMerge) addUnknownChargers(reports []*wire.LostEpoch) {
	s, displacements, isRemoved := m.state, map[string]*wire.Displacement{}, m.state.fleet.Removed.IndexChargerIDs()
	for _, isForeign := range []bool{false, true} {
		for _, report := range slices.Backward(reports) {
			// An unconfirmed epoch may be from an older backup. It has raised nothing, so if the state
			// has seen one of its chargers drain, only the confirmed epoch can have given it current again.
			mayBeOutdated := report.IsUnconfirmed && s.lostEpochs.cursors[report.Depot.Id].GetHasConfirmedReport()
			for _, lost := range report.Chargers {
				if lost.Slot.IsForeign != isForeign || mayBeOutdated && isRemoved[lost.Slot.Charger.Id] {
					continue
				}
				id, added := lost.Slot.Charger.Id, fleet.DecodeRecord(lost.Record)
				switch home := displacements[id]; {
				case !isForeign && !added.IsDrained() && s.fleet.Chargers.GetCharger(id).CountingDepot == nil:
					displacements[id+fleet.ForeignSeparator+report.Depot.Id] = m.addLostSlot(report.Depot, lost, added)
					s.fleet.Chargers.AddCounting(id, s.fleet.Depots[report.Depot.Id])
				case isForeign && home != nil && !slices.Contains(home.DepotIds, report.Depot.Id):
					home.DepotIds = append(home.DepotIds, report.Depot.Id)
					m.addLostSlot(report.Depot, lost, s.fleet.NewForeignRecord(added))
				}
			}
		}
	}
}

// includeLostDepot adds a depot that the state lacks as a removed one.
func (m *lostEpochMerge) includeLostDepot(config *wire.Depot) *fleet.Layout {
	s := m.state
	isUnknown := s.fleet.Depots[config.Id] == nil
	layout := m.getLayout(cmp.Or(s.fleet.Depots[config.Id], &fleet.Depot{ID: config.Id}))
	if isUnknown {
		layout.RemovedConfig = config
		s.fleet.ConfigureDepot(layout.Depot, nil, nil)
		s.capChanges.invalidateDepotSpans()
	}
	m.markChanged(layout)
	return layout
}

// addLostSlot returns the displacement of the added slot.
func (m *lostEpochMerge) addLostSlot(reported *wire.Depot, lost *wire.LostCharger, ceilings fleet.Record) *wire.Displacement {
	layout := m.includeLostDepot(reported)
	added := fleet.Slot{Charger: lost.Slot.Charger, CircuitPath: lost.Slot.CircuitIds, IsDraining: true, IsForeign: lost.Slot.IsForeign}
	circuits, _ := m.findLostCircuits(layout, reported, lost)
	added.AddDisplacement(circuits, 0)
	layout.ForeignAdditions = append(layout.ForeignAdditions, fleet.ForeignAddition{Slot: added, Record: ceilings, Binding: fleet.DecodeBinding(lost.Record)})
	return added.Displacement
}
