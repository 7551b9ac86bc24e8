package replica

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// backUp copies the data directory of a stopped member and returns a function that restores it.
func backUp(t *testing.T, member *testMember) (restore func()) {
	backup := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.CopyFS(backup, os.DirFS(member.dataDirectory)))
	return func() {
		require.NoError(t, os.RemoveAll(member.dataDirectory))
		require.NoError(t, os.Rename(backup, member.dataDirectory))
	}
}

// corruptFiles overwrites a few bytes at offset in each file that matches pattern.
func corruptFiles(t *testing.T, pattern string, offset int64) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("corrupt"), offset)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

func TestDamagedNodeRejoinsUnderANewID(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *testMember){
		"empty disk": func(t *testing.T, m *testMember) { require.NoError(t, os.RemoveAll(m.dataDirectory)) },
		"lost mark":  func(t *testing.T, m *testMember) { require.NoError(t, os.RemoveAll(m.runtimeDirectory)) },
		"corrupt WAL": func(t *testing.T, m *testMember) {
			corruptFiles(t, filepath.Join(m.dataDirectory, "raft/*/wal/*.wal"), 300)
		},
		"corrupt snapshot": func(t *testing.T, m *testMember) {
			corruptFiles(t, filepath.Join(m.dataDirectory, "raft/*/snapshot"), 20)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, nil)
			c.write(20)
			member, _ := c.waitForLeader()
			oldID := member.getRaftID()
			c.kill(member)
			damage(t, member)
			c.write(20)
			c.start(member)
			c.waitUntilHealthy()
			assert.NotEqual(t, oldID, member.getRaftID())

			// The node now counts toward a quorum.
			c.kill(c.members[(slices.Index(c.members, member)+1)%3])
			c.write(1)
		})
	}
}

func TestOldDiskWaitsForTheNodeWithTheWrite(t *testing.T) {
	c := startCluster(t, 3, nil)
	holder, old, behind := c.members[0], c.members[1], c.members[2]
	c.kill(old)
	restore := backUp(t, old)
	c.start(old)
	c.waitUntilHealthy()
	c.kill(behind)
	c.write(5)
	c.kill(holder, old)
	restore()

	c.start(old, behind)
	c.waitUntil("the old disk names the node that it needs", func() bool {
		return slices.Equal(old.replica.GetStatus().WaitingFor, []string{holder.name})
	})
	assert.ErrorContains(t, old.replica.CheckReady(), "waiting for "+holder.name)
	assert.Nil(t, c.findLeader())
	c.start(holder)
	c.waitUntilHealthy()
}

func TestWritesResumeWhenOneOfTwoKilledNodesRestarts(t *testing.T) {
	c := startCluster(t, 3, snapshotOften)
	c.write(100)
	c.waitUntilHealthy()
	leader, followers := c.waitForLeader()
	c.kill(leader, followers[0])
	c.start(leader)
	c.write(1)
	c.waitUntilHealthy()
}

func TestFullPowerLossWithAnEmptyDisk(t *testing.T) {
	c := startCluster(t, 5, snapshotOften)
	c.write(100)
	c.waitUntilHealthy()
	c.cutPower(c.members...)
	require.NoError(t, os.RemoveAll(c.members[0].dataDirectory))
	c.start(c.members...)
	c.write(1)
	c.waitUntilHealthy()
}

func TestOverrideBuildsANewClusterFromOneDisk(t *testing.T) {
	c := startCluster(t, 3, snapshotOften)
	c.write(100)
	c.waitUntilHealthy()
	c.cutPower(c.members...)

	machine := &listMachine{}
	status, err := Replay(c.members[0].dataDirectory, machine, nil)
	require.NoError(t, err)
	assert.Equal(t, "cluster-1", status.ClusterID)
	assert.Len(t, status.Members, 3)
	var snapshot bytes.Buffer
	require.NoError(t, machine.Snapshot()(&snapshot))
	for _, member := range c.members {
		archives, err := ReplaceCluster(map[string]string{member.name: member.dataDirectory}, "cluster-2", c.getAddresses(), newSerializer(snapshot.Bytes()))
		require.NoError(t, err)
		assert.FileExists(t, filepath.Join(archives[0], "identity.json"))
	}
	c.start(c.members...)
	c.write(1)
	c.waitUntilHealthy()
}

func TestLeaderReplacesItsCorruptSnapshot(t *testing.T) {
	c := startCluster(t, 3, snapshotOften)
	_, followers := c.waitForLeader()
	c.kill(followers[0])
	c.write(300)
	for _, member := range c.getRunning() {
		pattern := filepath.Join(member.dataDirectory, "raft/*/snapshot")
		c.waitUntil("one snapshot remains", func() bool {
			paths, _ := filepath.Glob(pattern)
			return len(paths) == 1 && os.Truncate(paths[0], 100) == nil
		})
	}
	c.start(followers[0])
	c.waitUntilHealthy()
}
