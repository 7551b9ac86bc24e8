package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func validateReading(reading *wire.Reading) error {
	if len(reading.GetAmps()) != topology.PhaseCount {
		return invalid.Errorf("amps", reading.GetAmps(), "must have %d values, for L1, L2 and L3", topology.PhaseCount)
	}
	for _, amps := range reading.Amps {
		if err := invalid.CheckRange("amps", amps, 0, topology.MaxCircuitAmps); err != nil {
			return err
		}
	}
	return nil
}

func (s *State) checkReading(caller *wire.Token, reading *wire.Reading) *wire.Refusal {
	switch summary := s.getSummary(reading.DepotId); {
	case !token.CanReportBaseLoad(caller.Role):
		return refuse(wire.Refusal_CODE_FORBIDDEN, "token", caller.Id, "has the role %s; a reading needs the role meter, safety or admin", caller.Role)
	case !s.canAccessDepot(caller, reading.DepotId):
		return refuse(wire.Refusal_CODE_FORBIDDEN, "id", reading.DepotId, "is outside the depots to which token %s is limited", caller.Id)
	case !s.IsVersionAtLeast(Version2):
		return refuse(wire.Refusal_CODE_CONFLICT, "circuit", reading.CircuitId, "can have readings only once every node has been upgraded")
	case summary == nil:
		return refuse(wire.Refusal_CODE_NOT_FOUND, "id", reading.DepotId, "no such depot")
	case !summary.hasCircuit(reading.CircuitId):
		return refuse(wire.Refusal_CODE_NOT_FOUND, "circuit", reading.CircuitId, "depot %s has no such circuit", reading.DepotId)
	}
	return nil
}

// saveReading replaces a circuit's reading. It is no change of the depot's rules, and is not audited.
func (s *State) saveReading(write *wire.Write, caller *wire.Token, reading *wire.Reading) *wire.WriteResult {
	if refusal := s.checkReading(caller, reading); refusal != nil {
		return &wire.WriteResult{Refusal: refusal}
	}
	target := s.depots[reading.DepotId]
	isReplaced := func(stored *wire.Reading) bool { return stored.CircuitId == reading.CircuitId }
	saved := &wire.Reading{
		CircuitId: reading.CircuitId, Amps: reading.Amps, Sequence: reading.Sequence,
		Revision: s.revision + 1, UnixMicros: s.clock.unixMicros, CallUnixMicros: write.CallUnixMicros,
	}
	if index := slices.IndexFunc(target.readings, isReplaced); index >= 0 {
		if result := s.orderReading(saved, target.readings[index]); result != nil {
			return result
		}
	}
	if write.DryRun {
		return &wire.WriteResult{Preview: s.newPreview(&wire.DepotPreview{DepotId: target.id, Reading: saved})}
	}
	s.revision++
	target.readings = append(target.listReadingsExcept(isReplaced), saved)
	update := target.newUpdate()
	update.Readings = []*wire.Reading{saved}
	s.effects.addDepotUpdate(target.owner, update)
	return &wire.WriteResult{Version: s.revision}
}

// listReadingsExcept returns a copy, because snapshots and updates share d.readings.
func (d *depot) listReadingsExcept(isExcluded func(*wire.Reading) bool) []*wire.Reading {
	return slices.DeleteFunc(slices.Clone(d.readings), isExcluded)
}

// expireReadings follows the owner, so that no wall clock tells a successor that no grant depends on a reading (S17).
func (d *depot) expireReadings(revision uint64) {
	if len(d.readings) > 0 && d.readings[0].Revision <= revision {
		d.readings = d.listReadingsExcept(func(stored *wire.Reading) bool { return stored.Revision <= revision })
	}
}

func (c *configSummary) hasCircuit(id string) bool {
	_, exists := c.circuitIDs.Get(id)
	return exists
}

// assumeLostReadings replaces the readings of a restored depot that has a base load by a stale
// one of no circuit. Its owners then know that a grant may still depend on a lost reading (S17).
func (d *depot) assumeLostReadings(revision uint64) {
	d.readings = nil
	if slices.ContainsFunc(d.decodeLayout().config.GetCircuits(), func(circuit *wire.Circuit) bool { return circuit.MaxBaseLoadAmps > 0 }) {
		d.readings = []*wire.Reading{{Revision: revision}}
	}
}
