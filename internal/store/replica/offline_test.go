package replica

import (
	"io"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/store/replica/disk"
)

func TestInterruptedReplacementKeepsThePreviousCluster(t *testing.T) {
	paths, members := map[string]string{"a": t.TempDir(), "b": t.TempDir()}, map[string]string{"a": "a:1", "b": "b:1"}
	serialize := (&listMachine{}).Snapshot()
	archivePaths, err := ReplaceCluster(paths, "previous", members, serialize)
	require.NoError(t, err)
	assert.Empty(t, archivePaths)
	checkDirectories := func(fault string) {
		for _, path := range paths {
			stopped, err := Replay(path, &listMachine{}, nil)
			require.NoError(t, err, fault)
			assert.Equal(t, "previous", stopped.ClusterID, fault)
		}
	}

	callCount := 0
	_, err = ReplaceCluster(paths, "next", members, func(output io.Writer) error {
		if callCount++; callCount == len(paths) {
			return syscall.ENOSPC
		}
		return serialize(output)
	})
	require.ErrorIs(t, err, syscall.ENOSPC)
	checkDirectories("a full disk")

	directory, err := disk.Lock(paths["a"])
	require.NoError(t, err)
	require.NoError(t, Bootstrap(directory.GetStagingPath(), "a", "next", members, serialize))
	require.NoError(t, directory.StartReplacement())
	require.NoError(t, directory.Close())
	checkDirectories("a kill")
}

func TestReplacementPreparesAllDirectoriesConcurrently(t *testing.T) {
	paths, members := map[string]string{"a": t.TempDir(), "b": t.TempDir()}, map[string]string{"a": "a:1", "b": "b:1"}
	waitForAllSnapshotFiles := sync.OnceFunc(func() {
		for _, path := range paths {
			assert.Eventually(t, func() bool {
				files, _ := filepath.Glob(filepath.Join(path, "raft.staging", "raft", "temporary-*"))
				return len(files) > 0
			}, time.Minute, time.Millisecond, "no snapshot is started in %s", path)
		}
	})
	_, err := ReplaceCluster(paths, "next", members, func(output io.Writer) error {
		waitForAllSnapshotFiles()
		return (&listMachine{}).Snapshot()(output)
	})
	require.NoError(t, err)
}
