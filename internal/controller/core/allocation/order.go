package allocation

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Order is a charging plan as of one time. A nil *Order means equal sharing.
type Order struct {
	Overlay       *chargeplan.Overlay
	now, planTime unit.StoreTime
}

// SetPlan replaces the plan with one from planTime. plan may be nil.
func (o *Order) SetPlan(plan *chargeplan.Plan, planTime unit.StoreTime) {
	o.Overlay.SetPlan(plan)
	o.now, o.planTime = planTime, planTime
}

// Advance sets the time, and reports whether a part of the plan has expired or is valid again.
func (o *Order) Advance(now unit.StoreTime) (hasChanged bool) {
	previousAge, age := o.now.Sub(o.planTime).Abs(), now.Sub(o.planTime).Abs()
	o.now = now
	return (previousAge < chargeplan.CeilingLifetime) != (age < chargeplan.CeilingLifetime) || (previousAge < chargeplan.Lifetime) != (age < chargeplan.Lifetime)
}

// GetDirective returns what the plan says of a charger.
func (o *Order) GetDirective(index int) chargeplan.Directive {
	if o == nil {
		return chargeplan.Directive{CeilingAmps: unit.Unlimited}
	}
	return o.Overlay.GetDirective(o.now, index)
}

// CloneFor returns an independent order for depot, which may be the result of an edit.
func (o *Order) CloneFor(depot *layout.Layout) *Order {
	if o == nil {
		return nil
	}
	return &Order{o.Overlay.CloneFor(depot), o.now, o.planTime}
}

// CapDeferredVehicles returns limits with the ceilings of the plan's objective, or nil if those lower no vehicle's demand.
func (o *Order) CapDeferredVehicles(limits *policy.Limits, demands []allocator.Demand) (capped *policy.Limits) {
	if o == nil {
		return nil
	}
	for index, demand := range demands {
		// Beside a steady current, the ceiling keeps standby current that the depot needs.
		if d := o.GetDirective(index); d.CeilingAmps >= demand.MaxAmps || d.SteadyAmps > 0 {
			continue
		}
		if amps := o.Overlay.GetCapAmps(index, &limits.Chargers[index], demand); amps < min(demand.MaxAmps, limits.Chargers[index].CapAmps) {
			if capped == nil {
				capped = limits.Clone()
			}
			capped.LowerChargerCap(index, amps)
		}
	}
	return capped
}

// allocateInOrder is Allocator.Allocate under the plan.
func (p *Planner) allocateInOrder(limits *policy.Limits, fixed, targets []unit.Amps) {
	if p.Order != nil {
		limits = p.Order.Overlay.Apply(p.Order.now, limits, p.demands, fixed)
	}
	p.Allocator.Allocate(limits, p.demands, fixed, targets)
}

// capAtTargets keeps a plan's result in an allocation that shares equally. One in the plan's order would give
// the first vehicles the minimums of the last, which cannot be paused for a cut that is merely slow (P8).
func (p *Planner) capAtTargets(limits *policy.Limits, targets []unit.Amps) *policy.Limits {
	if p.Order == nil {
		return limits
	}
	capped := &policy.Limits{Caps: limits.Caps, Chargers: slices.Clone(limits.Chargers)}
	for index, amps := range targets {
		if p.demands[index].MaxAmps > 0 {
			capped.LowerChargerCap(index, amps)
		}
	}
	return capped
}

// keepSlowShares makes its minimum the floor of each charger that is not fast and has a worst-case target. That target is its cap, which raises
// the equal share of a vehicle without a rank. That vehicle could otherwise take the minimum, and a higher floor could take that vehicle's (P8).
func (p *Planner) keepSlowShares(limits *policy.Limits) *policy.Limits {
	if p.Order == nil || len(p.WorstCaseTargets) == 0 {
		return limits
	}
	kept := &policy.Limits{Caps: limits.Caps, Chargers: slices.Clone(limits.Chargers)}
	for index, isFast := range p.isFast {
		if c := &kept.Chargers[index]; !isFast && p.Order.GetDirective(index).Rank > 0 {
			c.FloorAmps = max(c.FloorAmps, min(p.WorstCaseTargets[index], p.GetLowerAmps(index)))
		}
	}
	return kept
}
