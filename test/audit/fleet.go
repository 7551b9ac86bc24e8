package main

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
)

const (
	minAmps     = 6 // the default min_amps, which the audit's fleets keep
	rootCircuit = "transformer"
)

var (
	leafCircuits = []string{"circuit-1", "circuit-2", "circuit-3", "circuit-4"}
	allCircuits  = append([]string{rootCircuit, "panel-1", "panel-2"}, leafCircuits...)
	phaseSets    = [][]int{{1, 2, 3}, {1, 2, 3}, {1, 2, 3}, {1}, {2}, {3}, {1, 3}}
	regions      = []string{"east", "west"}
)

// fleet is a topology as docs/topology.md defines it.
type fleet struct {
	Depots []depot `json:"depots"`
}

type depot struct {
	ID             string            `json:"id"`
	Labels         map[string]string `json:"labels"`
	ReserveStandby bool              `json:"reserve_standby"`
	Circuits       []circuit         `json:"circuits"`
	Chargers       []charger         `json:"chargers"`
}

type circuit struct {
	ID         string `json:"id"`
	Parent     string `json:"parent,omitempty"`
	RatingAmps int32  `json:"rating_amps"`
}

type charger struct {
	ID           string `json:"id"`
	Circuit      string `json:"circuit"`
	MaxAmps      int32  `json:"max_amps"`
	FallbackAmps int32  `json:"fallback_amps"`
	Phases       []int  `json:"phases"`
}

// rule is a rule as docs/rules.md defines it, without a schedule.
type rule struct {
	ID             string `json:"id,omitempty"`
	Version        uint64 `json:"version,omitempty"`
	Tier           string `json:"tier"`
	Scope          scope  `json:"scope"`
	MaxAmps        *int32 `json:"max_amps,omitempty"`
	MaxPercent     *int32 `json:"max_percent,omitempty"`
	ChargerMaxAmps *int32 `json:"charger_max_amps,omitempty"`
	Priority       *int32 `json:"priority,omitempty"`
	FloorAmps      *int32 `json:"floor_amps,omitempty"`
}

type scope struct {
	Fleet   bool              `json:"fleet,omitempty"`
	Labels  map[string]string `json:"labels,omitempty"`
	Depot   string            `json:"depot,omitempty"`
	Circuit string            `json:"circuit,omitempty"`
	Charger string            `json:"charger,omitempty"`
}

// getCircuit returns the circuit of d that the scope covers, or "" if there is none.
func (s scope) getCircuit(d *depot) string {
	switch {
	case s.Depot == d.ID && s.Circuit != "":
		return s.Circuit
	case s.Fleet, s.Depot == d.ID, len(s.Labels) > 0 && maps.Equal(s.Labels, d.Labels):
		return rootCircuit
	}
	return ""
}

func (s scope) coversCharger(d *depot, c *charger) bool {
	return s.Charger == c.ID || slices.Contains(d.listAncestors(c), s.getCircuit(d))
}

// getCapAmps returns the rule's cap on the sum in a scope with the given rating.
func (r *rule) getCapAmps(ratingAmps int32) int32 {
	capAmps := ratingAmps
	if r.MaxPercent != nil {
		capAmps = ratingAmps * *r.MaxPercent / 100
	}
	if r.MaxAmps != nil {
		capAmps = min(capAmps, *r.MaxAmps)
	}
	return capAmps
}

// getChargerCapAmps returns the rule's cap on one charger in its scope.
func (r *rule) getChargerCapAmps(maxAmps int32) int32 {
	capAmps := maxAmps
	if r.Scope.Charger != "" {
		capAmps = r.getCapAmps(maxAmps)
	}
	if r.ChargerMaxAmps != nil {
		capAmps = min(capAmps, *r.ChargerMaxAmps)
	}
	return capAmps
}

func (d *depot) findCircuit(id string) *circuit {
	return &d.Circuits[slices.IndexFunc(d.Circuits, func(c circuit) bool { return c.ID == id })]
}

// listAncestors returns the circuits that carry the charger's current.
func (d *depot) listAncestors(c *charger) (ids []string) {
	for id := c.Circuit; id != ""; id = d.findCircuit(id).Parent {
		ids = append(ids, id)
	}
	return ids
}

// conductor is one phase of one circuit.
type conductor struct {
	depot, circuit string
	phase          int
}

func (d *depot) listConductors(c *charger) (conductors []conductor) {
	for _, id := range d.listAncestors(c) {
		for _, phase := range c.Phases {
			conductors = append(conductors, conductor{d.ID, id, phase})
		}
	}
	return conductors
}

// areFallbacksWithinRatings reports whether the API accepts the fleet.
func (f *fleet) areFallbacksWithinRatings() bool {
	sums := map[conductor]int32{}
	for _, d := range f.Depots {
		for _, c := range d.Chargers {
			for _, key := range d.listConductors(&c) {
				sums[key] += c.FallbackAmps
				if sums[key] > d.findCircuit(key.circuit).RatingAmps {
					return false
				}
			}
		}
	}
	return true
}

func (f *fleet) clone() *fleet {
	depots := slices.Clone(f.Depots)
	for index := range depots {
		depots[index].Circuits = slices.Clone(depots[index].Circuits)
		depots[index].Chargers = slices.Clone(depots[index].Chargers)
	}
	return &fleet{Depots: depots}
}

// sortChargers makes equal topologies deeply equal.
func (f *fleet) sortChargers() {
	for _, d := range f.Depots {
		slices.SortFunc(d.Chargers, func(a, b charger) int { return cmp.Compare(a.ID, b.ID) })
	}
}

// generateFleet returns depots whose circuits are oversubscribed at every level.
func generateFleet(random *rand.Rand, depotCount, chargersPerDepot int) *fleet {
	f := &fleet{}
	leafAmps := int32(chargersPerDepot/len(leafCircuits)+1) * 12
	for depotIndex := range depotCount {
		d := depot{
			ID:             fmt.Sprintf("depot-%d", depotIndex),
			Labels:         map[string]string{"region": regions[depotIndex%len(regions)]},
			ReserveStandby: depotIndex%3 == 2,
			Circuits: []circuit{
				{rootCircuit, "", leafAmps * 3},
				{"panel-1", rootCircuit, leafAmps * 7 / 4}, {"panel-2", rootCircuit, leafAmps * 7 / 4},
			},
		}
		for index, id := range leafCircuits {
			d.Circuits = append(d.Circuits, circuit{id, allCircuits[1+index%2], leafAmps})
		}
		for index := range chargersPerDepot {
			d.Chargers = append(d.Chargers, charger{
				ID:           fmt.Sprintf("charger-%03d-%03d", depotIndex, index),
				Circuit:      leafCircuits[index%len(leafCircuits)],
				MaxAmps:      drawElement(random, []int32{16, 32, 32, 63}),
				FallbackAmps: drawElement(random, []int32{0, 6, 6, 8}),
				Phases:       drawElement(random, phaseSets),
			})
		}
		f.Depots = append(f.Depots, d)
	}
	return f
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
