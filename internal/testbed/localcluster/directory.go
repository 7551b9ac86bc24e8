package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// Entries of Config.Directory.
const (
	nodesDirectoryName = "nodes"
	logsDirectoryName  = "logs"
	lockFileName       = "lock"
	layoutFileName     = "layout.json"
	// provisioningFileName exists from the creation of nodesDirectoryName until the layout is saved.
	provisioningFileName = "provisioning.incomplete"
	// TopologyFileName is the fleet that the latest run applied.
	TopologyFileName = "topology.json"
	// ManifestFileName exists while the cluster is ready.
	ManifestFileName = "cluster.json"
)

const layoutVersion = 1

// layout is what a later run in the same directory must know.
type layout struct {
	Version  int `json:"version"`
	BasePort int `json:"base_port"`
	// StorePorts never change, because they are part of the Raft membership.
	StorePorts     []int `json:"store_ports"`
	SimulatorCount int   `json:"simulator_count"`
}

// lockDirectory creates directory and excludes other clusters from it until the
// returned file is closed.
func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("directory %q is in use by another cluster: %w", directory, err)
	}
	return file, nil
}

// readLayout returns the zero layout if directory holds no cluster.
func readLayout(directory string) (layout, error) {
	path := filepath.Join(directory, layoutFileName)
	var saved layout
	err := readJSON(path, &saved)
	if errors.Is(err, fs.ErrNotExist) {
		return layout{}, nil
	}
	if err != nil {
		return layout{}, err
	}
	if saved.Version != layoutVersion {
		return layout{}, fmt.Errorf("%s has version %d, expected %d", path, saved.Version, layoutVersion)
	}
	return saved, nil
}

func readJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(path, append(content, '\n'))
}

// replaceFile gives a new file mode 0600. A reader never sees part of content.
func replaceFile(path string, content []byte) error {
	return renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}

func removeIfExists(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
