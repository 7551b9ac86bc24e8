package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// Condition is a depot's most severe problem.
type Condition string

// The conditions, the most severe first.
const (
	// ConditionNoOwner means that no controller answered for the depot.
	ConditionNoOwner Condition = "no_owner"
	// ConditionOffline means that the store does not hear from the depot's site node, which may go on within DepotHeader.Outage.
	ConditionOffline Condition = "offline"
	// ConditionStopped means that a failed assertion has stopped the grants. The figures are from that time.
	ConditionStopped Condition = "stopped"
	// ConditionUnconfirmed means that the owner has lost the store and cannot renew leases.
	ConditionUnconfirmed Condition = "unconfirmed"
	// ConditionOverCap means that a lowered cap is not yet enforced.
	ConditionOverCap Condition = "over_cap"
	// ConditionRestored means that no limit rises until a restore is confirmed.
	ConditionRestored Condition = "restored"
	// ConditionUnresponsive means that chargers are disconnected or silent.
	ConditionUnresponsive Condition = "unresponsive"
	// ConditionFaulty means that chargers have a Fault.
	ConditionFaulty Condition = "faulty"
	// ConditionShort means that vehicles are forecast to leave without their energy.
	ConditionShort Condition = "short"
	// ConditionDraining means that removed or moved chargers still hold current.
	ConditionDraining Condition = "draining"
	// ConditionPaused means that plugged vehicles get no current.
	ConditionPaused Condition = "paused"
	ConditionOK     Condition = "ok"
)

// DepotList has the depots that the token may see, the most severe condition first.
type DepotList struct {
	Depots []DepotSummary `json:"depots"`
}

// MarshalJSON omits the figures that are unknown, so that no reader takes them for 0.
func (l DepotList) MarshalJSON() ([]byte, error) {
	depots := make([]any, len(l.Depots))
	for index := range l.Depots {
		depot := &l.Depots[index]
		depots[index] = depot
		if !depot.HasFigures() {
			depots[index] = &depot.DepotHeader
		}
	}
	return json.Marshal(map[string]any{"depots": depots})
}

// DepotSummary is the live state of a depot.
type DepotSummary struct {
	DepotHeader
	DepotFigures
}

// HasFigures reports whether DepotFigures is known. Check it before reading a figure.
func (s *DepotSummary) HasFigures() bool {
	return s.Condition != ConditionNoOwner && s.Condition != ConditionOffline
}

// DepotHeader is what is known of a depot even if no controller answers for it.
type DepotHeader struct {
	ID        string            `json:"id"`
	Labels    map[string]string `json:"labels,omitempty"`
	Condition Condition         `json:"condition" enum:"no_owner,offline,stopped,unconfirmed,over_cap,restored,unresponsive,faulty,short,draining,paused,ok"`
	// Owner is the name of the controller or the site node.
	Owner  string      `json:"owner,omitempty"`
	Epoch  uint64      `json:"epoch"`
	Outage *SiteOutage `json:"outage,omitempty" doc:"Present with the condition offline"`
}

// DepotFigures is what a depot's owner reports. With ConditionNoOwner and ConditionOffline the
// document has none of these fields.
type DepotFigures struct {
	// RuleVersion is the version that the depot's grants carry.
	RuleVersion uint64 `json:"rule_version" required:"false"`
	// The currents are those of the root circuit, on its most loaded phase.
	RatingAmps        int32 `json:"rating_amps" required:"false"`
	CapAmps           int32 `json:"cap_amps" required:"false"`
	ExposureAmps      int32 `json:"exposure_amps" required:"false"`
	ChargerCount      int32 `json:"charger_count" required:"false"`
	ConnectedCount    int32 `json:"connected_count" required:"false"`
	UnresponsiveCount int32 `json:"unresponsive_count" required:"false"`
	// PluggedCount counts vehicles, also full ones. A charger that reports no connectors has one while it has a demand.
	PluggedCount int32 `json:"plugged_count" required:"false"`
	// ChargingCount counts the vehicles that charge at connected chargers.
	ChargingCount int32 `json:"charging_count" required:"false"`
	// PausedCount counts the vehicles that need current at chargers with a target of 0 A.
	PausedCount int32 `json:"paused_count" required:"false"`
	// WaitingCount counts chargers whose increase is pending.
	WaitingCount  int32 `json:"waiting_count" required:"false"`
	DrainingCount int32 `json:"draining_count" required:"false"`
	PlannedCount  int32 `json:"planned_count,omitempty" doc:"Planned chargers that have not connected yet. No other count includes them"`
	// NoFallbackCount counts chargers that would not charge without the uplink.
	NoFallbackCount int32 `json:"no_fallback_count" required:"false"`
	// OverCapCount counts circuits and chargers whose exposure exceeds their cap.
	OverCapCount int32 `json:"over_cap_count" required:"false"`
	// UncontrolledCount counts OCPP chargers that count at their hardware maximum.
	UncontrolledCount int32 `json:"uncontrolled_count" required:"false"`
	// FaultyCount counts chargers that have a Fault.
	FaultyCount       int32 `json:"faulty_count" required:"false"`
	ShortVehicleCount int32 `json:"short_vehicle_count,omitempty" doc:"The vehicles that are forecast to leave without their energy"`
	// StaleHighReadingCount counts circuits whose stale reading is above max_base_load_amps, and so still counts.
	StaleHighReadingCount int32 `json:"stale_high_reading_count" required:"false"`
	// ConfirmationAgeMS is the time since the store last confirmed the owner.
	ConfirmationAgeMS int64          `json:"confirmation_age_ms" required:"false"`
	Offline           *OfflineStatus `json:"offline,omitempty" doc:"What the root circuit draws offline. Only a depot with an offline limit has it"`
}

// DepotStatus is everything that a depot's owner knows of it.
type DepotStatus struct {
	DepotSummary
	Circuits    []CircuitStatus `json:"circuits"`
	Chargers    []ChargerStatus `json:"chargers"`
	ActiveRules []RuleEntry     `json:"active_rules"`
	// OmittedRuleCount counts the active rules that GetMinimalDepotStatus has left out.
	OmittedRuleCount int `json:"omitted_rule_count,omitempty"`
	// Samples has the root circuit once a second, oldest first.
	Samples []ExposureSample `json:"samples"`
}

// ExposureSample is a past state of the root circuit.
type ExposureSample struct {
	AgeMS        int64 `json:"age_ms"`
	CapAmps      int32 `json:"cap_amps"`
	ExposureAmps int32 `json:"exposure_amps"`
}

// CircuitStatus is the live state of a circuit, on its most loaded phase.
type CircuitStatus struct {
	ID         string `json:"id"`
	Parent     string `json:"parent,omitempty"`
	RatingAmps int32  `json:"rating_amps"`
	CapAmps    int32  `json:"cap_amps"`
	// CapRule is the id of the rule that sets CapAmps, or empty for the rating and its overload bound.
	CapRule      string   `json:"cap_rule,omitempty"`
	CapScope     CapScope `json:"cap_scope,omitempty" enum:"each_depot,total"`
	ExposureAmps int32    `json:"exposure_amps"`
	RatingWatts  int64    `json:"rating_watts" doc:"rating_amps on three phases at the depot's voltage"`
	CapWatts     int64    `json:"cap_watts" doc:"cap_amps on three phases at the depot's voltage"`
	// BaseLoad, if the circuit has any, is already subtracted from CapAmps.
	BaseLoad *BaseLoad      `json:"base_load,omitempty"`
	Offline  *OfflineStatus `json:"offline,omitempty" doc:"What the circuit draws offline, if it has an offline limit or is the root above one"`
}

// ChargerStatus is the live state of a charger and the reason for it.
type ChargerStatus struct {
	ID         string `json:"id"`
	Depot      string `json:"depot"`
	Circuit    string `json:"circuit"`
	MaxAmps    int32  `json:"max_amps"`
	TargetAmps int32  `json:"target_amps"`
	// LimitAmps, FallbackAmps and RuleVersion are as the charger last reported
	// them, except that LimitAmps is the fallback once the lease has expired.
	LimitAmps    int32  `json:"limit_amps"`
	FallbackAmps int32  `json:"fallback_amps"`
	RuleVersion  uint64 `json:"rule_version"`
	// LimitIsUpperBound is set until the charger has answered its controller after a takeover or a restore.
	// LimitAmps and FallbackAmps are then stored ceilings, and those in force may be lower.
	LimitIsUpperBound bool `json:"limit_is_upper_bound,omitempty"`
	// ExposureAmps is the highest current that the charger may draw now or later
	// under the grants sent so far.
	ExposureAmps int32 `json:"exposure_amps"`
	Connected    bool  `json:"connected"`
	Responsive   bool  `json:"responsive"`
	// MeasuredAmps is the latest metered current, if the charger reports one.
	MeasuredAmps *int32 `json:"measured_amps,omitempty"`
	// Settling is set if the charger has accepted a cut, and counts above its target until its settle_seconds have passed.
	Settling bool `json:"settling,omitempty"`
	Planned  bool `json:"planned,omitempty" doc:"It is attested to have no power, and has not connected yet"`
	// Slow is set if the charger answers, but takes over a second to put a limit in force.
	Slow            bool       `json:"slow,omitempty"`
	Draining        bool       `json:"draining"`
	DemandMinAmps   int32      `json:"demand_min_amps"`
	DemandMaxAmps   int32      `json:"demand_max_amps"`
	SessionEnergyWh int64      `json:"session_energy_wh"`
	Priority        int32      `json:"priority"`
	Constraint      Constraint `json:"constraint"`
	// WorstCaseAmps is set if the target depends on a meter's reading. It is the target without one.
	WorstCaseAmps *int32 `json:"worst_case_amps,omitempty"`
	// RebootAmps is set if a reboot without the uplink would take the charger below FallbackAmps,
	// to the lowest step that it has for a scheduled cap.
	RebootAmps *int32 `json:"reboot_amps,omitempty"`
	// PendingIncrease is set while the exposure is below the target.
	PendingIncrease *PendingIncrease `json:"pending_increase,omitempty"`
	// Protocol is "native", or "ocpp" until a version such as "ocpp1.6" has been negotiated.
	Protocol string `json:"protocol"`
	// UncontrolledReason says why an OCPP charger counts at its hardware maximum, if it does.
	UncontrolledReason string `json:"uncontrolled_reason,omitempty"`
	// Fault says what the charger does wrong, such as "rejects profiles".
	Fault string `json:"fault,omitempty"`
	// Warning names a risk that has not affected a limit yet, such as "may drop billing messages".
	Warning    string             `json:"warning,omitempty"`
	Connectors []ConnectorStatus  `json:"connectors,omitempty" doc:"Absent for a charger that reports none"`
	DC         *StationWatts      `json:"dc,omitempty" doc:"Set for a charger with ocpp.output dc"`
	Vehicles   []VehicleReadiness `json:"vehicles,omitempty" doc:"The plan's forecast for the plugged vehicles, in a depot with departures"`
	// Explanation says the same in one sentence.
	Explanation string `json:"explanation"`
}

// Constraint is what keeps a charger's target from being higher.
type Constraint struct {
	Kind    string `json:"kind" enum:"vehicle,charger,charger_rule,circuit,scheduled_cap,incoming_cap,worst_case,overload,idle,unresponsive,uncontrolled,draining,min_pause,increase_interval,usage,plan"`
	Amps    int32  `json:"amps"`
	Circuit string `json:"circuit,omitempty"`
	// RemainingMS is the time until a "min_pause" or an "increase_interval" ends, or until a "scheduled_cap" starts.
	// That kind lowers the limit to Amps ahead of the target.
	RemainingMS int64 `json:"remaining_ms,omitempty"`
	// Rule is empty for a circuit that is limited by its rating.
	Rule     string   `json:"rule,omitempty"`
	CapScope CapScope `json:"cap_scope,omitempty" enum:"each_depot,total"`
	// BaseLoadAmps is the part of a circuit's Amps that other loads take. The source is as in BaseLoad.
	BaseLoadAmps    int32  `json:"base_load_amps,omitempty"`
	BaseLoadSource  string `json:"base_load_source,omitempty"`
	PriorityCharger string `json:"priority_charger,omitempty" doc:"For the kind circuit: the charging neighbour with the highest priority, if that is above this charger's"`
	// EqualRules has up to 8 further rules that leave the charger no more than Rule does.
	EqualRules []string   `json:"equal_rules,omitempty"`
	PlanReason string     `json:"plan_reason,omitempty" enum:"order,shed,price,peak,standby" doc:"Why the kind plan gives the vehicle less than its equal share: more urgent vehicles charge first, it is served last so that the others are charged, it is deferred for the price or the peak, or current is kept for arrivals during an outage"`
	StartTime  *time.Time `json:"start_time,omitempty" doc:"When a vehicle that the plan has paused is forecast to start; absent if not before its departure"`
}

// PendingIncrease is what a charger's increase waits for.
type PendingIncrease struct {
	WaitingFor string `json:"waiting_for" enum:"cuts,store,charger,admin"`
	// For "cuts": the circuit without headroom and the unacknowledged cuts on it.
	Circuit  string    `json:"circuit,omitempty"`
	Blockers []Blocker `json:"blockers,omitempty"`
	// MaxWaitMS is the time until the last lease of the blockers has expired.
	MaxWaitMS int64 `json:"max_wait_ms,omitempty"`
}

// Blocker is a charger whose exposure exceeds its share.
type Blocker struct {
	Charger      string `json:"charger"`
	ExposureAmps int32  `json:"exposure_amps"`
	ExcessAmps   int32  `json:"excess_amps"`
	// LeaseRemainingMS is the time after which it holds at most FallbackAmps.
	LeaseRemainingMS int64         `json:"lease_remaining_ms"`
	FallbackAmps     int32         `json:"fallback_amps"`
	Reason           BlockerReason `json:"reason" enum:"unreachable,uncontrolled,settling,unacknowledged"`
}

// BlockerReason says why a charger still counts above its share.
type BlockerReason string

// The values of a BlockerReason.
const (
	// BlockerUnreachable is disconnected or answers nothing.
	BlockerUnreachable BlockerReason = "unreachable"
	// BlockerUncontrolled is connected, but counts at its hardware maximum or refuses its limit.
	BlockerUncontrolled BlockerReason = "uncontrolled"
	// BlockerSettling has accepted its share, and only its settle_seconds remain.
	BlockerSettling BlockerReason = "settling"
	// BlockerUnacknowledged answers, but has not yet confirmed its share.
	BlockerUnacknowledged BlockerReason = "unacknowledged"
)

// RuleStatusList has the status of each requested rule that exists.
type RuleStatusList struct {
	Statuses []RuleStatus `json:"statuses"`
}

// ListRuleStatuses returns the status of up to 100 rules. If depotID is not
// empty, each status covers that depot only.
func (c *Client) ListRuleStatuses(ctx context.Context, ids []string, depotID string) (*RuleStatusList, error) {
	query := newQuery(map[string]string{"ids": strings.Join(ids, ","), "depot": depotID}, nil)
	return fetchJSON[RuleStatusList](ctx, c, newGetRequest("/v1/rules:status", query))
}

// FindDepots returns the summary of the depot that has the charger, or an empty list.
func (c *Client) FindDepots(ctx context.Context, chargerID string) (*DepotList, error) {
	return fetchJSON[DepotList](ctx, c, newGetRequest("/v1/depots", url.Values{"charger": {chargerID}}))
}

// ListDepots returns a summary of every depot.
func (c *Client) ListDepots(ctx context.Context) (*DepotList, error) {
	return fetchJSON[DepotList](ctx, c, newGetRequest("/v1/depots", nil))
}

// GetDepotStatus returns the live state of a depot's circuits and chargers.
func (c *Client) GetDepotStatus(ctx context.Context, id string) (*DepotStatus, error) {
	return fetchJSON[DepotStatus](ctx, c, newGetRequest(getDepotPath(id)+"/status", nil))
}

// GetMinimalDepotStatus is GetDepotStatus with a bounded size. Active rules that take
// over 4 MiB are cut to the 10,000 of the highest tiers.
func (c *Client) GetMinimalDepotStatus(ctx context.Context, id string) (*DepotStatus, error) {
	r := newGetRequest(getDepotPath(id)+"/status", nil)
	r.header = http.Header{"Prefer": {"return=minimal"}}
	return fetchJSON[DepotStatus](ctx, c, r)
}

// ExplainCharger returns a charger's target and limit, and what binds them.
func (c *Client) ExplainCharger(ctx context.Context, id string) (*ChargerStatus, error) {
	return fetchJSON[ChargerStatus](ctx, c, newGetRequest(getChargerPath(id)+"/explanation", nil))
}
