package state

import (
	"fmt"
	"math"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const actionCorrectClock = "correct_clock"

// clock is the time by which schedules are judged. It steps only in an entry with a wire.ClockUpdate.
type clock struct {
	// unixMicros is the date of the latest entry.
	unixMicros int64
	// offsetSeconds maps time zones to UTC offsets. It is replaced, never modified.
	offsetSeconds map[string]int32
	// replicated is nil before the first update. It is replaced, never modified.
	replicated *wire.ClockState
}

// getEarliest returns the time by which rules end. It is unixMicros unless clocks disagree.
func (c *clock) getEarliest() int64 {
	return min(max(c.unixMicros-c.replicated.GetLagMicros(), c.replicated.GetEndedUntilUnixMicros()), c.unixMicros)
}

// getLatest returns the time by which rules start.
func (c *clock) getLatest() int64 {
	return c.unixMicros + c.replicated.GetLeadMicros()
}

func (c *clock) isActive(schedule rules.Schedule, offsetSeconds int32) bool {
	return schedule.IsActiveBetween(c.getEarliest(), c.getLatest(), offsetSeconds)
}

// getStartDate returns the date at which getLatest reaches unixMicros, which may be never.
func (c *clock) getStartDate(unixMicros int64) int64 {
	if unixMicros == never {
		return never
	}
	return unixMicros - c.replicated.GetLeadMicros()
}

// getEndDate is getStartDate for getEarliest.
func (c *clock) getEndDate(unixMicros int64) int64 {
	if unixMicros == never {
		return never
	}
	return unixMicros + c.replicated.GetLagMicros()
}

func (c *clock) buildReading() *wire.ClockReading {
	return &wire.ClockReading{
		UnixMicros: c.unixMicros, CorrectionCount: c.replicated.GetCorrectionCount(),
		JumpSumMicros: c.replicated.GetJumpSumMicros(), BackSumMicros: c.replicated.GetBackSumMicros(),
	}
}

// GetClockState returns a message that the caller must not modify, or nil. It is read-only.
func (s *State) GetClockState() *wire.ClockState {
	return s.clock.replicated
}

// ReadClock returns the store's clock at a reading of the steady clock with the state's origin. It is read-only.
func (s *State) ReadClock(steadyMicros int64) *wire.ClockReading {
	reading := s.clock.buildReading()
	reading.UnixMicros = max(reading.UnixMicros, steadyMicros+s.clock.replicated.GetStepSumMicros())
	return reading
}

// applyClockUpdate follows the date of its entry, and precedes the switching of rules.
func (s *State) applyClockUpdate(update *wire.ClockUpdate, previous *clock) {
	next := &wire.ClockState{
		Origin: previous.replicated.GetOrigin(), StepSumMicros: previous.replicated.GetStepSumMicros() + update.StepMicros,
		CorrectionCount: previous.replicated.GetCorrectionCount(), JumpSumMicros: previous.replicated.GetJumpSumMicros(),
		LeadMicros: update.LeadMicros, LagMicros: update.LagMicros, OverruledSource: update.OverruledSource,
		BackSumMicros: previous.replicated.GetBackSumMicros(), EndedUntilUnixMicros: min(previous.getEarliest(), s.clock.unixMicros),
	}
	var jumpMicros int64
	switch wasUnverified := previous.replicated.GetIsUnverified(); {
	case update.StartedOrigin != 0:
		next.Origin, next.IsUnverified, next.StoppedUnixMicros = update.StartedOrigin, true, previous.unixMicros
		if wasUnverified {
			next.StoppedUnixMicros = previous.replicated.StoppedUnixMicros
		}
		// The new clock follows the wall clocks, of which some were that far ahead.
		jumpMicros = previous.replicated.GetLeadMicros()
	case !wasUnverified: // No owner has read an unverified clock.
		jumpMicros = max(update.StepMicros, 0)
		next.BackSumMicros += max(-update.StepMicros, 0)
	}
	if update.StepMicros != 0 || jumpMicros > 0 {
		next.CorrectionCount++
	}
	next.JumpSumMicros += jumpMicros
	s.clock.replicated, s.effects.hasChangedLead = next, next.LeadMicros != previous.replicated.GetLeadMicros()
	if jumpMicros > 0 {
		s.delaySteps(jumpMicros)
	}
	if update.StepMicros != 0 {
		s.revision++
		s.recordAudit(update.TokenId, actionCorrectClock, fmt.Sprintf("%+.3fs", (time.Duration(update.StepMicros)*time.Microsecond).Seconds()))
	}
}

// mayUnderstateAges reports whether a started clock has turned out wrong, so that the dates of readings may say too little of their ages.
func mayUnderstateAges(update *wire.ClockUpdate, previous *clock) bool {
	return previous.replicated.GetIsUnverified() && (update.GetStepMicros() < 0 || update.GetLeadMicros() > 0)
}

// delaySteps follows a jump forward. Chargers take their steps by their own clocks, and so that much later by the store's.
func (s *State) delaySteps(jumpMicros int64) {
	for _, depot := range s.sortedDepots {
		records := depot.getWritableRecords()
		for index := range records {
			records[index].delaySteps(jumpMicros)
		}
	}
}

func (r *record) delaySteps(micros int64) {
	if micros > 0 && r.steps.hasStartBy(math.MaxInt64) {
		r.stepDelayMillis = uint32(min(int64(r.stepDelayMillis)+(micros+999)/1000, math.MaxUint32))
	}
}
