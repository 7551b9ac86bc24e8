package state

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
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
	omitted := s.mergeOmittedFields(prepared, caller)
	if len(prepared.KeyHash) != keyHashBytes {
		return s.applyPreparedWrite(prepared, caller, omitted)
	}
	key, tables := keyHash(prepared.KeyHash), s.selectKeyTables(write, caller)
	tables.displaced = s.displacedKeys[caller.GetFingerprint()]
	if earlier, exists := tables.findRecord(key); exists {
		if result := s.answerRepeat(prepared, caller, earlier); result != nil {
			return result
		}
	}
	refusalKey := key.deriveRefusalKey(prepared)
	refused, wasRefused := tables.findRecord(refusalKey)
	if wasRefused && !s.canRepeatRefusedWrite(write, caller, refused) {
		return &wire.WriteResult{Refusal: s.repeatRefusal(prepared, caller)}
	}
	if refusal := s.checkForgottenCall(prepared, caller, tables.displaced); refusal != nil {
		return &wire.WriteResult{Refusal: refusal}
	}
	result := s.applyPreparedWrite(prepared, caller, omitted)
	switch {
	case result.Refusal == nil:
		s.recordKey(tables, write, caller, idempotencyRecord{key: key, bodyHash: prepared.BodyHash, version: result.Version})
	case s.endsCall(write, result.Refusal):
		s.recordKey(tables, write, caller, idempotencyRecord{key: refusalKey})
	case !wasRefused && s.IsVersionAtLeast(Version4) && (write.GetRules() != nil || write.GetTopology() != nil) && !isOutdatedDifference(write, result.Refusal):
		s.watchAbsentRules(write.GetRules().GetOperations())
		s.recordKey(tables, write, caller, idempotencyRecord{key: refusalKey, version: s.hashTargetVersions(write)})
	}
	return result
}

// answerRepeat returns nil if the write is new although earlier has its key. A key belongs to a token's id,
// so that a call which is repeated across a rotation is not applied twice.
func (s *State) answerRepeat(prepared *wire.ClientWrite, caller *wire.Token, earlier *idempotencyRecord) *wire.WriteResult {
	write, isReleased := prepared.Write, earlier.tokenFingerprint == 0
	isSameBody := earlier.bodyHash == prepared.BodyHash || isReleased && slices.Contains(prepared.ReleasedBodyHashes, earlier.bodyHash)
	isSameToken := isReleased || earlier.tokenFingerprint == caller.GetFingerprint()
	isSameCall := write.CallUnixMicros != 0 && earlier.callTime.getUnixMicros() == write.CallUnixMicros
	switch {
	case isSameBody && (isSameToken || isSameCall):
		return &wire.WriteResult{Version: earlier.version, IsRepeat: s.IsVersionAtLeast(Version4) && len(write.GetTopology().GetRequestSha256()) > 0}
	case isSameToken:
		return &wire.WriteResult{Refusal: refuse(wire.Refusal_CODE_CONFLICT, "Idempotency-Key", write.IdempotencyKey,
			"was used for a different request, which has version %d", earlier.version)}
	case isSameBody && write.GetReading() == nil && !s.hasOnlySafetyCuts(caller, write):
		return &wire.WriteResult{Refusal: refuse(wire.Refusal_CODE_CONFLICT, "Idempotency-Key", write.IdempotencyKey,
			"was used for the same request by a revoked token with the id %s, which saved version %d; nothing was applied now, so use a new key to save it again",
			caller.Id, earlier.version)}
	}
	return nil
}

// deriveRefusalKey returns the key under which the refusal of one call is recorded. A script that reuses
// one idempotency key would otherwise put all its refusals in one chain, which each of its writes would scan.
// Call times are never ordered, because the next call may come from a host whose clock is behind.
// Without a call time, only the body tells one call from the next.
func (k keyHash) deriveRefusalKey(prepared *wire.ClientWrite) keyHash {
	binary.LittleEndian.PutUint64(k[:], binary.LittleEndian.Uint64(k[:])^cmp.Or(uint64(prepared.Write.CallUnixMicros), prepared.BodyHash))
	return k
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
		return s.IsVersionAtLeast(Version4) && isRemovalWithoutTarget(write, refusal)
	}
	return !isOutdatedDifference(write, refusal)
}

// isOutdatedDifference reports whether the api node that computed write from a request sends another one within the same call.
func isOutdatedDifference(write *wire.Write, refusal *wire.Refusal) bool {
	return len(write.GetTopology().GetRequestSha256()) > 0 && refusal.Code == wire.Refusal_CODE_VERSION_MISMATCH
}

// canRepeatRefusedWrite reports whether write is harmless even as a late copy: its targets
// are as they were at the refusal, or it only lowers safety caps.
func (s *State) canRepeatRefusedWrite(write *wire.Write, caller *wire.Token, refused *idempotencyRecord) bool {
	return refused.version != 0 && (refused.version == s.hashTargetVersions(write) || s.hasOnlySafetyCuts(caller, write))
}

// hashTargetVersions covers the ETags of the rules or the topology that write replaces. The result is never 0.
func (s *State) hashTargetVersions(write *wire.Write) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	var hash uint64
	if write.GetTopology() != nil {
		hash = s.topologyRevision
	}
	for _, operation := range write.GetRules().GetOperations() {
		hash = (hash^hash>>32)*multiplier + s.getTargetVersion(operation.Id)
	}
	return hash | 1<<63
}

// isRemovalWithoutTarget reports whether a refused write can succeed only by undoing a later event. Any
// other may be sent again unchanged once its cause is fixed, which without a call time looks like a late copy.
func isRemovalWithoutTarget(write *wire.Write, refusal *wire.Refusal) bool {
	switch write.Change.(type) {
	case *wire.Write_Rules, *wire.Write_Topology, *wire.Write_ReinstateKeyId:
		return refusal.Code == wire.Refusal_CODE_NOT_FOUND
	case *wire.Write_IsolateChargerId, *wire.Write_ResetChargerId, *wire.Write_RetireChargerId:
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
		return refuse(wire.Refusal_CODE_CONFLICT, "Ampgrant-Call-Time", "",
			"is absent, and this request was refused before with the same Idempotency-Key, so it may be a late copy; nothing was saved; use a new key")
	}
	return refuse(wire.Refusal_CODE_CONFLICT, "Ampgrant-Call-Time", prepared.Write.CallUnixMicros,
		"an earlier transmission of this call was refused, so nothing was saved; make a new call")
}

// keyTables are the tables that keep a write's key. reserved may be nil.
type keyTables struct {
	shared, reserved *idempotencyTable
	displaced        displacedKeys
}

func (s *State) selectKeyTables(write *wire.Write, caller *wire.Token) keyTables {
	switch {
	case write.GetReading() != nil:
		return keyTables{shared: &s.readingIdempotency}
	case caller.Role == token.RoleAdmin || caller.Role == token.RoleSafety:
		return keyTables{shared: &s.idempotency, reserved: &s.criticalIdempotency}
	case caller.Role == token.RoleUtility && s.IsVersionAtLeast(Version2):
		return keyTables{shared: &s.idempotency, reserved: &s.utilityIdempotency}
	}
	return keyTables{shared: &s.idempotency}
}

func (t keyTables) findRecord(key keyHash) (*idempotencyRecord, bool) {
	if record, exists := t.displaced.findRecord(key); exists {
		return record, true
	}
	if record, exists := t.shared.findRecord(key); exists || t.reserved == nil {
		return record, exists
	}
	return t.reserved.findRecord(key)
}

func (s *State) recordKey(tables keyTables, write *wire.Write, caller *wire.Token, record idempotencyRecord) {
	if s.IsVersionAtLeast(Version4) {
		record.tokenFingerprint, record.callTime = caller.GetFingerprint(), s.newCallTime(write)
		if _, exists := s.displacedKeys[record.tokenFingerprint]; !exists && write.GetRevokeTokenId() != caller.Id {
			s.displacedKeys[record.tokenFingerprint] = displacedKeys{}
		}
	}
	s.retainDisplacedKeys(tables.shared.addRecord(record), write.GetReading() == nil)
	if tables.reserved != nil {
		s.retainDisplacedKeys(tables.reserved.addRecord(record), true)
	}
}
