package load

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

const timeOfDayLayout = "15:04"

// getScheduleOffset returns 0 for a workload without a scheduled instant.
func (s *Sender) getScheduleOffset() time.Duration {
	return time.Duration(s.generator.config.Workload.ScheduleMicros) * time.Microsecond
}

// alignStart returns the first time from start on that puts the scheduled instant
// on a whole minute, which is the resolution of a daily window.
func (s *Sender) alignStart(start time.Time) time.Time {
	if s.getScheduleOffset() == 0 {
		return start
	}
	instant := start.Add(s.getScheduleOffset())
	return start.Add((time.Minute - instant.Sub(instant.Truncate(time.Minute))) % time.Minute)
}

func (s *Sender) checkStartIsAligned() error {
	// A start that was computed from a monotonic reading is a few microseconds off.
	if instant := s.start.Add(s.getScheduleOffset()).Round(time.Millisecond); s.getScheduleOffset() != 0 && !instant.Equal(instant.Truncate(time.Minute)) {
		return fmt.Errorf("start time %s plus %v must be a whole minute, since daily rules start then", s.start.Format(time.RFC3339), s.getScheduleOffset())
	}
	return nil
}

// shiftDailyWindows makes the event's windows that start or end at
// workload.ScheduleStart do so at the run's scheduled instant. The workload's depots use UTC.
func (s *Sender) shiftDailyWindows(event *workload.Event) {
	if s.getScheduleOffset() == 0 {
		return
	}
	instant := s.start.Add(s.getScheduleOffset()).Round(time.Minute).UTC()
	nominal, _ := time.Parse(timeOfDayLayout, workload.ScheduleStart)
	shiftTime := func(text string) string {
		parsed, err := time.Parse(timeOfDayLayout, text)
		if err != nil {
			return text // The api reports it.
		}
		return instant.Add(parsed.Sub(nominal)).Format(timeOfDayLayout)
	}
	shiftRule := func(put workload.RulePut) workload.RulePut {
		if put.Daily != nil {
			put.Daily = new(*put.Daily)
			put.Daily.Start, put.Daily.End = shiftTime(put.Daily.Start), shiftTime(put.Daily.End)
		}
		return put
	}
	if event.Put != nil {
		event.Put = new(shiftRule(*event.Put))
	}
	if event.Batch != nil {
		event.Batch = &workload.RuleBatch{Put: slices.Clone(event.Batch.Put), Delete: event.Batch.Delete}
		for index, put := range event.Batch.Put {
			event.Batch.Put[index] = shiftRule(put)
		}
	}
}
