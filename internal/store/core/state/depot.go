package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

func (s *State) applyDepotWrite(write *wire.DepotWrite) {
	target := s.fleet.Depots[write.DepotId]
	if write.EndsEpoch && target != nil && target.Delegation != nil {
		s.applySiteClosure(target, write)
		return
	}
	if write.EndsEpoch && target != nil && target.Owner != nil && write.Epoch == target.Epoch {
		s.revision++
		s.startEpoch(target, target.Owner)
		return
	}
	if target == nil || !target.AcceptsWrite(write) {
		return
	}
	if target.WriteNumber = write.Number; len(write.SumCeilings) > 0 {
		target.SumCeilings, target.AreSumCeilingsOutdated = write.SumCeilings, false
		if !s.isReplaying(migrate.NoStepFreeCeilings) {
			target.StepFreeSumCeilings = write.StepFreeSumCeilings
		}
	}
	target.SetEarlierSiteBounds(nil)
	s.totals.ApplyBudgetReport(target, s.totals.BoundSiteReport(target, write))
	target.ExpireReadings(write)
	s.recordChargerEvidence(target, write.Records)
	s.applyCapReport(target, write.CapReport)
	records := target.GetWritableRecords()
	endsDrain := false
	var loweredIndexes, raisedIndexes []int
	for _, written := range write.Records {
		stored, next := &records[written.Index], fleet.DecodeRecord(written)
		next.Binding = stored.Binding
		next.DelaySteps(s.rules.Clock.Replicated.GetJumpSumMicros() - write.JumpSumMicros)
		if index := int(written.Index); index >= target.ActiveCount && !s.fleet.WaitsForHomeSlot(target.Loads.Slots[index].IsForeign) {
			if next.Exceeds(stored) && !s.isReplaying(migrate.UnraisedForeignRecords) {
				raisedIndexes = append(raisedIndexes, index)
			} else if (next.LimitCeilingAmps < stored.LimitCeilingAmps || next.SuspectedAmps < stored.SuspectedAmps) && !next.IsDrained() {
				loweredIndexes = append(loweredIndexes, index)
			}
			endsDrain = endsDrain || next.IsDrained() || next.IsStopped && !stored.IsStopped
		}
		*stored = next
		target.WriteBinding(s.removeVersion4Billing(written))
	}
	update := s.slabs.newUpdate(target)
	update.CommittedWriteNumber = write.Number
	s.effects.addDepotUpdate(target.Owner, update)
	if len(loweredIndexes) > 0 && !s.isReplaying(migrate.UnloweredForeignRecords) {
		s.lowerForeignRecords(target, loweredIndexes)
	}
	if len(raisedIndexes) > 0 {
		s.raiseForeignRecords(target, raisedIndexes)
		if target.Summary == nil { // Its owner reports on no budget.
			s.totals.Table.ForgetDepotReports(target.ID)
		}
	}
	if endsDrain {
		s.revision++
		s.rebuildDepots(fleet.NewLayoutSet(target.DecodeLayout()))
	}
}

// startEpoch gives the depot to owner, which may be nil or the present owner, in
// an epoch equal to the current revision.
func (s *State) startEpoch(depot *fleet.Depot, owner *fleet.Controller) {
	if update := s.setOwner(depot, owner); update != nil {
		s.completeCatchUpUpdate(update, depot, 0)
	}
}

// setOwner returns the owner's update, which lacks completeCatchUpUpdate, or nil without an owner.
func (s *State) setOwner(depot *fleet.Depot, owner *fleet.Controller) *wire.DepotUpdate {
	if owner = s.admitOwner(depot, owner); depot.Owner != owner {
		s.revokeDepot(depot)
	}
	if owner == nil && depot.Delegation != nil {
		s.requestClosure(depot)
	}
	depot.Owner, depot.Epoch, depot.Revision, depot.WriteNumber = owner, s.revision, s.revision, 0
	depot.LatestRuleUpdate = nil
	s.effects.DirectoryChanged = true
	if owner == nil {
		return nil
	}
	update := depot.NewUpdate()
	s.effects.addDepotUpdate(owner, update)
	return update
}

// publishEdit gives an edited depot to owner. The present owner keeps its epoch, and with
// it all that it knows of the chargers. previous is the layout from before the edit.
func (s *State) publishEdit(depot *fleet.Depot, previous fleet.EncodedLayout, owner *fleet.Controller) {
	if s.isReplaying(migrate.NewEpochForEachEdit) {
		s.startEpoch(depot, owner)
		return
	}
	depot.EditRevision = s.revision
	if owner = s.reviewSiteOwner(depot, owner); owner == nil || owner != depot.Owner {
		s.startEpoch(depot, owner)
		return
	}
	depot.Revision, depot.LatestRuleUpdate = s.revision, nil
	s.effects.DirectoryChanged = true
	update := s.buildEditUpdate(depot, previous)
	update.SavedUnixMicros = s.rules.Clock.UnixMicros
	s.effects.addDepotUpdate(owner, update)
}

func (s *State) revokeDepot(depot *fleet.Depot) {
	update := depot.NewUpdate()
	update.Revoked = true
	s.effects.addDepotUpdate(depot.Owner, update)
	s.effects.DirectoryChanged = true
}
