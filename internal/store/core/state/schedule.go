package state

import (
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

const never = rules.Never

func (c *clock) hasRuleStarted(rule *wire.Rule) bool {
	return rule.StartUnixMicros == nil || *rule.StartUnixMicros <= c.getLatest()
}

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
	switch {
	case c.isRuleActive(rule, depot):
		return phaseActive
	case c.hasRuleEnded(rule):
		return phaseAbsent
	default:
		return phaseScheduled
	}
}

// getNextWindowBoundary assumes that the depot's UTC offset does not change.
func (c *clock) getNextWindowBoundary(rule *wire.Rule, depot *depot) int64 {
	return c.findNextBoundary(rule.GetSchedule(), c.offsetSeconds[depot.lastSummary.timeZone])
}

func hasSchedule(rule *wire.Rule) bool {
	return rule != nil && (rule.StartUnixMicros != nil || rule.EndUnixMicros != nil || rule.Daily != nil)
}

type ruleTimer struct {
	unixMicros int64
	rule       *wire.Rule
}

// ruleTimers is derived from the rules and the clock. A timer may fire early,
// which changes nothing, so replicas may differ in their timers.
type ruleTimers struct {
	// pending has one timer for each rule with a schedule, no later than the next
	// time at which the rule starts or ends in any depot. dueMicros indexes it.
	pending   *btree.BTreeG[ruleTimer]
	dueMicros map[string]int64
	// ended holds the rules of each tier that are past their end_time, by that time.
	ended       [len(tiers)]*btree.BTreeG[ruleTimer]
	endedCounts tierCounts
}

func isTimerLess(a, b ruleTimer) bool {
	return a.unixMicros < b.unixMicros || a.unixMicros == b.unixMicros && a.rule.Id < b.rule.Id
}

func newRuleTimers() ruleTimers {
	options := btree.Options{NoLocks: true}
	timers := ruleTimers{pending: btree.NewBTreeGOptions(isTimerLess, options), dueMicros: map[string]int64{}}
	for tier := range timers.ended {
		timers.ended[tier] = btree.NewBTreeGOptions(isTimerLess, options)
	}
	return timers
}

func (t *ruleTimers) setTimer(rule *wire.Rule, unixMicros int64) {
	t.removeRule(rule)
	t.pending.Set(ruleTimer{unixMicros, rule})
	t.dueMicros[rule.Id] = unixMicros
}

func (t *ruleTimers) removeRule(rule *wire.Rule) {
	if !hasSchedule(rule) {
		return
	}
	t.pending.Delete(ruleTimer{t.dueMicros[rule.Id], rule})
	if _, hasEnded := t.ended[getTierIndex(rule)].Delete(ruleTimer{rule.GetEndUnixMicros(), rule}); hasEnded {
		t.endedCounts.addRule(rule, -1)
	}
	delete(t.dueMicros, rule.Id)
}

// listDueRules returns, in id order, the rules whose timers fire by unixMicros.
func (t *ruleTimers) listDueRules(unixMicros int64) []*wire.Rule {
	var due []*wire.Rule
	t.pending.Scan(func(timer ruleTimer) bool {
		if timer.unixMicros > unixMicros {
			return false
		}
		due = append(due, timer.rule)
		return true
	})
	return wire.SortRules(due)
}

// scheduleRule sets the timer of a rule that has a schedule.
func (s *State) scheduleRule(rule *wire.Rule) {
	if !hasSchedule(rule) {
		return
	}
	next := never
	switch {
	case !s.clock.hasRuleStarted(rule):
		next = s.clock.getStartDate(*rule.StartUnixMicros)
	case rule.EndUnixMicros != nil && !s.clock.hasRuleEnded(rule):
		next = s.clock.getEndDate(*rule.EndUnixMicros)
	}
	if rule.Daily != nil && rule.IsWide() {
		next = min(next, s.clock.getNextWideBoundary(rule))
	} else if rule.Daily != nil {
		for _, depot := range s.appendTargetDepots(nil, s.resolveRule(rule)) {
			next = min(next, s.clock.getNextWindowBoundary(rule, depot))
		}
	}
	s.timers.setTimer(rule, next)
	if s.clock.hasRuleEnded(rule) {
		s.timers.ended[getTierIndex(rule)].Set(ruleTimer{*rule.EndUnixMicros, rule})
		s.timers.endedCounts.addRule(rule, 1)
	}
}

// scheduleDepotRules advances the timers of the daily rules of a depot whose time
// zone, circuits or chargers may have changed.
func (s *State) scheduleDepotRules(layout *depotLayout) {
	for _, rule := range s.listOwnRules(layout, classDaily) {
		if !s.clock.hasRuleEnded(rule) {
			s.timers.setTimer(rule, min(s.timers.dueMicros[rule.Id], s.clock.getNextWindowBoundary(rule, layout.depot)))
		}
	}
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
	dueMicros := s.clock.unixMicros
	if s.clock.mergeOffsets(offsets, isHeld) {
		s.advanceWideTimers()
		if s.hasDepotOffsetChanged(&previous) {
			dueMicros = never
		}
	}
	if s.clock.unixMicros < previous.unixMicros || update != nil {
		dueMicros = never
	}
	activationRevision := s.revision + 1
	for _, rule := range s.timers.listDueRules(dueMicros) {
		if !s.isKeptOnce(rule) {
			s.switchRuleInDepots(rule, &previous, activationRevision)
		} else if s.clock.hasWidePhaseChanged(rule, &previous) {
			s.revision = activationRevision
			s.recordWideChange(rule, !s.clock.hasRuleEnded(rule))
		}
		s.scheduleRule(rule)
	}
	if mayUnderstateAges(update, &previous) || s.endsVersion4Readings(previous.unixMicros-unixMicros) {
		s.endAllReadings()
	}
}

// advanceWideTimers makes the wide daily rules due. Their phases are kept for every zone, even for one without a depot.
func (s *State) advanceWideTimers() {
	for _, rule := range s.rules.wide.Values() {
		if rule.Daily != nil {
			s.timers.setTimer(rule, s.clock.unixMicros)
		}
	}
}

func (s *State) hasDepotOffsetChanged(previous *clock) bool {
	return slices.ContainsFunc(s.sortedDepots, func(depot *depot) bool {
		return depot.lastSummary != nil && s.getUTCOffset(depot) != previous.offsetSeconds[depot.lastSummary.timeZone]
	})
}

func (s *State) switchRuleInDepots(rule *wire.Rule, previous *clock, activationRevision uint64) {
	for _, depot := range s.appendTargetDepots(nil, s.resolveRule(rule)) {
		phase, previousPhase := s.clock.getRulePhase(rule, depot), previous.getRulePhase(rule, depot)
		if phase == previousPhase {
			continue
		}
		if s.isReplaying(migrate.ActiveRulesInEachDepot) && phase != phaseActive && previousPhase != phaseActive {
			continue
		}
		s.revision = activationRevision
		s.addRuleToUpdate(s.recordScheduledChange(depot), rule, phase)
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

// IsScheduleDue reports whether an entry with this time may start, end or expire a rule, or change a budget.
// The leader then proposes one, even if it is empty. It also proposes one whenever
// a UTC offset may have changed. IsScheduleDue is read-only.
func (s *State) IsScheduleDue(unixMicros int64) bool {
	next, exists := s.timers.pending.Min()
	return exists && next.unixMicros <= unixMicros || s.findExcessEndedRule() != nil || s.totals.isDivisionDue(unixMicros)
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
