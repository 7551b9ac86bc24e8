// Package allocation computes a depot's targets and its demand on the totals. Package allocator shares
// current among chargers that follow at once; this one allows for those that are slow or silent, and for meters.
// It reads only its arguments, so the reconciler and previews use the same code.
package allocation

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Condition says how far the allocation can rely on a charger to follow its target.
type Condition uint8

// A charger is Prompt unless it is Lagging, or Silent, which counts as a fixed load.
const (
	Prompt Condition = iota
	// Lagging follows, but late: it is overdue, known to be slow, or its vehicle must settle.
	Lagging
	Silent
)

// Load is what the planner needs to know of a charger while any is not prompt.
type Load struct {
	Condition Condition
	// ExposureAmps is what the charger may draw, and WorstCaseAmps the same after all readings end.
	ExposureAmps, WorstCaseAmps unit.Amps
	// FixedAmps is what the others' targets leave for a silent charger.
	FixedAmps unit.Amps
	// RemainingAmps is what a charger that is not prompt may draw after the stale readings have ended.
	RemainingAmps unit.Amps
	// OutlastingAmps is what must fit beside grants that run past a stale reading. It is above RemainingAmps for a
	// charger that has been silent since a takeover, because the predecessor may have sent it such a grant too.
	OutlastingAmps unit.Amps
	// IsRunning is set if the charger has a vehicle, and was last granted enough for it.
	IsRunning bool
	// FollowsLimits is set for an uncontrolled charger that answers, and that has neither refused nor exceeded its limit.
	FollowsLimits bool
	// These two are those of delivery.Progress.
	LacksHeadroom, MayBeFast bool
	// NeedsCuts is set if a circuit above the charger exceeds a cap, now or once a stale reading has ended.
	NeedsCuts               bool
	IsUnderPendingSafetyCap bool
}

func (l *Load) getWorstCaseFixed() unit.Amps {
	return min(l.FixedAmps, l.WorstCaseAmps)
}

// Planner computes targets. docs/rules.md describes the results.
type Planner struct {
	layout    *layout.Layout
	Allocator *allocator.Allocator
	// Order is nil without a charging plan.
	Order *Order
	// The owner of the planner keeps these two current. Only a fast charger may exceed its worst-case share.
	demands []allocator.Demand
	isFast  []bool

	Targets []unit.Amps
	// WorstCaseTargets is empty unless readings leave the chargers more than they would have without.
	WorstCaseTargets []unit.Amps

	// OrderedShares is empty unless there is an Order, and is WorstCaseTargets before any is lowered for a slow neighbour.
	OrderedShares []unit.Amps

	fixed, scratch []unit.Amps
	worstCaseLoads []Load
}

// NewPlanner retains demands and isFast, which are indexed like depot.Chargers.
func NewPlanner(depot *layout.Layout, demands []allocator.Demand, isFast []bool) *Planner {
	return &Planner{layout: depot, Allocator: allocator.New(depot), demands: demands, isFast: isFast, Targets: make([]unit.Amps, len(demands))}
}

// GetWorstCaseTargets returns the targets that would apply without readings.
func (p *Planner) GetWorstCaseTargets() []unit.Amps {
	if len(p.WorstCaseTargets) == 0 {
		return p.Targets
	}
	return p.WorstCaseTargets
}

func (p *Planner) resize(amps []unit.Amps) []unit.Amps {
	return slices.Grow(amps[:0], len(p.Targets))[:len(p.Targets)]
}

// Allocate sets both kinds of targets. loads may be nil if all chargers are prompt. It returns
// limits with the worst-case targets as the caps of the chargers that are not fast.
func (p *Planner) Allocate(limits *policy.Limits, loads []Load) *policy.Limits {
	if p.WorstCaseTargets = p.WorstCaseTargets[:0]; limits.ExceedsWorstCase() {
		p.WorstCaseTargets = p.resize(p.WorstCaseTargets)
		p.allocateBesideSilent(getWorstCaseLimits(limits), loads, p.WorstCaseTargets, (*Load).getWorstCaseFixed)
		if slices.Contains(p.isFast, false) {
			limits = limits.Clone()
		}
		for index, isFast := range p.isFast {
			if !isFast {
				limits.LowerChargerCap(index, p.WorstCaseTargets[index])
			}
		}
	}
	if p.OrderedShares = p.OrderedShares[:0]; p.Order != nil {
		p.OrderedShares = append(p.OrderedShares, p.WorstCaseTargets...)
	}
	p.allocateBesideSilent(p.keepSlowShares(limits), loads, p.Targets, func(l *Load) unit.Amps { return l.FixedAmps })
	return limits
}

// StopsFurtherVehicle reports whether lowered stops a running vehicle that limits keep. It overwrites the targets.
func (p *Planner) StopsFurtherVehicle(limits, lowered *policy.Limits, loads []Load) bool {
	p.Allocate(limits, loads)
	kept := slices.Clone(p.Targets)
	p.Allocate(lowered, loads)
	return layout.ContainsIndex(len(loads), func(index int) bool { return loads[index].IsRunning && kept[index] > 0 && p.Targets[index] == 0 })
}

// allocateBesideSilent takes what silent chargers may draw as a fixed load. The target of
// such a charger is what it would get if all answered, but at most its exposure.
func (p *Planner) allocateBesideSilent(limits *policy.Limits, loads []Load, targets []unit.Amps, getFixed func(*Load) unit.Amps) {
	if !slices.ContainsFunc(loads, func(l Load) bool { return l.Condition == Silent }) {
		p.allocateInOrder(limits, nil, targets)
		return
	}
	p.fixed, p.scratch = p.resize(p.fixed), p.resize(p.scratch)
	for index, l := range loads {
		// One that holds nothing must not cost another one its share.
		// In a minimum pause, no exposure reaches GetLowerAmps, so an uncontrolled charger would take its hardware maximum from the others.
		if p.fixed[index] = allocator.NotFixed; l.Condition == Silent && !l.FollowsLimits && l.ExposureAmps < p.GetLowerAmps(index) {
			p.fixed[index] = l.FixedAmps
		}
	}
	p.allocateInOrder(limits, p.fixed, p.scratch)
	for index, l := range loads {
		if l.Condition == Silent {
			p.fixed[index] = getFixed(&loads[index])
		}
	}
	p.allocateInOrder(limits, p.fixed, targets)
	for index, l := range loads {
		if l.Condition != Silent {
			continue
		}
		amps, lowerAmps := p.scratch[index], p.GetLowerAmps(index)
		// It may still receive grants. Its stop would not be acknowledged, and so would help only a cap.
		if l.IsRunning && !p.Allocator.IsOverloaded(index) {
			amps = max(amps, min(lowerAmps, p.fixed[index], limits.Chargers[index].CapAmps))
		}
		if targets[index] = min(amps, l.ExposureAmps); targets[index] < lowerAmps {
			targets[index] = 0
		}
	}
}

// LowerPromptChargers lowers them by what others may draw above their targets, if a cap or a paused
// vehicle waits for that current. It pauses a vehicle only where that enforces a safety cap sooner (P8).
// It reports whether the targets depend on the exposure of a lagging charger.
func (p *Planner) LowerPromptChargers(limits *policy.Limits, loads []Load, targets []unit.Amps) (dependsOnExposure bool) {
	hasExcess, hasCandidate := false, false
	p.fixed, p.scratch = p.resize(p.fixed), p.resize(p.scratch)
	for index, l := range loads {
		allocatedAmps := targets[index]
		if l.Condition == Silent {
			allocatedAmps = l.FixedAmps
		}
		switch {
		case l.Condition == Prompt && targets[index] > 0:
			p.fixed[index], hasCandidate = allocator.NotFixed, true
		case l.Condition == Prompt, l.Condition == Lagging && p.layout.Chargers[index].Draining && !p.layout.Chargers[index].IsForeign:
			// A draining charger also counts on circuits that it is most likely not wired to.
			// But a foreign one may be cut off for 15 s before it counts as silent.
			p.fixed[index] = 0
		default:
			p.fixed[index] = max(l.ExposureAmps, l.OutlastingAmps, allocatedAmps)
			hasExcess = hasExcess || p.fixed[index] > allocatedAmps
		}
	}
	if !hasExcess || !hasCandidate {
		return false
	}
	lowered := p.scratch
	p.Allocator.Allocate(p.capAtTargets(limits, targets), p.demands, p.fixed, lowered)

	hasArrival, hasSafetyCut := false, false
	for index, l := range loads {
		isCandidate := p.fixed[index] == allocator.NotFixed
		hasArrival = hasArrival || isCandidate && !l.IsRunning && lowered[index] > 0 && p.demands[index].MaxAmps > 0
		hasSafetyCut = hasSafetyCut || isCandidate && l.IsRunning && lowered[index] == 0 && l.IsUnderPendingSafetyCap
	}
	var safeAmps []unit.Amps
	if hasSafetyCut {
		safeAmps = p.allocateUnderSafetyCaps(limits, loads)
	}
	for index, l := range loads {
		if p.fixed[index] != allocator.NotFixed || !hasArrival && !l.NeedsCuts {
			continue
		}
		amps := lowered[index]
		if mustPause := hasSafetyCut && l.IsUnderPendingSafetyCap && safeAmps[index] == 0; l.IsRunning && !mustPause {
			amps = max(amps, p.GetLowerAmps(index))
		}
		targets[index] = min(targets[index], amps)
	}
	return true
}

// LowerForForeignChargers is LowerPromptChargers for slow chargers too, if one that drains in another depot
// is overdue. That one may be cut off, and then even a slow cut enforces a cap sooner than its timeout.
func (p *Planner) LowerForForeignChargers(limits *policy.Limits, loads []Load) (dependsOnExposure bool) {
	isOverdue := func(index int) bool { return loads[index].Condition == Lagging && p.layout.Chargers[index].IsForeign }
	if !layout.ContainsIndex(len(loads), isOverdue) {
		return false
	}
	covering := slices.Clone(loads)
	for index, l := range loads {
		if l.Condition == Lagging && !isOverdue(index) {
			covering[index].Condition = Prompt
		}
	}
	return p.LowerPromptChargers(limits, covering, p.Targets)
}

// LowerPromptShares is LowerPromptChargers for the time after the readings. Without it, a vehicle whose
// worst-case share a slow charger still holds would stop with a meter, although the others could spare that share.
func (p *Planner) LowerPromptShares(limits *policy.Limits, loads []Load) (dependsOnExposure bool) {
	if !p.isShareMissing(loads, nil) {
		return false
	}
	p.worstCaseLoads = p.worstCaseLoads[:0]
	for index, l := range loads {
		// A fast charger runs on without a share, so its share may go to a vehicle that the rules prefer.
		p.worstCaseLoads = append(p.worstCaseLoads, Load{
			Condition: l.Condition, ExposureAmps: l.WorstCaseAmps, FixedAmps: l.getWorstCaseFixed(), IsRunning: l.IsRunning && !p.isFast[index],
		})
	}
	return p.LowerPromptChargers(getWorstCaseLimits(limits), p.worstCaseLoads, p.WorstCaseTargets)
}

// isShareMissing reports whether a vehicle has a worst-case target, but not yet a share that it could charge with.
// Unless orderedShares is empty, it leaves out those that have none in it.
func (p *Planner) isShareMissing(loads []Load, orderedShares []unit.Amps) bool {
	return layout.ContainsIndex(len(p.WorstCaseTargets), func(index int) bool {
		isPaused := len(orderedShares) > 0 && orderedShares[index] == 0
		return !isPaused && p.demands[index].MaxAmps > 0 && p.WorstCaseTargets[index] > 0 && loads[index].WorstCaseAmps < p.GetLowerAmps(index)
	})
}

func getWorstCaseLimits(limits *policy.Limits) *policy.Limits {
	return &policy.Limits{Caps: limits.WorstCaseCaps, Chargers: limits.Chargers}
}

// allocateUnderSafetyCaps returns what the running vehicles could keep if only
// ratings and safety caps had to hold at once.
func (p *Planner) allocateUnderSafetyCaps(limits *policy.Limits, loads []Load) []unit.Amps {
	fixed, targets := slices.Clone(p.fixed), make([]unit.Amps, len(loads))
	for index, l := range loads {
		if fixed[index] == allocator.NotFixed && !l.IsRunning {
			fixed[index] = 0
		} else if l.Condition != Prompt {
			fixed[index] = min(fixed[index], l.RemainingAmps) // Its increase can wait.
		}
	}
	p.Allocator.Allocate(&policy.Limits{Caps: limits.SafetyCaps, Chargers: limits.Chargers}, p.demands, fixed, targets)
	return targets
}

// GetLowerAmps returns the lowest target other than 0 A that the charger can use.
func (p *Planner) GetLowerAmps(index int) unit.Amps {
	return p.demands[index].GetLowerAmps(p.layout.Chargers[index].MinAmps)
}

// LowerForUnknownLimits makes room for the OCPP chargers that cannot be granted their minimum. Two that hold 8 A each
// may count as 16 A each after a takeover, until they accept a grant. Under a cap of 22 A, only 0 A would then fit
// beside a third charger's standby current. All others yield what they can without a pause, because one
// accepted grant frees the room for the next (P8).
func (p *Planner) LowerForUnknownLimits(limits *policy.Limits, loads []Load) (dependsOnExposure bool) {
	if !slices.ContainsFunc(loads, func(l Load) bool { return l.LacksHeadroom && l.Condition != Silent }) {
		return false
	}
	present, worstCase := make([]Load, len(loads)), make([]Load, len(loads))
	for index, l := range loads {
		switch {
		case l.Condition == Silent:
		case l.LacksHeadroom:
			l.Condition = Lagging
		default:
			l.Condition = Prompt
		}
		l.NeedsCuts, l.IsUnderPendingSafetyCap = true, false
		present[index] = l
		l.ExposureAmps, l.FixedAmps = l.WorstCaseAmps, l.getWorstCaseFixed()
		worstCase[index] = l
	}
	p.LowerPromptChargers(limits, present, p.Targets)
	if len(p.WorstCaseTargets) > 0 {
		p.LowerPromptChargers(getWorstCaseLimits(limits), worstCase, p.WorstCaseTargets)
	}
	return true
}

// FreezeCounter replaces the cap on a counter with the present limits of its chargers.
func FreezeCounter(depot *layout.Layout, limits *policy.Limits, counter int32, getKeptLimit func(index int) unit.Amps) {
	limits.RemoveCap(counter)
	for index := range depot.IterateChargers(counter) {
		limits.LowerChargerCap(index, getKeptLimit(index))
	}
}
