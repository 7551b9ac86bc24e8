package fleet

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/maputil"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// ControllerID identifies one process of a controller.
type ControllerID struct {
	Name        string
	Incarnation uint64
}

// Controller is a registered controller or site node.
type Controller struct {
	ID         ControllerID
	Address    string
	IsDraining bool
	// ShareReductionPercent is 0 unless the controller has lacked CPU; see shares.go.
	ShareReductionPercent uint32
	// Site is nil except for a site node; see sites.go.
	Site *wire.Site
}

// GetName returns "" for nil.
func (c *Controller) GetName() string {
	if c == nil {
		return ""
	}
	return c.ID.Name
}

// FindController returns nil unless this incarnation is registered.
func (f *Fleet) FindController(id ControllerID) *Controller {
	if registered := f.Controllers[id.Name]; registered != nil && registered.ID == id {
		return registered
	}
	return nil
}

// EncodeControllers returns the controllers and site nodes in name order.
func (f *Fleet) EncodeControllers() []*wire.ControllerEntry {
	var entries []*wire.ControllerEntry
	for _, controller := range maputil.GetSortedValues(f.Controllers) {
		entries = append(entries, &wire.ControllerEntry{
			Name:        controller.ID.Name,
			Incarnation: controller.ID.Incarnation,
			Address:     controller.Address,
			Draining:    controller.IsDraining,
			Site:        controller.Site,

			ShareReductionPercent: controller.ShareReductionPercent,
		})
	}
	return entries
}

func (f *Fleet) compareHeaviestFirst(a, b *Depot) int {
	return cmp.Or(cmp.Compare(f.getWeight(b), f.getWeight(a)), cmp.Compare(a.ID, b.ID))
}

// sortByIDHash is stable.
func sortByIDHash(depots []*Depot) {
	unsorted, keys := slices.Clone(depots), make([]uint64, len(depots))
	for index, depot := range depots {
		keys[index] = uint64(crc32.ChecksumIEEE([]byte(depot.ID)))<<32 | uint64(index)
	}
	slices.Sort(keys)
	for index, key := range keys {
		depots[index] = unsorted[uint32(key)]
	}
}

// ControllerLoad is what an assignment plan gives one controller.
type ControllerLoad struct {
	controller *Controller
	weight     int
	depots     []*Depot
}

// compareLoads compares the weights relative to the controllers' shares.
func compareLoads(a, b *ControllerLoad) int {
	return cmp.Compare(a.weight*b.controller.getSharePercent(), b.weight*a.controller.getSharePercent())
}

// AssignmentPlan computes new owners without changing the state.
type AssignmentPlan struct {
	fleet *Fleet
	// Loads has the eligible controllers in name order, which breaks all ties.
	Loads   []*ControllerLoad
	Owners  map[*Depot]*Controller
	unowned []*Depot
}

// NewAssignmentPlan leaves each depot with its owner if that owner is eligible. A
// draining controller is eligible only if all controllers are draining.
func (f *Fleet) NewAssignmentPlan() *AssignmentPlan {
	plan := &AssignmentPlan{fleet: f, Owners: map[*Depot]*Controller{}}
	eligible := slices.DeleteFunc(maputil.GetSortedValues(f.Controllers), (*Controller).IsSite)
	if slices.ContainsFunc(eligible, func(c *Controller) bool { return !c.IsDraining }) {
		eligible = slices.DeleteFunc(eligible, func(c *Controller) bool { return c.IsDraining })
	}
	for _, controller := range eligible {
		plan.Loads = append(plan.Loads, &ControllerLoad{controller: controller})
	}
	for _, depot := range f.SortedDepots {
		switch index := slices.Index(eligible, depot.Owner); {
		case depot.Delegation != nil:
			plan.Owners[depot] = depot.Owner
		case index >= 0:
			plan.assignDepot(depot, plan.Loads[index])
		default:
			plan.unowned = append(plan.unowned, depot)
		}
	}
	return plan
}

func (p *AssignmentPlan) assignDepot(depot *Depot, load *ControllerLoad) {
	p.Owners[depot] = load.controller
	load.weight += p.fleet.getWeight(depot)
	load.depots = append(load.depots, depot)
}

// AssignUnowned gives each unowned depot, heaviest first, to the least loaded controller.
func (p *AssignmentPlan) AssignUnowned() {
	if len(p.Loads) == 0 {
		return
	}
	slices.SortFunc(p.unowned, p.fleet.compareHeaviestFirst)
	for _, depot := range p.unowned {
		p.assignDepot(depot, slices.MinFunc(p.Loads, compareLoads))
	}
}

// RestrictHandOver precedes ReleaseDepots. It leaves source only the listed depots to release, in that order, and only the named successors eligible.
func (p *AssignmentPlan) RestrictHandOver(source *Controller, depotIDs, successorNames []string) {
	p.Loads = slices.DeleteFunc(p.Loads, func(load *ControllerLoad) bool {
		return load.controller != source && !slices.Contains(successorNames, load.controller.ID.Name)
	})
	for _, load := range p.Loads {
		if load.controller != source {
			continue
		}
		load.depots = nil
		for _, id := range depotIDs {
			if depot := p.fleet.Depots[id]; depot != nil && depot.Delegation == nil && depot.Owner == source {
				load.depots = append(load.depots, depot)
			}
		}
	}
}

// ReleaseDepots makes depots of source with about maxChargerCount chargers unowned, and source
// ineligible. It reports false if source has no depot or no other controller is eligible.
func (p *AssignmentPlan) ReleaseDepots(source *Controller, maxChargerCount int) (hasReleased bool) {
	index := slices.IndexFunc(p.Loads, func(load *ControllerLoad) bool { return load.controller == source })
	if index < 0 || len(p.Loads) == 1 {
		return false
	}
	chargerCount := 0
	for _, depot := range p.Loads[index].depots {
		if chargerCount >= maxChargerCount {
			break
		}
		chargerCount += len(depot.Records)
		p.unowned, hasReleased = append(p.unowned, depot), true
	}
	p.Loads = slices.Delete(p.Loads, index, index+1)
	return hasReleased
}

// BalanceLoads moves depots from the most to the least loaded controller while a
// move does not reverse their order. Each move lowers the sum of the squared
// loads over their shares, so the loop ends. It ends sooner at maxChargerCount moved chargers, unless that is 0.
func (p *AssignmentPlan) BalanceLoads(maxChargerCount int) {
	// Depots with adjacent ids are often alike. In id order, one controller would get all
	// the busy ones before any work has been measured.
	if !p.fleet.IsReplaying(migrate.BalancingInIDOrder) {
		for _, load := range p.Loads {
			sortByIDHash(load.depots)
		}
	}
	for chargerCount := 0; maxChargerCount == 0 || chargerCount < maxChargerCount; {
		source, destination, index := p.FindMove()
		if index < 0 {
			break
		}
		moved := source.depots[index]
		chargerCount += len(moved.Records)
		source.depots = slices.Delete(source.depots, index, index+1)
		source.weight -= p.fleet.getWeight(moved)
		p.assignDepot(moved, destination)
	}
}

// FindMove returns the index in source.depots of the first one that can move, or -1.
func (p *AssignmentPlan) FindMove() (source, destination *ControllerLoad, index int) {
	source, destination = slices.MaxFunc(p.Loads, compareLoads), slices.MinFunc(p.Loads, compareLoads)
	return source, destination, slices.IndexFunc(source.depots, func(depot *Depot) bool {
		weight := p.fleet.getWeight(depot)
		return (source.weight-weight)*destination.controller.getSharePercent() >= (destination.weight+weight)*source.controller.getSharePercent()
	})
}

const (
	// WorkInterval is the interval of a wire.DepotWork. It equals that of lease renewals,
	// so one changed record and one charger each stand for about one grant.
	WorkInterval = 10 * time.Second
	// WorkSmoothingDivisor is the reciprocal of the share of the latest interval in the
	// average, so that one burst, such as a takeover or a flip, moves few depots.
	WorkSmoothingDivisor = 4
	// A move is a takeover, so a running controller loses depots only if it has over
	// toleratedLoadPercent of its share of the load, and minExcessWeight more than that share.
	// That is 1,000 grants/s, a few percent of a core.
	toleratedLoadPercent = 125
	minExcessWeight      = 10_000
)

// getWeight is a depot's share of a controller's load. No depot has work at Version1.
func (f *Fleet) getWeight(depot *Depot) int {
	return 1 + len(depot.Records) + int(f.DepotWork[depot.ID])
}

func (p *AssignmentPlan) sumLoads() (weight, sharePercent int) {
	for _, load := range p.Loads {
		weight, sharePercent = weight+load.weight, sharePercent+load.controller.getSharePercent()
	}
	return weight, sharePercent
}

// IsOverloaded reports whether one controller has too much more than its share of the load.
func (p *AssignmentPlan) IsOverloaded() bool {
	if len(p.Loads) == 0 {
		return false
	}
	totalWeight, totalSharePercent := p.sumLoads()
	highest := slices.MaxFunc(p.Loads, compareLoads)
	expectedWeight := totalWeight * highest.controller.getSharePercent() / totalSharePercent
	return 100*highest.weight > toleratedLoadPercent*expectedWeight && highest.weight-expectedWeight > minExcessWeight
}
