package meter

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
)

// FindRenames returns the new ids by the old ones, if the edit to depot only renames circuits, drains no charger,
// and removes the id of a circuit that has a reading. Otherwise it returns nil.
func (s *Readings) FindRenames(depot *layout.Layout) map[string]string {
	losesCircuit := func(r Reading) bool {
		_, exists := depot.FindCircuit(r.GetCircuitId())
		return r.Reading != nil && !exists
	}
	if s.IsEmpty() || !slices.ContainsFunc(s.byCircuit[:len(s.layout.Circuits)], losesCircuit) {
		return nil
	}
	renames, _ := depot.DescribeWiring().FindRenames(s.layout.DescribeWiring())
	return renames
}

// putWithCopy also gives the reading of a renamed circuit to its new id, with the same end. The store keeps
// only the original, so a successor takes that reading for stale.
func (s *Readings) putWithCopy(reading Reading) (isNew bool) {
	isNew = s.put(reading)
	if newID, isRenamed := s.renames[reading.CircuitId]; isRenamed {
		reading.Reading, reading.isCopy = reading.CloneVT(), true
		reading.CircuitId = newID
		isNew = s.put(reading) || isNew
	}
	return isNew
}
