package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBackupFollowsALinkAndReplacesNoPipe(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"))
	targetPath, linkPath, pipePath := filepath.Join(t.TempDir(), "target"), filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, os.Symlink(targetPath, linkPath))
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	for _, path := range []string{linkPath, pipePath} {
		_, stderr := c.runCLIExpecting(1, "cluster backup", path)
		assert.Contains(t, stderr, "neither a regular file nor a symbolic link to one")
	}

	require.NoError(t, os.WriteFile(targetPath, nil, 0o600))
	c.runCLI("cluster backup", linkPath)

	content, err := os.ReadFile(targetPath)
	require.NoError(t, err)
	assert.Contains(t, string(content), "ampgrant-backup")
}
