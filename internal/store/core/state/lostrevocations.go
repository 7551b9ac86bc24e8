package state

import (
	"bytes"
	"encoding/hex"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// A backup is the same with and without a later revocation. So the controllers and api nodes keep the
// list of revocations that they last saw, and report it to a store whose restore is unconfirmed.

// rememberRevokedToken keeps the fingerprints of the latest MaxTokenCount revoked tokens.
func (s *State) rememberRevokedToken(fingerprints ...uint64) {
	if s.IsVersionAtLeast(Version4) {
		all := slices.Concat(s.revokedFingerprints, fingerprints)
		s.revokedFingerprints = all[max(0, len(all)-MaxTokenCount):]
	}
}

// GetRevocations is read-only, and no later change modifies its result.
func (s *State) GetRevocations() *wire.Revocations {
	return &wire.Revocations{Revision: s.revision, KeyIds: s.revokedKeyIDs, TokenFingerprints: s.revokedFingerprints}
}

// GetRevocationsByOrigin is GetRevocations, except that the keys of an unconfirmed restore's backup have that backup's revision.
func (s *State) GetRevocationsByOrigin() *wire.Revocations {
	listed := s.GetRevocations()
	if s.recovery != nil && s.IsVersionAtLeast(Version4) {
		listed.Revision, listed.UnconfirmedRevision, listed.UnconfirmedKeyIds = s.recovery.RecoveredRevision, s.revision, s.recovery.LaterKeyIds
	}
	return listed
}

// GetUnconfirmedGenerationRevision returns the first revision after an unconfirmed restore, or 0. It is read-only.
func (s *State) GetUnconfirmedGenerationRevision() uint64 {
	return s.recovery.GetGenerationRevision()
}

// LacksRevocations reports whether lost, which may be nil, is newer than all that the restored state knows, or names one of its tokens. It is read-only.
func (s *State) LacksRevocations(lost *wire.Revocations) bool {
	if lost == nil || max(lost.Revision, lost.UnconfirmedRevision) >= s.recovery.GetGenerationRevision() {
		return false
	}
	return lost.Revision > s.recovery.RevocationRevision || lost.UnconfirmedRevision > s.recovery.UnconfirmedRevocationRevision || len(s.listRevokedTokens(lost)) > 0
}

func (s *State) listRevokedTokens(lost *wire.Revocations) []*wire.Token {
	isRevoked := newSet(lost.TokenFingerprints)
	return slices.DeleteFunc(getSortedValues(s.tokens), func(stored *wire.Token) bool {
		return !isRevoked[stored.GetFingerprint()] || !s.recovery.Restricts(stored.Id)
	})
}

func (s *State) applyLostRevocations(lost *wire.Revocations) {
	if !s.LacksRevocations(lost) {
		return
	}
	s.revision++
	s.effects.DirectoryChanged = true
	s.recovery = s.recovery.CloneVT()
	s.revokeLostTokens(lost)
	// An older list may have a key that was reinstated since.
	if lost.Revision > s.recovery.RevocationRevision {
		s.recovery.RevocationRevision = lost.Revision
		s.revokeLostKeys(lost.KeyIds)
	}
	if lost.UnconfirmedRevision > s.recovery.UnconfirmedRevocationRevision {
		s.recovery.UnconfirmedRevocationRevision = lost.UnconfirmedRevision
		s.revokeLostKeys(lost.UnconfirmedKeyIds)
	}
}

// FindAuditedRevocations returns the tokens of backup whose later revocation is in the
// audit trail. One from before Version4 has left no fingerprint. It is read-only.
func (s *State) FindAuditedRevocations(backup *State) *wire.Revocations {
	found := &wire.Revocations{}
	if backup.IsVersionAtLeast(Version4) {
		return found
	}
	trail := s.audit
	trail.Migrate()
	for _, fact := range slices.Backward(trail.GetQueue(wire.AuditTierAdmin).ListFacts()) {
		if !bytes.Contains(fact.Data, []byte(actionRevokeToken)) {
			continue
		}
		entry := decodeMessage(fact.Data, &wire.AuditEntry{})
		stored := backup.tokens[entry.SubjectId]
		// An entry without a caller is from a restore, and may repeat the revocation of an earlier token with that id.
		isLater := entry.Action == actionRevokeToken && entry.TokenId != "" && entry.Version > backup.revision
		if isLater && stored != nil && !slices.Contains(found.TokenFingerprints, stored.GetFingerprint()) {
			found.TokenFingerprints = append(found.TokenFingerprints, stored.GetFingerprint())
		}
	}
	return found
}

// RepeatRevocations directly follows StartGeneration, and takes the lists of the logs that the restore replaces.
// Such a log may be incomplete or of another cluster, so the nodes' reports count whatever its revision.
func (s *State) RepeatRevocations(lists []*wire.Revocations) {
	s.effects = &Effects{}
	defer func() { s.effects = nil }()
	s.recovery = s.recovery.CloneVT()
	for _, lost := range lists {
		s.revokeLostTokens(lost)
		if lost.Revision > s.recovery.RevocationRevision {
			s.revokeLostKeys(lost.KeyIds)
		}
		if lost.UnconfirmedRevision > s.recovery.UnconfirmedRevocationRevision {
			s.revokeLostKeys(lost.UnconfirmedKeyIds)
		}
	}
}

// revokeLostTokens modifies s.recovery, which the caller must have cloned.
func (s *State) revokeLostTokens(lost *wire.Revocations) {
	isKnown := newSet(s.revokedFingerprints)
	s.rememberRevokedToken(slices.DeleteFunc(slices.Clone(lost.TokenFingerprints), func(fingerprint uint64) bool { return isKnown[fingerprint] })...)
	for _, stored := range s.listRevokedTokens(lost) {
		s.deleteToken("", stored)
		s.recovery.RevokedTokenIds = append(s.recovery.RevokedTokenIds, stored.Id)
	}
}

// setLaterKey records a revocation or reinstatement during an unconfirmed restore.
func (s *State) setLaterKey(keyID []byte, isRevoked bool) {
	if s.recovery == nil || !s.IsVersionAtLeast(Version4) {
		return
	}
	s.recovery = s.recovery.CloneVT()
	s.recovery.LaterKeyIds = slices.DeleteFunc(s.recovery.LaterKeyIds, func(listed []byte) bool { return bytes.Equal(listed, keyID) })
	if isRevoked {
		s.recovery.LaterKeyIds = append(s.recovery.LaterKeyIds, keyID)
	}
}

// revokeLostKeys modifies s.recovery, which the caller must have cloned.
func (s *State) revokeLostKeys(lostKeyIDs [][]byte) {
	// A key that this backup lists too may have been reinstated in between, and the next restore's backup may be from then.
	laterKeyIDs := slices.Concat(s.recovery.LaterKeyIds, lostKeyIDs)
	slices.SortFunc(laterKeyIDs, bytes.Compare)
	s.recovery.LaterKeyIds = slices.CompactFunc(laterKeyIDs, bytes.Equal)
	keyIDs := slices.Clone(s.revokedKeyIDs)
	for _, keyID := range lostKeyIDs {
		if index, exists := slices.BinarySearchFunc(keyIDs, keyID, bytes.Compare); !exists {
			keyIDs = slices.Insert(keyIDs, index, keyID)
			s.recordAudit("", actionRevokeKey, hex.EncodeToString(keyID))
		}
	}
	s.revokedKeyIDs = keyIDs
}
