package state

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
)

// The store repeats the reading of a circuit with meter_period_seconds, each second and under a new revision, until that
// period has passed. Owners and chargers thus need only one duration of a reading (S17). See journal/slow-and-grid-meters.md.

const (
	repeatPeriodMicros = int64(time.Second / time.Microsecond)
	// The last repetition is due at a multiple of lastRepeatStepMicros, at least that long before the period's end.
	// That leaves the leader time to propose it.
	lastRepeatStepMicros = repeatPeriodMicros / 5
)

// findRepeatTime returns the clock.GetMonotonicMicros from which reading is repeated, or never.
// Except for the last, it is a whole second, so that one entry repeats the readings of all depots.
func (s *State) findRepeatTime(target *fleet.Depot, reading *wire.Reading) int64 {
	if reading.IsStale || reading.RepeatedMicros >= reading.PeriodMicros || target.Summary == nil || !target.Summary.HasCircuit(reading.CircuitId) || !s.isReadingRecent(reading) {
		return rulebook.Never
	}
	savedMicros := reading.UnixMicros + reading.BackSumMicros
	dueMicros := (savedMicros/repeatPeriodMicros + 1) * repeatPeriodMicros
	periodMicros := min(reading.PeriodMicros, target.GetMeterPeriodMicros(reading.CircuitId))
	lastMicros := ((savedMicros-reading.RepeatedMicros+periodMicros)/lastRepeatStepMicros - 1) * lastRepeatStepMicros
	if lastMicros > savedMicros && !s.isReplaying(migrate.WholeSecondRepeats) {
		dueMicros = min(dueMicros, lastMicros)
	}
	if max(dueMicros, s.rules.Clock.GetMonotonicMicros())-savedMicros+reading.RepeatedMicros > periodMicros {
		return rulebook.Never
	}
	return dueMicros
}

// scheduleRepeats follows a change of the depot's readings.
func (s *State) scheduleRepeats(target *fleet.Depot) {
	for _, reading := range target.Readings {
		s.nextRepeatMicros = min(s.nextRepeatMicros, s.findRepeatTime(target, reading))
	}
}

func (s *State) isRepeatDue(unixMicros int64) bool {
	return s.nextRepeatMicros <= unixMicros+s.rules.Clock.Replicated.GetBackSumMicros()
}

// repeatReadings leaves the observed maximum alone, because a repetition is no second measurement.
func (s *State) repeatReadings() {
	if !s.isRepeatDue(s.rules.Clock.UnixMicros) {
		return
	}
	s.nextRepeatMicros = rulebook.Never
	nowMicros := s.rules.Clock.GetMonotonicMicros()
	for _, target := range s.fleet.SortedDepots {
		for _, reading := range target.Readings {
			if s.findRepeatTime(target, reading) > nowMicros {
				continue
			}
			s.revision++
			repeated := reading.CloneVT()
			repeated.RepeatedMicros += nowMicros - reading.UnixMicros - reading.BackSumMicros
			repeated.Revision, repeated.UnixMicros, repeated.BackSumMicros = s.revision, s.rules.Clock.UnixMicros, s.rules.Clock.Replicated.GetBackSumMicros()
			s.putReading(target, repeated)
		}
		s.scheduleRepeats(target)
	}
}

// putReading replaces the reading of the same circuit, and sends it to the depot's owner.
func (s *State) putReading(target *fleet.Depot, reading *wire.Reading) {
	target.Readings = append(target.ListReadingsExcept(func(stored *wire.Reading) bool { return stored.CircuitId == reading.CircuitId }), reading)
	update := target.NewUpdate()
	update.Readings = []*wire.Reading{reading}
	s.effects.addDepotUpdate(target.Owner, update)
}
