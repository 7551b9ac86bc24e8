package planningcsv

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/sheet"
)

var (
	// unitSuffix matches the end of a normalized column name. Its first group that matches is the unit.
	unitSuffix = regexp.MustCompile(`_?[(\[]_?(?:in_)?(.*?)_?[)\]]$|(?:_in)?_((?:[^_]*(?:/|_per_)|per_)[km]wh|[km]?wh|percent|%)$|(%)$`)
	// headerWord matches a word, a number, or a sign other than a bracket or a separator.
	headerWord = regexp.MustCompile(`\pL+|\d+(?:[-–_]\d+)?|[^\pL\d\pZ\s()\[\]_.,;:/-]`)
)

// splitColumnName turns "Energy (kWh)" and "energy_kwh" into "energy" and "kwh".
func splitColumnName(cell string) (name, unit string) {
	name = sheet.NormalizeName(cell)
	if groups := unitSuffix.FindStringSubmatch(name); groups != nil {
		return strings.TrimSuffix(name, groups[0]), cmp.Or(groups[1:]...)
	}
	return name, ""
}

// columnSet maps each column to its other names.
type columnSet map[string][]string

// The columns that several sheets have.
const (
	depotColumn   = "depot"
	vehicleColumn = "vehicle"
	batteryColumn = "battery"
	maxAmpsColumn = "max_amps"
)

var (
	depotNames   = []string{"depot_id", "site"}
	vehicleNames = []string{"vehicle_id", "vehicle_no", "van", "bus", "truck"}
	batteryNames = []string{"battery_size", "battery_capacity"}
	maxAmpsNames = []string{"max_current", "maximum_current"}
)

// nameColumn returns "" for a column that is ignored.
func (c columnSet) nameColumn(cell string) string {
	name, _ := splitColumnName(cell)
	for column, otherNames := range c {
		if name == column || slices.Contains(otherNames, name) {
			return column
		}
	}
	return ""
}

var (
	// neutralWords in a suffix change the meaning of no cell.
	neutralWords = strings.Fields("in optional required planned scheduled expected estimated needed")
	energyUnits  = []string{"wh", "kwh", "mwh"}
	// percentWords leave a target as ParsePercent reads it.
	percentWords = strings.Fields("% percent percentage pct soc state of charge battery fraction 0_1 0_100 0–1 0–100")
	// knownUnits has the units that the parser of a column applies.
	knownUnits = map[string][]string{energyColumn: energyUnits, batteryColumn: energyUnits, maxAmpsColumn: {"a"}}
)

// readHeader notes each ignored column and suffix, and refuses a repeated column other than the tags.
func (r *reader) readHeader() {
	for index, name := range r.table.Header {
		cell := strings.TrimSpace(r.table.HeaderCells[index])
		switch first := slices.Index(r.table.Header, name); {
		case cell == "":
		case name == "":
			r.notices.Add(r.newHeaderError(cell, "is ignored"))
		case name != tagsColumn && first < index:
			r.errors.Add(r.newHeaderError(cell, fmt.Sprintf("means the same as column %q; rename one of them", r.table.HeaderCells[first])))
		case slices.Contains(timeColumns, name):
			if err := r.timeFormat.addColumn(name, cell); err != nil {
				r.errors.Add(r.newHeaderError(cell, err.Error()))
			}
		case name != priceColumn: // ParsePrices reads the whole cell.
			r.readUnit(name, cell)
		}
	}
	for _, cell := range r.timeFormat.cellsWithoutZone {
		if zone := r.timeFormat.zone; zone != nil && zone.location != nil {
			r.notices.Add(r.newHeaderError(cell, "is read in "+zone.location.String()+", like the sheet's other times"))
		}
	}
}

// readUnit keeps an unknown unit too, so that the column's parser refuses a number that has none of its own.
func (r *reader) readUnit(column, cell string) {
	_, suffix := splitColumnName(cell)
	unit := strings.Join(slices.DeleteFunc(headerWord.FindAllString(suffix, -1), func(word string) bool {
		return slices.Contains(neutralWords, word) || column == targetColumn && slices.Contains(percentWords, word)
	}), " ")
	if r.units[column] = unit; unit != "" && !slices.Contains(knownUnits[column], unit) {
		r.notices.Add(r.newHeaderError(cell, fmt.Sprintf("its suffix %q is ignored", unit)))
	}
}

func (r *reader) newHeaderError(cell, message string) error {
	return sheet.NewCellError(r.table.HeaderLine, "column", cell, message)
}
