package storeclient

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestClientNeverReturnsToAnEarlierGeneration(t *testing.T) {
	old, recovered := &memberWatch{isSeed: true}, &memberWatch{isSeed: true}
	tracker := newLeaderTracker(t.Context(), nil, nil)
	tracker.members = map[string]*memberWatch{"old": old, "recovered": recovered}
	oldStatus := &wire.MemberStatus{LeaderTerm: 9, Generation: &wire.Generation{ClusterId: "old", Revision: 500}}
	tracker.setStatus(old, oldStatus)
	require.Same(t, old, tracker.leader.member)

	tracker.setStatus(recovered, &wire.MemberStatus{LeaderTerm: 2, Generation: &wire.Generation{ClusterId: "recovered", Revision: 1_800_000_000_000_000}})
	assert.Same(t, recovered, tracker.leader.member)
	tracker.setStatus(recovered, nil)
	tracker.setStatus(old, oldStatus)
	assert.Nil(t, tracker.leader)
	assert.Empty(t, tracker.getStatuses())
}

func TestClientWithoutALeaderTakesNewerRevokedKeysFromAFollower(t *testing.T) {
	localNode, follower, leader := nodetest.New(t, pkitest.New(t), pki.RoleAPI, "api-1"), &memberWatch{}, pki.Peer{DeviceID: make([]byte, len(pki.KeyID{}))}
	tracker := newLeaderTracker(t.Context(), localNode, nil)
	tracker.setRevokedKeysLocked(5, [][]byte{leader.DeviceID})
	tracker.setStatus(follower, &wire.MemberStatus{Generation: &wire.Generation{ClusterId: "test", Revision: 4}})
	require.ErrorContains(t, localNode.Credentials.CheckPeer(leader), "revoked")
	tracker.setStatus(follower, &wire.MemberStatus{Generation: &wire.Generation{ClusterId: "test", Revision: 6}})
	assert.NoError(t, localNode.Credentials.CheckPeer(leader))
}
