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

// reader collects the errors and notices of one sheet.
type reader struct {
	table *sheet.Table
	// units has the unit in the header of each column other than a time or a price.
	units           map[string]string
	timeFormat      *timeFormat
	errors, notices invalid.List
	// isNoticed has the messages that addNoticeOnce has added.
	isNoticed map[string]bool
}

// newReader reads the header of table.
func newReader(table *sheet.Table) (*reader, error) {
	r := &reader{table: table, units: map[string]string{}, timeFormat: &timeFormat{periods: map[string]string{}}, isNoticed: map[string]bool{}}
	if line := table.FindTitleLine(); line != 0 {
		r.notices.Add(&invalid.Error{Line: line, Message: fmt.Sprintf("skipped as a title, up to the header in line %d", table.HeaderLine)})
	}
	r.readHeader()
	return r, r.errors.Err()
}

func openReader(data []byte, format *sheet.Format) (*reader, error) {
	table, err := sheet.Open(data, format)
	if err != nil {
		return nil, err
	}
	return newReader(table)
}

var (
	totalLabel = regexp.MustCompile(`(?i)^((sub|grand )?totals?|sum|summe):?$`)
	countCell  = regexp.MustCompile(`^\d{1,3}( \pL{3,})?$`)
	unitCell   = regexp.MustCompile(`(?i)^[(\[]?(.*[km]wh|%|€|hh:mm)[)\]]?$`)
)

// visitRows skips a row of totals, which keyColumns tell from data. It returns the errors that reading and visit have recorded.
func (r *reader) visitRows(keyColumns []string, visit func(row)) error {
	for rowCount := 0; !r.errors.IsTruncated(); {
		cells, line, err := r.table.ReadRow()
		switch {
		case errors.Is(err, io.EOF) && rowCount == 0:
			return &invalid.Error{Line: r.table.HeaderLine, Message: "there is no row below the header"}
		case errors.Is(err, io.EOF):
			return r.errors.Err()
		case err != nil:
			return invalid.Join(r.errors.Err(), err)
		}
		current := row{r, line, cells}
		if current.isTotal(keyColumns) {
			r.notices.Add(&invalid.Error{Line: line, Message: "skipped, because it is a row of totals"})
			continue
		}
		switch rowCount++; {
		case rowCount > MaxRowCount:
			return &invalid.Error{Line: line, Message: fmt.Sprintf("a sheet may have %d rows", MaxRowCount)}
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

// isTotal reports whether the row starts with a label such as "Total", and has at most one count beside it in keyColumns.
func (r row) isTotal(keyColumns []string) bool {
	label := cmp.Or(r.cells...)
	if !totalLabel.MatchString(label) {
		return false
	}
	var keyCells []string
	for _, column := range keyColumns {
		if cell := r.getCell(column); cell != "" && cell != label {
			keyCells = append(keyCells, cell)
		}
	}
	return len(keyCells) == 0 || len(keyCells) == 1 && countCell.MatchString(keyCells[0])
}

// addNoticeOnce ignores a message that is empty, or that an earlier row has had.
func (r row) addNoticeOnce(column, cell, message string) {
	if message != "" && !r.isNoticed[message] {
		r.isNoticed[message] = true
		r.notices.Add(sheet.NewCellError(r.line, column, cell, message))
	}
}

// checkUnnamedCells reports whether no value lies beyond the header, as after a decimal comma without quotes.
// It notes a value in an earlier column without a name.
func (r row) checkUnnamedCells() bool {
	namedCount := len(r.table.HeaderCells)
	for strings.TrimSpace(r.table.HeaderCells[namedCount-1]) == "" {
		namedCount--
	}
	if slices.ContainsFunc(r.cells[min(namedCount, len(r.cells)):], func(cell string) bool { return cell != "" }) {
		r.errors.Add(&invalid.Error{Line: r.line, Message: "this row has a value in a column without a name; a value with a delimiter in it needs quotes"})
		return false
	}
	for index, cell := range r.cells[:min(namedCount, len(r.cells))] {
		if cell != "" && strings.TrimSpace(r.table.HeaderCells[index]) == "" {
			r.addNoticeOnce("", "", fmt.Sprintf("column %d is ignored, because it has no name", index+1))
		}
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

func (r row) addError(column, message string) {
	r.errors.Add(sheet.NewCellError(r.line, column, r.getCell(column), message))
}

// parseCell returns the zero value for an empty cell.
func parseCell[T any](r row, column string, parse func(cell, unit string) (T, error)) T {
	var value T
	if cell := r.getCell(column); cell != "" {
		var err error
		if value, err = parse(cell, r.units[column]); err != nil {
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
