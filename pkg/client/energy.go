package client

import (
	"context"
	"io"
	"net/url"
	"time"
)

// MaxSessionPageCount is the most sessions on one page.
const MaxSessionPageCount = 10_000

// Energy is that of a session or an interval, as the chargers have metered it.
type Energy struct {
	EnergyWh    int64    `json:"energy_wh" doc:"The energy that the chargers have reported"`
	EstimatedWh int64    `json:"estimated_wh,omitempty" doc:"The part whose time is interpolated between readings that are over 16 minutes apart"`
	Cost        *float64 `json:"cost,omitempty" doc:"At the prices of the time at which the energy was drawn. It is absent without a tariff"`
	Currency    string   `json:"currency,omitempty" doc:"The currency of cost"`
	UnpricedWh  int64    `json:"unpriced_wh,omitempty" doc:"The part that cost omits, because the tariff had no price for its time"`
	HasGap      bool     `json:"has_gap,omitempty" doc:"A charger was cut off, and may not have reported all of that time. An interval may lack energy. Sessions next to this one may be missing, or be merged with it"`
}

// EnergyInterval is a quarter of an hour of a depot.
type EnergyInterval struct {
	Start time.Time `json:"start" doc:"The start of the 15 minutes"`
	Energy
	ChargerWatts  int64  `json:"charger_watts" doc:"The chargers' mean power"`
	BaseLoadWatts *int64 `json:"base_load_watts,omitempty" doc:"The mean of the other load, if a meter on the root circuit has reported it"`
	TotalWatts    int64  `json:"total_watts" doc:"The sum of charger_watts and base_load_watts"`
}

// Cost is an amount of money.
type Cost struct {
	Amount   float64 `json:"amount" doc:"Rounded to four decimal places"`
	Currency string  `json:"currency" doc:"As in the tariff"`
}

// EnergySummary describes a list of intervals.
type EnergySummary struct {
	EnergyWh    int64     `json:"energy_wh" doc:"The chargers' energy"`
	EstimatedWh int64     `json:"estimated_wh" doc:"The part whose time is interpolated"`
	Costs       []Cost    `json:"costs" doc:"The cost of the chargers' energy in each currency that has applied"`
	UnpricedWh  int64     `json:"unpriced_wh" doc:"The part that costs omits"`
	HasGap      bool      `json:"has_gap,omitempty" doc:"An interval may lack energy"`
	PeakWatts   int64     `json:"peak_watts" doc:"The highest total_watts of an interval"`
	PeakStart   time.Time `json:"peak_start,omitzero" doc:"The start of the first interval with peak_watts"`
}

// DepotEnergy is a depot's energy in a period.
type DepotEnergy struct {
	Depot        string           `json:"depot" doc:"The depot's id"`
	TimeZone     string           `json:"time_zone" doc:"The depot's latest time zone"`
	From         time.Time        `json:"from" doc:"The start of the period"`
	Until        time.Time        `json:"until" doc:"The end of the period"`
	RetainedFrom time.Time        `json:"retained_from,omitzero" doc:"Set if the period starts before this time, up to which the intervals have been deleted"`
	Summary      EnergySummary    `json:"summary" doc:"Of all intervals"`
	Intervals    []EnergyInterval `json:"intervals" doc:"Those that start in the period, oldest first. One without any report is absent, and the latest are still growing"`
}

// RecordedPeriod has whole quarters of an hour.
type RecordedPeriod struct {
	From  time.Time `json:"from" doc:"The start of its first quarter of an hour"`
	Until time.Time `json:"until" doc:"The end of its last"`
}

// RecordedDepot is a present or removed depot.
type RecordedDepot struct {
	ID      string           `json:"id" doc:"The depot's id"`
	Periods []RecordedPeriod `json:"periods" doc:"The times at which it had the labels, oldest first. Its first labels also apply before its creation"`
}

// RecordedDepotList has the depots of a period.
type RecordedDepotList struct {
	Depots []RecordedDepot `json:"depots" doc:"In id order"`
}

// SessionState says whether a ChargingSession's energy is final.
type SessionState string

// The values of SessionState.
const (
	// SessionRunning means that no end has been reported.
	SessionRunning SessionState = "running"
	// SessionFinished means that the charger has reported the end.
	SessionFinished SessionState = "finished"
	// SessionIncomplete means that the next session began without that report. The end and the energy are those of the last reading.
	SessionIncomplete SessionState = "incomplete"
)

// ChargingSession is one stay of a vehicle at a connector.
type ChargingSession struct {
	ID        string       `json:"id" doc:"Unique and stable"`
	Depot     string       `json:"depot" doc:"The charger's depot at the start"`
	TimeZone  string       `json:"time_zone" doc:"That depot's time zone"`
	Charger   string       `json:"charger" doc:"The charger's id"`
	Connector uint32       `json:"connector" doc:"From 1"`
	Vehicle   string       `json:"vehicle,omitempty" doc:"The vehicle's id, if the registry knew it"`
	State     SessionState `json:"state" enum:"running,finished,incomplete" doc:"An incomplete session has ended without a final reading, so it may have had more energy"`
	Start     time.Time    `json:"start" doc:"When the session began"`
	End       time.Time    `json:"end,omitzero" doc:"Absent while it is running"`
	Energy
}

// SessionList is a page of sessions.
type SessionList struct {
	Sessions     []ChargingSession `json:"sessions" doc:"By the UTC day of their start, then by depot, then by start"`
	From         time.Time         `json:"from" doc:"The start of the period. Pass it and until with next_after"`
	Until        time.Time         `json:"until" doc:"The end of the period"`
	RetainedFrom time.Time         `json:"retained_from,omitzero" doc:"Set if the period starts before this time, up to which the sessions have been deleted"`
	NextAfter    string            `json:"next_after,omitempty" doc:"The after of the next page. It is absent on the last, and may follow a short or empty page"`
}

// Period selects what starts from From and before Until. Until defaults to now, and From to 24 hours before it.
type Period struct {
	From, Until time.Time
}

func (p Period) addTo(query url.Values) url.Values {
	for name, instant := range map[string]time.Time{"from": p.From, "until": p.Until} {
		if !instant.IsZero() {
			query.Set(name, instant.Format(time.RFC3339Nano))
		}
	}
	return query
}

// SessionFilter selects sessions. A zero field selects all.
type SessionFilter struct {
	Period
	Depot, Charger, Vehicle string
	// EndedOnly omits running sessions.
	EndedOnly bool
	// After and Limit select a page. An export ignores them.
	After string
	Limit uint32
}

func (f *SessionFilter) buildQuery() url.Values {
	query := f.addTo(newQuery(map[string]string{"depot": f.Depot, "charger": f.Charger, "vehicle": f.Vehicle}, nil))
	if f.EndedOnly {
		query.Set("ended", "true")
	}
	return query
}

// GetEnergy returns a depot's quarters of an hour, also after its removal.
func (c *Client) GetEnergy(ctx context.Context, depotID string, period Period) (*DepotEnergy, error) {
	return fetchJSON[DepotEnergy](ctx, c, newGetRequest(getDepotPath(depotID)+"/energy", period.addTo(url.Values{})))
}

// ListRecordedDepots returns the depots that had all labels in a part of period, also if they have been removed.
func (c *Client) ListRecordedDepots(ctx context.Context, labels map[string]string, period Period) (*RecordedDepotList, error) {
	query := period.addTo(url.Values{})
	for key, value := range labels {
		query.Add("label", key+"="+value)
	}
	return fetchJSON[RecordedDepotList](ctx, c, newGetRequest("/v1/energy/depots", query))
}

// DownloadEnergyCSV writes the intervals of GetEnergy as CSV. After an error the output is incomplete.
func (c *Client) DownloadEnergyCSV(ctx context.Context, depotID string, period Period, output io.Writer) error {
	return c.downloadFile(ctx, newGetRequest(getDepotPath(depotID)+"/energy.csv", period.addTo(url.Values{})), output, copyCSV)
}

// ListSessions returns one page.
func (c *Client) ListSessions(ctx context.Context, filter SessionFilter) (*SessionList, error) {
	query := filter.buildQuery()
	for name, values := range newQuery(map[string]string{"after": filter.After}, map[string]uint64{"limit": uint64(filter.Limit)}) {
		query[name] = values
	}
	return fetchJSON[SessionList](ctx, c, newGetRequest("/v1/sessions", query))
}

// DownloadSessionsCSV writes all selected sessions as CSV. After an error the output is incomplete.
func (c *Client) DownloadSessionsCSV(ctx context.Context, filter SessionFilter, output io.Writer) error {
	return c.downloadFile(ctx, newGetRequest("/v1/sessions.csv", filter.buildQuery()), output, copyCSV)
}
