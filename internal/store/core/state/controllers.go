package state

import (
	"cmp"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// ControllerID identifies one process of a controller.
type ControllerID struct {
	Name        string
	Incarnation uint64
}

type controller struct {
	id         ControllerID
	address    string
	isDraining bool
	// site is nil except for a site node; see sites.go.
	site *wire.Site
}

func (c *controller) getName() string {
	if c == nil {
		return ""
	}
	return c.id.Name
}

// findController returns nil unless this incarnation is registered.
func (s *State) findController(id ControllerID) *controller {
	if registered := s.controllers[id.Name]; registered != nil && registered.id == id {
		return registered
	}
	return nil
}

// IsRegistered reports whether this incarnation is registered. The stream of one
// that is not must end without any further confirmation. It is read-only.
func (s *State) IsRegistered(id ControllerID) bool {
	return s.findController(id) != nil
}

// ListControllers returns the registered controllers in name order, without the site nodes. It is read-only.
func (s *State) ListControllers() []*wire.ControllerEntry {
	return slices.DeleteFunc(s.encodeControllers(), func(entry *wire.ControllerEntry) bool { return entry.Site != nil })
}

func (s *State) encodeControllers() []*wire.ControllerEntry {
	var entries []*wire.ControllerEntry
	for _, controller := range getSortedValues(s.controllers) {
		entries = append(entries, &wire.ControllerEntry{
			Name:        controller.id.Name,
			Incarnation: controller.id.Incarnation,
			Address:     controller.address,
			Draining:    controller.isDraining,
			Site:        controller.site,
		})
	}
	return entries
}

func (s *State) applyControllerCommand(command *wire.ControllerCommand) {
	if s.applySiteCommand(command) {
		return
	}
	id := ControllerID{command.Name, command.Incarnation}
	registered := s.findController(id)
	isRegistration := command.Action == wire.ControllerCommand_ACTION_REGISTER
	isResumption := command.Action == wire.ControllerCommand_ACTION_RESUME
	isBalanceStep := command.Action == wire.ControllerCommand_ACTION_BALANCE
	switch {
	case isRegistration && registered == nil:
		s.controllers[id.Name] = &controller{id: id, address: command.Address, isDraining: command.IsDraining}
	case command.Action == wire.ControllerCommand_ACTION_DRAIN && registered != nil && !registered.isDraining:
		registered.isDraining = true
	case isResumption && registered != nil && registered.isDraining:
		registered.isDraining = false
	case command.Action == wire.ControllerCommand_ACTION_EXPIRE && registered != nil:
		delete(s.controllers, id.Name)
	case isBalanceStep && s.CanBalance():
	case command.Action == wire.ControllerCommand_ACTION_HAND_OVER && registered != nil:
		if plan := s.newAssignmentPlan(); plan.releaseDepots(registered, int(command.MaxMovedChargerCount)) {
			plan.assignUnowned()
			s.executePlan(plan)
		}
		return
	default:
		return
	}
	plan := s.newAssignmentPlan()
	plan.assignUnowned()
	if isRegistration && !command.DefersBalancing || isResumption || isBalanceStep {
		plan.balanceLoads(int(command.MaxMovedChargerCount))
	}
	s.executePlan(plan)
}

// CanBalance reports whether an ACTION_BALANCE would move a depot. It is read-only.
func (s *State) CanBalance() bool {
	plan := s.newAssignmentPlan()
	if len(plan.loads) == 0 {
		return false
	}
	_, _, index := plan.findMove()
	return index >= 0
}

// executePlan takes one revision.
func (s *State) executePlan(plan *assignmentPlan) {
	s.revision++
	s.effects.DirectoryChanged = true
	var updates []*wire.DepotUpdate
	for _, depot := range s.sortedDepots {
		if owner := plan.owners[depot]; owner != depot.owner {
			if update := s.setOwner(depot, owner); update != nil {
				updates = append(updates, update)
			}
		}
	}
	completeUpdates := func(first, stride int) {
		for index := first; index < len(updates); index += stride {
			s.completeCatchUpUpdate(updates[index], s.depots[updates[index].DepotId], 0)
		}
	}
	if s.rules.GetLength()+s.chargers.configuredCount < minParallelOperationCount {
		completeUpdates(0, 1)
		return
	}
	// Every safety write waits while the rules and chargers of a takeover are decoded.
	var workers sync.WaitGroup
	for worker := range checkWorkerCount {
		workers.Go(func() { completeUpdates(worker, checkWorkerCount) })
	}
	workers.Wait()
}

func (s *State) compareHeaviestFirst(a, b *depot) int {
	return cmp.Or(cmp.Compare(s.getWeight(b), s.getWeight(a)), cmp.Compare(a.id, b.id))
}

// sortByIDHash is stable.
func sortByIDHash(depots []*depot) {
	unsorted, keys := slices.Clone(depots), make([]uint64, len(depots))
	for index, depot := range depots {
		keys[index] = uint64(crc32.ChecksumIEEE([]byte(depot.id)))<<32 | uint64(index)
	}
	slices.Sort(keys)
	for index, key := range keys {
		depots[index] = unsorted[uint32(key)]
	}
}

type controllerLoad struct {
	controller *controller
	weight     int
	depots     []*depot
}

func compareLoads(a, b *controllerLoad) int {
	return cmp.Compare(a.weight, b.weight)
}

// assignmentPlan computes new owners without changing the state.
type assignmentPlan struct {
	state *State
	// loads has the eligible controllers in name order, which breaks all ties.
	loads   []*controllerLoad
	owners  map[*depot]*controller
	unowned []*depot
}

// newAssignmentPlan leaves each depot with its owner if that owner is eligible. A
// draining controller is eligible only if all controllers are draining.
func (s *State) newAssignmentPlan() *assignmentPlan {
	plan := &assignmentPlan{state: s, owners: map[*depot]*controller{}}
	eligible := slices.DeleteFunc(getSortedValues(s.controllers), (*controller).isSite)
	if slices.ContainsFunc(eligible, func(c *controller) bool { return !c.isDraining }) {
		eligible = slices.DeleteFunc(eligible, func(c *controller) bool { return c.isDraining })
	}
	for _, controller := range eligible {
		plan.loads = append(plan.loads, &controllerLoad{controller: controller})
	}
	for _, depot := range s.sortedDepots {
		switch index := slices.Index(eligible, depot.owner); {
		case depot.delegation != nil:
			plan.owners[depot] = depot.owner
		case index >= 0:
			plan.assignDepot(depot, plan.loads[index])
		default:
			plan.unowned = append(plan.unowned, depot)
		}
	}
	return plan
}

func (p *assignmentPlan) assignDepot(depot *depot, load *controllerLoad) {
	p.owners[depot] = load.controller
	load.weight += p.state.getWeight(depot)
	load.depots = append(load.depots, depot)
}

// assignUnowned gives each unowned depot, heaviest first, to the least loaded controller.
func (p *assignmentPlan) assignUnowned() {
	if len(p.loads) == 0 {
		return
	}
	slices.SortFunc(p.unowned, p.state.compareHeaviestFirst)
	for _, depot := range p.unowned {
		p.assignDepot(depot, slices.MinFunc(p.loads, compareLoads))
	}
}

// releaseDepots makes depots of source with about maxChargerCount chargers unowned, and source
// ineligible. It reports false if source has no depot or no other controller is eligible.
func (p *assignmentPlan) releaseDepots(source *controller, maxChargerCount int) (hasReleased bool) {
	index := slices.IndexFunc(p.loads, func(load *controllerLoad) bool { return load.controller == source })
	if index < 0 || len(p.loads) == 1 {
		return false
	}
	chargerCount := 0
	for _, depot := range p.loads[index].depots {
		if chargerCount >= maxChargerCount {
			break
		}
		chargerCount += len(depot.records)
		p.unowned, hasReleased = append(p.unowned, depot), true
	}
	p.loads = slices.Delete(p.loads, index, index+1)
	return hasReleased
}

// balanceLoads moves depots from the most to the least loaded controller while a
// move does not reverse their order. Each move lowers the sum of the squared
// loads, so the loop ends. It ends sooner at maxChargerCount moved chargers, unless that is 0.
func (p *assignmentPlan) balanceLoads(maxChargerCount int) {
	// Depots with adjacent ids are often alike. In id order, one controller would get all
	// the busy ones before any work has been measured.
	if !p.state.isReplaying(migrate.BalancingInIDOrder) {
		for _, load := range p.loads {
			sortByIDHash(load.depots)
		}
	}
	for chargerCount := 0; maxChargerCount == 0 || chargerCount < maxChargerCount; {
		source, destination, index := p.findMove()
		if index < 0 {
			break
		}
		moved := source.depots[index]
		chargerCount += len(moved.records)
		source.depots = slices.Delete(source.depots, index, index+1)
		source.weight -= p.state.getWeight(moved)
		p.assignDepot(moved, destination)
	}
}

// findMove returns the index in source.depots of the first one that can move, or -1.
func (p *assignmentPlan) findMove() (source, destination *controllerLoad, index int) {
	source, destination = slices.MaxFunc(p.loads, compareLoads), slices.MinFunc(p.loads, compareLoads)
	return source, destination, slices.IndexFunc(source.depots, func(depot *depot) bool {
		return 2*p.state.getWeight(depot) <= source.weight-destination.weight
	})
}
