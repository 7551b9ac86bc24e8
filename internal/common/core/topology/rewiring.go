package topology

import (
	"fmt"
	"slices"
	"strings"
)

// maxNamedRewiredCount bounds each list of chargers in the result of DescribeUnconfirmedRewiring.
const maxNamedRewiredCount = 100

// ListRewiredChargers returns, in id order, the chargers of both before and after whose phases or path of
// circuits differ. A circuit or depot that only gets a new id is still the same one. Both arguments
// must be valid, and may leave out the depots that do not change.
func ListRewiredChargers(before, after []Depot) []string {
	if len(before) == 0 {
		return nil
	}
	oldWiring, newWiring := indexWiring(before), indexWiring(after)
	var rewiredIDs []string
	chargerIDsByMove := map[circuitPair][]string{}
	for id, old := range oldWiring.connections {
		switch current, exists := newWiring.connections[id]; {
		case !exists:
		case current.phases != old.phases:
			rewiredIDs = append(rewiredIDs, id)
		default:
			move := circuitPair{old.circuit, current.circuit}
			chargerIDsByMove[move] = append(chargerIDsByMove[move], id)
		}
	}

	// A rename pairs an id that disappears with one that appears, and neither with any other.
	renamesByMove, partnerCounts := map[circuitPair][]circuitPair{}, map[circuitKey]int{}
	isCounted := map[circuitPair]bool{}
	for move, chargerIDs := range chargerIDsByMove {
		renames, isPossible := listRenames(oldWiring, newWiring, move)
		if !isPossible {
			rewiredIDs = append(rewiredIDs, chargerIDs...)
			continue
		}
		renamesByMove[move] = renames
		for _, rename := range renames {
			if !isCounted[rename] {
				isCounted[rename] = true
				partnerCounts[rename.before]++
				partnerCounts[rename.after]++
			}
		}
	}
	isSplitOrMerge := func(rename circuitPair) bool {
		return partnerCounts[rename.before] > 1 || partnerCounts[rename.after] > 1
	}
	for move, renames := range renamesByMove {
		if slices.ContainsFunc(renames, isSplitOrMerge) {
			rewiredIDs = append(rewiredIDs, chargerIDsByMove[move]...)
		}
	}
	slices.Sort(rewiredIDs)
	return rewiredIDs
}

// SelectChargerIDs returns those of ids that depots list. It divides a confirmation among the parts of a change.
func SelectChargerIDs(depots []Depot, ids []string) []string {
	if len(ids) == 0 {
		return nil
	}
	connections := indexWiring(depots).connections
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		_, isListed := connections[id]
		return !isListed
	})
}

// circuitKey identifies a circuit in the fleet. Its circuitID is empty for the parent of a root.
type circuitKey struct {
	depotID, circuitID string
}

type circuitPair struct {
	before, after circuitKey
}

// connection is where a charger is wired.
type connection struct {
	circuit circuitKey
	phases  PhaseMask
}

type wiring struct {
	parentIDs map[circuitKey]string
	// connections is by charger id.
	connections map[string]connection
}

func indexWiring(depots []Depot) *wiring {
	w := &wiring{parentIDs: map[circuitKey]string{}, connections: map[string]connection{}}
	for _, depot := range depots {
		for _, circuit := range depot.Circuits {
			w.parentIDs[circuitKey{depot.ID, circuit.ID}] = circuit.Parent
		}
		for index := range depot.Chargers {
			charger := &depot.Chargers[index]
			w.connections[charger.ID] = connection{circuitKey{depot.ID, charger.Circuit}, charger.GetPhaseMask()}
		}
	}
	return w
}

func (w *wiring) hasCircuit(key circuitKey) bool {
	_, exists := w.parentIDs[key]
	return exists
}

// listRenames returns the renames under which the two circuits of move have the same path to the root, if there are such.
func listRenames(before, after *wiring, move circuitPair) (renames []circuitPair, isPossible bool) {
	pair := move
	for pair.before.circuitID != "" && pair.after.circuitID != "" {
		if pair.before != pair.after {
			if after.hasCircuit(pair.before) || before.hasCircuit(pair.after) {
				return nil, false
			}
			renames = append(renames, pair)
		}
		pair.before.circuitID, pair.after.circuitID = before.parentIDs[pair.before], after.parentIDs[pair.after]
	}
	return renames, pair.before.circuitID == pair.after.circuitID
}

// DescribeUnconfirmedRewiring returns how confirmedIDs differs from the result of ListRewiredChargers, or "" if it does not.
// A surplus id counts too: otherwise a list of all chargers would confirm every change.
func DescribeUnconfirmedRewiring(rewiredIDs, confirmedIDs []string) string {
	confirmedIDs = slices.Compact(slices.Sorted(slices.Values(confirmedIDs)))
	var clauses []string
	if missingIDs := subtractSorted(rewiredIDs, confirmedIDs); len(missingIDs) > 0 {
		clauses = append(clauses, fmt.Sprintf("the change puts %s on other circuits or phases, and a mistake there leaves a fuse unprotected",
			nameChargers(missingIDs)))
	}
	if surplusIDs := subtractSorted(confirmedIDs, rewiredIDs); len(surplusIDs) > 0 {
		clauses = append(clauses, fmt.Sprintf("the confirmation names %s, which the change does not rewire", nameChargers(surplusIDs)))
	}
	return strings.Join(clauses, "; ")
}

func subtractSorted(ids, excludedIDs []string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		_, isExcluded := slices.BinarySearch(excludedIDs, id)
		return isExcluded
	})
}

func nameChargers(ids []string) string {
	switch {
	case len(ids) == 1:
		return "charger " + ids[0]
	case len(ids) > maxNamedRewiredCount:
		return fmt.Sprintf("chargers %s and %d more", strings.Join(ids[:maxNamedRewiredCount], ", "), len(ids)-maxNamedRewiredCount)
	}
	return "chargers " + strings.Join(ids, ", ")
}
