package store

import (
	"bytes"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// The state records the keys of nodes, so that the confirmation of a restore can revoke those that nobody vouches for.

// listConnectedNodeKeys has the key of this member too. Every running node has a connection to the leader.
func (s *server) listConnectedNodeKeys() []*wire.NodeKey {
	ownID := s.node.Credentials.GetKeyID()
	keys := []*wire.NodeKey{{KeyId: ownID[:], Name: s.node.Name, Role: string(pki.RoleStore)}}
	for _, peer := range s.node.Credentials.ListConnectedNodes() {
		keys = append(keys, &wire.NodeKey{KeyId: peer.DeviceID, Name: peer.Name, Role: string(peer.Role)})
	}
	return keys
}

// buildNodeKeyEntry returns nil unless the state lacks the key of a connected node.
func (s *server) buildNodeKeyEntry() *wire.Entry {
	connected := s.listConnectedNodeKeys()
	missing := readState(s.machine, func(current *state.State) []*wire.NodeKey {
		return slices.DeleteFunc(connected, func(key *wire.NodeKey) bool { return !current.LacksNodeKey(key.KeyId) })
	})
	if len(missing) == 0 {
		return nil
	}
	return &wire.Entry{PutNodeKeys: missing}
}

// addKeysInUse does nothing unless write is a confirmation.
func (s *server) addKeysInUse(write *wire.Write) {
	if write.KeyIdsInUse = nil; write.GetConfirmRecovery() {
		for _, key := range s.listConnectedNodeKeys() {
			write.KeyIdsInUse = append(write.KeyIdsInUse, key.KeyId)
		}
	}
}

// markKeysInUse accepts a nil review.
func (s *server) markKeysInUse(review *wire.RecoveryReview) {
	if review == nil {
		return
	}
	connected := s.listConnectedNodeKeys()
	for _, key := range review.NodeKeys {
		key.IsInUse = slices.ContainsFunc(connected, func(other *wire.NodeKey) bool { return bytes.Equal(other.KeyId, key.KeyId) })
	}
}
