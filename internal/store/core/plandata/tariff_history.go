package plandata

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// These bound a depot's wire.TariffHistory. The energy of the time that it then lacks has no price.
const maxFormerTariffCount, maxFormerPriceCount = 64, 1_000

// RecordFormerTariffs takes changes that have been applied at unixMicros. It saves what each replaced, deleted or
// absent tariff has charged until then, and returns the changes of the histories.
func (t *Table) RecordFormerTariffs(changes []Change, unixMicros int64) (recorded []Change) {
	for _, change := range changes {
		depotID := change.New.GetTariff().GetDepotId()
		if change.Old.GetTariff() != nil {
			depotID = change.Old.Tariff.DepotId
		} else if depotID == "" {
			continue
		}
		old := t.GetItem(planning.KindTariffHistory, depotID)
		history := &wire.TariffHistory{DepotId: depotID, Tariffs: appendFormerTariff(old.GetTariffHistory().CloneVT().GetTariffs(), change.Old.GetTariff(), unixMicros)}
		recorded = append(recorded, Change{Old: old, New: &wire.PlanningItem{TariffHistory: history}})
	}
	t.applyChanges(recorded)
	return recorded
}

// appendFormerTariff modifies history. replaced may be nil.
func appendFormerTariff(history []*wire.FormerTariff, replaced *wire.Tariff, end int64) []*wire.FormerTariff {
	oldestKept := end - planning.LatePriceDuration.Microseconds()
	history = slices.DeleteFunc(history, func(former *wire.FormerTariff) bool { return former.EndUnixMicros <= oldestKept })
	for index, former := range history {
		if former.EndUnixMicros >= end { // The clock has been set back, or one entry has two writes.
			former.EndUnixMicros = end
			return history[:index+1]
		}
	}
	added, start := &wire.FormerTariff{Tariff: omitDatedPrices(replaced), EndUnixMicros: end}, oldestKept
	if last := len(history) - 1; last >= 0 {
		// Frequent uploads of dated prices take one element.
		if start = history[last].EndUnixMicros; added.Tariff.EqualVT(omitDatedPrices(history[last].Tariff)) {
			added.Tariff, history = history[last].Tariff, history[:last]
		}
	}
	if added.Tariff != nil {
		added.Tariff.Prices = slices.DeleteFunc(added.Tariff.Prices, func(price *wire.DatedPrice) bool { return price.EndUnixMicros <= oldestKept })
		for _, price := range replaced.Prices {
			if from, until := max(price.StartUnixMicros, start), min(price.EndUnixMicros, end); from < until {
				added.Tariff.Prices = append(added.Tariff.Prices, &wire.DatedPrice{StartUnixMicros: from, EndUnixMicros: until, MicrosPerKwh: price.MicrosPerKwh})
			}
		}
	}
	return limitHistory(append(history, added))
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
