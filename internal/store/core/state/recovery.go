package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

// After a restore or override the state may lack a derating, a safety rule or the
// revocation of a token. Until an admin confirms that it is current, owners raise
// nothing, and the tokens that it contained are restricted. Unless the recovered log is proven
// complete, the files restore_*.go hold back more.

const actionConfirmRecovery = "confirm_recovery"

// IsUnconfirmed is read-only.
func (s *State) IsUnconfirmed() bool {
	return s.recovery != nil
}

// IsUnusedRecovery reports whether no client has changed the state since its restore or override. It is read-only.
func (s *State) IsUnusedRecovery() bool {
	return s.recovery != nil && !s.recovery.IsUsed
}

func (s *State) recordRecoveryUse(entry *wire.Entry) {
	if s.IsUnusedRecovery() && len(entry.Writes)+len(entry.ControllerCommands) > 0 && !s.isReplaying(migrate.RestoreIgnoresLostEdits) {
		s.recovery = s.recovery.CloneVT()
		s.recovery.IsUsed = true
	}
}

// checkRecoveryAccess refuses the writes that an unconfirmed recovery does not allow.
func (s *State) checkRecoveryAccess(write *wire.Write, caller *wire.Token) *wire.Refusal {
	if s.recovery == nil {
		return nil
	}
	if id := write.GetRevokeTokenId(); id != "" && id == s.recovery.TokenId {
		return refusals.Newf(wire.Refusal_CODE_CONFLICT, "id", s.recovery.TokenId, "is the only token that can confirm the restore; confirm it first")
	}
	// saveReading lets such a token's reading raise the base load only.
	if reading := write.GetReading(); !s.recovery.Restricts(caller.Id) || reading != nil && !reading.IsStale && !s.isReplaying(migrate.NoReadingsInRecovery) {
		return nil
	}
	operations := write.GetRules().GetOperations()
	index := slices.IndexFunc(operations, func(operation *wire.RuleOperation) bool { return !s.rules.IsSafetyCut(caller, operation) })
	if len(operations) > 0 && index < 0 {
		return nil
	}
	refusal := refusals.Newf(wire.Refusal_CODE_FORBIDDEN, "token", caller.Id, "%s", s.recovery.ExplainRestriction())
	refusal.OperationIndex = uint32(max(index, 0))
	return refusal
}

// trustLaterToken exempts a token that is created now from the restrictions.
func (s *State) trustLaterToken(id string) {
	if s.recovery.Restricts(id) {
		s.recovery = s.recovery.CloneVT()
		s.recovery.LaterTokenIds = append(s.recovery.LaterTokenIds, id)
	}
}

func (s *State) confirmRecovery(write *wire.Write, caller *wire.Token) *wire.WriteResult {
	var refusal *wire.Refusal
	switch {
	case s.recovery == nil:
		refusal = refusals.Newf(wire.Refusal_CODE_CONFLICT, "", "", "no restore or override awaits a confirmation")
	case s.recovery.TokenId != "" && caller.Id != s.recovery.TokenId:
		refusal = refusals.Newf(wire.Refusal_CODE_FORBIDDEN, "token", caller.Id, "only token %s, which the restore printed, can confirm it", s.recovery.TokenId)
	}
	if refusal != nil || write.DryRun {
		return &wire.WriteResult{Refusal: refusal}
	}
	s.mergeLostEpochs(true)
	s.revision++
	if s.recovery.MayLackWrites {
		s.revokeUnusedNodeKeys(write)
	}
	s.recovery, s.lostEpochs = nil, lostEpochTable{}
	s.totals.ResumeDivision(func(depotID string) bool { return s.getHold(depotID) == nil })
	s.effects.DirectoryChanged = true
	for _, depot := range s.fleet.SortedDepots {
		s.startEpoch(depot, depot.Owner)
	}
	s.recordAudit(write.TokenId, actionConfirmRecovery, "")
	return &wire.WriteResult{Version: s.revision}
}
