package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// Depots are renamed, split and merged too, so a draining charger may be wired to
// another depot than the one that counts it. That depot then gets a foreign slot
// with a copy of the charger's ceilings. To its owner this is a draining charger
// that never connects: it counts at its limit ceiling for one lease, and at its
// fallback ceiling after that. The copy is an upper bound, because a draining charger
// is granted nothing but 0 A, and is made again if the home depot finds that the charger draws more.
// The slot ends when the charger has drained at home.

// foreignSeparator joins the ids of charger and home depot. No valid id has it.
const foreignSeparator = "@"

// foreignAddition is a draining slot that has no record in its depot yet. It is foreign unless a restore has lost it.
type foreignAddition struct {
	slot    slot
	record  record
	binding binding
}

// getChargerID returns the id under which the slot's device connects.
func (s *slot) getChargerID() string {
	id, _, _ := strings.Cut(s.charger.Id, foreignSeparator)
	return id
}

// recordDepartures lets a later edit recognise the depot by its former chargers.
func (e *depotEdit) recordDepartures() {
	ids := slices.DeleteFunc(e.layout.departedChargerIDs, func(id string) bool { return e.newChargers[id] != nil })
	for _, charger := range e.oldConfig.GetChargers() {
		if e.newChargers[charger.Id] == nil {
			ids = append(ids, charger.Id)
		}
	}
	e.layout.departedChargerIDs = ids[max(0, len(ids)-topology.MaxChargersPerDepot):]
}

// displaceAcrossDepots gives each edited depot a foreign slot for the draining
// chargers of its predecessors: the depots whose wires it may have taken over.
func (d *displacer) displaceAcrossDepots() *wire.Refusal {
	predecessors := d.findPredecessors()
	finder := &drainFinder{
		displacer: d, layouts: map[*depot]*depotLayout{}, indexes: map[*depot]map[string]int{}, drainingIDs: map[*depot][]string{},
	}
	for _, edit := range d.plan.edits {
		counted := map[string]bool{}
		for index := range edit.layout.slots {
			counted[edit.layout.slots[index].getChargerID()] = true
		}
		for _, predecessor := range predecessors[edit] {
			for _, chargerID := range finder.listDrainingIDs(predecessor) {
				d.pairCount++
				if !counted[chargerID] {
					counted[chargerID] = true
					finder.addForeignSlot(edit, chargerID)
				}
				if refusal := d.checkPairCount(edit); refusal != nil {
					return refusal
				}
			}
		}
	}
	return nil
}

// findPredecessors returns, in id order, the depots from which each edit takes a
// charger. A depot that keeps none of its chargers, such as a new one, may also be
// any removed or likewise unidentified depot that no other such depot continues.
func (d *displacer) findPredecessors() map[*depotEdit][]*depot {
	departedFrom := map[string][]*depot{}
	for _, depot := range d.state.sortedDepots {
		for _, id := range depot.departedChargerIDs {
			if d.plan.arrivals[id] != nil {
				departedFrom[id] = append(departedFrom[id], depot)
			}
		}
	}
	predecessors, isContinued := map[*depotEdit][]*depot{}, map[*depot]bool{}
	for _, edit := range d.plan.edits {
		sources := map[*depot]bool{}
		for id := range edit.newChargers {
			if edit.oldChargers[id] == nil {
				location := d.state.chargers.getCharger(id)
				sources[location.configuredDepot], sources[location.countingDepot] = true, true
				for _, depot := range departedFrom[id] {
					sources[depot] = true
				}
			}
		}
		delete(sources, nil)
		delete(sources, edit.layout.depot)
		predecessors[edit] = slices.SortedFunc(maps.Keys(sources), func(a, b *depot) int { return cmp.Compare(a.id, b.id) })
		if d.isUnidentified(edit) {
			maps.Copy(isContinued, sources)
		}
	}
	var vacated []*depot
	for _, depot := range d.state.sortedDepots {
		// If an earlier edit gave the id to another site, it is that site which is continued.
		if depot.mayHaveChangedSite || d.isVacated(depot) && !isContinued[depot] {
			vacated = append(vacated, depot)
		}
	}
	for _, edit := range d.plan.edits {
		if d.isUnidentified(edit) {
			predecessors[edit] = append(predecessors[edit], vacated...)
		}
	}
	return predecessors
}

func (d *displacer) isUnidentified(edit *depotEdit) bool {
	return edit.newConfig != nil && !d.uncertainties[edit].isDepotIdentified
}

// isVacated reports whether chargers drain in the depot, whose id may no longer denote their site.
func (d *displacer) isVacated(depot *depot) bool {
	if edit := d.editsByDepot[depot]; edit != nil {
		hasDrainingSlot := slices.ContainsFunc(edit.layout.slots, func(slot slot) bool { return slot.isDraining })
		return hasDrainingSlot && !d.uncertainties[edit].isDepotIdentified
	}
	return depot.summary == nil
}

// drainFinder decodes depots that the change does not edit, and adds one to the
// plan only if it changes.
type drainFinder struct {
	*displacer
	layouts map[*depot]*depotLayout
	// indexes maps the charger ids of a layout to their slots.
	indexes     map[*depot]map[string]int
	drainingIDs map[*depot][]string
}

// listDrainingIDs returns the chargers that drain in the depot after the change, foreign ones included.
func (f *drainFinder) listDrainingIDs(depot *depot) []string {
	ids, isCached := f.drainingIDs[depot]
	if !isCached {
		for _, slot := range f.getLayout(depot).slots {
			if slot.isDraining {
				ids = append(ids, slot.getChargerID())
			}
		}
		f.drainingIDs[depot] = ids
	}
	return ids
}

func (f *drainFinder) getLayout(depot *depot) *depotLayout {
	if layout := cmp.Or(f.plan.layouts.byDepot[depot], f.layouts[depot]); layout != nil {
		return layout
	}
	f.layouts[depot] = depot.decodeLayout()
	return f.layouts[depot]
}

// findHomeSlot returns the layout that counts a charger under its own id, and the slot's index.
func (f *drainFinder) findHomeSlot(chargerID string) (*depotLayout, int) {
	home := f.getLayout(f.state.chargers.getCharger(chargerID).countingDepot)
	if f.indexes[home.depot] == nil {
		f.indexes[home.depot] = home.indexSlots()
	}
	return home, f.indexes[home.depot][chargerID]
}

// addForeignSlot counts a draining charger in the edited depot, if it may be wired there.
func (f *drainFinder) addForeignSlot(edit *depotEdit, chargerID string) {
	circuits := f.findPossibleCircuits(edit, chargerID)
	// An unidentified depot needs the slot even now, for the chargers that it gains later.
	if len(circuits) == 0 && !f.isUnidentified(edit) {
		return
	}
	home, index := f.findHomeSlot(chargerID)
	homeSlot := &home.slots[index]
	if homeSlot.displacement == nil {
		homeSlot.displacement = &wire.Displacement{}
	}
	// If it is wired to the other site, its current adds to a total even beside a more loaded phase at home.
	if !f.state.isReplaying(migrate.DepotIDDenotesOneSite) && len(f.state.totals.list) > 0 {
		homeSlot.displacement.PhaseMask = uint32(topology.AllPhases) &^ homeSlot.charger.PhaseMask
	}
	if !slices.Contains(homeSlot.displacement.DepotIds, edit.id) {
		homeSlot.displacement.DepotIds = append(homeSlot.displacement.DepotIds, edit.id)
	}
	if f.plan.layouts.byDepot[home.depot] == nil {
		f.plan.layouts.addLayout(home)
	}

	added := f.state.newForeignAddition(home, index, edit.newChargers[chargerID].GetCircuit())
	f.displaceSlot(edit, &added.slot, circuits)
	edit.layout.foreignAdditions = append(edit.layout.foreignAdditions, added)
}

// newForeignAddition copies the slot of home at index, without its displacement. circuitID may be empty.
func (s *State) newForeignAddition(home *depotLayout, index int, circuitID string) foreignAddition {
	config := home.slots[index].charger.CloneVT()
	config.Id += foreignSeparator + home.depot.id
	// Two depots need not number their phases alike.
	config.Circuit, config.PhaseMask = circuitID, uint32(topology.AllPhases)
	return foreignAddition{slot: slot{charger: config, isDraining: true, isForeign: true}, record: s.newForeignRecord(home.depot.records[index])}
}
