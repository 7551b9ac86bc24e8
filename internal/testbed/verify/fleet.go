package verify

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"
)

const (
	phaseCount     = 3
	defaultMinAmps = 6
)

type fleetJSON struct {
	Depots []depotJSON `json:"depots"`
}

type depotJSON struct {
	ID             string            `json:"id"`
	TimeZone       string            `json:"time_zone"`
	Labels         map[string]string `json:"labels"`
	Voltage        int32             `json:"voltage"`
	ReserveStandby bool              `json:"reserve_standby"`
	OfflinePercent *int32            `json:"offline_percent"`
	HasSite        bool              `json:"site_node"`
	Circuits       []circuitJSON     `json:"circuits"`
	Chargers       []chargerJSON     `json:"chargers"`
}

type circuitJSON struct {
	ID         string `json:"id"`
	Parent     string `json:"parent"`
	RatingAmps int32  `json:"rating_amps"`

	MaxBaseLoadAmps    int32  `json:"max_base_load_amps"`
	MaxOverloadPercent *int32 `json:"max_overload_percent"`
	OfflineAmps        *int32 `json:"offline_amps"`
}

type chargerJSON struct {
	ID            string `json:"id"`
	Circuit       string `json:"circuit"`
	MaxAmps       int32  `json:"max_amps"`
	MinAmps       *int32 `json:"min_amps"`
	FallbackAmps  int32  `json:"fallback_amps"`
	Phases        []int  `json:"phases"`
	SettleSeconds *int32 `json:"settle_seconds"`

	MinPauseSeconds            *int32 `json:"min_pause_seconds"`
	MinIncreaseIntervalSeconds *int32 `json:"min_increase_interval_seconds"`
	ocppJSON
}

// fleet is the topology of a history.
type fleet struct {
	depots       []*depot
	depotsByID   map[string]*depot
	chargersByID map[string]*charger
}

// depot is a tree of nodes. Its chargers are the leaves, with max_amps as their
// rating, so that a cap on a charger is checked like a cap on a circuit.
type depot struct {
	id              string
	index           int
	labels          map[string]string
	location        *time.Location
	voltage         int32
	reserveStandby  bool
	hasOfflineLimit bool
	hasSite         bool
	root            int
	// chargers is sorted by id. nodes has one entry for each, at the same
	// index, and then the circuits.
	chargers     []*charger
	nodes        []node
	circuitNodes map[string]int

	circuitsChildrenFirst []int
	maxBaseLoad           phaseSums
}

type node struct {
	// name is "circuit ID" or "charger ID".
	name       string
	ratingAmps int32
	// maxBaseLoadAmps includes the circuits below the node, and ownBaseLoadAmps is as configured.
	maxBaseLoadAmps, ownBaseLoadAmps int32
	// overloadAmps is how far a circuit may exceed its rating beside its worst-case base load.
	overloadAmps int32
	// offlineAmps is a circuit's offline limit, or noOfflineLimit.
	offlineAmps int32
	// path lists the node itself and then its ancestors.
	path []int
	// chargers lists the chargers at or below the node.
	chargers []int
}

type charger struct {
	id           string
	depot        *depot
	index        int
	path         []int
	phases       []int // 0 to phaseCount-1
	minAmps      int32
	fallbackAmps int32
	// settle is how long the vehicle of a native charger may go on drawing a superseded limit.
	settle                        int64
	minPause, minIncreaseInterval int64
	// ocpp is nil for a native charger.
	ocpp *ocppModel
}

func readFleet(path string) (*fleet, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var source fleetJSON
	if err := json.Unmarshal(data, &source); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	result, err := newFleet(source)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return result, nil
}

func newFleet(source fleetJSON) (*fleet, error) {
	result := &fleet{depotsByID: map[string]*depot{}, chargersByID: map[string]*charger{}}
	for index, depotSource := range source.Depots {
		d, err := newDepot(index, depotSource)
		if err != nil {
			return nil, fmt.Errorf("depot %q: %w", depotSource.ID, err)
		}
		result.depots = append(result.depots, d)
		result.depotsByID[d.id] = d
		for _, c := range d.chargers {
			if result.chargersByID[c.id] != nil {
				return nil, fmt.Errorf("charger id %q is not unique", c.id)
			}
			result.chargersByID[c.id] = c
		}
	}
	return result, nil
}

func newDepot(index int, source depotJSON) (*depot, error) {
	location, err := time.LoadLocation(source.TimeZone)
	if err != nil {
		return nil, err
	}
	d := &depot{
		id: source.ID, index: index, labels: source.Labels, location: location, reserveStandby: source.ReserveStandby,
		nodes:        make([]node, len(source.Chargers)+len(source.Circuits)),
		circuitNodes: map[string]int{},
		voltage:      cmp.Or(source.Voltage, defaultVoltage),
	}
	if err := d.addCircuits(source.Circuits, len(source.Chargers)); err != nil {
		return nil, err
	}
	d.addOfflineLimits(source)
	slices.SortFunc(source.Chargers, func(a, b chargerJSON) int { return cmp.Compare(a.ID, b.ID) })
	for _, chargerSource := range source.Chargers {
		if err := d.addCharger(chargerSource); err != nil {
			return nil, err
		}
	}
	return d, nil
}

func (d *depot) addCircuits(circuits []circuitJSON, firstNode int) error {
	for i, circuit := range circuits {
		d.circuitNodes[circuit.ID] = firstNode + i
	}
	rootCount := 0
	for i, circuit := range circuits {
		path := []int{firstNode + i}
		for parentID := circuit.Parent; parentID != ""; {
			parent, exists := d.circuitNodes[parentID]
			if !exists || slices.Contains(path, parent) {
				return fmt.Errorf("circuit %q has the missing or cyclic ancestor %q", circuit.ID, parentID)
			}
			path = append(path, parent)
			parentID = circuits[parent-firstNode].Parent
		}
		if circuit.Parent == "" {
			d.root = firstNode + i
			rootCount++
		}
		d.nodes[firstNode+i] = node{name: "circuit " + circuit.ID, ratingAmps: circuit.RatingAmps, path: path}
	}
	if rootCount != 1 {
		return fmt.Errorf("%d root circuits, expected 1", rootCount)
	}
	d.addMaxBaseLoads(circuits)
	return nil
}

func (d *depot) addCharger(source chargerJSON) error {
	circuit, exists := d.circuitNodes[source.Circuit]
	if !exists {
		return fmt.Errorf("charger %q is on the missing circuit %q", source.ID, source.Circuit)
	}
	c := &charger{id: source.ID, depot: d, index: len(d.chargers), minAmps: defaultMinAmps, fallbackAmps: source.FallbackAmps}
	c.ocpp = newOCPPModel(source)
	c.setVehicleTiming(source)
	if source.SettleSeconds != nil && c.ocpp == nil {
		c.settle = int64(*source.SettleSeconds) * int64(time.Second)
	}
	c.path = append([]int{c.index}, d.nodes[circuit].path...)
	if source.MinAmps != nil {
		c.minAmps = *source.MinAmps
	}
	for phase := range phaseCount {
		if len(source.Phases) == 0 || slices.Contains(source.Phases, phase+1) {
			c.phases = append(c.phases, phase)
		}
	}
	d.chargers = append(d.chargers, c)
	d.nodes[c.index] = node{name: "charger " + c.id, ratingAmps: source.MaxAmps, path: c.path}
	for _, ancestor := range c.path {
		d.nodes[ancestor].chargers = append(d.nodes[ancestor].chargers, c.index)
	}
	return nil
}

// getLowerAmps returns the least current at which the vehicle of state s charges.
func (c *charger) getLowerAmps(s *state) int32 {
	if s.demandMaxAmps == 0 {
		return c.minAmps
	}
	return max(c.minAmps, s.demandMinAmps)
}

func (d *depot) isCharger(node int) bool { return node < len(d.chargers) }

func (d *depot) formatNode(node int) string {
	return fmt.Sprintf("%s in depot %s", d.nodes[node].name, d.id)
}

// phaseSums holds a sum of currents for each node and phase of a depot.
type phaseSums [][phaseCount]int32

// add adds amps on the charger's phases to the charger and its ancestors.
func (s phaseSums) add(c *charger, amps int32) {
	for _, node := range c.path {
		for _, phase := range c.phases {
			s[node][phase] += amps
		}
	}
}

// getHighest returns the node's highest sum over all phases.
func (s phaseSums) getHighest(node int) int32 {
	return max(s[node][0], s[node][1], s[node][2])
}

// getHighestFor returns the node's highest sum over the charger's phases.
func (s phaseSums) getHighestFor(c *charger, node int) int32 {
	var highest int32
	for _, phase := range c.phases {
		highest = max(highest, s[node][phase])
	}
	return highest
}
