package operator

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The temporary file is created in filepath.Dir of that path, and a rename cannot cross file systems.
func TestPathOfANewBackupHasNoLinkInItsDirectory(t *testing.T) {
	targetDirectory, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	linkPath := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Mkdir(filepath.Join(targetDirectory, "daily"), 0o700))
	require.NoError(t, os.Symlink(filepath.Join(targetDirectory, "daily"), linkPath))

	for path, expected := range map[string]string{
		linkPath + "/../new.backup": filepath.Join(targetDirectory, "new.backup"),
		"new.backup":                "new.backup",
	} {
		actual, err := resolveBackupPath(path)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
	_, err = resolveBackupPath(linkPath + "/absent/")
	assert.ErrorIs(t, err, os.ErrNotExist)
}
