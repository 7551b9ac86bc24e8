package verify

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// unsetAmount is the value of an effect that a rule does not have. As a cap it
// limits nothing.
const unsetAmount = math.MaxInt32

// ruleJSON is a rule in a request or a response.
type ruleJSON struct {
	ID      string `json:"id"`
	Version uint64 `json:"version"`
	Tier    string `json:"tier"`
	Scope   struct {
		Fleet   bool              `json:"fleet"`
		Labels  map[string]string `json:"labels"`
		Depot   string            `json:"depot"`
		Circuit string            `json:"circuit"`
		Charger string            `json:"charger"`
	} `json:"scope"`
	MaxAmps        *int32    `json:"max_amps"`
	MaxPercent     *int32    `json:"max_percent"`
	MaxWatts       *int32    `json:"max_watts"`
	TotalMaxAmps   *int32    `json:"total_max_amps"`
	TotalMaxWatts  *int32    `json:"total_max_watts"`
	ChargerMaxAmps *int32    `json:"charger_max_amps"`
	Priority       *int32    `json:"priority"`
	FloorAmps      *int32    `json:"floor_amps"`
	StartTime      time.Time `json:"start_time"`
	EndTime        time.Time `json:"end_time"`
	Daily          struct {
		Start    string   `json:"start"`
		End      string   `json:"end"`
		Weekdays []string `json:"weekdays"`
	} `json:"daily"`
}

// rule is the content of a rule, with its scope resolved against the topology.
// A nil *rule is a deleted rule: it applies nowhere and caps nothing.
type rule struct {
	effects
	// depot and node are the scope. If depot is nil, the scope is the root of
	// each depot that has all the labels.
	depot  *depot
	node   int
	labels map[string]string
	// narrowness orders the scopes: fleet, labels, depot, circuits by depth, charger.
	narrowness int
	schedule   *schedule // nil if the rule is always active
}

type effects struct {
	tier           string
	maxAmps        int32
	maxPercent     int32
	maxWatts       int32
	totalMaxAmps   int32
	totalMaxWatts  int32
	chargerMaxAmps int32
	priority       int32
	floorAmps      int32
}

func newRule(source *ruleJSON, f *fleet) (*rule, error) {
	getAmount := func(amount *int32) int32 {
		if amount == nil {
			return unsetAmount
		}
		return *amount
	}
	r := &rule{effects: effects{
		tier: source.Tier, maxAmps: getAmount(source.MaxAmps), maxPercent: getAmount(source.MaxPercent),
		maxWatts: getAmount(source.MaxWatts), totalMaxAmps: getAmount(source.TotalMaxAmps), totalMaxWatts: getAmount(source.TotalMaxWatts),
		chargerMaxAmps: getAmount(source.ChargerMaxAmps), priority: getAmount(source.Priority), floorAmps: getAmount(source.FloorAmps),
	}, schedule: newSchedule(source)}
	if !r.resolveScope(source, f) {
		return nil, fmt.Errorf("scope %+v is not in the history's topology", source.Scope)
	}
	return r, nil
}

func (r *rule) resolveScope(source *ruleJSON, f *fleet) (exists bool) {
	const labelNarrowness, depotNarrowness = 1, 2
	scope := source.Scope
	switch {
	case scope.Fleet:
		return true
	case len(scope.Labels) > 0:
		r.labels, r.narrowness = scope.Labels, labelNarrowness
		return true
	case scope.Charger != "":
		c := f.chargersByID[scope.Charger]
		if c == nil {
			return false
		}
		r.depot, r.node = c.depot, c.index
	case f.depotsByID[scope.Depot] == nil:
		return false
	case scope.Circuit == "":
		r.depot = f.depotsByID[scope.Depot]
		r.node, r.narrowness = r.depot.root, depotNarrowness
		return true
	default:
		r.depot = f.depotsByID[scope.Depot]
		if r.node, exists = r.depot.circuitNodes[scope.Circuit]; !exists {
			return false
		}
	}
	r.narrowness = depotNarrowness + len(r.depot.nodes[r.node].path)
	return true
}

func (r *rule) isEqual(other *rule) bool {
	if r == nil || other == nil {
		return r == other
	}
	hasEqualSchedule := r.schedule == other.schedule || r.schedule != nil && other.schedule != nil && *r.schedule == *other.schedule
	return r.effects == other.effects && r.depot == other.depot && r.node == other.node &&
		r.narrowness == other.narrowness && maps.Equal(r.labels, other.labels) && hasEqualSchedule
}

func (r *rule) appliesTo(d *depot) bool {
	if r == nil {
		return false
	}
	for key, value := range r.labels {
		if actual, exists := d.labels[key]; !exists || actual != value {
			return false
		}
	}
	return r.depot == nil || r.depot == d
}

// appendDepots appends the depots that the rule applies to.
func (r *rule) appendDepots(depots []*depot, f *fleet) []*depot {
	if r == nil {
		return depots
	}
	if r.depot != nil {
		return append(depots, r.depot)
	}
	for _, d := range f.depots {
		if r.appliesTo(d) {
			depots = append(depots, d)
		}
	}
	return depots
}

func (r *rule) getScopeNode(d *depot) int {
	if r.depot == nil {
		return d.root
	}
	return r.node
}

// listNodes returns the nodes of d on which the rule has an effect.
func (r *rule) listNodes(d *depot) []int {
	if !r.appliesTo(d) {
		return nil
	}
	scope := r.getScopeNode(d)
	nodes := []int{scope}
	if !d.isCharger(scope) && min(r.chargerMaxAmps, r.priority, r.floorAmps) != unsetAmount {
		nodes = append(nodes, d.nodes[scope].chargers...)
	}
	return nodes
}

// getCap returns what the rule's cap leaves for chargers without a reading, or unsetAmount.
func (r *rule) getCap(d *depot, node int) int32 {
	return d.nodes[node].subtractBaseLoad(r.getGrossCap(d, node))
}

// getGrossCap returns the rule's cap on a node of d, or unsetAmount.
func (r *rule) getGrossCap(d *depot, node int) int32 {
	var amps int32 = unsetAmount
	if !r.appliesTo(d) {
		return amps
	}
	scope := r.getScopeNode(d)
	if node == scope {
		amps = r.maxAmps
		if r.maxPercent != unsetAmount {
			amps = min(amps, d.nodes[node].ratingAmps*r.maxPercent/100)
		}
		if r.maxWatts != unsetAmount {
			amps = min(amps, r.maxWatts/d.getWattsPerAmp())
		}
	}
	if d.isCharger(node) && slices.Contains(d.nodes[node].path, scope) {
		amps = min(amps, r.chargerMaxAmps)
	}
	return amps
}

type nodeCap struct {
	node int
	amps int32
}

// listCaps returns the rule's caps in d.
func (r *rule) listCaps(d *depot) []nodeCap {
	var caps []nodeCap
	for _, node := range r.listNodes(d) {
		if amps := r.getCap(d, node); amps != unsetAmount {
			caps = append(caps, nodeCap{node, amps})
		}
	}
	return caps
}
