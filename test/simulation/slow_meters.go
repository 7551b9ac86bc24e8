package simulation

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// slowMeter is the state of a meter that reports only once in its circuit's meter_period_seconds.
type slowMeter struct {
	period, sentAt time.Duration
	// storedRevision is that of the latest reading or repetition.
	storedRevision uint64
}

func (w *world) drawMeterPeriod(m *circuitMeter, circuit *wire.Circuit) {
	if w.options.HasSlowMeters {
		circuit.MeterPeriodSeconds = drawOne[int32](w.scheduler, 0, 5, 15, 15, 60)
		m.period = time.Duration(circuit.MeterPeriodSeconds) * time.Second
	}
}

// isReadingDue also holds once the store no longer repeats the reading, so that the faults' end is followed by a steady state.
func (m *circuitMeter) isReadingDue(now time.Duration) bool {
	latest := m.getLatestRun()
	return now-m.sentAt+meterPeriod > m.period || !latest.isValid || now-latest.lastSavedAt > 2*meterPeriod
}

// recordRepeatedReadings follows each entry. A repetition after the meter's period is ignored, so a limit that rests on it violates P1.
func (w *world) recordRepeatedReadings() {
	for _, m := range w.meters {
		latest := m.getLatestRun()
		if m.period == 0 || !latest.isValid || w.now-m.sentAt > m.period+meterPeriod/10 {
			continue
		}
		stored := w.findStoredReading(m)
		if stored.GetRepeatedMicros() == 0 || stored.IsStale || stored.Revision <= m.storedRevision {
			continue
		}
		if m.storedRevision = stored.Revision; w.now-latest.lastSavedAt < 2*meterPeriod {
			latest.lastSavedAt = w.now
		} else {
			m.runs = append(m.runs, timelineEntry[readingRun]{w.now, readingRun{latest.meterState, stored.Revision, w.now, latest.observedMax}})
		}
	}
}

// getLongestMeterPeriod returns how much longer than maxReadingAge the last reading of a meter may count.
func (w *world) getLongestMeterPeriod() (period time.Duration) {
	for _, m := range w.meters {
		period = max(period, m.period)
	}
	return period
}
