// Package rules defines the rules that limit and divide a depot's current.
package rules

import "time"

// Tier decides who may write a rule and the lane of the cuts that it causes.
type Tier string

// The tiers, in order of precedence.
const (
	TierSafety   Tier = "safety"
	TierUtility  Tier = "utility"
	TierOperator Tier = "operator"
)

// Rule has a scope, one or more effects and an optional schedule. A nil effect
// is unset; 0 A is a value.
type Rule struct {
	Tier  Tier  `json:"tier"`
	Scope Scope `json:"scope"`

	// MaxAmps caps the sum in the scope; for fleet and label scopes, in each depot.
	MaxAmps *int32 `json:"max_amps,omitempty"`
	// MaxPercent is like MaxAmps, as a share of the rating, rounded down.
	MaxPercent *int32 `json:"max_percent,omitempty"`
	// ChargerMaxAmps caps each charger in the scope.
	ChargerMaxAmps *int32 `json:"charger_max_amps,omitempty"`
	// Priority, from -100 to 100, orders the chargers. Operator tier only.
	Priority *int32 `json:"priority,omitempty"`
	// FloorAmps is given at admission, ahead of any fill. Operator tier only.
	FloorAmps *int32 `json:"floor_amps,omitempty"`

	StartTime *time.Time   `json:"start_time,omitempty"`
	EndTime   *time.Time   `json:"end_time,omitempty"`
	Daily     *DailyWindow `json:"daily,omitempty"`
}

// Scope selects chargers by exactly one of: Fleet, Labels, Depot, Depot with
// Circuit, or Charger.
type Scope struct {
	Fleet   bool              `json:"fleet,omitempty"`
	Labels  map[string]string `json:"labels,omitempty"`
	Depot   string            `json:"depot,omitempty"`
	Circuit string            `json:"circuit,omitempty"`
	Charger string            `json:"charger,omitempty"`
}

// DailyWindow is the interval from Start up to End, as "HH:MM" in each depot's
// time zone. It crosses midnight if End is before Start.
type DailyWindow struct {
	Start string `json:"start"`
	End   string `json:"end"`
}
