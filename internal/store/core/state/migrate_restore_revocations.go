package state

import (
	"bytes"
	"encoding/hex"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/access"
	"github.com/veltra-depots/ampgrant/internal/store/core/maputil"
)

// This file merges the revocations of a report; see migrate_restore_reports.go.

// rememberRevokedToken keeps the fingerprints of the latest MaxTokenCount revoked tokens.
func (s *State) rememberRevokedToken(fingerprints ...uint64) {
	if s.fleet.ClusterVersion == Version4 {
		all := slices.Concat(s.access.RevokedFingerprints, fingerprints)
		s.access.RevokedFingerprints = all[max(0, len(all)-access.MaxTokenCount):]
	}
}

// lacksRevocations reports whether lost, which may be nil, is newer than all that the restored state knows, or names one of its tokens.
func (s *State) lacksRevocations(lost *wire.Revocations) bool {
	if lost == nil || max(lost.Revision, lost.UnconfirmedRevision) >= s.recovery.GetGenerationRevision() {
		return false
	}
	return lost.Revision > s.recovery.RevocationRevision || lost.UnconfirmedRevision > s.recovery.UnconfirmedRevocationRevision || len(s.listRevokedTokens(lost)) > 0
}

func (s *State) listRevokedTokens(lost *wire.Revocations) []*wire.Token {
	isRevoked := maputil.NewSet(lost.TokenFingerprints)
	return slices.DeleteFunc(maputil.GetSortedValues(s.access.Tokens), func(stored *wire.Token) bool {
		return !isRevoked[stored.GetFingerprint()] || !s.recovery.Restricts(stored.Id)
	})
}

func (s *State) applyLostRevocations(lost *wire.Revocations) {
	if !s.lacksRevocations(lost) {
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

// revokeLostTokens modifies s.recovery, which the caller must have cloned.
func (s *State) revokeLostTokens(lost *wire.Revocations) {
	isKnown := maputil.NewSet(s.access.RevokedFingerprints)
	s.rememberRevokedToken(slices.DeleteFunc(slices.Clone(lost.TokenFingerprints), func(fingerprint uint64) bool { return isKnown[fingerprint] })...)
	for _, stored := range s.listRevokedTokens(lost) {
		s.deleteToken("", stored)
		s.recovery.RevokedTokenIds = append(s.recovery.RevokedTokenIds, stored.Id)
	}
}

// setLaterKey records a revocation or reinstatement during an unconfirmed restore.
func (s *State) setLaterKey(keyID []byte, isRevoked bool) {
	if s.recovery == nil || s.fleet.ClusterVersion != Version4 {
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
	keyIDs := slices.Clone(s.access.RevokedKeyIDs)
	for _, keyID := range lostKeyIDs {
		if index, exists := slices.BinarySearchFunc(keyIDs, keyID, bytes.Compare); !exists {
			keyIDs = slices.Insert(keyIDs, index, keyID)
			s.recordAudit("", actionRevokeKey, hex.EncodeToString(keyID))
		}
	}
	s.access.RevokedKeyIDs = keyIDs
}
