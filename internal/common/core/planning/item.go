package planning

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// The kinds of items.
const (
	KindDeparture = wire.PlanningKind_PLANNING_KIND_DEPARTURE
	KindVehicle   = wire.PlanningKind_PLANNING_KIND_VEHICLE
	KindSettings  = wire.PlanningKind_PLANNING_KIND_SETTINGS
	KindTariff    = wire.PlanningKind_PLANNING_KIND_TARIFF
	// KindTariffHistory has no name, so no write may have it.
	KindTariffHistory = wire.PlanningKind_PLANNING_KIND_TARIFF_HISTORY
)

// Header has what all kinds of items have.
type Header struct {
	Kind        wire.PlanningKind
	ID, DepotID string
	Version     uint64
}

// GetHeader returns the zero value for a nil or empty item.
func GetHeader(item *wire.PlanningItem) Header {
	switch {
	case item.GetDeparture() != nil:
		return Header{KindDeparture, item.Departure.Id, item.Departure.DepotId, item.Departure.Version}
	case item.GetVehicle() != nil:
		return Header{KindVehicle, item.Vehicle.Id, item.Vehicle.DepotId, item.Vehicle.Version}
	case item.GetSettings() != nil:
		return Header{KindSettings, item.Settings.DepotId, item.Settings.DepotId, item.Settings.Version}
	case item.GetTariff() != nil:
		return Header{KindTariff, item.Tariff.DepotId, item.Tariff.DepotId, item.Tariff.Version}
	case item.GetTariffHistory() != nil:
		return Header{Kind: KindTariffHistory, ID: item.TariffHistory.DepotId, DepotID: item.TariffHistory.DepotId}
	}
	return Header{}
}

// GetKindName returns the noun for kind in messages and in the actions of the audit trail.
func GetKindName(kind wire.PlanningKind) string {
	return kindNames[kind]
}

var kindNames = map[wire.PlanningKind]string{KindDeparture: "departure", KindVehicle: "vehicle", KindSettings: "plan_settings", KindTariff: "tariff"}
