package disk

import (
	"io/fs"
	"os"
	"path/filepath"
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
