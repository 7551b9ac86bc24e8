// Package planningcsv reads a dispatcher's spreadsheets: a roster of departures, a list of vehicles, and prices.
// Its errors are *invalid.Error with their lines. Such sheets have columns for other purposes, which are ignored with a notice.
package planningcsv

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/sheet"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// MaxRowCount bounds the rows of one sheet.
const MaxRowCount = 500_000

// unitSuffix matches the end of a normalized column name. Its first group that matches is the unit.
var unitSuffix = regexp.MustCompile(`_?[(\[]_?(?:in_)?(.*?)_?[)\]]$|(?:_in)?_((?:[^_]*(?:/|_per_)|per_)[km]wh|[km]?wh|percent|%)$|(%)$`)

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

// reader collects the errors and notices of one sheet.
type reader struct {
	table           *sheet.Table
	errors, notices invalid.List
}

// openReader takes the column that may be repeated, or "".
func openReader(data []byte, format *sheet.Format, repeatableColumn string) (*reader, error) {
	table, err := sheet.Open(data, format)
	if err != nil {
		return nil, err
	}
	r := &reader{table: table}
	for index, name := range table.Header {
		cell := strings.TrimSpace(table.HeaderCells[index])
		if first := slices.Index(table.Header, name); name == "" && cell != "" {
			r.notices.Add(sheet.NewCellError(table.HeaderLine, "column", cell, "is ignored"))
		} else if name != "" && name != repeatableColumn && first < index {
			r.errors.Add(sheet.NewCellError(table.HeaderLine, "column", cell, fmt.Sprintf("means the same as column %q; rename one of them", table.HeaderCells[first])))
		}
	}
	return r, r.errors.Err()
}

var (
	totalLabel = regexp.MustCompile(`(?i)^((sub|grand )?totals?|sum|summe):?$`)
	unitCell   = regexp.MustCompile(`(?i)^[(\[]?(.*[km]wh|%|€|hh:mm)[)\]]?$`)
)

// visitRows skips a row of totals. It returns the errors that reading and visit have recorded.
func (r *reader) visitRows(visit func(row)) error {
	for rowCount := 0; !r.errors.IsTruncated(); rowCount++ {
		cells, line, err := r.table.ReadRow()
		switch {
		case errors.Is(err, io.EOF) && rowCount == 0:
			return &invalid.Error{Line: r.table.HeaderLine, Message: "there is no row below the header"}
		case errors.Is(err, io.EOF):
			return r.errors.Err()
		case err != nil:
			return invalid.Join(r.errors.Err(), err)
		case rowCount == MaxRowCount:
			return &invalid.Error{Line: line, Message: fmt.Sprintf("a sheet may have %d rows", MaxRowCount)}
		}
		switch current := (row{r, line, cells}); {
		case totalLabel.MatchString(cmp.Or(cells...)):
		case !strings.ContainsAny(strings.Join(cells, ""), "0123456789") && slices.ContainsFunc(cells, unitCell.MatchString):
			r.errors.Add(&invalid.Error{Line: line, Message: "this row has units instead of values; delete it, or put each unit into the header, as in energy (kWh)"})
		case current.checkUnnamedCells():
			visit(current)
		}
	}
	return r.errors.Err()
}

func listNotices(notices *invalid.List) []string {
	if err := notices.Err(); err != nil {
		return strings.Split(err.Error(), "\n")
	}
	return nil
}

// row records the errors of its cells, for which its methods return zero values.
type row struct {
	*reader
	line  int
	cells []string
}

// checkUnnamedCells reports whether no value lies beyond the header, as after a decimal comma without quotes.
func (r row) checkUnnamedCells() bool {
	namedCount := len(r.table.HeaderCells)
	for strings.TrimSpace(r.table.HeaderCells[namedCount-1]) == "" {
		namedCount--
	}
	if slices.ContainsFunc(r.cells[min(namedCount, len(r.cells)):], func(cell string) bool { return cell != "" }) {
		r.errors.Add(&invalid.Error{Line: r.line, Message: "this row has a value in a column without a name; a value with a delimiter in it needs quotes"})
		return false
	}
	return true
}

func findCell(header, cells []string, column string) string {
	if index := slices.Index(header, column); index >= 0 && index < len(cells) {
		return cells[index]
	}
	return ""
}

// emptyMarks are what people write for no value.
var emptyMarks = []string{"-", "–", "—", "n/a"}

func (r row) getCell(column string) string {
	if cell := findCell(r.table.Header, r.cells, column); !slices.Contains(emptyMarks, strings.ToLower(cell)) {
		return cell
	}
	return ""
}

// getUnit returns the unit in the header of a column that exists.
func (r *reader) getUnit(column string) string {
	_, unit := splitColumnName(r.table.HeaderCells[slices.Index(r.table.Header, column)])
	return unit
}

func (r row) addError(column, message string) {
	r.errors.Add(sheet.NewCellError(r.line, column, r.getCell(column), message))
}

// parseCell returns the zero value for an empty cell.
func parseCell[T any](r row, column string, parse func(cell, unit string) (T, error)) T {
	var value T
	if cell := r.getCell(column); cell != "" {
		var err error
		if value, err = parse(cell, r.getUnit(column)); err != nil {
			r.addError(column, err.Error())
		}
	}
	return value
}

func parseID(cell, _ string) (string, error) {
	return checkID(cell, topology.ValidateID("", cell))
}

func parseChargerID(cell, _ string) (string, error) {
	return checkID(cell, topology.ValidateChargerID("", cell))
}

func checkID(cell string, validationErr error) (string, error) {
	if first, ok := errors.AsType[*invalid.Error](validationErr); ok {
		return cell, cmp.Or(sheet.CheckID(cell), errors.New(first.Message))
	}
	return cell, sheet.CheckID(cell)
}

// locateErrors gives line to each *invalid.Error in err, and returns err.
func locateErrors(line int, err error) error {
	if first, ok := errors.AsType[*invalid.Error](err); ok {
		for _, each := range first.ListAll() {
			each.Line = line
		}
	}
	return err
}
