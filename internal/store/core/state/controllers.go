package state

import (
	"slices"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
)

// IsRegistered reports whether this incarnation is registered. The stream of one
// that is not must end without any further confirmation. It is read-only.
func (s *State) IsRegistered(id ControllerID) bool {
	return s.fleet.FindController(id) != nil
}

// ListControllers returns the registered controllers in name order, without the site nodes. It is read-only.
func (s *State) ListControllers() []*wire.ControllerEntry {
	return slices.DeleteFunc(s.fleet.EncodeControllers(), func(entry *wire.ControllerEntry) bool { return entry.Site != nil })
}

func (s *State) applyControllerCommand(command *wire.ControllerCommand) {
	if s.applySiteCommand(command) {
		return
	}
	id := ControllerID{Name: command.Name, Incarnation: command.Incarnation}
	registered := s.fleet.FindController(id)
	isRegistration := command.Action == wire.ControllerCommand_ACTION_REGISTER
	isResumption := command.Action == wire.ControllerCommand_ACTION_RESUME
	isBalanceStep := command.Action == wire.ControllerCommand_ACTION_BALANCE
	isShareChange := command.Action == wire.ControllerCommand_ACTION_SET_SHARE
	switch {
	case isRegistration && registered == nil:
		s.fleet.Controllers[id.Name] = &fleet.Controller{ID: id, Address: command.Address, IsDraining: command.IsDraining}
	case command.Action == wire.ControllerCommand_ACTION_DRAIN && registered != nil && !registered.IsDraining:
		registered.IsDraining = true
	case isResumption && registered != nil && registered.IsDraining:
		registered.IsDraining = false
	case command.Action == wire.ControllerCommand_ACTION_EXPIRE && registered != nil:
		delete(s.fleet.Controllers, id.Name)
	case isBalanceStep && s.CanBalance():
	case isShareChange && registered != nil:
		registered.ShareReductionPercent = command.ShareReductionPercent
	case command.Action == wire.ControllerCommand_ACTION_HAND_OVER && registered != nil:
		plan := s.fleet.NewAssignmentPlan()
		if len(command.DepotIds) > 0 {
			plan.RestrictHandOver(registered, command.DepotIds, command.SuccessorNames)
		}
		if plan.ReleaseDepots(registered, int(command.MaxMovedChargerCount)) {
			plan.AssignUnowned()
			s.executePlan(plan)
		}
		return
	default:
		return
	}
	plan := s.fleet.NewAssignmentPlan()
	if len(command.IdlePercents) > 0 {
		plan.AssignUnownedByIdleCPU(command.IdlePercents)
	} else {
		plan.AssignUnowned()
	}
	if isRegistration && !command.DefersBalancing || isResumption || isBalanceStep || isShareChange {
		plan.BalanceLoads(int(command.MaxMovedChargerCount))
	}
	s.executePlan(plan)
}

// CanBalance reports whether an ACTION_BALANCE would move a depot. It is read-only.
func (s *State) CanBalance() bool {
	plan := s.fleet.NewAssignmentPlan()
	if len(plan.Loads) == 0 {
		return false
	}
	_, _, index := plan.FindMove()
	return index >= 0
}

// executePlan takes one revision.
func (s *State) executePlan(plan *fleet.AssignmentPlan) {
	s.revision++
	s.effects.DirectoryChanged = true
	var updates []*wire.DepotUpdate
	for _, depot := range s.fleet.SortedDepots {
		if owner := plan.Owners[depot]; owner != depot.Owner {
			if update := s.setOwner(depot, owner); update != nil {
				updates = append(updates, update)
			}
		}
	}
	completeUpdates := func(first, stride int) {
		for index := first; index < len(updates); index += stride {
			s.completeCatchUpUpdate(updates[index], s.fleet.Depots[updates[index].DepotId], 0)
		}
	}
	if s.rules.Set.GetLength()+s.fleet.Chargers.ConfiguredCount < rulebook.MinParallelOperationCount {
		completeUpdates(0, 1)
		return
	}
	// Every safety write waits while the rules and chargers of a takeover are decoded.
	var workers sync.WaitGroup
	for worker := range rulebook.CheckWorkerCount {
		workers.Go(func() { completeUpdates(worker, rulebook.CheckWorkerCount) })
	}
	workers.Wait()
}
