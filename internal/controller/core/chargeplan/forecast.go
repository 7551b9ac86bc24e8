package chargeplan

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// forecastCharging simulates the order with the expected needs.
func (p *Planner) forecastCharging() {
	p.forecastUnknownNeeds()
	// Later plans leave the order only while all needs fit. So shortfalls are forecast with the order alone.
	for _, state := range p.simulateSteps(true) {
		p.setShortfall(state)
	}
	if p.defers || p.plan.outageMode != outageIgnored {
		p.simulateSteps(false)
	}
}

// forecastUnknownNeeds simulates the order with each job's possibleCharge, if any has one.
func (p *Planner) forecastUnknownNeeds() {
	if !slices.ContainsFunc(p.jobs, func(j job) bool { return j.possibleCharge > j.expectedCharge }) {
		return
	}
	expectedJobs := p.jobs
	p.jobs = slices.Clone(expectedJobs)
	for index := range p.jobs {
		j := &p.jobs[index]
		j.expectedCharge, j.highCharge = max(j.expectedCharge, j.possibleCharge), max(j.highCharge, j.possibleCharge)
	}
	for _, state := range p.simulateSteps(true) {
		state.setPossibleShortfall()
	}
	p.jobs = expectedJobs
}

func (s *progress) setPossibleShortfall() {
	if s.result.Problem == "" && !s.isSatisfied {
		s.result.PossibleShortfallWh = max(s.result.PossibleShortfallWh, s.convertToWh(s.expectedCharge-s.deliveredCharge))
	}
}

// getLaterCharge returns what the job can take after the last step, if it is alone under the limits of the last day.
func (p *Planner) getLaterCharge(j *job) int64 {
	endMinute := p.steps[len(p.steps)-1].endMinute
	laterMinutes := j.departureMinute - max(endMinute, j.arrivalMinute)
	if laterMinutes <= 0 {
		return 0
	}
	var dayCharge, dayMinutes int64
	for index := range p.steps {
		if current := &p.steps[index]; current.endMinute > endMinute-24*60 {
			dayCharge, dayMinutes = dayCharge+convertToRate(j.getSoloAmps(current.limits))*current.getMinutes(), dayMinutes+current.getMinutes()
		}
	}
	return min(j.profile.getFinalCharge(laterMinutes), dayCharge/dayMinutes*laterMinutes)
}

// simulateSteps sets the load and each vehicle's start and finish, and returns the jobs' final states.
func (p *Planner) simulateSteps(isOrderOnly bool) []*progress {
	states, division := p.listProgress(), p.newDivision(isOrderOnly)
	for _, state := range states {
		state.result.Start, state.result.Finish = 0, 0
	}
	slices.SortStableFunc(states, func(a, b *progress) int { return cmp.Compare(a.arrivalMinute, b.arrivalMinute) })
	pending, active := states, make([]*progress, 0, len(states))
	p.plan.Load = make([]LoadInterval, len(p.steps))
	var capacityWatts int64
	for stepIndex := range p.steps {
		current := &p.steps[stepIndex]
		if stepIndex == 0 || current.limits != p.steps[stepIndex-1].limits {
			capacityWatts = p.computeCapacityWatts(current.totalLimits)
		}
		for len(pending) > 0 && pending[0].arrivalMinute < current.endMinute {
			active, pending = append(active, pending[0]), pending[1:]
		}
		active = slices.DeleteFunc(active, func(s *progress) bool { return s.result.Finish != 0 || s.departureMinute <= current.startMinute })
		sortByUrgency(active, current.startMinute)
		division.divideMeans(current, active)
		wattMinutes := int64(0)
		for index, state := range active {
			wattMinutes += p.advanceJob(state, current, division.claims[index].amps) * state.wattsPerAmp / 1000
			state.limitingCircuit = cmp.Or(division.findLimitingCircuit(index), state.limitingCircuit)
		}
		p.plan.Load[stepIndex] = LoadInterval{
			Start: p.convertToTime(current.startMinute), End: p.convertToTime(current.endMinute), ChargerWatts: wattMinutes / current.getMinutes(),
			CapacityWatts: capacityWatts, BaseLoadWatts: p.getBaseLoadWatts(),
		}
	}
	return states
}

// computeCapacityWatts returns the most that the chargers can draw under limits. On each phase of a tree, a greedy flow is a maximum one.
func (p *Planner) computeCapacityWatts(limits *policy.Limits) int64 {
	depot, free := p.snapshot.Layout, slices.Clone(limits.Caps)
	for index := range depot.Chargers {
		config := &depot.Chargers[index]
		for phase := range depot.GetPhases(free, depot.Root) {
			if config.Draining || config.PhaseMask&(1<<phase) == 0 {
				continue
			}
			amps := limits.Chargers[index].CapAmps
			for _, circuit := range config.Path {
				amps = min(amps, depot.GetPhases(free, circuit)[phase])
			}
			for _, circuit := range config.Path {
				depot.GetPhases(free, circuit)[phase] -= max(amps, 0)
			}
		}
	}
	return p.getRootWatts(limits.Caps) - p.getRootWatts(free)
}

// getBaseLoadWatts counts an export as 0, because the plan takes the present load for the whole night.
func (p *Planner) getBaseLoadWatts() int64 {
	if watts := p.snapshot.MeasuredBaseLoadWatts; watts != nil {
		return max(*watts, 0)
	}
	return p.getRootWatts(p.snapshot.BaseLoad)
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
	return watts * topology.PhaseCount / int64(len(phases))
}

// getStepCharge returns the most that the job takes in a step.
func (s *progress) getStepCharge(current *step) int64 {
	remaining := s.expectedCharge - s.deliveredCharge
	return min(remaining, s.profile.getRate(remaining)*s.getPluggedMinutes(current))
}

// advanceJob returns the charge that the job takes in a step with a mean current of amps.
func (p *Planner) advanceJob(s *progress, current *step, amps unit.Amps) (charge int64) {
	charge = min(s.getStepCharge(current), convertToRate(amps)*current.getMinutes())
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
	s.setPossibleShortfall()
	laterCharge := p.getLaterCharge(s.job)
	charge := min(s.deliveredCharge+laterCharge, s.expectedCharge)
	s.result.ExpectedWh = s.session.getDeliveredWh() + s.convertToWh(charge+s.convertToCharge(1)-1)
	shortfallWh := s.convertToWh(s.expectedCharge - charge)
	if shortfallWh == 0 || s.isSatisfied {
		return
	}
	soloCharge := laterCharge
	for index := range p.steps {
		soloCharge += convertToRate(s.getSoloAmps(p.steps[index].limits)) * s.getPluggedMinutes(&p.steps[index])
	}
	s.result.ShortfallWh, s.result.LimitingCircuit = shortfallWh, cmp.Or(s.result.LimitingCircuit, s.limitingCircuit)
	switch {
	case s.profile.getFinalCharge(s.departureMinute-s.arrivalMinute) < s.expectedCharge:
		s.result.ShortfallReason = ShortfallTime
	case s.session.IsUncontrolled:
		s.result.ShortfallReason = ShortfallUncontrolled
	case soloCharge < s.expectedCharge:
		s.result.ShortfallReason = ShortfallCap
	default:
		s.result.ShortfallReason = ShortfallCapacity
	}
}
