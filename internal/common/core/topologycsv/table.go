package topologycsv

import (
	"regexp"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/sheet"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

var (
	headerUnit = regexp.MustCompile(`[(\[](a|v|s|%)[)\]]$`)
	// unitCell matches a unit without a number.
	unitCell     = regexp.MustCompile(`(?i)^[(\[]?(in )?(k?[AVW]|kVA|s|sec|%|amps?|amp[eè]res?|volts?|seconds?|percent)[)\]]?$`)
	numberColumn = regexp.MustCompile(`(_amps|_seconds|_percent|^voltage)$`)
	// depotValue matches a label, a time zone, a voltage or a boolean, but not the words of a title.
	depotValue = regexp.MustCompile(`(?i)=|^\pL+/\pL|^(UTC|\d{3} ?V?|` + strings.Join(slices.Concat(trueWords, falseWords), "|") + `)$`)
)

var tableFormat = &sheet.Format{
	NameColumn: func(cell string) string {
		return sheet.NormalizeName(headerUnit.ReplaceAllString(strings.ToLower(strings.TrimSpace(cell)), ""))
	},
	IsHeader: func(names []string) bool {
		return slices.Contains(names, depotColumn) && slices.Contains(names, circuitColumn)
	},
	RequiredColumns: "the columns depot and circuit",
	IsDataRow:       isDataRow,
}

// isUnitRow reports whether a row has no digit, and a unit alone in a column of numbers.
func isUnitRow(header, cells []string) bool {
	hasUnit := false
	for index, cell := range cells[:min(len(cells), len(header))] {
		if strings.ContainsAny(cell, "0123456789") {
			return false
		}
		hasUnit = hasUnit || numberColumn.MatchString(header[index]) && unitCell.MatchString(cell)
	}
	return hasUnit
}

// isDataRow reports whether cells have the id of a circuit or depot, and a further field, in their columns.
func isDataRow(header, cells []string) bool {
	var hasDepot, hasDepotField, hasCircuit, hasField bool
	for index, value := range cells {
		switch name := header[index]; {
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
