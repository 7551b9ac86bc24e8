package planningcsv

import (
	"cmp"
	"fmt"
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

// Roster is a sheet of departures whose times have no zones yet.
type Roster struct {
	Rows       []RosterRow
	Notices    []string
	now        time.Time
	timeFormat *timeFormat
}

// RosterRow is one departure, without its id and times.
type RosterRow struct {
	planning.Departure
	Line int
	// arrival is nil if the row has none.
	departure, arrival *typedCell
	// unusedDate is the cell of the column date, if the departure has a date of its own.
	unusedDate string
}

type typedCell struct {
	rules.TypedTime
	column, text string
}

// ParseRoster reads the sheet at the time now.
func ParseRoster(data []byte, now time.Time) (*Roster, error) {
	r, err := openReader(data, rosterFormat)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(r.table.Header, energyColumn) && !slices.Contains(r.table.Header, targetColumn) {
		return nil, &invalid.Error{Line: r.table.HeaderLine, Message: "the header needs the column energy_kwh or target_percent"}
	}
	parser := rosterParser{roster: &Roster{now: now, timeFormat: r.timeFormat}}
	if err := r.visitRows([]string{vehicleColumn, chargerColumn, departureColumn}, parser.addRow); err != nil {
		return nil, err
	}
	parser.roster.Notices = listNotices(&r.notices)
	return parser.roster, nil
}

type rosterParser struct {
	roster *Roster
	// depotID and date are those of the previous row. A merged cell has its value in its first row only.
	depotID, date string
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
	} else {
		added.unusedDate = r.getCell(dateColumn)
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
	text = r.timeFormat.applyPeriod(column, text)
	typed, err := r.timeFormat.parseTime(text, p.roster.now)
	if err != nil {
		r.errors.Add(sheet.NewCellError(r.line, column, text, err.Error()))
		return nil
	}
	r.addNoticeOnce(column, text, typed.Notice)
	return &typedCell{typed, column, text}
}

// resolveTimes sets the times of row in depotLocation, and adds to notices those that a change of the clocks affects.
func (r *Roster) resolveTimes(row *RosterRow, depotLocation *time.Location, notices *invalid.List) error {
	location, err := r.timeFormat.findLocation(depotLocation, r.now)
	if err != nil {
		return sheet.NewCellError(row.Line, row.departure.column, row.departure.text, err.Error())
	}
	noteClockChange := func(cell *typedCell, instant time.Time) {
		if notice := cmp.Or(cell.DescribeClockChange(instant), r.timeFormat.describeSeason(cell.TypedTime, instant)); notice != "" {
			notices.Add(sheet.NewCellError(row.Line, cell.column, cell.text, notice))
		}
	}
	departureTime := row.departure.Resolve(r.now, location).In(location)
	noteClockChange(row.departure, departureTime)
	if notice := r.timeFormat.describeUnusedDate(row.unusedDate, departureTime, r.now); notice != "" {
		notices.Add(sheet.NewCellError(row.Line, dateColumn, row.unusedDate, notice))
	}
	row.DepartureTime = departureTime.In(depotLocation)
	if row.arrival != nil {
		arrivalTime := row.arrival.ResolveBefore(departureTime, r.now, location).In(location)
		noteClockChange(row.arrival, arrivalTime)
		row.ArrivalTime = new(arrivalTime.In(depotLocation))
	}
	return nil
}

// getSubject names the vehicle, or else the charger and connector.
func (r *RosterRow) getSubject() string {
	if r.Vehicle == "" && r.Connector != 0 {
		return fmt.Sprintf("%s:%d", r.Charger, r.Connector)
	}
	return cmp.Or(r.Vehicle, r.Charger)
}
