package state

import (
	"bytes"
	"maps"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/maputil"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

// A site node is a controller for one depot, which goes on granting without the store. So its epoch comes with a
// delegation, during which the depot gets no other owner. Neither silence nor the end of that epoch closes it:
// only the site's own write, one by a later process with its lock, or an admin (D1, D8).

const actionCloseSite = "close_site"

// listSites returns the registered site nodes of a depot in name order.
func (s *State) listSites(depotID string) (sites []*fleet.Controller) {
	for _, registered := range maputil.GetSortedValues(s.fleet.Controllers) {
		if registered.Site.GetDepotId() == depotID {
			sites = append(sites, registered)
		}
	}
	return sites
}

// applySiteCommand reports false for the command of any other controller.
func (s *State) applySiteCommand(command *wire.ControllerCommand) (isOfSite bool) {
	id, action := ControllerID{Name: command.Name, Incarnation: command.Incarnation}, command.Action
	site, replaced := s.fleet.FindController(id), s.fleet.Controllers[id.Name]
	if command.Site == nil && !replaced.IsSite() {
		return false
	}
	switch {
	case action == wire.ControllerCommand_ACTION_REGISTER && site == nil:
		// A name belongs to one role, and to one depot.
		if len(command.Site.GetLockId()) == 0 || replaced != nil && replaced.Site.GetDepotId() != command.Site.DepotId {
			return true
		}
		site = &fleet.Controller{ID: id, Address: command.Address, IsDraining: command.IsDraining, Site: command.Site}
		s.fleet.Controllers[id.Name] = site
	case !site.IsSite():
		return true
	case action == wire.ControllerCommand_ACTION_DRAIN || action == wire.ControllerCommand_ACTION_RESUME:
		site.IsDraining = action == wire.ControllerCommand_ACTION_DRAIN
	case action != wire.ControllerCommand_ACTION_REGISTER:
		return true
	}
	s.effects.DirectoryChanged = true
	switch target := s.fleet.Depots[site.Site.DepotId]; {
	case target == nil:
	case target.Delegation == nil && target.AllowsSite() && !site.IsDraining:
		s.revision++
		s.startEpoch(target, site)
	case target.Owner == replaced && replaced != nil && (replaced != site || site.IsDraining):
		s.revision++
		s.startEpoch(target, nil)
	}
	return true
}

// admitOwner begins each epoch. It returns nil instead of owner while a delegation is open, and otherwise opens one for a site.
func (s *State) admitOwner(target *fleet.Depot, owner *fleet.Controller) *fleet.Controller {
	if target.Delegation != nil {
		return nil
	}
	if owner.IsSite() {
		target.Delegation = &wire.Delegation{Epoch: s.revision, LockId: owner.Site.LockId}
	}
	return owner
}

// requestClosure follows the end of a site's epoch.
func (s *State) requestClosure(target *fleet.Depot) {
	for _, site := range s.listSites(target.ID) {
		s.effects.addDepotUpdate(site, target.BuildClosureUpdate())
	}
}

// appendClosureUpdate completes the first update of a site's stream.
func (s *State) appendClosureUpdate(updates []*wire.DepotUpdate, receiver *fleet.Controller) []*wire.DepotUpdate {
	if target := s.fleet.Depots[receiver.Site.GetDepotId()]; target != nil && target.Owner != receiver {
		return append(updates, target.BuildClosureUpdate())
	}
	return updates
}

// reviewSiteOwner returns the owner of an edited depot. A site loses it with site_node.
func (s *State) reviewSiteOwner(target *fleet.Depot, owner *fleet.Controller) *fleet.Controller {
	if owner.IsSite() && !target.AllowsSite() {
		return nil
	}
	if target.Delegation == nil && target.AllowsSite() {
		s.unregisterSites(target.ID, nil)
	}
	return owner
}

// unregisterSites ends the streams of the depot's sites but kept. Nothing shows whether those are alive, and a
// dead one could not close its delegation. A live one registers again, and gets the depot then.
func (s *State) unregisterSites(depotID string, kept *fleet.Controller) {
	maps.DeleteFunc(s.fleet.Controllers, func(_ string, c *fleet.Controller) bool { return c.Site.GetDepotId() == depotID && c != kept })
	s.effects.DirectoryChanged = true
}

// applySiteClosure takes a write that ends the epoch of a delegated depot.
func (s *State) applySiteClosure(target *fleet.Depot, write *wire.DepotWrite) {
	if write.Epoch != target.Delegation.Epoch {
		return
	}
	var closer *fleet.Controller
	for _, site := range s.listSites(target.ID) {
		if lockID := target.Delegation.LockId; len(lockID) == 0 || bytes.Equal(lockID, site.Site.LockId) {
			closer = site
		}
	}
	s.closeDelegation(target, closer)
}

// closeSite applies an admin's attestation that the depot's site node is off.
func (s *State) closeSite(write *wire.Write, depotID string) *wire.WriteResult {
	target := s.fleet.Depots[depotID]
	switch {
	case target == nil:
		return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_NOT_FOUND, "depot_id", depotID, "no such depot")}
	case target.Delegation == nil:
		return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_CONFLICT, "depot_id", depotID, "is not delegated to a site node")}
	case write.DryRun:
		return &wire.WriteResult{}
	}
	s.closeDelegation(target, nil)
	s.recordAudit(write.TokenId, actionCloseSite, depotID)
	return &wire.WriteResult{Version: s.revision}
}

// closeDelegation starts an epoch, whose owner counts the site's ceilings for one more lease (D8). closer may be nil.
func (s *State) closeDelegation(target *fleet.Depot, closer *fleet.Controller) {
	s.revision++
	target.Delegation = nil
	doubtEpoch := s.revision
	if s.isReplaying(migrate.UndatedProfileDoubts) {
		doubtEpoch = 0
	}
	target.EndDelegatedRecords(doubtEpoch)
	s.totals.NoteClosure(target)
	s.unregisterSites(target.ID, closer)
	if closer != nil && !closer.IsDraining && target.AllowsSite() {
		s.startEpoch(target, closer)
		return
	}
	plan := s.fleet.NewAssignmentPlan()
	plan.AssignUnowned()
	s.startEpoch(target, plan.Owners[target])
	s.requestClosure(target)
}

// assumeLostDelegations follows assumeLostGeneration. A site may still grant in an epoch that the restore has lost (D11).
func (s *State) assumeLostDelegations() {
	for _, d := range s.fleet.SortedDepots {
		if d.Delegation == nil && !d.AllowsSite() {
			continue
		}
		d.Delegation = &wire.Delegation{Epoch: s.revision, LockId: d.Delegation.GetLockId(), EarlierBounds: d.Delegation.GetEarlierBounds()}
		for index, slot := range d.Loads.Slots {
			d.GetWritableRecords()[index].IsDelegated = !slot.IsForeign
		}
	}
	for _, d := range s.fleet.SortedDepots {
		for _, foreign := range d.Loads.ForeignSlots {
			copied := fleet.Slot{Charger: &wire.Charger{Id: foreign.ID}}
			if home := s.fleet.Chargers.GetCharger(copied.GetChargerID()).CountingDepot; home != nil && home.Delegation != nil {
				d.GetWritableRecords()[foreign.Index].VoidExpiry()
			}
		}
	}
}
