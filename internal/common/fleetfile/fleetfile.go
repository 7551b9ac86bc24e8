// Package fleetfile reads topology files, which package topology, having no I/O,
// only parses.
package fleetfile

import (
	"fmt"
	"os"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// Read returns the valid fleet in the YAML or JSON file at path. Every error names
// path, and that for a missing file matches fs.ErrNotExist.
func Read(path string) (*topology.Fleet, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read topology: %w", err)
	}
	fleet, err := topology.Parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return fleet, nil
}
