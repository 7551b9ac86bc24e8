package wire

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
)

// GetSchedule returns the schedule of a valid rule. It does not allocate.
func (r *Rule) GetSchedule() rules.Schedule {
	if r.Daily == nil {
		return rules.NewSchedule(r.StartUnixMicros, r.EndUnixMicros, nil)
	}
	daily := rules.DailyWindow{Start: r.Daily.Start, End: r.Daily.End, Weekdays: r.Daily.Weekdays}
	return rules.NewSchedule(r.StartUnixMicros, r.EndUnixMicros, &daily)
}

// FindNextStart returns the first instant later than after at which the store
// activates rule in a depot whose time zone is location.
func FindNextStart(rule *Rule, after time.Time, location *time.Location) (start time.Time, exists bool) {
	return rule.GetSchedule().FindNextStart(after, location)
}
