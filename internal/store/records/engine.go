package records

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// engineConfig is what every Pebble database of a member shares.
type engineConfig struct {
	fileSystem vfs.FS
	logger     *slog.Logger
	// reportFailure takes the errors of Pebble's background work. It must not block.
	reportFailure func(error)
	// stopped is closed after a failure. It ends the wait for a flush, which Pebble would retry for ever.
	stopped <-chan struct{}
}
