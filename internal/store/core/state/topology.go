package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

func (s *State) changeTopology(write *wire.Write, change *wire.TopologyChange) *wire.WriteResult {
	plan, refusal := s.rules.PlanTopologyChange(change)
	if refusal != nil || write.DryRun {
		return &wire.WriteResult{Refusal: refusal}
	}
	if len(change.PutDepots)+len(change.DeletedDepotIds) == 0 {
		return &wire.WriteResult{Version: s.fleet.TopologyRevision}
	}
	s.revision++
	s.fleet.TopologyRevision = s.revision
	if !s.isReplaying(migrate.UnconfirmedAssumptions) {
		s.fleet.Removed = s.fleet.Removed.AppendRemovals(plan)
	}
	if !s.isReplaying(migrate.EditsKeepCeilings) {
		s.fleet.RaiseEditedRecords(plan)
		s.assumeRepeatedEdits(plan)
	}
	s.holdEditedDepots(plan)
	for _, edit := range plan.Edits {
		for _, charger := range edit.OldConfig.GetChargers() {
			if edit.NewChargers[charger.Id] == nil {
				s.fleet.Chargers.RemoveConfigured(charger.Id)
			}
		}
	}
	for _, edit := range plan.Edits {
		if edit.NewConfig == nil && !s.isReplaying(migrate.NoRemovedConfigs) {
			edit.Layout.RemovedConfig = edit.Layout.Depot.BuildRemovedConfig(edit.OldConfig)
		}
		s.fleet.ConfigureDepot(edit.Layout.Depot, edit.NewConfig, edit.OldChargers)
		s.recordDepotAudit(write.TokenId, edit.ID, edit.OldConfig, edit.NewConfig)
	}
	if !s.isReplaying(migrate.NoRemovedConfigs) {
		s.fleet.RecordTakenBaseLoads(plan)
	}
	s.fleet.CopyHighReadings(plan)
	s.rebuildDepots(plan.Layouts)
	s.mergeLostEpochs(false)
	if !s.isReplaying(migrate.RenamesLeavePlanningItems) {
		s.renamePlanningItems(plan)
	}
	if !s.isReplaying(migrate.NoFormerTariffs) {
		s.recordFormerTimeZones(plan)
	}
	return &wire.WriteResult{Version: s.fleet.TopologyRevision}
}
