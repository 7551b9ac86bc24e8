package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRuntimeDirectoryMustBeOnTmpfs(t *testing.T) {
	parent, err := os.MkdirTemp("/dev/shm", "ampgrant-test-")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(parent)) })
	assert.NoError(t, prepareRuntimeDirectory(filepath.Join(parent, "store-1")))
	// Unlike a temporary directory, /proc is never on tmpfs.
	assert.ErrorContains(t, prepareRuntimeDirectory("/proc"), `--runtime-dir "/proc" must be on tmpfs`)
}
