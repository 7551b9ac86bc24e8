package access

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// ValidateKeyID checks the length of keyID.
func ValidateKeyID(keyID []byte) error {
	if len(keyID) != sha256.Size {
		return invalid.Errorf("id", hex.EncodeToString(keyID), "must have %d bytes", sha256.Size)
	}
	return nil
}

// MaxNodeKeyCount bounds the recorded node keys. The oldest are dropped first.
const MaxNodeKeyCount = 2_000

// DisableTokens follows a restore that may lack a revocation.
func (t *Table) DisableTokens() {
	for id, stored := range t.Tokens {
		t.Tokens[id] = stored.CloneVT()
		t.Tokens[id].IsDisabled = true
	}
}

// LacksNodeKey reports whether the key is neither recorded nor revoked.
func (t *Table) LacksNodeKey(keyID []byte) bool {
	isRecorded := slices.ContainsFunc(t.NodeKeys, func(key *wire.NodeKey) bool { return bytes.Equal(key.KeyId, keyID) })
	return !t.Fleet.IsReplaying(migrate.MergingRestore) && !isRecorded && !t.isKeyRevoked(keyID)
}

func (t *Table) isKeyRevoked(keyID []byte) bool {
	_, isRevoked := slices.BinarySearchFunc(t.RevokedKeyIDs, keyID, bytes.Compare)
	return isRevoked
}

// AddNodeKeys records those of keys that the table lacks.
func (t *Table) AddNodeKeys(keys []*wire.NodeKey) {
	for _, key := range keys {
		if t.LacksNodeKey(key.KeyId) {
			t.NodeKeys = append(slices.Clip(t.NodeKeys[max(len(t.NodeKeys)+1-MaxNodeKeyCount, 0):]), key)
		}
	}
}

// gatewayRole is wire.NodeKey.Role of a gateway.
const gatewayRole = "gateway"

// ForgetRevokedNodeKeys follows a revocation in the given revision.
func (t *Table) ForgetRevokedNodeKeys(revision uint64) {
	if slices.ContainsFunc(t.NodeKeys, func(key *wire.NodeKey) bool { return key.Role == gatewayRole && t.isKeyRevoked(key.KeyId) }) {
		t.GatewayRevocationRevision = revision
	}
	t.NodeKeys = slices.DeleteFunc(slices.Clone(t.NodeKeys), func(key *wire.NodeKey) bool { return t.isKeyRevoked(key.KeyId) })
}
