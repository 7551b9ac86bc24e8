package fleet

import (
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

// This file decides on which circuits a draining charger counts (S13).
//
// An edit does not say whether it renames a circuit, corrects the record or
// announces a move, so an id need not denote the same wire afterwards. The one
// assumption is that a charger whose path of ids is unchanged is still on the same
// wire. That identifies the circuits on its path. A draining charger is therefore on
//
//   - its former circuits, if their ids have kept their meaning,
//   - any circuit that is not identified, which may be one of those under another id,
//   - the circuit on which it is now configured, or
//   - if it is configured nowhere, that of any charger with a new id, which may be itself.
//
// It counts on all of these and their ancestors, and each further edit adds to them.
// See journal/topology-edits.md.

// MaxDisplacementCount bounds the pairs of draining charger and possible circuit that
// one topology write computes. Renaming a root makes each charger count on each circuit.
const MaxDisplacementCount = 2_000_000

// uncertainty is what one edit leaves open about the wires of its depot.
type uncertainty struct {
	// unidentified has the circuits that are new, changed or have gained a charger, and feed no
	// charger that has kept its path.
	unidentified CircuitSet
	// unidentifiedOrArrival adds those with a charger whose id is new to the fleet.
	unidentifiedOrArrival CircuitSet
	// changesPhases is set if any charger is rephased: the phases may have been renumbered.
	changesPhases bool
	// isDepotIdentified is set if the depot keeps a charger, so that it is still the same site.
	isDepotIdentified bool
}

// displacer adds the displacements to the layouts of a plan.
type displacer struct {
	fleet         *Fleet
	plan          *TopologyPlan
	uncertainties map[*DepotEdit]*uncertainty
	editsByDepot  map[*Depot]*DepotEdit
	// pairCount is checked against MaxDisplacementCount.
	pairCount int
}

// DisplaceChargers marks the slots of plan that must drain, and extends them to
// wherever their chargers may be wired. It changes only the plan.
func (f *Fleet) DisplaceChargers(plan *TopologyPlan) *wire.Refusal {
	d := &displacer{fleet: f, plan: plan, uncertainties: map[*DepotEdit]*uncertainty{}, editsByDepot: map[*Depot]*DepotEdit{}}
	for _, edit := range plan.Edits {
		d.uncertainties[edit], d.editsByDepot[edit.Layout.Depot] = f.findUncertainty(edit), edit
	}
	for _, edit := range plan.Edits {
		if refusal := d.displaceWithinDepot(edit); refusal != nil {
			return refusal
		}
	}
	if refusal := d.displaceAcrossDepots(); refusal != nil {
		return refusal
	}
	for _, edit := range plan.Edits {
		edit.recordDepartures()
		if d.isUnidentified(edit) && d.isVacated(edit.Layout.Depot) {
			edit.Layout.mayHaveChangedSite = true
		}
	}
	return nil
}

func (f *Fleet) findUncertainty(edit *DepotEdit) *uncertainty {
	result := &uncertainty{}
	identified, changed, arrivals := edit.findIdentifiedCircuits(), map[string]bool{}, map[string]bool{}
	for id, charger := range edit.NewChargers {
		if !edit.KeepsPath(id) {
			edit.Layout.addAncestors(changed, charger.Circuit)
		}
		if before := edit.OldChargers[id]; before != nil {
			result.isDepotIdentified = true
			result.changesPhases = result.changesPhases || before.PhaseMask != charger.PhaseMask
		} else if f.Chargers.GetCharger(id) == (ChargerLocation{}) {
			arrivals[charger.Circuit] = true
		}
	}
	oldRatings := map[string]int32{}
	for _, circuit := range edit.OldConfig.GetCircuits() {
		oldRatings[circuit.Id] = circuit.RatingAmps
	}
	for _, circuit := range edit.NewConfig.GetCircuits() {
		if circuit.RatingAmps != oldRatings[circuit.Id] || !slices.Equal(edit.OldPaths[circuit.Id], edit.Layout.CircuitPaths[circuit.Id]) {
			edit.Layout.addAncestors(changed, circuit.Id)
		}
	}
	maps.DeleteFunc(changed, func(id string, _ bool) bool { return identified[id] })
	result.unidentified = edit.Layout.ExtendCircuits(nil, slices.Collect(maps.Keys(changed))...)
	result.unidentifiedOrArrival = edit.Layout.ExtendCircuits(result.unidentified, slices.Collect(maps.Keys(arrivals))...)
	return result
}

// CircuitSet has sorted circuit ids, and the ancestors of each. It is never modified, so the chargers of a renamed depot share one.
type CircuitSet []string

func (s CircuitSet) hasCircuit(id string) bool {
	_, exists := slices.BinarySearch(s, id)
	return exists
}

// ExtendCircuits returns set with those of circuitIDs that exist, and their ancestors.
func (l *Layout) ExtendCircuits(set CircuitSet, circuitIDs ...string) CircuitSet {
	added := map[string]bool{}
	l.addAncestors(added, circuitIDs...)
	maps.DeleteFunc(added, func(id string, _ bool) bool { return set.hasCircuit(id) })
	if len(added) == 0 {
		return set
	}
	extended := make(CircuitSet, 0, len(set)+len(added))
	for _, id := range slices.Sorted(maps.Keys(added)) {
		index, _ := slices.BinarySearch(set, id)
		extended, set = append(append(extended, set[:index]...), id), set[index:]
	}
	return append(extended, set...)
}

// addAncestors adds those of circuitIDs that exist, and their ancestors, to a set
// that only this method has added to.
func (l *Layout) addAncestors(set map[string]bool, circuitIDs ...string) {
	for _, circuitID := range circuitIDs {
		for _, id := range l.CircuitPaths[circuitID] {
			if set[id] {
				break
			}
			set[id] = true
		}
	}
}

func (d *displacer) displaceWithinDepot(edit *DepotEdit) *wire.Refusal {
	layout, isRename := edit.Layout, d.fleet.onlyRenamesCircuits(edit)
	// The depot's id may now denote another site, as when two depots swap their ids.
	hasLostAllChargers := d.isUnidentified(edit) && len(edit.OldChargers) > 0 && !d.fleet.IsReplaying(migrate.DepotIDDenotesOneSite)
	for index := range layout.Slots {
		slot := &layout.Slots[index]
		chargerID := slot.GetChargerID()
		if isRename && !slot.IsDraining && layout.Depot.Records[index].HasAnswered() {
			slot.CircuitPath = layout.CircuitPaths[edit.NewChargers[chargerID].Circuit]
			continue
		}
		isInPlace := edit.KeepsPath(chargerID) && layout.IsConfiguredAt(edit.NewChargers[chargerID], slot)
		if isInPlace || layout.Depot.Records[index].IsDrained() && !d.fleet.WaitsForHomeSlot(slot.IsForeign) {
			continue
		}
		// A removed depot keeps its circuits, and its chargers stay on those that they count on.
		if edit.NewConfig != nil || d.fleet.IsReplaying(migrate.NoRemovedConfigs) {
			d.displaceSlot(edit, slot, d.findPossibleCircuits(edit, chargerID))
		}
		// An edit that undoes a removal ends the drain, unless the wire is in doubt.
		slot.IsDraining = slot.IsRetiring || hasLostAllChargers || !layout.IsConfiguredAt(edit.NewChargers[chargerID], slot)
		if refusal := d.checkPairCount(edit); refusal != nil {
			return refusal
		}
	}
	return nil
}

// findPossibleCircuits returns the circuits of the edited depot to which the edit
// may have assigned the wire of a draining charger.
func (d *displacer) findPossibleCircuits(edit *DepotEdit, chargerID string) CircuitSet {
	circuits := d.uncertainties[edit].unidentified
	if config := edit.NewChargers[chargerID]; config != nil {
		circuits = edit.Layout.ExtendCircuits(circuits, config.Circuit)
	} else if !d.isConfigured(chargerID) {
		circuits = d.uncertainties[edit].unidentifiedOrArrival
	}
	d.pairCount += len(circuits)
	return circuits
}

// isConfigured reports whether any depot lists the charger after the change.
func (d *displacer) isConfigured(chargerID string) bool {
	before := d.fleet.Chargers.GetCharger(chargerID).ConfiguredDepot
	if edit := d.editsByDepot[before]; edit != nil {
		return d.plan.FindDestination(edit, chargerID) != nil
	}
	return before != nil || d.plan.Arrivals[chargerID] != nil
}

// displaceSlot makes the slot count on circuits too.
func (d *displacer) displaceSlot(edit *DepotEdit, slot *Slot, circuits CircuitSet) {
	// A former circuit may have new ancestors.
	formerIDs := slices.DeleteFunc(slices.Concat(slot.CircuitPath, slot.Displacement.GetCircuitIds()), circuits.hasCircuit)
	circuitIDs := slices.Clip(edit.Layout.ExtendCircuits(circuits, formerIDs...))
	for _, id := range slot.CircuitPath {
		if index, exists := slices.BinarySearch(circuitIDs, id); exists {
			circuitIDs = slices.Concat(circuitIDs[:index], circuitIDs[index+1:])
		}
	}
	phaseMask := slot.Displacement.GetPhaseMask() | edit.NewChargers[slot.GetChargerID()].GetPhaseMask()
	if d.uncertainties[edit].changesPhases {
		phaseMask = uint32(topology.AllPhases)
	}
	phaseMask &^= slot.Charger.PhaseMask
	if len(circuitIDs) > 0 || phaseMask != 0 || slot.Displacement != nil {
		slot.Displacement = &wire.Displacement{
			CircuitIds: circuitIDs, PhaseMask: phaseMask, DepotIds: slot.Displacement.GetDepotIds(),
		}
	}
}

func (d *displacer) checkPairCount(edit *DepotEdit) *wire.Refusal {
	if d.pairCount <= MaxDisplacementCount {
		return nil
	}
	return refusals.Newf(wire.Refusal_CODE_LIMIT_EXCEEDED, "depots", edit.ID,
		"the chargers that must drain may be on too many circuits: more than %d pairs of charger and circuit; "+
			"remove those chargers in a write of their own, let them drain or isolate them, and then apply the change", MaxDisplacementCount)
}
