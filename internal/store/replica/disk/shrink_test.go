package disk

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestQuarantinedStateKeepsItsEntriesAndNoPreallocatedSpace(t *testing.T) {
	d := createDirectory(t)
	stored, err := d.reload(func() {
		path, err := d.Quarantine()
		require.NoError(t, err)
		var allocatedBytes int64
		require.NoError(t, filepath.Walk(path, func(_ string, info fs.FileInfo, err error) error {
			require.NoError(t, err)
			allocatedBytes += 512 * info.Sys().(*syscall.Stat_t).Blocks
			return nil
		}))
		assert.Less(t, allocatedBytes, int64(1<<20))
		require.NoError(t, os.Remove(d.getPath()))
		require.NoError(t, os.Rename(path, d.getPath()))
	})
	require.NoError(t, err)
	assert.Len(t, stored.Entries, 8)
}

func TestReleaseOfPreallocatedSpaceKeepsTheContentAndNeedsLittleMemory(t *testing.T) {
	const sizeBytes = 64*scanBlockBytes + 100
	for _, lastIndex := range []int{0, 99, 100, scanBlockBytes + 99, sizeBytes - 1} {
		path, expected := filepath.Join(t.TempDir(), "segment.wal"), make([]byte, sizeBytes)
		expected[0], expected[lastIndex] = 1, 1
		require.NoError(t, os.WriteFile(path, expected, 0o600))

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.NoError(t, releasePreallocatedSpace(filepath.Dir(path)))
		runtime.ReadMemStats(&after)

		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(sizeBytes/2))
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.True(t, bytes.Equal(expected, actual), "lastIndex %d", lastIndex)
	}
}
