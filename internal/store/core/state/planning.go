package state

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/plandata"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

// planningItemsField is the field of wire.Snapshot that is copied without the generated code.
const planningItemsField = 170

// planningFleet is the plandata.Fleet of a State.
type planningFleet State

func (f *planningFleet) HasDepot(id string) bool {
	return (*State)(f).fleet.GetSummary(id) != nil
}

func (f *planningFleet) FindChargerDepot(chargerID string) string {
	if depot := f.fleet.Chargers.GetCharger(chargerID).ConfiguredDepot; depot != nil {
		return depot.ID
	}
	return ""
}

func (f *planningFleet) CanAccessDepot(caller *wire.Token, depotID string) bool {
	return (*State)(f).access.CanAccessDepot(caller, depotID)
}

func checkPlanningBatch(batch *wire.PlanningBatch) *wire.Refusal {
	operationIndex, err := plandata.ValidateBatch(batch)
	refusal := refusals.ConvertError(err)
	if refusal != nil {
		refusal.OperationIndex = uint32(operationIndex)
	}
	return refusal
}

func (s *State) applyPlanningBatch(write *wire.Write, caller *wire.Token, batch *wire.PlanningBatch) *wire.WriteResult {
	if s.isReplaying(migrate.NoPlanningItems) {
		return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_CONFLICT, "", "", "departures, vehicles and tariffs can be saved only once every node has been upgraded")}
	}
	request := &plandata.Request{Fleet: (*planningFleet)(s), Caller: caller, Revision: s.revision + 1, UnixMicros: s.rules.Clock.UnixMicros, IsDryRun: write.DryRun}
	request.AllowsSimilarVehicleIDs, request.DropsFuturePrices = s.isReplaying(migrate.SimilarVehicleIDs), s.isReplaying(migrate.DroppedFuturePrices)
	changes, refusal := s.planning.ApplyBatch(request, batch)
	if refusal != nil || write.DryRun {
		return &wire.WriteResult{Refusal: refusal}
	}
	var historyChanges []plandata.Change
	if !s.isReplaying(migrate.NoFormerTariffs) {
		historyChanges = s.planning.RecordFormerTariffs(changes, request.UnixMicros, s.hasSiteNode)
	}
	s.publishPlanningChanges(slices.Concat(changes, historyChanges))
	for _, change := range changes {
		entry := change.BuildAuditEntry()
		entry.TokenId = write.TokenId
		s.appendAuditEntry(entry.GetTier(), entry)
	}
	return &wire.WriteResult{Version: s.revision}
}

// renamePlanningItems follows a change of the topology. The former tariff prices what the old depot's owner has yet to report.
func (s *State) renamePlanningItems(plan *fleet.TopologyPlan) {
	var changes []plandata.Change
	for _, rename := range plan.ListDepotRenames() {
		changes = append(changes, s.planning.RenameDepot(rename[0], rename[1], s.revision+1)...)
	}
	if len(changes) > 0 {
		s.publishPlanningChanges(slices.Concat(changes, s.planning.RecordFormerTariffs(changes, s.rules.Clock.UnixMicros, s.hasSiteNode)))
	}
}

// recordFormerTimeZones follows a change of the topology.
func (s *State) recordFormerTimeZones(plan *fleet.TopologyPlan) {
	var changes []plandata.Change
	for _, edit := range plan.Edits {
		if former := cmp.Or(edit.OldConfig.GetTimeZone(), "UTC"); edit.OldConfig != nil && edit.NewConfig != nil && former != cmp.Or(edit.NewConfig.TimeZone, "UTC") {
			changes = append(changes, s.planning.RecordFormerTimeZone(edit.ID, former, s.rules.Clock.UnixMicros, edit.OldConfig.HasSite)...)
		}
	}
	if len(changes) > 0 {
		s.publishPlanningChanges(changes)
	}
}

// getDepotSummary returns nil unless the depot is configured.
func (s *State) getDepotSummary(depotID string) *fleet.ConfigSummary {
	if depot := s.fleet.Depots[depotID]; depot != nil {
		return depot.Summary
	}
	return nil
}

func (s *State) hasSiteNode(depotID string) bool {
	return s.getDepotSummary(depotID).HasSite()
}

// publishPlanningChanges starts a revision. That of a depot stays, since its grants need not be sent again.
func (s *State) publishPlanningChanges(changes []plandata.Change) {
	s.revision++
	for _, published := range s.planning.PublishChanges(changes, s.revision) {
		if target := s.fleet.Depots[published.DepotID]; target != nil {
			update := target.NewUpdate()
			update.Planning = published.Update
			s.effects.addDepotUpdate(target.Owner, update)
		}
	}
}

// expireDepartures discounts the clock's recent jumps, since no correction would bring a departure back.
func (s *State) expireDepartures() {
	if changes := s.planning.ExpireDepartures(s.rules.Clock.UnixMicros - max(s.clockJumps.sumMicros, 0)); len(changes) > 0 {
		s.publishPlanningChanges(changes)
	}
}

// buildPlanningCatchUp returns nil if an owner that has applied every change up to knownRevision lacks no item.
func (s *State) buildPlanningCatchUp(depot *fleet.Depot, knownRevision uint64) *wire.PlanningUpdate {
	if depot.Epoch > knownRevision {
		knownRevision = 0
	}
	return s.planning.BuildCatchUpUpdate(depot.ID, knownRevision)
}

func listPlanningIDs(update *wire.PlanningUpdate) []*wire.PlanningItemId {
	ids := slices.Clip(update.GetDeletedItems())
	for _, item := range update.GetPutItems() {
		header := planning.GetHeader(item)
		ids = append(ids, &wire.PlanningItemId{Kind: header.Kind, Id: header.ID})
	}
	return ids
}

func (s *State) readPlanningItems(caller *wire.Token, filter *wire.PlanningFilter) *wire.ReadResult {
	request := &plandata.Request{Fleet: (*planningFleet)(s), Caller: caller}
	if filter.Id != "" {
		return s.planning.ReadItem(request, filter)
	}
	return s.planning.ListItems(request, filter, getPageSize(filter.Limit), s.isQueryCanceled)
}

// GetTariffs is plandata.Table.GetTariffs. It is read-only.
func (s *State) GetTariffs(depotID string) (tariffs *planning.Depot, timeZone string) {
	if summary := s.getDepotSummary(depotID); summary != nil {
		timeZone = cmp.Or(summary.TimeZone, "UTC")
	}
	return s.planning.GetTariffs(depotID), timeZone
}

func isAboutPlanning(read *wire.Read) bool {
	return read.GetPlanning() != nil || read.GetDryRun().GetPlanning() != nil
}

// getPlanningVersion returns 0 if the operation's item does not exist.
func (s *State) getPlanningVersion(operation *wire.PlanningOperation) uint64 {
	return planning.GetHeader(s.planning.GetItem(operation.Kind, operation.Id)).Version
}
