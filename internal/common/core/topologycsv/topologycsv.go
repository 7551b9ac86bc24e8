// Package topologycsv reads a topology from a spreadsheet that was saved as CSV.
//
// Each row names a depot and a circuit, and may name a charger on that circuit. The
// other columns are fields of these three. The rows become the tree of the YAML form,
// so that both forms share their defaults, rounding and validation.
package topologycsv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/sheet"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

const (
	// memoryPerCell exceeds that of a value, because a cell may list phases or start an element.
	memoryPerCell    = 384
	memoryPerDepot   = 512
	memoryPerRowByte = 64
)

// Parse is topology.Parse for CSV. The error is an *invalid.Error with the lines.
func Parse(data []byte) (*topology.Fleet, error) {
	return ParseUpdate(data, nil)
}

// ParseUpdate is Parse for a sheet that edits the stored depots. Their depots, circuits and chargers
// keep the values of the columns that the sheet lacks, while an empty cell gives the default.
func ParseUpdate(data []byte, stored []topology.Depot) (*topology.Fleet, error) {
	t, err := sheet.Open(data, tableFormat)
	if err != nil {
		return nil, err
	}
	if err := checkHeader(t); err != nil {
		return nil, err
	}
	b := &builder{table: t, depotsByID: map[string]*depotTree{}}
	if err := b.addRows(); err != nil {
		return nil, err
	}
	fleet, storedValues := new(topology.Fleet), newStoredValues(stored, t.Header)
	storedValues.addRequiredEntries(b.depotsByID)
	notices, err := document.ParseTree(b.buildRoot(), fleet, func() error {
		if err := storedValues.completeFleet(fleet); err != nil {
			return err
		}
		return fleet.ValidateOnHost()
	})
	if err != nil {
		// A second spelling of an id starts an element that lacks the fields of the first.
		return nil, invalid.Join(topology.CheckAmbiguousIDs(stored, fleet.Depots), err)
	}
	fleet.Notices = append(notices, fleet.Notices...)
	return fleet, nil
}

// EstimateMemory is document.EstimateMemory for CSV. Empty cells, of which a sheet may have
// millions, take memory only while their row is read.
func EstimateMemory(data []byte) int {
	text, err := document.DecodeText(data)
	if err != nil {
		return 0 // Parse stops at the same error.
	}
	cellCount := 0
	for range bytes.FieldsFuncSeq(text, func(character rune) bool { return strings.ContainsRune(",;\t\r\n", character) }) {
		cellCount++
	}
	return document.MemoryPerByte*max(len(data), len(text)) + memoryPerCell*cellCount +
		memoryPerDepot*min(cellCount, topology.MaxDepotCount) + memoryPerRowByte*min(len(text), sheet.MaxRowBytes)
}

// checkHeader refuses unknown columns, since a misspelled one would silently take its default.
func checkHeader(t *sheet.Table) error {
	var errs invalid.List
	isSeen := map[string]bool{}
	for index, name := range t.Header {
		found, exists := columns[name]
		switch {
		case name == "":
		case !exists:
			errs.Add(sheet.NewCellError(t.HeaderLine, "column", t.HeaderCells[index],
				"is unknown; the columns are "+strings.Join(slices.Sorted(maps.Keys(columns)), ", ")))
		case isSeen[name] && found.owner != "":
			errs.Add(sheet.NewCellError(t.HeaderLine, "column", t.HeaderCells[index], "appears twice"))
		}
		isSeen[name] = true
	}
	return errs.Err()
}

type depotTree struct {
	fields             document.Node
	circuits, chargers []document.Node
	circuitIndexes     map[string]int
}

// builder collects the rows of a table in a tree.
type builder struct {
	table      *sheet.Table
	depots     []*depotTree
	depotsByID map[string]*depotTree
	// depotID is that of the previous row. A merged cell has its value in its first row only.
	depotID      string
	chargerCount int
	errors       invalid.List
}

func (b *builder) buildRoot() *document.Node {
	var depots []document.Node
	for _, depot := range b.depots {
		addList(&depot.fields, "circuits", depot.circuits)
		addList(&depot.fields, "chargers", depot.chargers)
		depots = append(depots, depot.fields)
	}
	root := &document.Node{Kind: document.KindMapping, Line: int32(b.table.HeaderLine)}
	addList(root, "depots", depots)
	return root
}

func (b *builder) addRows() error {
	for !b.errors.IsTruncated() {
		cells, line, err := b.table.ReadRow()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			b.errors.Add(err)
			break
		}
		if isUnitRow(b.table.Header, cells) {
			b.errors.Add(&invalid.Error{Line: line, Message: "this row has units instead of values; delete it, or put each unit into the header, as in rating_amps (A)"})
			continue
		}
		b.addRow(line, b.convertRow(line, cells))
		if len(b.depots) > topology.MaxDepotCount || b.chargerCount > topology.MaxChargerCount {
			message := fmt.Sprintf("a topology may have %d depots and %d chargers", topology.MaxDepotCount, topology.MaxChargerCount)
			b.errors.Add(&invalid.Error{Line: line, Message: message})
			break
		}
	}
	if err := b.errors.Err(); err != nil || len(b.depotsByID) > 0 {
		return err
	}
	return &invalid.Error{Line: b.table.HeaderLine, Message: "there is no row below the header"}
}

// field is a converted cell.
type field struct {
	name, owner, cell string
	value             document.Node
}

// convertRow returns the row's fields, or nil after an error.
func (b *builder) convertRow(line int, cells []string) []field {
	var fields []field
	isValid := true
	for index, cell := range cells {
		if cell == "" {
			continue
		}
		if index >= len(b.table.Header) || b.table.Header[index] == "" {
			b.errors.Add(sheet.NewCellError(line, "cell", cell, "is in a column without a name; a value with a delimiter in it needs quotes"))
			return nil
		}
		name := b.table.Header[index]
		found := columns[name]
		if found.owner == "" {
			continue
		}
		value, err := found.convert(cell)
		if err != nil {
			b.errors.Add(sheet.NewCellError(line, name, cell, err.Error()))
			isValid = false
			continue
		}
		value.Line = int32(line)
		for index := range value.Children {
			value.Children[index].Line, value.Children[index].KeyLine = value.Line, value.Line
		}
		fields = append(fields, field{name, found.owner, cell, value})
	}
	if !isValid {
		return nil
	}
	return fields
}

func findCell(fields []field, name string) string {
	if index := slices.IndexFunc(fields, func(f field) bool { return f.name == name }); index >= 0 {
		return fields[index].cell
	}
	return ""
}

func (b *builder) addRow(line int, fields []field) {
	if len(fields) == 0 {
		return
	}
	if id := findCell(fields, depotColumn); id != "" {
		b.depotID = id
	}
	if b.depotID == "" {
		b.errors.Add(sheet.NewCellError(line, depotColumn, "", "is required"))
		return
	}
	depot := b.includeDepot(line)
	elements := map[string]*document.Node{depotColumn: &depot.fields}
	circuitID, chargerID := findCell(fields, circuitColumn), findCell(fields, chargerColumn)
	if circuitID != "" {
		elements[circuitColumn] = depot.includeCircuit(line, circuitID)
	}
	// Unlike the depot, the circuit is never taken from the row above: that would
	// put a charger whose circuit was forgotten on the wrong fuse.
	if chargerID != "" && circuitID == "" {
		b.errors.Add(sheet.NewCellError(line, chargerColumn, chargerID, "needs its circuit in the same row; unmerge the cells and fill them down"))
		return
	}
	if chargerID != "" {
		b.chargerCount++
		depot.chargers = append(depot.chargers, newElement(line, chargerID))
		elements[chargerColumn] = &depot.chargers[len(depot.chargers)-1]
		addEntry(elements[chargerColumn], "circuit", document.Node{Value: circuitID, Line: int32(line)})
	}
	for _, f := range fields {
		if f.name != f.owner {
			b.errors.Add(setField(elements[f.owner], f))
		}
	}
}

func (b *builder) includeDepot(line int) *depotTree {
	if b.depotsByID[b.depotID] == nil {
		depot := &depotTree{fields: newElement(line, b.depotID), circuitIndexes: map[string]int{}}
		b.depots, b.depotsByID[b.depotID] = append(b.depots, depot), depot
	}
	return b.depotsByID[b.depotID]
}

// includeCircuit returns a pointer that is valid until its next call.
func (d *depotTree) includeCircuit(line int, id string) *document.Node {
	if _, exists := d.circuitIndexes[id]; !exists {
		d.circuitIndexes[id] = len(d.circuits)
		d.circuits = append(d.circuits, newElement(line, id))
	}
	return &d.circuits[d.circuitIndexes[id]]
}

// setField adds f to element, which is nil if the row names none. The fields of a
// depot or a circuit may be repeated in each of its rows, but must agree.
func setField(element *document.Node, f field) error {
	line, name := int(f.value.Line), f.name
	if element == nil {
		return sheet.NewCellError(line, name, f.cell, "belongs to a "+f.owner+", but the row names none")
	}
	if modelField, isModelField := strings.CutPrefix(name, ocppPrefix); isModelField {
		if element.FindEntry("ocpp") == nil {
			addEntry(element, "ocpp", document.Node{Kind: document.KindMapping, Line: f.value.Line})
		}
		element, name = element.FindEntry("ocpp"), modelField
	}
	earlier := element.FindEntry(name)
	if earlier == nil {
		addEntry(element, name, f.value)
		return nil
	}
	isSameEntry := func(a, b document.Node) bool { return a.Key == b.Key && a.Value == b.Value }
	if earlier.Value == f.value.Value && slices.EqualFunc(earlier.Children, f.value.Children, isSameEntry) {
		return nil
	}
	err := invalid.Errorf(name, f.cell, "differs from the value for the same %s in line %d", f.owner, earlier.Line)
	err.Line = line
	return err
}

func newElement(line int, id string) document.Node {
	element := document.Node{Kind: document.KindMapping, Line: int32(line)}
	addEntry(&element, "id", document.Node{Value: id, Line: element.Line})
	return element
}

func addList(mapping *document.Node, key string, elements []document.Node) {
	addEntry(mapping, key, document.Node{Kind: document.KindList, Children: elements, Line: mapping.Line})
}

func addEntry(mapping *document.Node, key string, value document.Node) {
	value.Key, value.KeyLine = key, value.Line
	mapping.Children = append(mapping.Children, value)
}
