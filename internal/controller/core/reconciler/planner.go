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
	// exposureAmps is what the charger may draw, and worstCaseAmps the same after all readings end.
	exposureAmps, worstCaseAmps unit.Amps
	// fixedAmps is what the others' targets leave for a silent charger.
	fixedAmps unit.Amps
	// remainingAmps is what a charger that is not prompt may draw after the stale readings have ended.
	remainingAmps unit.Amps
	// outlastingAmps is what must fit beside grants that run past a stale reading. It is above remainingAmps for a
	// charger that has been silent since a takeover, because the predecessor may have sent it such a grant too.
	outlastingAmps unit.Amps
	// isRunning is set if the charger has a vehicle, and was last granted enough for it.
	isRunning bool
	// followsLimits is set for an uncontrolled charger that answers, and that has neither refused nor exceeded its limit.
	followsLimits bool
	// lacksHeadroom is that of delivery.Progress.
	lacksHeadroom bool
	// needsCuts is set if a circuit above the charger exceeds a cap, now or once a stale reading has ended.
	needsCuts               bool
	isUnderPendingSafetyCap bool
}

func (l *load) getWorstCaseFixed() unit.Amps {
	return min(l.fixedAmps, l.worstCaseAmps)
}

// planner computes targets. docs/rules.md describes the results.
type planner struct {
	layout    *layout.Layout
	allocator *allocator.Allocator
	// The owner of the planner keeps these two current. Only a fast charger may exceed its worst-case share.
	demands []allocator.Demand
	isFast  []bool

	targets []unit.Amps
	// worstCaseTargets is empty unless readings leave the chargers more than they would have without.
	worstCaseTargets []unit.Amps

	fixed, scratch []unit.Amps
	worstCaseLoads []load
}

func newPlanner(depot *layout.Layout, demands []allocator.Demand, isFast []bool) *planner {
	return &planner{layout: depot, allocator: allocator.New(depot), demands: demands, isFast: isFast, targets: make([]unit.Amps, len(demands))}
}

// getWorstCaseTargets returns the targets that would apply without readings.
func (p *planner) getWorstCaseTargets() []unit.Amps {
	if len(p.worstCaseTargets) == 0 {
		return p.targets
	}
	return p.worstCaseTargets
}

func (p *planner) resize(amps []unit.Amps) []unit.Amps {
	return slices.Grow(amps[:0], len(p.targets))[:len(p.targets)]
}

// allocate sets both kinds of targets. loads may be nil if all chargers are prompt. It returns
// limits with the worst-case targets as the caps of the chargers that are not fast.
func (p *planner) allocate(limits *policy.Limits, loads []load) *policy.Limits {
	if p.worstCaseTargets = p.worstCaseTargets[:0]; limits.ExceedsWorstCase() {
		p.worstCaseTargets = p.resize(p.worstCaseTargets)
		p.allocateBesideSilent(getWorstCaseLimits(limits), loads, p.worstCaseTargets, (*load).getWorstCaseFixed)
		if slices.Contains(p.isFast, false) {
			limits = limits.Clone()
		}
		for index, isFast := range p.isFast {
			if !isFast {
				limits.LowerChargerCap(index, p.worstCaseTargets[index])
			}
		}
	}
	p.allocateBesideSilent(limits, loads, p.targets, func(l *load) unit.Amps { return l.fixedAmps })
	return limits
}

// stopsFurtherVehicle reports whether lowered stops a running vehicle that limits keep. It overwrites the targets.
func (p *planner) stopsFurtherVehicle(limits, lowered *policy.Limits, loads []load) bool {
	p.allocate(limits, loads)
	kept := slices.Clone(p.targets)
	p.allocate(lowered, loads)
	return containsIndex(len(loads), func(index int) bool { return loads[index].isRunning && kept[index] > 0 && p.targets[index] == 0 })
}

// allocateBesideSilent takes what silent chargers may draw as a fixed load. The target of
// such a charger is what it would get if all answered, but at most its exposure.
func (p *planner) allocateBesideSilent(limits *policy.Limits, loads []load, targets []unit.Amps, getFixed func(*load) unit.Amps) {
	if !slices.ContainsFunc(loads, func(l load) bool { return l.condition == silent }) {
		p.allocator.Allocate(limits, p.demands, nil, targets)
		return
	}
	p.fixed, p.scratch = p.resize(p.fixed), p.resize(p.scratch)
	for index, l := range loads {
		// One that holds nothing must not cost another one its share.
		// In a minimum pause, no exposure reaches getLowerAmps, so an uncontrolled charger would take its hardware maximum from the others.
		if p.fixed[index] = allocator.NotFixed; l.condition == silent && !l.followsLimits && l.exposureAmps < p.getLowerAmps(index) {
			p.fixed[index] = l.fixedAmps
		}
	}
	p.allocator.Allocate(limits, p.demands, p.fixed, p.scratch)
	for index, l := range loads {
		if l.condition == silent {
			p.fixed[index] = getFixed(&loads[index])
		}
	}
	p.allocator.Allocate(limits, p.demands, p.fixed, targets)
	for index, l := range loads {
		if l.condition != silent {
			continue
		}
		amps, lowerAmps := p.scratch[index], p.getLowerAmps(index)
		// It may still receive grants. Its stop would not be acknowledged, and so would help only a cap.
		if l.isRunning && !p.allocator.IsOverloaded(index) {
			amps = max(amps, min(lowerAmps, p.fixed[index], limits.Chargers[index].CapAmps))
		}
		if targets[index] = min(amps, l.exposureAmps); targets[index] < lowerAmps {
			targets[index] = 0
		}
	}
}

// lowerPromptChargers lowers them by what others may draw above their targets, if a cap or a paused
// vehicle waits for that current. It pauses a vehicle only where that enforces a safety cap sooner (P8).
// It reports whether the targets depend on the exposure of a lagging charger.
func (p *planner) lowerPromptChargers(limits *policy.Limits, loads []load, targets []unit.Amps) (dependsOnExposure bool) {
	hasExcess, hasCandidate := false, false
	p.fixed, p.scratch = p.resize(p.fixed), p.resize(p.scratch)
	for index, l := range loads {
		allocatedAmps := targets[index]
		if l.condition == silent {
			allocatedAmps = l.fixedAmps
		}
		switch {
		case l.condition == prompt && targets[index] > 0:
			p.fixed[index], hasCandidate = allocator.NotFixed, true
		case l.condition == prompt, l.condition == lagging && p.layout.Chargers[index].Draining && !p.layout.Chargers[index].IsForeign:
			// A draining charger also counts on circuits that it is most likely not wired to.
			// But a foreign one may be cut off for 15 s before it counts as silent.
			p.fixed[index] = 0
		default:
			p.fixed[index] = max(l.exposureAmps, l.outlastingAmps, allocatedAmps)
			hasExcess = hasExcess || p.fixed[index] > allocatedAmps
		}
	}
	if !hasExcess || !hasCandidate {
		return false
	}
	lowered := p.scratch
	p.allocator.Allocate(limits, p.demands, p.fixed, lowered)

	hasArrival, hasSafetyCut := false, false
	for index, l := range loads {
		isCandidate := p.fixed[index] == allocator.NotFixed
		hasArrival = hasArrival || isCandidate && !l.isRunning && lowered[index] > 0 && p.demands[index].MaxAmps > 0
		hasSafetyCut = hasSafetyCut || isCandidate && l.isRunning && lowered[index] == 0 && l.isUnderPendingSafetyCap
	}
	var safeAmps []unit.Amps
	if hasSafetyCut {
		safeAmps = p.allocateUnderSafetyCaps(limits, loads)
	}
	for index, l := range loads {
		if p.fixed[index] != allocator.NotFixed || !hasArrival && !l.needsCuts {
			continue
		}
		amps := lowered[index]
		if mustPause := hasSafetyCut && l.isUnderPendingSafetyCap && safeAmps[index] == 0; l.isRunning && !mustPause {
			amps = max(amps, p.getLowerAmps(index))
		}
		targets[index] = min(targets[index], amps)
	}
	return true
}

// lowerForForeignChargers is lowerPromptChargers for slow chargers too, if one that drains in another depot
// is overdue. That one may be cut off, and then even a slow cut enforces a cap sooner than its timeout.
func (p *planner) lowerForForeignChargers(limits *policy.Limits, loads []load) (dependsOnExposure bool) {
	isOverdue := func(index int) bool { return loads[index].condition == lagging && p.layout.Chargers[index].IsForeign }
	if !containsIndex(len(loads), isOverdue) {
		return false
	}
	covering := slices.Clone(loads)
	for index, l := range loads {
		if l.condition == lagging && !isOverdue(index) {
			covering[index].condition = prompt
		}
	}
	return p.lowerPromptChargers(limits, covering, p.targets)
}

// lowerPromptShares is lowerPromptChargers for the time after the readings. Without it, a vehicle whose
// worst-case share a slow charger still holds would stop with a meter, although the others could spare that share.
func (p *planner) lowerPromptShares(limits *policy.Limits, loads []load) (dependsOnExposure bool) {
	if !p.isShareMissing(loads) {
		return false
	}
	p.worstCaseLoads = p.worstCaseLoads[:0]
	for index, l := range loads {
		// A fast charger runs on without a share, so its share may go to a vehicle that the rules prefer.
		p.worstCaseLoads = append(p.worstCaseLoads, load{
			condition: l.condition, exposureAmps: l.worstCaseAmps, fixedAmps: l.getWorstCaseFixed(), isRunning: l.isRunning && !p.isFast[index],
		})
	}
	return p.lowerPromptChargers(getWorstCaseLimits(limits), p.worstCaseLoads, p.worstCaseTargets)
}

// isShareMissing reports whether a vehicle has a worst-case target, but not yet a share that it could charge with.
func (p *planner) isShareMissing(loads []load) bool {
	return containsIndex(len(p.worstCaseTargets), func(index int) bool {
		return p.demands[index].MaxAmps > 0 && p.worstCaseTargets[index] > 0 && loads[index].worstCaseAmps < p.getLowerAmps(index)
	})
}

func getWorstCaseLimits(limits *policy.Limits) *policy.Limits {
	return &policy.Limits{Caps: limits.WorstCaseCaps, Chargers: limits.Chargers}
}

// allocateUnderSafetyCaps returns what the running vehicles could keep if only
// ratings and safety caps had to hold at once.
func (p *planner) allocateUnderSafetyCaps(limits *policy.Limits, loads []load) []unit.Amps {
	fixed, targets := slices.Clone(p.fixed), make([]unit.Amps, len(loads))
	for index, l := range loads {
		if fixed[index] == allocator.NotFixed && !l.isRunning {
			fixed[index] = 0
		} else if l.condition != prompt {
			fixed[index] = min(fixed[index], l.remainingAmps) // Its increase can wait.
		}
	}
	p.allocator.Allocate(&policy.Limits{Caps: limits.SafetyCaps, Chargers: limits.Chargers}, p.demands, fixed, targets)
	return targets
}

func (p *planner) getLowerAmps(index int) unit.Amps {
	return p.demands[index].GetLowerAmps(p.layout.Chargers[index].MinAmps)
}
