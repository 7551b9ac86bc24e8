package store

import (
	"fmt"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// checkCredentialWrite holds the checks of tokens and keys that only the leader can make.
func (s *server) checkCredentialWrite(write *wire.Write) *wire.Refusal {
	keyID := write.GetRevokeKeyId()
	if keyID == nil && write.GetCreateToken().GetExpiresUnixMicros() == 0 {
		return nil
	}
	if version := readState(s.machine, (*state.State).GetClusterVersion); version < state.Version2 {
		return &wire.Refusal{
			Code:    wire.Refusal_CODE_CONFLICT,
			Message: fmt.Sprintf("key revocation and token expiry need cluster version %d, and the cluster is at %d; upgrade every node", state.Version2, version),
		}
	}
	if keyID == nil || write.AllowKeyInUse {
		return nil
	}
	// Every running node has a connection to the leader.
	name := s.node.Name
	if pki.KeyID(keyID) != s.node.Credentials.GetKeyID() {
		peer, isConnected := s.node.Credentials.FindConnectedPeer(pki.KeyID(keyID))
		if !isConnected {
			return nil
		}
		name = peer.Name
	}
	return &wire.Refusal{
		Code: wire.Refusal_CODE_CONFLICT, Field: "id", Value: pki.KeyID(keyID).String(),
		Message: fmt.Sprintf("node %s is connected with this key and would be cut off; install its new credentials first, or set allow_in_use (--allow-in-use)", name),
	}
}
