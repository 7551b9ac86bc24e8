package fleet

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// Machines differ, and a virtual one can lose half of its cores to other tenants. Its controller still answers in time, but its
// depots' changes are late, and its lag throttles the writes of all depots. So it gets a smaller share. See journal/slow-controllers.md.
const (
	// minScarcityGapPercent is by how much a controller's CPU must be scarcer than that of another.
	minScarcityGapPercent = 75
	// Each reduction keeps keptSharePercent of the share, and at least minSharePercent of a full one.
	keptSharePercent = 70
	minSharePercent  = 10
	// A share regains shareIncreasePercent at a time, from shareRecoveryDelay after its last reduction.
	shareIncreasePercent = 10
	shareRecoveryDelay   = 30 * time.Second
)

// CPUUsage is what the leader knows of a controller's CPU.
type CPUUsage struct {
	// ScarcityPercent is the mean SessionRequest.cpu_scarcity_percent of the latest interval.
	ScarcityPercent int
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
	for _, load := range loads {
		// A controller that is spare only because it has less work is left to the balancing.
		hasFasterPeer := slices.ContainsFunc(loads, func(peer *ControllerLoad) bool {
			return usages[load.controller.ID].ScarcityPercent-usages[peer.controller.ID].ScarcityPercent >= minScarcityGapPercent &&
				100*load.weight*peer.controller.getSharePercent() <= toleratedLoadPercent*peer.weight*load.controller.getSharePercent()
		})
		if sharePercent := load.controller.getSharePercent(); hasFasterPeer && sharePercent > minSharePercent {
			return newShareCommand(load.controller.ID, max(sharePercent*keptSharePercent/100, minSharePercent))
		}
	}
	for _, load := range loads {
		usage := usages[load.controller.ID]
		hasSparerPeer := slices.ContainsFunc(loads, func(peer *ControllerLoad) bool {
			return usages[peer.controller.ID].ScarcityPercent < usage.ScarcityPercent
		})
		if sharePercent := load.controller.getSharePercent(); !hasSparerPeer && sharePercent < 100 && usage.ReductionAge >= shareRecoveryDelay {
			return newShareCommand(load.controller.ID, min(sharePercent+shareIncreasePercent, 100))
		}
	}
	return nil
}

func newShareCommand(id ControllerID, sharePercent int) *wire.ControllerCommand {
	return &wire.ControllerCommand{
		Action: wire.ControllerCommand_ACTION_SET_SHARE, Name: id.Name, Incarnation: id.Incarnation, ShareReductionPercent: uint32(100 - sharePercent),
	}
}
