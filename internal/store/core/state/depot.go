package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

type depot struct {
	id string
	// index belongs to chargerTable.
	index uint32
	// summary is nil if the depot was removed and its chargers are still draining.
	summary *configSummary
	// lastSummary is summary, or that of a removed depot's last config. Rules, totals, tokens and the cap
	// history select the depot by it. It is nil for a depot that was removed before Version4.
	lastSummary *configSummary
	// hasUncheckedCircuits only spares updateCapScopes the other depots, so members may differ in it.
	hasUncheckedCircuits bool
	layout               encodedLayout
	// departedChargerIDs lists the chargers that have left the config while others
	// drain. A depot that gains one of them may be this depot under another id.
	departedChargerIDs []string
	// mayHaveChangedSite is set from an edit that keeps none of the depot's chargers until
	// no charger drains. Their site may get another id at any time until then.
	mayHaveChangedSite bool

	// records is parallel to the layout's slots, of which the first activeCount are
	// not draining. A snapshot may hold it if isRecordsShared.
	records         []record
	activeCount     int
	isRecordsShared bool
	bindings        bindingLog

	owner       *controller
	epoch       uint64
	revision    uint64
	writeNumber uint64
	// delegation is nil unless one is open. It is replaced, never modified.
	delegation *wire.Delegation
	// These four are as in a wire.Assignment. The slices are replaced, never modified.
	editRevision           uint64
	sumCeilings            []int32
	areSumCeilingsOutdated bool
	stepFreeSumCeilings    []int32
	loads                  depotLoads
	// hasBudget is derived from the totals, which the view of a dry run lacks.
	hasBudget bool
	// demand is nil unless the owner has reported on a budget. It is replaced, never modified.
	demand *wire.DepotDemand
	// readings has the latest of each metered circuit, in revision order. It is never modified.
	readings []*wire.Reading
	// latestRuleUpdate is for recordRuleChange.
	latestRuleUpdate *wire.DepotUpdate
}

// record is a wire.ChargerRecord without its index and message overhead.
type record struct {
	targetAmps, limitCeilingAmps, fallbackCeilingAmps    int32
	demandMinAmps, demandMaxAmps                         int32
	isResponsive, isConfigured, isEstimate               bool
	sessionEnergyWh                                      int64
	binding                                              bindingSpan
	isDelegated, hasUnknownSteps                         bool
	isOverdrawing, isStopped                             bool
	usageAmps, suspectedAmps                             int32
	pausedUntilUnixMicros, pacedUntilUnixMicros          int64
	raisesRefilledUnixMicros, unreachableSinceUnixMicros int64
	holdMillis, stepDelayMillis                          uint32
	steps                                                stepCeilings
}

// boundRecord is a record outside a depot.
type boundRecord struct {
	record  record
	binding binding
}

// decodeRecord leaves out the binding.
func decodeRecord(encoded *wire.ChargerRecord) record {
	return record{
		targetAmps:            encoded.TargetAmps,
		limitCeilingAmps:      encoded.LimitCeilingAmps,
		fallbackCeilingAmps:   encoded.FallbackCeilingAmps,
		demandMinAmps:         encoded.DemandMinAmps,
		demandMaxAmps:         encoded.DemandMaxAmps,
		isResponsive:          encoded.Responsive,
		isConfigured:          encoded.IsConfigured,
		isEstimate:            encoded.IsEstimate,
		sessionEnergyWh:       encoded.SessionEnergyWh,
		holdMillis:            encoded.HoldMs,
		stepDelayMillis:       encoded.StepDelayMs,
		isOverdrawing:         encoded.IsOverdrawing,
		isStopped:             encoded.IsStopped,
		isDelegated:           encoded.IsDelegated,
		hasUnknownSteps:       encoded.HasUnknownSteps,
		usageAmps:             encoded.UsageAmps,
		suspectedAmps:         encoded.SuspectedAmps,
		pausedUntilUnixMicros: encoded.PausedUntilUnixMicros,
		pacedUntilUnixMicros:  encoded.PacedUntilUnixMicros,
		steps:                 decodeStepCeilings(encoded.StepCeilings),

		raisesRefilledUnixMicros:   encoded.RaisesRefilledUnixMicros,
		unreachableSinceUnixMicros: encoded.UnreachableSinceUnixMicros,
	}
}

// encodeRecord sets all of encoded but the binding.
func (d *depot) encodeRecord(index int, encoded *wire.ChargerRecord) {
	record := &d.records[index]
	encoded.Index, encoded.TargetAmps = uint32(index), record.targetAmps
	encoded.LimitCeilingAmps, encoded.FallbackCeilingAmps = record.limitCeilingAmps, record.fallbackCeilingAmps
	encoded.DemandMinAmps, encoded.DemandMaxAmps = record.demandMinAmps, record.demandMaxAmps
	encoded.Responsive, encoded.SessionEnergyWh = record.isResponsive, record.sessionEnergyWh
	encoded.IsConfigured, encoded.HoldMs, encoded.StepCeilings = record.isConfigured, record.holdMillis, record.steps.encode()
	encoded.StepDelayMs, encoded.IsEstimate, encoded.PacedUntilUnixMicros = record.stepDelayMillis, record.isEstimate, record.pacedUntilUnixMicros
	encoded.IsOverdrawing, encoded.UsageAmps, encoded.PausedUntilUnixMicros = record.isOverdrawing, record.usageAmps, record.pausedUntilUnixMicros
	encoded.IsDelegated, encoded.HasUnknownSteps = record.isDelegated, record.hasUnknownSteps
	encoded.IsStopped, encoded.SuspectedAmps = record.isStopped, record.suspectedAmps
	encoded.RaisesRefilledUnixMicros, encoded.UnreachableSinceUnixMicros = record.raisesRefilledUnixMicros, record.unreachableSinceUnixMicros
}

func (d *depot) encodeRecords() []*wire.ChargerRecord {
	encoded := make([]*wire.ChargerRecord, len(d.records))
	for index := range d.records {
		encoded[index] = decodeMessage(d.bindings.getFields(d.records[index].binding), &wire.ChargerRecord{})
		d.encodeRecord(index, encoded[index])
	}
	return encoded
}

func (d *depot) setRecords(records []boundRecord) {
	d.records, d.bindings, d.isRecordsShared = make([]record, len(records)), nil, false
	for index, bound := range records {
		d.records[index] = bound.record
		d.records[index].binding = d.bindings.appendBinding(bound.binding)
	}
}

func (d *depot) getBinding(index int) binding {
	return d.bindings.getBinding(d.records[index].binding)
}

// isDrained reports that no grant of any epoch lets the charger draw current.
func (r *record) isDrained() bool {
	return r.limitCeilingAmps == 0 && r.fallbackCeilingAmps == 0
}

// exceeds reports whether r shows that the charger may draw more than previous allows.
func (r *record) exceeds(previous *record) bool {
	return r.limitCeilingAmps > previous.limitCeilingAmps || r.fallbackCeilingAmps > previous.fallbackCeilingAmps ||
		r.isOverdrawing && !previous.isOverdrawing || r.suspectedAmps > previous.suspectedAmps
}

func (d *depot) getWritableRecords() []record {
	if d.isRecordsShared {
		d.records, d.isRecordsShared = slices.Clone(d.records), false
	}
	return d.records
}

func (d *depot) newUpdate() *wire.DepotUpdate {
	return &wire.DepotUpdate{DepotId: d.id, Epoch: d.epoch, Revision: d.revision}
}

// acceptsWrite implements the store's side of S7 and S12. A write is accepted or
// ignored as a whole, because its owner acts on all of it once it is committed.
func (d *depot) acceptsWrite(write *wire.DepotWrite) bool {
	if d.owner == nil || write.Epoch != d.epoch || write.Number <= d.writeNumber || d.owner.isSite() && !d.isValidSiteWrite(write) {
		return false
	}
	// The records' indexes belong to one layout. A write of cluster version 1 names only its epoch.
	if max(write.LayoutRevision, write.Epoch) != d.getLayoutRevision() {
		return false
	}
	return !slices.ContainsFunc(write.Records, func(written *wire.ChargerRecord) bool {
		return int(written.Index) >= len(d.records) || !canStoreStepCeilings(written.StepCeilings) ||
			len(written.DeviceId) > 0 && !d.getBinding(int(written.Index)).canBind(written.DeviceId)
	})
}

func (s *State) applyDepotWrite(write *wire.DepotWrite) {
	target := s.depots[write.DepotId]
	if write.EndsEpoch && target != nil && target.delegation != nil {
		s.applySiteClosure(target, write)
		return
	}
	if write.EndsEpoch && target != nil && target.owner != nil && write.Epoch == target.epoch {
		s.revision++
		s.startEpoch(target, target.owner)
		return
	}
	if target == nil || !target.acceptsWrite(write) {
		return
	}
	if target.writeNumber = write.Number; len(write.SumCeilings) > 0 {
		target.sumCeilings, target.areSumCeilingsOutdated = write.SumCeilings, false
		if !s.isReplaying(migrate.NoStepFreeCeilings) {
			target.stepFreeSumCeilings = write.StepFreeSumCeilings
		}
	}
	s.applyBudgetReport(target, s.boundSiteReport(target, write.BudgetReport))
	target.expireReadings(write)
	s.recordChargerEvidence(target, write.Records)
	s.applyCapReport(target, write.CapReport)
	records := target.getWritableRecords()
	endsDrain := false
	var loweredIndexes, raisedIndexes []int
	for _, written := range write.Records {
		stored, next := &records[written.Index], decodeRecord(written)
		next.binding = stored.binding
		next.delaySteps(s.clock.replicated.GetJumpSumMicros() - write.JumpSumMicros)
		if index := int(written.Index); index >= target.activeCount && !s.waitsForHomeSlot(target.loads.slots[index].isForeign) {
			if next.exceeds(stored) && !s.isReplaying(migrate.UnraisedForeignRecords) {
				raisedIndexes = append(raisedIndexes, index)
			} else if (next.limitCeilingAmps < stored.limitCeilingAmps || next.suspectedAmps < stored.suspectedAmps) && !next.isDrained() {
				loweredIndexes = append(loweredIndexes, index)
			}
			endsDrain = endsDrain || next.isDrained() || next.isStopped && !stored.isStopped
		}
		*stored = next
		target.writeBinding(s.removeVersion4Billing(written))
	}
	update := target.newUpdate()
	update.CommittedWriteNumber = write.Number
	s.effects.addDepotUpdate(target.owner, update)
	if len(loweredIndexes) > 0 && !s.isReplaying(migrate.UnloweredForeignRecords) {
		s.lowerForeignRecords(target, loweredIndexes)
	}
	if len(raisedIndexes) > 0 {
		s.raiseForeignRecords(target, raisedIndexes)
		if target.summary == nil { // Its owner reports on no budget.
			s.totals.forgetDepotReports(target.id)
		}
	}
	if endsDrain {
		s.revision++
		s.rebuildDepots(newLayoutSet(target.decodeLayout()))
	}
}

// startEpoch gives the depot to owner, which may be nil or the present owner, in
// an epoch equal to the current revision.
func (s *State) startEpoch(depot *depot, owner *controller) {
	if update := s.setOwner(depot, owner); update != nil {
		s.completeCatchUpUpdate(update, depot, 0)
	}
}

// setOwner returns the owner's update, which lacks completeCatchUpUpdate, or nil without an owner.
func (s *State) setOwner(depot *depot, owner *controller) *wire.DepotUpdate {
	if owner = s.admitOwner(depot, owner); depot.owner != owner {
		s.revokeDepot(depot)
	}
	if owner == nil && depot.delegation != nil {
		s.requestClosure(depot)
	}
	depot.owner, depot.epoch, depot.revision, depot.writeNumber = owner, s.revision, s.revision, 0
	depot.latestRuleUpdate = nil
	s.effects.DirectoryChanged = true
	if owner == nil {
		return nil
	}
	update := depot.newUpdate()
	s.effects.addDepotUpdate(owner, update)
	return update
}

// getLayoutRevision returns the revision from which the owner's assignment dates.
func (d *depot) getLayoutRevision() uint64 {
	return max(d.epoch, d.editRevision)
}

// publishEdit gives an edited depot to owner. The present owner keeps its epoch, and with
// it all that it knows of the chargers.
func (s *State) publishEdit(depot *depot, owner *controller) {
	if s.isReplaying(migrate.NewEpochForEachEdit) {
		s.startEpoch(depot, owner)
		return
	}
	depot.editRevision = s.revision
	if owner = s.reviewSiteOwner(depot, owner); owner == nil || owner != depot.owner {
		s.startEpoch(depot, owner)
		return
	}
	depot.revision, depot.latestRuleUpdate = s.revision, nil
	s.effects.DirectoryChanged = true
	update := s.buildCatchUpUpdate(depot, 0)
	update.SavedUnixMicros = s.clock.unixMicros
	s.effects.addDepotUpdate(owner, update)
}

func (s *State) revokeDepot(depot *depot) {
	update := depot.newUpdate()
	update.Revoked = true
	s.effects.addDepotUpdate(depot.owner, update)
	s.effects.DirectoryChanged = true
}
