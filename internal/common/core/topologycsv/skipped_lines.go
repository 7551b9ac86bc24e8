package topologycsv

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

var (
	quotedText = regexp.MustCompile(`"[^"]*"`)
	// unitCell matches a unit without a number.
	unitCell     = regexp.MustCompile(`(?i)^[(\[]?(in )?(k?[AVW]|kVA|s|sec|%|amps?|amp[eè]res?|volts?|seconds?|percent)[)\]]?$`)
	numberColumn = regexp.MustCompile(`(_amps|_seconds|_percent|^voltage)$`)
	// depotValue matches a label, a time zone, a voltage or a boolean, but not the words of a title.
	depotValue = regexp.MustCompile(`(?i)=|^\pL+/\pL|^(UTC|\d{3} ?V?|true|false|yes|no)$`)
)

// checkTitles refuses a data row above the header, as after sorting a sheet or joining two.
func (t *table) checkTitles() error {
	line := 0
	for text := range strings.Lines(t.text) {
		if line++; line == t.headerLine {
			break
		}
		for _, delimiter := range delimiters {
			if t.isDataRow(text, delimiter) {
				return &invalid.Error{Line: line, Message: fmt.Sprintf(
					"this row is above the header in line %d, but looks like data; move the header above it, or delete it if it is a title", t.headerLine)}
			}
		}
	}
	return nil
}

// checkLineBreaks refuses a row whose quoted cell contains further rows, as between two ditto marks.
func (t *table) checkLineBreaks(rowText string, line int) error {
	_, laterLines, _ := strings.Cut(strings.TrimLeft(rowText, "\n"), "\n")
	laterLine := line
	for text := range strings.Lines(laterLines) {
		if laterLine++; t.isDataRow(text, t.reader.Comma) {
			return &invalid.Error{Line: line, Message: fmt.Sprintf(
				`a quoted cell continues into line %d, which looks like a row of its own; remove a stray ", or the line break in the cell`, laterLine)}
		}
	}
	return nil
}

// checkDittoMarks refuses a cell that two bare quotes have made of the cells between them.
func (t *table) checkDittoMarks(cells []string, line int) error {
	delimiter := string(t.reader.Comma)
	for _, cell := range cells {
		if !strings.Contains(cell, delimiter) {
			continue
		}
		cell = strings.Trim(strings.ReplaceAll(cell, "\n", delimiter), " ")
		if strings.HasPrefix(cell, delimiter) && strings.HasSuffix(cell, delimiter) {
			return &invalid.Error{Line: line, Message: `a quoted cell starts and ends with a separator, as between two ditto marks; replace each bare " with its text`}
		}
	}
	return nil
}

// isUnitRow reports whether a row has no digit, and a unit alone in a column of numbers.
func (t *table) isUnitRow(cells []string) bool {
	hasUnit := false
	for index, cell := range cells[:min(len(cells), len(t.header))] {
		if strings.ContainsAny(cell, "0123456789") {
			return false
		}
		hasUnit = hasUnit || numberColumn.MatchString(t.header[index]) && unitCell.MatchString(cell)
	}
	return hasUnit
}

// isDataRow reports whether a line has the id of a circuit or depot, and a further field, in their columns.
// Its quotes need not be valid CSV.
func (t *table) isDataRow(text string, delimiter rune) bool {
	separator := string(delimiter)
	if strings.Count(text, separator) < 2 {
		return false
	}
	text = quotedText.ReplaceAllStringFunc(text, func(quoted string) string { return strings.ReplaceAll(quoted, separator, " ") })
	cells := strings.SplitN(text, separator, len(t.header)+1)
	var hasDepot, hasDepotField, hasCircuit, hasField bool
	for index, cell := range cells[:min(len(cells), len(t.header))] {
		switch name, value := t.header[index], strings.Trim(cell, "\" \t\n"); {
		case value == "" || strings.EqualFold(value, name):
		case name == depotColumn:
			hasDepot = topology.ValidateID(name, value) == nil
		case name == circuitColumn:
			hasCircuit = topology.ValidateID(name, value) == nil
		default:
			hasField = hasField || columns[name].owner != ""
			hasDepotField = hasDepotField || columns[name].owner == depotColumn && depotValue.MatchString(value)
		}
	}
	return hasCircuit && hasField || hasDepot && hasDepotField
}
