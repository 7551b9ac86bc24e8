package planning

import (
	"cmp"
	"sync"

	"github.com/tidwall/btree"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// Depot has the items of one depot. It is immutable, so it can be read without the depot's lock.
// A nil *Depot has no items. Callers must not modify what its methods return.
type Depot struct {
	// The trees share their nodes with those of earlier versions, so that Apply, which holds up
	// a safety cut, costs only what the update changes. journal/departures.md has the figures.
	departures, departuresByTime *btree.BTreeG[*wire.Departure]
	vehicles                     *btree.BTreeG[*wire.Vehicle]
	vehicleKeys                  *btree.BTreeG[vehicleKeyEntry]

	settings      *wire.PlanSettings
	tariff        *wire.Tariff
	tariffHistory *wire.TariffHistory
	tagKey        []byte
	// getSortedDepartures is computed on first use.
	getSortedDepartures func() []*wire.Departure
}

// vehicleKeyEntry has the result of HashTag for a tag, or of charger.HashVehicleID for the vehicle's id.
// Ids that differ only in letter case share that.
type vehicleKeyEntry struct {
	hash, vehicleID string
}

func newDepot() *Depot {
	return &Depot{
		departures: btree.NewBTreeG(func(a, b *wire.Departure) bool { return a.Id < b.Id }),
		departuresByTime: btree.NewBTreeG(func(a, b *wire.Departure) bool {
			return a.DepartureUnixMicros < b.DepartureUnixMicros || a.DepartureUnixMicros == b.DepartureUnixMicros && a.Id < b.Id
		}),
		vehicles: btree.NewBTreeG(func(a, b *wire.Vehicle) bool { return a.Id < b.Id }),
		vehicleKeys: btree.NewBTreeG(func(a, b vehicleKeyEntry) bool {
			return a.hash < b.hash || a.hash == b.hash && a.vehicleID < b.vehicleID
		}),
	}
}

// Apply returns the depot after update, which is d itself if update is nil.
func (d *Depot) Apply(update *wire.PlanningUpdate) *Depot {
	if update == nil {
		return d
	}
	if d == nil || update.ReplacesItems {
		d = newDepot()
	}
	next := *d
	next.departures, next.departuresByTime = d.departures.Copy(), d.departuresByTime.Copy()
	next.vehicles, next.vehicleKeys = d.vehicles.Copy(), d.vehicleKeys.Copy()
	if len(update.TagKey) > 0 {
		next.tagKey = update.TagKey
	}
	for _, deleted := range update.DeletedItems {
		next.deleteItem(deleted.Kind, deleted.Id)
	}
	for _, item := range update.PutItems {
		next.putItem(item)
	}
	next.getSortedDepartures = sync.OnceValue(next.departuresByTime.Items)
	return &next
}

func (d *Depot) deleteItem(kind wire.PlanningKind, id string) {
	switch kind {
	case KindDeparture:
		if old, exists := d.departures.Delete(&wire.Departure{Id: id}); exists {
			d.departuresByTime.Delete(old)
		}
	case KindVehicle:
		if old, exists := d.vehicles.Delete(&wire.Vehicle{Id: id}); exists {
			for _, entry := range listVehicleKeys(old) {
				d.vehicleKeys.Delete(entry)
			}
		}
	case KindSettings:
		d.settings = nil
	case KindTariff:
		d.tariff = nil
	case KindTariffHistory:
		d.tariffHistory = nil
	}
}

func (d *Depot) putItem(item *wire.PlanningItem) {
	header := GetHeader(item)
	switch d.deleteItem(header.Kind, header.ID); header.Kind {
	case KindDeparture:
		d.departures.Set(item.Departure)
		d.departuresByTime.Set(item.Departure)
	case KindVehicle:
		d.vehicles.Set(item.Vehicle)
		for _, entry := range listVehicleKeys(item.Vehicle) {
			d.vehicleKeys.Set(entry)
		}
	case KindSettings:
		d.settings = item.Settings
	case KindTariff:
		d.tariff = item.Tariff
	case KindTariffHistory:
		d.tariffHistory = item.TariffHistory
	}
}

func listVehicleKeys(vehicle *wire.Vehicle) []vehicleKeyEntry {
	entries := []vehicleKeyEntry{{string(charger.HashVehicleID(vehicle.Id)), vehicle.Id}}
	for _, hash := range vehicle.TagHashes {
		entries = append(entries, vehicleKeyEntry{string(hash), vehicle.Id})
	}
	return entries
}

// HasDepartures reports whether the depot has a departure or a default.
func (d *Depot) HasDepartures() bool {
	return d != nil && (d.departures.Len() > 0 || d.settings.GetDefaultDeparture() != nil)
}

// ListDepartures returns the departures by time, and then by id. Past ones remain until the store expires them.
func (d *Depot) ListDepartures() []*wire.Departure {
	if d == nil {
		return nil
	}
	return d.getSortedDepartures()
}

// GetVehicle returns nil unless the vehicle is registered.
func (d *Depot) GetVehicle(id string) *wire.Vehicle {
	if d == nil || id == "" {
		return nil
	}
	vehicle, _ := d.vehicles.Get(&wire.Vehicle{Id: id})
	return vehicle
}

// FindVehicle returns the vehicle with the tag, or else the id, from which a session's vehicleKey was computed, or nil.
func (d *Depot) FindVehicle(vehicleKey []byte) *wire.Vehicle {
	if d == nil || len(vehicleKey) == 0 || d.vehicles.Len() == 0 {
		return nil
	}
	return d.GetVehicle(cmp.Or(d.findVehicleID(HashTag(d.tagKey, vehicleKey)), d.findVehicleID(vehicleKey)))
}

func (d *Depot) findVehicleID(hash []byte) (id string) {
	d.vehicleKeys.Ascend(vehicleKeyEntry{hash: string(hash)}, func(entry vehicleKeyEntry) bool {
		if entry.hash == string(hash) {
			id = entry.vehicleID
		}
		return false
	})
	return id
}

// GetSettings returns nil if the depot has none.
func (d *Depot) GetSettings() *wire.PlanSettings {
	if d == nil {
		return nil
	}
	return d.settings
}

// GetTariff returns nil if the depot has none.
func (d *Depot) GetTariff() *wire.Tariff {
	if d == nil {
		return nil
	}
	return d.tariff
}

// EncodeAccountingItems returns an update with the items that price a session and name its vehicle.
func (d *Depot) EncodeAccountingItems() *wire.PlanningUpdate {
	if d == nil {
		return nil
	}
	update := &wire.PlanningUpdate{ReplacesItems: true, TagKey: d.tagKey}
	for _, vehicle := range d.vehicles.Items() {
		update.PutItems = append(update.PutItems, &wire.PlanningItem{Vehicle: vehicle})
	}
	if d.tariff != nil {
		update.PutItems = append(update.PutItems, &wire.PlanningItem{Tariff: d.tariff})
	}
	if d.tariffHistory != nil {
		update.PutItems = append(update.PutItems, &wire.PlanningItem{TariffHistory: d.tariffHistory})
	}
	return update
}
