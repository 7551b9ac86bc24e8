package rulebook

import (
	"iter"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// Clock is the time by which schedules are judged. It steps only in an entry with a wire.ClockUpdate.
type Clock struct {
	// UnixMicros is the date of the latest entry.
	UnixMicros int64
	// OffsetSeconds maps time zones to UTC offsets. It is replaced, never modified.
	OffsetSeconds map[string]int32
	// Replicated is nil before the first update. It is replaced, never modified.
	Replicated *wire.ClockState
}

// GetEarliest returns the time by which rules end. It is UnixMicros unless clocks disagree.
func (c *Clock) GetEarliest() int64 {
	return min(max(c.UnixMicros-c.Replicated.GetLagMicros(), c.Replicated.GetEndedUntilUnixMicros()), c.UnixMicros)
}

// GetLatest returns the time by which rules start.
func (c *Clock) GetLatest() int64 {
	return c.UnixMicros + c.Replicated.GetLeadMicros()
}

// IsActive reports whether schedule is active by any of the clocks.
func (c *Clock) IsActive(schedule rules.Schedule, offsetSeconds int32) bool {
	return schedule.IsActiveBetween(c.GetEarliest(), c.GetLatest(), offsetSeconds)
}

// getStartDate returns the date at which GetLatest reaches unixMicros, which may be Never.
func (c *Clock) getStartDate(unixMicros int64) int64 {
	if unixMicros == Never {
		return Never
	}
	return unixMicros - c.Replicated.GetLeadMicros()
}

// getEndDate is getStartDate for GetEarliest.
func (c *Clock) getEndDate(unixMicros int64) int64 {
	if unixMicros == Never {
		return Never
	}
	return unixMicros + c.Replicated.GetLagMicros()
}

// BuildReading returns the clock as owners get it.
func (c *Clock) BuildReading() *wire.ClockReading {
	return &wire.ClockReading{
		UnixMicros: c.UnixMicros, CorrectionCount: c.Replicated.GetCorrectionCount(),
		JumpSumMicros: c.Replicated.GetJumpSumMicros(), BackSumMicros: c.Replicated.GetBackSumMicros(),
	}
}

// iterateZones yields the time zones in which a wide rule's phase may differ from the
// others. The first stands for a zone whose offset is not known.
func (c *Clock) iterateZones(rule *wire.Rule) iter.Seq[string] {
	return func(yield func(string) bool) {
		const unknownZone = "?"
		if !yield(unknownZone) || rule.Daily == nil {
			return
		}
		for zone := range c.OffsetSeconds {
			if !yield(zone) {
				return
			}
		}
	}
}

// HasWidePhaseChanged compares the rule's phase in every time zone with that at previous.
func (c *Clock) HasWidePhaseChanged(rule *wire.Rule, previous *Clock) bool {
	if c.HasRuleEnded(rule) != previous.HasRuleEnded(rule) {
		return true
	}
	schedule := rule.GetSchedule()
	for zone := range c.iterateZones(rule) {
		if c.IsActive(schedule, c.OffsetSeconds[zone]) != previous.IsActive(schedule, previous.OffsetSeconds[zone]) {
			return true
		}
	}
	return false
}
