package state

import (
	"bytes"
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

const never = rules.Never

func (c *clock) hasRuleEnded(rule *wire.Rule) bool {
	return rule.EndUnixMicros != nil && *rule.EndUnixMicros <= c.getEarliest()
}

func (c *clock) isRuleActive(rule *wire.Rule, depot *depot) bool {
	return !hasSchedule(rule) || c.isActive(rule.GetSchedule(), c.offsetSeconds[depot.lastSummary.timeZone])
}

// rulePhase is what a depot's owner must know of a rule.
type rulePhase uint8

const (
	// phaseAbsent is a rule that has ended, or does not apply to the depot.
	phaseAbsent rulePhase = iota
	phaseScheduled
	phaseActive
)

// getRulePhase needs a rule that applies to the depot.
func (c *clock) getRulePhase(rule *wire.Rule, depot *depot) rulePhase {
	if !hasSchedule(rule) {
		return phaseActive
	}
	return c.getPhase(rule.GetSchedule(), c.offsetSeconds[depot.lastSummary.timeZone])
}

func (c *clock) getPhase(schedule rules.Schedule, offsetSeconds int32) rulePhase {
	switch _, endMicros := schedule.GetRange(); {
	case c.isActive(schedule, offsetSeconds):
		return phaseActive
	case endMicros <= c.getEarliest():
		return phaseAbsent
	default:
		return phaseScheduled
	}
}

// isEarly reports whether an active rule has started only because clocks disagree. It keeps its steps for the start by the store's clock (S18).
func (c *clock) isEarly(schedule rules.Schedule, offsetSeconds int32) bool {
	return c.replicated.GetLeadMicros() > 0 && !schedule.IsActive(c.unixMicros, offsetSeconds)
}

// iterateOffsets yields the UTC offset of every time zone, and that of an unknown one.
func (c *clock) iterateOffsets(yield func(int32) bool) {
	if yield(0) {
		maps.Values(c.offsetSeconds)(yield)
	}
}

func hasSchedule(rule *wire.Rule) bool {
	return rule != nil && (rule.StartUnixMicros != nil || rule.EndUnixMicros != nil || rule.Daily != nil)
}

// advanceClock sets the clock from an entry and switches the scheduled rules. Only update, which may be nil, can set it back.
func (s *State) advanceClock(unixMicros int64, offsets []*wire.ZoneOffset, update *wire.ClockUpdate) {
	previous := s.clock
	isHeld := unixMicros < previous.unixMicros && update.GetStepMicros() >= 0 && !s.isVersion4StepBack(unixMicros)
	if !isHeld {
		s.clock.unixMicros = unixMicros
	}
	if update != nil {
		s.applyClockUpdate(update, &previous)
	}
	if !s.isReplaying(migrate.UnsummedClockJumps) {
		s.clockJumps.recordStep(previous.unixMicros, s.clock.unixMicros)
	}
	if s.clock.unixMicros < previous.unixMicros && !s.isReplaying(migrate.UnrecordedClockSteps) {
		s.recordStepBack(previous.unixMicros)
	}
	s.switchRules(s.listDueIDs(&previous, s.clock.mergeOffsets(offsets, isHeld)), &previous)
	s.rules.AdvanceEnds(s.clock.getEarliest())
	if mayUnderstateAges(update, &previous) || s.endsVersion4Readings(previous.unixMicros-unixMicros) {
		s.endAllReadings()
	}
}

// listDueIDs returns, in order, the ids of all rules whose phase may have changed since previous.
func (s *State) listDueIDs(previous *clock, hasOffsetChanged bool) [][]byte {
	moves := []ruleset.Move{
		{FromMicros: previous.getLatest(), ToMicros: s.clock.getLatest()},
		{FromMicros: previous.getEarliest(), ToMicros: s.clock.getEarliest()},
	}
	ids := s.rules.ListCrossedIDs(slices.Compact(moves), s.clock.iterateOffsets, hasOffsetChanged && s.hasDepotOffsetChanged(previous))
	if !hasOffsetChanged {
		return ids
	}
	// The phases of wide rules are kept for every zone, even for one without a depot.
	for _, rule := range s.rules.ListWideRules() {
		if rule.Daily != nil {
			ids = append(ids, []byte(rule.Id))
		}
	}
	slices.SortFunc(ids, bytes.Compare)
	return slices.CompactFunc(ids, bytes.Equal)
}

// findNextBoundary returns the first date after the clock's at which a rule may start or end, or never.
func (s *State) findNextBoundary() int64 {
	c := &s.clock
	return min(c.getStartDate(s.rules.FindNextBoundary(c.getLatest(), c.iterateOffsets)), c.getEndDate(s.rules.FindNextBoundary(c.getEarliest(), c.iterateOffsets)))
}

func (s *State) hasDepotOffsetChanged(previous *clock) bool {
	return slices.ContainsFunc(s.sortedDepots, func(depot *depot) bool {
		return depot.lastSummary != nil && s.getUTCOffset(depot) != previous.offsetSeconds[depot.lastSummary.timeZone]
	})
}

// switchWideRule gives a change of the rule's phase the revision activationRevision.
func (s *State) switchWideRule(rule *wire.Rule, previous *clock, activationRevision uint64) {
	if !s.isKeptOnce(rule) {
		s.switchRuleInDepots(rule, previous, activationRevision)
	} else if s.clock.hasWidePhaseChanged(rule, previous) {
		s.revision = activationRevision
		s.recordWideChange(rule, !s.clock.hasRuleEnded(rule))
	}
}

// isSwitchSent reports whether an owner is told that a rule has gone from one phase to the other.
func (s *State) isSwitchSent(previousPhase, phase rulePhase) bool {
	return phase != previousPhase && (phase == phaseActive || previousPhase == phaseActive || !s.isReplaying(migrate.ActiveRulesInEachDepot))
}

func (s *State) switchRuleInDepots(rule *wire.Rule, previous *clock, activationRevision uint64) {
	for _, depot := range s.appendTargetDepots(nil, s.resolveRule(rule)) {
		if phase := s.clock.getRulePhase(rule, depot); s.isSwitchSent(previous.getRulePhase(rule, depot), phase) {
			s.revision = activationRevision
			s.addRuleToUpdate(s.recordScheduledChange(depot), rule, phase)
		}
	}
}

// recordScheduledChange is recordRuleChange for a change by the clock, whose reading the owner gets with it.
func (s *State) recordScheduledChange(depot *depot) *wire.DepotUpdate {
	update := s.recordRuleChange(depot)
	if update.Clock == nil {
		update.Clock = s.clock.buildReading()
	}
	return update
}

// mergeOffsets reports whether any offset changed. If isHeld, offsets are from
// before the clock's time and are used for new zones only.
func (c *clock) mergeOffsets(offsets []*wire.ZoneOffset, isHeld bool) bool {
	changed := map[string]int32{}
	for _, offset := range offsets {
		if current, isKnown := c.offsetSeconds[offset.TimeZone]; !isKnown || !isHeld && current != offset.UtcOffsetSeconds {
			changed[offset.TimeZone] = offset.UtcOffsetSeconds
		}
	}
	if len(changed) == 0 {
		return false
	}
	merged := map[string]int32{}
	maps.Copy(merged, c.offsetSeconds)
	maps.Copy(merged, changed)
	c.offsetSeconds = merged
	return true
}

// IsScheduleDue reports whether an entry with this time may start, end or expire a rule, change a budget or repeat a reading.
// The leader then proposes one, even if it is empty. It also proposes one whenever
// a UTC offset may have changed. IsScheduleDue is read-only.
func (s *State) IsScheduleDue(unixMicros int64) bool {
	return s.findNextBoundary() <= unixMicros || s.findExcessEndedRule() != "" || s.totals.isDivisionDue(unixMicros) || s.isRepeatDue(unixMicros)
}

// GetUnixMicros returns the time by which schedules are judged. It is read-only.
func (s *State) GetUnixMicros() int64 {
	return s.clock.unixMicros
}

// ListTimeZones returns the zones whose offsets the leader keeps current: all that
// an entry has ever listed. It is read-only.
func (s *State) ListTimeZones() []string {
	return slices.Sorted(maps.Keys(s.clock.offsetSeconds))
}
