package planningcsv

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/core/sheet"
)

const tagsColumn = "tags"

var (
	vehicleColumns = columnSet{
		vehicleColumn: append([]string{"id"}, vehicleNames...), depotColumn: append([]string{"home", "home_depot"}, depotNames...),
		batteryColumn: batteryNames, maxAmpsColumn: maxAmpsNames,
	}
	tagsNamePattern = regexp.MustCompile(`^((id_?|rfid_)?tags?|rfid|mac(_address)?|evcc_?id)_?\d*$`)
)

var vehicleFormat = &sheet.Format{
	NameColumn: func(cell string) string {
		if name, _ := splitColumnName(cell); tagsNamePattern.MatchString(name) {
			return tagsColumn
		}
		return vehicleColumns.nameColumn(cell)
	},
	RequiredColumns: "the column vehicle and one of depot, tags, battery_kwh and max_amps",
	IsHeader: func(names []string) bool {
		return slices.Contains(names, vehicleColumn) && slices.ContainsFunc(names, func(name string) bool { return name != "" && name != vehicleColumn })
	},
	IsDataRow: func(header, cells []string) bool {
		for _, column := range header {
			if _, err := parseID(findCell(header, cells, column), ""); err != nil && (column == vehicleColumn || column == depotColumn) {
				return false
			}
		}
		return findCell(header, cells, depotColumn)+findCell(header, cells, tagsColumn)+findCell(header, cells, batteryColumn) != ""
	},
}

// VehicleSheet is a list of vehicles.
type VehicleSheet struct {
	Rows    []VehicleRow
	Notices []string
	header  []string
}

// VehicleRow has nil tags if the sheet has no such column.
type VehicleRow struct {
	planning.Vehicle
	Line int
}

// ParseVehicles reads the sheet. No error repeats a tag.
func ParseVehicles(data []byte) (*VehicleSheet, error) {
	r, err := openReader(data, vehicleFormat)
	if err != nil {
		return nil, err
	}
	vehicles, lines, depotID := &VehicleSheet{header: r.table.Header}, map[string]int{}, ""
	err = r.visitRows([]string{vehicleColumn, depotColumn, tagsColumn}, func(r row) {
		// A merged cell has its value in its first row only.
		depotID = cmp.Or(parseCell(r, depotColumn, parseID), depotID)
		added := VehicleRow{Line: r.line, Vehicle: planning.Vehicle{
			ID: parseCell(r, vehicleColumn, parseID), Depot: depotID, Tags: r.parseTags(),
			BatteryWh: parseCell(r, batteryColumn, ParseEnergy), MaxAmps: parseCell(r, maxAmpsColumn, ParseAmps),
		}}
		if added.ID == "" {
			r.addError(vehicleColumn, "is required")
		} else if line := lines[added.ID]; line != 0 {
			r.addError(vehicleColumn, fmt.Sprintf("is in line %d too; several tags go into one cell, separated by spaces", line))
		}
		lines[added.ID], vehicles.Rows = r.line, append(vehicles.Rows, added)
	})
	if err != nil {
		return nil, err
	}
	vehicles.Notices = listNotices(&r.notices)
	return vehicles, nil
}

// spacedBytes matches one tag that a card reader's software has printed with a space between its bytes.
var spacedBytes = regexp.MustCompile(`^[0-9A-Fa-f]{2}( [0-9A-Fa-f]{2}){3,}$`)

func (r row) parseTags() (tags []string) {
	for index, column := range r.table.Header {
		if column != tagsColumn {
			continue
		}
		if tags == nil {
			tags = []string{}
		}
		if index >= len(r.cells) || slices.Contains(emptyMarks, strings.ToLower(r.cells[index])) {
			continue
		}
		cell := r.cells[index]
		if err := sheet.CheckID(cell); err != nil {
			r.errors.Add(sheet.NewCellError(r.line, tagsColumn, "", err.Error()))
		}
		for _, part := range tagSeparator.Split(cell, -1) {
			if part = strings.TrimSpace(part); spacedBytes.MatchString(part) {
				part = strings.ReplaceAll(part, " ", "")
			}
			tags = append(tags, strings.Fields(part)...)
		}
	}
	return tags
}

// tagSeparator lacks the single space, which separates tags only if they are no spacedBytes.
var tagSeparator = regexp.MustCompile(`[,;|\n\t]| {2,}`)

// CorrectDepotIDs gives each row's depot the letter case that it has in fleet.
func (s *VehicleSheet) CorrectDepotIDs(fleet Fleet) {
	findDepotID := newIDFinder(fleet.Locations)
	for index := range s.Rows {
		s.Rows[index].Depot = findDepotID(s.Rows[index].Depot)
	}
}

// Complete gives each id its letter case in stored, and fills in what the sheet has no column for: from stored, or else defaultDepotID.
// It then validates the rows.
func (s *VehicleSheet) Complete(stored map[string]planning.Vehicle, defaultDepotID string) error {
	var errs invalid.List
	findVehicleID, lines, spellings := newIDFinder(stored), map[string]int{}, map[string]string{}
	for id := range stored {
		spellings[strings.ToLower(id)] = max(id, spellings[strings.ToLower(id)])
	}
	for index := range s.Rows {
		row := &s.Rows[index]
		id := findVehicleID(row.ID)
		// A session's vehicle is found without regard to letter case, so two spellings cannot be told apart.
		if _, exists := stored[id]; lines[id] != 0 {
			errs.Add(sheet.NewCellError(row.Line, vehicleColumn, row.ID, fmt.Sprintf("is in line %d too, in another letter case", lines[id])))
		} else if other := spellings[strings.ToLower(id)]; !exists && other != "" {
			errs.Add(sheet.NewCellError(row.Line, vehicleColumn, row.ID, "differs from vehicle "+other+" only in letter case"))
		}
		row.ID, lines[id], spellings[strings.ToLower(id)] = id, row.Line, id
		old := stored[row.ID]
		if row.Depot = cmp.Or(row.Depot, defaultDepotID, old.Depot); !slices.Contains(s.header, batteryColumn) {
			row.BatteryWh = old.BatteryWh
		}
		if !slices.Contains(s.header, maxAmpsColumn) {
			row.MaxAmps = old.MaxAmps
		}
		errs.Add(locateErrors(row.Line, row.Validate()))
	}
	return errs.Err()
}
