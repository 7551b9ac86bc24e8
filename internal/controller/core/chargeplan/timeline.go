package chargeplan

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	horizonMinutes = 48 * 60
	stepMinutes    = 15
	// unknownPrice is above every price.
	unknownPrice = math.MaxInt64
)

// step is an interval with constant limits. It ends at a quarter of an hour, or at a change of the limits.
type step struct {
	startMinute, endMinute int64
	// limits is totalLimits less the held currents.
	limits, totalLimits *policy.Limits
	// usableCaps is set for a slot, as by setUsableLimits.
	usableCaps []unit.Amps
	price      int64
	// budgetAmps is what the objective allows at the root, as a sum over the phases.
	budgetAmps int64
}

func (s *step) getMinutes() int64 { return s.endMinute - s.startMinute }

func (p *Planner) convertToTime(minute int64) unit.StoreTime {
	return p.snapshot.Now.Add(time.Duration(minute) * time.Minute)
}

// getClockMinute returns the minute since the Unix epoch, which aligns steps with tariffs and meters.
func (p *Planner) getClockMinute(minute int64) int64 {
	return max(int64(p.snapshot.Now), 0)/time.Minute.Microseconds() + minute
}

// holdCurrents lowers the steps' limits by the currents that no plan can give to another vehicle.
func (p *Planner) holdCurrents() {
	heldAmps := p.listHeldAmps()
	if !slices.ContainsFunc(heldAmps, func(amps unit.Amps) bool { return amps > 0 }) {
		return
	}
	for index := range p.steps {
		current := &p.steps[index]
		if index > 0 && current.totalLimits == p.steps[index-1].totalLimits {
			current.limits = p.steps[index-1].limits
			continue
		}
		current.limits = &policy.Limits{Caps: slices.Clone(current.limits.Caps), Chargers: current.limits.Chargers}
		for charger, amps := range heldAmps {
			for _, counter := range p.snapshot.Layout.Chargers[charger].Counters {
				current.limits.Caps[counter] = max(current.limits.Caps[counter]-max(amps, 0), 0)
			}
		}
	}
}

// listHeldAmps returns, by charger, the currents of the uncontrolled ones, and the reserved standby currents of those that no job uses.
func (p *Planner) listHeldAmps() []unit.Amps {
	s := p.snapshot
	heldAmps := make([]unit.Amps, len(s.Layout.Chargers))
	if s.Layout.ReserveStandby {
		p.overlay.baseline.Allocate(s.Limits, p.demands, p.listFixedAmps(), heldAmps)
	}
	for index := range p.jobs {
		if j := &p.jobs[index]; j.session.IsUncontrolled {
			heldAmps[j.session.Charger] = j.drawAmps
		} else {
			heldAmps[j.session.Charger] = 0
		}
	}
	for charger, amps := range s.HeldAmps[:min(len(s.HeldAmps), len(heldAmps))] {
		heldAmps[charger] = max(heldAmps[charger], amps)
	}
	return heldAmps
}

// listSteps fills p.steps, up to the last departure or the horizon.
func (p *Planner) listSteps(changes []LimitChange, prices []Price) {
	endMinute := int64(1)
	for index := range p.jobs {
		endMinute = max(endMinute, min(p.jobs[index].departureMinute, horizonMinutes))
	}
	p.steps = p.steps[:0]
	for minute, limits := int64(0), p.snapshot.Limits; minute < endMinute; {
		start := p.convertToTime(minute)
		for minute > 0 && len(changes) > 0 && changes[0].Start <= start {
			limits, changes = changes[0].Limits, changes[1:]
		}
		next := step{startMinute: minute, limits: limits, totalLimits: limits, price: unknownPrice, budgetAmps: unlimitedBudget}
		next.endMinute = minute + stepMinutes - p.getClockMinute(minute)%stepMinutes
		if len(changes) > 0 && changes[0].Start < p.convertToTime(next.endMinute) {
			next.endMinute = minute + divideRoundingUp(int64(max(changes[0].Start, start+1).Sub(start)), int64(time.Minute))
		}
		for len(prices) > 0 && prices[0].End <= start {
			prices = prices[1:]
		}
		if len(prices) > 0 && prices[0].Start <= start {
			next.price = prices[0].Amount
		}
		p.steps, minute = append(p.steps, next), next.endMinute
	}
}
