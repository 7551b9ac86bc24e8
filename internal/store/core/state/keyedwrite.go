package state

import (
	"encoding/binary"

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
	if len(prepared.KeyHash) != keyHashBytes {
		return s.applyPreparedWrite(prepared, caller)
	}
	key, tables := keyHash(prepared.KeyHash), s.selectKeyTables(write, caller)
	tables.displaced = s.displacedKeys[caller.GetFingerprint()]
	if earlier, exists := tables.findRecord(key); exists {
		if earlier.bodyHash != prepared.BodyHash {
			return &wire.WriteResult{Refusal: refuse(wire.Refusal_CODE_CONFLICT, "Idempotency-Key", write.IdempotencyKey,
				"was used for a different request, which has version %d", earlier.version)}
		}
		return &wire.WriteResult{Version: earlier.version, IsRepeat: s.IsVersionAtLeast(Version4) && len(write.GetTopology().GetRequestSha256()) > 0}
	}
	refusalKey := key.deriveRefusalKey(write.CallUnixMicros)
	if _, wasRefused := tables.findRecord(refusalKey); wasRefused {
		return &wire.WriteResult{Refusal: s.repeatRefusal(prepared, caller)}
	}
	if refusal := s.checkForgottenCall(write, caller, tables.displaced); refusal != nil {
		return &wire.WriteResult{Refusal: refusal}
	}
	result := s.applyPreparedWrite(prepared, caller)
	if result.Refusal == nil {
		s.recordKey(tables, write, caller, idempotencyRecord{key: key, bodyHash: prepared.BodyHash, version: result.Version})
	} else if write.CallUnixMicros != 0 && endsCall(write, result.Refusal) {
		s.recordKey(tables, write, caller, idempotencyRecord{key: refusalKey})
	}
	return result
}

// deriveRefusalKey returns the key under which the refusal of one call is recorded. A script that reuses
// one idempotency key would otherwise put all its refusals in one chain, which each of its writes would scan.
// Call times are never ordered, because the next call may come from a host whose clock is behind.
func (k keyHash) deriveRefusalKey(callUnixMicros int64) keyHash {
	binary.LittleEndian.PutUint64(k[:], binary.LittleEndian.Uint64(k[:])^uint64(callUnixMicros))
	return k
}

func (s *State) applyPreparedWrite(prepared *wire.ClientWrite, caller *wire.Token) *wire.WriteResult {
	if prepared.Refusal != nil {
		return &wire.WriteResult{Refusal: prepared.Refusal}
	}
	return s.applyWrite(prepared.Write, caller)
}

// endsCall is false if the difference that an api node has computed from a request is
// outdated. That node then sends another one within the same call.
func endsCall(write *wire.Write, refusal *wire.Refusal) bool {
	return len(write.GetTopology().GetRequestSha256()) == 0 || refusal.Code != wire.Refusal_CODE_VERSION_MISMATCH
}

// repeatRefusal refuses a write even if it would succeed by now. Otherwise the delayed
// copy of a deletion that got 404 would delete the rule that its caller has created since.
// The caller may get this answer first, so it has the original reason while that holds.
func (s *State) repeatRefusal(prepared *wire.ClientWrite, caller *wire.Token) *wire.Refusal {
	prepared.Write.DryRun = true
	if refusal := s.applyPreparedWrite(prepared, caller).Refusal; refusal != nil {
		return refusal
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
	s.retainDisplacedKeys(tables.shared.addRecord(record))
	if tables.reserved != nil {
		s.retainDisplacedKeys(tables.reserved.addRecord(record))
	}
}
