package bench

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/veltra-depots/ampgrant/internal/testbed/bench/abuse"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench/load"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

const summaryVersion = 1

// generatorSummary is what a generator knows beyond its recorded requests. Each
// generator leaves one in the history directory.
type generatorSummary struct {
	Version    int                             `json:"version"`
	Header     workload.Header                 `json:"header"`
	Load       load.Statistics                 `json:"load"`
	Resources  map[localcluster.Role]Resources `json:"resources"`
	LinkBytes  int64                           `json:"link_bytes"`
	RecoveryMs float64                         `json:"recovery_ms,omitempty"`
	Abuse      []abuse.Statistics              `json:"abuse,omitempty"`
}

func (s *generatorSummary) writeFile(directory string) error {
	data, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, "generator-"+rand.Text()[:8]+".json"), data, 0o644)
}

// readSummaries returns the sum of the summaries in directory and below it.
func readSummaries(directory string) (*generatorSummary, error) {
	var total *generatorSummary
	err := filepath.WalkDir(directory, func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if isSummary, err := path.Match("generator-*.json", entry.Name()); !isSummary {
			return err
		}
		summary, err := readSummary(filePath)
		if err != nil {
			return err
		}
		if total == nil {
			total = &generatorSummary{Header: summary.Header, Resources: make(map[localcluster.Role]Resources)}
		}
		if summary.Header != total.Header {
			return fmt.Errorf("%s is of workload %+v, and another summary is of %+v", filePath, summary.Header, total.Header)
		}
		total.add(summary)
		return nil
	})
	if err == nil && total == nil {
		err = fmt.Errorf("directory %q has no generator-*.json, so no benchmark finished there", directory)
	}
	return total, err
}

func readSummary(filePath string) (*generatorSummary, error) {
	data, err := os.ReadFile(filePath)
	if err != nil {
		return nil, err
	}
	var summary generatorSummary
	if err := json.Unmarshal(data, &summary); err != nil {
		return nil, fmt.Errorf("%s: %w", filePath, err)
	}
	if summary.Version != summaryVersion {
		return nil, fmt.Errorf("%s has version %d, expected %d", filePath, summary.Version, summaryVersion)
	}
	return &summary, nil
}

func (s *generatorSummary) add(other *generatorSummary) {
	s.Load.Add(other.Load)
	s.Abuse = append(s.Abuse, other.Abuse...)
	s.LinkBytes += other.LinkBytes
	s.RecoveryMs = max(s.RecoveryMs, other.RecoveryMs)
	for role, resources := range other.Resources {
		s.Resources[role] = s.Resources[role].add(resources)
	}
}
