package energy

import (
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/reportorder"
)

// application is the state of one call of Apply.
type application struct {
	store               kv.Writer
	formatVersion       uint32
	report              *wire.EnergyReport
	sessions, intervals table
	// additions has what the report adds to each interval, by its start.
	additions map[int64]*wire.EnergyInterval
}

// Apply applies a valid report of an entry with formatVersion. After an error, store may hold a part of it.
func Apply(store kv.Writer, formatVersion uint32, retention Retention, report *wire.EnergyReport) error {
	a := &application{
		store: store, formatVersion: formatVersion, report: report, additions: map[int64]*wire.EnergyInterval{},
		sessions: table{store: store, prefix: sessionPrefix}, intervals: table{store: store, prefix: intervalPrefix},
	}
	isRepeated, err := a.updateDepot()
	if err != nil || isRepeated {
		return err
	}
	for _, opened := range []*table{&a.sessions, &a.intervals} {
		if opened.usage, err = readUsage(store, opened.prefix); err != nil {
			return err
		}
	}
	for _, connector := range report.Connectors {
		if err := a.applyConnector(connector); err != nil {
			return err
		}
	}
	if err := a.recordSiteChargers(); err != nil {
		return err
	}
	if err := a.applyMovedConnectors(); err != nil {
		return err
	}
	if err := a.writeIntervals(); err != nil {
		return err
	}
	presentDay := getDay(report.UnixMicros)
	if err := a.sessions.commit(presentDay, retention.DayCount, retention.SessionBytes); err != nil {
		return err
	}
	return a.intervals.commit(presentDay, retention.DayCount, retention.IntervalBytes)
}

// updateDepot saves the report's position, and its context unless a later owner has reported.
func (a *application) updateDepot() (isRepeated bool, err error) {
	order, err := reportorder.RecordReport(a.store, a.formatVersion, reportorder.Prefixes{Latest: depotPrefix, Former: formerPrefix}, a.report)
	if err != nil || order != reportorder.Latest {
		return order == reportorder.Repeated, err
	}
	return false, saveContext(a.store, a.report)
}

func (a *application) getAddition(start int64) *wire.EnergyInterval {
	if a.additions[start] == nil {
		a.additions[start] = &wire.EnergyInterval{Amount: &wire.EnergyAmount{}}
	}
	return a.additions[start]
}

// writeIntervals writes the report's own interval even without energy, which tells an idle depot from one without reports.
func (a *application) writeIntervals() error {
	a.getAddition(wire.GetEnergyIntervalStart(a.report.UnixMicros))
	for _, sum := range a.report.BaseLoads {
		addition := a.getAddition(sum.IntervalStart)
		addition.BaseLoadWattSeconds += sum.WattSeconds
		addition.BaseLoadSeconds += sum.DurationSeconds
	}
	for _, start := range slices.Sorted(maps.Keys(a.additions)) {
		addition, interval := a.additions[start], &wire.EnergyInterval{Amount: &wire.EnergyAmount{}}
		err := a.intervals.updateRecord(getDay(start), buildStartKey(intervalPrefix, getDay(start), a.report.DepotId, start), interval, func() {
			addAmount(interval.Amount, addition.Amount)
			interval.BaseLoadWattSeconds += addition.BaseLoadWattSeconds
			interval.BaseLoadSeconds += addition.BaseLoadSeconds
			interval.HasGap = interval.HasGap || addition.HasGap
		})
		if err != nil {
			return err
		}
	}
	return nil
}
