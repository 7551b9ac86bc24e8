package reconciler

import (
	"cmp"
	"hash/crc32"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/accounting"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func (r *Reconciler) recordEnergy(now unit.Instant, index int, status *chargerpb.Status) {
	config := &r.layout.Chargers[index]
	r.energy.RecordStatus(now, accounting.Charger{Handle: int(r.chargers[index].handle), ID: config.ID, MaxWatts: config.GetMaxWatts(r.layout.Voltage)}, status, r.findVehicleID)
}

func (r *Reconciler) findVehicleID(vehicleKey []byte) string {
	return r.charging.items.FindVehicle(vehicleKey).GetId()
}

// GetMeteredWh returns the energy that the chargers have reported in this epoch.
func (r *Reconciler) GetMeteredWh() int64 {
	return r.energy.GetMeteredWh()
}

// BuildPeakQuery returns the query for SetPeakWatts, or nil unless the plan needs that.
func (r *Reconciler) BuildPeakQuery(now unit.Instant) *wire.EnergyQuery {
	settings := r.charging.items.GetSettings()
	if settings.GetObjective() != planning.ObjectivePeak || !r.clock.IsKnown() {
		return nil
	}
	storeTime := r.clock.GetNominalStoreTime(now)
	start := planning.FindBillingPeriodStart(settings, storeTime.ToTime(), r.getLocation())
	return &wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_PEAK, DepotId: r.depotID, From: start.UnixMicro(), Until: int64(storeTime) + 1}
}

func (r *Reconciler) getLocation() *time.Location {
	return cmp.Or(r.schedule.calendar.Location, time.UTC)
}

// CollectEnergy returns a report for the record store, or nil. The caller calls it in each accounting.CollectionPeriod.
func (r *Reconciler) CollectEnergy(now unit.Instant, mode accounting.Mode) *wire.EnergyReport {
	if r.layout == nil || !r.clock.IsKnown() {
		return nil
	}
	defer r.recoverFailure()
	sample := accounting.Sample{Now: now, StoreTime: r.clock.GetNominalStoreTime(now), DepotHash: crc32.ChecksumIEEE([]byte(r.depotID))}
	if reading := r.meters.readings.Find(r.layout.Root); reading != nil && reading.State == meter.Valid {
		sample.HasBaseLoad, sample.BaseLoadWatts = true, reading.ResolveNetWatts(r.layout.Voltage)
	}
	r.listSiteChargers(now)
	report := r.energy.Collect(sample, mode)
	if report != nil {
		report.DepotId, report.Epoch = r.depotID, cmp.Or(report.Epoch, r.GetClaim().Epoch)
		report.Context = r.buildContext()
		accounting.AddPrices(report, r.charging.items, r.getLocation())
	}
	return report
}

// chargerListPeriod repeats a site node's list of chargers, which the record store ignores until the cluster is finalized.
const chargerListPeriod = time.Hour

// chargerListing describes the latest call of Collector.ListChargers.
type chargerListing struct {
	layout   *layout.Layout
	listedAt unit.Instant
}

func (r *Reconciler) listSiteChargers(now unit.Instant) {
	if !r.layout.HasSite || r.chargerListing.layout == r.layout && now.Sub(r.chargerListing.listedAt) < chargerListPeriod {
		return
	}
	ids := make([]string, len(r.layout.Chargers))
	for index := range ids {
		ids[index] = r.layout.Chargers[index].ID
	}
	r.energy.ListChargers(ids)
	r.chargerListing = chargerListing{r.layout, now}
}

func (r *Reconciler) buildContext() *wire.DepotContext {
	return &wire.DepotContext{TimeZone: cmp.Or(r.schedule.timeZone, "UTC"), Labels: r.labels}
}

// BuildReportingState returns nil before the first confirmation. It leaves Planning to the caller, which can build it from items without the depot's lock.
func (r *Reconciler) BuildReportingState(now unit.Instant) (state *wire.ReportingState, items *planning.Depot) {
	if r.failure != nil || !r.clock.IsKnown() {
		return nil, nil
	}
	state = &wire.ReportingState{
		DepotId: r.depotID, EventEpoch: uint64(r.epoch), EnergyEpoch: r.GetClaim().Epoch, UnixMicros: int64(r.clock.GetNominalStoreTime(now)), Context: r.buildContext(),
	}
	for index := range r.layout.Chargers {
		config, deviceID := &r.layout.Chargers[index], r.authority.GetCharger(index).GetStoredDeviceID()
		if config.OCPP == nil && !config.IsForeign && deviceID != nil {
			state.Chargers = append(state.Chargers, &wire.ReportingCharger{Id: config.ID, DeviceId: deviceID, MaxWatts: config.GetMaxWatts(r.layout.Voltage)})
		}
	}
	return state, r.charging.items
}

// HasEnergyBacklog reports whether the latest result of CollectEnergy has left readings that are due.
func (r *Reconciler) HasEnergyBacklog() bool {
	return r.energy.HasBacklog()
}
