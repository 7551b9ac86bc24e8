package client

import (
	"io"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	csvUTCLayout   = "2006-01-02T15:04:05.000Z07:00"
	csvLocalLayout = time.DateTime + " -07:00"
)

var csvHeader = []string{
	"start_utc", "end_utc", "start_local", "end_local", "duration_seconds", "ongoing", "state", "rule", "version", "tier", "depot", "cap",
	"circuit", "exceeded_cap", "excess", "unit", "chargers", "gap_cause", "detail", "reason", "omitted_charger_count",
}

// formulaStart matches where a spreadsheet would begin a formula. One that expects
// semicolons or tabs as separators starts a cell after each of those too.
var formulaStart = regexp.MustCompile(`(^|[;\t\r\n])([\s"]*[=+\-@])`)

// WriteCSV writes one row for each interval, as in RFC 4180. Text that a
// spreadsheet would run as a formula gets a leading apostrophe.
func (h *CapHistory) WriteCSV(output io.Writer) error {
	return WriteIntervalsCSV(output, slices.Values(h.Intervals))
}

// WriteIntervalsCSV is CapHistory.WriteCSV for intervals that are not all in memory.
func WriteIntervalsCSV(output io.Writer, intervals iter.Seq[CapInterval]) error {
	writer := newCSVWriter(output, csvHeader)
	for interval := range intervals {
		if err := writer.Write(interval.formatCSVRow()); err != nil {
			return err
		}
	}
	writer.Flush()
	return writer.Error()
}

func escapeFormula(text string) string {
	// The expression takes microseconds, and an export has millions of cells.
	if !strings.ContainsAny(text, "=+-@") {
		return text
	}
	return formulaStart.ReplaceAllString(text, "$1'$2")
}

// locations has each *time.Location by name, since time.LoadLocation reads a file at every call.
var locations sync.Map

// LoadLocation returns the depot's time zone, or UTC if this host does not know it.
func (i *CapInterval) LoadLocation() *time.Location {
	return LoadLocation(i.TimeZone)
}

// LoadLocation returns the named time zone, or UTC if this host does not know it.
func LoadLocation(timeZone string) *time.Location {
	if location, exists := locations.Load(timeZone); exists {
		return location.(*time.Location)
	}
	location, err := time.LoadLocation(timeZone)
	if err != nil {
		return time.UTC
	}
	locations.Store(timeZone, location)
	return location
}

func (i *CapInterval) formatCSVRow() []string {
	location := i.LoadLocation()
	var version, circuit, exceededCap, amount, unit, reason, omittedCount string
	var chargerIDs []string
	if i.Definition != nil {
		version, reason = strconv.FormatUint(i.Version, 10), i.Definition.Reason
	}
	if excess := i.Excess; excess != nil {
		capValue, excessValue, capUnit := excess.GetSize()
		circuit, exceededCap, amount, unit = excess.Circuit, strconv.FormatInt(capValue, 10), strconv.FormatInt(excessValue, 10), capUnit
		omittedCount = strconv.Itoa(excess.OmittedChargerCount)
		for _, charger := range excess.Chargers {
			id := charger.Charger
			if strings.Contains(id, " ") {
				id = strconv.Quote(id) // Spaces separate the ids.
			}
			chargerIDs = append(chargerIDs, id)
		}
	}
	return []string{
		i.Start.UTC().Format(csvUTCLayout), i.End.UTC().Format(csvUTCLayout), i.Start.In(location).Format(csvLocalLayout), i.End.In(location).Format(csvLocalLayout),
		strconv.FormatFloat(i.End.Sub(i.Start).Seconds(), 'f', 3, 64), strconv.FormatBool(i.Ongoing), string(i.State),
		escapeFormula(i.Rule), version, string(i.Tier), escapeFormula(i.Depot), escapeFormula(i.Cap), escapeFormula(circuit), exceededCap, amount, unit,
		escapeFormula(strings.Join(chargerIDs, " ")), i.GapCause, escapeFormula(i.Detail), escapeFormula(reason), omittedCount,
	}
}
