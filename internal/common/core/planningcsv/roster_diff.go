package planningcsv

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/core/sheet"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// DefaultRosterName is left out of the ids of departures.
const DefaultRosterName = "default"

// maxRowAge is below the store's retention by more than the clocks of a client and the store should differ.
const maxRowAge = 23 * time.Hour

// Fleet is what a roster's rows are checked against.
type Fleet struct {
	// Locations has the time zone of each depot.
	Locations map[string]*time.Location
	// These two map ids to the ids of their depots.
	ChargerDepots, VehicleDepots map[string]string
}

// ResolvedRoster has the departures of a roster, and the times for which it is complete.
type ResolvedRoster struct {
	// Rows are in the order of their times.
	Rows    []RosterRow
	Notices []string
	name    string
	now     time.Time
	// coverages has an entry for each depot that has a row.
	coverages map[string]*coverage
}

// coverage has the times in which a roster replaces the departures of its earlier versions.
type coverage struct {
	location *time.Location
	// dates has the local date of each row with a date.
	dates map[string]bool
	// hasNextDay is set by a row without a date, which stands for the next 24 hours.
	hasNextDay bool
}

// Resolve gives each row its depot, times and id. The id depends only on the name, depot, vehicle and
// local date, and on the order within that day, so a corrected time replaces the earlier one. Diff adapts that order to the stored departures.
func (r *Roster) Resolve(name string, fleet Fleet) (*ResolvedRoster, error) {
	resolved := &ResolvedRoster{name: name, now: r.now, coverages: map[string]*coverage{}}
	var errs, notices invalid.List
	findDepotID, findChargerID, findVehicleID := newIDFinder(fleet.Locations), newIDFinder(fleet.ChargerDepots), newIDFinder(fleet.VehicleDepots)
	for _, row := range r.Rows {
		row.Depot, row.Charger, row.Vehicle = findDepotID(row.Depot), findChargerID(row.Charger), findVehicleID(row.Vehicle)
		if err := row.locate(fleet); err != nil {
			errs.Add(err)
			continue
		}
		row.Roster = name
		if err := r.resolveTimes(&row, fleet.Locations[row.Depot], &notices); err != nil {
			// The header is wrong for the depot, so further rows would repeat the error.
			return nil, invalid.Join(errs.Err(), err)
		}
		if r.now.Sub(row.DepartureTime) > maxRowAge {
			notices.Add(sheet.NewCellError(row.Line, row.departure.column, row.departure.text, "skipped, because it is in the past"))
			continue
		}
		resolved.addRow(row)
	}
	if err := invalid.Join(errs.Err(), resolved.assignIDs()); err != nil {
		return nil, err
	}
	if len(resolved.Rows) == 0 || !resolved.Rows[len(resolved.Rows)-1].DepartureTime.After(r.now) {
		return nil, &invalid.Error{Message: "the roster has no departure in the future; check its dates"}
	}
	resolved.Notices = listNotices(&notices)
	return resolved, nil
}

// newIDFinder returns a function that corrects the letter case of an id, if exactly one key of known matches it.
func newIDFinder[Value any](known map[string]Value) func(id string) string {
	getSpellings := sync.OnceValue(func() map[string][]string {
		spellings := map[string][]string{}
		for id := range known {
			spellings[strings.ToLower(id)] = append(spellings[strings.ToLower(id)], id)
		}
		return spellings
	})
	return func(id string) string {
		if _, exists := known[id]; !exists && id != "" && len(getSpellings()[strings.ToLower(id)]) == 1 {
			return getSpellings()[strings.ToLower(id)][0]
		}
		return id
	}
}

func (r *RosterRow) locate(fleet Fleet) error {
	chargerDepotID, vehicleDepotID := fleet.ChargerDepots[r.Charger], fleet.VehicleDepots[r.Vehicle]
	switch {
	case r.Depot != "" && fleet.Locations[r.Depot] == nil:
		return sheet.NewCellError(r.Line, depotColumn, r.Depot, "no such depot")
	case r.Charger != "" && r.Depot != "" && chargerDepotID != r.Depot:
		return sheet.NewCellError(r.Line, chargerColumn, r.Charger, "no such charger in depot "+r.Depot)
	case r.Charger != "" && chargerDepotID == "":
		return sheet.NewCellError(r.Line, chargerColumn, r.Charger, "no such charger")
	}
	if r.Depot = cmp.Or(r.Depot, chargerDepotID, vehicleDepotID); fleet.Locations[r.Depot] == nil || r.Charger == "" && vehicleDepotID == "" {
		return sheet.NewCellError(r.Line, vehicleColumn, r.Vehicle, "no such vehicle; register it, or name its charger")
	}
	return nil
}

func (r *ResolvedRoster) addRow(row RosterRow) {
	r.Rows = append(r.Rows, row)
	covered := r.coverages[row.Depot]
	if covered == nil {
		covered = &coverage{location: row.DepartureTime.Location(), dates: map[string]bool{}}
		r.coverages[row.Depot] = covered
	}
	if row.departure.HasDate() {
		covered.dates[row.DepartureTime.Format(time.DateOnly)] = true
	} else {
		covered.hasNextDay = true
	}
}

// assignIDs also sorts and validates the rows.
func (r *ResolvedRoster) assignIDs() error {
	slices.SortStableFunc(r.Rows, func(a, b RosterRow) int { return a.DepartureTime.Compare(b.DepartureTime) })
	var errs invalid.List
	earlierRows := map[string][]*RosterRow{}
	for index := range r.Rows {
		row := &r.Rows[index]
		row.ID = r.buildDayID(row, row.DepartureTime)
		earlier := earlierRows[row.ID]
		if earlierRows[row.ID] = append(earlier, row); len(earlier) > 0 {
			row.ID = buildShiftID(row.ID, len(earlier)+1)
			if previous := earlier[len(earlier)-1]; previous.DepartureTime.Equal(row.DepartureTime) {
				errs.Add(&invalid.Error{Line: row.Line, Message: fmt.Sprintf("%s has the same departure in line %d", row.getSubject(), previous.Line)})
			}
		}
		errs.Add(locateErrors(row.Line, planning.ValidateItem(&wire.PlanningItem{Departure: row.Encode()})))
	}
	return errs.Err()
}

// ListDepotIDs returns the depots that have a row, in id order.
func (r *ResolvedRoster) ListDepotIDs() []string {
	return slices.Sorted(maps.Keys(r.coverages))
}

// DepartureChange has Old, New or both. Line is that of New.
type DepartureChange struct {
	Old  *planning.Departure `json:"old,omitempty"`
	New  *planning.Departure `json:"new,omitempty"`
	Line int                 `json:"line,omitempty"`
}

// RosterDiff is what a roster changes.
type RosterDiff struct {
	// Changes are in the order of depots.
	Changes        []DepartureChange `json:"changes"`
	UnchangedCount int               `json:"unchanged_count"`
	// KeptCount is the number of future departures from earlier versions that lie on other days.
	KeptCount int `json:"kept_count"`
}

// Diff compares the roster with stored, of which it considers those with its name and one of its depots.
// It deletes those that it lacks on its own days, and with replacesAllDays on any.
func (r *ResolvedRoster) Diff(stored []planning.Departure, replacesAllDays bool) RosterDiff {
	diff, unmatched := RosterDiff{Changes: []DepartureChange{}}, map[string]*planning.Departure{}
	for index := range stored {
		if old := &stored[index]; old.Roster == r.name && r.coverages[old.Depot] != nil {
			unmatched[old.ID] = old
		}
	}
	rows := r.matchStoredIDs(unmatched)
	for index := range rows {
		row, old := &rows[index], unmatched[rows[index].ID]
		if delete(unmatched, row.ID); old != nil && old.Encode().EqualVT(row.Encode()) {
			diff.UnchangedCount++
		} else {
			diff.Changes = append(diff.Changes, DepartureChange{old, &row.Departure, row.Line})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(unmatched)) {
		old := unmatched[id]
		if isFuture := old.DepartureTime.After(r.now); replacesAllDays && isFuture || r.coverages[old.Depot].contains(old.DepartureTime, r.now) {
			diff.Changes = append(diff.Changes, DepartureChange{Old: old})
		} else if isFuture {
			diff.KeptCount++
		}
	}
	slices.SortStableFunc(diff.Changes, func(a, b DepartureChange) int { return cmp.Compare(a.GetDepotID(), b.GetDepotID()) })
	return diff
}

// GetDepotID returns the depot of either side.
func (c DepartureChange) GetDepotID() string {
	return cmp.Or(c.New, c.Old).Depot
}

func (c *coverage) contains(instant, now time.Time) bool {
	isInNextDay := instant.After(now) && !instant.After(now.In(c.location).AddDate(0, 0, 1))
	return c.hasNextDay && isInNextDay || c.dates[instant.In(c.location).Format(time.DateOnly)]
}
