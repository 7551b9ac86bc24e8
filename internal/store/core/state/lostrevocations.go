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

// GetUnconfirmedGenerationRevision returns the first revision after an unconfirmed restore, or 0. It is read-only.
func (s *State) GetUnconfirmedGenerationRevision() uint64 {
	return s.recovery.GetGenerationRevision()
}

// LacksRevocations reports whether lost, which may be nil, is newer than all that the restored state knows. It is read-only.
func (s *State) LacksRevocations(lost *wire.Revocations) bool {
	return lost.GetRevision() > s.recovery.GetRevocationRevision() && lost.Revision < s.recovery.GetGenerationRevision()
}

func (s *State) applyLostRevocations(lost *wire.Revocations) {
	if !s.LacksRevocations(lost) {
		return
	}
	s.revision++
	s.effects.DirectoryChanged = true
	s.recovery = s.recovery.CloneVT()
	s.recovery.RevocationRevision = lost.Revision
	isKnown := newSet(s.revokedFingerprints)
	added := slices.DeleteFunc(slices.Clone(lost.TokenFingerprints), func(fingerprint uint64) bool { return isKnown[fingerprint] })
	s.rememberRevokedToken(added...)
	isRevoked := newSet(added)
	for _, stored := range getSortedValues(s.tokens) {
		if isRevoked[stored.GetFingerprint()] && s.recovery.Restricts(stored.Id) {
			s.deleteToken("", stored)
			s.recovery.RevokedTokenIds = append(s.recovery.RevokedTokenIds, stored.Id)
		}
	}
	keyIDs := slices.Clone(s.revokedKeyIDs)
	for _, keyID := range lost.KeyIds {
		if index, exists := slices.BinarySearchFunc(keyIDs, keyID, bytes.Compare); !exists {
			keyIDs = slices.Insert(keyIDs, index, keyID)
			s.recordAudit("", actionRevokeKey, hex.EncodeToString(keyID))
		}
	}
	s.revokedKeyIDs = keyIDs
}
