package state

import (
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
)

// advanceClock sets the clock from an entry and switches the scheduled rules. Only update, which may be nil, can set it back.
func (s *State) advanceClock(unixMicros int64, offsets []*wire.ZoneOffset, update *wire.ClockUpdate) {
	previous := s.rules.Clock
	isHeld := unixMicros < previous.UnixMicros && update.GetStepMicros() >= 0 && !s.isVersion4StepBack(unixMicros)
	if !isHeld {
		s.rules.Clock.UnixMicros = unixMicros
	}
	if update != nil {
		s.applyClockUpdate(update, &previous)
	}
	if !s.isReplaying(migrate.UnsummedClockJumps) {
		s.clockJumps.recordStep(previous.UnixMicros, s.rules.Clock.UnixMicros)
	}
	if s.rules.Clock.UnixMicros < previous.UnixMicros && !s.isReplaying(migrate.UnrecordedClockSteps) {
		s.recordStepBack(previous.UnixMicros)
	}
	s.switchRules(s.rules.ListDueIDs(&previous, s.rules.Clock.MergeOffsets(offsets, isHeld)), &previous)
	s.rules.Set.AdvanceEnds(s.rules.Clock.GetEarliest())
	if mayUnderstateAges(update, &previous) || s.endsVersion4Readings(previous.UnixMicros-unixMicros) {
		s.endAllReadings()
	}
}

// switchWideRule gives a change of the rule's phase the revision activationRevision.
func (s *State) switchWideRule(rule *wire.Rule, previous *rulebook.Clock, activationRevision uint64) {
	if !s.isKeptOnce(rule) {
		s.switchRuleInDepots(rule, previous, activationRevision)
	} else if s.rules.Clock.HasWidePhaseChanged(rule, previous) {
		s.revision = activationRevision
		s.recordWideChange(rule, !s.rules.Clock.HasRuleEnded(rule))
	}
}

func (s *State) switchRuleInDepots(rule *wire.Rule, previous *rulebook.Clock, activationRevision uint64) {
	for _, depot := range s.rules.AppendTargetDepots(nil, s.rules.ResolveRule(rule)) {
		if phase := s.rules.Clock.GetRulePhase(rule, depot); s.rules.IsSwitchSent(previous.GetRulePhase(rule, depot), phase) {
			s.revision = activationRevision
			s.addRuleToUpdate(s.recordScheduledChange(depot), rule, phase)
		}
	}
}

// recordScheduledChange is recordRuleChange for a change by the clock, whose reading the owner gets with it.
func (s *State) recordScheduledChange(depot *fleet.Depot) *wire.DepotUpdate {
	update := s.recordRuleChange(depot)
	if update.Clock == nil {
		update.Clock = s.rules.Clock.BuildReading()
	}
	return update
}

// IsScheduleDue reports whether an entry with this time may start, end or expire a rule, change a budget or repeat a reading.
// The leader then proposes one, even if it is empty. It also proposes one whenever
// a UTC offset may have changed. IsScheduleDue is read-only.
func (s *State) IsScheduleDue(unixMicros int64) bool {
	return s.rules.FindNextBoundary() <= unixMicros || s.findExcessEndedRule(false) != "" || s.totals.Table.IsDivisionDue(unixMicros) || s.isRepeatDue(unixMicros)
}

// GetUnixMicros returns the time by which schedules are judged. It is read-only.
func (s *State) GetUnixMicros() int64 {
	return s.rules.Clock.UnixMicros
}

// ListTimeZones returns the zones whose offsets the leader keeps current: all that
// an entry has ever listed. It is read-only.
func (s *State) ListTimeZones() []string {
	return slices.Sorted(maps.Keys(s.rules.Clock.OffsetSeconds))
}
