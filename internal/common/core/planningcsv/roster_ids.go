package planningcsv

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// A departure's sessions belong to its id. So a row takes the id of a stored departure only if it is that one, or its correction.

// buildDayID returns the id of the first departure of the row's subject on the date of instant.
func (r *ResolvedRoster) buildDayID(row *RosterRow, instant time.Time) string {
	id := row.Depot + "." + topology.ReplaceChargerPunctuation(row.getSubject()) + "." + instant.Format(time.DateOnly)
	if r.name != DefaultRosterName {
		return r.name + "." + id
	}
	return id
}

// buildShiftID takes a number from 1.
func buildShiftID(dayID string, number int) string {
	if number == 1 {
		return dayID
	}
	return fmt.Sprintf("%s.%d", dayID, number)
}

// trimShiftNumber is the inverse of buildShiftID.
func trimShiftNumber(id string) (dayID string) {
	if trimmed, hasNumber := strings.CutSuffix(strings.TrimRight(id, "0123456789"), "."); hasNumber {
		return trimmed
	}
	return id
}

// matchStoredIDs returns a copy of the rows. Each has the id of the stored departure of its subject and day that has the same time,
// or else of the nearest that no row stands for, or else a free one.
func (r *ResolvedRoster) matchStoredIDs(stored map[string]*planning.Departure) []RosterRow {
	rows, free := slices.Clone(r.Rows), map[string][]*planning.Departure{}
	for _, id := range slices.Sorted(maps.Keys(stored)) {
		free[trimShiftNumber(id)] = append(free[trimShiftNumber(id)], stored[id])
	}
	take := func(dayID string, instant time.Time) (id string) {
		if index := slices.IndexFunc(free[dayID], func(old *planning.Departure) bool { return old.DepartureTime.Equal(instant) }); index >= 0 {
			id = free[dayID][index].ID
			free[dayID] = slices.Delete(free[dayID], index, index+1)
		}
		return id
	}
	for index := range rows {
		rows[index].ID = take(r.buildDayID(&rows[index], rows[index].DepartureTime), rows[index].DepartureTime)
	}
	for index := range rows {
		row := &rows[index]
		if dayBefore := row.DepartureTime.AddDate(0, 0, -1); !row.departure.HasDate() { // The row stood for that one until it passed.
			take(r.buildDayID(row, dayBefore), dayBefore)
		}
	}
	isAdded := map[string]bool{}
	for index := range rows {
		row := &rows[index]
		dayID := r.buildDayID(row, row.DepartureTime)
		if row.ID == "" && len(free[dayID]) > 0 {
			row.ID = take(dayID, r.findCorrected(row, free[dayID]).DepartureTime)
		}
		for number := 1; row.ID == ""; number++ {
			if id := buildShiftID(dayID, number); stored[id] == nil && !isAdded[id] {
				row.ID, isAdded[id] = id, true
			}
		}
	}
	return rows
}

// findCorrected returns the nearest of candidates. One that has passed is corrected by a future row only if no other is left, as for a vehicle that is late.
func (r *ResolvedRoster) findCorrected(row *RosterRow, candidates []*planning.Departure) *planning.Departure {
	getRank := func(old *planning.Departure) int {
		if old.DepartureTime.After(r.now) == row.DepartureTime.After(r.now) {
			return 0
		}
		return 1
	}
	return slices.MinFunc(candidates, func(a, b *planning.Departure) int {
		return cmp.Or(getRank(a)-getRank(b), cmp.Compare(a.DepartureTime.Sub(row.DepartureTime).Abs(), b.DepartureTime.Sub(row.DepartureTime).Abs()))
	})
}
