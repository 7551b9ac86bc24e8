package state

import (
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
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
	unidentified circuitSet
	// unidentifiedOrArrival adds those with a charger whose id is new to the fleet.
	unidentifiedOrArrival circuitSet
	// changesPhases is set if any charger is rephased: the phases may have been renumbered.
	changesPhases bool
	// isDepotIdentified is set if the depot keeps a charger, so that it is still the same site.
	isDepotIdentified bool
}

// displacer adds the displacements to the layouts of a plan.
type displacer struct {
	state         *State
	plan          *topologyPlan
	uncertainties map[*depotEdit]*uncertainty
	editsByDepot  map[*depot]*depotEdit
	// pairCount is checked against MaxDisplacementCount.
	pairCount int
}

// displaceChargers marks the slots of plan that must drain, and extends them to
// wherever their chargers may be wired. It changes only the plan.
func (s *State) displaceChargers(plan *topologyPlan) *wire.Refusal {
	d := &displacer{state: s, plan: plan, uncertainties: map[*depotEdit]*uncertainty{}, editsByDepot: map[*depot]*depotEdit{}}
	for _, edit := range plan.edits {
		d.uncertainties[edit], d.editsByDepot[edit.layout.depot] = s.findUncertainty(edit), edit
	}
	for _, edit := range plan.edits {
		if refusal := d.displaceWithinDepot(edit); refusal != nil {
			return refusal
		}
	}
	if refusal := d.displaceAcrossDepots(); refusal != nil {
		return refusal
	}
	for _, edit := range plan.edits {
		edit.recordDepartures()
		if d.isUnidentified(edit) && d.isVacated(edit.layout.depot) {
			edit.layout.mayHaveChangedSite = true
		}
	}
	return nil
}

func (s *State) findUncertainty(edit *depotEdit) *uncertainty {
	result := &uncertainty{}
	identified, changed, arrivals := edit.findIdentifiedCircuits(), map[string]bool{}, map[string]bool{}
	for id, charger := range edit.newChargers {
		if !edit.keepsPath(id) {
			edit.layout.addAncestors(changed, charger.Circuit)
		}
		if before := edit.oldChargers[id]; before != nil {
			result.isDepotIdentified = true
			result.changesPhases = result.changesPhases || before.PhaseMask != charger.PhaseMask
		} else if s.chargers.getCharger(id) == (chargerLocation{}) {
			arrivals[charger.Circuit] = true
		}
	}
	oldRatings := map[string]int32{}
	for _, circuit := range edit.oldConfig.GetCircuits() {
		oldRatings[circuit.Id] = circuit.RatingAmps
	}
	for _, circuit := range edit.newConfig.GetCircuits() {
		if circuit.RatingAmps != oldRatings[circuit.Id] || !slices.Equal(edit.oldPaths[circuit.Id], edit.layout.circuitPaths[circuit.Id]) {
			edit.layout.addAncestors(changed, circuit.Id)
		}
	}
	maps.DeleteFunc(changed, func(id string, _ bool) bool { return identified[id] })
	result.unidentified = edit.layout.extendCircuits(nil, slices.Collect(maps.Keys(changed))...)
	result.unidentifiedOrArrival = edit.layout.extendCircuits(result.unidentified, slices.Collect(maps.Keys(arrivals))...)
	return result
}

// circuitSet has sorted circuit ids, and the ancestors of each. It is never modified, so the chargers of a renamed depot share one.
type circuitSet []string

func (s circuitSet) hasCircuit(id string) bool {
	_, exists := slices.BinarySearch(s, id)
	return exists
}

// extendCircuits returns set with those of circuitIDs that exist, and their ancestors.
func (l *depotLayout) extendCircuits(set circuitSet, circuitIDs ...string) circuitSet {
	added := map[string]bool{}
	l.addAncestors(added, circuitIDs...)
	maps.DeleteFunc(added, func(id string, _ bool) bool { return set.hasCircuit(id) })
	if len(added) == 0 {
		return set
	}
	extended := make(circuitSet, 0, len(set)+len(added))
	for _, id := range slices.Sorted(maps.Keys(added)) {
		index, _ := slices.BinarySearch(set, id)
		extended, set = append(append(extended, set[:index]...), id), set[index:]
	}
	return append(extended, set...)
}

// addAncestors adds those of circuitIDs that exist, and their ancestors, to a set
// that only this method has added to.
func (l *depotLayout) addAncestors(set map[string]bool, circuitIDs ...string) {
	for _, circuitID := range circuitIDs {
		for _, id := range l.circuitPaths[circuitID] {
			if set[id] {
				break
			}
			set[id] = true
		}
	}
}

func (d *displacer) displaceWithinDepot(edit *depotEdit) *wire.Refusal {
	layout := edit.layout
	// The depot's id may now denote another site, as when two depots swap their ids.
	hasLostAllChargers := d.isUnidentified(edit) && len(edit.oldChargers) > 0 && !d.state.isReplaying(migrate.DepotIDDenotesOneSite)
	for index := range layout.slots {
		slot := &layout.slots[index]
		chargerID := slot.getChargerID()
		isInPlace := edit.keepsPath(chargerID) && layout.isConfiguredAt(edit.newChargers[chargerID], slot)
		if isInPlace || layout.depot.records[index].isDrained() && !d.state.waitsForHomeSlot(slot.isForeign) {
			continue
		}
		// A removed depot keeps its circuits, and its chargers stay on those that they count on.
		if edit.newConfig != nil || d.state.isReplaying(migrate.NoRemovedConfigs) {
			d.displaceSlot(edit, slot, d.findPossibleCircuits(edit, chargerID))
		}
		// An edit that undoes a removal ends the drain, unless the wire is in doubt.
		slot.isDraining = slot.isRetiring || hasLostAllChargers || !layout.isConfiguredAt(edit.newChargers[chargerID], slot)
		if refusal := d.checkPairCount(edit); refusal != nil {
			return refusal
		}
	}
	return nil
}

// findPossibleCircuits returns the circuits of the edited depot to which the edit
// may have assigned the wire of a draining charger.
func (d *displacer) findPossibleCircuits(edit *depotEdit, chargerID string) circuitSet {
	circuits := d.uncertainties[edit].unidentified
	if config := edit.newChargers[chargerID]; config != nil {
		circuits = edit.layout.extendCircuits(circuits, config.Circuit)
	} else if !d.isConfigured(chargerID) {
		circuits = d.uncertainties[edit].unidentifiedOrArrival
	}
	d.pairCount += len(circuits)
	return circuits
}

// isConfigured reports whether any depot lists the charger after the change.
func (d *displacer) isConfigured(chargerID string) bool {
	before := d.state.chargers.getCharger(chargerID).configuredDepot
	if edit := d.editsByDepot[before]; edit != nil {
		return d.plan.findDestination(edit, chargerID) != nil
	}
	return before != nil || d.plan.arrivals[chargerID] != nil
}

// displaceSlot makes the slot count on circuits too.
func (d *displacer) displaceSlot(edit *depotEdit, slot *slot, circuits circuitSet) {
	// A former circuit may have new ancestors.
	formerIDs := slices.DeleteFunc(slices.Concat(slot.circuitPath, slot.displacement.GetCircuitIds()), circuits.hasCircuit)
	circuitIDs := slices.Clip(edit.layout.extendCircuits(circuits, formerIDs...))
	for _, id := range slot.circuitPath {
		if index, exists := slices.BinarySearch(circuitIDs, id); exists {
			circuitIDs = slices.Concat(circuitIDs[:index], circuitIDs[index+1:])
		}
	}
	phaseMask := slot.displacement.GetPhaseMask() | edit.newChargers[slot.getChargerID()].GetPhaseMask()
	if d.uncertainties[edit].changesPhases {
		phaseMask = uint32(topology.AllPhases)
	}
	phaseMask &^= slot.charger.PhaseMask
	if len(circuitIDs) > 0 || phaseMask != 0 || slot.displacement != nil {
		slot.displacement = &wire.Displacement{
			CircuitIds: circuitIDs, PhaseMask: phaseMask, DepotIds: slot.displacement.GetDepotIds(),
		}
	}
}

func (d *displacer) checkPairCount(edit *depotEdit) *wire.Refusal {
	if d.pairCount <= MaxDisplacementCount {
		return nil
	}
	return refuse(wire.Refusal_CODE_LIMIT_EXCEEDED, "depots", edit.id,
		"the chargers that must drain may be on too many circuits: more than %d pairs of charger and circuit; "+
			"remove those chargers in a write of their own, let them drain or isolate them, and then apply the change", MaxDisplacementCount)
}
