package chargeplan

import (
	"cmp"
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// shedMargins cover what the order loses against a perfect schedule. Without them it would leave many vehicles slightly short.
var shedMargins = margins{chargePermille: 30, minutes: 20}

const (
	// shedBonusPercent makes the same vehicles stay shed from plan to plan.
	shedBonusPercent = 15
	// A job is shed only if the deficit that it removes is more than minGainPercent of its charge in the cut, or if it is short in any case.
	minGainPercent = 10
	// baseLoadDeviationPercent is the uncertainty of the later base load, of which only the present value is known.
	baseLoadDeviationPercent = 30
	// commonDeviationPercent scales the standard error of the calibration.
	commonDeviationPercent = 100
)

// solveNetworks returns the deficit of the maximum flows under m, summed over the phases.
func (p *Planner) solveNetworks(m margins) (deficit int64) {
	for phase := range p.networks {
		n := &p.networks[phase]
		n.resetFlow(m)
		n.setDemands(m)
		n.graph.Augment()
		deficit += n.getDeficit() * p.getPhasesPerNetwork()
	}
	return deficit
}

// shedJobs sheds as few jobs as it can so that the others fit, and reports whether it shed any.
func (p *Planner) shedJobs() (hasShed bool) {
	if p.solveNetworks(shedMargins) == 0 {
		return false
	}
	for p.shedBatch() {
		hasShed = true
	}
	p.keepForecasts()
	p.measureDeficit()
	return hasShed
}

// keepForecasts returns to the previous plan's choice if this one sheds a job that was on track, and the order still fills all others under that choice.
func (p *Planner) keepForecasts() {
	wasOnTrack := func(j job) bool { return j.previous.Finish != 0 && !j.previous.IsShed && j.previous.ShortfallWh == 0 }
	if !slices.ContainsFunc(p.jobs, func(j job) bool { return j.result.IsShed && wasOnTrack(j) }) {
		return
	}
	isShed := make([]bool, len(p.jobs))
	for index, j := range p.jobs {
		isShed[index], j.result.IsShed = j.result.IsShed, j.previous.IsShed && j.isFlexible || j.result.IsShed && !wasOnTrack(j)
	}
	isShort := func(s *progress) bool {
		return s.isFlexible && !s.isSatisfied && !s.result.IsShed && s.deliveredCharge < s.expectedCharge && s.departureMinute <= horizonMinutes
	}
	if slices.ContainsFunc(p.simulateSteps(true), isShort) {
		for index, j := range p.jobs {
			j.result.IsShed = isShed[index]
		}
	}
}

// measureDeficit compares the deficit without margins with the standard deviation of the demand in the minimum cuts.
func (p *Planner) measureDeficit() {
	depot := p.snapshot.Layout
	p.plan.DeficitWh = p.solveNetworks(margins{}) * int64(depot.Voltage) / 60_000
	isInCut, variance, deviationSumWh, baseLoadWh := make([]bool, len(p.jobs)), int64(0), int64(0), int64(0)
	for phase := range p.networks {
		n := &p.networks[phase]
		for index := range n.jobs {
			if j := &n.jobs[index]; n.graph.IsOnSourceSide(j.node) && !isInCut[j.index] {
				isInCut[j.index], variance, deviationSumWh = true, variance+j.deviationWh*j.deviationWh, deviationSumWh+j.deviationWh
			}
		}
		for slot := range n.slots {
			if n.isRootInCut(slot) {
				baseLoadWh += p.getRootWatts(p.snapshot.BaseLoad) / int64(len(p.networks)) * n.slots[slot].getMinutes() / 60
			}
		}
	}
	// An error of the calibration is the same in all needs.
	commonWh := min(deviationSumWh*commonDeviationPercent/100, math.MaxInt32)
	variance += commonWh * commonWh / p.needs.sampleCount
	baseLoadDeviationWh := min(baseLoadWh*baseLoadDeviationPercent/100, math.MaxInt32)
	// A square root is correctly rounded, and so the same on every machine.
	p.plan.IsInfeasible = p.plan.DeficitWh > int64(math.Sqrt(float64(variance+baseLoadDeviationWh*baseLoadDeviationWh)))
}

// shedCandidate is a job on the source side of a minimum cut.
type shedCandidate struct {
	*job
	cutCharges [topology.PhaseCount]int64
	score      int64
	isHopeless bool
}

// listShedCandidates sorts by priority, the lowest first, and then by need, the largest first. A need counts less on a phase that lacks less.
func (p *Planner) listShedCandidates() []shedCandidate {
	candidates, canSaveJob := make([]shedCandidate, len(p.jobs)), false
	highestDeficit := int64(1)
	for phase := range p.networks {
		highestDeficit = max(highestDeficit, p.networks[phase].getDeficit())
	}
	for phase := range p.networks {
		n := &p.networks[phase]
		deficitPermille := 1000 * n.getDeficit() / highestDeficit
		for index := range n.jobs {
			j := &n.jobs[index]
			charge := n.getCutCharge(j)
			if canSaveJob = canSaveJob || charge > 0 && !j.isHopeless; charge > 0 && j.isFlexible {
				c, score := &candidates[j.index], j.expectedCharge*deficitPermille/1000*deficitPermille/1000
				if j.isHopeless { // It will be short in any case.
					score, c.isHopeless = 2*score, true
				}
				if j.previous.IsShed {
					score += score * shedBonusPercent / 100
				}
				c.job, c.cutCharges[phase], c.score = j.job, charge, c.score+score
			}
		}
	}
	// If all that compete are short in any case, shedding a further one would only strand it.
	candidates = slices.DeleteFunc(candidates, func(c shedCandidate) bool { return c.job == nil || !canSaveJob && !c.previous.IsShed })
	slices.SortStableFunc(candidates, func(a, b shedCandidate) int {
		return cmp.Or(cmp.Compare(a.priority, b.priority), cmp.Compare(b.score, a.score))
	})
	return candidates
}

// shedBatch sheds candidates until they cover half of each phase's deficit. The cuts then
// change, so the rest is left to later batches. It reports whether it shed any.
func (p *Planner) shedBatch() (hasShed bool) {
	var deficits [topology.PhaseCount]int64
	for phase := range p.networks {
		deficits[phase] = p.networks[phase].getDeficit()
	}
	initialDeficits := deficits
	// spared is the first candidate for which the deficit was too small, and sparedGain that deficit.
	var spared shedCandidate
	var sparedGain int64
	for _, c := range p.listShedCandidates() {
		gain, charge, isNeeded := int64(0), int64(0), false
		for phase, cutCharge := range c.cutCharges {
			gain, charge = gain+min(cutCharge, max(deficits[phase], 0)), charge+cutCharge
			isNeeded = isNeeded || cutCharge > 0 && 2*deficits[phase] > initialDeficits[phase]
		}
		switch {
		case !isNeeded:
			continue
		case 100*gain <= minGainPercent*charge && !c.isHopeless:
			if spared.job == nil {
				spared, sparedGain = c, gain
			}
			continue
		case 2*gain <= sparedGain: // It would take several such needs to spare one.
			c = spared
		}
		spared, sparedGain = shedCandidate{}, 0
		c.result.IsShed, hasShed = true, true
		for phase, cutCharge := range c.cutCharges {
			deficits[phase] -= cutCharge
		}
	}
	for phase := 0; hasShed && phase < len(p.networks); phase++ {
		n := &p.networks[phase]
		for index := range n.jobs {
			if j := &n.jobs[index]; j.result.IsShed {
				n.removeJob(j)
			}
		}
		n.graph.Augment()
	}
	return hasShed
}
