package planning

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// FindDefaultDeparture returns the first default departure after arrival. settings may be nil.
func FindDefaultDeparture(settings *wire.PlanSettings, arrival time.Time, location *time.Location) (departure time.Time, exists bool) {
	minuteOfDay, exists := rules.ParseTimeOfDay(settings.GetDefaultDeparture().GetTime())
	if !exists {
		return time.Time{}, false
	}
	weekdays := (&rules.DailyWindow{Weekdays: settings.DefaultDeparture.Weekdays}).GetWeekdayMask()
	return rules.FindNextTimeOfDay(arrival, minuteOfDay, weekdays, location), true
}

// FindBillingPeriodStart returns the start of the billing period that contains instant. settings may be nil.
func FindBillingPeriodStart(settings *wire.PlanSettings, instant time.Time, location *time.Location) time.Time {
	startDay := max(1, int(settings.GetBillingStartDay()))
	year, month, day := instant.In(location).Date()
	if day < startDay {
		month--
	}
	return rules.FindLocalInstant(time.Date(year, month, startDay, 0, 0, 0, 0, time.UTC), location)
}
