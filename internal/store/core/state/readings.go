package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

const actionResetReading = "reset_reading"

func (s *State) checkReading(caller *wire.Token, reading *wire.Reading) *wire.Refusal {
	switch summary := s.getSummary(reading.DepotId); {
	case !token.CanReportBaseLoad(caller.Role):
		return refuse(wire.Refusal_CODE_FORBIDDEN, "token", caller.Id, "has the role %s; a reading needs the role meter, safety or admin", caller.Role)
	case reading.IsStale && !isAdmin(caller):
		return refuse(wire.Refusal_CODE_FORBIDDEN, "token", caller.Id, "has the role %s; resetting a reading needs the role admin", caller.Role)
	case !s.canAccessDepot(caller, reading.DepotId):
		return refuse(wire.Refusal_CODE_FORBIDDEN, "id", reading.DepotId, "is outside the depots to which token %s is limited", caller.Id)
	case s.isReplaying(migrate.NoWattsTotalsOrReadings):
		return refuse(wire.Refusal_CODE_CONFLICT, "circuit", reading.CircuitId, "can have readings only once every node has been upgraded")
	case summary == nil:
		return refuse(wire.Refusal_CODE_NOT_FOUND, "id", reading.DepotId, "no such depot")
	case !summary.hasCircuit(reading.CircuitId):
		return refuse(wire.Refusal_CODE_NOT_FOUND, "circuit", reading.CircuitId, "depot %s has no such circuit", reading.DepotId)
	}
	return s.depots[reading.DepotId].checkExport(reading)
}

// saveReading replaces a circuit's reading. It is no change of the depot's rules, and is not audited.
func (s *State) saveReading(write *wire.Write, caller *wire.Token, reading *wire.Reading) *wire.WriteResult {
	if refusal := s.checkReading(caller, reading); refusal != nil {
		return &wire.WriteResult{Refusal: refusal}
	}
	target := s.depots[reading.DepotId]
	amps := target.summary.resolveAmps(reading)
	isReplaced := func(stored *wire.Reading) bool { return stored.CircuitId == reading.CircuitId }
	saved := &wire.Reading{
		CircuitId: reading.CircuitId, Amps: amps, NetWatts: target.summary.resolveNetWatts(reading), Sequence: reading.Sequence,
		Revision: s.revision + 1, UnixMicros: s.clock.unixMicros, CallUnixMicros: write.CallUnixMicros, BackSumMicros: s.clock.replicated.GetBackSumMicros(),
		PeriodMicros: target.getMeterPeriodMicros(reading.CircuitId),
		// A token from before a restore may have been revoked since, so its readings free nothing.
		IsStale: reading.IsStale || s.recovery.Restricts(caller.Id),
	}
	var latest *wire.Reading
	if index := slices.IndexFunc(target.readings, isReplaced); index >= 0 {
		latest = target.readings[index]
	}
	if len(saved.Amps) == 0 && len(latest.GetObservedMaxAmps()) > 0 && s.isReadingRecent(latest) {
		return s.resetObservedMax(write, target, latest)
	}
	if result := s.checkReplacement(caller, saved, latest); result != nil {
		return result
	}
	if !s.isReplaying(migrate.NoObservedMaximum) {
		saved.ObservedMaxAmps = target.computeObservedMax(latest, amps)
	}
	if write.DryRun {
		return &wire.WriteResult{Preview: s.newPreview(&wire.DepotPreview{DepotId: target.id, Reading: saved})}
	}
	// Beside readings that all have the same time, a successor could not tell that another meter has stopped (S17).
	if s.endsVersion4Readings(s.effects.clockLeadMicros) {
		saved.IsStale = true
		target.markReadingsStale()
	}
	s.revision++
	s.putReading(target, saved)
	s.recordReadingEvidence(target, saved)
	s.scheduleRepeats(target)
	if reading.IsStale {
		s.recordAudit(write.TokenId, actionResetReading, target.id+"/"+reading.CircuitId)
	}
	return &wire.WriteResult{Version: s.revision}
}

// checkReplacement returns nil if saved may replace latest, which is nil if the circuit has no reading.
func (s *State) checkReplacement(caller *wire.Token, saved, latest *wire.Reading) *wire.WriteResult {
	switch isReset := len(saved.Amps) == 0; {
	case isReset && len(latest.GetAmps()) == 0:
		return &wire.WriteResult{Refusal: refuse(wire.Refusal_CODE_CONFLICT, "circuit", saved.CircuitId, "has no reading, so there is nothing to reset")}
	case isReset && s.isReadingRecent(latest):
		return &wire.WriteResult{Refusal: refuse(wire.Refusal_CODE_CONFLICT, "circuit", saved.CircuitId,
			"has a reading from the last %v; only that of a meter that has stopped can be reset", wire.ReadingDuration)}
	case isReset, len(latest.GetAmps()) == 0:
		return nil
	}
	if result := s.orderReading(saved, latest); result != nil || !saved.IsStale {
		return result
	}
	highest := listHighestAmps(saved, latest)
	if slices.Equal(highest, latest.Amps) && !slices.Equal(highest, saved.Amps) {
		return &wire.WriteResult{Refusal: refuse(wire.Refusal_CODE_FORBIDDEN, "token", caller.Id, "%s", s.recovery.ExplainRestriction())}
	}
	saved.Amps = highest
	return nil
}

// isReadingRecent reports whether limits may still rest on the reading.
func (s *State) isReadingRecent(latest *wire.Reading) bool {
	ageMicros := s.clock.getMonotonicMicros() - latest.UnixMicros - latest.BackSumMicros
	return 0 <= ageMicros && ageMicros < wire.ReadingDuration.Microseconds()
}

// listHighestAmps returns the higher of two readings on each phase.
func listHighestAmps(a, b *wire.Reading) []int32 {
	amps := slices.Clone(a.Amps)
	for phase := range amps {
		amps[phase] = max(amps[phase], b.Amps[phase])
	}
	return amps
}

// listReadingsExcept returns a copy, because snapshots and updates share d.readings.
func (d *depot) listReadingsExcept(isExcluded func(*wire.Reading) bool) []*wire.Reading {
	return slices.DeleteFunc(slices.Clone(d.readings), isExcluded)
}

// expireReadings follows the owner, so that no wall clock tells a successor that no grant depends on a reading (S17).
func (d *depot) expireReadings(write *wire.DepotWrite) {
	if len(d.readings) > 0 && d.readings[0].Revision <= write.ExpiredReadingRevision {
		d.readings = d.listReadingsExcept(func(stored *wire.Reading) bool {
			_, isKept := slices.BinarySearch(write.KeptReadingRevisions, stored.Revision)
			return stored.Revision <= write.ExpiredReadingRevision && !isKept
		})
	}
}

func (c *configSummary) hasCircuit(id string) bool {
	_, exists := c.circuitIDs.Get(id)
	return exists
}

// markReadingsStale keeps the depot's next owners from freeing current by its present readings.
func (d *depot) markReadingsStale() {
	d.readings = slices.Clone(d.readings)
	for index, reading := range d.readings {
		d.readings[index] = reading.CloneVT()
		d.readings[index].IsStale = true
	}
}

// endAllReadings follows a clock whose dates no longer show their ages. An owner whose own clock stalls could not tell them (S17).
func (s *State) endAllReadings() {
	for _, target := range s.sortedDepots {
		for _, reading := range target.readings {
			if reading.IsStale {
				continue
			}
			s.revision++ // An owner ignores a revision that it has.
			ended := reading.CloneVT()
			ended.IsStale, ended.Revision = true, s.revision
			s.putReading(target, ended)
		}
	}
}

// assumeLostReadings ends the readings of a restored depot, so that only a high one still counts. A depot with
// a base load also gets one of no circuit. Its owners then know that a grant may depend on a lost reading (S17).
func (d *depot) assumeLostReadings(config *wire.Depot, revision uint64) {
	d.markReadingsStale()
	if slices.ContainsFunc(config.GetCircuits(), func(circuit *wire.Circuit) bool { return circuit.MaxBaseLoadAmps > 0 }) {
		d.readings = append(d.readings, &wire.Reading{Revision: revision, IsStale: true})
	}
}
