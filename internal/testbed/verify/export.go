package verify

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
)

// Export writes a compressed copy of the history in directory to the new
// directory outputDirectory, without the charger events of other shards. Check
// verifies the copy when it is given the same shard.
func Export(directory, outputDirectory string, shard Shard) error {
	topologyPath := filepath.Join(directory, history.TopologyFileName)
	f, err := readFleet(topologyPath)
	if err = errors.Join(err, shard.validate()); err != nil {
		return err
	}
	paths, err := history.ListFiles(directory)
	if err != nil {
		return err
	}
	topology, err := os.ReadFile(topologyPath)
	if err != nil {
		return err
	}
	if err := os.Mkdir(outputDirectory, 0o755); err != nil {
		return fmt.Errorf("create output directory: %w", err)
	}
	isSelected := func(event *historypb.Event) bool {
		c := f.chargersByID[event.ChargerId]
		return c == nil || shard.containsDepot(c.depot.index)
	}
	failures := make([]error, len(paths))
	runParallel(len(paths), func(index int) { failures[index] = history.ExportFile(paths[index], outputDirectory, isSelected) })
	return errors.Join(errors.Join(failures...), os.WriteFile(filepath.Join(outputDirectory, history.TopologyFileName), topology, 0o644))
}
