package routing

import (
	"iter"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// directory is the store's view of the depots. Routes come from claims alone;
// the directory only tells which claims the gateway ought to have.
type directory struct {
	// depots is nil until the first SetDirectory.
	depots map[string]*wire.DepotEntry
	// entries are the values of depots, in the order of the latest message.
	entries []*wire.DepotEntry
	isFresh bool
	// isOfSite is set in a site node, whose directory lacks all other depots.
	isOfSite bool
	// liveControllers send requests to the store's leader. drainingControllers are
	// stopping, or reach no gateway.
	liveControllers, drainingControllers []string
}

// reachesGateways reports whether the store knows that the controller has a working stream to some gateway.
func (d *directory) reachesGateways(controllerName string) bool {
	return slices.Contains(d.liveControllers, controllerName) && !slices.Contains(d.drainingControllers, controllerName)
}

// getOwnedEpoch returns 0 for a depot without an owner.
func (d *directory) getOwnedEpoch(depotID string) uint64 {
	if entry := d.depots[depotID]; entry.GetOwner() != "" {
		return entry.Epoch
	}
	return 0
}

// reachability tells whether another gateway could serve a charger better.
// The values are ordered by severity.
type reachability uint8

const (
	ownerReachable reachability = iota
	// ownerUndefined means that the charger is in no depot.
	ownerUndefined
	// ownerSite means that only a site node may serve the charger, unless that is in no depot (D1).
	ownerSite
	// ownerAbsent means that no other gateway would do better: the depot has no owner,
	// its owner reaches no gateway, or its claim is on the way here.
	ownerAbsent
	// ownerAbsentOrSite is either of these, for a charger that no claim lists.
	ownerAbsentOrSite
	// ownerUnknown means that the gateway lacks both the depot's claim and the store.
	ownerUnknown
	// ownerUnreachable means that the owner reaches another gateway, and not this one.
	ownerUnreachable
)

// SetDirectory replaces the directory, and retains its depots. An entry that the previous message had at the same index costs one
// comparison, since each step of a takeover or a balancing changes few of a fleet's depots.
func (r *Router) SetDirectory(message *wire.Directory) {
	d := &r.directory
	if d.depots == nil {
		d.depots = make(map[string]*wire.DepotEntry, len(message.Depots))
	}
	for depot := range listChangedEntries(d.entries, message.Depots) {
		delete(d.depots, depot.Id)
		r.updateOwnedEpoch(depot.Id)
	}
	for depot := range listChangedEntries(message.Depots, d.entries) {
		d.depots[depot.Id] = depot
		r.updateOwnedEpoch(depot.Id)
	}
	d.entries, d.drainingControllers = message.Depots, nil
	for _, controller := range message.Controllers {
		if controller.Draining {
			d.drainingControllers = append(d.drainingControllers, controller.Name)
		}
	}
	for depotID, depotClaim := range r.claimsByDepot {
		if depotClaim.stream == nil && message.Revision >= depotClaim.epoch && d.depots[depotID] == nil {
			delete(r.claimsByDepot, depotID)
			r.removeRoutes(depotClaim)
		}
	}
}

// listChangedEntries yields each of entries that others does not have at the same index.
func listChangedEntries(entries, others []*wire.DepotEntry) iter.Seq[*wire.DepotEntry] {
	return func(yield func(*wire.DepotEntry) bool) {
		for index, entry := range entries {
			if (index >= len(others) || others[index] != entry) && !yield(entry) {
				return
			}
		}
	}
}

func (r *Router) updateOwnedEpoch(depotID string) {
	if depotClaim := r.claimsByDepot[depotID]; depotClaim != nil {
		depotClaim.ownedEpoch = r.directory.getOwnedEpoch(depotID)
	}
}

// SetSite makes the router that of a site node. It sends a charger that is not in its depot to the central gateways, instead of refusing it.
func (r *Router) SetSite() {
	r.directory.isOfSite = true
}

// SetLiveControllers takes and retains DirectoryUpdate.live_controllers.
func (r *Router) SetLiveControllers(names []string) {
	r.directory.liveControllers = names
}

// HasDirectory reports whether SetDirectory has been called.
func (r *Router) HasDirectory() bool {
	return r.directory.depots != nil
}

func (r *Router) getDepotReachability(depotID string) reachability {
	entry, depotClaim := r.directory.depots[depotID], r.claimsByDepot[depotID]
	switch {
	case depotClaim != nil && depotClaim.isReachable():
		return ownerReachable
	case entry.GetIsDelegated():
		return ownerSite
	case !r.directory.isFresh:
		return ownerUnknown
	case entry == nil:
		return ownerUndefined
	case r.directory.reachesGateways(entry.Owner) && !r.hasWorkingStream(entry.Owner):
		return ownerUnreachable
	default:
		return ownerAbsent
	}
}

func (r *Router) hasWorkingStream(controllerName string) bool {
	return slices.ContainsFunc(r.streams, func(s *Stream) bool { return s.hasReceived && s.controllerName == controllerName })
}

// getUnclaimedReachability judges the chargers that no claim lists. Any depot
// whose current claim is missing may hold them.
func (r *Router) getUnclaimedReachability() reachability {
	if !r.directory.isFresh && len(r.streams) == 0 {
		return ownerUnknown
	}
	worst, hasSite := ownerUndefined, false
	for depotID := range r.directory.depots {
		current := r.getDepotReachability(depotID)
		worst, hasSite = max(worst, current), hasSite || current == ownerSite
	}
	if worst == ownerAbsent && hasSite || worst == ownerUndefined && r.directory.isOfSite {
		return ownerAbsentOrSite
	}
	return worst
}
