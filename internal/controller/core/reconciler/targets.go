package reconciler

import (
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
)

// reallocate recomputes the targets and marks the chargers that it affects.
func (r *Reconciler) reallocate() {
	targets := r.scratch.targets
	r.computeTargets(r.policy, r.shares, targets)
	for index, amps := range targets {
		// A new safety rule may promote a cut that is still in a lower lane.
		if amps != r.targets[index] || r.hasNewSafetyRule && amps < r.ledger.GetExposure(index) {
			r.dirty.add(index)
		}
	}
	r.targets, r.scratch.targets = targets, r.targets
	r.needsAllocation, r.hasNewSafetyRule = false, false
}

// computeTargets allocates around the unresponsive chargers, whose exposures are
// fixed loads. An unresponsive charger's own target is its share, but at most
// its exposure.
func (r *Reconciler) computeTargets(limits *policy.Policy, shares, targets []int32) {
	r.allocator.Allocate(limits, r.demands, nil, shares)
	copy(targets, shares)
	if r.unresponsiveCount == 0 {
		return
	}
	fixedAmps, holdsOtherThanShare := r.scratch.fixedAmps, false
	for index := range r.chargers {
		fixedAmps[index] = allocator.NotFixed
		if !r.chargers[index].isResponsive {
			fixedAmps[index] = r.ledger.GetExposure(index)
			holdsOtherThanShare = holdsOtherThanShare || fixedAmps[index] != shares[index]
		}
	}
	if !holdsOtherThanShare {
		return
	}
	r.allocator.Allocate(limits, r.demands, fixedAmps, targets)
	for index, amps := range fixedAmps {
		if amps != allocator.NotFixed {
			targets[index] = r.roundToMinimum(index, min(amps, shares[index]))
		}
	}
}

// roundToMinimum returns 0 for a current at which the charger cannot charge.
func (r *Reconciler) roundToMinimum(index int, amps int32) int32 {
	if amps < r.layout.Chargers[index].MinAmps {
		return 0
	}
	return amps
}
