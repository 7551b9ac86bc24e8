package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
)

// Ids are not identities. So each old circuit is first paired with the new one that may describe the same fuse, and
// every check then compares those pairs, whether or not their ids differ. See journal/bugs/rename-skips-confirmation.md.

// circuitSuccessor is a circuit of the new config of destination.
type circuitSuccessor struct {
	circuit     *wire.Circuit
	destination *DepotEdit
}

// successorTable is indexed by the id of an old circuit. It lacks those that have no successor.
type successorTable map[string]circuitSuccessor

// findSuccessors pairs the circuits of edit's old config. destinations are the edits whose new config may describe the same site.
func (p *TopologyPlan) findSuccessors(edit *DepotEdit, destinations []*DepotEdit) successorTable {
	successors := successorTable{}
	var removed []*wire.Circuit
	for _, circuit := range edit.OldConfig.Circuits {
		if kept := edit.GetNewView().getCircuit(circuit.Id); kept != nil {
			successors[circuit.Id] = circuitSuccessor{kept, edit}
		} else {
			removed = append(removed, circuit)
		}
	}
	if len(removed) == 0 {
		return successors
	}
	commonAncestors, groups := p.findCommonAncestors(edit), p.followChargers(edit)
	var vacated []*wire.Circuit
	for _, circuit := range removed {
		if group, root := groups[circuit.Id], edit.GetNewView().getCircuit(""); group == nil && circuit.Parent == "" && root != nil {
			successors[circuit.Id] = circuitSuccessor{root, edit}
		} else if group == nil {
			vacated = append(vacated, circuit)
		} else if successor := group.selectSuccessor(edit, circuit, commonAncestors[circuit.Id]); successor != nil {
			successors[circuit.Id] = circuitSuccessor{successor, group.destination}
		}
	}
	for _, destination := range destinations {
		if destination.NewConfig != nil {
			vacated = successors.addVacatedCircuits(edit, vacated, destination)
		}
	}
	return successors
}

// selectSuccessor returns one of ancestors, which are the new circuits above the whole group of a removed circuit, or nil if there is none.
func (g *chargerGroup) selectSuccessor(source *DepotEdit, circuit *wire.Circuit, ancestors []*wire.Circuit) *wire.Circuit {
	removedIDs := slices.DeleteFunc(slices.Clone(g.oldAncestorIDs), func(id string) bool { return source.GetNewView().getCircuit(id) != nil })
	candidates := slices.DeleteFunc(slices.Clone(ancestors), func(candidate *wire.Circuit) bool { return g.destination.OldPaths[candidate.Id] != nil })
	switch {
	case len(candidates) == len(removedIDs): // Each rename keeps its position.
		return candidates[slices.Index(removedIDs, circuit.Id)]
	case len(ancestors) == 0:
		return nil
	case len(candidates) == 0:
		candidates = ancestors
	}
	if index := slices.IndexFunc(candidates, func(candidate *wire.Circuit) bool { return candidate.Id == circuit.Id }); index >= 0 {
		return candidates[index]
	}
	return slices.MinFunc(candidates, func(a, b *wire.Circuit) int {
		return cmp.Compare(len(compareCircuits(source.ID, circuit, a)), len(compareCircuits(source.ID, circuit, b)))
	})
}

// addVacatedCircuits pairs removed circuits that no remaining charger identifies with added ones. It returns those that are left.
func (t successorTable) addVacatedCircuits(source *DepotEdit, vacated []*wire.Circuit, destination *DepotEdit) (unpaired []*wire.Circuit) {
	if len(vacated) == 0 {
		return nil
	}
	isTaken := map[*wire.Circuit]bool{}
	for _, successor := range t {
		isTaken[successor.circuit] = true
	}
	added := slices.DeleteFunc(slices.Clone(destination.NewConfig.Circuits), func(circuit *wire.Circuit) bool {
		return destination.OldPaths[circuit.Id] != nil || isTaken[circuit]
	})
	getNewParentID := func(circuit *wire.Circuit) string {
		if parent := t[circuit.Parent]; parent.destination == destination {
			return parent.circuit.Id
		}
		return circuit.Parent
	}
	// pair takes the key of a circuit under the new id of its parent.
	pair := func(circuits []*wire.Circuit, getKey func(circuit *wire.Circuit, parentID string) string) (left []*wire.Circuit) {
		left, added = pairElements(circuits, added,
			func(circuit *wire.Circuit) string { return getKey(circuit, getNewParentID(circuit)) },
			func(circuit *wire.Circuit) string { return getKey(circuit, circuit.Parent) },
			(*wire.Circuit).GetRatingAmps, func(before, after *wire.Circuit) { t[before.Id] = circuitSuccessor{after, destination} })
		return left
	}
	levels := map[int][]*wire.Circuit{}
	for _, circuit := range pair(vacated, func(circuit *wire.Circuit, _ string) string { return circuit.Id }) {
		depth := len(source.OldPaths[circuit.Id])
		levels[depth] = append(levels[depth], circuit)
	}
	subtreeKeys := encodeSubtrees(source.OldConfig, destination.NewConfig)
	for _, depth := range slices.Sorted(maps.Keys(levels)) {
		level := pair(levels[depth], func(circuit *wire.Circuit, parentID string) string { return parentID + "/" + subtreeKeys[circuit] })
		level = pair(level, encodeCircuitFields)
		unpaired = append(unpaired, pair(level, func(_ *wire.Circuit, parentID string) string { return parentID })...)
	}
	// Only a base load identifies a circuit that has another parent too.
	return pair(unpaired, func(circuit *wire.Circuit, _ string) string {
		if circuit.MaxBaseLoadAmps == 0 {
			return circuit.Id
		}
		return encodeCircuitFields(circuit, "")
	})
}

// encodeCircuitFields returns a key that is equal for circuits that differ only in their ids.
func encodeCircuitFields(circuit *wire.Circuit, parentID string) string {
	fields := circuit.CloneVT()
	fields.Id, fields.Parent, fields.HighReadingAmps = "", parentID, 0
	return string(facts.AppendMessage(nil, fields))
}

// encodeSubtrees returns a key for each circuit of configs, which is equal for those whose subtrees differ only in their ids.
func encodeSubtrees(configs ...*wire.Depot) map[*wire.Circuit]string {
	keys := map[*wire.Circuit]string{}
	var encodeChildren func(parentID string, children map[string][]*wire.Circuit) []string
	encodeChildren = func(parentID string, children map[string][]*wire.Circuit) (childKeys []string) {
		for _, child := range children[parentID] {
			keys[child] = fmt.Sprintf("%x%s", encodeCircuitFields(child, ""), encodeChildren(child.Id, children))
			childKeys = append(childKeys, keys[child])
		}
		slices.Sort(childKeys)
		return childKeys
	}
	for _, config := range configs {
		encodeChildren("", groupByParent(config))
	}
	return keys
}

// pairElements calls handlePair for elements of before and after with equal keys, and returns those that are left. Among several with
// one key, it pairs the highest currents of before with the lowest of after, so that a pair rises only if every other choice has one that does.
func pairElements[E comparable](before, after []E, getOldKey, getNewKey func(E) string, getAmps func(E) int32, handlePair func(before, after E)) (leftBefore, leftAfter []E) {
	groupByKey := func(elements []E, getKey func(E) string) map[string][]E {
		groups := map[string][]E{}
		for _, element := range slices.SortedStableFunc(slices.Values(elements), func(a, b E) int { return cmp.Compare(getAmps(a), getAmps(b)) }) {
			key := getKey(element)
			groups[key] = append(groups[key], element)
		}
		return groups
	}
	oldGroups, newGroups, isPaired := groupByKey(before, getOldKey), groupByKey(after, getNewKey), map[E]bool{}
	for _, key := range slices.Sorted(maps.Keys(oldGroups)) {
		oldGroup, newGroup := oldGroups[key], newGroups[key]
		for index, element := range oldGroup[max(len(oldGroup)-len(newGroup), 0):] {
			isPaired[element], isPaired[newGroup[index]] = true, true
			handlePair(element, newGroup[index])
		}
	}
	dropPaired := func(elements []E) []E {
		return slices.DeleteFunc(slices.Clone(elements), func(element E) bool { return isPaired[element] })
	}
	return dropPaired(before), dropPaired(after)
}

// listNewIDs returns the ids of the successors that destination has.
func (t successorTable) listNewIDs(destination *DepotEdit) map[string]string {
	newIDs := make(map[string]string, len(t))
	for id, successor := range t {
		if successor.destination == destination {
			newIDs[id] = successor.circuit.Id
		}
	}
	return newIDs
}

// findPairedAncestor returns the id of the nearest circuit above one of edit's old config that has a successor, or "".
func (t successorTable) findPairedAncestor(edit *DepotEdit, circuit *wire.Circuit) string {
	for _, id := range edit.OldPaths[circuit.Id][1:] {
		if _, exists := t[id]; exists {
			return id
		}
	}
	return ""
}

// ListDepotRenames returns the old and the new id of each removed depot whose chargers go to one new depot, unless that also gets those of another removed one.
func (p *TopologyPlan) ListDepotRenames() (renames [][2]string) {
	sourceCounts := map[string]int{}
	for _, edit := range p.Edits {
		if edit.NewConfig != nil {
			continue
		}
		successors := p.listNewSuccessors(edit.OldConfig)
		for _, successor := range successors {
			sourceCounts[successor.ID]++
		}
		if len(successors) == 1 {
			renames = append(renames, [2]string{edit.ID, successors[0].ID})
		}
	}
	return slices.DeleteFunc(renames, func(rename [2]string) bool { return sourceCounts[rename[1]] > 1 })
}
