package verify

import "time"

// schedule says when a rule is active. A nil *schedule is always active.
type schedule struct {
	startTime, endTime int64
	// dailyStart and dailyEnd are "HH:MM", or empty for the whole day.
	dailyStart, dailyEnd string
}

func newSchedule(source *ruleJSON) *schedule {
	if source.StartTime.IsZero() && source.EndTime.IsZero() && source.Daily.Start == "" {
		return nil
	}
	// The store keeps microseconds.
	convertTime := func(t time.Time, unsetTime int64) int64 {
		if t.IsZero() || t.After(time.Unix(0, never)) {
			return unsetTime
		}
		return max(t.UnixMicro(), 0) * int64(time.Microsecond)
	}
	return &schedule{convertTime(source.StartTime, 0), convertTime(source.EndTime, never), source.Daily.Start, source.Daily.End}
}

func (s *schedule) isActive(d *depot, now int64) bool {
	if s == nil {
		return true
	}
	if now < s.startTime || now >= s.endTime {
		return false
	}
	if s.dailyStart == "" {
		return true
	}
	timeOfDay := time.Unix(0, now).In(d.location).Format("15:04")
	if s.dailyStart < s.dailyEnd {
		return s.dailyStart <= timeOfDay && timeOfDay < s.dailyEnd
	}
	return s.dailyStart <= timeOfDay || timeOfDay < s.dailyEnd
}

func (s *schedule) hasEnded(now int64) bool { return s != nil && now >= s.endTime }

// findTransition returns the first time in the interval, after its start, at
// which isActive changes, or never.
func (s *schedule) findTransition(d *depot, within interval) int64 {
	if s == nil {
		return never
	}
	const minute = int64(time.Minute)
	wasActive := s.isActive(d, within.start)
	for now := within.start; now < s.endTime; {
		switch {
		case now < s.startTime:
			now = s.startTime
		case s.dailyStart == "":
			now = s.endTime
		default:
			now = min(s.endTime, (now/minute+1)*minute)
		}
		if now >= within.end {
			break
		}
		if s.isActive(d, now) != wasActive {
			return now
		}
	}
	return never
}
