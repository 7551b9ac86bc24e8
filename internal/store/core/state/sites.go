package state

import (
	"bytes"
	"cmp"
	"maps"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// A site node is a controller for one depot, which goes on granting without the store. So its epoch comes with a
// delegation, during which the depot gets no other owner. Neither silence nor the end of that epoch closes it:
// only the site's own write, one by a later process with its lock, or an admin (D1, D8).

const actionCloseSite = "close_site"

// isSite accepts nil.
func (c *controller) isSite() bool {
	return c != nil && c.site != nil
}

func (d *depot) allowsSite() bool {
	return d.lastSummary != nil && d.lastSummary.hasSite
}

// listSites returns the registered site nodes of a depot in name order.
func (s *State) listSites(depotID string) (sites []*controller) {
	for _, registered := range getSortedValues(s.controllers) {
		if registered.site.GetDepotId() == depotID {
			sites = append(sites, registered)
		}
	}
	return sites
}

// applySiteCommand reports false for the command of any other controller.
func (s *State) applySiteCommand(command *wire.ControllerCommand) (isOfSite bool) {
	id, action := ControllerID{command.Name, command.Incarnation}, command.Action
	site, replaced := s.findController(id), s.controllers[id.Name]
	if command.Site == nil && !replaced.isSite() {
		return false
	}
	switch {
	case action == wire.ControllerCommand_ACTION_REGISTER && site == nil:
		// A name belongs to one role, and to one depot.
		if len(command.Site.GetLockId()) == 0 || replaced != nil && replaced.site.GetDepotId() != command.Site.DepotId {
			return true
		}
		site = &controller{id: id, address: command.Address, isDraining: command.IsDraining, site: command.Site}
		s.controllers[id.Name] = site
	case !site.isSite():
		return true
	case action == wire.ControllerCommand_ACTION_DRAIN || action == wire.ControllerCommand_ACTION_RESUME:
		site.isDraining = action == wire.ControllerCommand_ACTION_DRAIN
	case action != wire.ControllerCommand_ACTION_REGISTER:
		return true
	}
	s.effects.DirectoryChanged = true
	switch target := s.depots[site.site.DepotId]; {
	case target == nil:
	case target.delegation == nil && target.allowsSite() && !site.isDraining:
		s.revision++
		s.startEpoch(target, site)
	case target.owner == replaced && replaced != nil && (replaced != site || site.isDraining):
		s.revision++
		s.startEpoch(target, nil)
	}
	return true
}

// admitOwner begins each epoch. It returns nil instead of owner while a delegation is open, and otherwise opens one for a site.
func (s *State) admitOwner(target *depot, owner *controller) *controller {
	if target.delegation != nil {
		return nil
	}
	if owner.isSite() {
		target.delegation = &wire.Delegation{Epoch: s.revision, LockId: owner.site.LockId}
	}
	return owner
}

// buildClosureUpdate tells a site that does not own the depot whether a delegation awaits its closure.
func (d *depot) buildClosureUpdate() *wire.DepotUpdate {
	update := d.newUpdate()
	update.Revoked, update.OpenDelegation = true, d.delegation
	return update
}

// requestClosure follows the end of a site's epoch.
func (s *State) requestClosure(target *depot) {
	for _, site := range s.listSites(target.id) {
		s.effects.addDepotUpdate(site, target.buildClosureUpdate())
	}
}

// appendClosureUpdate completes the first update of a site's stream.
func (s *State) appendClosureUpdate(updates []*wire.DepotUpdate, receiver *controller) []*wire.DepotUpdate {
	if target := s.depots[receiver.site.GetDepotId()]; target != nil && target.owner != receiver {
		return append(updates, target.buildClosureUpdate())
	}
	return updates
}

// reviewSiteOwner returns the owner of an edited depot. A site loses it with site_node.
func (s *State) reviewSiteOwner(target *depot, owner *controller) *controller {
	if owner.isSite() && !target.allowsSite() {
		return nil
	}
	if target.delegation == nil && target.allowsSite() {
		s.unregisterSites(target.id, nil)
	}
	return owner
}

// unregisterSites ends the streams of the depot's sites but kept. Nothing shows whether those are alive, and a
// dead one could not close its delegation. A live one registers again, and gets the depot then.
func (s *State) unregisterSites(depotID string, kept *controller) {
	maps.DeleteFunc(s.controllers, func(_ string, c *controller) bool { return c.site.GetDepotId() == depotID && c != kept })
	s.effects.DirectoryChanged = true
}

// applySiteClosure takes a write that ends the epoch of a delegated depot.
func (s *State) applySiteClosure(target *depot, write *wire.DepotWrite) {
	if write.Epoch != target.delegation.Epoch {
		return
	}
	var closer *controller
	for _, site := range s.listSites(target.id) {
		if lockID := target.delegation.LockId; len(lockID) == 0 || bytes.Equal(lockID, site.site.LockId) {
			closer = site
		}
	}
	s.closeDelegation(target, closer)
}

// closeSite applies an admin's attestation that the depot's site node is off.
func (s *State) closeSite(write *wire.Write, depotID string) *wire.WriteResult {
	target := s.depots[depotID]
	switch {
	case target == nil:
		return &wire.WriteResult{Refusal: refuse(wire.Refusal_CODE_NOT_FOUND, "depot_id", depotID, "no such depot")}
	case target.delegation == nil:
		return &wire.WriteResult{Refusal: refuse(wire.Refusal_CODE_CONFLICT, "depot_id", depotID, "is not delegated to a site node")}
	case write.DryRun:
		return &wire.WriteResult{}
	}
	s.closeDelegation(target, nil)
	s.recordAudit(write.TokenId, actionCloseSite, depotID)
	return &wire.WriteResult{Version: s.revision}
}

// closeDelegation starts an epoch, whose owner counts the site's ceilings for one more lease (D8). closer may be nil.
func (s *State) closeDelegation(target *depot, closer *controller) {
	s.revision++
	target.delegation = nil
	target.endDelegatedRecords()
	s.unregisterSites(target.id, closer)
	if closer != nil && !closer.isDraining && target.allowsSite() {
		s.startEpoch(target, closer)
		return
	}
	plan := s.newAssignmentPlan()
	plan.assignUnowned()
	s.startEpoch(target, plan.owners[target])
	s.requestClosure(target)
}

// endDelegatedRecords replaces what the site may have changed without the store by the worst case.
func (d *depot) endDelegatedRecords() {
	records := d.getWritableRecords()
	for index, slot := range d.decodeLayout().slots {
		r := &records[index]
		if !r.isDelegated {
			continue
		}
		r.isDelegated, r.hasUnknownSteps, r.isEstimate, d.areSumCeilingsOutdated = false, true, true, true
		if slot.charger.Ocpp != nil {
			deviceState := decodeMessage(d.getBinding(index).ocppDeviceState, &chargerpb.OcppDeviceState{})
			deviceState.MayLackGuard, deviceState.Handover = true, cmp.Or(deviceState.Handover, &chargerpb.OcppHandover{})
			// A failed write may have deleted either of its profiles (O6).
			deviceState.Handover.IsGuardUnconfirmed, deviceState.Handover.MayLackLease = true, true
			d.writeBinding(&wire.ChargerRecord{Index: uint32(index), OcppDeviceState: appendMessage(nil, deviceState)})
		}
	}
}

// assumeLostDelegations follows assumeLostGeneration. A site may still grant in an epoch that the restore has lost (D11).
func (s *State) assumeLostDelegations() {
	for _, d := range s.sortedDepots {
		if d.delegation == nil && !d.allowsSite() {
			continue
		}
		d.delegation = &wire.Delegation{Epoch: s.revision, LockId: d.delegation.GetLockId()}
		for index, slot := range d.loads.slots {
			d.getWritableRecords()[index].isDelegated = !slot.isForeign
		}
	}
	for _, d := range s.sortedDepots {
		for _, foreign := range d.loads.foreignSlots {
			copied := slot{charger: &wire.Charger{Id: foreign.id}}
			if home := s.chargers.getCharger(copied.getChargerID()).countingDepot; home != nil && home.delegation != nil {
				d.getWritableRecords()[foreign.index].voidExpiry()
			}
		}
	}
}

// voidExpiry is for the foreign copy of a delegated record. A site that has not heard of the drain goes on renewing the lease (D11).
func (r *record) voidExpiry() {
	r.isDelegated, r.fallbackCeilingAmps = false, max(r.fallbackCeilingAmps, r.limitCeilingAmps)
}
