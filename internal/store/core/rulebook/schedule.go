package rulebook

import (
	"bytes"
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// StartsLater reports whether the new rule is neither active in the edit's time zone nor past its end.
func (c *Clock) StartsLater(edit *wire.ScheduleEdit) bool {
	rule := edit.NewRule
	return rule != nil && !c.HasRuleEnded(rule) && !c.IsActive(rule.GetSchedule(), c.OffsetSeconds[edit.TimeZone])
}

// GetMonotonicMicros returns the store's clock without its steps back.
func (c *Clock) GetMonotonicMicros() int64 {
	return c.UnixMicros + c.Replicated.GetBackSumMicros()
}

// Never is later than any date.
const Never = rules.Never

// HasRuleEnded reports whether the rule's end_time has passed by all clocks.
func (c *Clock) HasRuleEnded(rule *wire.Rule) bool {
	return rule.EndUnixMicros != nil && *rule.EndUnixMicros <= c.GetEarliest()
}

// IsRuleActive needs a rule that applies to the depot.
func (c *Clock) IsRuleActive(rule *wire.Rule, depot *fleet.Depot) bool {
	return !HasSchedule(rule) || c.IsActive(rule.GetSchedule(), c.OffsetSeconds[depot.LastSummary.TimeZone])
}

// RulePhase is what a depot's owner must know of a rule.
type RulePhase uint8

const (
	// PhaseAbsent is a rule that has ended, or does not apply to the depot.
	PhaseAbsent RulePhase = iota
	// PhaseScheduled is a rule that starts later.
	PhaseScheduled
	// PhaseActive is a rule that is in force.
	PhaseActive
)

// GetRulePhase needs a rule that applies to the depot.
func (c *Clock) GetRulePhase(rule *wire.Rule, depot *fleet.Depot) RulePhase {
	if !HasSchedule(rule) {
		return PhaseActive
	}
	return c.getPhase(rule.GetSchedule(), c.OffsetSeconds[depot.LastSummary.TimeZone])
}

func (c *Clock) getPhase(schedule rules.Schedule, offsetSeconds int32) RulePhase {
	switch _, endMicros := schedule.GetRange(); {
	case c.IsActive(schedule, offsetSeconds):
		return PhaseActive
	case endMicros <= c.GetEarliest():
		return PhaseAbsent
	default:
		return PhaseScheduled
	}
}

// IsEarly reports whether an active rule has started only because clocks disagree. It keeps its steps for the start by the store's clock (S18).
func (c *Clock) IsEarly(schedule rules.Schedule, offsetSeconds int32) bool {
	return c.Replicated.GetLeadMicros() > 0 && !schedule.IsActive(c.UnixMicros, offsetSeconds)
}

// iterateOffsets yields the UTC offset of every time zone, and that of an unknown one.
func (c *Clock) iterateOffsets(yield func(int32) bool) {
	if yield(0) {
		maps.Values(c.OffsetSeconds)(yield)
	}
}

// HasSchedule is false for a nil rule.
func HasSchedule(rule *wire.Rule) bool {
	return rule != nil && (rule.StartUnixMicros != nil || rule.EndUnixMicros != nil || rule.Daily != nil)
}

// ListDueIDs returns, in order, the ids of all rules whose phase may have changed since previous.
func (b *Book) ListDueIDs(previous *Clock, hasOffsetChanged bool) [][]byte {
	moves := []ruleset.Move{
		{FromMicros: previous.GetLatest(), ToMicros: b.Clock.GetLatest()},
		{FromMicros: previous.GetEarliest(), ToMicros: b.Clock.GetEarliest()},
	}
	ids := b.Set.ListCrossedIDs(slices.Compact(moves), b.Clock.iterateOffsets, hasOffsetChanged && b.hasDepotOffsetChanged(previous))
	if !hasOffsetChanged {
		return ids
	}
	// The phases of wide rules are kept for every zone, even for one without a depot.
	for _, rule := range b.Set.ListWideRules() {
		if rule.Daily != nil {
			ids = append(ids, []byte(rule.Id))
		}
	}
	slices.SortFunc(ids, bytes.Compare)
	return slices.CompactFunc(ids, bytes.Equal)
}

// FindNextBoundary returns the first date after the clock's at which a rule may start or end, or Never.
func (b *Book) FindNextBoundary() int64 {
	c := &b.Clock
	return min(c.getStartDate(b.Set.FindNextBoundary(c.GetLatest(), c.iterateOffsets)), c.getEndDate(b.Set.FindNextBoundary(c.GetEarliest(), c.iterateOffsets)))
}

func (b *Book) hasDepotOffsetChanged(previous *Clock) bool {
	return slices.ContainsFunc(b.Fleet.SortedDepots, func(depot *fleet.Depot) bool {
		return depot.LastSummary != nil && b.GetUTCOffset(depot) != previous.OffsetSeconds[depot.LastSummary.TimeZone]
	})
}

// IsSwitchSent reports whether an owner is told that a rule has gone from one phase to the other.
func (b *Book) IsSwitchSent(previousPhase, phase RulePhase) bool {
	return phase != previousPhase && (phase == PhaseActive || previousPhase == PhaseActive || !b.Fleet.IsReplaying(migrate.ActiveRulesInEachDepot))
}

// MergeOffsets reports whether any offset changed. If isHeld, offsets are from
// before the clock's time and are used for new zones only.
func (c *Clock) MergeOffsets(offsets []*wire.ZoneOffset, isHeld bool) bool {
	changed := map[string]int32{}
	for _, offset := range offsets {
		if current, isKnown := c.OffsetSeconds[offset.TimeZone]; !isKnown || !isHeld && current != offset.UtcOffsetSeconds {
			changed[offset.TimeZone] = offset.UtcOffsetSeconds
		}
	}
	if len(changed) == 0 {
		return false
	}
	merged := map[string]int32{}
	maps.Copy(merged, c.OffsetSeconds)
	maps.Copy(merged, changed)
	c.OffsetSeconds = merged
	return true
}
