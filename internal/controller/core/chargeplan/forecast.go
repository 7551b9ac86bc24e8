package chargeplan

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// forecastCharging sets the ranks and ceilings, and then simulates the order with the expected needs.
func (p *Planner) forecastCharging() {
	defers := slices.ContainsFunc(p.steps, func(s step) bool { return s.budgetAmps != unlimitedBudget })
	p.setRanks(defers)
	if P.X == 1 {
		return
	}
	// Later plans correct the budgets, and they defer only while all needs fit. So deferring causes no shortfall.
	states := p.simulateSteps(false)
	for index := range states {
		p.setShortfall(&states[index])
	}
	if defers {
		p.simulateSteps(true)
	}
}

func (p *Planner) listPlugged() []*progress {
	states := p.listProgress()
	plugged := make([]*progress, 0, len(states))
	for index := range states {
		if !states[index].session.IsExpected {
			plugged = append(plugged, &states[index])
		}
	}
	sortByUrgency(plugged, 0)
	return plugged
}

func (p *Planner) listPresentClaims(plugged []*progress) []claim {
	claims := make([]claim, len(plugged))
	for index, state := range plugged {
		claims[index] = state.newClaim(&p.steps[0], state.result.usableAmps)
	}
	return claims
}

func (p *Planner) setRanks(defers bool) {
	plugged := p.listPlugged()
	for index, state := range plugged {
		state.result.Rank = index + 1
	}
	if !defers {
		return
	}
	claims := p.listPresentClaims(plugged)
	for _, index := range p.divideStep(&p.steps[0], plugged, claims, true) {
		plugged[index].result.CeilingAmps = claims[index].amps
	}
}

func (s *progress) newClaim(current *step, maxAmps unit.Amps) claim {
	maxAmps = min(maxAmps, s.result.usableAmps)
	return claim{
		counters: s.charger.Counters, minAmps: min(s.minAmps, maxAmps), protectedAmps: s.result.protectedAmps,
		maxAmps: min(maxAmps, current.limits.Chargers[s.session.Charger].CapAmps),
	}
}

// divideStep sets the claims' currents in the order of states. It returns the indexes of those that the objective held back.
func (p *Planner) divideStep(current *step, states []*progress, claims []claim, defers bool) (deferred []int) {
	remaining, budgetAmps := headroom(slices.Clone(current.limits.Caps)), int64(unlimitedBudget)
	if defers {
		budgetAmps = current.budgetAmps
	}
	raiseClaim := func(index int, amps unit.Amps) {
		previousAmps := claims[index].amps
		remaining.raiseClaim(&claims[index], amps)
		budgetAmps -= int64(claims[index].amps-previousAmps) * states[index].getPhaseCount()
	}
	for index := range claims {
		raiseClaim(index, claims[index].protectedAmps)
	}
	for index, state := range states {
		if defers && !state.canWait(current) {
			raiseClaim(index, unit.Unlimited)
		}
	}
	for index, state := range states {
		c := &claims[index]
		amps := c.maxAmps
		if defers && state.canWait(current) {
			if current.price > state.maxPrice || budgetAmps <= 0 {
				amps = c.amps
			} else if P.FullRateBudget == 0 {
				amps = max(unit.Amps(min(int64(amps), int64(c.amps)+divideRoundingUp(budgetAmps, state.getPhaseCount()))), c.minAmps)
			}
		}
		raiseClaim(index, amps)
		if amps < c.maxAmps {
			deferred = append(deferred, index)
		}
	}
	return deferred
}

// canWait reports whether the objective may hold the job back in a step.
func (s *progress) canWait(current *step) bool {
	laxity := s.departureMinute - current.startMinute - s.getHighMinutes()
	if s.isCharging {
		laxity -= P.DeferHysteresis
	}
	return s.isFlexible && s.priority <= 0 && laxity > P.UrgentMinutes
}

// simulateSteps sets the load and each vehicle's start and finish, and returns the jobs' final states.
func (p *Planner) simulateSteps(defers bool) []progress {
	states := p.listProgress()
	pending := make([]*progress, len(states))
	for index := range states {
		pending[index] = &states[index]
		states[index].result.Start, states[index].result.Finish = 0, 0
	}
	slices.SortStableFunc(pending, func(a, b *progress) int { return int(a.arrivalMinute - b.arrivalMinute) })
	var active []*progress
	var claims []claim
	p.plan.Load = p.plan.Load[:0]
	for stepIndex := range p.steps {
		current := &p.steps[stepIndex]
		for len(pending) > 0 && pending[0].arrivalMinute < current.endMinute {
			active, pending = append(active, pending[0]), pending[1:]
		}
		active = slices.DeleteFunc(active, func(s *progress) bool { return s.result.Finish != 0 || s.departureMinute <= current.startMinute })
		sortByUrgency(active, current.startMinute)
		claims = claims[:0]
		for _, state := range active {
			claims = append(claims, state.newStepClaim(current))
		}
		p.divideStep(current, active, claims, defers)
		wattMinutes := int64(0)
		for index, state := range active {
			wattMinutes += p.advanceJob(state, current, &claims[index]) * state.wattsPerAmp / 1000
		}
		p.plan.Load = append(p.plan.Load, LoadInterval{
			Start: p.convertToTime(current.startMinute), End: p.convertToTime(current.endMinute), ChargerWatts: wattMinutes / current.getMinutes(),
			CapacityWatts: p.getRootWatts(current.limits.Caps), BaseLoadWatts: p.getRootWatts(p.snapshot.BaseLoad),
		})
	}
	return states
}

// getRootWatts returns the power of the root's counters, or 0 if they are not the layout's.
func (p *Planner) getRootWatts(counters []unit.Amps) (watts int64) {
	depot := p.snapshot.Layout
	if len(counters) != len(depot.MaxBaseLoad) {
		return 0
	}
	phases := depot.GetPhases(counters, depot.Root)
	for _, amps := range phases {
		watts += int64(max(amps, 0)) * int64(depot.Voltage)
	}
	return watts * 3 / int64(len(phases))
}

// getPluggedMinutes returns the length of the job's stay within a step.
func (j *job) getPluggedMinutes(current *step) int64 {
	return max(min(current.endMinute, j.departureMinute)-max(current.startMinute, j.arrivalMinute), 0)
}

// getStepCharge returns the most that the job takes in a step.
func (s *progress) getStepCharge(current *step) int64 {
	remaining := s.expectedCharge - s.deliveredCharge
	return min(remaining, s.profile.getRate(remaining)*s.getPluggedMinutes(current))
}

// newStepClaim asks for the job's mean current in the step, so that one that finishes or leaves frees the rest.
func (s *progress) newStepClaim(current *step) claim {
	return s.newClaim(current, max(roundUpToAmps(divideRoundingUp(s.getStepCharge(current), current.getMinutes())), min(s.minAmps, unit.Amps(P.Y))))
}

// advanceJob returns the charge that the job takes in a step with the current of c.
func (p *Planner) advanceJob(s *progress, current *step, c *claim) (charge int64) {
	charge = min(s.getStepCharge(current), convertToRate(c.amps)*current.getMinutes())
	if s.isCharging = charge > 0; s.isCharging && s.result.Start == 0 {
		s.result.Start = p.convertToTime(max(current.startMinute, s.arrivalMinute))
	}
	if s.deliveredCharge += charge; s.deliveredCharge == s.expectedCharge {
		s.result.Finish = p.convertToTime(min(current.endMinute, s.departureMinute))
	}
	return charge
}

func (p *Planner) setShortfall(s *progress) {
	if s.result.Problem != "" {
		return
	}
	missingCharge := s.expectedCharge - s.deliveredCharge
	if lastMinute := p.steps[len(p.steps)-1].endMinute; s.departureMinute > lastMinute {
		missingCharge = max(missingCharge-s.profile.getFinalCharge(s.departureMinute-max(lastMinute, s.arrivalMinute)), 0)
	}
	s.result.ExpectedWh = s.session.DeliveredWh + s.convertToWh(s.expectedCharge-missingCharge)
	if s.result.ShortfallWh = s.convertToWh(missingCharge); s.result.ShortfallWh == 0 {
		return
	}
	soloCharge := int64(0)
	for index := range p.steps {
		soloCharge += convertToRate(s.getSoloAmps(p.steps[index].limits)) * s.getPluggedMinutes(&p.steps[index])
	}
	switch {
	case s.profile.getFinalCharge(s.departureMinute-s.arrivalMinute) < s.expectedCharge:
		s.result.ShortfallReason = ShortfallTime
	case soloCharge < s.expectedCharge:
		s.result.ShortfallReason = ShortfallCap
	default:
		s.result.ShortfallReason = ShortfallCapacity
	}
}
