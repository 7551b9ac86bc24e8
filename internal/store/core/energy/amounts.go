package energy

import (
	"cmp"
	"math/bits"
	"sort"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// maxExactSpanMicros admits a charger that samples once in each interval.
	maxExactSpanMicros = intervalMicros + int64(time.Minute/time.Microsecond)
	// maxSpanMicros bounds the intervals that one reading changes.
	maxSpanMicros = 7 * dayMicros
)

// addAmount leaves energy in another currency unpriced.
func addAmount(sum, addition *wire.EnergyAmount) {
	sum.EnergyWh += addition.EnergyWh
	sum.EstimatedWh += addition.EstimatedWh
	if addition.PricedWh > 0 && (sum.PricedWh == 0 || sum.Currency == addition.Currency) {
		sum.PricedWh += addition.PricedWh
		sum.Cost += addition.Cost
		sum.Currency = addition.Currency
	}
}

// findPrice returns the price at unixMicros, or nil, and the time at which that changes, at most end.
func findPrice(prices []*wire.EnergyPrice, unixMicros, end int64) (price *wire.EnergyPrice, until int64) {
	index := sort.Search(len(prices), func(index int) bool { return prices[index].End > unixMicros })
	switch {
	case index == len(prices):
		return nil, end
	case prices[index].Start > unixMicros:
		return nil, min(prices[index].Start, end)
	}
	return prices[index], min(prices[index].End, end)
}

// distributeEnergy divides energyWh evenly over the time from start until end, and calls add for each
// part that has one interval and one price. The parts add up to exactly energyWh.
func distributeEnergy(report *wire.EnergyReport, start, end, energyWh int64, add func(intervalStart int64, part *wire.EnergyAmount)) {
	end = max(end, 1)
	start = max(min(start, end-1), end-maxSpanMicros, 0)
	for from, distributedWh := start, int64(0); from < end; {
		intervalStart := wire.GetEnergyIntervalStart(from)
		price, until := findPrice(report.Prices, from, min(intervalStart+intervalMicros, end))
		high, low := bits.Mul64(uint64(energyWh), uint64(until-start))
		sumWh, _ := bits.Div64(high, low, uint64(end-start))
		part := &wire.EnergyAmount{EnergyWh: int64(sumWh) - distributedWh}
		if end-start > maxExactSpanMicros {
			part.EstimatedWh = part.EnergyWh
		}
		if price != nil {
			part.PricedWh, part.Cost, part.Currency = part.EnergyWh, float64(part.EnergyWh)*price.PricePerKwh/1000, cmp.Or(price.Currency, report.Currency)
		}
		if part.EnergyWh > 0 {
			add(intervalStart, part)
		}
		from, distributedWh = until, int64(sumWh)
	}
}
