package state

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// The store repeats the reading of a circuit with meter_period_seconds, each second and under a new revision, until that
// period has passed. Owners and chargers thus need only one duration of a reading (S17). See journal/slow-and-grid-meters.md.

const repeatPeriodMicros = int64(time.Second / time.Microsecond)

// getMonotonicMicros returns the store's clock without its steps back.
func (c *clock) getMonotonicMicros() int64 {
	return c.unixMicros + c.replicated.GetBackSumMicros()
}

// findRepeatTime returns the clock.getMonotonicMicros from which reading is repeated, or never.
// It is a whole second, so that one entry repeats the readings of all depots.
func (s *State) findRepeatTime(target *depot, reading *wire.Reading) int64 {
	if reading.IsStale || reading.RepeatedMicros >= reading.PeriodMicros || target.summary == nil || !target.summary.hasCircuit(reading.CircuitId) || !s.isReadingRecent(reading) {
		return never
	}
	savedMicros := reading.UnixMicros + reading.BackSumMicros
	dueMicros := (savedMicros/repeatPeriodMicros + 1) * repeatPeriodMicros
	periodMicros := min(reading.PeriodMicros, target.getMeterPeriodMicros(reading.CircuitId))
	if max(dueMicros, s.clock.getMonotonicMicros())-savedMicros+reading.RepeatedMicros > periodMicros {
		return never
	}
	return dueMicros
}

func (d *depot) getMeterPeriodMicros(circuitID string) int64 {
	return int64(d.getCircuitLoad(circuitID).meterPeriodSeconds) * repeatPeriodMicros
}

// scheduleRepeats follows a change of the depot's readings.
func (s *State) scheduleRepeats(target *depot) {
	for _, reading := range target.readings {
		s.nextRepeatMicros = min(s.nextRepeatMicros, s.findRepeatTime(target, reading))
	}
}

func (s *State) isRepeatDue(unixMicros int64) bool {
	return s.nextRepeatMicros <= unixMicros+s.clock.replicated.GetBackSumMicros()
}

// repeatReadings leaves the observed maximum alone, because a repetition is no second measurement.
func (s *State) repeatReadings() {
	if !s.isRepeatDue(s.clock.unixMicros) {
		return
	}
	s.nextRepeatMicros = never
	nowMicros := s.clock.getMonotonicMicros()
	for _, target := range s.sortedDepots {
		for _, reading := range target.readings {
			if s.findRepeatTime(target, reading) > nowMicros {
				continue
			}
			s.revision++
			repeated := reading.CloneVT()
			repeated.RepeatedMicros += nowMicros - reading.UnixMicros - reading.BackSumMicros
			repeated.Revision, repeated.UnixMicros, repeated.BackSumMicros = s.revision, s.clock.unixMicros, s.clock.replicated.GetBackSumMicros()
			s.putReading(target, repeated)
		}
		s.scheduleRepeats(target)
	}
}

// putReading replaces the reading of the same circuit, and sends it to the depot's owner.
func (s *State) putReading(target *depot, reading *wire.Reading) {
	target.readings = append(target.listReadingsExcept(func(stored *wire.Reading) bool { return stored.CircuitId == reading.CircuitId }), reading)
	update := target.newUpdate()
	update.Readings = []*wire.Reading{reading}
	s.effects.addDepotUpdate(target.owner, update)
}
