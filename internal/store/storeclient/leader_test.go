package storeclient

import (
	"testing"
	"testing/synctest"
	"time"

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

func TestClientFollowsAnUnusedRecoveryOnlyWithoutAnEarlierCluster(t *testing.T) {
	localNode := nodetest.New(t, pkitest.New(t), pki.RoleAPI, "api-1")
	oldGeneration, recovery := &wire.Generation{ClusterId: "old", Revision: 500}, &wire.Generation{ClusterId: "recovered", Revision: 1_800_000_000_000_000}
	oldFollower, oldLeader := &wire.MemberStatus{Generation: oldGeneration}, &wire.MemberStatus{LeaderTerm: 2, Generation: oldGeneration}
	unusedLeader := &wire.MemberStatus{LeaderTerm: 2, UnusedGeneration: recovery}
	synctest.Test(t, func(t *testing.T) {
		old, recovered := &memberWatch{isSeed: true, unreachableSince: time.Now()}, &memberWatch{isSeed: true}
		tracker := newLeaderTracker(t.Context(), localNode, nil)
		tracker.members = map[string]*memberWatch{"old": old, "recovered": recovered}
		holdStatus := func(oldStatus *wire.MemberStatus) {
			tracker.setStatus(old, oldStatus)
			time.Sleep(silenceTimeout)
			tracker.setStatus(recovered, unusedLeader)
		}
		tracker.setStatus(recovered, unusedLeader)
		require.Nil(t, tracker.leader, "the old member has had no time to answer")
		holdStatus(oldFollower)
		require.Nil(t, tracker.leader, "the old cluster may hold an election")
		tracker.setStatus(old, nil)
		require.Nil(t, tracker.leader, "the old member may restart")
		holdStatus(nil)
		require.Same(t, recovered, tracker.leader.member)
		require.Empty(t, recovered.abandonedClusterID)

		holdStatus(oldLeader)
		require.Same(t, old, tracker.leader.member)
		holdStatus(nil)
		require.Nil(t, tracker.leader, "the old cluster has gone on since the recovery")

		tracker.setStatus(recovered, &wire.MemberStatus{LeaderTerm: 2, Generation: recovery})
		tracker.setStatus(old, &wire.MemberStatus{LeaderTerm: 9, Generation: oldGeneration})
		require.Same(t, recovered, tracker.leader.member, "another node has used the recovery")
	})
}

func TestClusterViewNamesTheRunningNodesThatAMemberLacks(t *testing.T) {
	newMember := func(name string, hasController bool) *memberWatch {
		return &memberWatch{status: &wire.MemberStatus{Name: name, Nodes: []*wire.NodeStatus{
			{Name: "api-1", Reachable: true}, {Name: "controller-1", Reachable: hasController}, {Name: "stopped"},
		}}}
	}
	client := &Client{tracker: newLeaderTracker(t.Context(), nil, nil)}
	client.tracker.members = map[string]*memberWatch{"a": newMember("store-1", true), "b": newMember("store-2", false)}

	assert.Equal(t, map[string][]string{"store-2": {"controller-1"}}, client.GetClusterView().CutOffNodeNames)
}
