package offline

import (
	"fmt"
	"strings"
	"text/tabwriter"
)

// minKeptPercent is what a depot with an offline limit must keep of its current or of that limit, whichever is less.
const minKeptPercent = 95

// Result has a row for each configuration.
type Result struct {
	Fault string `json:"fault"`
	Rows  []Row  `json:"rows"`
}

// Row sums the depots of one configuration.
type Row struct {
	Configuration
	PreviousAmps int32 `json:"previous_amps"`
	// KeptAmps adds up each depot's lowest current during the outage.
	KeptAmps int32 `json:"kept_amps"`
	// LowestKeptPercent is that of the worst depot, of its previous current or its offline limit, whichever is less.
	LowestKeptPercent float64 `json:"lowest_kept_percent"`
	// ExceedsOfflineLimit is set if the vehicles of a depot never came down to its offline limit.
	ExceedsOfflineLimit bool `json:"exceeds_offline_limit"`
	// ReadyCount of the IdleCount idle chargers would have charged a vehicle that arrived at the end of the outage.
	ReadyCount      int     `json:"ready_count"`
	IdleCount       int     `json:"idle_count"`
	RecoverySeconds float64 `json:"recovery_seconds"`
}

func (r *run) buildResult() *Result {
	result := &Result{Fault: r.Fault}
	for _, d := range r.depots {
		if len(result.Rows) == 0 || result.Rows[len(result.Rows)-1].Configuration != d.Configuration {
			result.Rows = append(result.Rows, Row{Configuration: d.Configuration, LowestKeptPercent: 100})
		}
		row := &result.Rows[len(result.Rows)-1]
		row.PreviousAmps, row.KeptAmps, row.ReadyCount = row.PreviousAmps+d.previousAmps, row.KeptAmps+d.keptAmps, row.ReadyCount+d.readyCount
		row.LowestKeptPercent = min(row.LowestKeptPercent, 100*float64(d.keptAmps)/float64(max(min(d.previousAmps, d.offlineAmps), 1)))
		row.ExceedsOfflineLimit = row.ExceedsOfflineLimit || d.keptAmps > d.offlineAmps
		row.RecoverySeconds = max(row.RecoverySeconds, d.recoveryTime.Seconds())
		for _, amps := range d.demands {
			if amps == 0 {
				row.IdleCount++
			}
		}
	}
	return result
}

// CheckValidity returns an error if a depot with an offline limit has kept too little or too much.
func (r *Result) CheckValidity() error {
	for _, row := range r.Rows {
		if row.OfflinePercent > 0 && (row.LowestKeptPercent < minKeptPercent || row.ExceedsOfflineLimit) {
			return fmt.Errorf("a depot with %+v has kept %.1f%%, expected %d%% and at most its offline limit", row.Configuration, row.LowestKeptPercent, minKeptPercent)
		}
	}
	return nil
}

// Format returns a table.
func (r *Result) Format() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "OFFLINE LIMIT\tPROTOCOL\tOCCUPANCY\tBEFORE\tKEPT\tWORST DEPOT\tREADY FOR ARRIVALS\tRECOVERY")
	for _, row := range r.Rows {
		limit := "none"
		if row.OfflinePercent > 0 {
			limit = fmt.Sprintf("%d%%", row.OfflinePercent)
		}
		fmt.Fprintf(table, "%s\t%s\t%d%%\t%d A\t%d A\t%.1f%%\t%d of %d\t%.0f s\n", limit, row.Protocol, row.OccupancyPercent,
			row.PreviousAmps, row.KeptAmps, row.LowestKeptPercent, row.ReadyCount, row.IdleCount, row.RecoverySeconds)
	}
	_ = table.Flush() // A strings.Builder returns no error.
	return text.String()
}
