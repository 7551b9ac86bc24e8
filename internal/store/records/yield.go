package records

import (
	"context"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

// After an outage both replicas of a member catch up over one link, and safety cuts may wait for the
// control state's. So the record group reads slowly meanwhile, and TCP holds its sender back. See journal/failover-backlog.md.
const (
	// minYieldLag is well above the bound that the control leader keeps under load.
	minYieldLag            = time.Second
	yieldingBytesPerSecond = 32 << 10
	// maxYieldDuration keeps the transfers within their stall timeouts.
	maxYieldDuration = copyStallTimeout / 4
	// minYieldBytes exempts heartbeats, votes and the entries of a quiet group.
	minYieldBytes     = 4 << 10
	yieldPollInterval = 50 * time.Millisecond
)

// yieldToControlLog follows the arrival of sizeBytes.
func (g *group) yieldToControlLog(ctx context.Context, sizeBytes int) {
	waitWhileLagging(ctx, sizeBytes, func() time.Duration { return g.config.Control.GetStatus().LogLag })
}

func waitWhileLagging(ctx context.Context, sizeBytes int, getLag func() time.Duration) {
	deadline := time.Now().Add(min(time.Duration(sizeBytes)*time.Second/yieldingBytesPerSecond, maxYieldDuration))
	for sizeBytes >= minYieldBytes && time.Now().Before(deadline) && getLag() > minYieldLag && wait.Sleep(ctx, yieldPollInterval) == nil {
		continue
	}
}
