package caplog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// replaceNight returns a copy of a depot's open nights with an epoch's new totals. A new night ends the others.
func (r Recorder) replaceNight(stored *wire.StoredDepotHistory, nights []*wire.NightTotals, reported *wire.NightTotals, epoch uint64) []*wire.NightTotals {
	next := &wire.NightTotals{Date: reported.Date, Shortfalls: reported.Shortfalls, Epoch: epoch}
	if !r.isReplaying(migrate.HistoryInState) {
		next.TimeZone, next.Labels = stored.Span.TimeZone, stored.Span.Labels
	}
	nights = slices.Clone(nights)
	index := slices.IndexFunc(nights, func(night *wire.NightTotals) bool { return night.Date == reported.Date })
	switch {
	case index < 0 && r.isReplaying(migrate.HistoryInState):
		return append(nights[max(len(nights)+1-legacyNightCount, 0):], next)
	case index < 0:
		r.appendNights(stored.DepotId, nights)
		return []*wire.NightTotals{next}
	}
	if next.EarlierShortfalls = nights[index].EarlierShortfalls; nights[index].Epoch != epoch {
		next.EarlierShortfalls = caphistory.EncodeShortfalls(caphistory.SumShortfalls(nights[index]))
	}
	nights[index] = next
	return nights
}

func (r Recorder) appendNights(depotID string, nights []*wire.NightTotals) {
	for _, night := range nights {
		r.appendRecord(&wire.CapRecord{DepotId: depotID, Class: nightClass, Night: night})
	}
}

// endNights keeps the shortfalls of a depot that is gone, as after a rename.
func (r Recorder) endNights(stored *wire.StoredDepotHistory) {
	if r.isReplaying(migrate.HistoryInState) {
		r.retainRemovedNights(stored)
	} else {
		r.appendNights(stored.DepotId, stored.Report.Nights)
	}
}

// ReadShortfalls returns the present depots that the caller may access, and the nights that it could have accessed at their time.
func (r *Reader) ReadShortfalls(filter *wire.ShortfallFilter) ([]*wire.DepotShortfalls, error) {
	byDepot, dateByZone := map[string]*wire.DepotShortfalls{}, map[string]string{}
	isSelected := func(depotID string, labels map[string]string) bool {
		return (filter.GetDepotId() == "" || filter.DepotId == depotID) && r.Caller.CanAccessDepot(depotID, labels)
	}
	addNight := func(depotID string, night *wire.NightTotals) {
		date := cmp.Or(filter.GetNight(), dateByZone[night.TimeZone])
		if date == "" && filter.GetUnixMicros() != 0 {
			date, _ = caphistory.FindNight(time.UnixMicro(filter.UnixMicros).In(caphistory.LoadLocation(night.TimeZone)))
			dateByZone[night.TimeZone] = date
		}
		if isSelected(depotID, night.Labels) && (date == "" || date == night.Date) {
			depot := cmp.Or(byDepot[depotID], &wire.DepotShortfalls{DepotId: depotID})
			byDepot[depotID], depot.TimeZone, depot.Nights = depot, night.TimeZone, append(depot.Nights, night)
		}
	}
	selection := facts.Selection{Terms: []string{filter.GetNight()}}
	if filter.GetNight() == "" {
		// A night has its record only after it has begun.
		selection.From = filter.GetUnixMicros() - (2 * 24 * time.Hour).Microseconds()
	}
	for record := range r.scanDepotRecords(selection, filter.GetDepotId(), nightClass) {
		addNight(record.DepotId, record.Night)
	}
	for _, id := range slices.Sorted(maps.Keys(r.Log.depots)) {
		stored := r.Log.depots[id]
		for _, night := range stored.Report.Nights {
			addNight(id, night)
		}
		if byDepot[id] == nil && isSelected(id, stored.Span.Labels) {
			byDepot[id] = &wire.DepotShortfalls{DepotId: id, TimeZone: stored.Span.TimeZone}
		}
	}
	return getSortedValues(byDepot), r.err
}
