package energy

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// readDepots answers a query of KIND_DEPOTS. days are those that have intervals.
func (r *pageReader) readDepots(days []uint32) error {
	var depotIDs []string
	err := r.store.Scan(kv.NewPrefixRange([]byte(depotPrefix)), func(key, _ []byte) bool {
		depotIDs = append(depotIDs, string(key[len(depotPrefix):]))
		return true
	})
	days = slices.DeleteFunc(days, func(day uint32) bool { return day < getDay(r.query.From) || day > getDay(r.query.Until) })
	for _, depotID := range depotIDs {
		if err == nil {
			err = r.addDepot(depotID, days)
		}
	}
	return err
}

// addDepot gives a depot that the query does not select no periods.
func (r *pageReader) addDepot(depotID string, days []uint32) error {
	contexts, err := r.getContexts(depotID)
	if err != nil {
		return err
	}
	depot := &wire.RecordedDepot{Id: depotID}
	r.page.Depots = append(r.page.Depots, depot)
	from := wire.GetNextEnergyIntervalStart(r.query.From)
	for index, context := range slices.Backward(contexts) {
		until := wire.GetNextEnergyIntervalStart(r.query.Until)
		if index > 0 {
			until = min(until, wire.GetNextEnergyIntervalStart(contexts[index-1].from))
		}
		switch last := len(depot.Periods) - 1; {
		case from >= until || !r.token.CanAccessDepot(depotID, context.Labels) || !r.query.SelectsLabels(context.Labels):
		case last >= 0 && depot.Periods[last].Until == from:
			depot.Periods[last].Until = until
		default:
			depot.Periods = append(depot.Periods, &wire.RecordedPeriod{From: from, Until: until})
		}
		from = max(from, until)
	}
	for index := len(days) - 1; index >= 0 && len(depot.Periods) > 0 && depot.ReportedUntil == 0 && err == nil; index-- {
		keys := kv.Range{Start: buildStartKey(intervalPrefix, days[index], depotID, r.query.From), End: buildStartKey(intervalPrefix, days[index], depotID, r.query.Until), IsReverse: true}
		err = r.store.Scan(keys, func(key, _ []byte) bool {
			depot.ReportedUntil = decodeFinalTime(key) + intervalMicros
			return false
		})
	}
	return err
}
