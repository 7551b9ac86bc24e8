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
	// maxFailoverWait is well below the time after which the control leader takes the record store for down, and drops facts.
	maxFailoverWait          = 5 * time.Second
	failoverRoomPollInterval = 10 * time.Millisecond
)

// waitForFailoverRoom delays the stores' batches while a follower that a failover needs is behind. They are most of the log,
// and the control state's queues then make routine writes wait. Other commands come from queues that overflow. See journal/failover-backlog.md.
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
