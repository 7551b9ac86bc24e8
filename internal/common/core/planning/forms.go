package planning

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// Departure says when a vehicle leaves a depot, and with how much energy.
type Departure struct {
	ID            string     `json:"id,omitempty" doc:"Required in a batch"`
	Version       uint64     `json:"version,omitempty" doc:"The revision of the write that saved it; ignored in a request"`
	Depot         string     `json:"depot,omitempty" minLength:"1" doc:"By default, the depot of the charger, or else that of the vehicle"`
	Vehicle       string     `json:"vehicle,omitempty" minLength:"1" doc:"A registered vehicle, at whichever charger it plugs in. Beside a charger, it need not be registered"`
	Charger       string     `json:"charger,omitempty" minLength:"1" doc:"The charger at which the vehicle plugs in"`
	Connector     int32      `json:"connector,omitempty" doc:"The charger's connector, from 1"`
	DepartureTime time.Time  `json:"departure_time" doc:"When the vehicle leaves"`
	ArrivalTime   *time.Time `json:"arrival_time,omitempty" doc:"When the vehicle is expected to plug in"`
	EnergyWh      int64      `json:"energy_wh,omitempty" round:"up" doc:"The energy to deliver during the stay"`
	TargetPercent int32      `json:"target_percent,omitempty" round:"up" doc:"The state of charge to reach. It or energy_wh is required"`
	BatteryWh     int64      `json:"battery_wh,omitempty" round:"up" doc:"Takes precedence over the registered vehicle's"`
	MaxAmps       int32      `json:"max_amps,omitempty" round:"down" doc:"Takes precedence over the registered vehicle's"`
	Roster        string     `json:"roster,omitempty" minLength:"1" doc:"The name of the roster whose next version replaces this departure"`
}

// Vehicle is an entry of the registry by which a plugged vehicle is recognized.
type Vehicle struct {
	ID        string   `json:"id,omitempty" doc:"Required in a batch. A charger may report it instead of a tag"`
	Version   uint64   `json:"version,omitempty" doc:"The revision of the write that saved it; ignored in a request"`
	Depot     string   `json:"depot" doc:"Its home. It is also recognized in each depot that has a departure for it"`
	Tags      []string `json:"tags,omitzero" writeOnly:"true" doc:"Id tags or MAC addresses, which are stored as hashes and never returned. If absent, the stored ones remain"`
	TagCount  int32    `json:"tag_count,omitempty" doc:"The number of stored tags; ignored in a request"`
	BatteryWh int64    `json:"battery_wh,omitempty" round:"up" doc:"The usable size of the battery"`
	MaxAmps   int32    `json:"max_amps,omitempty" round:"down" doc:"The most current that it draws on each phase"`
}

// PlanSettings are one depot's options for planning.
type PlanSettings struct {
	Depot            string            `json:"depot,omitempty" doc:"Optional in a request, whose path has it"`
	Version          uint64            `json:"version,omitempty" doc:"The revision of the write that saved them; ignored in a request"`
	DefaultDeparture *DefaultDeparture `json:"default_departure,omitempty" doc:"Applies to each plugged vehicle that has no departure"`
	Objective        string            `json:"objective,omitempty" enum:"cost,peak" letterCase:"lower" doc:"Defers charging. Without it, vehicles charge as early as possible"`
	BillingStartDay  int32             `json:"billing_start_day,omitempty" doc:"The day of the month, from 1 to 28, on which the period of the demand charge starts; 1 by default"`
}

// DefaultDeparture is the daily departure of a depot.
type DefaultDeparture struct {
	Time          string   `json:"time" doc:"HH:MM in the depot's time zone"`
	Weekdays      []string `json:"weekdays,omitempty" doc:"Days from mon to sun, or ranges such as mon-fri; every day by default"`
	EnergyWh      int64    `json:"energy_wh,omitempty" round:"up" doc:"The energy to deliver during the stay"`
	TargetPercent int32    `json:"target_percent,omitempty" round:"up" doc:"The state of charge to reach. It or energy_wh is required"`
}

// Tariff has a depot's energy prices.
type Tariff struct {
	Depot       string        `json:"depot,omitempty" doc:"Optional in a request, whose path has it"`
	Version     uint64        `json:"version,omitempty" doc:"The revision of the write that saved it; ignored in a request"`
	Currency    string        `json:"currency" letterCase:"upper" doc:"An ISO 4217 code such as EUR"`
	PricePerKWh *float64      `json:"price_per_kwh,omitempty" doc:"Applies where no window or dated price does"`
	Windows     []PriceWindow `json:"windows,omitempty" doc:"Daily prices. The first window that matches applies"`
	Prices      []DatedPrice  `json:"prices,omitempty" doc:"Dated prices, which take precedence over windows. Stored ones before the first of these remain for 7 days"`
}

// PriceWindow is a daily price.
type PriceWindow struct {
	Start       string   `json:"start" doc:"HH:MM in the depot's time zone"`
	End         string   `json:"end" doc:"HH:MM; the window crosses midnight unless this is after start"`
	Weekdays    []string `json:"weekdays,omitzero" doc:"The days on which the window starts; every day by default"`
	PricePerKWh float64  `json:"price_per_kwh" doc:"In the tariff's currency"`
}

// DatedPrice is the price of one interval.
type DatedPrice struct {
	StartTime   time.Time `json:"start_time" doc:"Inclusive"`
	EndTime     time.Time `json:"end_time" doc:"Exclusive"`
	PricePerKWh float64   `json:"price_per_kwh" doc:"In the tariff's currency; it may be negative"`
}

// Encode leaves out the version.
func (d *Departure) Encode() *wire.Departure {
	encoded := &wire.Departure{
		Id: d.ID, DepotId: d.Depot, VehicleId: d.Vehicle, ChargerId: d.Charger, ConnectorId: uint32(d.Connector), Roster: d.Roster,
		DepartureUnixMicros: d.DepartureTime.UnixMicro(), EnergyWh: d.EnergyWh, TargetPercent: d.TargetPercent, BatteryWh: d.BatteryWh, MaxAmps: d.MaxAmps,
	}
	if d.ArrivalTime != nil {
		encoded.ArrivalUnixMicros = d.ArrivalTime.UnixMicro()
	}
	return encoded
}

// DecodeDeparture returns times in UTC.
func DecodeDeparture(d *wire.Departure) Departure {
	decoded := Departure{
		ID: d.Id, Version: d.Version, Depot: d.DepotId, Vehicle: d.VehicleId, Charger: d.ChargerId, Connector: int32(d.ConnectorId), Roster: d.Roster,
		DepartureTime: decodeTime(d.DepartureUnixMicros), EnergyWh: d.EnergyWh, TargetPercent: d.TargetPercent, BatteryWh: d.BatteryWh, MaxAmps: d.MaxAmps,
	}
	if d.ArrivalUnixMicros != 0 {
		decoded.ArrivalTime = new(decodeTime(d.ArrivalUnixMicros))
	}
	return decoded
}

func decodeTime(unixMicros int64) time.Time {
	return time.UnixMicro(unixMicros).UTC()
}

// Encode hashes the tags under tagKey, and leaves out the version.
func (v *Vehicle) Encode(tagKey []byte) *wire.Vehicle {
	encoded := &wire.Vehicle{Id: v.ID, DepotId: v.Depot, BatteryWh: v.BatteryWh, MaxAmps: v.MaxAmps}
	for _, tag := range v.Tags {
		encoded.TagHashes = append(encoded.TagHashes, HashTag(tagKey, charger.HashVehicleID(tag)))
	}
	slices.SortFunc(encoded.TagHashes, bytes.Compare)
	encoded.TagHashes = slices.CompactFunc(encoded.TagHashes, bytes.Equal)
	return encoded
}

// DecodeVehicle takes a vehicle whose hashes have been replaced by their count.
func DecodeVehicle(v *wire.Vehicle) Vehicle {
	return Vehicle{ID: v.Id, Version: v.Version, Depot: v.DepotId, TagCount: int32(v.TagCount), BatteryWh: v.BatteryWh, MaxAmps: v.MaxAmps}
}

// Encode normalizes the default's time and weekdays if they are valid, and leaves out the version.
func (s *PlanSettings) Encode() *wire.PlanSettings {
	encoded := &wire.PlanSettings{DepotId: s.Depot, Objective: s.Objective, BillingStartDay: s.BillingStartDay}
	if d := s.DefaultDeparture; d != nil {
		daily := convertToWindow(d.Time, d.Weekdays).Normalize()
		encoded.DefaultDeparture = &wire.DefaultDeparture{Time: daily.Start, Weekdays: daily.Weekdays, EnergyWh: d.EnergyWh, TargetPercent: d.TargetPercent}
	}
	return encoded
}

// convertToWindow lets a time of day with weekdays share the syntax of a rule's window.
func convertToWindow(timeOfDay string, weekdays []string) *rules.DailyWindow {
	return &rules.DailyWindow{Start: timeOfDay, End: "24:00", Weekdays: weekdays}
}

// DecodeSettings is the inverse of Encode.
func DecodeSettings(s *wire.PlanSettings) PlanSettings {
	decoded := PlanSettings{Depot: s.DepotId, Version: s.Version, Objective: s.Objective, BillingStartDay: s.BillingStartDay}
	if d := s.DefaultDeparture; d != nil {
		decoded.DefaultDeparture = &DefaultDeparture{Time: d.Time, Weekdays: d.Weekdays, EnergyWh: d.EnergyWh, TargetPercent: d.TargetPercent}
	}
	return decoded
}

// Encode normalizes valid windows, and leaves out the version. The dated prices keep their order, so that errors name their indexes.
func (t *Tariff) Encode() *wire.Tariff {
	encoded := &wire.Tariff{DepotId: t.Depot, Currency: t.Currency}
	if t.PricePerKWh != nil {
		encoded.BaseMicrosPerKwh = new(encodePrice(*t.PricePerKWh))
	}
	for _, window := range t.Windows {
		daily := (&rules.DailyWindow{Start: window.Start, End: window.End, Weekdays: window.Weekdays}).Normalize()
		encoded.Windows = append(encoded.Windows, &wire.PriceWindow{
			Daily: &wire.DailyWindow{Start: daily.Start, End: daily.End, Weekdays: daily.Weekdays}, MicrosPerKwh: encodePrice(window.PricePerKWh),
		})
	}
	for _, price := range t.Prices {
		encoded.Prices = append(encoded.Prices, &wire.DatedPrice{
			StartUnixMicros: price.StartTime.UnixMicro(), EndUnixMicros: price.EndTime.UnixMicro(), MicrosPerKwh: encodePrice(price.PricePerKWh),
		})
	}
	return encoded
}

const microsPerUnit = 1e6

// encodePrice keeps a price beyond the limit beyond it, without an overflow.
func encodePrice(price float64) int64 {
	return int64(math.Round(min(max(price, -2*MaxPrice), 2*MaxPrice) * microsPerUnit))
}

func decodePrice(micros int64) float64 {
	return float64(micros) / microsPerUnit
}

// DecodeTariff returns times in UTC.
func DecodeTariff(t *wire.Tariff) Tariff {
	decoded := Tariff{Depot: t.DepotId, Version: t.Version, Currency: t.Currency}
	if t.BaseMicrosPerKwh != nil {
		decoded.PricePerKWh = new(decodePrice(*t.BaseMicrosPerKwh))
	}
	for _, window := range t.Windows {
		daily := cmp.Or(window.Daily, &wire.DailyWindow{})
		decoded.Windows = append(decoded.Windows, PriceWindow{daily.Start, daily.End, daily.Weekdays, decodePrice(window.MicrosPerKwh)})
	}
	for _, price := range t.Prices {
		decoded.Prices = append(decoded.Prices, DatedPrice{decodeTime(price.StartUnixMicros), decodeTime(price.EndUnixMicros), decodePrice(price.MicrosPerKwh)})
	}
	return decoded
}
