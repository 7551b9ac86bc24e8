package state

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
)

// The topology that an admin applies after a restore skips the edits in between. So a charger may be wired to a depot, circuit or
// phase of which only a report knows. Unless it has answered by the confirmation, it drains and counts there too (S13).

// mergeChargers returns the chargers of report that need a further pass.
func (m *lostEpochMerge) mergeChargers(report *wire.LostEpoch) (rest []*wire.LostCharger) {
	for _, lost := range report.Chargers {
		switch isTrustMerged := m.mergeTrust(lost); {
		case !lost.IsRecordMerged && !m.mergeCharger(lost):
			rest = append(rest, lost)
		case !m.mergeSlot(report.Depot, lost) || !isTrustMerged:
			rest = append(rest, &wire.LostCharger{Slot: lost.Slot, Record: lost.Record, IsRecordMerged: true})
		}
	}
	return rest
}

// mergeTrust takes all trust from a draining charger that the report has as uncontrolled. An accepted
// profile could otherwise end its drain before the admin has repeated that edit. It reports whether lost needs no further pass.
func (m *lostEpochMerge) mergeTrust(lost *wire.LostCharger) (isDone bool) {
	reported := lost.Slot.Charger
	home := m.state.fleet.Chargers.GetCharger(reported.Id).CountingDepot
	if home == nil || lost.Slot.IsForeign || !fleet.IsUncontrolled(reported) {
		return true
	}
	layout, index := m.findSlot(home, reported.Id)
	draining := &layout.Slots[index]
	if draining.Charger.Ocpp == nil || fleet.IsUncontrolled(draining.Charger) {
		return true
	}
	if !draining.IsDraining {
		return m.isFinal
	}
	edit := fleet.ChargerEdit{Before: fleet.SuppliedCharger{Charger: draining.Charger, Voltage: home.Loads.Voltage}, After: fleet.SuppliedCharger{Charger: reported, Voltage: home.Loads.Voltage}}
	edit.RaiseRecord(&home.GetWritableRecords()[index])
	edit.RaiseSlot(draining)
	layout.MarkRaised(reported.Id)
	if len(draining.Displacement.GetDepotIds()) > 0 {
		m.raisedIndexes[home] = append(m.raisedIndexes[home], index)
	}
	m.markChanged(layout)
	return true
}

// mergeSlot reports whether lost needs no further pass.
func (m *lostEpochMerge) mergeSlot(reported *wire.Depot, lost *wire.LostCharger) (isDone bool) {
	s, chargerID := m.state, (&fleet.Slot{Charger: lost.Slot.Charger}).GetChargerID()
	home := s.fleet.Chargers.GetCharger(chargerID).CountingDepot
	if record := fleet.DecodeRecord(lost.Record); home == nil || record.IsDrained() && !lost.Slot.IsForeign {
		return true
	}
	homeLayout, index := m.findSlot(home, chargerID)
	homeSlot, stored := &homeLayout.Slots[index], &home.Records[index]
	if reported.Id == home.ID {
		circuits, hasUnknownCircuit := m.findLostCircuits(homeLayout, reported, lost)
		if homeSlot.CountsOn(circuits, lost.Slot.Charger.PhaseMask) && (m.isFinal || !hasUnknownCircuit) {
			return true
		}
	}
	if hasAnswered := !homeSlot.IsDraining && stored.IsResponsive && !stored.IsEstimate; !m.isFinal || hasAnswered || stored.IsDrained() {
		return m.isFinal
	}
	layout, counted := homeLayout, homeSlot
	if reported.Id != home.ID {
		layout = m.includeLostDepot(reported)
		counted = layout.IncludeForeignSlot(s.fleet.NewForeignAddition(homeLayout, index, ""))
		if homeSlot.Displacement = cmp.Or(homeSlot.Displacement, &wire.Displacement{}); !slices.Contains(homeSlot.Displacement.DepotIds, reported.Id) {
			homeSlot.Displacement.DepotIds = append(homeSlot.Displacement.DepotIds, reported.Id)
		}
	}
	circuits, _ := m.findLostCircuits(layout, reported, lost)
	counted.AddDisplacement(circuits, lost.Slot.Charger.PhaseMask)
	layout.MarkRaised(counted.Charger.Id)
	m.markChanged(homeLayout)
	return true
}

// findLostCircuits returns the circuits of layout on which a reported charger counts, with their ancestors.
// One that layout lacks may be any circuit that the report lacks, under another id.
func (m *lostEpochMerge) findLostCircuits(layout *fleet.Layout, reported *wire.Depot, lost *wire.LostCharger) (circuits fleet.CircuitSet, hasUnknownCircuit bool) {
	reportedPaths, paths := m.getPaths(reported), m.getPaths(layout.GetLastConfig())
	circuitIDs := slices.Clone(reportedPaths.ExtendCircuits(nil, lost.Slot.CircuitIds...))
	hasUnknownCircuit = slices.ContainsFunc(circuitIDs, func(id string) bool { return paths.CircuitPaths[id] == nil })
	if hasUnknownCircuit {
		for _, circuit := range paths.Config.GetCircuits() {
			if reportedPaths.CircuitPaths[circuit.Id] == nil {
				circuitIDs = append(circuitIDs, circuit.Id)
			}
		}
	}
	return paths.ExtendCircuits(nil, append(circuitIDs, lost.Slot.CircuitIds...)...), hasUnknownCircuit
}

// getPaths returns a layout that has only the circuits of config.
func (m *lostEpochMerge) getPaths(config *wire.Depot) *fleet.Layout {
	if m.paths[config] == nil {
		m.paths[config] = &fleet.Layout{}
		m.paths[config].SetConfig(config)
	}
	return m.paths[config]
}
