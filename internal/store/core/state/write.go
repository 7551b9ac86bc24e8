package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/access"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

// applyClientWrite applies a write unless its client has sent it before. It
// returns nil if the client has abandoned it.
func (s *State) applyClientWrite(write *wire.ClientWrite) *wire.WriteResult {
	if write.ClientId == 0 || write.Write.DryRun {
		return s.applyKeyedWrite(write)
	}
	client := s.clients.touchClient(write.ClientId, write.OldestPendingSequence)
	if write.Sequence < client.oldestPendingSequence {
		return nil
	}
	result := client.findResult(write.Sequence)
	if result == nil {
		result = s.applyKeyedWrite(write)
		client.addResult(write.Sequence, result)
	}
	return result
}

func (s *State) applyWrite(write *wire.Write, caller *wire.Token) *wire.WriteResult {
	if refusal := s.checkRecoveryAccess(write, caller); refusal != nil {
		return &wire.WriteResult{Refusal: refusal}
	}
	if batch := write.GetRules(); batch != nil {
		return s.applyRuleBatch(write, caller, batch.Operations)
	}
	if reading := write.GetReading(); reading != nil {
		return s.saveReading(write, caller, reading)
	}
	if batch := write.GetPlanning(); batch != nil {
		return s.applyPlanningBatch(write, caller, batch)
	}
	if created := write.GetCreateToken(); created.IsPersonal() && !write.DryRun {
		return s.createPersonalToken(caller, created, write.SignOn)
	}
	if caller.IsPersonal() && write.GetRevokeTokenId() == caller.Id && !write.DryRun {
		return s.signOut(caller)
	}
	if !access.IsAdmin(caller) {
		return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_FORBIDDEN, "token", caller.Id,
			"has the role %s; this change needs the role admin", caller.Role)}
	}
	switch change := write.Change.(type) {
	case *wire.Write_Topology:
		return s.changeTopology(write, change.Topology)
	case *wire.Write_RetireChargerId:
		return s.retireCharger(write, change.RetireChargerId)
	case *wire.Write_ResetChargerId:
		return s.resetCharger(write, change.ResetChargerId)
	case *wire.Write_IsolateChargerId:
		return s.isolateCharger(write, change.IsolateChargerId)
	case *wire.Write_CloseSiteDepotId:
		return s.closeSite(write, change.CloseSiteDepotId)
	case *wire.Write_ConfirmRecovery:
		return s.confirmRecovery(write, caller)
	case *wire.Write_AttestDepots:
		return s.attestDepots(write, change.AttestDepots)
	case *wire.Write_EnableTokens:
		return s.enableTokens(write, change.EnableTokens)
	case *wire.Write_Passwords:
		return s.applyPasswordBatch(write, change.Passwords)
	case *wire.Write_CreateToken:
		return s.createToken(write, change.CreateToken)
	case *wire.Write_RevokeKeyId:
		return s.revokeKey(write, change.RevokeKeyId)
	case *wire.Write_ReinstateKeyId:
		return s.reinstateKey(write, change.ReinstateKeyId)
	case *wire.Write_RevokeTokenId:
		return s.revokeToken(write, change.RevokeTokenId)
	default:
		return &wire.WriteResult{Refusal: refusals.ConvertInvalid(wire.Refusal_CODE_INVALID, errNoChange)}
	}
}
