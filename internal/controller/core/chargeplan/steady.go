package chargeplan

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// A vehicle's steady current is the lowest constant limit that meets its need in time. It has two uses:
//
//   - A limit that follows a taper downwards changes every few minutes, and is partly unused in between. A steady one is neither.
//   - A depot that goes offline without a site node keeps only the limits that it had. Each vehicle with its steady current is then charged.

const (
	// steadyMarginMinutes is the time before its departure at which a vehicle with its steady current is full.
	steadyMarginMinutes = 45
	// taperMarginMinutes replaces that for the limit in the taper, where the need is known better.
	taperMarginMinutes = 30
	// A steady current stays from plan to plan until it is above maxSteadyPercent of the needed one.
	maxSteadyPercent = 130
	// modeHysteresisPermille lowers the margin of an outage mode that the previous plan has had.
	modeHysteresisPermille = 30
)

// outageMode is how far a plan prepares for an outage. Each includes those before it.
type outageMode int

const (
	// outageIgnored gives each rank its full current.
	outageIgnored outageMode = iota
	// outageSteady first gives each rank its steady current.
	outageSteady
	// outageStandby then leaves the steady currents of the expected vehicles unused, so that their chargers can hold them as fallbacks.
	outageStandby
)

// outageMargins has the slack that each mode needs. Steady currents reveal the true needs late, and standby current is capacity that is lost.
var outageMargins = [...]margins{outageSteady: {chargePermille: 60, minutes: 20}, outageStandby: {chargePermille: 400, minutes: 40}}

// chooseOutageMode returns the highest mode that costs no departure. Without solvesFlows, it is the one that pauses the fewest vehicles.
func (p *Planner) chooseOutageMode(solvesFlows bool) (mode outageMode) {
	s := p.snapshot
	switch {
	case s.Layout.OfflineLimits == nil || s.Layout.HasSite || s.Objective != ObjectiveNone:
		return outageIgnored
	case !solvesFlows:
		return outageSteady
	case slices.ContainsFunc(p.plan.Vehicles, func(v Vehicle) bool { return v.IsShed }):
		return outageIgnored
	}
	highest := outageSteady
	if slices.ContainsFunc(p.jobs, func(j job) bool { return p.needsStandby(&j) }) {
		highest = outageStandby
	}
	for mode = highest; mode > outageIgnored; mode-- {
		m := outageMargins[mode]
		if s.Previous != nil && s.Previous.outageMode >= mode {
			m.chargePermille -= modeHysteresisPermille
		}
		if p.solveNetworks(m) == 0 {
			break
		}
	}
	return mode
}

// needsStandby reports whether the job is expected at a charger that could hold a fallback for it.
func (p *Planner) needsStandby(j *job) bool {
	return j.session.IsExpected && j.isFlexible && j.charger.HasDynamicFallback && p.demands[j.session.Charger].MaxAmps == 0
}

// findSteadyAmps returns the lowest limit from minute on that delivers charge marginMinutes early, or else the usable current.
func (j *job) findSteadyAmps(charge, minute, marginMinutes int64) unit.Amps {
	minutes := j.departureMinute - marginMinutes - max(minute, j.arrivalMinute)
	if minutes <= 0 || !j.isFlexible {
		return j.result.usableAmps
	}
	low, high := max(j.minAmps, roundUpToAmps(min(charge/minutes, convertToRate(j.maxAmps)))), j.result.usableAmps
	for low < high {
		if middle := (low + high) / 2; j.profile.getMinutesBelow(charge, convertToRate(middle)) <= minutes {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return high
}

// setSteadyAmps sets the job's present steady current, and in its taper the one that replaces its full current.
// An objective's budget is for the full currents, so it keeps them.
func (j *job) setSteadyAmps(objective Objective) {
	v, previous := j.result, j.previous
	if !j.isFlexible || j.isSatisfied {
		return
	}
	if v.SteadyAmps = j.findSteadyAmps(j.expectedCharge, 0, steadyMarginMinutes); 100*previous.SteadyAmps <= maxSteadyPercent*v.SteadyAmps {
		v.SteadyAmps = min(max(v.SteadyAmps, previous.SteadyAmps), v.usableAmps)
	}
	if !j.isInTaper || objective.DefersCharging() {
		return
	}
	if v.taperAmps = j.findSteadyAmps(j.getCautiousCharge(), 0, taperMarginMinutes); previous.taperAmps <= v.usableAmps {
		v.taperAmps = max(v.taperAmps, previous.taperAmps)
	}
}

// getFullAmps returns what the vehicle gets in its turn, if there is room.
func (v *Vehicle) getFullAmps() unit.Amps {
	return cmp.Or(v.taperAmps, v.usableAmps)
}

// getSteadyAmps returns what the job gets before any later rank gets more than that, under outageSteady.
func (s *progress) getSteadyAmps(current *step) unit.Amps {
	switch {
	case s.group != regularGroup:
		return 0
	case !s.isFlexible || !s.charger.HasDynamicFallback:
		return s.result.getFullAmps()
	case current.startMinute == 0 || s.arrivalMinute >= current.startMinute:
		return min(s.result.SteadyAmps, s.result.getFullAmps())
	}
	return s.findSteadyAmps(s.expectedCharge-s.deliveredCharge, current.startMinute, steadyMarginMinutes)
}

// reserveStandby takes the steady currents of the expected jobs, as far as the offline limits leave room
// beside those of states. It reports whether it has taken any.
func (d *division) reserveStandby(current *step, states []*progress) (hasReserved bool) {
	d.offlineHeadroom = append(d.offlineHeadroom[:0], d.layout.OfflineLimits...)
	for counter, amps := range d.layout.MaxBaseLoad {
		d.offlineHeadroom[counter] -= amps
	}
	for index, state := range states {
		d.offlineHeadroom.takeAmps(state.charger.Counters, min(d.claims[index].amps, state.getSteadyAmps(current)))
	}
	for _, j := range d.standbyJobs {
		counters, amps := j.charger.Counters, j.result.SteadyAmps
		hasArrived := current.startMinute > 0 && j.arrivalMinute < current.endMinute
		if !hasArrived && amps <= min(d.headroom.getAmps(counters), d.offlineHeadroom.getAmps(counters)) {
			d.headroom.takeAmps(counters, amps)
			d.offlineHeadroom.takeAmps(counters, amps)
			hasReserved = true
		}
	}
	return hasReserved
}

// listStandbyJobs returns the next expected job of each charger that needs standby current, the earliest first.
func (p *Planner) listStandbyJobs() (jobs []*job) {
	for index := range p.jobs {
		if p.needsStandby(&p.jobs[index]) {
			jobs = append(jobs, &p.jobs[index])
		}
	}
	slices.SortStableFunc(jobs, func(a, b *job) int { return cmp.Compare(a.arrivalMinute, b.arrivalMinute) })
	isListed := make([]bool, len(p.demands))
	return slices.DeleteFunc(jobs, func(j *job) (isLater bool) {
		isLater, isListed[j.session.Charger] = isListed[j.session.Charger], true
		return isLater
	})
}
