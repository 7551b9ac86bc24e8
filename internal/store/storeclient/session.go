package storeclient

import (
	"context"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// SessionStream is a controller's stream to the leader. One goroutine may call
// Send while another calls Recv.
type SessionStream interface {
	Send(*wire.SessionRequest) error
	Recv() (*wire.SessionUpdate, error)
}

// OpenSession waits for a leader and opens a stream to it. The stream fails as
// soon as another leader is known, even if this one is paused. The caller
// releases it by cancelling ctx or by calling Recv until it fails.
func (c *Client) OpenSession(ctx context.Context) (SessionStream, error) {
	for {
		leader, err := c.tracker.waitForLeader(ctx)
		if err != nil {
			return nil, err
		}
		streamCtx, cancel := leader.bindContext(ctx)
		stream, err := leader.member.store.Session(streamCtx)
		if err == nil {
			context.AfterFunc(stream.Context(), cancel)
			return stream, nil
		}
		cancel()
		leader.waitBeforeRetry(ctx)
	}
}

// countLeaderStreams returns how many streams a node opens to a new leader before changes reach the chargers again.
func countLeaderStreams(role pki.Role) int {
	switch role {
	case pki.RoleController:
		return 1
	case pki.RoleAPI:
		return writeLaneCount
	default:
		return 0
	}
}
