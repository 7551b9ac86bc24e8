package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Entries of Config.Directory.
const (
	nodesDirectoryName = "nodes"
	logsDirectoryName  = "logs"
	lockFileName       = "lock"
	layoutFileName     = "layout.json"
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

// Manifest is the content of ManifestFileName.
type Manifest struct {
	APIURL        string            `json:"api_url"`
	SimulatorURLs []string          `json:"sim_urls"`
	Tokens        map[string]string `json:"tokens"`
	Nodes         []ManifestNode    `json:"nodes"`
}

// ManifestNode describes one process of the cluster.
type ManifestNode struct {
	Name          string `json:"name"`
	Role          Role   `json:"role"`
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_dir"`
	// Command restarts the node.
	Command    []string `json:"command"`
	Address    string   `json:"address"`
	MetricsURL string   `json:"metrics_url"`
	LogFile    string   `json:"log_file"`
}

// GetManifest describes the cluster as it is now.
func (c *Cluster) GetManifest() Manifest {
	manifest := Manifest{APIURL: c.APIURL, SimulatorURLs: c.SimulatorURLs, Tokens: c.Tokens}
	for _, node := range c.GetNodes() {
		manifest.Nodes = append(manifest.Nodes, ManifestNode{
			Name:          node.Name,
			Role:          node.Role,
			PID:           node.GetPID(),
			DataDirectory: node.DataDirectory,
			Command:       node.Command,
			Address:       node.Address,
			MetricsURL:    node.MetricsURL,
			LogFile:       node.LogFile,
		})
	}
	return manifest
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
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return layout{}, nil
	}
	if err != nil {
		return layout{}, err
	}
	var saved layout
	if err := json.Unmarshal(content, &saved); err != nil {
		return layout{}, fmt.Errorf("parse %s: %w", path, err)
	}
	if saved.Version != layoutVersion {
		return layout{}, fmt.Errorf("%s has version %d, expected %d", path, saved.Version, layoutVersion)
	}
	return saved, nil
}

func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(path, append(content, '\n'))
}

// replaceFile writes path with mode 0600. A reader never sees part of content.
func replaceFile(path string, content []byte) error {
	temporaryPath := path + ".tmp"
	if err := os.WriteFile(temporaryPath, content, 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

func removeIfExists(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
