package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

func TestDistantLearnerIsPromotedUnderSteadyWrites(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	s := newScenario(t, 3)
	distant := s.followers[0]
	s.cutPower(distant)
	s.snapshotLogBytes, s.leader.process.config.SnapshotLogBytes = 1<<30, 1<<30
	s.network.isHeld = func(p packet) bool {
		return (p.To == distant.name || p.sender.machine == distant) && s.now < p.arrivalTime+roundTrip/2
	}
	s.start(distant)
	s.waitUntil("the member votes", func() bool {
		s.propose(s.leader)
		return distant.process.GetStatus().Problem == ""
	})
}

func TestStalledDiskMakesAMemberUnhealthy(t *testing.T) {
	s := newScenario(t, 3)
	stalled := s.followers[0]
	stalled.maxWriteLatency = time.Hour
	s.write()
	s.runFor(10 * electionTimeout)
	assert.Contains(t, stalled.process.GetStatus().Problem, "the disk has not finished a write")
	for _, member := range s.leader.process.GetStatus().Members {
		assert.Equal(t, member.Name != stalled.name, member.Healthy, member.Name)
	}
}

func TestRemovalNeedsAMajorityThatStoresEntries(t *testing.T) {
	s := newScenario(t, 3)
	leader, stalled, healthy := s.leader.process, s.followers[0], s.followers[1]
	stalled.maxWriteLatency = time.Hour
	probeRemoval := func(name string) (err error) {
		var probe RemovalProbe
		s.waitUntil("the probe ends", func() bool {
			err = leader.ProbeRemoval(name, &probe)
			return !errors.Is(err, ErrChangePending)
		})
		return err
	}
	require.ErrorIs(t, probeRemoval(healthy.name), ErrInvalidChange)
	assert.NoError(t, probeRemoval(stalled.name))
}

func TestFollowedRemovalOfAStoppedMemberWaitsForNoNewMember(t *testing.T) {
	s := &scenario{cluster: newCluster(1, 3, 1), t: t}
	added := s.machines[3]
	s.kill(added)
	s.write()
	s.leader = s.findLeader()
	s.followers = s.getOthers(s.leader, added)
	leader := s.leader.process
	changeMembers := func(change func() error) (err error) {
		s.waitUntil("the change ends", func() bool { err = change(); return !errors.Is(err, ErrChangePending) })
		return err
	}
	s.kill(s.followers[0])
	s.runFor(4 * electionTimeout)
	require.NoError(t, changeMembers(func() error { return leader.AddMember(added.name, added.name+":2") }))
	require.ErrorIs(t, changeMembers(func() error { return leader.RemoveMember(s.followers[0].name) }), ErrInvalidChange)

	leader.config.FollowsRemovals = true
	require.ErrorIs(t, changeMembers(func() error { return leader.RemoveMember(s.followers[1].name) }), ErrInvalidChange)
	assert.NoError(t, changeMembers(func() error { return leader.RemoveMember(s.followers[0].name) }))
}

func TestFormerMachineOfAMemberChangesNoMembership(t *testing.T) {
	s := newScenario(t, 3)
	leader := s.leader.process
	expectedIndex := leader.applier.configuration.GetIndex()
	s.runUntil(8*electionTimeout, func() bool {
		leader.ReceivePeerStatus(s.followers[0].name, testClusterID, &replicapb.PeerStatus{Incarnation: 1 << 62, State: replicapb.PeerStatus_STATE_RECOVERING})
		return false
	})
	assert.Equal(t, expectedIndex, leader.applier.configuration.GetIndex())
}
