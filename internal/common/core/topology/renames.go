package topology

import (
	"maps"
	"slices"
)

// Wiring is one description of a depot. V holds all values of a circuit but its id and its parent.
type Wiring[V comparable] struct {
	Circuits map[string]V
	// Connections is indexed by charger id.
	Connections map[string]Connection
}

// Connection is how a charger is wired and controlled.
type Connection struct {
	// CircuitPath has the ids of its circuit and that circuit's ancestors.
	CircuitPath []string
	PhaseMask   uint32
	Protocol    string
}

// OnlyRenamesCircuitsOf reports whether w has the chargers of previous on circuits that differ at most in their ids, and reuses no id.
// Even if a new id denotes another fuse, its chargers together then fit the former one too (S13).
func (w Wiring[V]) OnlyRenamesCircuitsOf(previous Wiring[V]) bool {
	_, onlyRenames := w.FindRenames(previous)
	return onlyRenames
}

// FindRenames is OnlyRenamesCircuitsOf, and also returns the new id of each renamed circuit above a charger, by its old id.
func (w Wiring[V]) FindRenames(previous Wiring[V]) (renames map[string]string, onlyRenames bool) {
	newIDs, oldIDs := map[string]string{}, map[string]string{}
	isRename := func(oldID, newID string) bool {
		if pairedID, isPaired := newIDs[oldID]; isPaired || oldIDs[newID] != "" {
			return pairedID == newID
		}
		newIDs[oldID], oldIDs[newID] = newID, oldID
		_, isOldIDKept := w.Circuits[oldID]
		_, isNewIDReused := previous.Circuits[newID]
		return oldID == newID || !isOldIDKept && !isNewIDReused && previous.Circuits[oldID] == w.Circuits[newID]
	}
	onlyRenames = maps.EqualFunc(previous.Connections, w.Connections, func(before, after Connection) bool {
		return before.PhaseMask == after.PhaseMask && before.Protocol == after.Protocol && slices.EqualFunc(before.CircuitPath, after.CircuitPath, isRename)
	})
	if !onlyRenames {
		return nil, false
	}
	maps.DeleteFunc(newIDs, func(oldID, newID string) bool { return oldID == newID })
	return newIDs, true
}
