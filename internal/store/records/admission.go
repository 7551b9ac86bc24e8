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
	// maxFailoverWait leaves the facts 1 to 6 MB/s, since their batches grow with their queues. The controllers' reports alone
	// may be too much for a follower, and waiting facts enlarge the control state.
	maxFailoverWait          = time.Second
	failoverRoomPollInterval = 10 * time.Millisecond
)

// waitForFailoverRoom delays the stores' batches while a follower that a failover needs is behind. If that lasts,
// the control state's queues make routine writes wait. Other commands come from queues that overflow. See journal/failover-backlog.md.
func waitForFailoverRoom(ctx context.Context, measureRoom func() int, caller pki.Peer, commands []*wire.RecordCommand) error {
	if caller.Role != pki.RoleStore || !slices.ContainsFunc(commands, func(command *wire.RecordCommand) bool { return command.GetBatch() != nil }) {
		return nil
	}
	for deadline := time.Now().Add(maxFailoverWait); measureRoom() <= 0 && time.Now().Before(deadline); {
		if err := wait.Sleep(ctx, failoverRoomPollInterval); err != nil {
			return err
		}
	}
	return nil
}
