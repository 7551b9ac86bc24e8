package records

import (
	"context"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// maxFailoverWait leaves the facts 1 to 6 MB/s, since their batches grow with their queues, and each controller 64 kB/s.
	// Waiting facts enlarge the control state, and a controller's queues are bounded.
	maxFailoverWait          = time.Second
	failoverRoomPollInterval = 10 * time.Millisecond
)

// roomMeter is the part of a replica.Replica that follows the lags of the followers that a failover needs.
type roomMeter interface {
	MeasureFailoverRoom() int
	MeasureApplyRoom() int
}

// waitForFailoverRoom delays the stores' batches while the log of such a follower is behind, and the controllers' reports, which are most
// of the work, while its database is. The control state's queues then make routine writes wait, and a controller merges
// its readings. A charger or a client waits for each other command. See journal/failover-backlog.md.
func waitForFailoverRoom(ctx context.Context, meter roomMeter, caller pki.Peer, commands []*wire.RecordCommand) error {
	var measureRoom func() int
	switch {
	case caller.Role == pki.RoleStore && slices.ContainsFunc(commands, func(command *wire.RecordCommand) bool { return command.GetBatch() != nil }):
		measureRoom = meter.MeasureFailoverRoom
	case caller.Role == pki.RoleController && len(commands) > 0:
		measureRoom = meter.MeasureApplyRoom
	default:
		return nil
	}
	for deadline := time.Now().Add(maxFailoverWait); measureRoom() <= 0 && time.Now().Before(deadline); {
		if err := wait.Sleep(ctx, failoverRoomPollInterval); err != nil {
			return err
		}
	}
	return nil
}
