package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
	"github.com/veltra-depots/ampgrant/internal/store/replica/disk"
)

// createStoppedMember returns the data directory of one of the members a, b and c.
func createStoppedMember(t *testing.T, name string) string {
	path := t.TempDir()
	require.NoError(t, Bootstrap(path, name, Genesis{ClusterID: "test", Members: map[string]string{"a": "a:1", "b": "b:1", "c": "c:1"}}))
	return path
}

func TestOverrideIsCompleteOnlyWithLogsThatItHasRead(t *testing.T) {
	path := createStoppedMember(t, "a")
	reports := `{"format_version": 1, "cluster_id": "test", "members": {"b": {"term": 1, "index": 1}, "c": {"term": 1, "index": 1}}}`
	require.NoError(t, os.WriteFile(filepath.Join(path, "log-ends.json"), []byte(reports), 0o600))
	plan, err := PlanOverride([]string{path})
	require.NoError(t, err)
	require.Equal(t, plan.Source.End, plan.Logs[1].End)
	assert.False(t, plan.IsComplete)

	plan, err = PlanOverride([]string{path, createStoppedMember(t, "b")})
	require.NoError(t, err)
	assert.True(t, plan.IsComplete)
}

func TestOverrideDatesTheLossFromTheLastCommittedEntry(t *testing.T) {
	path := createStoppedMember(t, "a")
	directory, err := disk.Lock(path)
	require.NoError(t, err)
	stored, err := directory.Load()
	require.NoError(t, err)
	committedTime, firstIndex := time.Now().Add(-time.Hour), stored.Snapshot.GetLast().GetIndex()+1
	write := &consensus.Write{HardState: &raftpb.HardState{Term: stored.HardState.Term, Commit: &firstIndex}}
	for offset, entryTime := range []time.Time{committedTime, committedTime.Add(time.Minute)} {
		data, err := encodeEntry(&wire.Entry{FormatVersion: wire.Version, UnixMicros: entryTime.UnixMicro(), PutNodes: []*wire.ExpectedNode{{Name: entryTime.String()}}})
		require.NoError(t, err)
		write.Entries = append(write.Entries, &raftpb.Entry{Term: stored.HardState.Term, Index: new(firstIndex + uint64(offset)), Data: data})
	}
	require.NoError(t, directory.Write(write))
	require.NoError(t, directory.Close())

	plan, err := PlanOverride([]string{path})
	require.NoError(t, err)
	assert.Equal(t, committedTime.UnixMicro(), plan.SourceTime.UnixMicro())
	_, err = plan.Execute(plan.DefaultMembers)
	require.NoError(t, err)
	assert.Equal(t, committedTime.UnixMicro(), plan.recovered.state.BuildDirectory(true).GetRecovery().GetRecoveredUnixMicros())
	assert.Len(t, plan.recovered.state.ListExpectedNodes(), 2, "the uncommitted entry is kept")
}
