package routing

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// directory is the store's view of the depots. Routes come from claims alone;
// the directory only tells which claims the gateway ought to have.
type directory struct {
	// depots is nil until the first SetDirectory.
	depots  map[string]*wire.DepotEntry
	isFresh bool
}

// reachability tells whether another gateway could serve a charger better.
// The values are ordered by severity.
type reachability uint8

const (
	ownerReachable reachability = iota
	// ownerUndefined means that the charger is in no depot.
	ownerUndefined
	// ownerAbsent means that the depot has no owner, which no gateway can remedy.
	ownerAbsent
	// ownerUnreachable means that the depot has or may have an owner, and the
	// gateway lacks its claim.
	ownerUnreachable
)

// SetDirectory replaces the directory, and retains its depots.
func (r *Router) SetDirectory(message *wire.Directory) {
	r.directory.depots = make(map[string]*wire.DepotEntry, len(message.Depots))
	for _, depot := range message.Depots {
		r.directory.depots[depot.Id] = depot
	}
	for depotID, depotClaim := range r.claimsByDepot {
		isDepotRemoved := r.directory.depots[depotID] == nil && message.Revision >= depotClaim.epoch
		if isDepotRemoved && depotClaim.stream == nil {
			delete(r.claimsByDepot, depotID)
			r.removeRoutes(depotClaim)
		}
	}
}

// HasDirectory reports whether SetDirectory has been called.
func (r *Router) HasDirectory() bool {
	return r.directory.depots != nil
}

func (r *Router) getDepotReachability(depotID string) reachability {
	entry, depotClaim := r.directory.depots[depotID], r.claimsByDepot[depotID]
	switch {
	case depotClaim != nil && depotClaim.stream != nil && (depotClaim.epoch >= entry.GetEpoch() || entry.GetOwner() == ""):
		return ownerReachable
	case !r.directory.isFresh || entry.GetOwner() != "":
		return ownerUnreachable
	case entry == nil:
		return ownerUndefined
	default:
		return ownerAbsent
	}
}

// getUnclaimedReachability judges the chargers that no claim lists. Any depot
// whose current claim is missing may hold them.
func (r *Router) getUnclaimedReachability() reachability {
	if !r.directory.isFresh && len(r.streams) == 0 {
		return ownerUnreachable
	}
	worst := ownerUndefined
	for depotID := range r.directory.depots {
		worst = max(worst, r.getDepotReachability(depotID))
	}
	return worst
}
