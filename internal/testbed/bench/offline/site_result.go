package offline

import (
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
)

// maxArrivalDelay is how soon a vehicle gets current offline, beside its neighbours' settle time.
const maxArrivalDelay = time.Second

// SiteResult has a row for each configuration.
type SiteResult struct {
	Fault string    `json:"fault"`
	Rows  []SiteRow `json:"rows"`
	// Violations are the verifier's, among which is an exposure above an offline limit.
	ViolationCount int                `json:"violation_count"`
	Violations     []verify.Violation `json:"violations"`
}

// SiteRow has the worst of the depots of one configuration.
type SiteRow struct {
	Configuration
	// UtilizationPercent is the vehicles' mean current from 10 s into the outage, of what their demands, the ratings and the offline limit allow.
	UtilizationPercent float64 `json:"utilization_percent"`
	// HasRoom is false if the offline limit is too low for every vehicle's minimum, so that they must take turns.
	HasRoom bool `json:"has_room"`
	// ArrivalCount vehicles arrived during the outage, and the slowest waited MaxArrivalMs for current.
	ArrivalCount int     `json:"arrival_count"`
	MaxArrivalMs float64 `json:"max_arrival_ms"`
	// StopCount counts the charging vehicles whose limit fell to 0 A, from the outage's start until after the last flap.
	StopCount int `json:"stop_count"`
}

// chargerTrack is the latest state of a charger.
type chargerTrack struct {
	depot *depotFigures
	time  time.Time
	state *historypb.ChargerState
	// arrivalTime is that of the latest vehicle that arrived during the outage, and isWaiting is set while it has no current.
	arrivalTime time.Time
	isWaiting   bool
}

type depotFigures struct {
	SiteRow
	// minAmps is the sum of the vehicles' minimums at the start of the outage.
	minAmps    int32
	ampSeconds float64
}

func getDraw(state *historypb.ChargerState) int32 {
	return min(state.GetActiveAmps(), state.GetDemandMaxAmps())
}

// advance adds the time from the track's latest state until now.
func (r *siteRun) advance(track *chargerTrack, now time.Time) {
	if !track.time.After(r.outageStart) && now.After(r.outageStart) {
		track.depot.minAmps += min(track.state.GetDemandMaxAmps(), topology.DefaultMinAmps)
	}
	start := max(track.time.UnixNano(), r.outageStart.Add(siteOfflineDelay).UnixNano())
	duration := time.Duration(min(now.UnixNano(), r.outageEnd.UnixNano()) - start)
	track.depot.ampSeconds += float64(getDraw(track.state)) * max(duration.Seconds(), 0)
	if track.isWaiting {
		track.depot.MaxArrivalMs = max(track.depot.MaxArrivalMs, float64(now.Sub(track.arrivalTime).Microseconds())/1000)
	}
	track.time = now
}

func (r *siteRun) observeState(track *chargerTrack, state *historypb.ChargerState, now time.Time) {
	r.advance(track, now)
	if now.After(r.outageStart) && track.state.GetDemandMaxAmps() == 0 && state.DemandMaxAmps > 0 {
		track.depot.ArrivalCount, track.arrivalTime, track.isWaiting = track.depot.ArrivalCount+1, now, true
	}
	if now.After(r.outageStart) && getDraw(track.state) > 0 && state.DemandMaxAmps > 0 && state.ActiveAmps == 0 {
		// An OCPP charger may apply the withdrawal of its previous vehicle's current this late, which prolongs the wait.
		if track.isWaiting = track.depot.Protocol == topology.ProtocolOCPP && now.Sub(track.arrivalTime) < ocppSettleTime; !track.isWaiting {
			track.depot.StopCount++
		}
	}
	track.state, track.isWaiting = state, track.isWaiting && getDraw(state) == 0
}

func (r *siteRun) buildSiteResult(historyDirectory string, report *verify.Report) (*SiteResult, error) {
	figures, tracks := make([]depotFigures, len(r.depots)), map[string]*chargerTrack{}
	for index, d := range r.depots {
		figures[index].Configuration = d.Configuration
		for id := range d.demands {
			tracks[id] = &chargerTrack{depot: &figures[index], time: r.outageStart}
		}
	}
	err := history.ReadChargerStates(historyDirectory, func(event *historypb.Event) {
		r.observeState(tracks[event.ChargerId], event.ChargerState, time.Unix(0, event.UnixNanos))
	})
	for _, track := range tracks {
		r.advance(track, time.Now())
	}
	result := &SiteResult{Fault: r.Fault, ViolationCount: report.ViolationCount, Violations: report.Violations}
	for index, d := range r.depots {
		if len(result.Rows) == 0 || result.Rows[len(result.Rows)-1].Configuration != d.Configuration {
			result.Rows = append(result.Rows, SiteRow{Configuration: d.Configuration, UtilizationPercent: 100, HasRoom: true})
		}
		row, own := &result.Rows[len(result.Rows)-1], &figures[index]
		d.addUsableTime(r.outageEnd)
		row.UtilizationPercent = min(row.UtilizationPercent, 100*own.ampSeconds/d.usableAmpSeconds)
		row.HasRoom = row.HasRoom && own.minAmps <= d.offlineAmps
		row.ArrivalCount, row.MaxArrivalMs, row.StopCount = row.ArrivalCount+own.ArrivalCount, max(row.MaxArrivalMs, own.MaxArrivalMs), row.StopCount+own.StopCount
	}
	return result, err
}

// CheckValidity returns an error for each target that a row misses, and after a violation.
func (r *SiteResult) CheckValidity() (err error) {
	if r.ViolationCount > 0 {
		err = fmt.Errorf("violation_count is %d, expected 0: %+v", r.ViolationCount, r.Violations)
	}
	for _, row := range r.Rows {
		maxDelay := maxArrivalDelay
		if row.Protocol == topology.ProtocolOCPP {
			maxDelay += ocppSettleTime
		}
		if row.UtilizationPercent < minKeptPercent || row.HasRoom && (row.MaxArrivalMs > float64(maxDelay.Milliseconds()) || row.StopCount > 0) {
			err = errors.Join(err, fmt.Errorf("depots have %+v, expected a utilization of %d%%, arrivals within %v and no stop", row, minKeptPercent, maxDelay))
		}
	}
	return err
}

// Format returns a table.
func (r *SiteResult) Format() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "OFFLINE LIMIT\tPROTOCOL\tOCCUPANCY\tROOM FOR ALL\tUTILIZATION\tARRIVALS\tLONGEST WAIT\tSTOPS")
	for _, row := range r.Rows {
		fmt.Fprintf(table, "%d%%\t%s\t%d%%\t%t\t%.1f%%\t%d\t%.0f ms\t%d\n",
			row.OfflinePercent, row.Protocol, row.OccupancyPercent, row.HasRoom, row.UtilizationPercent, row.ArrivalCount, row.MaxArrivalMs, row.StopCount)
	}
	_ = table.Flush() // A strings.Builder returns no error.
	return text.String() + fmt.Sprintf("%d violations\n", r.ViolationCount)
}
