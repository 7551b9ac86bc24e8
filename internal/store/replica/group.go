package replica

import (
	"context"
	"io"

	"google.golang.org/grpc"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/store/replica/raftrpc"
)

// Group has what differs between the Raft groups of one process.
type Group struct {
	// ID, if set, is the only cluster ID that a member with an empty disk joins.
	ID string
	// Name appears in the log.
	Name         string
	MetricPrefix string
	Dial         func(address string, server pki.Role) (*node.Client, error)
	// NewClient calls the service that passes its calls to GetService at the peer.
	NewClient func(grpc.ClientConnInterface) raftrpc.RaftClient
	// IsDiskFull decides when a leader hands over to a member with room. If it is nil, the replica keeps
	// the disk space of its next snapshot allocated, and the disk is full without room beside that.
	IsDiskFull func() bool
	// HasSafetyWrites widens the window for the entries that a commit may wait for.
	HasSafetyWrites bool
	// PaceReceiver, if set, follows each envelope of sizeBytes from a peer. The peer's stream is not read until it returns.
	PaceReceiver func(ctx context.Context, sizeBytes int)
	// PrepareSnapshot, if set, gets the state in each snapshot from a peer before that is stored, on any goroutine. An
	// error refuses the snapshot. A state machine that keeps its state on disk fetches it here, and must return within 30 s.
	PrepareSnapshot func(ctx context.Context, sender string, state io.Reader) error
}

func newControlGroup(localNode *node.Node) *Group {
	return &Group{Name: "store", MetricPrefix: "ampgrant_store_", Dial: localNode.Dial, NewClient: raftrpc.NewRaftClient, HasSafetyWrites: true}
}

// GetService returns the peer service, for a group that cannot use Register because its replica is replaced at run time.
func (r *Replica) GetService() raftrpc.RaftServer {
	return &service{replica: r}
}
