package client

import (
	"cmp"
	"encoding/csv"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	csvUTCLayout   = "2006-01-02T15:04:05.000Z07:00"
	csvLocalLayout = time.DateTime + " -07:00"
)

var csvHeader = []string{
	"start_utc", "end_utc", "start_local", "end_local", "duration_seconds", "ongoing", "state", "rule", "version", "tier", "depot", "cap",
	"circuit", "exceeded_cap", "excess", "unit", "chargers", "gap_cause", "detail", "reason",
}

// formulaStart matches where a spreadsheet would begin a formula. One that expects
// semicolons or tabs as separators starts a cell after each of those too.
var formulaStart = regexp.MustCompile(`(^|[;\t\r\n])([\s"]*[=+\-@])`)

// WriteCSV writes one row for each interval, as in RFC 4180. Text that a
// spreadsheet would run as a formula gets a leading apostrophe.
func (h *CapHistory) WriteCSV(output io.Writer) error {
	rows := [][]string{csvHeader}
	locations := map[string]*time.Location{}
	for index := range h.Intervals {
		interval := &h.Intervals[index]
		if locations[interval.TimeZone] == nil {
			locations[interval.TimeZone] = interval.LoadLocation()
		}
		row := interval.formatCSVRow(locations[interval.TimeZone])
		for column, text := range row {
			row[column] = formulaStart.ReplaceAllString(text, "$1'$2")
		}
		rows = append(rows, row)
	}
	writer := csv.NewWriter(output)
	writer.UseCRLF = true
	return writer.WriteAll(rows)
}

// LoadLocation returns the depot's time zone, or UTC if this host does not know it.
func (i *CapInterval) LoadLocation() *time.Location {
	location, err := time.LoadLocation(i.TimeZone)
	if err != nil {
		return time.UTC
	}
	return location
}

func (i *CapInterval) formatCSVRow(location *time.Location) []string {
	var version, circuit, exceededCap, amount, unit, reason string
	var chargerIDs []string
	if i.Definition != nil {
		version, reason = strconv.FormatUint(i.Version, 10), i.Definition.Reason
	}
	if excess := i.Excess; excess != nil {
		size := cmp.Or(excess.Total, &TotalExcess{Unit: "A", Cap: int64(excess.CapAmps), Excess: int64(excess.Amps)})
		circuit, exceededCap, amount, unit = excess.Circuit, strconv.FormatInt(size.Cap, 10), strconv.FormatInt(size.Excess, 10), size.Unit
		for _, charger := range excess.Chargers {
			chargerIDs = append(chargerIDs, charger.Charger)
		}
	}
	return []string{
		i.Start.UTC().Format(csvUTCLayout), i.End.UTC().Format(csvUTCLayout), i.Start.In(location).Format(csvLocalLayout), i.End.In(location).Format(csvLocalLayout),
		strconv.FormatFloat(i.End.Sub(i.Start).Seconds(), 'f', 3, 64), strconv.FormatBool(i.Ongoing), string(i.State), i.Rule, version, string(i.Tier), i.Depot, i.Cap,
		circuit, exceededCap, amount, unit, strings.Join(chargerIDs, " "), i.GapCause, i.Detail, reason,
	}
}
