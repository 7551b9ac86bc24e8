package chargeplan

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Overlay turns a plan into floors and charger caps for the allocator. It derives them from the
// ranks for each allocation, so they follow caps, demands and priorities that changed after the plan.
// It takes linear time, and is not safe for concurrent use.
type Overlay struct {
	layout   *layout.Layout
	planTime unit.StoreTime
	// directives is indexed by charger. order lists all chargers: those without a rank, and then by rank.
	directives         []Directive
	order              []int
	hasRanks, isSorted bool

	baseline        *allocator.Allocator
	baselineTargets []unit.Amps
	limits          policy.Limits
	headroom        headroom
	claims          []claim
}

// NewOverlay returns an overlay without a plan.
func NewOverlay(depot *layout.Layout) *Overlay {
	count := len(depot.Chargers)
	o := &Overlay{
		layout: depot, directives: make([]Directive, count), order: make([]int, count),
		baseline: allocator.New(depot), baselineTargets: make([]unit.Amps, count), headroom: headroom(depot.NewCounters()),
	}
	for index := range o.order {
		o.order[index] = index
	}
	return o
}

// SetPlan replaces the plan. A nil plan, or one for another layout, means equal sharing.
func (o *Overlay) SetPlan(plan *Plan) {
	clear(o.directives)
	if o.hasRanks = false; plan == nil || plan.layout != o.layout {
		return
	}
	o.planTime = plan.Time
	for index := range plan.Vehicles {
		if v := &plan.Vehicles[index]; v.Rank > 0 && !v.sharesEqually {
			o.directives[v.Charger], o.hasRanks = Directive{v.Rank, v.getFullAmps(), v.protectedAmps, v.firstTurnAmps, v.CeilingAmps}, true
		}
	}
	o.isSorted = false
}

// RemoveSession follows an unplugging, so that the charger's next vehicle gets its equal share until the next plan.
func (o *Overlay) RemoveSession(charger int) {
	o.directives[charger], o.isSorted = Directive{}, false
}

// CloneFor returns an independent overlay with the same plan. If depot is the result of an edit, the
// chargers that it still has keep their directives, and without a site node at least their new fallbacks.
func (o *Overlay) CloneFor(depot *layout.Layout) *Overlay {
	clone := NewOverlay(depot)
	if clone.planTime, clone.hasRanks = o.planTime, o.hasRanks; depot == o.layout {
		copy(clone.directives, o.directives)
		return clone
	}
	for previous, d := range o.directives {
		if index, exists := depot.FindCharger(o.layout.Chargers[previous].ID); exists && d.Rank > 0 {
			d.ProtectedAmps = max(d.ProtectedAmps, getProtectedFallback(depot, index))
			clone.directives[index] = d
		}
	}
	return clone
}

// Directive is what a plan says of one charger. A Rank of 0 means equal sharing.
type Directive struct {
	Rank int
	// UsableAmps is what the vehicle gets in its turn, and ProtectedAmps what the plan may not take from it.
	UsableAmps, ProtectedAmps unit.Amps
	// SteadyAmps is what it gets before any rank of its priority gets UsableAmps. It is 0 unless the plan prepares for an outage.
	SteadyAmps unit.Amps
	// CeilingAmps is that of a Vehicle.
	CeilingAmps unit.Amps
}

// GetDirective returns the charger's directive as far as it is valid at now.
func (o *Overlay) GetDirective(now unit.StoreTime, charger int) Directive {
	d, age := o.directives[charger], now.Sub(o.planTime).Abs()
	if d.Rank == 0 || age >= Lifetime {
		return Directive{CeilingAmps: unit.Unlimited}
	}
	if age >= CeilingLifetime {
		d.CeilingAmps = unit.Unlimited
	}
	return d
}

// Apply returns the limits to pass to Allocator.Allocate with the same demands and fixedAmps. They differ from
// limits only in floors and in lower charger caps, and are valid until the next call.
func (o *Overlay) Apply(now unit.StoreTime, limits *policy.Limits, demands []allocator.Demand, fixedAmps []unit.Amps) *policy.Limits {
	age := now.Sub(o.planTime).Abs() // The store's clock may have been set back.
	if !o.hasRanks || age >= Lifetime {
		return limits
	}
	o.listClaims(limits, demands, fixedAmps, age < CeilingLifetime)
	o.reserveBaseline(limits, demands, fixedAmps)
	for remaining := o.claims; len(remaining) > 0; {
		count := countSamePriority(remaining)
		for index := range remaining[:count] { // The baseline may have paused one for a vehicle that the plan defers.
			if c := &remaining[index]; o.directives[c.index].Rank > 0 && c.protectedAmps > 0 {
				o.headroom.raiseClaim(c, c.minAmps)
			}
		}
		for index := range remaining[:count] {
			if c := &remaining[index]; o.directives[c.index].Rank > 0 {
				o.headroom.raiseClaim(c, c.protectedAmps)
			}
		}
		for index := range remaining[:count] {
			if c := &remaining[index]; o.directives[c.index].SteadyAmps > 0 {
				o.headroom.raiseClaim(c, max(o.directives[c.index].SteadyAmps, c.minAmps))
			}
		}
		for index := range remaining[:count] {
			if c := &remaining[index]; o.directives[c.index].Rank > 0 {
				o.headroom.raiseClaim(c, max(o.directives[c.index].UsableAmps, c.minAmps))
			}
		}
		for index := range remaining[:count] {
			if c := &remaining[index]; o.directives[c.index].Rank == 0 {
				o.headroom.raiseClaim(c, c.maxAmps)
			}
		}
		remaining = remaining[count:]
	}

	chargers := o.limits.Chargers[:0]
	chargers = append(chargers, limits.Chargers...)
	for index := range o.claims {
		c := &o.claims[index]
		chargers[c.index].FloorAmps, chargers[c.index].CapAmps = c.amps, c.maxAmps
		if c.amps == 0 { // Its minimum would displace a protected current that the allocator admits later.
			chargers[c.index].CapAmps = 0
		}
	}
	o.limits = *limits
	o.limits.Chargers = chargers
	return &o.limits
}

func countSamePriority(claims []claim) int {
	count := 1
	for count < len(claims) && claims[count].priority == claims[0].priority {
		count++
	}
	return count
}

func isFixed(fixedAmps []unit.Amps, charger int) bool {
	return fixedAmps != nil && fixedAmps[charger] != allocator.NotFixed
}

// listClaims sorts by the operator's priority, and then by rank.
func (o *Overlay) listClaims(limits *policy.Limits, demands []allocator.Demand, fixedAmps []unit.Amps, hasCeilings bool) {
	if !o.isSorted {
		slices.SortFunc(o.order, func(a, b int) int { return cmp.Or(o.directives[a].Rank-o.directives[b].Rank, a-b) })
	}
	o.claims, o.isSorted = o.claims[:0], true
	for _, index := range o.order {
		if demands[index].MaxAmps > 0 && !o.layout.Chargers[index].Draining && !isFixed(fixedAmps, index) {
			o.claims = append(o.claims, o.newClaim(index, &limits.Chargers[index], demands[index], hasCeilings))
		}
	}
	comparePriorities := func(a, b claim) int { return cmp.Compare(b.priority, a.priority) }
	if !slices.IsSortedFunc(o.claims, comparePriorities) {
		slices.SortStableFunc(o.claims, comparePriorities)
	}
}

func (o *Overlay) newClaim(index int, limit *policy.Charger, demand allocator.Demand, hasCeilings bool) claim {
	config, d := &o.layout.Chargers[index], &o.directives[index]
	c := claim{index: index, counters: config.Counters, priority: limit.Priority, protectedAmps: unit.Unlimited}
	c.minAmps, c.maxAmps = demand.GetLowerAmps(config.MinAmps), min(limit.CapAmps, demand.GetUpperAmps(config.MinAmps))
	if d.Rank > 0 {
		if c.protectedAmps = max(d.ProtectedAmps, limit.FloorAmps); c.protectedAmps > 0 || demand.IsUnresumable {
			c.protectedAmps = max(c.protectedAmps, c.minAmps)
		}
		if hasCeilings && limit.Priority <= 0 {
			c.maxAmps = min(c.maxAmps, max(d.CeilingAmps, c.protectedAmps))
		}
	}
	return c
}

// GetCapAmps returns the most that Apply gives a charger's vehicle while the plan's ceilings last.
func (o *Overlay) GetCapAmps(charger int, limit *policy.Charger, demand allocator.Demand) unit.Amps {
	return o.newClaim(charger, limit, demand, true).maxAmps
}

// reserveBaseline gives each claim its protected current as far as it would have that without a plan.
// Those currents always fit together. It also reserves fixed loads, and standby current if the depot asks for that.
func (o *Overlay) reserveBaseline(limits *policy.Limits, demands []allocator.Demand, fixedAmps []unit.Amps) {
	copy(o.headroom, limits.Caps)
	needsBaseline := o.layout.ReserveStandby || slices.ContainsFunc(o.claims, func(c claim) bool { return c.protectedAmps > 0 })
	if needsBaseline {
		o.baseline.Allocate(limits, demands, fixedAmps, o.baselineTargets)
		for index := range o.claims {
			c := &o.claims[index]
			c.amps = min(o.baselineTargets[c.index], c.protectedAmps)
		}
		o.lowerEqualShares(limits, demands, fixedAmps)
		for index := range o.claims {
			o.headroom.takeAmps(o.claims[index].counters, o.claims[index].amps)
		}
	}
	for index := range o.layout.Chargers {
		if isFixed(fixedAmps, index) {
			o.headroom.takeAmps(o.layout.Chargers[index].Counters, fixedAmps[index])
		} else if o.layout.ReserveStandby && demands[index].MaxAmps == 0 {
			o.headroom.takeAmps(o.layout.Chargers[index].Counters, o.baselineTargets[index])
		}
	}
}

// lowerEqualShares takes from the vehicles without a rank what they have only because a ranked one must wait for its next
// increase. The plan has lowered that one, and would otherwise take its minimum too (P8).
func (o *Overlay) lowerEqualShares(limits *policy.Limits, demands []allocator.Demand, fixedAmps []unit.Amps) {
	isUnranked := func(c claim) bool { return o.directives[c.index].Rank == 0 }
	isPaced := func(c claim) bool { return !isUnranked(c) && demands[c.index].UnpacedAmps > demands[c.index].MaxAmps }
	if !slices.ContainsFunc(o.claims, isPaced) || !slices.ContainsFunc(o.claims, isUnranked) {
		return
	}
	unpaced, targets := slices.Clone(demands), make([]unit.Amps, len(demands))
	for _, c := range o.claims {
		if isPaced(c) {
			unpaced[c.index].MaxAmps = demands[c.index].UnpacedAmps
		}
	}
	o.baseline.Allocate(limits, unpaced, fixedAmps, targets)
	for index, c := range o.claims {
		if isUnranked(c) {
			o.claims[index].amps = min(c.amps, targets[c.index])
		}
	}
}
