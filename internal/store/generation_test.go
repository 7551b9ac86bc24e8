package store_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

func TestMemberOfAReplacedClusterStopsAndKeepsItsData(t *testing.T) {
	c := newCluster(t, 3)
	old, survivor := c.members["store-1"], c.members["store-2"]
	c.findLeader()
	c.stopAllMembers()
	plan, err := store.PlanOverride([]string{survivor.dataDirectory})
	require.NoError(t, err)
	recovery, err := plan.Execute(plan.DefaultMembers)
	require.NoError(t, err)
	c.startMember(survivor)
	c.findLeader()
	c.startMember(old)
	c.waitUntil(func() bool { return c.api.GetClusterView().ReachableMemberCount == 2 }, "an unused recovery supersedes nothing")
	old.stop()
	c.enableTokens(recovery)
	c.saveWrite(newCreateWrite("derating", "safety"))

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.ErrorIs(t, store.Run(ctx, c.configureMember(old)), replica.ErrSuperseded)
	c.api.Close()
	assert.ErrorIs(t, store.Run(ctx, c.configureMember(old)), replica.ErrSuperseded, "without a node that knows the new cluster")
	plan, err = store.PlanOverride([]string{old.dataDirectory, c.members["store-3"].dataDirectory})
	require.NoError(t, err)
	assert.False(t, plan.IsComplete)
}

func TestUnusedRecoveryStopsBesideTheLiveCluster(t *testing.T) {
	c := newCluster(t, 3)
	c.findLeader()
	abandoned := c.members["store-1"]
	abandoned.stop()
	plan, err := store.PlanOverride([]string{abandoned.dataDirectory})
	require.NoError(t, err)
	_, err = plan.Execute(plan.DefaultMembers)
	require.NoError(t, err)
	version := c.saveWrite(newCreateWrite("derating", "safety"))

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.ErrorIs(t, store.Run(ctx, c.configureMember(abandoned)), replica.ErrSuperseded)
	assert.Equal(t, map[string]uint64{"derating": version}, c.readVersions())
}

func TestOverrideOfAnArchiveIsNotComplete(t *testing.T) {
	members := newCluster(t, 1).stopAllMembers()
	directory := members[0].DataDirectory
	plan, err := store.PlanOverride([]string{directory})
	require.NoError(t, err)
	require.True(t, plan.IsComplete)
	recovery, err := plan.Execute(members)
	require.NoError(t, err)

	require.NoError(t, os.RemoveAll(filepath.Join(directory, "raft")))
	require.NoError(t, os.Rename(recovery.ArchiveDirectories[0], filepath.Join(directory, "raft")))
	plan, err = store.PlanOverride([]string{directory})
	require.NoError(t, err)
	assert.False(t, plan.IsComplete)
}

func TestOverrideOfAnUnconfirmedRecoveryRepeatsItsLoss(t *testing.T) {
	members := newCluster(t, 3).stopAllMembers()[:1]
	first, err := store.PlanOverride([]string{members[0].DataDirectory})
	require.NoError(t, err)
	_, err = first.Execute(members)
	require.NoError(t, err)

	second, err := store.PlanOverride([]string{members[0].DataDirectory})
	require.NoError(t, err)
	assert.False(t, second.IsComplete)
	assert.Equal(t, first.SourceTime, second.SourceTime)
}

func TestSessionFromALaterRevisionIsRefused(t *testing.T) {
	c := newCluster(t, 1)
	open := &wire.SessionOpen{Name: "controller-1", Incarnation: 1, Revision: 1_000}
	_, err := startSession(t, c.newClient(pki.RoleController, open.Name), open).stream.Recv()
	assert.Equal(t, codes.FailedPrecondition, status.Code(err))
}

func TestFailedOverrideChangesNoDirectory(t *testing.T) {
	c := newCluster(t, 2)
	members := c.stopAllMembers()
	slices.SortFunc(members, func(a, b store.RecoveredMember) int { return strings.Compare(a.Name, b.Name) })
	directories := []string{members[0].DataDirectory, members[1].DataDirectory}
	expected, err := store.PlanOverride(directories)
	require.NoError(t, err)
	members[1].DataDirectory = filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(members[1].DataDirectory, nil, 0o600))
	_, err = expected.Execute(members)
	require.Error(t, err)

	actual, err := store.PlanOverride(directories)
	require.NoError(t, err)
	assert.Equal(t, expected.Logs, actual.Logs)
}
