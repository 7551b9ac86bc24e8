package verify

import (
	"cmp"
	"slices"
)

// Stages divides the mean convergence of some writes into consecutive parts, in milliseconds.
type Stages struct {
	// Send is the generator's delay, from the scheduled time until the request was sent.
	Send float64 `json:"send"`
	// Decide lasts until the owner sent the first grant that ended a charger's wait.
	Decide float64 `json:"decide"`
	// Release lasts until it sent the last one, which waits for the acknowledgements of cuts if it is an increase.
	Release float64 `json:"release"`
	// Deliver lasts until that grant was in force.
	Deliver float64 `json:"deliver"`
}

// ConvergenceStages says where the time of Figures.ConvergenceMs goes.
type ConvergenceStages struct {
	// Typical covers the middle tenth of the latencies, and Slowest the highest hundredth.
	Typical Stages `json:"typical"`
	Slowest Stages `json:"slowest"`
}

// grantTimes has the send times of the grants under which the chargers of a change converged.
// Both are 0 if no charger needed a grant.
type grantTimes struct{ first, last int64 }

func (t *grantTimes) add(sent int64) {
	t.first, t.last = min(cmp.Or(t.first, sent), sent), sent
}

// computeStages leaves out the results that are not of a write, or that did not converge under a grant.
func computeStages(results []result, isSelected func(result) bool) ConvergenceStages {
	var selected []*result
	for index := range results {
		if r := &results[index]; r.write != nil && r.grants.last != 0 && r.latency != never && !r.isUnmeasurable && isSelected(*r) {
			selected = append(selected, r)
		}
	}
	slices.SortFunc(selected, func(a, b *result) int { return cmp.Compare(a.latency, b.latency) })
	count := len(selected)
	return ConvergenceStages{
		Typical: averageStages(selected[count*45/100 : (count*55+99)/100]),
		Slowest: averageStages(selected[count*99/100:]),
	}
}

func averageStages(results []*result) Stages {
	var mean Stages
	for _, r := range results {
		previous, end := r.start, r.start+r.latency
		// The error between the clocks of two hosts must not make a stage negative.
		addStage := func(stage *float64, until int64) {
			until = min(max(until, previous), end)
			*stage += convertToMs(until-previous) / float64(len(results))
			previous = until
		}
		addStage(&mean.Send, r.write.sent)
		addStage(&mean.Decide, r.grants.first)
		addStage(&mean.Release, r.grants.last)
		addStage(&mean.Deliver, end)
	}
	return mean
}
