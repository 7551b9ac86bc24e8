// Package observer collects energy readings and events in a site node that has started without the store, and so has no epoch.
//
// It continues the reports of the previous process's epoch, so the record store orders them like any others. It has no
// ledger and produces no frame, so it cannot grant anything. See journal/site-spool.md.
package observer

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/accounting"
	"github.com/veltra-depots/ampgrant/internal/controller/core/connectors"
	"github.com/veltra-depots/ampgrant/internal/controller/core/events"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// Observer belongs to one process.
type Observer struct {
	state    *wire.ReportingState
	items    *planning.Depot
	location *time.Location
	// origin is the date of the instant 0.
	origin unit.StoreTime
	// numberOffset is the observer's start in Unix microseconds. Each report takes longer than a
	// microsecond and none is dated after that start, so it exceeds the numbers of all earlier processes.
	numberOffset uint64
	// chargers is indexed like state.Chargers.
	chargers  []charger
	collector accounting.Collector
	tracker   events.Tracker
}

type charger struct {
	// bootID and clock are those of the newest Status. bootID is 0 before the first.
	bootID     uint64
	clock      int64
	connectors connectors.Reports
	hasDemand  bool
}

// New takes the date of now, which must not precede state or any report of an earlier process. location is that of the state's time zone.
func New(state *wire.ReportingState, location *time.Location, now unit.Instant, date unit.StoreTime) *Observer {
	o := &Observer{
		state: state, items: (*planning.Depot)(nil).Apply(state.Planning), location: location,
		origin: date.Add(-time.Duration(now)), numberOffset: uint64(date), chargers: make([]charger, len(state.Chargers)),
	}
	depot := &layout.Layout{}
	for _, known := range state.Chargers {
		depot.Chargers = append(depot.Chargers, layout.Charger{ID: known.Id})
	}
	o.tracker.SetLayout(date, depot)
	o.collector.SetOrigin(o.origin)
	return o
}

// HandleStatus retains the connectors of status. It ignores a device that was not bound to chargerID (S12), and an outdated Status.
func (o *Observer) HandleStatus(now unit.Instant, chargerID string, deviceID []byte, status *chargerpb.Status) {
	index, exists := slices.BinarySearchFunc(o.state.Chargers, chargerID, func(known *wire.ReportingCharger, id string) int { return strings.Compare(known.Id, id) })
	if !exists || !bytes.Equal(o.state.Chargers[index].DeviceId, deviceID) || status.Ocpp != nil {
		return
	}
	c := &o.chargers[index]
	if cmp.Or(cmp.Compare(status.BootId, c.bootID), cmp.Compare(status.Clock, c.clock)) <= 0 {
		return
	}
	c.bootID, c.clock, c.hasDemand = status.BootId, status.Clock, status.DemandMaxAmps > 0
	c.connectors.Record(now, status)
	o.collector.RecordStatus(now, accounting.Charger{Handle: index, ID: chargerID, MaxWatts: o.state.Chargers[index].MaxWatts}, status, o.findVehicleID)
}

func (o *Observer) findVehicleID(vehicleKey []byte) string {
	return o.items.FindVehicle(vehicleKey).GetId()
}

// Collect returns the reports that are due, in their order. The caller calls it in each accounting.CollectionPeriod.
func (o *Observer) Collect(now unit.Instant, mode accounting.Mode) (reports []*wire.RecordCommand) {
	date, hasStatus := o.origin.Add(time.Duration(now)), false
	for index, c := range o.chargers {
		if c.bootID != 0 {
			observed := events.Charger{Connectors: c.connectors, HasDemand: c.hasDemand, EndedSessions: o.collector.TakeEndedSessions(index), IsFaultUnknown: true}
			o.tracker.ObserveCharger(date, index, observed, o.findVehicleID)
			hasStatus = true
		}
	}
	// A report without readings would say that the depot is idle.
	if !hasStatus || mode == accounting.Deferred {
		return nil
	}
	for report := o.tracker.TakeReport(); report != nil; report = o.tracker.TakeReport() {
		report.DepotId, report.Epoch, report.UnixMicros, report.Labels = o.state.DepotId, o.state.EventEpoch, int64(date), o.state.Context.GetLabels()
		report.Number, report.IsObserved = report.Number+o.numberOffset, true
		reports = append(reports, &wire.RecordCommand{Kind: &wire.RecordCommand_Events{Events: report}})
	}
	for hasMore := true; hasMore; hasMore = o.collector.HasBacklog() {
		report := o.collector.Collect(accounting.Sample{Now: now, StoreTime: date}, mode)
		if report == nil {
			break
		}
		report.DepotId, report.Epoch, report.Context = o.state.DepotId, o.state.EnergyEpoch, o.state.Context
		report.Number, report.IsObserved = report.Number+o.numberOffset, true
		accounting.AddPrices(report, o.items, o.location)
		reports = append(reports, &wire.RecordCommand{Kind: &wire.RecordCommand_Energy{Energy: report}})
	}
	return reports
}
