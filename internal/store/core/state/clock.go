package state

import (
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
)

const actionCorrectClock = "correct_clock"

// GetClockState returns a message that the caller must not modify, or nil. It is read-only.
func (s *State) GetClockState() *wire.ClockState {
	return s.rules.Clock.Replicated
}

// ReadClock returns the store's clock at a reading of the steady clock with the state's origin. It is read-only.
func (s *State) ReadClock(steadyMicros int64) *wire.ClockReading {
	reading := s.rules.Clock.BuildReading()
	reading.UnixMicros = max(reading.UnixMicros, steadyMicros+s.rules.Clock.Replicated.GetStepSumMicros())
	return reading
}

// applyClockUpdate follows the date of its entry, and precedes the switching of rules.
func (s *State) applyClockUpdate(update *wire.ClockUpdate, previous *rulebook.Clock) {
	next := &wire.ClockState{
		Origin: previous.Replicated.GetOrigin(), StepSumMicros: previous.Replicated.GetStepSumMicros() + update.StepMicros,
		CorrectionCount: previous.Replicated.GetCorrectionCount(), JumpSumMicros: previous.Replicated.GetJumpSumMicros(),
		LeadMicros: update.LeadMicros, LagMicros: update.LagMicros, OverruledSource: update.OverruledSource,
		BackSumMicros: previous.Replicated.GetBackSumMicros(), EndedUntilUnixMicros: min(previous.GetEarliest(), s.rules.Clock.UnixMicros),
	}
	var jumpMicros int64
	switch wasUnverified := previous.Replicated.GetIsUnverified(); {
	case update.StartedOrigin != 0:
		next.Origin, next.IsUnverified, next.StoppedUnixMicros = update.StartedOrigin, true, previous.UnixMicros
		if wasUnverified {
			next.StoppedUnixMicros = previous.Replicated.StoppedUnixMicros
		}
		// The new clock follows the wall clocks, of which some were that far ahead.
		jumpMicros = previous.Replicated.GetLeadMicros()
	case !wasUnverified: // No owner has read an unverified clock.
		jumpMicros = max(update.StepMicros, 0)
		next.BackSumMicros += max(-update.StepMicros, 0)
	}
	if update.StepMicros != 0 || jumpMicros > 0 {
		next.CorrectionCount++
	}
	next.JumpSumMicros += jumpMicros
	s.rules.Clock.Replicated, s.effects.hasChangedLead = next, next.LeadMicros != previous.Replicated.GetLeadMicros()
	if jumpMicros > 0 {
		s.delaySteps(jumpMicros)
	}
	if backMicros := next.BackSumMicros - previous.Replicated.GetBackSumMicros(); backMicros > 0 {
		s.totals.NoteStepBack(backMicros)
	}
	if update.StepMicros != 0 {
		s.revision++
		s.recordAudit(update.TokenId, actionCorrectClock, fmt.Sprintf("%+.3fs", (time.Duration(update.StepMicros)*time.Microsecond).Seconds()))
	}
}

// mayUnderstateAges reports whether a started clock has turned out wrong, so that the dates of readings may say too little of their ages.
func mayUnderstateAges(update *wire.ClockUpdate, previous *rulebook.Clock) bool {
	return previous.Replicated.GetIsUnverified() && (update.GetStepMicros() < 0 || update.GetLeadMicros() > 0)
}

// delaySteps follows a jump forward. Chargers take their steps by their own clocks, and so that much later by the store's.
func (s *State) delaySteps(jumpMicros int64) {
	for _, depot := range s.fleet.SortedDepots {
		records := depot.GetWritableRecords()
		for index := range records {
			records[index].DelaySteps(jumpMicros)
		}
	}
}
