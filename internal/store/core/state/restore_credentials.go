package state

import (
	"bytes"
	"encoding/hex"
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

// A backup is the same with and without a later revocation. So a restore that may lack writes disables every token
// until an admin enables it. Nodes must run before that admin can reach the store, so their keys last until the
// confirmation, which revokes those that no node is using.

const actionEnableToken = "enable_token"

// ListDisabledTokenIDs returns them in order. It is read-only.
func (s *State) ListDisabledTokenIDs() (ids []string) {
	for id, stored := range s.access.Tokens {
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
		ids = slices.Sorted(maps.Keys(s.access.Tokens))
	}
	for _, id := range ids {
		if s.access.Tokens[id] == nil {
			return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_NOT_FOUND, "ids", id, "no such token")}
		}
	}
	if write.DryRun {
		return &wire.WriteResult{}
	}
	s.revision++
	s.effects.DirectoryChanged = true
	for _, id := range ids {
		if s.access.Tokens[id].IsDisabled || s.recovery.Restricts(id) {
			s.access.Tokens[id] = s.access.Tokens[id].CloneVT()
			s.access.Tokens[id].IsDisabled = false
			s.trustLaterToken(id)
			s.recordAudit(write.TokenId, actionEnableToken, id)
		}
	}
	return &wire.WriteResult{Version: s.revision}
}

// LacksNodeKey reports whether the leader must propose the key of a connected node. It is read-only.
func (s *State) LacksNodeKey(keyID []byte) bool {
	return s.access.LacksNodeKey(keyID)
}

// revokeUnusedNodeKeys is part of confirmation. It may exceed MaxRevokedKeyCount by MaxNodeKeyCount.
func (s *State) revokeUnusedNodeKeys(confirmation *wire.Write) {
	keyIDs := slices.Clone(s.access.RevokedKeyIDs)
	for _, key := range s.access.NodeKeys {
		if !slices.ContainsFunc(confirmation.KeyIdsInUse, func(usedID []byte) bool { return bytes.Equal(usedID, key.KeyId) }) {
			keyIDs = append(keyIDs, key.KeyId)
			s.recordAudit(confirmation.TokenId, actionRevokeKey, hex.EncodeToString(key.KeyId))
		}
	}
	slices.SortFunc(keyIDs, bytes.Compare)
	s.access.RevokedKeyIDs = keyIDs
	s.access.ForgetRevokedNodeKeys(s.revision)
}
