package client

import (
	"context"
	"io"
	"time"
)

// HistoryFilter selects the history of a rule, of a depot, or of a rule in a depot.
type HistoryFilter struct {
	Rule  string
	Depot string
	// A zero Until is now, and a zero From is 90 days before Until.
	From, Until time.Time

	// The remaining fields select from the intervals, and do not affect the summary.
	// State is empty for all states, and Order for OrderOldest.
	State CapState
	Order HistoryOrder
	// Offset is the number of intervals to skip. Limit is at most 1,000, or 0 for all.
	Offset, Limit uint32
}

// HistoryOrder says which interval comes first.
type HistoryOrder string

// The orders of a history. The first two are by start.
const (
	OrderOldest  HistoryOrder = "oldest"
	OrderLatest  HistoryOrder = "latest"
	OrderLongest HistoryOrder = "longest"
)

// CapHistory says when safety and utility rules were active, and whether they held.
type CapHistory struct {
	From    time.Time  `json:"from"`
	Until   time.Time  `json:"until"`
	Summary CapSummary `json:"summary"`
	// IntervalCount is the number of intervals with the filter's State, on all pages.
	IntervalCount int `json:"interval_count"`
	// Intervals is in the filter's Order. Those of one rule in one depot do not overlap.
	Intervals []CapInterval `json:"intervals"`
}

// CapSummary covers the whole period. It counts adjacent exceeded intervals of a rule
// in a depot as one excess, and the excess of a total once for all its depots.
type CapSummary struct {
	// Text says the same in a few sentences.
	Text      []string `json:"text"`
	RuleCount int      `json:"rule_count"`
	// Active covers all intervals of rules, and States those of each state that occurs.
	Active CapExtent              `json:"active"`
	States map[CapState]CapExtent `json:"states"`
	// Unrecorded covers the gaps without a rule, from which records are missing.
	Unrecorded CapExtent `json:"unrecorded"`
	// LastingExcesses took a second or more, and BriefExcesses less.
	LastingExcesses CapExtent `json:"lasting_excesses"`
	BriefExcesses   CapExtent `json:"brief_excesses"`
	// LongestExcesses has up to 10 of LastingExcesses, each with its highest amount.
	LongestExcesses []CapInterval `json:"longest_excesses"`
}

// CapExtent is the size of a set of intervals or excesses.
type CapExtent struct {
	Count      int `json:"count"`
	DepotCount int `json:"depot_count"`
	// Seconds is the time that at least one of them covers.
	Seconds float64 `json:"seconds"`
}

// CapState is what is known of a rule in an interval.
type CapState string

// The states of an interval.
const (
	// CapEnforced means that the chargers could not draw more than the cap.
	CapEnforced CapState = "enforced"
	// CapExceeded means that their limits allowed more. It is not a meter reading.
	CapExceeded CapState = "exceeded"
	// CapBrieflyExceeded is CapEnforced except for the excesses in BriefExcesses.
	CapBrieflyExceeded CapState = "briefly_exceeded"
	// CapGap means that nothing is known.
	CapGap CapState = "gap"
)

// CapInterval is a time in which a rule was active in a depot, in one state. A gap
// without Rule and Depot is a time from which records are missing.
type CapInterval struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// Ongoing is set if the state had not ended when the history was read.
	Ongoing bool `json:"ongoing,omitempty"`
	// Clipped is set if the state lasted beyond End, which is then the history's Until.
	Clipped bool     `json:"clipped,omitempty"`
	State   CapState `json:"state" enum:"enforced,exceeded,briefly_exceeded,gap"`

	Rule     string `json:"rule,omitempty"`
	Version  uint64 `json:"version,omitempty"`
	Tier     Tier   `json:"tier,omitempty"`
	Depot    string `json:"depot,omitempty"`
	TimeZone string `json:"time_zone,omitempty"`
	// Definition is the rule as it was saved. With Merged it has no effects.
	Definition *Rule           `json:"definition,omitempty"`
	Merged     *MergedVersions `json:"merged,omitempty"`
	// Cap describes the rule's caps, for example "100 A".
	Cap string `json:"cap,omitempty"`

	Excess        *CapExcess     `json:"excess,omitempty"`
	BriefExcesses *BriefExcesses `json:"brief_excesses,omitempty"`
	GapCause      string         `json:"gap_cause,omitempty" enum:"no_owner,no_store_majority,unconfirmed_limits,unreported,displaced,restored,not_recorded"`
	// Detail explains any state but CapEnforced in a sentence.
	Detail string `json:"detail,omitempty"`
}

// MergedVersions stands for the versions of a rule that changed too often for a record of each.
type MergedVersions struct {
	FirstVersion uint64 `json:"first_version"`
	Count        uint64 `json:"count"`
	// These are the range of max_amps, if every version had it.
	LowestAmps  *int32 `json:"lowest_amps,omitempty"`
	HighestAmps *int32 `json:"highest_amps,omitempty"`
}

// CapExcess is the highest excess of an interval.
type CapExcess struct {
	// Circuit is empty if CapAmps is the cap of each charger. Amps is then the sum of their excesses.
	Circuit string `json:"circuit,omitempty"`
	CapAmps int32  `json:"cap_amps"`
	Amps    int32  `json:"amps"`
	// BaseLoadAmps is the part of CapAmps + Amps that is not chargers. The source is as in BaseLoad.
	BaseLoadAmps   int32  `json:"base_load_amps,omitempty"`
	BaseLoadSource string `json:"base_load_source,omitempty"`
	// UnconfirmedAmps is the part of Amps that is only an upper bound, which chargers have not confirmed.
	UnconfirmedAmps int32 `json:"unconfirmed_amps,omitempty"`
	// These two are set as well if the cap that was exceeded is the rule's max_watts.
	CapWatts int64 `json:"cap_watts,omitempty"`
	Watts    int64 `json:"watts,omitempty"`
	// Total is set instead of all those if the sum over the rule's depots was too high.
	// Every depot of the rule then has the interval, with its own chargers.
	Total *TotalExcess `json:"total,omitempty"`
	// Chargers has those that were furthest above their shares. It is empty for an
	// excess of less than half a second.
	Chargers            []ExcessCharger `json:"chargers,omitempty"`
	OmittedChargerCount int             `json:"omitted_charger_count,omitempty"`
}

// GetSize returns the cap and the amount above it, in the unit of the cap: "A" or "W".
func (e *CapExcess) GetSize() (capValue, amount int64, unit string) {
	switch {
	case e.Total != nil:
		return e.Total.Cap, e.Total.Excess, e.Total.Unit
	case e.Watts != 0:
		return e.CapWatts, e.Watts, "W"
	}
	return int64(e.CapAmps), int64(e.Amps), "A"
}

// TotalExcess is the excess of total_max_amps or total_max_watts.
type TotalExcess struct {
	Unit string `json:"unit" enum:"A,W"`
	Cap  int64  `json:"cap"`
	// Excess is 0 for a token that may not see all of the total's depots.
	Excess int64 `json:"excess"`
	// Depots has those that were furthest above their budgets.
	Depots []ExcessDepot `json:"depots"`
}

// ExcessDepot is a depot that kept a total from being enforced.
type ExcessDepot struct {
	Depot      string `json:"depot"`
	HeldAmps   int32  `json:"held_amps"`
	BudgetAmps int32  `json:"budget_amps"`
	// BaseLoadAmps is the most of HeldAmps that may be base load.
	BaseLoadAmps int32 `json:"base_load_amps,omitempty"`
}

// ExcessCharger is a charger that kept a cap from being enforced.
type ExcessCharger struct {
	Charger      string `json:"charger"`
	ExposureAmps int32  `json:"exposure_amps"`
	ExcessAmps   int32  `json:"excess_amps"`
	Unreachable  bool   `json:"unreachable"`
	// Reason is empty in intervals that an earlier release recorded.
	Reason BlockerReason `json:"reason,omitempty" enum:"unreachable,uncontrolled,settling,unacknowledged"`
}

// BriefExcesses sums up the excesses of less than a second of a rule that changed
// often, over all its depots and the whole time of the interval's versions.
type BriefExcesses struct {
	Count   uint64  `json:"count"`
	TotalMs float64 `json:"total_ms"`
	// HighestWatts is the highest excess of total_max_watts, and HighestAmps that of any other cap.
	HighestAmps  int32 `json:"highest_amps"`
	HighestWatts int64 `json:"highest_watts,omitempty"`
}

// GetCapHistory also finds rules and depots that have been deleted.
func (c *Client) GetCapHistory(ctx context.Context, filter HistoryFilter) (*CapHistory, error) {
	return fetchJSON[CapHistory](ctx, c, newHistoryRequest(filter, "/history"))
}

// DownloadCapHistoryCSV writes to output what CapHistory.WriteCSV would, without holding
// the history in memory. After an error the output is incomplete.
func (c *Client) DownloadCapHistoryCSV(ctx context.Context, filter HistoryFilter, output io.Writer) error {
	return c.downloadFile(ctx, newHistoryRequest(filter, "/history.csv"), output, copyCSV)
}

func newHistoryRequest(filter HistoryFilter, pathSuffix string) request {
	path, texts := getDepotPath(filter.Depot), map[string]string{"state": string(filter.State), "order": string(filter.Order)}
	if filter.Rule != "" {
		path, texts["depot"] = getRulePath(filter.Rule), filter.Depot
	}
	query := newQuery(texts, map[string]uint64{"offset": uint64(filter.Offset), "limit": uint64(filter.Limit)})
	return newGetRequest(path+pathSuffix, Period{filter.From, filter.Until}.addTo(query))
}

// ShortfallFilter selects a night's vehicles. A zero field has its default.
type ShortfallFilter struct {
	Depot string
	// Night is the local date on which the night began, such as "2027-01-07". The
	// default is the latest night that has begun in each depot.
	Night string
	// PausedOnly ranks by the time paused, and not by the time below demand in all.
	PausedOnly bool
	Limit      uint32
	// Offset is the number of vehicles to skip.
	Offset uint32
}

// ShortfallList has the vehicles that got less than their demand for longest.
type ShortfallList struct {
	Shortfalls []Shortfall `json:"shortfalls"`
	// OmittedCount is the number of further ones.
	OmittedCount int `json:"omitted_count"`
	// Nights has one element for each depot.
	Nights []DepotNight `json:"nights"`
}

// Shortfall is the sum over the vehicles that were plugged into a charger in one night.
type Shortfall struct {
	Charger       string `json:"charger"`
	Depot         string `json:"depot"`
	Night         string `json:"night"`
	PausedSeconds uint32 `json:"paused_seconds"`
	// LimitedSeconds is the time in which a vehicle charged below its demand.
	LimitedSeconds uint32 `json:"limited_seconds"`
}

// DepotNight says how much of a night is on record.
type DepotNight struct {
	Depot string    `json:"depot"`
	Night string    `json:"night"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// MissingSeconds is the part of the night so far for which there are no figures.
	MissingSeconds uint32 `json:"missing_seconds"`
	// IsTruncated means that the depot's record is full, so its shortest shortfalls may be missing.
	IsTruncated bool `json:"is_truncated,omitempty"`
}

// ListShortfalls returns the vehicles that were paused, or held below their demand, for longest.
func (c *Client) ListShortfalls(ctx context.Context, filter ShortfallFilter) (*ShortfallList, error) {
	query := newQuery(map[string]string{"depot": filter.Depot, "night": filter.Night}, map[string]uint64{"offset": uint64(filter.Offset), "limit": uint64(filter.Limit)})
	if filter.PausedOnly {
		query.Set("paused", "true")
	}
	return fetchJSON[ShortfallList](ctx, c, newGetRequest("/v1/shortfalls", query))
}
