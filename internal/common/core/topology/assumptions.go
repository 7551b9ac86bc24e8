package topology

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Some fields state physical facts that the system cannot check, such as a fuse's rating.
// This file decides, for each of them, which change is unsafe unless the site has changed too.

// Loosening is a change of a field after which a physical assumption is less safe.
type Loosening struct {
	// Subject is, for example, "circuit main of depot north".
	Subject, Field string
	// OldValue is empty if there was none.
	OldValue, NewValue string
	// Risk says what happens if NewValue is wrong.
	Risk string
	// IsOmission is set if the field is unset now, so that NewValue is its default.
	IsOmission bool
}

func (l Loosening) String() string {
	if l.OldValue == "" {
		return fmt.Sprintf("%s of %s is %s (%s)", l.Field, l.Subject, l.NewValue, l.Risk)
	}
	return fmt.Sprintf("%s of %s changes from %s to %s (%s)", l.Field, l.Subject, l.OldValue, l.NewValue, l.Risk)
}

// maxNamedLooseningCount bounds the loosenings of one field that a message names. A bound on
// all of them would let 300 changes of settle_seconds hide one of a base load.
const maxNamedLooseningCount = 10

// DescribeLoosenings returns a list for an error message.
func DescribeLoosenings(loosenings []Loosening) string {
	var texts []string
	counts := map[string]int{}
	for _, loosening := range loosenings {
		if counts[loosening.Field]++; counts[loosening.Field] <= maxNamedLooseningCount {
			texts = append(texts, loosening.String())
		}
	}
	for _, field := range slices.Sorted(maps.Keys(counts)) {
		if counts[field] > maxNamedLooseningCount {
			texts = append(texts, fmt.Sprintf("%d more values of %s", counts[field]-maxNamedLooseningCount, field))
		}
	}
	return strings.Join(texts, ", ")
}

// comparison collects the loosenings of one depot, circuit or charger.
type comparison struct {
	subject    string
	loosenings []Loosening
}

func (c *comparison) addLoosening(field string, oldValue, newValue any, isOmission bool, risk string) {
	c.loosenings = append(c.loosenings, Loosening{c.subject, field, fmt.Sprint(oldValue), fmt.Sprint(newValue), risk, isOmission})
}

// isLineVoltage reports whether supplies have this voltage between phases, but hardly ever between
// phase and neutral. The highest usual voltage to neutral is 347 V.
func isLineVoltage(voltage int32) bool {
	return voltage >= 200 && voltage <= 210 || voltage >= 360
}

const lineVoltageRisk = "that is usually the voltage between phases, and a charger that is limited in watts would draw 1.7 times its limit; " +
	"give the voltage between phase and neutral, such as 230 for 400, 277 for 480 or 120 for 208"

// CompareDepots compares the fields of a depot itself. before is nil for a new depot, and
// after needs its chargers only if the voltage differs.
func CompareDepots(before, after *Depot) []Loosening {
	c := comparison{subject: "depot " + after.ID}
	switch newVoltage := after.GetVoltage(); {
	case before != nil && before.GetVoltage() == newVoltage:
		if before.Voltage != nil && after.Voltage == nil {
			c.addLoosening("voltage", newVoltage, "none", true, "it is missing, so its next change would need no confirmation")
		}
	case isLineVoltage(newVoltage):
		c.addLoosening("voltage", "", newVoltage, false, lineVoltageRisk)
	case before == nil:
	case before.Voltage == nil && (newVoltage < before.GetVoltage() || !slices.ContainsFunc(after.Chargers, isLimitedInWatts)):
		// The first value contradicts no earlier one. The store checks the caps in watts.
	case newVoltage > before.GetVoltage():
		c.addLoosening("voltage", before.GetVoltage(), newVoltage, after.Voltage == nil, "a charger that is limited in watts would get more")
	case !isLineVoltage(before.GetVoltage()) || after.Voltage == nil:
		c.addLoosening("voltage", before.GetVoltage(), newVoltage, after.Voltage == nil, "a cap in watts would allow more current")
	}
	if before != nil && after.TimeZone == "" && cmp.Or(before.TimeZone, "UTC") != "UTC" {
		c.addLoosening("time_zone", before.TimeZone, "UTC", true, "it is missing, so daily rules would apply at other hours")
	}
	return c.loosenings
}

func isLimitedInWatts(charger Charger) bool {
	return charger.GetOCPPModel().Unit == UnitWatts
}

// NameCircuit returns the Subject of a circuit.
func NameCircuit(depotID, circuitID string) string {
	return "circuit " + circuitID + " of depot " + depotID
}

// CompareCircuits compares two descriptions of one fuse. Whether its chargers stay below it is not checked here.
func CompareCircuits(depotID string, before, after *Circuit) []Loosening {
	c := comparison{subject: NameCircuit(depotID, after.ID)}
	if after.RatingAmps > before.RatingAmps {
		c.addLoosening("rating_amps", before.RatingAmps, after.RatingAmps, false, "its fuse must carry that")
	}
	if after.MaxBaseLoadAmps < before.MaxBaseLoadAmps {
		c.addLoosening("max_base_load_amps", before.MaxBaseLoadAmps, after.MaxBaseLoadAmps, after.MaxBaseLoadAmps == 0,
			"chargers would get the current that other loads draw")
	}
	if oldPercent, newPercent := before.GetMaxOverloadPercent(), after.GetMaxOverloadPercent(); newPercent > oldPercent {
		c.addLoosening("max_overload_percent", oldPercent, newPercent, after.MaxOverloadPercent == nil, "its fuse must carry that overload for up to 30 s")
	}
	return append(c.loosenings, CompareMeters(depotID, before, after)...)
}

// CompareMeters compares the fields that describe the meter of a circuit.
func CompareMeters(depotID string, before, after *Circuit) []Loosening {
	c := comparison{subject: NameCircuit(depotID, after.ID)}
	if after.MaxExportAmps > before.MaxExportAmps {
		c.addLoosening("max_export_amps", before.MaxExportAmps, after.MaxExportAmps, false,
			"a reversed clamp would hide that much load; check the sign of each phase with the generation off")
	}
	if after.MaxOverloadSeconds > before.MaxOverloadSeconds {
		c.addLoosening("max_overload_seconds", before.MaxOverloadSeconds, after.MaxOverloadSeconds, false, "its fuse must carry its max_overload_percent for that long")
	}
	if after.MeterPeriodSeconds > before.MeterPeriodSeconds {
		c.addLoosening("meter_period_seconds", before.MeterPeriodSeconds, after.MeterPeriodSeconds, false, "its fuse must carry an overload for that much longer")
	}
	return c.loosenings
}

// CompareChargers compares two descriptions of one charger.
func CompareChargers(before, after *Charger) []Loosening {
	c := comparison{subject: "charger " + after.ID}
	oldPhases, newPhases := before.GetPhaseMask().List(), after.GetPhaseMask().List()
	if len(newPhases) < len(oldPhases) {
		c.addLoosening("phases", oldPhases, newPhases, false, "its current would count on fewer phases")
	}
	if len(newPhases) > len(oldPhases) && after.GetOCPPModel().Output == OutputDC {
		c.addLoosening("phases", oldPhases, newPhases, after.Phases == nil, "its limit in watts grows with its phases")
	}
	if after.Planned && !before.Planned {
		c.addLoosening("planned", false, true, false, "unless it has connected, it would count as having no power")
	}
	if before.Protocol == ProtocolOCPP && after.Protocol != ProtocolOCPP {
		c.addLoosening("protocol", before.Protocol, after.GetProtocol(), true, "it would be trusted fully, and lose its hardware_max_amps and ocpp settings")
		return c.loosenings
	}
	c.checkDecrease("settle_seconds", before.GetSettleSeconds(), after.GetSettleSeconds(), after.SettleSeconds == nil,
		"others would get its current before its vehicle has followed a cut")
	c.checkDecrease("min_pause_seconds", before.GetMinPauseSeconds(), after.GetMinPauseSeconds(), after.MinPauseSeconds == nil,
		"some vehicles end their session after quick restarts")
	c.checkDecrease("min_increase_interval_seconds", before.GetMinIncreaseIntervalSeconds(), after.GetMinIncreaseIntervalSeconds(),
		after.MinIncreaseIntervalSeconds == nil, "its flash would wear faster")
	if before.Protocol == ProtocolOCPP {
		c.compareOCPPSettings(before, after)
	}
	return c.loosenings
}

func (c *comparison) checkDecrease(field string, oldValue, newValue int32, isOmission bool, risk string) {
	if newValue < oldValue {
		c.addLoosening(field, oldValue, newValue, isOmission, risk)
	}
}

func (c *comparison) compareOCPPSettings(before, after *Charger) {
	c.checkDecrease("hardware_max_amps", before.GetHardwareMaxAmps(), after.GetHardwareMaxAmps(), after.HardwareMaxAmps == 0,
		"without a profile it may draw more than is counted; the default is max_amps")
	c.checkDecrease("min_amps", before.GetMinAmps(), after.GetMinAmps(), after.MinAmps == nil, "some models round a lower limit up to their minimum")

	oldModel, newModel, given := before.GetOCPPModel(), after.GetOCPPModel(), cmp.Or(after.OCPP, &OCPPModel{})
	if slices.Index(trustLevels, newModel.Trust) > slices.Index(trustLevels, oldModel.Trust) {
		c.addLoosening("ocpp.trust", oldModel.Trust, newModel.Trust, false, "others would get its current on less evidence")
	}
	if oldModel.FirmwareVersion != "" && newModel.FirmwareVersion != oldModel.FirmwareVersion {
		c.addLoosening("ocpp.firmware_version", oldModel.FirmwareVersion, cmp.Or(newModel.FirmwareVersion, "any"), given.FirmwareVersion == "",
			"its trust would extend to other firmware")
	}
	c.checkDecrease("ocpp.lease_seconds", oldModel.LeaseSeconds, newModel.LeaseSeconds, given.LeaseSeconds == 0, "its flash would wear faster")
	c.checkDecrease("ocpp.reply_timeout_seconds", oldModel.ReplyTimeoutSeconds, newModel.ReplyTimeoutSeconds, given.ReplyTimeoutSeconds == 0,
		"a late reply could revive a lease whose current others have")
	c.checkDecrease("ocpp.connectors", oldModel.Connectors, newModel.Connectors, given.Connectors == 0, "each connector would get a larger part of the limit")
	if oldModel.Unit == UnitWatts && newModel.Unit != UnitWatts {
		c.addLoosening("ocpp.unit", oldModel.Unit, newModel.Unit, true, "a DC charger may take amperes for its output current")
	}
	if oldModel.Unit == UnitWatts && oldModel.Output != OutputDC && newModel.Output == OutputDC {
		c.addLoosening("ocpp.output", cmp.Or(oldModel.Output, "none"), newModel.Output, false, "at an AC charger, a vehicle could draw the watts of all phases from one")
	}
	if newModel.EfficiencyPercent > oldModel.EfficiencyPercent {
		c.addLoosening("ocpp.efficiency_percent", oldModel.EfficiencyPercent, newModel.EfficiencyPercent, given.EfficiencyPercent == 0,
			"it would get more watts for each ampere")
	}
	if isDivided := oldModel.LimitMode == LimitStation && newModel.LimitMode == LimitPerConnector; newModel.LimitMode != oldModel.LimitMode && !isDivided {
		c.addLoosening("ocpp.limit_mode", oldModel.LimitMode, newModel.LimitMode, given.LimitMode == "", "its model may not enforce that kind of profile")
	}
}
