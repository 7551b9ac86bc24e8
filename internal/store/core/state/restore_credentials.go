package state

import (
	"bytes"
	"encoding/hex"
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// A backup is the same with and without a later revocation. So a restore that may lack writes disables every token
// until an admin enables it. Nodes must run before that admin can reach the store, so their keys last until the
// confirmation, which revokes those that no node is using.

const actionEnableToken = "enable_token"

// MaxNodeKeyCount bounds the recorded node keys. The oldest are dropped first.
const MaxNodeKeyCount = 2_000

func (s *State) disableTokens() {
	for id, stored := range s.tokens {
		s.tokens[id] = stored.CloneVT()
		s.tokens[id].IsDisabled = true
	}
}

// ListDisabledTokenIDs returns them in order. It is read-only.
func (s *State) ListDisabledTokenIDs() (ids []string) {
	for id, stored := range s.tokens {
		if stored.IsDisabled {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// enableTokens gives the tokens all their rights, also before the confirmation.
func (s *State) enableTokens(write *wire.Write, selection *wire.IdSelection) *wire.WriteResult {
	ids := selection.Ids
	if selection.All {
		ids = slices.Sorted(maps.Keys(s.tokens))
	}
	for _, id := range ids {
		if s.tokens[id] == nil {
			return &wire.WriteResult{Refusal: refuse(wire.Refusal_CODE_NOT_FOUND, "ids", id, "no such token")}
		}
	}
	if write.DryRun {
		return &wire.WriteResult{}
	}
	s.revision++
	s.effects.DirectoryChanged = true
	for _, id := range ids {
		if s.tokens[id].IsDisabled || s.recovery.Restricts(id) {
			s.tokens[id] = s.tokens[id].CloneVT()
			s.tokens[id].IsDisabled = false
			s.trustLaterToken(id)
			s.recordAudit(write.TokenId, actionEnableToken, id)
		}
	}
	return &wire.WriteResult{Version: s.revision}
}

// LacksNodeKey reports whether the leader must propose the key of a connected node. It is read-only.
func (s *State) LacksNodeKey(keyID []byte) bool {
	isRecorded := slices.ContainsFunc(s.nodeKeys, func(key *wire.NodeKey) bool { return bytes.Equal(key.KeyId, keyID) })
	return !s.isReplaying(migrate.MergingRestore) && !isRecorded && !s.isKeyRevoked(keyID)
}

func (s *State) isKeyRevoked(keyID []byte) bool {
	_, isRevoked := slices.BinarySearchFunc(s.revokedKeyIDs, keyID, bytes.Compare)
	return isRevoked
}

func (s *State) addNodeKeys(keys []*wire.NodeKey) {
	for _, key := range keys {
		if s.LacksNodeKey(key.KeyId) {
			s.nodeKeys = append(slices.Clip(s.nodeKeys[max(len(s.nodeKeys)+1-MaxNodeKeyCount, 0):]), key)
		}
	}
}

// gatewayRole is wire.NodeKey.Role of a gateway.
const gatewayRole = "gateway"

func (s *State) forgetRevokedNodeKeys() {
	if slices.ContainsFunc(s.nodeKeys, func(key *wire.NodeKey) bool { return key.Role == gatewayRole && s.isKeyRevoked(key.KeyId) }) {
		s.gatewayRevocationRevision = s.revision
	}
	s.nodeKeys = slices.DeleteFunc(slices.Clone(s.nodeKeys), func(key *wire.NodeKey) bool { return s.isKeyRevoked(key.KeyId) })
}

// revokeUnusedNodeKeys is part of confirmation. It may exceed MaxRevokedKeyCount by MaxNodeKeyCount.
func (s *State) revokeUnusedNodeKeys(confirmation *wire.Write) {
	keyIDs := slices.Clone(s.revokedKeyIDs)
	for _, key := range s.nodeKeys {
		if !slices.ContainsFunc(confirmation.KeyIdsInUse, func(usedID []byte) bool { return bytes.Equal(usedID, key.KeyId) }) {
			keyIDs = append(keyIDs, key.KeyId)
			s.recordAudit(confirmation.TokenId, actionRevokeKey, hex.EncodeToString(key.KeyId))
		}
	}
	slices.SortFunc(keyIDs, bytes.Compare)
	s.revokedKeyIDs = keyIDs
	s.forgetRevokedNodeKeys()
}
