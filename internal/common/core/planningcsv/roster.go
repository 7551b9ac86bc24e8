package planningcsv

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/sheet"
)

const (
	chargerColumn   = "charger"
	connectorColumn = "connector"
	dateColumn      = "date"
	departureColumn = "departure"
	arrivalColumn   = "arrival"
	energyColumn    = "energy"
	targetColumn    = "target"
)

var rosterColumns = columnSet{
	depotColumn: depotNames, vehicleColumn: vehicleNames, batteryColumn: batteryNames, maxAmpsColumn: maxAmpsNames,
	chargerColumn:   {"charger_id", "charge_point"},
	connectorColumn: {"connector_id", "plug"},
	dateColumn:      {"departure_date", "day"},
	departureColumn: {"departure_time", "depart", "departs", "leave", "leaves"},
	arrivalColumn:   {"arrival_time", "expected_arrival", "arrive", "arrives"},
	energyColumn:    {"kwh", "need", "needed", "energy_needed"},
	targetColumn:    {"target_soc", "target_charge"},
}

var rosterFormat = &sheet.Format{
	NameColumn:      rosterColumns.nameColumn,
	RequiredColumns: "the columns departure and either vehicle or charger",
	IsHeader: func(names []string) bool {
		return slices.Contains(names, departureColumn) && (slices.Contains(names, vehicleColumn) || slices.Contains(names, chargerColumn))
	},
	IsDataRow: func(header, cells []string) bool {
		_, timeErr := rules.ParseTypedTime(findCell(header, cells, departureColumn), time.Time{})
		hasNeed := strings.ContainsAny(findCell(header, cells, energyColumn)+findCell(header, cells, targetColumn), "0123456789")
		return timeErr == nil && hasNeed
	},
}

// midnightSuffix is what a spreadsheet adds to a date in a cell with a date and time format.
var midnightSuffix = regexp.MustCompile(`(?i)[T ](0?0:00(:00)?|12:00(:00)?\pZ*AM)$`)

// Roster is a sheet of departures whose times have no zones yet.
type Roster struct {
	Rows    []RosterRow
	Notices []string
	now     time.Time
}

// RosterRow is one departure, without its id and times.
type RosterRow struct {
	planning.Departure
	Line int
	// arrival is nil if the row has none.
	departure, arrival *typedCell
}

type typedCell struct {
	rules.TypedTime
	column, text string
}

// ParseRoster reads the sheet at the time now.
func ParseRoster(data []byte, now time.Time) (*Roster, error) {
	r, err := openReader(data, rosterFormat, "")
	if err != nil {
		return nil, err
	}
	if !slices.Contains(r.table.Header, energyColumn) && !slices.Contains(r.table.Header, targetColumn) {
		return nil, &invalid.Error{Line: r.table.HeaderLine, Message: "the header needs the column energy_kwh or target_percent"}
	}
	parser := rosterParser{roster: &Roster{now: now}, isNoticed: map[string]bool{}}
	if err := r.visitRows(parser.addRow); err != nil {
		return nil, err
	}
	parser.roster.Notices = listNotices(&r.notices)
	return parser.roster, nil
}

type rosterParser struct {
	roster *Roster
	// depotID and date are those of the previous row. A merged cell has its value in its first row only.
	depotID, date string
	isNoticed     map[string]bool
}

func (p *rosterParser) addRow(r row) {
	p.depotID = cmp.Or(parseCell(r, depotColumn, parseID), p.depotID)
	p.date = cmp.Or(midnightSuffix.ReplaceAllString(r.getCell(dateColumn), ""), p.date)
	if r.getCell(departureColumn) == "" {
		if r.getCell(energyColumn)+r.getCell(targetColumn) != "" {
			r.addError(departureColumn, "is empty, but the row has an energy or a target; enter the time, or clear those too")
		} else {
			r.notices.Add(&invalid.Error{Line: r.line, Message: "skipped, because it has no departure"})
		}
		return
	}
	added := RosterRow{Line: r.line, Departure: planning.Departure{
		Depot: p.depotID, Vehicle: parseCell(r, vehicleColumn, parseID), Charger: parseCell(r, chargerColumn, parseChargerID), Connector: parseCell(r, connectorColumn, parseConnector),
		EnergyWh: parseCell(r, energyColumn, ParseEnergy), TargetPercent: parseCell(r, targetColumn, ParsePercent),
		BatteryWh: parseCell(r, batteryColumn, ParseEnergy), MaxAmps: parseCell(r, maxAmpsColumn, ParseAmps),
	}}
	if added.departure = p.parseTime(r, departureColumn, r.getCell(departureColumn)); added.departure != nil && !added.departure.HasDate() && p.date != "" {
		added.departure = p.parseTime(r, dateColumn, p.date+" "+added.departure.text)
	}
	if cell := r.getCell(arrivalColumn); cell != "" {
		added.arrival = p.parseTime(r, arrivalColumn, cell)
	}
	if added.Vehicle == "" && added.Charger == "" {
		r.errors.Add(&invalid.Error{Line: r.line, Message: "a departure needs a vehicle or a charger"})
	}
	p.roster.Rows = append(p.roster.Rows, added)
}

// parseTime returns nil after an error.
func (p *rosterParser) parseTime(r row, column, text string) *typedCell {
	typed, err := rules.ParseTypedTime(text, p.roster.now)
	if err != nil {
		r.errors.Add(sheet.NewCellError(r.line, column, text, err.Error()))
		return nil
	}
	if typed.Notice != "" && !p.isNoticed[typed.Notice] {
		p.isNoticed[typed.Notice] = true
		r.notices.Add(sheet.NewCellError(r.line, column, text, typed.Notice))
	}
	return &typedCell{typed, column, text}
}

// resolveTimes sets the row's times, and adds to notices those that a change of the clocks affects.
func (r *RosterRow) resolveTimes(now time.Time, location *time.Location, notices *invalid.List) {
	noteClockChange := func(cell *typedCell, instant time.Time) {
		if notice := cell.DescribeClockChange(instant); notice != "" {
			notices.Add(sheet.NewCellError(r.Line, cell.column, cell.text, notice))
		}
	}
	r.DepartureTime = r.departure.Resolve(now, location).In(location)
	noteClockChange(r.departure, r.DepartureTime)
	if r.arrival != nil {
		r.ArrivalTime = new(r.arrival.ResolveBefore(r.DepartureTime, now, location).In(location))
		noteClockChange(r.arrival, *r.ArrivalTime)
	}
}

// getSubject names the vehicle, or else the charger and connector.
func (r *RosterRow) getSubject() string {
	if r.Vehicle == "" && r.Connector != 0 {
		return fmt.Sprintf("%s:%d", r.Charger, r.Connector)
	}
	return cmp.Or(r.Vehicle, r.Charger)
}
