package chargeplan

import (
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// urgentLaxityMinutes is the laxity at which a job ignores the objective, whatever the flows found.
const urgentLaxityMinutes = 30

// division divides the capacity of one step among jobs.
type division struct {
	layout *layout.Layout
	// defers applies the step's budget and the jobs' highest prices.
	defers     bool
	headroom   headroom
	budgetAmps int64
	// heldHeadroom is what the caps leave the uncontrolled jobs, whose chargers may have steps for them.
	heldHeadroom headroom
	usableLimits policy.Limits
	// hasSteadyTurn is set from outageSteady on. standbyJobs is nil below outageStandby.
	hasSteadyTurn   bool
	standbyJobs     []*job
	offlineHeadroom headroom
	// keepsStandby is set if the latest call has left a claim below its maximum beside standby current.
	keepsStandby bool
	// claims and isDeferred are indexed like the latest call's states.
	claims     []claim
	isDeferred []bool
}

// newDivision returns one that follows the objective and the outage mode, or else only the order.
func (p *Planner) newDivision(isOrderOnly bool) *division {
	d := &division{layout: p.snapshot.Layout}
	if !isOrderOnly {
		if d.defers, d.hasSteadyTurn = p.defers, p.plan.outageMode >= outageSteady; p.plan.outageMode == outageStandby {
			d.standbyJobs = p.listStandbyJobs()
		}
	}
	return d
}

// setUsableLimits sets usable to the step's limits less each remainder that is too small for a waiting job's minimum beside the others' full currents.
func (d *division) setUsableLimits(usable *policy.Limits, current *step, states []*progress) {
	d.divideStep(current, states, func(s *progress) unit.Amps {
		return s.convertToLimit(s.profile.getRate(s.expectedCharge - s.deliveredCharge))
	})
	usable.Caps, usable.Chargers = append(usable.Caps[:0], current.limits.Caps...), current.limits.Chargers
	for index := range d.claims {
		for _, counter := range d.claims[index].counters {
			if unusedAmps := d.headroom[counter]; d.claims[index].amps == 0 && unusedAmps > 0 && unusedAmps < d.claims[index].minAmps {
				usable.Caps[counter] = current.limits.Caps[counter] - unusedAmps
			}
		}
	}
}

// divideMeans gives each job its mean current in a step, so that one that finishes or leaves frees the rest.
func (d *division) divideMeans(current *step, states []*progress) {
	usable := *current
	d.setUsableLimits(&d.usableLimits, current, states)
	usable.limits = &d.usableLimits
	d.divideStep(&usable, states, func(s *progress) unit.Amps {
		return s.convertToLimit(divideRoundingUp(s.getStepCharge(current), current.getMinutes()))
	})
}

// divideStep serves the protected currents, then the jobs that cannot be deferred, and then the others, each in the order of states.
func (d *division) divideStep(current *step, states []*progress, getMaxAmps func(*progress) unit.Amps) {
	d.headroom, d.budgetAmps = append(d.headroom[:0], current.limits.Caps...), current.budgetAmps
	d.claims, d.isDeferred = d.claims[:0], d.isDeferred[:0]
	d.heldHeadroom = append(d.heldHeadroom[:0], current.totalLimits.Caps...)
	for index, state := range states {
		maxAmps := min(getMaxAmps(state), state.drawAmps)
		if counters := d.layout.Chargers[state.session.Charger].Counters; state.session.IsUncontrolled {
			maxAmps = max(min(maxAmps, d.heldHeadroom.getAmps(counters)), 0)
			d.heldHeadroom.takeAmps(counters, maxAmps)
		}
		d.claims = append(d.claims, claim{
			counters: state.charger.Counters, minAmps: min(state.minAmps, maxAmps),
			maxAmps: min(maxAmps, current.limits.Chargers[state.session.Charger].CapAmps),
		})
		d.isDeferred = append(d.isDeferred, d.defers && state.canWait(current))
		d.raiseClaim(index, state, state.result.protectedAmps)
	}
	for start, end := 0, 0; start < len(states); start = end {
		for ; end < len(states) && states[end].priority == states[start].priority; end++ {
			if d.hasSteadyTurn {
				d.raiseClaim(end, states[end], states[end].getSteadyAmps(current))
			}
		}
		// Standby current is taken only from the lowest priority, so that it pauses no vehicle.
		hasStandby := d.standbyJobs != nil && end == len(states) && states[start].priority <= 0 && d.reserveStandby(current, states)
		d.keepsStandby = false
		for index := start; index < end; index++ {
			if !d.isDeferred[index] {
				d.raiseClaim(index, states[index], unit.Unlimited)
			}
			d.keepsStandby = d.keepsStandby || hasStandby && d.claims[index].amps < d.claims[index].maxAmps
		}
	}
	for index, state := range states {
		if !d.isDeferred[index] {
			continue
		}
		c, allowedAmps := &d.claims[index], int64(0)
		if current.price <= state.maxPrice && d.budgetAmps > 0 {
			allowedAmps = max(int64(c.amps)+divideRoundingUp(d.budgetAmps, state.phaseCount), int64(c.minAmps))
		}
		d.raiseClaim(index, state, unit.Amps(min(allowedAmps, int64(c.maxAmps))))
		d.isDeferred[index] = allowedAmps < int64(c.maxAmps) && c.amps < c.maxAmps
	}
}

func (d *division) raiseClaim(index int, state *progress, amps unit.Amps) {
	previousAmps := d.claims[index].amps
	d.headroom.raiseClaim(&d.claims[index], amps)
	d.budgetAmps -= int64(d.claims[index].amps-previousAmps) * state.phaseCount
}

// canWait reports whether the objective may hold the job back in a step.
func (s *progress) canWait(current *step) bool {
	return s.isFlexible && !s.session.MustNotWait && s.priority <= 0 && s.departureMinute-current.startMinute-s.getHighMinutes() > urgentLaxityMinutes
}

// findLimitingCircuit returns the id of the outermost circuit that keeps a claim below its maximum, or "".
func (d *division) findLimitingCircuit(index int) (id string) {
	c := &d.claims[index]
	for _, counter := range c.counters {
		if c.amps < c.maxAmps && d.headroom[counter] < max(c.minAmps-c.amps, 1) {
			id = d.layout.Circuits[d.layout.GetCircuit(counter)].ID
		}
	}
	return id
}
