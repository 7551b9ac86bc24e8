package planning

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// Limits on one item, and on one batch.
const (
	// MinEnergyWh refuses most energies that were meant as kWh.
	MinEnergyWh = 1_000
	MaxEnergyWh = 10_000_000
	MaxTagCount = 16
	// MaxTagBytes is the length of an idToken in OCPP 2.1.
	MaxTagBytes = 255
	// MaxPrice is for 1 kWh, in any currency.
	MaxPrice           = 1_000_000
	MaxWindowCount     = 64
	MaxDatedPriceCount = 3_000
	MaxBillingStartDay = 28
	// MaxStay is the longest time from an expected arrival to its departure.
	MaxStay                = 31 * 24 * time.Hour
	MaxBatchOperationCount = 20_000
)

// The values of PlanSettings.Objective.
const (
	ObjectiveCost = "cost"
	ObjectivePeak = "peak"
)

var currencyPattern = regexp.MustCompile(`^[A-Z]{3}$`)

// ValidateItem checks an item by itself, so that a replicated state machine may call it. The
// error is an *invalid.Error with the field names of the JSON form.
func ValidateItem(item *wire.PlanningItem) error {
	switch GetHeader(item).Kind {
	case KindDeparture:
		return validateDeparture(item.Departure)
	case KindVehicle:
		return validateVehicle(item.Vehicle)
	case KindSettings:
		return validateSettings(item.Settings)
	case KindTariff:
		return validateTariff(item.Tariff)
	}
	return invalid.Errorf("item", "", "is missing or of an unknown kind")
}

func validateDeparture(d *wire.Departure) error {
	var errs invalid.List
	errs.Add(topology.ValidateID("id", d.Id))
	if d.ChargerId != "" {
		errs.Add(topology.ValidateChargerID("charger", d.ChargerId))
	}
	for _, optional := range [...][2]string{{"depot", d.DepotId}, {"vehicle", d.VehicleId}, {"roster", d.Roster}} {
		if optional[1] != "" {
			errs.Add(topology.ValidateID(optional[0], optional[1]))
		}
	}
	switch {
	case d.VehicleId == "" && d.ChargerId == "":
		errs.Add(invalid.Errorf("vehicle", "", "a departure needs a vehicle or a charger"))
	case d.ConnectorId != 0 && d.ChargerId == "":
		errs.Add(invalid.Errorf("connector", int32(d.ConnectorId), "needs a charger"))
	case d.ConnectorId != 0:
		errs.Add(invalid.CheckRange("connector", int32(d.ConnectorId), 1, topology.MaxConnectorCount))
	}
	errs.Add(validateTime("departure_time", d.DepartureUnixMicros))
	if arrival := d.ArrivalUnixMicros; arrival != 0 && (arrival >= d.DepartureUnixMicros || arrival < d.DepartureUnixMicros-MaxStay.Microseconds()) {
		errs.Add(invalid.Errorf("arrival_time", formatTime(arrival), "must be within the 31 days before departure_time (%s)", formatTime(d.DepartureUnixMicros)))
	}
	return invalid.Join(errs.Err(), validateNeed(d.EnergyWh, d.TargetPercent), validateProfile(d.BatteryWh, d.MaxAmps))
}

func validateTime(field string, unixMicros int64) error {
	if year := decodeTime(unixMicros).Year(); year < 1971 || year > 9999 {
		return invalid.Errorf(field, formatTime(unixMicros), "must be in the years 1971 to 9999")
	}
	return nil
}

func formatTime(unixMicros int64) string {
	return decodeTime(unixMicros).Format(time.RFC3339)
}

func validateNeed(energyWh int64, targetPercent int32) error {
	if energyWh == 0 && targetPercent == 0 {
		return invalid.Errorf("energy_wh", "", "a departure needs an energy or a target_percent above 0")
	}
	return invalid.Join(validateEnergy("energy_wh", energyWh), invalid.CheckRange("target_percent", targetPercent, 0, 100))
}

func validateProfile(batteryWh int64, maxAmps int32) error {
	return invalid.Join(validateEnergy("battery_wh", batteryWh), invalid.CheckRange("max_amps", maxAmps, 0, topology.MaxChargerAmps))
}

// validateEnergy accepts 0, which means unknown.
func validateEnergy(field string, energyWh int64) error {
	if energyWh != 0 && (energyWh < MinEnergyWh || energyWh > MaxEnergyWh) {
		return invalid.Errorf(field, energyWh, "must be from %d to %d Wh; 60 kWh are 60000 Wh", MinEnergyWh, MaxEnergyWh)
	}
	return nil
}

func validateVehicle(v *wire.Vehicle) error {
	err := invalid.Join(topology.ValidateID("id", v.Id), topology.ValidateID("depot", v.DepotId), validateProfile(v.BatteryWh, v.MaxAmps))
	if len(v.TagHashes) > MaxTagCount || slices.ContainsFunc(v.TagHashes, func(hash []byte) bool { return len(hash) != TagHashBytes }) {
		return invalid.Join(err, invalid.Errorf("tags", "", "must be at most %d hashes of %d bytes", MaxTagCount, TagHashBytes))
	}
	return err
}

// Validate also checks the tags, whose text no error repeats.
func (v *Vehicle) Validate() error {
	var errs invalid.List
	if len(v.Tags) > MaxTagCount {
		errs.Add(invalid.Errorf("tags", "", "has %d tags; the limit is %d", len(v.Tags), MaxTagCount))
	}
	for index, tag := range v.Tags[:min(len(v.Tags), MaxTagCount)] {
		if strings.TrimSpace(tag) == "" || len(tag) > MaxTagBytes || !utf8.ValidString(tag) {
			errs.AddElement("tags", index, invalid.Errorf("", "", "must be 1 to %d bytes of UTF-8", MaxTagBytes))
		}
	}
	untagged := *v
	untagged.Tags = nil
	return invalid.Join(validateVehicle(untagged.Encode(nil)), errs.Err())
}

func validateSettings(s *wire.PlanSettings) error {
	var errs invalid.List
	errs.Add(topology.ValidateID("depot", s.DepotId))
	if s.Objective != "" && s.Objective != ObjectiveCost && s.Objective != ObjectivePeak {
		errs.Add(invalid.Errorf("objective", s.Objective, "must be cost or peak"))
	}
	if s.BillingStartDay != 0 {
		errs.Add(invalid.CheckRange("billing_start_day", s.BillingStartDay, 1, MaxBillingStartDay))
	}
	if d := s.DefaultDeparture; d != nil {
		timeErr := validateWindow(convertToWindow(d.Time, d.Weekdays), strings.NewReplacer("daily.start", "time", "daily.", ""))
		errs.Add(invalid.PrefixField("default_departure", invalid.Join(timeErr, validateNeed(d.EnergyWh, d.TargetPercent))))
	}
	return errs.Err()
}

// validateWindow converts the field names of a rule's window with renamer.
func validateWindow(window *rules.DailyWindow, renamer *strings.Replacer) error {
	err := window.Validate()
	if first, ok := errors.AsType[*invalid.Error](err); ok {
		for _, each := range first.ListAll() {
			each.Field = renamer.Replace(each.Field)
		}
	}
	return err
}

func validateTariff(t *wire.Tariff) error {
	switch {
	case len(t.Windows) > MaxWindowCount:
		return invalid.Errorf("windows", len(t.Windows), "exceeds the limit of %d windows", MaxWindowCount)
	case len(t.Prices) > MaxDatedPriceCount:
		return invalid.Errorf("prices", len(t.Prices), "exceeds the limit of %d dated prices", MaxDatedPriceCount)
	case t.BaseMicrosPerKwh == nil && len(t.Windows)+len(t.Prices) == 0:
		return invalid.Errorf("price_per_kwh", "", "a tariff needs at least one of price_per_kwh, windows and prices")
	}
	var errs invalid.List
	errs.Add(invalid.Join(topology.ValidateID("depot", t.DepotId), validatePrice(t.GetBaseMicrosPerKwh())))
	if !currencyPattern.MatchString(t.Currency) {
		errs.Add(invalid.Errorf("currency", t.Currency, "must be an ISO 4217 code of three letters, such as EUR"))
	}
	for index, window := range t.Windows {
		daily := &rules.DailyWindow{Start: window.Daily.GetStart(), End: window.Daily.GetEnd(), Weekdays: window.Daily.GetWeekdays()}
		errs.AddElement("windows", index, validateWindow(daily, strings.NewReplacer("daily.", "")), validatePrice(window.MicrosPerKwh))
	}
	var previousEnd int64
	for index, price := range t.Prices {
		errs.AddElement("prices", index, validateInterval(price, previousEnd), validatePrice(price.MicrosPerKwh))
		previousEnd = price.EndUnixMicros
	}
	return errs.Err()
}

func validateInterval(price *wire.DatedPrice, previousEnd int64) error {
	start, end := price.StartUnixMicros, price.EndUnixMicros
	switch err := invalid.Join(validateTime("start_time", start), validateTime("end_time", end)); {
	case err != nil:
		return err
	case end <= start:
		return invalid.Errorf("end_time", formatTime(end), "must be after start_time (%s)", formatTime(start))
	case start < previousEnd:
		return invalid.Errorf("start_time", formatTime(start), "is before the end of the previous price (%s); prices must be in time order", formatTime(previousEnd))
	}
	return nil
}

func validatePrice(micros int64) error {
	if micros < -MaxPrice*microsPerUnit || micros > MaxPrice*microsPerUnit {
		return invalid.Errorf("price_per_kwh", "", "must be from %d to %d", -MaxPrice, MaxPrice)
	}
	return nil
}
