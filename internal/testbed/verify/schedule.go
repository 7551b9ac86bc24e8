package verify

import (
	"slices"
	"strings"
	"time"
)

// schedule says when a rule is active. A nil *schedule is always active.
type schedule struct {
	startTime, endTime int64
	// dailyStart and dailyEnd are "HH:MM", or empty for the whole day.
	dailyStart, dailyEnd string
	// startsOn says, by time.Weekday, whether a daily window starts on that day.
	startsOn [7]bool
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
	s := &schedule{
		startTime: convertTime(source.StartTime, 0), endTime: convertTime(source.EndTime, never),
		dailyStart: source.Daily.Start, dailyEnd: source.Daily.End,
	}
	for day := range s.startsOn {
		name := strings.ToLower(time.Weekday(day).String()[:3])
		s.startsOn[day] = len(source.Daily.Weekdays) == 0 || slices.Contains(source.Daily.Weekdays, name)
	}
	return s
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
	local := time.Unix(0, now).In(d.location)
	timeOfDay, today, yesterday := local.Format("15:04"), local.Weekday(), (local.Weekday()+6)%7
	crossesMidnight := s.dailyEnd <= s.dailyStart
	if timeOfDay >= s.dailyStart {
		return s.startsOn[today] && (crossesMidnight || timeOfDay < s.dailyEnd)
	}
	return s.startsOn[yesterday] && crossesMidnight && timeOfDay < s.dailyEnd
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
