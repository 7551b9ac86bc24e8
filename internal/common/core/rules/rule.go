// Package rules defines the rules that limit and divide a depot's current.
package rules

import (
	"math"
	"time"
)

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
	Tier  Tier  `json:"tier" enum:"safety,utility,operator" letterCase:"lower"`
	Scope Scope `json:"scope"`

	// MaxAmps caps the sum in the scope; for fleet and label scopes, in each depot.
	MaxAmps *int32 `json:"max_amps,omitempty" round:"down"`
	// MaxPercent is like MaxAmps, as a share of the rating, rounded down.
	MaxPercent *int32 `json:"max_percent,omitempty" round:"down"`
	// MaxWatts is like MaxAmps, over three phases at the depot's voltage.
	MaxWatts *int32 `json:"max_watts,omitempty" round:"down" power:"true"`
	// TotalMaxAmps caps the sum over all depots of a fleet or label scope, each counted by its most loaded phase.
	TotalMaxAmps *int32 `json:"total_max_amps,omitempty" round:"down"`
	// TotalMaxWatts is like TotalMaxAmps, over three phases at each depot's voltage.
	TotalMaxWatts *int32 `json:"total_max_watts,omitempty" round:"down" power:"true"`
	// ChargerMaxAmps caps each charger in the scope.
	ChargerMaxAmps *int32 `json:"charger_max_amps,omitempty" round:"down"`
	// Priority, from -100 to 100, orders the chargers. Operator tier only.
	Priority *int32 `json:"priority,omitempty"`
	// FloorAmps is given at admission, ahead of any fill. Operator tier only.
	FloorAmps *int32 `json:"floor_amps,omitempty" round:"down"`

	StartTime *time.Time   `json:"start_time,omitempty"`
	EndTime   *time.Time   `json:"end_time,omitempty"`
	Daily     *DailyWindow `json:"daily,omitempty"`

	// Reason is free text for the audit trail.
	Reason string `json:"reason,omitempty" nullable:"true"`
}

// SetWatts takes the value of a field that a document gives with a unit, such as 500kW.
func (r *Rule) SetWatts(key string, watts int64) {
	// Validate refuses the highest int32.
	value := new(int32(min(watts, math.MaxInt32)))
	if key == "total_max_watts" {
		r.TotalMaxWatts = value
	} else {
		r.MaxWatts = value
	}
}

// Scope selects chargers by exactly one of: Fleet, Labels, Depot, Depot with
// Circuit, or Charger.
type Scope struct {
	Fleet   bool              `json:"fleet,omitempty"`
	Labels  map[string]string `json:"labels,omitempty"`
	Depot   string            `json:"depot,omitempty" minLength:"1"`
	Circuit string            `json:"circuit,omitempty" minLength:"1"`
	Charger string            `json:"charger,omitempty" minLength:"1"`
}

// MatchesLabels reports whether this is a label scope and a depot with labels
// has every label of it.
func (s *Scope) MatchesLabels(labels map[string]string) bool {
	for key, expected := range s.Labels {
		if actual, exists := labels[key]; !exists || actual != expected {
			return false
		}
	}
	return len(s.Labels) > 0
}

// GetWattsPerAmp returns the power of 1 A on each of three phases, for a voltage between phase and neutral.
func GetWattsPerAmp(voltage int32) int32 {
	return 3 * voltage
}
