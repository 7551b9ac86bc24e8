package store

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// revocationQueryInterval is how often a member without a leader asks the others for their revoked keys, and how long it waits for each.
const revocationQueryInterval = time.Second

// followRevocations applies the replicated list of revoked keys to this member's own
// connections, until ctx ends. The other roles get the list with the directory.
func (s *server) followRevocations(ctx context.Context) {
	// newest is a peer's status. Its list applies until this member's state has reached it.
	var newest *wire.MemberStatus
	for ticks := time.Tick(revocationQueryInterval); ctx.Err() == nil; {
		s.machine.mutex.RLock()
		keyIDs, revision, changed := s.machine.state.ListRevokedKeys(), s.machine.state.GetRevision(), s.machine.directoryChanged
		s.machine.mutex.RUnlock()
		if newestRevision := newest.GetGeneration().GetRevision(); newestRevision > revision {
			keyIDs, revision = newest.RevokedKeyIds, newestRevision
		}
		s.node.Credentials.SetRevokedKeys(keyIDs)
		select {
		case <-changed:
		case <-ctx.Done():
		case <-ticks:
			if len(keyIDs) > 0 {
				newest = cmp.Or(s.findLaterPeer(ctx, revision), newest)
			}
		}
	}
}

// findLaterPeer returns the status of a member that has passed revision, or nil. It asks only while no
// leader is known, which may be because this member has missed the reinstatement of the leader's key.
func (s *server) findLaterPeer(ctx context.Context, revision uint64) *wire.MemberStatus {
	cluster := s.replica.GetStatus()
	for _, member := range cluster.Members {
		if member.Name == s.node.Name || s.replica.GetStatus().Leader != "" {
			continue
		}
		peerStatus := s.fetchMemberStatus(ctx, member.Address)
		if generation := peerStatus.GetGeneration(); generation.GetClusterId() == cluster.ClusterID && generation.GetRevision() > revision {
			return peerStatus
		}
	}
	return nil
}

// fetchMemberStatus returns nil if the member does not answer.
func (s *server) fetchMemberStatus(ctx context.Context, address string) (memberStatus *wire.MemberStatus) {
	connection, err := s.node.Dial(address, pki.RoleStore)
	if err != nil {
		return nil
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, revocationQueryInterval)
	defer cancel()
	stream, err := rpc.NewStoreClient(connection).WatchMember(ctx, &wire.WatchMemberRequest{})
	for err == nil && memberStatus.GetName() == "" {
		memberStatus, err = stream.Recv()
	}
	return memberStatus
}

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
