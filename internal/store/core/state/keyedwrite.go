package state

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/idempotency"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

// applyKeyedWrite applies a write unless one with its idempotency key has been applied,
// or another transmission of the same call has been refused. A later call may use the
// key of a refused one.
func (s *State) applyKeyedWrite(prepared *wire.ClientWrite) *wire.WriteResult {
	write := prepared.Write
	caller, refusal := s.authenticate(write)
	if refusal != nil {
		return &wire.WriteResult{Refusal: refusal}
	}
	omitted := s.rules.MergeOmittedFields(prepared, caller)
	if len(prepared.KeyHash) != idempotency.KeyBytes {
		return s.applyPreparedWrite(prepared, caller, omitted)
	}
	call, key := idempotency.Call{Prepared: prepared, Token: caller, StoreUnixMicros: s.rules.Clock.UnixMicros}, idempotency.Key(prepared.KeyHash)
	call.KeepsAheadTimes = s.isReplaying(migrate.AheadCallTimesByArrival)
	if earlier := s.keys.FindRecord(call, key); earlier != nil {
		if result := s.answerRepeat(prepared, caller, earlier); result != nil {
			return result
		}
	}
	refusalKey := deriveRefusalKey(key, prepared)
	refused := s.keys.FindRefusal(call, refusalKey)
	if refused != nil && !s.canRepeatRefusedWrite(write, caller, refused) {
		return &wire.WriteResult{Refusal: s.repeatRefusal(prepared, caller)}
	}
	if refusal := s.keys.CheckUnknownKey(call); refusal != nil && !s.isHarmlessAsLateCopy(caller, write) {
		return &wire.WriteResult{Refusal: refusal}
	}
	result := s.applyPreparedWrite(prepared, caller, omitted)
	switch {
	case result.Refusal == nil:
		s.keys.AddRecord(call, idempotency.Record{Key: key, BodyHash: prepared.BodyHash, Version: result.Version})
	case s.endsCall(write, result.Refusal):
		s.keys.AddRecord(call, idempotency.Record{Key: refusalKey})
	case refused == nil && !s.isReplaying(migrate.UnrecordedRefusals) && (write.GetRules() != nil || write.GetTopology() != nil || write.GetPlanning() != nil) && !isOutdatedDifference(write, result.Refusal):
		s.watchAbsentRules(write.GetRules().GetOperations())
		s.keys.AddRecord(call, idempotency.Record{Key: refusalKey, Version: s.hashTargetVersions(write)})
	}
	if s.access.Tokens[caller.Id] == nil { // The write has revoked its own token.
		s.keys.ForgetToken(caller.GetFingerprint())
	}
	return result
}

// answerRepeat returns nil if the write is new although earlier has its key. A key belongs to a token's id,
// so that a call which is repeated across a rotation is not applied twice.
func (s *State) answerRepeat(prepared *wire.ClientWrite, caller *wire.Token, earlier *idempotency.Record) *wire.WriteResult {
	write, isReleased := prepared.Write, earlier.TokenFingerprint == 0
	acceptsOtherForms := isReleased || write.GetRules() != nil && !s.isReplaying(migrate.DistinctFormsOfACreation)
	isSameBody := earlier.BodyHash == prepared.BodyHash || acceptsOtherForms && slices.Contains(prepared.ReleasedBodyHashes, earlier.BodyHash)
	isSameToken := isReleased || earlier.TokenFingerprint == caller.GetFingerprint()
	isSameCall := write.CallUnixMicros != 0 && earlier.CallTime.GetUnixMicros() == write.CallUnixMicros
	switch {
	case isSameBody && (isSameToken || isSameCall):
		return &wire.WriteResult{Version: earlier.Version, IsRepeat: !s.isReplaying(migrate.UnrecordedRefusals) && len(write.GetTopology().GetRequestSha256()) > 0}
	case isSameToken:
		return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_CONFLICT, "Idempotency-Key", write.IdempotencyKey,
			"was used for a different request, which has version %d", earlier.Version)}
	case isSameBody && write.GetReading() == nil && !s.hasOnlySafetyCuts(caller, write):
		return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_CONFLICT, "Idempotency-Key", write.IdempotencyKey,
			"was used for the same request by a revoked token with the id %s, which saved version %d; nothing was applied now, so use a new key to save it again",
			caller.Id, earlier.Version)}
	}
	return nil
}

// deriveRefusalKey returns the key under which the refusal of one call is recorded. A script that reuses
// one idempotency key would otherwise put all its refusals in one chain, which each of its writes would scan.
// Call times are never ordered, because the next call may come from a host whose clock is behind.
// Without a call time, only the body tells one call from the next.
func deriveRefusalKey(key idempotency.Key, prepared *wire.ClientWrite) idempotency.Key {
	binary.LittleEndian.PutUint64(key[:], binary.LittleEndian.Uint64(key[:])^cmp.Or(uint64(prepared.Write.CallUnixMicros), prepared.BodyHash))
	return key
}

func (s *State) applyPreparedWrite(prepared *wire.ClientWrite, caller *wire.Token, omitted []*wire.OmittedField) *wire.WriteResult {
	if prepared.Refusal != nil {
		return &wire.WriteResult{Refusal: prepared.Refusal}
	}
	result := s.applyWrite(prepared.Write, caller)
	if result.Refusal == nil {
		result.OmittedFields = omitted
	}
	return result
}

// endsCall reports whether all later transmissions of a refused write are refused too.
func (s *State) endsCall(write *wire.Write, refusal *wire.Refusal) bool {
	if write.CallUnixMicros == 0 {
		return !s.isReplaying(migrate.UnrecordedRefusals) && isRemovalWithoutTarget(write, refusal)
	}
	return !isOutdatedDifference(write, refusal)
}

// isOutdatedDifference reports whether the api node that computed write from a request sends another one within the same call.
func isOutdatedDifference(write *wire.Write, refusal *wire.Refusal) bool {
	return len(write.GetTopology().GetRequestSha256()) > 0 && refusal.Code == wire.Refusal_CODE_VERSION_MISMATCH
}

// canRepeatRefusedWrite reports whether write is harmless even as a late copy: its targets
// are as they were at the refusal, or it only lowers safety caps.
func (s *State) canRepeatRefusedWrite(write *wire.Write, caller *wire.Token, refused *idempotency.Record) bool {
	return refused.Version != 0 && (refused.Version == s.hashTargetVersions(write) || s.hasOnlySafetyCuts(caller, write))
}

// isRemovalWithoutTarget reports whether a refused write can succeed only by undoing a later event. Any
// other may be sent again unchanged once its cause is fixed, which without a call time looks like a late copy.
func isRemovalWithoutTarget(write *wire.Write, refusal *wire.Refusal) bool {
	switch write.Change.(type) {
	case *wire.Write_Rules, *wire.Write_Planning, *wire.Write_Topology, *wire.Write_ReinstateKeyId, *wire.Write_Passwords:
		return refusal.Code == wire.Refusal_CODE_NOT_FOUND
	case *wire.Write_IsolateChargerId, *wire.Write_ResetChargerId, *wire.Write_RetireChargerId, *wire.Write_CloseSiteDepotId:
		return refusal.Code == wire.Refusal_CODE_NOT_FOUND || refusal.Code == wire.Refusal_CODE_CONFLICT
	}
	return false
}

// repeatRefusal refuses a write even if it would succeed by now. Otherwise the delayed
// copy of a deletion that got 404 would delete the rule that its caller has created since.
// The caller may get this answer first, so it has the original reason while that holds.
func (s *State) repeatRefusal(prepared *wire.ClientWrite, caller *wire.Token) *wire.Refusal {
	prepared.Write.DryRun = true
	if refusal := s.applyPreparedWrite(prepared, caller, nil).Refusal; refusal != nil {
		return refusal
	}
	if prepared.Write.CallUnixMicros == 0 {
		return refusals.Newf(wire.Refusal_CODE_CONFLICT, "Ampgrant-Call-Time", "",
			"is absent, and this request was refused before with the same Idempotency-Key, so it may be a late copy; nothing was saved; use a new key")
	}
	return refusals.Newf(wire.Refusal_CODE_CONFLICT, "Ampgrant-Call-Time", prepared.Write.CallUnixMicros,
		"an earlier transmission of this call was refused, so nothing was saved; make a new call")
}
