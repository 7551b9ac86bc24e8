package topology

import (
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

// CheckAmbiguousIDs refuses a new depot or circuit whose id differs from another only in letter case or
// in trailing periods. Both may be one fuse, whose rating would then be granted twice. Ids that before
// has already are accepted. It reads only the ids of depots and circuits. The error is an *invalid.Error.
func CheckAmbiguousIDs(before, after []Depot) error {
	storedDepots := make(map[string]*Depot, len(before))
	for index := range before {
		storedDepots[before[index].ID] = &before[index]
	}
	var errs invalid.List
	depotIDs := spellings{}
	for index := range after {
		depot, stored := &after[index], storedDepots[after[index].ID]
		if otherID := depotIDs.findConflict(depot.ID, stored == nil); otherID != "" {
			errs.Add(newAmbiguityError("depots.id", depot.ID, "depot "+invalid.Shorten(otherID)))
		}
		errs.Add(checkAmbiguousCircuitIDs(stored, depot))
	}
	return errs.Err()
}

// checkAmbiguousCircuitIDs takes a nil before for a new depot.
func checkAmbiguousCircuitIDs(before, after *Depot) error {
	isStored := map[string]bool{}
	if before != nil {
		for _, circuit := range before.Circuits {
			isStored[circuit.ID] = true
		}
	}
	var errs invalid.List
	circuitIDs := spellings{}
	for _, circuit := range after.Circuits {
		if otherID := circuitIDs.findConflict(circuit.ID, !isStored[circuit.ID]); otherID != "" {
			errs.Add(newAmbiguityError("circuits.id", circuit.ID, NameCircuit(invalid.Shorten(after.ID), invalid.Shorten(otherID))))
		}
	}
	return errs.Err()
}

func newAmbiguityError(field, id, otherSubject string) error {
	return invalid.Errorf(field, id, "is ambiguous, because it differs from %s only in letter case or a trailing period; "+
		"spell both alike if they are the same, and otherwise give them clearly different ids", otherSubject)
}

// spellings maps each normalized id to its first spelling.
type spellings map[string]spelling

type spelling struct {
	id    string
	isNew bool
}

// findConflict records id, and returns an earlier spelling of it if either is new, or "".
func (s spellings) findConflict(id string, isNew bool) (otherID string) {
	key := strings.ToLower(strings.TrimRight(id, "."))
	first, exists := s[key]
	if !exists {
		s[key] = spelling{id, isNew}
	} else if first.id != id && (isNew || first.isNew) {
		return first.id
	}
	return ""
}
