package planning

import (
	"sort"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// PriceInterval has the price from Start until End, in millionths of the tariff's currency.
type PriceInterval struct {
	Start, End   time.Time
	MicrosPerKWh int64
}

// ListPrices returns the prices from start until end, in time order and clipped to that range. A time without
// a price is in no interval, and adjacent intervals differ in price. tariff may be nil, and location is the depot's.
func ListPrices(tariff *wire.Tariff, start, end time.Time, location *time.Location) []PriceInterval {
	if tariff == nil {
		return nil
	}
	schedules := make([]rules.Schedule, len(tariff.Windows))
	for index, window := range tariff.Windows {
		schedules[index] = (&wire.Rule{Daily: window.Daily}).GetSchedule()
	}
	var intervals []PriceInterval
	for start.Before(end) {
		interval, hasPrice := findPrice(tariff, schedules, start, end, location)
		switch last := len(intervals) - 1; {
		case !hasPrice:
		case last >= 0 && intervals[last].End.Equal(start) && intervals[last].MicrosPerKWh == interval.MicrosPerKWh:
			intervals[last].End = interval.End
		default:
			intervals = append(intervals, interval)
		}
		start = interval.End
	}
	return intervals
}

// findPrice returns an interval that begins at start, in which the price is constant or absent.
func findPrice(tariff *wire.Tariff, schedules []rules.Schedule, start, end time.Time, location *time.Location) (interval PriceInterval, hasPrice bool) {
	interval = PriceInterval{Start: start, End: end}
	limitEnd := func(instant time.Time) {
		if instant.Before(interval.End) {
			interval.End = instant.In(start.Location())
		}
	}
	prices, startMicros := tariff.Prices, start.UnixMicro()
	if index := sort.Search(len(prices), func(index int) bool { return prices[index].EndUnixMicros > startMicros }); index < len(prices) {
		if dated := prices[index]; dated.StartUnixMicros <= startMicros {
			limitEnd(time.UnixMicro(dated.EndUnixMicros))
			interval.MicrosPerKWh = dated.MicrosPerKwh
			return interval, true
		}
		limitEnd(time.UnixMicro(prices[index].StartUnixMicros))
	}
	for index, schedule := range schedules {
		if change, exists := schedule.FindNextChange(start, location); exists {
			limitEnd(change)
		}
		if schedule.IsActiveAt(start, location) {
			interval.MicrosPerKWh = tariff.Windows[index].MicrosPerKwh
			return interval, true
		}
	}
	interval.MicrosPerKWh = tariff.GetBaseMicrosPerKwh()
	return interval, tariff.BaseMicrosPerKwh != nil
}
