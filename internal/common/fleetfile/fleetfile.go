// Package fleetfile reads topology files, which package topology, having no I/O,
// only parses.
package fleetfile

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/core/topologycsv"
)

// Read returns the valid fleet in the YAML, JSON or CSV file at path. Every error names
// path, and that for a missing file matches fs.ErrNotExist.
func Read(path string) (*topology.Fleet, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read topology: %w", err)
	}
	fleet, err := SelectParser(path)(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return fleet, nil
}

// IsCSV decides by the extension of path.
func IsCSV(path string) bool {
	return hasExtension(path, ".csv", ".tsv")
}

func hasExtension(path string, extensions ...string) bool {
	return slices.Contains(extensions, strings.ToLower(filepath.Ext(path)))
}

// SelectParser returns the parser for the extension of path.
func SelectParser(path string) func([]byte) (*topology.Fleet, error) {
	switch {
	case IsCSV(path):
		return topologycsv.Parse
	case hasExtension(path, ".xlsx", ".xls", ".ods"):
		return func([]byte) (*topology.Fleet, error) {
			return nil, invalid.Errorf("", "", "a workbook cannot be read; save the sheet as CSV UTF-8")
		}
	default:
		return topology.Parse
	}
}
