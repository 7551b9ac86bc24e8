package chargeplan

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Planner holds scratch space, which any depot can reuse. Results do not depend on earlier
// calls. The zero value is ready for use. It is not safe for concurrent use.
type Planner struct {
	snapshot *Snapshot
	plan     *Plan
	jobs     []job
	needs    needModel
	// slots merges steps into fewer intervals, for the networks.
	steps, slots []step
	networks     []network
	// defers is set if the objective applies.
	defers  bool
	overlay *Overlay
	// demands is indexed by charger.
	demands []allocator.Demand
}

// ComputePlan returns the full plan of a snapshot.
func (p *Planner) ComputePlan(snapshot *Snapshot) *Plan {
	return p.computePlan(snapshot, true)
}

// LacksCapacity reports whether the plan leaves a vehicle short because others need the same current.
func (p *Plan) LacksCapacity() bool {
	return p.IsInfeasible || slices.ContainsFunc(p.Vehicles, func(v Vehicle) bool { return v.IsShed || v.ShortfallReason == ShortfallCapacity })
}

// ComputeOrder returns a plan that has the urgency order and its forecast, and neither sheds nor
// defers. It solves no flow, and so leaves IsInfeasible and DeficitWh unset.
func (p *Planner) ComputeOrder(snapshot *Snapshot) *Plan {
	return p.computePlan(snapshot, false)
}

func (p *Planner) computePlan(snapshot *Snapshot, solvesFlows bool) *Plan {
	plan := &Plan{Time: snapshot.Now, Vehicles: make([]Vehicle, len(snapshot.Sessions)), layout: snapshot.Layout}
	for index := range snapshot.Sessions {
		plan.Vehicles[index] = Vehicle{SessionID: snapshot.Sessions[index].ID, Charger: snapshot.Sessions[index].Charger, CeilingAmps: unit.Unlimited}
	}
	if snapshot.Layout == nil || snapshot.Layout.Root == layout.NoCircuit || !matchesLayout(snapshot.Limits, snapshot.Layout) {
		plan.Problem = "the depot has no circuits, or the limits are those of another layout"
		return plan
	}
	p.snapshot, p.plan, p.defers = snapshot, plan, false
	changes, prices := snapshot.LimitChanges, snapshot.Prices
	if plan.Problem = checkLimitChanges(snapshot); plan.Problem != "" {
		changes, solvesFlows = nil, false
	}
	if problem := checkObjective(snapshot); problem != "" || snapshot.Objective != ObjectiveCost {
		plan.Problem, prices = cmp.Or(plan.Problem, problem), nil
	}
	p.listJobs()
	p.listSteps(changes, prices)
	p.protectEqualShares()
	p.holdCurrents()
	if solvesFlows {
		p.buildNetworks()
		p.defers = !p.shedJobs() && plan.Problem == "" && p.setBudgets()
	}
	plan.outageMode = p.chooseOutageMode(solvesFlows)
	p.setRanks()
	p.forecastCharging()
	p.setFloors()
	return plan
}

func matchesLayout(limits *policy.Limits, depot *layout.Layout) bool {
	return limits != nil && len(limits.Caps) == len(depot.MaxBaseLoad) && len(limits.Chargers) == len(depot.Chargers)
}

func checkLimitChanges(s *Snapshot) (problem string) {
	for index, change := range s.LimitChanges {
		if !matchesLayout(change.Limits, s.Layout) || index > 0 && change.Start < s.LimitChanges[index-1].Start {
			return fmt.Sprintf("limit change %d is out of order, or for another layout", index)
		}
	}
	return ""
}

// maxPriceAmount bounds the magnitude of a plausible price.
const maxPriceAmount = 1 << 40

func checkObjective(s *Snapshot) (problem string) {
	switch s.Objective {
	case ObjectiveNone, ObjectivePeak:
		return ""
	case ObjectiveCost:
		for index, price := range s.Prices {
			if price.Start >= price.End || index > 0 && price.Start < s.Prices[index-1].End || price.Amount > maxPriceAmount || price.Amount < -maxPriceAmount {
				return fmt.Sprintf("price %d is empty, out of order, or has an implausible amount", index)
			}
		}
		if !slices.ContainsFunc(s.Prices, func(price Price) bool { return price.Start <= s.Now && s.Now < price.End }) {
			return "the present price is unknown"
		}
		return ""
	}
	return fmt.Sprintf("objective %q is unknown", s.Objective)
}

// protectEqualShares sets p.demands, and protects the current that each job without a departure has without a plan.
func (p *Planner) protectEqualShares() {
	depot := p.snapshot.Layout
	if p.overlay == nil || p.overlay.layout != depot {
		p.overlay, p.demands = NewOverlay(depot), make([]allocator.Demand, len(depot.Chargers))
	}
	clear(p.demands)
	for index := range p.jobs {
		if j := &p.jobs[index]; !j.session.IsExpected {
			p.demands[j.session.Charger] = allocator.Demand{MinAmps: j.minAmps, MaxAmps: j.result.usableAmps, EnergyWh: j.session.getDeliveredWh(), IsUnresumable: j.session.CannotResume}
		}
	}
	if !slices.ContainsFunc(p.jobs, func(j job) bool { return j.result.sharesEqually }) {
		return
	}
	targets := make([]unit.Amps, len(depot.Chargers))
	p.overlay.baseline.Allocate(p.snapshot.Limits, p.demands, p.listFixedAmps(), targets)
	for index := range p.jobs {
		if j := &p.jobs[index]; j.result.sharesEqually {
			j.result.protectedAmps, j.departureMinute = targets[j.session.Charger], p.steps[len(p.steps)-1].endMinute
		}
	}
}

// listFixedAmps returns the allocator's fixed loads, or nil for none.
func (p *Planner) listFixedAmps() (fixedAmps []unit.Amps) {
	for index := range p.jobs {
		if j := &p.jobs[index]; j.session.IsUncontrolled && !j.session.IsExpected {
			if fixedAmps == nil {
				fixedAmps = slices.Repeat([]unit.Amps{allocator.NotFixed}, len(p.demands))
			}
			fixedAmps[j.session.Charger] = j.result.usableAmps
		}
	}
	return fixedAmps
}

// setFloors gives each vehicle the current that the overlay and the allocator give it, and the reason if that is 0.
func (p *Planner) setFloors() {
	s, fixedAmps := p.snapshot, p.listFixedAmps()
	targets := make([]unit.Amps, len(p.demands))
	p.overlay.SetPlan(p.plan)
	p.overlay.baseline.Allocate(p.overlay.Apply(s.Now, s.Limits, p.demands, fixedAmps), p.demands, fixedAmps, targets)
	for index := range p.jobs {
		j := &p.jobs[index]
		if !j.session.IsExpected {
			j.result.FloorAmps = targets[j.session.Charger]
		}
		if j.result.FloorAmps > 0 {
			j.result.Start = s.Now
			if j.result.ShortfallWh == 0 {
				j.result.LimitingCircuit = ""
			}
		} else {
			j.result.WaitReason = p.getWaitReason(j)
		}
	}
}

func (p *Planner) getWaitReason(j *job) WaitReason {
	switch {
	case j.session.IsExpected:
		return WaitNotPlugged
	case j.session.IsUncontrolled:
		return WaitUncontrolled
	case j.getSoloAmps(p.snapshot.Limits) == 0:
		return WaitCap
	case j.result.IsShed:
		return WaitShed
	case j.result.CeilingAmps > 0:
		return WaitOrder
	}
	return p.snapshot.Objective.GetCeilingReason()
}
