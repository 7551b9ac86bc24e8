package replica

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/store/replica/raftrpc"
	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

func snapshotOften(config *Config) {
	config.SnapshotLogBytes = 8 << 10
}

func TestOnlyTheLeaderAcceptsRequests(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.write(10)
	c.waitUntil("a leader and a follower answer in one term", func() bool {
		leader, followers := c.waitForLeader()
		proposeErr, readErr := followers[0].replica.Propose(followers[0].replica.GetStatus().Term, []byte("x"), Routine), followers[0].replica.ReadIndex(t.Context())
		leadership := followers[0].leadership.Load()
		if leader.replica.ReadIndex(t.Context()) != nil || leadership.Name != leader.name {
			return false
		}
		assert.ErrorIs(t, proposeErr, ErrNotLeader)
		assert.ErrorIs(t, readErr, ErrNotLeader)
		assert.Equal(t, leader.getAddress(), leadership.Address)
		return true
	})
}

func TestReadFailsWithoutAMajority(t *testing.T) {
	c := startCluster(t, 3, nil)
	leader, followers := c.waitForLeader()
	c.kill(followers...)
	assert.ErrorIs(t, leader.replica.ReadIndex(t.Context()), ErrNotLeader)
}

func TestSingleMemberRestartsAfterPowerLoss(t *testing.T) {
	c := startCluster(t, 1, snapshotOften)
	c.write(100)
	c.cutPower(c.members...)
	c.start(c.members...)
	c.waitUntilHealthy()
	assert.NoError(t, c.members[0].replica.ReadIndex(t.Context()))
}

func TestGracefulShutdownHandsOverLeadership(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) { config.ElectionTimeout = 2 * time.Second })
	c.write(1)
	c.waitUntilHealthy()
	leader, followers := c.waitForLeader()
	replica := leader.replica
	leader.drain()
	require.NoError(t, leader.waitForExit())
	assert.Contains(t, []string{followers[0].name, followers[1].name}, replica.GetStatus().Leader)
	assert.ErrorIs(t, replica.Propose(replica.GetStatus().Term, []byte("x"), Routine), ErrNotLeader)
}

func TestLaggingFollowerCatchesUpFromASnapshotAndDiskUseStaysFlat(t *testing.T) {
	c := startCluster(t, 3, snapshotOften)
	_, followers := c.waitForLeader()
	c.kill(followers[0])
	c.write(300)
	c.start(followers[0])
	c.waitUntilHealthy()
	for _, member := range c.members {
		c.waitUntil("only a recent checkpoint is left", func() bool {
			paths, err := filepath.Glob(filepath.Join(member.dataDirectory, "raft", "0*"))
			return err == nil && len(paths) == 1 && filepath.Base(paths[0]) > "00000000000000000100"
		})
	}
}

func TestMembersCanBeReplaced(t *testing.T) {
	c := startCluster(t, 3, snapshotOften)
	c.write(20)
	added := c.createMember()
	retryAtLeader := func(change func(*Replica) error) {
		c.waitUntil("the change is accepted", func() bool {
			leader, _ := c.waitForLeader()
			return change(leader.replica) == nil
		})
	}
	retryAtLeader(func(r *Replica) error { return r.AddMember(t.Context(), added.name, added.getAddress()) })
	c.start(added)
	c.waitUntilHealthy()

	removed, _ := c.waitForLeader()
	retryAtLeader(func(r *Replica) error { return r.RemoveMember(t.Context(), removed.name) })
	c.waitUntil("the node knows of its removal", func() bool { return removed.replica.GetStatus().State == "removed" })
	c.kill(removed)
	c.write(20)
	c.waitUntilHealthy()
	leader, _ := c.waitForLeader()
	assert.Len(t, leader.replica.GetStatus().Members, 3)
	assert.ErrorContains(t, leader.replica.RemoveMember(t.Context(), "unknown"), `no member "unknown"`)
}

func TestDiskFailureStopsTheLeader(t *testing.T) {
	c := startCluster(t, 3, nil)
	leader, _ := c.waitForLeader()
	require.NoError(t, leader.replica.markFile.Close())
	c.write(1)
	err := leader.waitForExit()
	assert.ErrorIs(t, err, os.ErrClosed)
	assert.ErrorContains(t, err, "stopping because a write to data directory")
	c.write(1)
}

func TestPeerServiceRefusesOtherRolesAndClusters(t *testing.T) {
	c := startCluster(t, 1, nil)
	for name, test := range map[string]struct {
		role     pki.Role
		envelope *replicapb.Envelope
		expected codes.Code
	}{
		"api node":          {pki.RoleAPI, &replicapb.Envelope{ClusterId: "cluster-1"}, codes.PermissionDenied},
		"other cluster":     {pki.RoleStore, &replicapb.Envelope{ClusterId: "cluster-2"}, codes.FailedPrecondition},
		"malformed message": {pki.RoleStore, &replicapb.Envelope{ClusterId: "cluster-1", Messages: [][]byte{{0xff}}}, codes.InvalidArgument},
	} {
		t.Run(name, func(t *testing.T) {
			connection, err := nodetest.New(t, c.authority, test.role, "caller").Dial(c.members[0].getAddress(), pki.RoleStore)
			require.NoError(t, err)
			defer connection.Close()
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			stream, err := raftrpc.NewRaftClient(connection).SendMessages(ctx)
			require.NoError(t, err)
			_ = stream.Send(test.envelope) // The refusal may come first.
			_, err = stream.CloseAndRecv()
			assert.Equal(t, test.expected, status.Code(err))
		})
	}
	c.write(1)
}

func TestOpenRefusesBadConfiguration(t *testing.T) {
	c := startCluster(t, 1, nil)
	member := c.members[0]
	_, err := Open(c.buildConfig(member))
	assert.ErrorContains(t, err, "in use by a running store")
	c.kill(member)

	for expected, change := range map[string]func(*Config){
		"must not be inside data directory": func(c *Config) { c.RuntimeDirectory = filepath.Join(c.DataDirectory, "run") },
		"election timeout 30ms":             func(c *Config) { c.ElectionTimeout = 30 * time.Millisecond },
		`address "nowhere"`:                 func(c *Config) { c.Peers = map[string]string{"store-2": "nowhere"} },
		"belongs to member store-1":         func(c *Config) { c.Node.Name = "store-2" },
	} {
		config := c.buildConfig(member)
		change(&config)
		_, err := Open(config)
		assert.ErrorContains(t, err, expected)
	}
	assert.ErrorContains(t, Bootstrap(member.dataDirectory, member.name, "cluster-2", c.getAddresses(), nil), "already holds a store")
}
