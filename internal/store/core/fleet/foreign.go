package fleet

import (
	"cmp"
	"maps"
	"math"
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

// ForeignSeparator joins the ids of charger and home depot. No valid id has it.
const ForeignSeparator = "@"

// ForeignAddition is a draining slot that has no record in its depot yet. It is foreign unless a restore has lost it.
type ForeignAddition struct {
	Slot    Slot
	Record  Record
	Binding Binding
}

// GetChargerID returns the id under which the slot's device connects.
func (s *Slot) GetChargerID() string {
	id, _, _ := strings.Cut(s.Charger.Id, ForeignSeparator)
	return id
}

// recordDepartures lets a later edit recognise the depot by its former chargers.
func (e *DepotEdit) recordDepartures() {
	ids := slices.DeleteFunc(e.Layout.departedChargerIDs, func(id string) bool { return e.NewChargers[id] != nil })
	for _, charger := range e.OldConfig.GetChargers() {
		if e.NewChargers[charger.Id] == nil {
			ids = append(ids, charger.Id)
		}
	}
	e.Layout.departedChargerIDs = ids[max(0, len(ids)-topology.MaxChargersPerDepot):]
}

// displaceAcrossDepots gives each edited depot a foreign slot for the draining
// chargers of its predecessors: the depots whose wires it may have taken over.
func (d *displacer) displaceAcrossDepots() *wire.Refusal {
	predecessors := d.findPredecessors()
	finder := &drainFinder{
		displacer: d, layouts: map[*Depot]*Layout{}, indexes: map[*Depot]map[string]int{}, drainingIDs: map[*Depot][]string{},
	}
	for _, edit := range d.plan.Edits {
		counted := map[string]bool{}
		for index := range edit.Layout.Slots {
			counted[edit.Layout.Slots[index].GetChargerID()] = true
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
func (d *displacer) findPredecessors() map[*DepotEdit][]*Depot {
	departedFrom := map[string][]*Depot{}
	for _, depot := range d.fleet.SortedDepots {
		for _, id := range depot.departedChargerIDs {
			if d.plan.Arrivals[id] != nil {
				departedFrom[id] = append(departedFrom[id], depot)
			}
		}
	}
	predecessors, isContinued := map[*DepotEdit][]*Depot{}, map[*Depot]bool{}
	for _, edit := range d.plan.Edits {
		sources := map[*Depot]bool{}
		for id := range edit.NewChargers {
			if edit.OldChargers[id] == nil {
				location := d.fleet.Chargers.GetCharger(id)
				sources[location.ConfiguredDepot], sources[location.CountingDepot] = true, true
				for _, depot := range departedFrom[id] {
					sources[depot] = true
				}
			}
		}
		delete(sources, nil)
		delete(sources, edit.Layout.Depot)
		predecessors[edit] = slices.SortedFunc(maps.Keys(sources), func(a, b *Depot) int { return cmp.Compare(a.ID, b.ID) })
		if d.isUnidentified(edit) {
			maps.Copy(isContinued, sources)
		}
	}
	var vacated []*Depot
	for _, depot := range d.fleet.SortedDepots {
		// If an earlier edit gave the id to another site, it is that site which is continued.
		if depot.mayHaveChangedSite || d.isVacated(depot) && !isContinued[depot] {
			vacated = append(vacated, depot)
		}
	}
	for _, edit := range d.plan.Edits {
		if d.isUnidentified(edit) {
			predecessors[edit] = append(predecessors[edit], vacated...)
		}
	}
	return predecessors
}

func (d *displacer) isUnidentified(edit *DepotEdit) bool {
	return edit.NewConfig != nil && !d.uncertainties[edit].isDepotIdentified
}

// isVacated reports whether chargers drain in the depot, whose id may no longer denote their site.
func (d *displacer) isVacated(depot *Depot) bool {
	if edit := d.editsByDepot[depot]; edit != nil {
		hasDrainingSlot := slices.ContainsFunc(edit.Layout.Slots, func(slot Slot) bool { return slot.IsDraining })
		return hasDrainingSlot && !d.uncertainties[edit].isDepotIdentified
	}
	return depot.Summary == nil
}

// drainFinder decodes depots that the change does not edit, and adds one to the
// plan only if it changes.
type drainFinder struct {
	*displacer
	layouts map[*Depot]*Layout
	// indexes maps the charger ids of a layout to their slots.
	indexes     map[*Depot]map[string]int
	drainingIDs map[*Depot][]string
}

// listDrainingIDs returns the chargers that drain in the depot after the change, foreign ones included.
func (f *drainFinder) listDrainingIDs(depot *Depot) []string {
	ids, isCached := f.drainingIDs[depot]
	if !isCached {
		for _, slot := range f.getLayout(depot).Slots {
			if slot.IsDraining {
				ids = append(ids, slot.GetChargerID())
			}
		}
		f.drainingIDs[depot] = ids
	}
	return ids
}

func (f *drainFinder) getLayout(depot *Depot) *Layout {
	if layout := cmp.Or(f.plan.Layouts.ByDepot[depot], f.layouts[depot]); layout != nil {
		return layout
	}
	f.layouts[depot] = depot.DecodeLayout()
	return f.layouts[depot]
}

// findHomeSlot returns the layout that counts a charger under its own id, and the slot's index.
func (f *drainFinder) findHomeSlot(chargerID string) (*Layout, int) {
	home := f.getLayout(f.fleet.Chargers.GetCharger(chargerID).CountingDepot)
	if f.indexes[home.Depot] == nil {
		f.indexes[home.Depot] = home.IndexSlots()
	}
	return home, f.indexes[home.Depot][chargerID]
}

// addForeignSlot counts a draining charger in the edited depot, if it may be wired there.
func (f *drainFinder) addForeignSlot(edit *DepotEdit, chargerID string) {
	circuits := f.findPossibleCircuits(edit, chargerID)
	// An unidentified depot needs the slot even now, for the chargers that it gains later.
	if len(circuits) == 0 && !f.isUnidentified(edit) {
		return
	}
	home, index := f.findHomeSlot(chargerID)
	homeSlot := &home.Slots[index]
	if homeSlot.Displacement == nil {
		homeSlot.Displacement = &wire.Displacement{}
	}
	// If it is wired to the other site, its current adds to a total even beside a more loaded phase at home.
	if !f.fleet.IsReplaying(migrate.DepotIDDenotesOneSite) && f.fleet.Host.HasTotals() {
		homeSlot.Displacement.PhaseMask = uint32(topology.AllPhases) &^ homeSlot.Charger.PhaseMask
	}
	if !slices.Contains(homeSlot.Displacement.DepotIds, edit.ID) {
		homeSlot.Displacement.DepotIds = append(homeSlot.Displacement.DepotIds, edit.ID)
	}
	if f.plan.Layouts.ByDepot[home.Depot] == nil {
		f.plan.Layouts.AddLayout(home)
	}

	added := f.fleet.NewForeignAddition(home, index, edit.NewChargers[chargerID].GetCircuit())
	f.displaceSlot(edit, &added.Slot, circuits)
	edit.Layout.ForeignAdditions = append(edit.Layout.ForeignAdditions, added)
}

// NewForeignAddition copies the slot of home at index, without its displacement. circuitID may be empty.
func (f *Fleet) NewForeignAddition(home *Layout, index int, circuitID string) ForeignAddition {
	config := home.Slots[index].Charger.CloneVT()
	config.Id += ForeignSeparator + home.Depot.ID
	// Two depots need not number their phases alike.
	config.Circuit, config.PhaseMask = circuitID, uint32(topology.AllPhases)
	return ForeignAddition{Slot: Slot{Charger: config, IsDraining: true, IsForeign: true}, Record: f.NewForeignRecord(home.Depot.Records[index])}
}

// WaitsForHomeSlot reports whether a slot stays even at ceilings of 0 A. The owner of a foreign slot
// lowers them by time alone, and only the home depot can learn that the charger ignores its limit.
func (f *Fleet) WaitsForHomeSlot(isForeign bool) bool {
	return isForeign && !f.IsReplaying(migrate.UnraisedForeignRecords)
}

// NewForeignRecord returns the copy of a draining charger's record that another depot counts.
func (f *Fleet) NewForeignRecord(home Record) Record {
	home.TargetAmps, home.DemandMinAmps, home.DemandMaxAmps, home.IsStopped = 0, 0, 0, false
	if home.Binding = (BindingSpan{}); home.IsDelegated {
		home.VoidExpiry()
	}
	// The home depot's owner may yet find that a clock jump has delayed the steps, and the copy would not follow.
	if !f.IsReplaying(migrate.UnloweredForeignRecords) {
		home.StepDelayMillis = math.MaxUint32
	}
	// Totals rely on the owner counting the whole fallback; see duplicates.go.
	if !f.IsReplaying(migrate.UnraisedForeignRecords) && home.GetPinnedAmps() < home.FallbackCeilingAmps {
		home.steps = ""
	}
	return home
}
