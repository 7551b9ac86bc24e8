package chargeplan

import (
	"cmp"
	"slices"
)

// progress is a job's state at some time of a forecast.
type progress struct {
	*job
	index           int
	deliveredCharge int64
	isCharging      bool
	// group and urgency are the sort key after the operator's priority. Lower is earlier.
	group   int
	urgency int64
}

const (
	shedGroup       = 1 << 20
	equalShareGroup = shedGroup + 1
)

func (p *Planner) listProgress() []progress {
	states := make([]progress, len(p.jobs))
	for index := range p.jobs {
		states[index] = progress{job: &p.jobs[index], index: index, isCharging: p.jobs[index].session.LimitAmps > 0}
	}
	return states
}

// getHighMinutes returns the time that the job needs at full rate if its need turns out high.
func (s *progress) getHighMinutes() int64 {
	return s.profile.getMinutes(s.highCharge - s.deliveredCharge)
}

// updateKey sets the sort key for minute.
func (s *progress) updateKey(minute int64) {
	s.group, s.urgency = 0, 100*s.departureMinute-P.DurationPercent*s.getHighMinutes()
	if s.getPhaseCount() == 1 {
		s.urgency -= 100 * P.SinglePhaseMinutes
	}
	switch {
	case s.result.sharesEqually:
		s.group = equalShareGroup
	case s.result.IsShed: // The one that needs least is the likeliest to finish.
		s.group, s.urgency = shedGroup, s.convertToWh(s.expectedCharge-s.deliveredCharge)
		if s.isCharging {
			s.urgency /= 2
		}
		return
	case minute == 0:
		s.group = s.tier
	}
	if s.isCharging {
		s.urgency -= min(100*P.HysteresisMinutes, P.HysteresisPercent*(s.departureMinute-minute))
	}
}

// sortByUrgency sorts the states into the order in which they are served at minute.
func sortByUrgency(states []*progress, minute int64) {
	for _, state := range states {
		state.updateKey(minute)
	}
	slices.SortFunc(states, func(a, b *progress) int {
		if a.priority != b.priority {
			return cmp.Compare(b.priority, a.priority)
		}
		if a.group != b.group {
			return a.group - b.group
		}
		return cmp.Or(cmp.Compare(a.urgency, b.urgency), a.index-b.index)
	})
}
