package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/access"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

const actionResetReading = "reset_reading"

func (s *State) checkReading(caller *wire.Token, reading *wire.Reading) *wire.Refusal {
	switch summary := s.fleet.GetSummary(reading.DepotId); {
	case !token.CanReportBaseLoad(caller.Role):
		return refusals.Newf(wire.Refusal_CODE_FORBIDDEN, "token", caller.Id, "has the role %s; a reading needs the role meter, safety or admin", caller.Role)
	case reading.IsStale && !access.IsAdmin(caller):
		return refusals.Newf(wire.Refusal_CODE_FORBIDDEN, "token", caller.Id, "has the role %s; resetting a reading needs the role admin", caller.Role)
	case !s.access.CanAccessDepot(caller, reading.DepotId):
		return refusals.Newf(wire.Refusal_CODE_FORBIDDEN, "id", reading.DepotId, "is outside the depots to which token %s is limited", caller.Id)
	case s.isReplaying(migrate.NoWattsTotalsOrReadings):
		return refusals.Newf(wire.Refusal_CODE_CONFLICT, "circuit", reading.CircuitId, "can have readings only once every node has been upgraded")
	case summary == nil:
		return refusals.Newf(wire.Refusal_CODE_NOT_FOUND, "id", reading.DepotId, "no such depot")
	case !summary.HasCircuit(reading.CircuitId):
		return refusals.Newf(wire.Refusal_CODE_NOT_FOUND, "circuit", reading.CircuitId, "depot %s has no such circuit", reading.DepotId)
	case reading.DeadlineMicros != 0 && s.rules.Clock.GetMonotonicMicros() > reading.DeadlineMicros && !s.isReplaying(migrate.ReadingsWithoutDeadlines):
		return refusals.Newf(wire.Refusal_CODE_CONFLICT, "Ampgrant-Deadline", reading.DeadlineMicros, "had passed when the reading reached the store, so it was discarded")
	}
	return s.fleet.Depots[reading.DepotId].CheckExport(reading)
}

// saveReading replaces a circuit's reading. It is no change of the depot's rules, and is not audited.
func (s *State) saveReading(write *wire.Write, caller *wire.Token, reading *wire.Reading) *wire.WriteResult {
	if refusal := s.checkReading(caller, reading); refusal != nil {
		return &wire.WriteResult{Refusal: refusal}
	}
	target := s.fleet.Depots[reading.DepotId]
	amps := target.Summary.ResolveAmps(reading)
	isReplaced := func(stored *wire.Reading) bool { return stored.CircuitId == reading.CircuitId }
	saved := &wire.Reading{
		CircuitId: reading.CircuitId, Amps: amps, NetWatts: target.Summary.ResolveNetWatts(reading), Sequence: reading.Sequence,
		Revision: s.revision + 1, UnixMicros: s.rules.Clock.UnixMicros, CallUnixMicros: write.CallUnixMicros, BackSumMicros: s.rules.Clock.Replicated.GetBackSumMicros(),
		PeriodMicros: target.GetMeterPeriodMicros(reading.CircuitId),
		// A token from before a restore may have been revoked since, so its readings free nothing.
		IsStale: reading.IsStale || s.recovery.Restricts(caller.Id),
	}
	if !s.isReplaying(migrate.RoundedReadingPower) {
		saved.NetWatts = target.Summary.ResolveUnroundedWatts(reading)
	}
	var latest *wire.Reading
	if index := slices.IndexFunc(target.Readings, isReplaced); index >= 0 {
		latest = target.Readings[index]
	}
	if len(saved.Amps) == 0 && len(latest.GetObservedMaxAmps()) > 0 && s.isReadingRecent(latest) {
		return s.resetObservedMax(write, target, latest)
	}
	if result := s.checkReplacement(caller, saved, latest); result != nil {
		return result
	}
	if !s.isReplaying(migrate.NoObservedMaximum) {
		saved.ObservedMaxAmps = target.ComputeObservedMax(latest, amps)
	}
	if write.DryRun {
		return &wire.WriteResult{Preview: s.newPreview(&wire.DepotPreview{DepotId: target.ID, Reading: saved})}
	}
	// Beside readings that all have the same time, a successor could not tell that another meter has stopped (S17).
	if s.endsVersion4Readings(s.effects.clockLeadMicros) {
		saved.IsStale = true
		target.MarkReadingsStale()
	}
	s.revision++
	s.putReading(target, saved)
	s.recordReadingEvidence(target, saved)
	s.scheduleRepeats(target)
	if reading.IsStale {
		s.recordAudit(write.TokenId, actionResetReading, target.ID+"/"+reading.CircuitId)
	}
	return &wire.WriteResult{Version: s.revision}
}

// checkReplacement returns nil if saved may replace latest, which is nil if the circuit has no reading.
func (s *State) checkReplacement(caller *wire.Token, saved, latest *wire.Reading) *wire.WriteResult {
	switch isReset := len(saved.Amps) == 0; {
	case isReset && len(latest.GetAmps()) == 0:
		return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_CONFLICT, "circuit", saved.CircuitId, "has no reading, so there is nothing to reset")}
	case isReset && s.isReadingRecent(latest):
		return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_CONFLICT, "circuit", saved.CircuitId,
			"has a reading from the last %v; only that of a meter that has stopped can be reset", wire.ReadingDuration)}
	case isReset, len(latest.GetAmps()) == 0:
		return nil
	}
	if result := s.orderReading(saved, latest); result != nil || !saved.IsStale {
		return result
	}
	highest := listHighestAmps(saved, latest)
	if slices.Equal(highest, latest.Amps) && !slices.Equal(highest, saved.Amps) {
		return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_FORBIDDEN, "token", caller.Id, "%s", s.recovery.ExplainRestriction())}
	}
	saved.Amps = highest
	return nil
}

// isReadingRecent reports whether limits may still rest on the reading.
func (s *State) isReadingRecent(latest *wire.Reading) bool {
	ageMicros := s.rules.Clock.GetMonotonicMicros() - latest.UnixMicros - latest.BackSumMicros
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

// endAllReadings follows a clock whose dates no longer show their ages. An owner whose own clock stalls could not tell them (S17).
func (s *State) endAllReadings() {
	for _, target := range s.fleet.SortedDepots {
		for _, reading := range target.Readings {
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
