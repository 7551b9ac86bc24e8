package localcluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/provision"
)

func newUnprovisionedCluster(directory string) *Cluster {
	return &Cluster{
		config: Config{Directory: directory}, files: provision.Directory(filepath.Join(directory, nodesDirectoryName)),
		ports: new(portAllocator), nodes: []*Node{{Role: RoleStore, Name: "store-1", Address: "127.0.0.1:7410"}},
	}
}

func TestFirstRunThatEndedBeforeItsLayoutIsRepeated(t *testing.T) {
	directory := t.TempDir()
	layoutPath := filepath.Join(directory, layoutFileName)
	require.NoError(t, os.Mkdir(layoutPath, 0o700))
	require.ErrorContains(t, newUnprovisionedCluster(directory).provisionCluster(), layoutFileName)

	require.NoError(t, os.Remove(layoutPath))
	require.NoError(t, newUnprovisionedCluster(directory).provisionCluster())

	require.NoError(t, os.Remove(layoutPath))
	require.ErrorContains(t, newUnprovisionedCluster(directory).provisionCluster(), "refusing to overwrite", "the nodes may have run")
}
