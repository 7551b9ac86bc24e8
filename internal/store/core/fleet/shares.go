package fleet

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// Machines differ, and a virtual one can lose half of its cores to other tenants. Its controller still answers in time, but its
// depots' changes are late, and its lag throttles the writes of all depots. So it gets a smaller share. See journal/slow-controllers.md.
const (
	// A share falls while its machine is at least minBusyPercent busy, and by minBusyGapPercent more than the others on average.
	minBusyPercent    = 75
	minBusyGapPercent = 20
	// Up to spareBusyPercent, a thread rarely waits for a processor.
	spareBusyPercent = 55
	// A reduction closes closedGapPercent of that gap, so that the peers do not become the busier ones. It keeps at least
	// minKeptPercent of the share, and minSharePercent of a full one.
	closedGapPercent = 80
	minKeptPercent   = 40
	minSharePercent  = 10
	// A share regains shareIncreasePercent at a time, from shareRecoveryDelay after its last reduction.
	shareIncreasePercent = 10
	shareRecoveryDelay   = 30 * time.Second
	// A controller with less than receivingLoadPercent of its share of the load gets depots in a balancing.
	receivingLoadPercent = 98
	// minIdlePercent is what a takeover gets of a saturated machine, at the expense of other work.
	minIdlePercent = 10
)

// CPUUsage is what the leader knows of a controller's CPU.
type CPUUsage struct {
	// LeastBusyPercent and MeanBusyPercent cover the SessionRequest.cpu_busy_percent of the latest intervals.
	LeastBusyPercent, MeanBusyPercent int
	// ReductionAge is the time since its share was last reduced, or since the leader first heard of it.
	ReductionAge time.Duration
}

func (c *Controller) getSharePercent() int {
	return 100 - int(c.ShareReductionPercent)
}

// FindShareChange returns at most one ACTION_SET_SHARE, and prefers a reduction. It ignores controllers without a usage.
func (p *AssignmentPlan) FindShareChange(usages map[ControllerID]CPUUsage) *wire.ControllerCommand {
	if p.fleet.IsReplaying(migrate.EqualControllerShares) {
		return nil
	}
	loads := slices.DeleteFunc(slices.Clone(p.Loads), func(load *ControllerLoad) bool {
		_, hasUsage := usages[load.controller.ID]
		return !hasUsage
	})
	if len(loads) < 2 {
		return nil
	}
	getBusyPercent := func(load *ControllerLoad) int { return usages[load.controller.ID].MeanBusyPercent }
	slices.SortStableFunc(loads, func(a, b *ControllerLoad) int { return cmp.Compare(getBusyPercent(b), getBusyPercent(a)) })
	for _, load := range loads {
		if sharePercent := computeReducedShare(load, loads, usages); sharePercent < load.controller.getSharePercent() {
			return newShareCommand(load.controller.ID, sharePercent)
		}
	}
	for _, load := range loads {
		isSpare := getBusyPercent(load) <= max(spareBusyPercent, getBusyPercent(loads[len(loads)-1]))
		if sharePercent := load.controller.getSharePercent(); isSpare && sharePercent < 100 && usages[load.controller.ID].ReductionAge >= shareRecoveryDelay {
			return newShareCommand(load.controller.ID, min(sharePercent+shareIncreasePercent, 100))
		}
	}
	return nil
}

// computeReducedShare returns the present share unless the controller lacks CPU that its peers have.
func computeReducedShare(load *ControllerLoad, loads []*ControllerLoad, usages map[ControllerID]CPUUsage) (sharePercent int) {
	sharePercent = load.controller.getSharePercent()
	var peerBusySum, peerWeight, peerSharePercent int
	for _, peer := range loads {
		if peer != load {
			peerBusySum += usages[peer.controller.ID].MeanBusyPercent
			peerWeight, peerSharePercent = peerWeight+peer.weight, peerSharePercent+peer.controller.getSharePercent()
		}
	}
	busyPercent, peerCount := usages[load.controller.ID].LeastBusyPercent, len(loads)-1
	gapPercent := busyPercent - peerBusySum/peerCount
	// Peers that are spare only because they have less work are left to the balancing.
	if busyPercent < minBusyPercent || gapPercent < minBusyGapPercent || 100*load.weight*peerSharePercent > toleratedLoadPercent*peerWeight*sharePercent {
		return sharePercent
	}
	// The peers show what work costs. What moves lowers this machine's load by that, and raises each of theirs by a part of it.
	movedWeight := closedGapPercent * gapPercent * peerWeight * peerCount / (100 * max(peerBusySum, 1) * (peerCount + 1))
	keptWeight := max(load.weight-movedWeight, load.weight*minKeptPercent/100)
	return min(max(peerSharePercent*keptWeight/max(peerWeight+load.weight-keptWeight, 1), minSharePercent), sharePercent)
}

// AssignUnownedByIdleCPU divides the unowned depots in proportion to each controller's idle CPU times its share, whatever it owns already.
func (p *AssignmentPlan) AssignUnownedByIdleCPU(idlePercents map[string]uint32) {
	if len(p.Loads) == 0 {
		return
	}
	getCapacity := func(load *ControllerLoad) int {
		return max(int(idlePercents[load.controller.ID.Name]), minIdlePercent) * load.controller.getSharePercent()
	}
	addedWeights := map[*ControllerLoad]int{}
	slices.SortFunc(p.unowned, p.fleet.compareHeaviestFirst)
	for _, depot := range p.unowned {
		weight := p.fleet.getWeight(depot)
		successor := slices.MinFunc(p.Loads, func(a, b *ControllerLoad) int {
			return cmp.Or(cmp.Compare((addedWeights[a]+weight)*getCapacity(b), (addedWeights[b]+weight)*getCapacity(a)), compareLoads(a, b))
		})
		addedWeights[successor] += weight
		p.assignDepot(depot, successor)
	}
}

// CountReceivers returns the number of controllers that have less than their share of the load.
func (p *AssignmentPlan) CountReceivers() (count int) {
	totalWeight, totalSharePercent := p.sumLoads()
	for _, load := range p.Loads {
		if 100*load.weight*totalSharePercent < receivingLoadPercent*totalWeight*load.controller.getSharePercent() {
			count++
		}
	}
	return count
}

func newShareCommand(id ControllerID, sharePercent int) *wire.ControllerCommand {
	return &wire.ControllerCommand{
		Action: wire.ControllerCommand_ACTION_SET_SHARE, Name: id.Name, Incarnation: id.Incarnation, ShareReductionPercent: uint32(100 - sharePercent),
	}
}
