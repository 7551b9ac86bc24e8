package planningcsv

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/core/sheet"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// quantityPattern has groups for a number and the text after it.
var quantityPattern = regexp.MustCompile(`^([-+]?[\d.,'’\pZ]*\d(?:[eE][-+]?\d\d?)?)\pZ*(.*)$`)

var errNotNumber = errors.New("must be a number")

// splitQuantity returns the unit in lowercase.
func splitQuantity(text string) (number, unit string, err error) {
	groups := quantityPattern.FindStringSubmatch(strings.ReplaceAll(strings.TrimSpace(text), "−", "-"))
	if len(text) > document.MaxScalarBytes || groups == nil {
		return "", "", errNotNumber
	}
	return groups[1], strings.ToLower(groups[2]), nil
}

// parseNumber multiplies by factor. Of the two readings of a number such as 60,000, it takes the only one from minimum to maximum.
func parseNumber(number string, factor, minimum, maximum float64) (float64, error) {
	normalized, err := sheet.NormalizeNumber(number)
	if errors.Is(err, sheet.ErrAmbiguousNumber) {
		decimal, _ := strconv.ParseFloat(strings.Replace(number, ",", ".", 1), 64) // It has only digits beside the separator.
		switch decimal *= factor; {
		case math.Abs(decimal*1000) > maximum:
			return decimal, nil
		case decimal < minimum:
			return decimal * 1000, nil
		}
		return 0, err
	}
	value, err := strconv.ParseFloat(normalized, 64)
	if err != nil {
		return 0, errNotNumber
	}
	return value * factor, nil
}

var whPerUnit = map[string]float64{"wh": 1, "kwh": 1e3, "mwh": 1e6}

// ParseEnergy converts text such as "60,5" or "60 kWh" to Wh. A number without a unit is in defaultUnit, or else in kWh.
func ParseEnergy(text, defaultUnit string) (int64, error) {
	number, unit, err := splitQuantity(text)
	if unit = cmp.Or(unit, defaultUnit, "kwh"); err != nil || whPerUnit[unit] == 0 {
		return 0, errors.New("must be an energy in Wh, kWh or MWh, such as 60 kWh")
	}
	energyWh, err := parseNumber(number, whPerUnit[unit], planning.MinEnergyWh, planning.MaxEnergyWh)
	if err == nil && energyWh != 0 && (energyWh < planning.MinEnergyWh || energyWh > planning.MaxEnergyWh) {
		return 0, fmt.Errorf("is %g kWh, but must be from %d to %d kWh; write the unit after the number or in the header",
			energyWh/1000, planning.MinEnergyWh/1000, planning.MaxEnergyWh/1000)
	}
	return int64(math.Round(energyWh)), err
}

// ParsePercent converts "80", "80%" or a spreadsheet's fraction "0.8", and rounds up. A number without a unit is in defaultUnit, if that is set.
func ParsePercent(text, defaultUnit string) (int32, error) {
	const tolerance = 1e-9
	number, unit, err := splitQuantity(text)
	if err != nil || unit != "" && unit != "%" {
		return 0, errors.New("must be a percentage such as 80%")
	}
	if cmp.Or(unit, defaultUnit, "%") != "%" {
		return 0, fmt.Errorf("must be a percentage, but the header says %q; an energy to deliver belongs in the column energy_kwh", defaultUnit)
	}
	percent, err := parseNumber(number, 1, 0, 100)
	switch {
	case err != nil:
		return 0, err
	case percent < 0 || percent > 100:
		return 0, errors.New("must be from 0 to 100%")
	case unit == "" && percent <= 1:
		// No vehicle is charged to 1%.
		percent *= 100
	}
	return int32(math.Ceil(percent - tolerance)), nil
}

// ParseAmps converts "16" or "16 A", and rounds down.
func ParseAmps(text, defaultUnit string) (int32, error) {
	number, unit, err := splitQuantity(text)
	if err == nil && cmp.Or(unit, defaultUnit, "a") == "a" {
		if amps, err := parseNumber(number, 1, 1, topology.MaxChargerAmps); err != nil || amps >= 0 && amps <= topology.MaxChargerAmps {
			return int32(amps), err
		}
	}
	return 0, fmt.Errorf("must be a current from 0 to %d A", topology.MaxChargerAmps)
}

func parseConnector(text, _ string) (int32, error) {
	connector, _, err := document.ParseInteger(strings.Replace(text, ",", ".", 1), 32, document.RoundNever)
	return int32(connector), err
}
