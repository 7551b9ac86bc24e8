package planning

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// LatePriceDuration is how late energy may be reported, and still get a price. A depot's former tariffs are kept for at least that long.
const LatePriceDuration = 48 * time.Hour

// ReplacePrices gives report the prices of the LatePriceDuration before its date, each by the tariff and the time zone of its time.
// location is the depot's present one. A time whose zone this host does not know gets no price.
func (d *Depot) ReplacePrices(report *wire.EnergyReport, location *time.Location) {
	report.Prices = nil
	start := report.UnixMicros - LatePriceDuration.Microseconds()
	addTariff := func(tariff *wire.Tariff, end int64, location *time.Location) {
		for _, price := range ListPrices(tariff, time.UnixMicro(start), time.UnixMicro(end), location) {
			added := &wire.EnergyPrice{Start: price.Start.UnixMicro(), End: price.End.UnixMicro(), PricePerKwh: float64(price.MicrosPerKWh) / 1e6}
			if report.Prices = append(report.Prices, added); tariff.Currency != report.Currency {
				added.Currency = tariff.Currency
			}
		}
	}
	if d != nil {
		for _, former := range d.tariffHistory.GetTariffs() {
			end := min(former.EndUnixMicros, report.UnixMicros)
			if former.TimeZone == "" {
				addTariff(former.Tariff, end, location)
			} else if formerLocation, err := topology.LoadLocation(former.TimeZone); err == nil {
				addTariff(former.Tariff, end, formerLocation)
			}
			start = max(start, end)
		}
	}
	addTariff(d.GetTariff(), report.UnixMicros, location)
}
