package plandata

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// These bound a depot's wire.TariffHistory. The energy of the time that it then lacks has no price.
const maxFormerTariffCount, maxFormerPriceCount = 64, 1_000

// RecordFormerTariffs takes changes that have been applied at unixMicros. It saves what each replaced, deleted or absent tariff has charged
// until then, and returns the changes of the histories. That of a depot with a site node has no age limit, since no outage has one.
func (t *Table) RecordFormerTariffs(changes []Change, unixMicros int64, hasSite func(depotID string) bool) (recorded []Change) {
	for _, change := range changes {
		depotID := change.New.GetTariff().GetDepotId()
		if change.Old.GetTariff() != nil {
			depotID = change.Old.Tariff.DepotId
		} else if depotID == "" {
			continue
		}
		recorded = append(recorded, t.extendHistory(depotID, change.Old.GetTariff(), unixMicros, hasSite(depotID)))
	}
	t.applyChanges(recorded)
	return recorded
}

// RecordFormerTimeZone keeps the windows of a depot's tariffs until unixMicros in timeZone, which the depot has just left.
func (t *Table) RecordFormerTimeZone(depotID, timeZone string, unixMicros int64, hasSite bool) (recorded []Change) {
	tariff := t.GetItem(planning.KindTariff, depotID).GetTariff()
	if tariff == nil && t.GetItem(planning.KindTariffHistory, depotID) == nil {
		return nil
	}
	recorded = []Change{t.extendHistory(depotID, tariff, unixMicros, hasSite)}
	for _, former := range recorded[0].New.TariffHistory.Tariffs {
		former.TimeZone = cmp.Or(former.TimeZone, timeZone)
	}
	t.applyChanges(recorded)
	return recorded
}

// extendHistory returns the change that adds tariff, which may be nil, until end.
func (t *Table) extendHistory(depotID string, tariff *wire.Tariff, end int64, hasSite bool) Change {
	old := t.GetItem(planning.KindTariffHistory, depotID)
	history := appendFormerTariff(old.GetTariffHistory().CloneVT().GetTariffs(), tariff, end)
	if !hasSite {
		history = deletePricesBefore(history, end-planning.LatePriceDuration.Microseconds())
	}
	return Change{Old: old, New: &wire.PlanningItem{TariffHistory: &wire.TariffHistory{DepotId: depotID, Tariffs: limitHistory(history)}}}
}

// appendFormerTariff modifies history. replaced may be nil.
func appendFormerTariff(history []*wire.FormerTariff, replaced *wire.Tariff, end int64) []*wire.FormerTariff {
	for index, former := range history {
		if former.EndUnixMicros >= end { // The clock has been set back, or one entry has two writes.
			former.EndUnixMicros = end
			return history[:index+1]
		}
	}
	added, start := &wire.FormerTariff{Tariff: omitDatedPrices(replaced), EndUnixMicros: end}, int64(0)
	if last := len(history) - 1; last >= 0 {
		// Frequent uploads of dated prices take one element.
		if start = history[last].EndUnixMicros; history[last].TimeZone == "" && added.Tariff.EqualVT(omitDatedPrices(history[last].Tariff)) {
			added.Tariff, history = history[last].Tariff, history[:last]
		}
	}
	for _, price := range replaced.GetPrices() {
		if from, until := max(price.StartUnixMicros, start), min(price.EndUnixMicros, end); from < until {
			added.Tariff.Prices = append(added.Tariff.Prices, &wire.DatedPrice{StartUnixMicros: from, EndUnixMicros: until, MicrosPerKwh: price.MicrosPerKwh})
		}
	}
	return append(history, added)
}

// deletePricesBefore modifies history, whose last element ends after start.
func deletePricesBefore(history []*wire.FormerTariff, start int64) []*wire.FormerTariff {
	history = slices.DeleteFunc(history, func(former *wire.FormerTariff) bool { return former.EndUnixMicros <= start })
	oldest := history[0].Tariff
	if oldest == nil {
		return history
	}
	oldest.Prices = slices.DeleteFunc(oldest.Prices, func(price *wire.DatedPrice) bool { return price.EndUnixMicros <= start })
	return slices.Insert(history, 0, &wire.FormerTariff{EndUnixMicros: start})
}

// omitDatedPrices returns nil for nil.
func omitDatedPrices(tariff *wire.Tariff) *wire.Tariff {
	if tariff == nil {
		return nil
	}
	return &wire.Tariff{Currency: tariff.Currency, BaseMicrosPerKwh: tariff.BaseMicrosPerKwh, Windows: tariff.Windows}
}

// limitHistory replaces the oldest part above the limits by a time without prices.
func limitHistory(history []*wire.FormerTariff) []*wire.FormerTariff {
	priceCount := 0
	for index, former := range slices.Backward(history) {
		prices := former.Tariff.GetPrices()
		if len(history)-index > maxFormerTariffCount {
			former.Tariff = nil
			return history[index:]
		}
		if priceCount += len(prices); priceCount > maxFormerPriceCount {
			droppedCount := priceCount - maxFormerPriceCount
			former.Tariff.Prices = prices[droppedCount:]
			return slices.Insert(history[index:], 0, &wire.FormerTariff{EndUnixMicros: prices[droppedCount-1].EndUnixMicros})
		}
	}
	return history
}

// GetTariffs returns a depot with only its present and former tariffs, or nil if the table has no history of them.
func (t *Table) GetTariffs(depotID string) *planning.Depot {
	history := t.GetItem(planning.KindTariffHistory, depotID)
	if history == nil {
		return nil
	}
	return (*planning.Depot)(nil).Apply(&wire.PlanningUpdate{PutItems: []*wire.PlanningItem{history, t.GetItem(planning.KindTariff, depotID)}})
}
