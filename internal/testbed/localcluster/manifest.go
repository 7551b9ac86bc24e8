package localcluster

import "github.com/veltra-depots/ampgrant/internal/provision"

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
	Command     []string `json:"command"`
	Address     string   `json:"address"`
	OCPPAddress string   `json:"ocpp_address,omitempty"`
	MetricsURL  string   `json:"metrics_url"`
	LogFile     string   `json:"log_file"`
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
			OCPPAddress:   node.OCPPAddress,
			MetricsURL:    node.MetricsURL,
			LogFile:       node.LogFile,
		})
	}
	return manifest
}

// ReadManifest reads the file that a running cluster has written.
func ReadManifest(path string) (*Manifest, error) {
	manifest := &Manifest{}
	if err := readJSON(path, manifest); err != nil {
		return nil, err
	}
	return manifest, nil
}

// GetFiles returns the directory that "ampgrant init" takes as --output-dir.
func (c *Cluster) GetFiles() provision.Directory {
	return c.files
}
