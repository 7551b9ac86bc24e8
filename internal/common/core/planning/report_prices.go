package planning

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// LatePriceDuration is how late energy may be reported, and still get a price. A depot's former tariffs are kept for that long.
const LatePriceDuration = 48 * time.Hour

// ReplacePrices gives report the prices from start until its date, each by the tariff of its time. It keeps the earlier ones.
func (d *Depot) ReplacePrices(report *wire.EnergyReport, start int64, location *time.Location) {
	report.Prices = slices.DeleteFunc(report.Prices, func(price *wire.EnergyPrice) bool { return price.Start >= start })
	if count := len(report.Prices); count > 0 {
		report.Prices[count-1].End = min(report.Prices[count-1].End, start)
	}
	addTariff := func(tariff *wire.Tariff, end int64) {
		for _, price := range ListPrices(tariff, time.UnixMicro(start), time.UnixMicro(end), location) {
			added := &wire.EnergyPrice{Start: price.Start.UnixMicro(), End: price.End.UnixMicro(), PricePerKwh: float64(price.MicrosPerKWh) / 1e6}
			if report.Prices = append(report.Prices, added); tariff.Currency != report.Currency {
				added.Currency = tariff.Currency
			}
		}
		start = max(start, end)
	}
	if d != nil {
		for _, former := range d.tariffHistory.GetTariffs() {
			addTariff(former.Tariff, min(former.EndUnixMicros, report.UnixMicros))
		}
	}
	addTariff(d.GetTariff(), report.UnixMicros)
}
