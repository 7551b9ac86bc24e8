package records

import (
	"context"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/store/core/outbox"
)

// A deleted billing message, with its driver's id tag, stays in the log until the next checkpoint, and in a table
// until that is compacted. Both are due by volume, so on a quiet cluster a purge forces them.
const (
	// firstPurgeDelay keeps frequent restarts from postponing every purge, and spares a member that is catching up.
	firstPurgeDelay = time.Hour
	purgeInterval   = 24 * time.Hour
)

func (g *group) purgePeriodically() {
	for delay := firstPurgeDelay; wait.Sleep(g.ctx, delay) == nil; {
		delay = purgeInterval
		if err := g.purgeDeletedMessages(g.ctx); err != nil && g.ctx.Err() == nil {
			g.logger.Warn("cannot purge the deleted billing messages from the disk", "error", err)
			delay = firstPurgeDelay
		}
	}
}

// purgeDeletedMessages returns before the files are deleted.
func (g *group) purgeDeletedMessages(ctx context.Context) error {
	g.replica.RequestSnapshot()
	return g.machine.useDatabase(func(current *database) error {
		for _, keys := range outbox.ListPayloadRanges() {
			// A compaction deletes its input only when its output is complete.
			sizeBytes, err := current.EstimateDiskUsage(keys.Start, keys.End)
			if err == nil {
				err = g.disk.checkFreeBytes(refuseBelowBytes+sizeBytes, "compact the billing outbox")
			}
			if err == nil {
				err = current.Compact(ctx, keys.Start, keys.End, false)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
