// Package topologycsv reads a topology from a spreadsheet that was saved as CSV.
//
// Each row names a depot and a circuit, and may name a charger on that circuit. The
// other columns are fields of these three. The rows become the tree of the YAML form,
// so that both forms share their defaults, rounding and validation.
package topologycsv

import (
	"errors"
	"io"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// Parse is topology.Parse for CSV. The error is an *invalid.Error with the lines.
func Parse(data []byte) (*topology.Fleet, error) {
	t, err := openTable(data)
	if err != nil {
		return nil, err
	}
	if err := t.checkHeader(); err != nil {
		return nil, err
	}
	b := &builder{table: t, depots: &yaml.Node{Kind: yaml.SequenceNode}, depotsByID: map[string]*depotTree{}}
	if err := b.addRows(); err != nil {
		return nil, err
	}
	root := newMapping(t.headerLine)
	addEntry(root, "depots", b.depots)
	fleet := new(topology.Fleet)
	if fleet.Notices, err = document.ParseTree(root, len(data)+b.valueCount, fleet, fleet.ValidateOnHost); err != nil {
		return nil, err
	}
	return fleet, nil
}

// checkHeader refuses unknown columns, since a misspelled one would silently take its default.
func (t *table) checkHeader() error {
	var errs invalid.List
	isSeen := map[string]bool{}
	for index, name := range t.header {
		found, exists := findColumn(name)
		switch {
		case name == "":
		case !exists:
			errs.Add(newCellError(t.headerLine, "column", t.headerCells[index],
				"is unknown; the columns are "+strings.Join(slices.Sorted(maps.Keys(columns)), ", ")+" and "+ocppPrefix+"FIELD"))
		case isSeen[name] && found.owner != "":
			errs.Add(newCellError(t.headerLine, "column", t.headerCells[index], "appears twice"))
		}
		isSeen[name] = true
	}
	return errs.Err()
}

func newCellError(line int, column, cell, message string) error {
	err := invalid.Errorf(column, cell, "%s", message)
	err.Line = line
	return err
}

type depotTree struct {
	fields, circuits, chargers *yaml.Node
	circuitsByID               map[string]*yaml.Node
}

// builder collects the rows of a table in a tree.
type builder struct {
	table      *table
	depots     *yaml.Node
	depotsByID map[string]*depotTree
	// depotID is that of the previous row. A merged cell has its value in its first row only.
	depotID string
	// valueCount is an upper bound of the values in the tree.
	valueCount int
	errors     invalid.List
}

func (b *builder) addRows() error {
	for !b.errors.IsTruncated() {
		cells, line, err := b.table.readRow()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			b.errors.Add(err)
			break
		}
		b.addRow(line, b.convertRow(line, cells))
	}
	if err := b.errors.Err(); err != nil || len(b.depotsByID) > 0 {
		return err
	}
	return &invalid.Error{Line: b.table.headerLine, Message: "there is no row below the header"}
}

// field is a converted cell.
type field struct {
	name, owner, cell string
	value             *yaml.Node
}

// convertRow returns the row's fields, or nil after an error.
func (b *builder) convertRow(line int, cells []string) []field {
	var fields []field
	isValid := true
	for index, cell := range cells {
		if cell == "" {
			continue
		}
		if index >= len(b.table.header) || b.table.header[index] == "" {
			b.errors.Add(newCellError(line, "cell", cell, "is in a column without a name; a value with a delimiter in it needs quotes"))
			return nil
		}
		name := b.table.header[index]
		found, _ := findColumn(name)
		if found.owner == "" {
			continue
		}
		value, err := found.convert(cell)
		if err != nil {
			b.errors.Add(newCellError(line, name, cell, err.Error()))
			isValid = false
			continue
		}
		value.Line = line
		for _, child := range value.Content {
			child.Line = line
		}
		fields = append(fields, field{name, found.owner, cell, value})
		b.valueCount += 2 * (1 + len(value.Content))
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
		b.errors.Add(newCellError(line, depotColumn, "", "is required"))
		return
	}
	depot := b.includeDepot(line)
	elements := map[string]*yaml.Node{depotColumn: depot.fields}
	circuitID, chargerID := findCell(fields, circuitColumn), findCell(fields, chargerColumn)
	if circuitID != "" {
		elements[circuitColumn] = depot.includeCircuit(line, circuitID)
	}
	// Unlike the depot, the circuit is never taken from the row above: that would
	// put a charger whose circuit was forgotten on the wrong fuse.
	if chargerID != "" && circuitID == "" {
		b.errors.Add(newCellError(line, chargerColumn, chargerID, "needs its circuit in the same row; unmerge the cells and fill them down"))
		return
	}
	if chargerID != "" {
		elements[chargerColumn] = appendElement(depot.chargers, line, chargerID)
		addEntry(elements[chargerColumn], "circuit", &yaml.Node{Kind: yaml.ScalarNode, Value: circuitID, Line: line})
	}
	for _, f := range fields {
		if f.name != f.owner {
			b.errors.Add(setField(elements[f.owner], f))
		}
	}
}

func (b *builder) includeDepot(line int) *depotTree {
	if b.depotsByID[b.depotID] == nil {
		depot := &depotTree{
			fields:   appendElement(b.depots, line, b.depotID),
			circuits: &yaml.Node{Kind: yaml.SequenceNode, Line: line}, chargers: &yaml.Node{Kind: yaml.SequenceNode, Line: line},
			circuitsByID: map[string]*yaml.Node{},
		}
		addEntry(depot.fields, "circuits", depot.circuits)
		addEntry(depot.fields, "chargers", depot.chargers)
		b.depotsByID[b.depotID] = depot
	}
	return b.depotsByID[b.depotID]
}

func (d *depotTree) includeCircuit(line int, id string) *yaml.Node {
	if d.circuitsByID[id] == nil {
		d.circuitsByID[id] = appendElement(d.circuits, line, id)
	}
	return d.circuitsByID[id]
}

// setField adds f to element, which is nil if the row names none. The fields of a
// depot or a circuit may be repeated in each of its rows, but must agree.
func setField(element *yaml.Node, f field) error {
	line, name := f.value.Line, f.name
	if element == nil {
		return newCellError(line, name, f.cell, "belongs to a "+f.owner+", but the row names none")
	}
	if modelField, isModelField := strings.CutPrefix(name, ocppPrefix); isModelField {
		if findEntry(element, "ocpp") == nil {
			addEntry(element, "ocpp", newMapping(line))
		}
		element, name = findEntry(element, "ocpp"), modelField
	}
	earlier := findEntry(element, name)
	if earlier == nil {
		addEntry(element, name, f.value)
		return nil
	}
	hasSameValue := func(a, b *yaml.Node) bool { return a.Value == b.Value }
	if hasSameValue(earlier, f.value) && slices.EqualFunc(earlier.Content, f.value.Content, hasSameValue) {
		return nil
	}
	err := invalid.Errorf(name, f.cell, "differs from the value for the same %s in line %d", f.owner, earlier.Line)
	err.Line = line
	return err
}

func newMapping(line int) *yaml.Node {
	return &yaml.Node{Kind: yaml.MappingNode, Line: line}
}

func appendElement(list *yaml.Node, line int, id string) *yaml.Node {
	element := newMapping(line)
	addEntry(element, "id", &yaml.Node{Kind: yaml.ScalarNode, Value: id, Line: line})
	list.Content = append(list.Content, element)
	return element
}

func addEntry(mapping *yaml.Node, key string, value *yaml.Node) {
	mapping.Content = append(mapping.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: key, Line: value.Line}, value)
}

func findEntry(mapping *yaml.Node, key string) *yaml.Node {
	for index := 0; index < len(mapping.Content); index += 2 {
		if mapping.Content[index].Value == key {
			return mapping.Content[index+1]
		}
	}
	return nil
}
