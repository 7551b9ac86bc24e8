package state

import "github.com/veltra-depots/ampgrant/internal/common/wire"

const actionResetCharger = "reset_charger"

// resetCharger trusts a charger again that was measured above its limit.
func (s *State) resetCharger(write *wire.Write, chargerID string) *wire.WriteResult {
	target, index, refusal := s.findCharger(chargerID)
	if refusal == nil && !target.depot.records[index].isOverdrawing && target.depot.records[index].suspectedAmps == 0 {
		refusal = refuse(wire.Refusal_CODE_CONFLICT, "charger_id", chargerID, "has not been measured above its limit, so there is nothing to reset")
	}
	if refusal != nil || write.DryRun {
		return &wire.WriteResult{Refusal: refusal}
	}
	s.revision++
	record := &target.depot.getWritableRecords()[index]
	record.isOverdrawing, record.suspectedAmps = false, 0
	s.rebuildDepots(newLayoutSet(target))
	s.recordAudit(write.TokenId, actionResetCharger, chargerID)
	return &wire.WriteResult{Version: s.revision}
}
