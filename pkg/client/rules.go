package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
)

// The types of a rule.
type (
	// Rule has a tier, a scope, one or more effects and an optional schedule.
	Rule = rules.Rule
	// RuleEntry is a Rule with its id and version.
	RuleEntry = rules.Entry
	// Tier decides who may write a rule.
	Tier = rules.Tier
	// Scope selects the chargers of a rule.
	Scope = rules.Scope
	// DailyWindow is a rule's daily schedule in each depot's time zone.
	DailyWindow = rules.DailyWindow
)

// The tiers, in order of precedence.
const (
	TierSafety   = rules.TierSafety
	TierUtility  = rules.TierUtility
	TierOperator = rules.TierOperator
)

// RuleBatch is applied atomically, under one version.
type RuleBatch struct {
	Put    []RuleEntry `json:"put,omitempty"`
	Delete []string    `json:"delete,omitempty"`
	// IfVersions maps ids from Put and Delete to the version that the rule must
	// have; 0 requires that it does not exist.
	IfVersions map[string]uint64 `json:"if_versions,omitempty"`
}

// RuleFilter selects rules. A zero field selects all.
type RuleFilter struct {
	Tier Tier
	// Depot and Charger select the rules that apply there, whatever their scope.
	Depot    string
	Charger  string
	IDPrefix string
	// After is the NextAfter of the previous page.
	After string
	// Limit is the page size.
	Limit uint32
}

// RulePage is one page of rules, in id order.
type RulePage struct {
	Rules []RuleEntry `json:"rules"`
	// NextAfter is empty on the last page.
	NextAfter string `json:"next_after,omitempty"`
	// Revision is the store's revision when the page was read.
	Revision uint64 `json:"revision"`
}

// RuleState says whether a rule's caps hold.
type RuleState string

// The states of a saved rule.
const (
	// RuleSaved means that some depot's owner has not yet reported on the rule.
	RuleSaved RuleState = "saved"
	// RuleBlocked means that some chargers still hold more than the caps allow.
	RuleBlocked RuleState = "blocked"
	// RuleEnforced means that the caps hold in every depot where the rule is active.
	RuleEnforced RuleState = "enforced"
	// RuleScheduled means that the rule's schedule activates it later.
	RuleScheduled RuleState = "scheduled"
	// RuleInactive means that the rule has ended or that its scope matches no depot.
	RuleInactive RuleState = "inactive"
	// RuleSuperseded means that the rule was replaced or deleted during a wait.
	RuleSuperseded RuleState = "superseded"
)

// RuleStatus is the enforcement state of one version of a rule.
type RuleStatus struct {
	ID      string    `json:"id"`
	Version uint64    `json:"version"`
	Status  RuleState `json:"status" enum:"saved,blocked,enforced,scheduled,inactive,superseded"`
	// DepotCount is the number of depots in which the rule is active.
	DepotCount    int            `json:"depot_count"`
	PendingDepots []PendingDepot `json:"pending_depots,omitempty"`
	// Secured is set if the rule's next start is ahead in any depot. If it is true, the
	// caps will hold from that instant, even for chargers that are cut off by then.
	Secured         *bool            `json:"secured,omitempty"`
	UnsecuredDepots []UnsecuredDepot `json:"unsecured_depots,omitempty"`
	// CapScope is CapEachDepot if the rule has max_amps, max_percent or max_watts for a fleet or label scope.
	CapScope CapScope `json:"cap_scope,omitempty" enum:"each_depot"`
	// Budgets is set for a rule with a total.
	Budgets []DepotBudget `json:"budgets,omitempty"`
	// BaseLoadExcesses lists the depots in which the cap is exceeded even with all chargers at 0 A,
	// now or from its next start.
	BaseLoadExcesses []BaseLoadExcess `json:"base_load_excesses,omitempty"`
}

// BaseLoadExcess is a circuit whose base load alone is above a rule's cap.
type BaseLoadExcess struct {
	Depot        string `json:"depot"`
	Circuit      string `json:"circuit"`
	CapAmps      int32  `json:"cap_amps"`
	BaseLoadAmps int32  `json:"base_load_amps"`
	// IsBudget is set if CapAmps is the depot's budget of the rule's total.
	IsBudget bool `json:"is_budget,omitempty"`
	// Source is as in BaseLoad.
	Source string `json:"source" enum:"reading,stale,maximum"`
}

// CapScope says how the cap of a rule with a fleet or label scope applies to its depots.
type CapScope string

// The values of a CapScope. It is empty for any other cap.
const (
	// CapEachDepot means that each depot may draw the whole cap.
	CapEachDepot CapScope = "each_depot"
	// CapTotal means that the cap is the depot's budget of a total.
	CapTotal CapScope = "total"
)

// DepotBudget is a depot's present part of a total, on each phase.
type DepotBudget struct {
	Depot string `json:"depot"`
	Amps  int32  `json:"amps"`
	// HeldAmps is what counts against the total. It exceeds Amps until a decrease is enforced.
	HeldAmps int32 `json:"held_amps"`
}

// UnsecuredDepot is a depot in which an outage could keep a scheduled cap from holding at its start.
type UnsecuredDepot struct {
	ID string `json:"id"`
	// UnconfirmedChargers have not confirmed their share of the cap, or their clocks are not trusted. It is empty if the
	// start is over 25 h ahead, or if the depot's owner has not reported.
	UnconfirmedChargers []string `json:"unconfirmed_chargers,omitempty"`
}

// PendingDepot is a depot in which a rule is active but not enforced.
type PendingDepot struct {
	ID     string    `json:"id"`
	Status RuleState `json:"status" enum:"saved,blocked"`
	// ExcessAmps is the exposure above the rule's caps.
	ExcessAmps int32     `json:"excess_amps,omitempty"`
	Blockers   []Blocker `json:"blockers,omitempty"`
	// Outage is set while the depot's site node is offline, so that no rule reaches it.
	Outage *SiteOutage `json:"outage,omitempty"`
}

func getRulePath(id string) string {
	return "/v1/rules/" + url.PathEscape(id)
}

// PutRule creates or replaces a rule.
func (c *Client) PutRule(ctx context.Context, id string, rule Rule, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPut, getRulePath(id), rule, options))
}

// DeleteRule deletes a rule.
func (c *Client) DeleteRule(ctx context.Context, id string, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodDelete, getRulePath(id), nil, options))
}

// ApplyRuleBatch applies all of batch or none of it.
func (c *Client) ApplyRuleBatch(ctx context.Context, batch RuleBatch, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPost, "/v1/rules:batch", batch, options))
}

// GetRule returns a rule with its version.
func (c *Client) GetRule(ctx context.Context, id string) (*RuleEntry, error) {
	return fetchJSON[RuleEntry](ctx, c, newEditableRequest(getRulePath(id), nil))
}

// GetRuleStatus returns a rule's enforcement state. If waitTimeout is positive,
// it first waits up to that long for the rule to be enforced.
func (c *Client) GetRuleStatus(ctx context.Context, id string, waitTimeout time.Duration) (*RuleStatus, error) {
	return fetchJSON[RuleStatus](ctx, c, newGetRequest(getRulePath(id)+"/status", newWaitQuery(waitTimeout)))
}

// ListRules returns one page of rules.
func (c *Client) ListRules(ctx context.Context, filter RuleFilter) (*RulePage, error) {
	query := newQuery(map[string]string{
		"tier": string(filter.Tier), "depot": filter.Depot, "charger": filter.Charger, "prefix": filter.IDPrefix, "after": filter.After,
	}, map[string]uint64{"limit": uint64(filter.Limit)})
	return fetchJSON[RulePage](ctx, c, newEditableRequest("/v1/rules", query))
}

// ListAllRules returns the rules of every page. Each page is a separate read.
func (c *Client) ListAllRules(ctx context.Context, filter RuleFilter) ([]RuleEntry, error) {
	entries := []RuleEntry{}
	for {
		page, err := c.ListRules(ctx, filter)
		if err != nil {
			return nil, err
		}
		entries = append(entries, page.Rules...)
		if page.NextAfter == "" {
			return entries, nil
		}
		filter.After = page.NextAfter
	}
}
