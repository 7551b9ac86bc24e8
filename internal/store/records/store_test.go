package records

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

func TestAcknowledgedAppendsSurviveTheLossOfEachLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	load := c.startLoad()
	for _, damage := range []func(*member) error{
		func(*member) error { return nil },
		func(m *member) error { return os.RemoveAll(m.runtimeDirectory) },
		func(m *member) error { return os.RemoveAll(filepath.Join(m.DataDirectory, rootName)) },
	} {
		load.waitForAppends(20)
		leader := c.waitForLeader()
		leader.stop()
		require.NoError(t, damage(leader))
		load.waitForAppends(40)
		leader.start()
		c.waitUntilReady()
	}
	load.verify(c)
}

func TestMemberWithDamagedFilesCopiesTheDatabaseUnderLoad(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(t *testing.T, groupPath, oldCopyPath string){
		"old disk": func(t *testing.T, groupPath, oldCopyPath string) {
			require.NoError(t, os.RemoveAll(groupPath))
			require.NoError(t, os.Rename(oldCopyPath, groupPath))
		},
		"database behind its log": func(t *testing.T, groupPath, _ string) {
			require.NoError(t, os.RemoveAll(buildDatabasePath(groupPath, 0)))
			copies, _ := filepath.Glob(filepath.Join(groupPath, databasePrefix+"*"))
			for _, path := range copies {
				require.NoError(t, os.RemoveAll(path))
			}
		},
		"overwritten tables": func(t *testing.T, groupPath, _ string) {
			paths, _ := filepath.Glob(filepath.Join(groupPath, databasePrefix+"*", "*.sst"))
			require.NotEmpty(t, paths)
			for _, path := range paths {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				clear(content[:len(content)/2])
				require.NoError(t, os.WriteFile(path, content, 0o600))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			load, damaged, oldCopyPath := c.startLoad(), c.findFollower(), filepath.Join(t.TempDir(), "old")
			damaged.stop()
			require.NoError(t, os.CopyFS(oldCopyPath, os.DirFS(damaged.getGroupPath())))
			damaged.start()
			c.waitUntilReady()
			load.waitForAppends(60)
			damaged.stop()
			damage(t, damaged.getGroupPath(), oldCopyPath)

			damaged.start()
			c.waitUntil(damaged.hasCopiedDatabase, "a copy of the database")
			c.waitUntilReady()
			load.verify(c)
			c.waitUntil(func() bool {
				_, err := os.Stat(damaged.getGroupPath() + corruptSuffix)
				return err != nil
			}, "the deletion of the quarantine")
		})
	}
}

func TestCorruptBlockThatNothingReadsIsFound(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	damaged := c.findFollower()
	store, ctx := damaged.store.Load(), t.Context()
	batch := &wire.RecordBatch{Collection: "audit"}
	for index := range 5000 {
		batch.Mutations = append(batch.Mutations, &wire.RecordMutation{Key: binary.BigEndian.AppendUint16(nil, uint16(index)), Value: []byte(rand.Text())})
	}
	c.waitUntil(func() bool {
		return store.WriteBatch(ctx, batch) == nil && store.Synchronize(ctx) == nil && store.group.Load().machine.flush() == nil
	}, "a table with the batch")
	damaged.stop()
	paths, _ := filepath.Glob(filepath.Join(damaged.getGroupPath(), databasePrefix+"*", "*.sst"))
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[len(content)/2] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}

	damaged.start()
	c.waitUntil(damaged.hasCopiedDatabase, "a copy of the database")
	c.waitUntilReady()
	assert.True(t, bytes.Equal(c.waitForLeader().export(), damaged.export()))
}

func TestMemberWhoseClocksMissedTimeRejoinsUnderANewID(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	resumed := c.findFollower()
	own := resumed.store.Load().GetReplica()
	getRaftID := func() uint64 { return findMember(own.GetStatus(), resumed.Name).RaftID }
	c.waitUntil(func() bool { _, steady := own.ReadClocks(); return steady.IsKnown() }, "the group's steady clock")
	earlierID := getRaftID()

	resumed.frozenClocks.Store(new(replica.ReadHostClocks()))
	c.waitUntil(func() bool { return getRaftID() != earlierID }, "the end of the earlier Raft ID")
	resumed.frozenClocks.Store(nil)
	c.waitUntilReady()
}

func TestLeaderWhoseDatabaseFailsStepsDownAndReturns(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	load, failing := c.startLoad(), c.waitForLeader()
	failing.failsWrites.Store(true)
	c.waitUntil(func() bool { return strings.Contains(failing.getRecordStatus().UnavailableReason, "injected error") }, "the failure in the status")
	load.waitForAppends(20)

	failing.failsWrites.Store(false)
	load.verify(c)
	assert.Positive(t, testutil.ToFloat64(failing.store.Load().metrics.failures))
}

func TestRecordStoreLeavesTheLastSpaceToTheControlState(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	only, gateway, ctx := c.members[0], c.newClient(pki.RoleGateway), t.Context()
	store := only.store.Load()
	claimed, err := retryCall(ctx, func() (recordclient.ClaimedQueue, error) { return gateway.Attach(ctx, "a") })
	require.NoError(t, err)
	appended, err := gateway.Append(ctx, claimed.Claim, &wire.BillingMessage{Digest: []byte("1")}, true)
	require.NoError(t, err)
	buildBatch := func(value string) *wire.RecordBatch {
		return &wire.RecordBatch{Collection: "audit", Mutations: []*wire.RecordMutation{{Key: []byte("key"), Value: []byte(value)}}}
	}

	only.freeBytes.Store(refuseBelowBytes - 1)
	c.waitUntil(func() bool { return store.disk.checkSpace() != nil }, "the measurement")
	_, err = gateway.Append(ctx, claimed.Claim, &wire.BillingMessage{Digest: []byte("2")}, false)
	require.ErrorIs(t, err, recordclient.ErrFull)
	require.ErrorIs(t, store.WriteBatch(ctx, buildBatch("value")), recordclient.ErrFull)
	require.NoError(t, store.WriteBatch(ctx, buildBatch("")))
	queue, err := gateway.FinishAttempt(ctx, claimed.Claim, &wire.FinishBillingAttempt{Sequence: appended.Sequence, Outcome: wire.FinishBillingAttempt_OUTCOME_DELIVERED})
	require.NoError(t, err)
	assert.Zero(t, queue.PendingCount)

	only.freeBytes.Store(stopBelowBytes - 1)
	c.waitUntil(func() bool { return only.getRecordStatus().State == "stopped" }, "the stop")
	assert.Contains(t, only.getRecordStatus().UnavailableReason, "has 255 MiB free")
	only.freeBytes.Store(refuseBelowBytes)
	c.waitUntilReady()
	_, err = retryCall(ctx, func() (any, error) { return nil, store.WriteBatch(ctx, buildBatch("value")) })
	require.NoError(t, err)
}

func TestNoRunningMemberIsRemovedWhileALearnerOfTheControlGroupLacksItsCopy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	checker, removed, learner := c.members[0].store.Load(), c.members[1], c.members[2]
	learner.isControlLearner.Store(true)
	c.waitUntil(func() bool { return checker.CheckRemoval(removed.Name) == nil }, "an accepted removal")

	learner.freeBytes.Store(stopBelowBytes - 1)
	c.waitUntil(func() bool {
		status := checker.getLedStatus()
		return findMember(status, removed.Name).Healthy && !findMember(status, learner.Name).IsReachable() && checker.CheckRemoval(removed.Name) != nil
	}, "a refused removal")
}

func TestGroupThatWasNeverEstablishedIsReplaced(t *testing.T) {
	t.Parallel()
	c := newStoppedCluster(t, 3)
	creator := c.members[0]
	creator.start()
	c.waitUntil(func() bool { return creator.getRecordStatus().State == "leader" }, "a group with one member")
	assert.Zero(t, creator.getRecordStatus().LeaderTerm, "one member of three must accept nothing")
	abandonedPath := creator.getGroupPath()
	creator.stop()

	c.mutex.Lock()
	c.controlLeader, c.controlTerm = c.members[1], 2
	c.mutex.Unlock()
	c.members[1].start()
	c.members[2].start()
	load := c.startLoad()
	load.waitForAppends(5)
	creator.start()
	load.verify(c)
	c.waitUntil(func() bool { _, err := os.Stat(abandonedPath); return err != nil }, "the deletion of the abandoned group")
}

func TestOnlyTheOwnerCanReadTheRecords(t *testing.T) {
	t.Parallel()
	for _, m := range newCluster(t, 2).members {
		info, err := os.Stat(m.getGroupPath())
		require.NoError(t, err)
		assert.EqualValues(t, 0o700, info.Mode().Perm(), m.Name)
	}
}

func TestBatchesWorkFromAFollower(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	store, ctx := c.findFollower().store.Load(), t.Context()
	large := bytes.Repeat([]byte("x"), 7<<20)
	batch := &wire.RecordBatch{
		Collection: "audit", Conditions: []*wire.RecordCondition{{Key: []byte("cursor")}},
		Mutations: []*wire.RecordMutation{{Key: []byte("cursor"), Value: []byte("1")}, {Key: []byte("large"), Value: large}},
	}
	c.waitUntil(func() bool { return errors.Is(store.WriteBatch(ctx, batch), recordclient.ErrConditionFailed) }, "the refusal of a repetition")

	c.waitUntil(func() bool { return store.Synchronize(ctx) == nil }, "a current replica")
	var keys []string
	require.NoError(t, store.ReadCollection("audit", func(reader kv.Reader) error {
		return reader.Scan(kv.Range{IsReverse: true}, func(key, _ []byte) bool {
			keys = append(keys, string(key))
			return true
		})
	}))
	assert.Equal(t, []string{"large", "cursor"}, keys)
}

func TestQueueOfAClosedClientIsAnOrphanAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	closed, other, ctx := c.newClient(pki.RoleGateway), c.newClient(pki.RoleGateway), t.Context()
	claimed, err := retryCall(ctx, func() (recordclient.ClaimedQueue, error) { return closed.Attach(ctx, "a") })
	require.NoError(t, err)
	_, err = closed.Append(ctx, claimed.Claim, &wire.BillingMessage{Digest: []byte("1")}, true)
	require.NoError(t, err)
	orphans, err := other.ClaimOrphans(ctx, 1)
	require.NoError(t, err)
	require.Empty(t, orphans)

	closed.Close()
	c.waitUntil(func() bool { orphans, _ = other.ClaimOrphans(ctx, 1); return len(orphans) == 1 }, "the orphan")
	result, err := other.BeginAttempt(ctx, orphans[0].Claim, 0)
	require.NoError(t, err)
	assert.True(t, result.Message.IsPossiblyDuplicated)
}
