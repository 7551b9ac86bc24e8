package planning

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// Depot has the items of one depot. It is immutable, so it can be read without the depot's lock.
// A nil *Depot has no items. Callers must not modify what its methods return.
type Depot struct {
	departures map[string]*wire.Departure
	vehicles   map[string]*wire.Vehicle
	settings   *wire.PlanSettings
	tariff     *wire.Tariff
	tagKey     []byte

	// These are computed on first use, which keeps Apply short.
	getSortedDepartures func() []*wire.Departure
	getVehicleIndex     func() map[string]*wire.Vehicle
}

// Apply returns the depot after update, which is d itself if update is nil.
func (d *Depot) Apply(update *wire.PlanningUpdate) *Depot {
	if update == nil {
		return d
	}
	next := &Depot{departures: map[string]*wire.Departure{}, vehicles: map[string]*wire.Vehicle{}}
	if d != nil && !update.ReplacesItems {
		*next = *d
		next.departures, next.vehicles = maps.Clone(d.departures), maps.Clone(d.vehicles)
	}
	if len(update.TagKey) > 0 {
		next.tagKey = update.TagKey
	}
	for _, deleted := range update.DeletedItems {
		next.deleteItem(deleted)
	}
	for _, item := range update.PutItems {
		next.putItem(item)
	}
	next.getSortedDepartures, next.getVehicleIndex = sync.OnceValue(next.sortDepartures), sync.OnceValue(next.indexVehicles)
	return next
}

func (d *Depot) deleteItem(deleted *wire.PlanningItemId) {
	switch deleted.Kind {
	case KindDeparture:
		delete(d.departures, deleted.Id)
	case KindVehicle:
		delete(d.vehicles, deleted.Id)
	case KindSettings:
		d.settings = nil
	case KindTariff:
		d.tariff = nil
	}
}

func (d *Depot) putItem(item *wire.PlanningItem) {
	switch header := GetHeader(item); header.Kind {
	case KindDeparture:
		d.departures[header.ID] = item.Departure
	case KindVehicle:
		d.vehicles[header.ID] = item.Vehicle
	case KindSettings:
		d.settings = item.Settings
	case KindTariff:
		d.tariff = item.Tariff
	}
}

func (d *Depot) sortDepartures() []*wire.Departure {
	return slices.SortedFunc(maps.Values(d.departures), func(a, b *wire.Departure) int {
		return cmp.Or(cmp.Compare(a.DepartureUnixMicros, b.DepartureUnixMicros), cmp.Compare(a.Id, b.Id))
	})
}

// indexVehicles maps the hashes of tags and of ids to vehicles. A tag takes precedence over an id.
func (d *Depot) indexVehicles() map[string]*wire.Vehicle {
	index := map[string]*wire.Vehicle{}
	ids := slices.Sorted(maps.Keys(d.vehicles))
	for _, id := range ids {
		index[string(HashTag(d.tagKey, charger.HashVehicleID(id)))] = d.vehicles[id]
	}
	for _, id := range ids {
		for _, hash := range d.vehicles[id].TagHashes {
			index[string(hash)] = d.vehicles[id]
		}
	}
	return index
}

// ListDepartures returns the departures by time, and then by id. Past ones remain until the store expires them.
func (d *Depot) ListDepartures() []*wire.Departure {
	if d == nil {
		return nil
	}
	return d.getSortedDepartures()
}

// HasDepartures reports whether the depot has a departure or a default.
func (d *Depot) HasDepartures() bool {
	return d != nil && (len(d.departures) > 0 || d.settings.GetDefaultDeparture() != nil)
}

// GetVehicle returns nil unless the vehicle is registered.
func (d *Depot) GetVehicle(id string) *wire.Vehicle {
	if d == nil {
		return nil
	}
	return d.vehicles[id]
}

// FindVehicle returns the vehicle with the tag or id from which a session's vehicleKey was computed, or nil.
func (d *Depot) FindVehicle(vehicleKey []byte) *wire.Vehicle {
	if d == nil || len(vehicleKey) == 0 || len(d.vehicles) == 0 {
		return nil
	}
	return d.getVehicleIndex()[string(HashTag(d.tagKey, vehicleKey))]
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
