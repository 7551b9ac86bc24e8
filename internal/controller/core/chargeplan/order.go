package chargeplan

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// The urgency is the departure less durationPercent of the charging time. At 100 it would be the laxity,
	// which serves long late jobs at the cost of short early ones.
	durationPercent = 70
	// A charging vehicle is more urgent by the lesser of hysteresisMinutes and hysteresisPercent of its remaining stay.
	hysteresisMinutes = 60
	hysteresisPercent = 25
	// A vehicle that needs over hopelessMinutes more than its stay counts as charging, as leaving that much later, and as needing just its stay.
	// It would otherwise be the most urgent, and push those that can still be filled into their last minutes.
	hopelessMinutes = 15
)

// group orders the jobs of one priority, before their urgency does.
type group int

const (
	regularGroup group = iota
	shedGroup
	satisfiedGroup
	// equalShareGroup has its equal share as a protected current.
	equalShareGroup
)

// progress is a job's state at some time of a forecast.
type progress struct {
	*job
	index           int
	deliveredCharge int64
	isCharging      bool
	// limitingCircuit is the latest that held the job back.
	limitingCircuit string
	// group and urgency are the sort key after the operator's priority. Lower is earlier.
	group   group
	urgency int64
	// ownUrgency lets the vehicles with one departure that cannot be filled take turns. For any other it is urgency, or 0.
	ownUrgency int64
}

// listProgress returns the present state of each job.
func (p *Planner) listProgress() []*progress {
	states, pointers := make([]progress, len(p.jobs)), make([]*progress, len(p.jobs))
	for index := range p.jobs {
		states[index] = progress{job: &p.jobs[index], index: index, isCharging: p.jobs[index].session.LimitAmps > 0}
		pointers[index] = &states[index]
	}
	return pointers
}

// getHighMinutes returns the time that the job needs at its proven rate if its need turns out high.
func (s *progress) getHighMinutes() int64 {
	return s.deferralProfile.getMinutesBelow(s.highCharge-s.deliveredCharge, s.provenRate)
}

// updateKey sets the sort key for minute.
func (s *progress) updateKey(minute int64) {
	switch {
	case s.result.sharesEqually:
		s.group = equalShareGroup
	case s.isSatisfied:
		s.group, s.urgency = satisfiedGroup, s.departureMinute
	case s.result.IsShed: // The one that needs least is the likeliest to finish.
		if s.group, s.urgency = shedGroup, s.convertToWh(s.expectedCharge-s.deliveredCharge); s.isCharging {
			s.urgency /= 2
		}
	default:
		stayMinutes := s.departureMinute - minute
		hysteresis := min(100*hysteresisMinutes, hysteresisPercent*stayMinutes)
		if s.urgency = 100*s.departureMinute - durationPercent*s.profile.getMinutes(s.getCautiousCharge()-s.deliveredCharge); s.isCharging {
			s.urgency -= hysteresis
		}
		if s.ownUrgency = s.urgency; s.isFlexible && s.profile.getMinutes(s.expectedCharge-s.deliveredCharge) > stayMinutes+hopelessMinutes {
			s.urgency = 100*(s.departureMinute+hopelessMinutes) - durationPercent*stayMinutes - hysteresis
		}
	}
}

// sortByUrgency sorts the states into the order in which they are served at minute.
func sortByUrgency(states []*progress, minute int64) {
	for _, state := range states {
		state.updateKey(minute)
	}
	slices.SortFunc(states, func(a, b *progress) int {
		switch {
		case a.priority != b.priority:
			return cmp.Compare(b.priority, a.priority)
		case a.group != b.group:
			return cmp.Compare(a.group, b.group)
		case a.urgency != b.urgency:
			return cmp.Compare(a.urgency, b.urgency)
		case a.ownUrgency != b.ownUrgency:
			return cmp.Compare(a.ownUrgency, b.ownUrgency)
		}
		return a.index - b.index
	})
}

// setRanks sets each plugged vehicle's rank, its steady current, its ceiling, and the circuit that makes it wait.
func (p *Planner) setRanks() {
	plugged := slices.DeleteFunc(p.listProgress(), func(s *progress) bool { return s.session.IsExpected })
	sortByUrgency(plugged, 0)
	division := p.newDivision(false)
	division.divideStep(&p.steps[0], plugged, func(s *progress) unit.Amps { return s.result.getFullAmps() })
	for index, state := range plugged {
		v, amps := state.result, division.claims[index].amps
		if v.Rank = index + 1; division.hasSteadyTurn {
			v.firstTurnAmps = state.getSteadyAmps(&p.steps[0])
		}
		switch {
		case division.isDeferred[index]:
			v.CeilingAmps = amps
		case amps == 0:
			v.LimitingCircuit = division.findLimitingCircuit(index)
		case division.keepsStandby && state.isFlexible && v.firstTurnAmps > 0:
			v.CeilingAmps = max(amps, v.firstTurnAmps)
		}
	}
}
