package state

import (
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// HasDepotWork reports whether any depot has recent work. It is read-only.
func (s *State) HasDepotWork() bool {
	return len(s.fleet.DepotWork) > 0
}

// HasOverloadedController reports whether the leader should start a balancing. It is read-only.
func (s *State) HasOverloadedController() bool {
	return s.fleet.NewAssignmentPlan().IsOverloaded()
}

// CountBalanceReceivers returns how many controllers would get depots in a balancing. It is read-only.
func (s *State) CountBalanceReceivers() int {
	return s.fleet.NewAssignmentPlan().CountReceivers()
}

// FindShareChange returns the ACTION_SET_SHARE that the controllers' CPU calls for, or nil. It is read-only.
func (s *State) FindShareChange(usages map[ControllerID]fleet.CPUUsage) *wire.ControllerCommand {
	return s.fleet.NewAssignmentPlan().FindShareChange(usages)
}

// applyDepotWork replaces Fleet.DepotWork, which snapshots share.
func (s *State) applyDepotWork(work *wire.DepotWork) {
	averages := map[string]uint32{}
	for id := range s.fleet.Depots {
		sum := uint64(s.fleet.DepotWork[id])*(fleet.WorkSmoothingDivisor-1) + uint64(work.ChangeCounts[id])
		averages[id] = uint32(sum / fleet.WorkSmoothingDivisor)
	}
	maps.DeleteFunc(averages, func(_ string, average uint32) bool { return average == 0 })
	if s.fleet.DepotWork = averages; !s.isReplaying(migrate.BalancingByWorkAtOnce) {
		return
	}
	plan := s.fleet.NewAssignmentPlan()
	if !plan.IsOverloaded() {
		return
	}
	plan.AssignUnowned()
	plan.BalanceLoads(0)
	if slices.ContainsFunc(s.fleet.SortedDepots, func(depot *fleet.Depot) bool { return plan.Owners[depot] != depot.Owner }) {
		s.executePlan(plan)
	}
}
