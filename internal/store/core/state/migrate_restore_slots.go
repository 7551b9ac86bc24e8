package state

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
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
	home := m.state.chargers.getCharger(reported.Id).countingDepot
	if home == nil || lost.Slot.IsForeign || !isUncontrolled(reported) {
		return true
	}
	layout, index := m.findSlot(home, reported.Id)
	draining := &layout.slots[index]
	if draining.charger.Ocpp == nil || isUncontrolled(draining.charger) {
		return true
	}
	if !draining.isDraining {
		return m.isFinal
	}
	edit := chargerEdit{suppliedCharger{draining.charger, home.loads.voltage}, suppliedCharger{reported, home.loads.voltage}}
	edit.raiseRecord(&home.getWritableRecords()[index])
	edit.raiseSlot(draining)
	layout.markRaised(reported.Id)
	if len(draining.displacement.GetDepotIds()) > 0 {
		m.raisedIndexes[home] = append(m.raisedIndexes[home], index)
	}
	m.markChanged(layout)
	return true
}

// mergeSlot reports whether lost needs no further pass.
func (m *lostEpochMerge) mergeSlot(reported *wire.Depot, lost *wire.LostCharger) (isDone bool) {
	s, chargerID := m.state, (&slot{charger: lost.Slot.Charger}).getChargerID()
	home := s.chargers.getCharger(chargerID).countingDepot
	if record := decodeRecord(lost.Record); home == nil || record.isDrained() && !lost.Slot.IsForeign {
		return true
	}
	homeLayout, index := m.findSlot(home, chargerID)
	homeSlot, stored := &homeLayout.slots[index], &home.records[index]
	if reported.Id == home.id {
		circuits, hasUnknownCircuit := m.findLostCircuits(homeLayout, reported, lost)
		if homeSlot.countsOn(circuits, lost.Slot.Charger.PhaseMask) && (m.isFinal || !hasUnknownCircuit) {
			return true
		}
	}
	if hasAnswered := !homeSlot.isDraining && stored.isResponsive && !stored.isEstimate; !m.isFinal || hasAnswered || stored.isDrained() {
		return m.isFinal
	}
	layout, counted := homeLayout, homeSlot
	if reported.Id != home.id {
		layout = m.includeLostDepot(reported)
		counted = layout.includeForeignSlot(s.newForeignAddition(homeLayout, index, ""))
		if homeSlot.displacement = cmp.Or(homeSlot.displacement, &wire.Displacement{}); !slices.Contains(homeSlot.displacement.DepotIds, reported.Id) {
			homeSlot.displacement.DepotIds = append(homeSlot.displacement.DepotIds, reported.Id)
		}
	}
	circuits, _ := m.findLostCircuits(layout, reported, lost)
	counted.addDisplacement(circuits, lost.Slot.Charger.PhaseMask)
	layout.markRaised(counted.charger.Id)
	m.markChanged(homeLayout)
	return true
}

// findLostCircuits returns the circuits of layout on which a reported charger counts, with their ancestors.
// One that layout lacks may be any circuit that the report lacks, under another id.
func (m *lostEpochMerge) findLostCircuits(layout *depotLayout, reported *wire.Depot, lost *wire.LostCharger) (circuits circuitSet, hasUnknownCircuit bool) {
	reportedPaths, paths := m.getPaths(reported), m.getPaths(layout.getLastConfig())
	circuitIDs := slices.Clone(reportedPaths.extendCircuits(nil, lost.Slot.CircuitIds...))
	hasUnknownCircuit = slices.ContainsFunc(circuitIDs, func(id string) bool { return paths.circuitPaths[id] == nil })
	if hasUnknownCircuit {
		for _, circuit := range paths.config.GetCircuits() {
			if reportedPaths.circuitPaths[circuit.Id] == nil {
				circuitIDs = append(circuitIDs, circuit.Id)
			}
		}
	}
	return paths.extendCircuits(nil, append(circuitIDs, lost.Slot.CircuitIds...)...), hasUnknownCircuit
}

// getPaths returns a layout that has only the circuits of config.
func (m *lostEpochMerge) getPaths(config *wire.Depot) *depotLayout {
	if m.paths[config] == nil {
		m.paths[config] = &depotLayout{}
		m.paths[config].setConfig(config)
	}
	return m.paths[config]
}

func (s *slot) countsOn(circuits circuitSet, phaseMask uint32) bool {
	return phaseMask&^(s.charger.PhaseMask|s.displacement.GetPhaseMask()) == 0 && !slices.ContainsFunc(circuits, func(id string) bool {
		return !slices.Contains(s.circuitPath, id) && !slices.Contains(s.displacement.GetCircuitIds(), id)
	})
}

// addDisplacement makes the slot count on circuits and phases too. An active slot then drains.
func (s *slot) addDisplacement(circuits circuitSet, phaseMask uint32) {
	s.displacement = cmp.Or(s.displacement, &wire.Displacement{})
	circuitIDs := slices.DeleteFunc(slices.Concat(s.displacement.CircuitIds, circuits), func(id string) bool { return slices.Contains(s.circuitPath, id) })
	slices.Sort(circuitIDs)
	s.displacement.CircuitIds = slices.Compact(circuitIDs)
	s.displacement.PhaseMask |= phaseMask &^ s.charger.PhaseMask
}

// includeForeignSlot returns the slot with the id of added, which it adds if there is none.
func (l *depotLayout) includeForeignSlot(added foreignAddition) *slot {
	id := added.slot.charger.Id
	if index := l.findSlot(id); index >= 0 {
		return &l.slots[index]
	}
	index := slices.IndexFunc(l.foreignAdditions, func(other foreignAddition) bool { return other.slot.charger.Id == id })
	if index < 0 {
		index, l.foreignAdditions = len(l.foreignAdditions), append(l.foreignAdditions, added)
	}
	return &l.foreignAdditions[index].slot
}
