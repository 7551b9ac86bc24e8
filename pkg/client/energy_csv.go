package client

import (
	"encoding/csv"
	"io"
	"math"
	"slices"
	"strconv"
	"time"
)

var energyCSVColumns = []string{"energy_wh", "estimated_wh", "cost", "currency", "unpriced_wh", "has_gap"}

// RoundCost rounds to four decimal places.
func RoundCost(amount float64) float64 {
	return math.Round(amount*1e4) / 1e4
}

// SummarizeEnergy adds up intervals.
func SummarizeEnergy(intervals []EnergyInterval) EnergySummary {
	summary := EnergySummary{Costs: []Cost{}}
	for _, interval := range intervals {
		summary.EnergyWh += interval.EnergyWh
		summary.EstimatedWh += interval.EstimatedWh
		summary.HasGap = summary.HasGap || interval.HasGap
		if interval.TotalWatts > summary.PeakWatts {
			summary.PeakWatts, summary.PeakStart = interval.TotalWatts, interval.Start
		}
		if summary.UnpricedWh += interval.UnpricedWh; interval.Cost == nil {
			continue
		}
		index := slices.IndexFunc(summary.Costs, func(cost Cost) bool { return cost.Currency == interval.Currency })
		if index < 0 {
			index, summary.Costs = len(summary.Costs), append(summary.Costs, Cost{Currency: interval.Currency})
		}
		summary.Costs[index].Amount = RoundCost(summary.Costs[index].Amount + *interval.Cost)
	}
	return summary
}

func formatInteger(value int64) string {
	return strconv.FormatInt(value, 10)
}

func (e *Energy) appendCSVCells(cells ...string) []string {
	cost := ""
	if e.Cost != nil {
		cost = strconv.FormatFloat(*e.Cost, 'f', 4, 64)
	}
	return append(cells, formatInteger(e.EnergyWh), formatInteger(e.EstimatedWh), cost, escapeFormula(e.Currency), formatInteger(e.UnpricedWh), strconv.FormatBool(e.HasGap))
}

// formatCSVTime returns empty cells for the zero time.
func formatCSVTime(instant time.Time, location *time.Location) (utc, local string) {
	if instant.IsZero() {
		return "", ""
	}
	return instant.UTC().Format(csvUTCLayout), instant.In(location).Format(csvLocalLayout)
}

// newCSVWriter leaves the error of the header to the writer's Error.
func newCSVWriter(output io.Writer, header []string) *csv.Writer {
	writer := csv.NewWriter(output)
	writer.UseCRLF = true
	_ = writer.Write(header)
	return writer
}

// WriteCSV writes one row for each interval, like CapHistory.WriteCSV.
func (d *DepotEnergy) WriteCSV(output io.Writer) error {
	writer := newCSVWriter(output, slices.Concat([]string{"depot", "start_utc", "start_local", "charger_watts", "base_load_watts", "total_watts"}, energyCSVColumns))
	depot, location := escapeFormula(d.Depot), LoadLocation(d.TimeZone)
	for _, interval := range d.Intervals {
		utc, local := formatCSVTime(interval.Start, location)
		baseLoad := ""
		if interval.BaseLoadWatts != nil {
			baseLoad = formatInteger(*interval.BaseLoadWatts)
		}
		_ = writer.Write(interval.appendCSVCells(depot, utc, local, formatInteger(interval.ChargerWatts), baseLoad, formatInteger(interval.TotalWatts)))
	}
	writer.Flush()
	return writer.Error()
}

// SessionCSVWriter writes sessions as CSV, like CapHistory.WriteCSV.
type SessionCSVWriter struct {
	writer *csv.Writer
}

// NewSessionCSVWriter returns a writer whose first call of WriteSessions also writes the header.
func NewSessionCSVWriter(output io.Writer) SessionCSVWriter {
	columns := []string{"id", "depot", "charger", "connector", "vehicle", "state", "start_utc", "end_utc", "start_local", "end_local"}
	return SessionCSVWriter{newCSVWriter(output, slices.Concat(columns, energyCSVColumns))}
}

// WriteSessions writes one row for each session.
func (w SessionCSVWriter) WriteSessions(sessions []ChargingSession) error {
	for _, session := range sessions {
		location := LoadLocation(session.TimeZone)
		startUTC, startLocal := formatCSVTime(session.Start, location)
		endUTC, endLocal := formatCSVTime(session.End, location)
		_ = w.writer.Write(session.appendCSVCells(
			escapeFormula(session.ID), escapeFormula(session.Depot), escapeFormula(session.Charger), formatInteger(int64(session.Connector)),
			escapeFormula(session.Vehicle), string(session.State), startUTC, endUTC, startLocal, endLocal))
	}
	w.writer.Flush()
	return w.writer.Error()
}
