package state

import (
	"maps"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

const (
	// WorkInterval is the interval of a wire.DepotWork. It equals that of lease renewals,
	// so one changed record and one charger each stand for about one grant.
	WorkInterval = 10 * time.Second
	// workSmoothingDivisor is the reciprocal of the share of the latest interval in the
	// average, so that one burst, such as a takeover or a flip, moves few depots.
	workSmoothingDivisor = 4
	// A move is a takeover, so a running controller loses depots only if it has over
	// toleratedLoadPercent of the mean load, and minExcessWeight more than the mean.
	// That is 1,000 grants/s, a few percent of a core.
	toleratedLoadPercent = 125
	minExcessWeight      = 10_000
)

// HasDepotWork reports whether any depot has recent work. It is read-only.
func (s *State) HasDepotWork() bool {
	return len(s.depotWork) > 0
}

// HasOverloadedController reports whether the leader should start a balancing. It is read-only.
func (s *State) HasOverloadedController() bool {
	return s.newAssignmentPlan().isOverloaded()
}

// getWeight is a depot's share of a controller's load. No depot has work at Version1.
func (s *State) getWeight(depot *depot) int {
	return 1 + len(depot.records) + int(s.depotWork[depot.id])
}

// applyDepotWork replaces s.depotWork, which snapshots share.
func (s *State) applyDepotWork(work *wire.DepotWork) {
	averages := map[string]uint32{}
	for id := range s.depots {
		sum := uint64(s.depotWork[id])*(workSmoothingDivisor-1) + uint64(work.ChangeCounts[id])
		averages[id] = uint32(sum / workSmoothingDivisor)
	}
	maps.DeleteFunc(averages, func(_ string, average uint32) bool { return average == 0 })
	if s.depotWork = averages; !s.isReplaying(migrate.BalancingByWorkAtOnce) {
		return
	}
	plan := s.newAssignmentPlan()
	if !plan.isOverloaded() {
		return
	}
	plan.assignUnowned()
	plan.balanceLoads(0)
	if slices.ContainsFunc(s.sortedDepots, func(depot *depot) bool { return plan.owners[depot] != depot.owner }) {
		s.executePlan(plan)
	}
}

func (p *assignmentPlan) isOverloaded() bool {
	if len(p.loads) == 0 {
		return false
	}
	totalWeight := 0
	for _, load := range p.loads {
		totalWeight += load.weight
	}
	highest, mean := slices.MaxFunc(p.loads, compareLoads).weight, totalWeight/len(p.loads)
	return 100*highest > toleratedLoadPercent*mean && highest-mean > minExcessWeight
}
