package reconciler

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// condition says how far the allocation can rely on a charger to follow its target.
type condition uint8

const (
	prompt condition = iota
	// lagging follows, but late: it is overdue, known to be slow, or its vehicle must settle.
	lagging
	silent
)

// load is what the planner needs to know of a charger while any is not prompt.
type load struct {
	condition condition
	// exposureAmps is what the ledger holds, and so what limits the others' increases.
	exposureAmps unit.Amps
	// fixedAmps is what the others' targets leave for a silent charger.
	fixedAmps unit.Amps
	// worstCaseAmps is exposureAmps after all readings end.
	worstCaseAmps unit.Amps
	// isRunning is set if the charger was last granted any current.
	isRunning               bool
	isUnderPendingCap       bool
	isUnderPendingSafetyCap bool
}

// planner computes targets. docs/rules.md describes the results.
type planner struct {
	layout    *layout.Layout
	allocator *allocator.Allocator
	// shares has the targets if all chargers were prompt.
	shares []unit.Amps
	// isCovering is set if the latest targets depend on the exposure of a lagging charger.
	isCovering bool
	worstCase  worstCase

	loads                      []load
	targets, fixed, cover, low []unit.Amps
}

func newPlanner(depot *layout.Layout) *planner {
	count := len(depot.Chargers)
	return &planner{layout: depot, allocator: allocator.New(depot), shares: make([]unit.Amps, count), targets: make([]unit.Amps, count)}
}

// reallocate recomputes the targets and budgets, and marks the chargers that it affects.
func (r *Reconciler) reallocate() {
	p := r.planner
	var loads []load
	if r.exceptionCount > 0 {
		p.loads = r.appendLoads(p.loads[:0])
		loads = p.loads
	}
	limits := p.allocateWorstCase(r.policy, r.demands, loads, r.isFast)
	p.allocate(limits, r.demands, loads)
	if loads != nil {
		p.coverForLagging(limits, r.demands, loads)
	}
	for index, amps := range p.targets {
		// A new safety rule may promote a cut that is still in a lower lane.
		if amps != r.targets[index] || r.hasNewSafetyRule && amps < r.authority.GetExposure(index) {
			r.dirty.Add(index)
		}
	}
	r.targets, p.targets = p.targets, r.targets
	r.markWorstCaseChanges()
	r.updateBudgets()
	r.totals.demand = nil
	r.needsAllocation, r.hasNewSafetyRule = false, false
}

func (r *Reconciler) appendLoads(loads []load) []load {
	a := r.authority
	hasPausedVehicle := slices.ContainsFunc(r.chargers, func(c chargerState) bool {
		return c.condition != silent && c.progress.Demand.MaxAmps > 0 && c.progress.GrantedAmps == 0
	})
	for index := range r.chargers {
		c := &r.chargers[index]
		l := load{condition: c.condition, exposureAmps: a.GetExposure(index), worstCaseAmps: a.GetWorstCaseExposure(index), isRunning: c.progress.GrantedAmps > 0}
		if l.isUnderPendingCap = a.IsUnderPendingCap(index); l.isUnderPendingCap {
			l.isUnderPendingSafetyCap = a.IsUnderPendingSafetyCap(index)
		}
		if c.condition == silent {
			// Current from which a vehicle is settling is certain to become free.
			l.fixedAmps = a.GetStandingLimit(index)
			if a.IsOverdrawing(index) {
				l.fixedAmps = l.exposureAmps
			}
			// An unfenced charger's exposure is only a predecessor's ceiling. Under enforced caps the
			// grants below it fitted, so it withholds increases and is no reason for a cut (P8).
			if !a.IsFenced(index) && !l.isUnderPendingCap {
				expectedAmps := a.GetFallbackExposure(index)
				if hasPausedVehicle {
					// Less than the stored target could admit that vehicle in place of a running one.
					expectedAmps = max(expectedAmps, c.progress.GrantedAmps)
				}
				l.fixedAmps = min(l.fixedAmps, expectedAmps)
			}
		}
		loads = append(loads, l)
	}
	return loads
}

// allocate sets shares and targets. What silent chargers may really draw is a fixed
// load. A silent charger's own target is its share, but at most its exposure.
func (p *planner) allocate(limits *policy.Policy, demands []allocator.Demand, loads []load) {
	p.allocator.Allocate(limits, demands, nil, p.shares)
	copy(p.targets, p.shares)
	p.isCovering = false
	p.fixed = p.fixed[:0]
	holdsOtherThanShare := false
	for index, l := range loads {
		amps := unit.Amps(allocator.NotFixed)
		if l.condition == silent {
			amps = l.fixedAmps
			holdsOtherThanShare = holdsOtherThanShare || amps != p.shares[index]
		}
		p.fixed = append(p.fixed, amps)
	}
	if !holdsOtherThanShare {
		return
	}
	p.allocator.Allocate(limits, demands, p.fixed, p.targets)
	for index, l := range loads {
		if l.condition != silent {
			continue
		}
		if p.targets[index] = min(l.exposureAmps, p.shares[index]); p.targets[index] < p.getLowerAmps(index, demands) {
			p.targets[index] = 0
		}
	}
}

// coverForLagging lowers prompt chargers by what the ledger holds for others above their
// targets, if a cap or a paused vehicle waits for that current. It pauses a vehicle only
// where that enforces a safety cap sooner (P8).
func (p *planner) coverForLagging(limits *policy.Policy, demands []allocator.Demand, loads []load) {
	hasExcess, hasCandidate := false, false
	for index, l := range loads {
		allocatedAmps := p.targets[index]
		if l.condition == silent {
			allocatedAmps = l.fixedAmps
		}
		switch {
		case l.condition == prompt && p.targets[index] > 0:
			p.fixed[index], hasCandidate = allocator.NotFixed, true
		case l.condition == prompt, l.condition == lagging && p.layout.Chargers[index].Draining:
			// A draining charger also counts on circuits that it is most likely not wired to.
			p.fixed[index] = 0
		default:
			p.fixed[index] = max(l.exposureAmps, allocatedAmps)
			hasExcess = hasExcess || l.exposureAmps > allocatedAmps
		}
	}
	if p.isCovering = hasExcess && hasCandidate; !p.isCovering {
		return
	}
	p.cover = slices.Grow(p.cover[:0], len(loads))[:len(loads)]
	p.allocator.Allocate(limits, demands, p.fixed, p.cover)

	hasArrival, hasSafetyCut := false, false
	for index, l := range loads {
		isCandidate := p.fixed[index] == allocator.NotFixed
		hasArrival = hasArrival || isCandidate && !l.isRunning && p.cover[index] > 0 && demands[index].MaxAmps > 0
		hasSafetyCut = hasSafetyCut || isCandidate && l.isRunning && p.cover[index] == 0 && l.isUnderPendingSafetyCap
	}
	if hasSafetyCut {
		p.allocateUnderSafetyCaps(limits, demands, loads)
	}
	for index, l := range loads {
		if p.fixed[index] != allocator.NotFixed || !hasArrival && !l.isUnderPendingCap {
			continue
		}
		amps := p.cover[index]
		mustPause := hasSafetyCut && l.isUnderPendingSafetyCap && p.low[index] == 0
		if l.isRunning && demands[index].MaxAmps > 0 && !mustPause {
			amps = max(amps, p.getLowerAmps(index, demands))
		}
		p.targets[index] = min(p.targets[index], amps)
	}
}

// allocateUnderSafetyCaps sets low to what the running vehicles could keep if only
// ratings and safety caps had to hold at once.
func (p *planner) allocateUnderSafetyCaps(limits *policy.Policy, demands []allocator.Demand, loads []load) {
	fixed := slices.Clone(p.fixed)
	for index, l := range loads {
		if fixed[index] == allocator.NotFixed && !l.isRunning {
			fixed[index] = 0
		}
	}
	p.low = make([]unit.Amps, len(loads))
	p.allocator.Allocate(&policy.Policy{Caps: limits.SafetyCaps, Chargers: limits.Chargers}, demands, fixed, p.low)
}

func (p *planner) getLowerAmps(index int, demands []allocator.Demand) unit.Amps {
	return demands[index].GetLowerAmps(p.layout.Chargers[index].MinAmps)
}
