// Package night simulates one night of one depot, minute by minute, and scores a controller by
// the vehicles that leave with too little energy, by cost and by peak.
//
// A Night comes from a JSON file or from Generate. Run tells a Controller only what a real one could
// know, and records its limits as a Trace. Score replays a trace without any of the controller's code,
// checks every limit and cap in every minute, and returns the Figures.
//
// Limits apply at once and chargers never fail. A session demands current while it is plugged in and
// has less than its true need. Above 80% of its battery it accepts linearly less, down to 25% of its maximum at 100%.
package night

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

const maxDurationMinutes = 7 * 24 * 60

// Night is a depot with its sessions. Minutes count from StartTime, and an interval excludes its end.
type Night struct {
	Name            string         `json:"name"`
	Description     string         `json:"description"`
	StartTime       time.Time      `json:"start_time"`
	DurationMinutes int            `json:"duration_minutes"`
	Topology        topology.Fleet `json:"topology"`
	BaseLoad        BaseLoad       `json:"base_load"`
	Prices          Prices         `json:"prices"`
	Curtailments    []Curtailment  `json:"curtailments"`
	Sessions        []Session      `json:"sessions"`
	Optimum         Optimum        `json:"optimum"`
}

// BaseLoad is the current of other loads on each phase of the root circuit.
type BaseLoad struct {
	IntervalMinutes int   `json:"interval_minutes"`
	Amps            []int `json:"amps"`
}

// Prices has one value for each interval.
type Prices struct {
	IntervalMinutes int       `json:"interval_minutes"`
	EURPerMWh       []float64 `json:"eur_per_mwh"`
}

// Curtailment is a cap that includes the base load. A controller learns of it at AnnounceMinute.
type Curtailment struct {
	Circuit        string `json:"circuit"`
	MaxAmps        int    `json:"max_amps"`
	StartMinute    int    `json:"start_minute"`
	EndMinute      int    `json:"end_minute"`
	AnnounceMinute int    `json:"announce_minute"`
}

// Stay is the time and the energy of a session. The energy is at the charger's input.
type Stay struct {
	ArrivalMinute   int     `json:"arrival_minute"`
	DepartureMinute int     `json:"departure_minute"`
	EnergyWh        float64 `json:"energy_wh"`
}

// RosterEntry is what a controller knows of a session from the start.
type RosterEntry struct {
	Charger       string  `json:"charger"`
	DemandMaxAmps int     `json:"demand_max_amps"`
	BatteryWh     float64 `json:"battery_wh"`
	TargetPercent int     `json:"target_percent"`
	Declared      Stay    `json:"declared"`
}

// Session adds the true stay to a roster entry.
type Session struct {
	RosterEntry
	Stay
}

// Optimum has the figures of a controller that knows the future. Each is minimized separately.
type Optimum struct {
	RequestedKWh float64 `json:"requested_kwh"`
	MissingKWh   float64 `json:"missing_kwh"`
	ShortCount   int     `json:"short_count"`
	CostEUR      float64 `json:"cost_eur"`
	PeakKW       float64 `json:"peak_kw"`
}

// ReadFile reads and validates a night file.
func ReadFile(path string) (*Night, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	n, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("night file %s: %w", path, err)
	}
	return n, nil
}

// Parse decodes and validates a night.
func Parse(data []byte) (*Night, error) {
	var file struct {
		Night
		Topology json.RawMessage `json:"topology"`
	}
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, err
	}
	fleet, err := topology.Parse(file.Topology)
	if err != nil {
		return nil, fmt.Errorf("topology: %w", err)
	}
	n := &file.Night
	n.Topology = *fleet
	if err := n.validate(); err != nil {
		return nil, err
	}
	return n, nil
}

func (n *Night) getDepot() *topology.Depot { return &n.Topology.Depots[0] }

func (n *Night) getBaseLoadAmps(minute int) int {
	return n.BaseLoad.Amps[minute/n.BaseLoad.IntervalMinutes]
}

func (n *Night) getPrice(minute int) float64 {
	return n.Prices.EURPerMWh[minute/n.Prices.IntervalMinutes]
}

func (n *Night) validate() error {
	coversNight := func(intervalMinutes, count int) bool {
		return intervalMinutes > 0 && (n.DurationMinutes-1)/intervalMinutes < count
	}
	switch {
	case len(n.Topology.Depots) != 1:
		return fmt.Errorf("topology has %d depots, expected 1", len(n.Topology.Depots))
	case n.DurationMinutes <= 0 || n.DurationMinutes > maxDurationMinutes:
		return fmt.Errorf("duration_minutes is %d, expected 1 to %d", n.DurationMinutes, maxDurationMinutes)
	case n.StartTime.IsZero():
		return errors.New("start_time is missing")
	case !coversNight(n.BaseLoad.IntervalMinutes, len(n.BaseLoad.Amps)):
		return fmt.Errorf("base_load does not cover duration_minutes %d", n.DurationMinutes)
	case !coversNight(n.Prices.IntervalMinutes, len(n.Prices.EURPerMWh)):
		return fmt.Errorf("prices does not cover duration_minutes %d", n.DurationMinutes)
	}
	tree := newTree(n.getDepot())
	for index, c := range n.Curtailments {
		if _, exists := tree.circuitIndexes[c.Circuit]; !exists {
			return fmt.Errorf("curtailments[%d]: circuit %q is not in the topology", index, c.Circuit)
		}
		if c.MaxAmps < 0 || c.StartMinute >= c.EndMinute || c.AnnounceMinute > c.StartMinute {
			return fmt.Errorf("curtailments[%d]: expected max_amps >= 0 and announce_minute <= start_minute < end_minute, got %+v", index, c)
		}
	}
	stays := map[string][]Stay{}
	for index, s := range n.Sessions {
		if err := n.validateSession(&s, tree, stays[s.Charger]); err != nil {
			return fmt.Errorf("sessions[%d]: %w", index, err)
		}
		stays[s.Charger] = append(stays[s.Charger], s.Stay)
	}
	return nil
}

func (n *Night) validateSession(s *Session, tree *tree, otherStays []Stay) error {
	switch _, exists := tree.chargers[s.Charger]; {
	case !exists:
		return fmt.Errorf("charger %q is not in the topology", s.Charger)
	case s.ArrivalMinute < 0 || s.ArrivalMinute >= s.DepartureMinute || s.DepartureMinute > n.DurationMinutes:
		return fmt.Errorf("arrival_minute %d and departure_minute %d are not an interval within duration_minutes %d", s.ArrivalMinute, s.DepartureMinute, n.DurationMinutes)
	case s.EnergyWh <= 0 || s.BatteryWh <= 0 || s.DemandMaxAmps <= 0:
		return fmt.Errorf("energy_wh %g, battery_wh %g and demand_max_amps %d must be positive", s.EnergyWh, s.BatteryWh, s.DemandMaxAmps)
	case s.TargetPercent <= 0 || s.TargetPercent > 100:
		return fmt.Errorf("target_percent is %d, expected 1 to 100", s.TargetPercent)
	}
	for _, other := range otherStays {
		if s.ArrivalMinute < other.DepartureMinute && other.ArrivalMinute < s.DepartureMinute {
			return fmt.Errorf("charger %q has another session from minute %d to %d", s.Charger, other.ArrivalMinute, other.DepartureMinute)
		}
	}
	return nil
}
