package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

const actionResetCharger = "reset_charger"

// resetCharger trusts a charger again that was measured above its limit.
func (s *State) resetCharger(write *wire.Write, chargerID string) *wire.WriteResult {
	target, index, refusal := s.fleet.FindCharger(chargerID)
	if refusal == nil && !target.Depot.Records[index].IsOverdrawing && target.Depot.Records[index].SuspectedAmps == 0 {
		refusal = refusals.Newf(wire.Refusal_CODE_CONFLICT, "charger_id", chargerID, "has not been measured above its limit, so there is nothing to reset")
	}
	if refusal != nil || write.DryRun {
		return &wire.WriteResult{Refusal: refusal}
	}
	s.revision++
	record := &target.Depot.GetWritableRecords()[index]
	record.IsOverdrawing, record.SuspectedAmps = false, 0
	s.rebuildDepots(fleet.NewLayoutSet(target))
	s.recordAudit(write.TokenId, actionResetCharger, chargerID)
	return &wire.WriteResult{Version: s.revision}
}
