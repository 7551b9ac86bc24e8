package storeclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

// leadership is one member's term as the leader, as far as the client knows.
type leadership struct {
	member *memberWatch
	term   uint64
	// ctx ends when the member stops being the best known leader.
	ctx    context.Context
	cancel context.CancelFunc
}

// bindContext returns a context that ends with ctx or with the leadership.
func (l *leadership) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	bound, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(l.ctx, cancel)
	return bound, func() {
		stop()
		cancel()
	}
}

func (l *leadership) call(ctx context.Context, call func(context.Context, rpc.StoreClient) error) error {
	ctx, cancel := l.bindContext(ctx)
	defer cancel()
	return call(ctx, l.member.store)
}

// waitBeforeRetry paces retries at one leader, and does not delay the first
// attempt at the next one.
func (l *leadership) waitBeforeRetry(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-l.ctx.Done():
	case <-time.After(retryInterval):
	}
}

type memberWatch struct {
	address string
	store   rpc.StoreClient
	cancel  context.CancelFunc
	// isSeed marks an address from the configuration, which is never dropped.
	isSeed bool
	// status is nil while the member is unreachable. Guarded by leaderTracker.mutex.
	status *wire.MemberStatus
	// heartbeatTime has the same guard.
	heartbeatTime time.Time
	// The remaining fields have that guard too. unreachableSince is valid while status is nil.
	unreachableSince time.Time
	// abandonedClusterID is that of the member's unused recovery, if an earlier cluster has led since its start.
	abandonedClusterID string
	// blockedClusterID is that of the last unused recovery for which the member has caused a warning.
	blockedClusterID string
}

// leaderTracker watches all members. The leader is the reachable member that
// claims the highest term in the latest generation.
type leaderTracker struct {
	ctx        context.Context
	node       *node.Node
	goroutines *sync.WaitGroup
	versionLog rate.Sometimes
	site       atomic.Pointer[Site]

	mutex   sync.Mutex
	members map[string]*memberWatch // by address
	leader  *leadership
	// generation is the latest one seen. Members of earlier ones count as unreachable.
	generation *wire.Generation
	// revocationRevision is that of the revoked keys in force.
	revocationRevision uint64
	// changed is closed and replaced when leader changes.
	changed chan struct{}
}

func newLeaderTracker(ctx context.Context, localNode *node.Node, goroutines *sync.WaitGroup) *leaderTracker {
	return &leaderTracker{
		ctx:        ctx,
		node:       localNode,
		goroutines: goroutines,
		versionLog: rate.Sometimes{Interval: time.Minute},
		members:    map[string]*memberWatch{},
		changed:    make(chan struct{}),
	}
}

func (t *leaderTracker) addSeed(address string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.addMemberLocked(address); err != nil {
		return err
	}
	t.members[address].isSeed = true
	return nil
}

func (t *leaderTracker) addMemberLocked(address string) error {
	if t.members[address] != nil {
		return nil
	}
	connection, err := t.node.DialPair(address, pki.RoleStore)
	if err != nil {
		return err
	}
	connection.KeepSpareConnections(countLeaderStreams(t.node.Credentials.Role))
	ctx, cancel := context.WithCancel(t.ctx)
	member := &memberWatch{address: address, store: rpc.NewStoreClient(connection), cancel: cancel, unreachableSince: time.Now()}
	t.members[address] = member
	_, retryInterval := getTimeouts(t.node)
	report := t.reportNode
	if t.node.Credentials.Role == pki.RoleSite {
		report = t.serveSite
	}
	t.goroutines.Go(func() {
		defer connection.Close()
		for ctx.Err() == nil {
			// Heartbeats are urgent too, since a silent member loses its streams.
			err := t.watchMember(ctx, member, rpc.NewStoreClient(connection.Urgent))
			t.node.Logger.Debug("watch of store member ended", "address", address, "error", err)
			t.setStatus(member, nil)
			_ = wait.Sleep(ctx, retryInterval)
		}
	})
	t.goroutines.Go(func() {
		for ctx.Err() == nil {
			err := report(ctx, member)
			t.node.Logger.Debug("reports to store member ended", "address", address, "error", err)
			_ = wait.Sleep(ctx, retryInterval)
		}
	})
	return nil
}

// watchMember runs one stream until it fails or stays silent for silenceTimeout.
func (t *leaderTracker) watchMember(ctx context.Context, member *memberWatch, store rpc.StoreClient) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silenceTimeout, _ := getTimeouts(t.node)
	silence := time.AfterFunc(silenceTimeout+t.node.GetOpeningAllowance(), cancel)
	defer silence.Stop()
	stream, err := store.WatchMember(ctx, &wire.WatchMemberRequest{}, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	for {
		status, err := stream.Recv()
		if err != nil {
			return err
		}
		t.mutex.Lock()
		member.heartbeatTime = time.Now()
		t.mutex.Unlock()
		if isHeartbeat := status.Name == ""; !isHeartbeat {
			silence.Reset(silenceTimeout)
			t.setStatus(member, status)
		}
	}
}

func (t *leaderTracker) setStatus(member *memberWatch, status *wire.MemberStatus) {
	if version := status.GetClusterVersion(); version > wire.Version {
		t.versionLog.Do(func() {
			t.node.Logger.Error(fmt.Sprintf("the cluster has been finalized at version %d; this build supports up to %d, so upgrade this node", version, wire.Version))
		})
		status = nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if member.status != nil && status == nil {
		member.unreachableSince = time.Now()
	}
	member.status = status
	t.updateGenerationLocked(status)
	for _, listed := range member.status.GetMembers() {
		if err := t.addMemberLocked(listed.Address); err != nil {
			t.node.Logger.Warn("cannot dial store member", "address", listed.Address, "error", err)
		}
	}
	t.selectLeaderLocked()
	// The leader may be unreachable because its key was reinstated while this node was cut off.
	if revision := member.status.GetGeneration().GetRevision(); t.leader == nil && t.revocationRevision != 0 && revision > t.revocationRevision {
		t.setRevokedKeysLocked(revision, status.RevokedKeyIds)
	}
	if t.leader != nil && t.leader.member == member {
		t.dropRemovedMembersLocked(status.Members)
	}
}

func (t *leaderTracker) setRevokedKeysLocked(revision uint64, keyIDs [][]byte) {
	t.revocationRevision = revision
	t.node.Credentials.SetRevokedKeys(keyIDs)
}

func (t *leaderTracker) dropRemovedMembersLocked(current []*wire.Member) {
	for address, member := range t.members {
		isListed := slices.ContainsFunc(current, func(listed *wire.Member) bool { return listed.Address == address })
		if !isListed && !member.isSeed && member != t.leader.member {
			member.cancel()
			delete(t.members, address)
		}
	}
}

func (t *leaderTracker) selectLeaderLocked() {
	var best *memberWatch
	var bestTerm uint64
	for _, member := range t.members {
		if term := member.status.GetLeaderTerm(); term > bestTerm && t.canFollowLocked(member) {
			best, bestTerm = member, term
		}
	}
	if t.leader != nil {
		if t.leader.term == bestTerm && t.leader.member.status.GetLeaderTerm() == bestTerm && t.canFollowLocked(t.leader.member) {
			return
		}
		t.leader.cancel()
		t.leader = nil
	}
	if best != nil {
		ctx, cancel := context.WithCancel(t.ctx)
		t.leader = &leadership{member: best, term: bestTerm, ctx: ctx, cancel: cancel}
		close(t.changed)
		t.changed = make(chan struct{})
	}
}

// getLeader returns nil if no leader is known, and a channel that is closed
// when the next one is.
func (t *leaderTracker) getLeader() (*leadership, <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.leader, t.changed
}

// waitForLeader fails only if ctx ends or the client is closed.
func (t *leaderTracker) waitForLeader(ctx context.Context) (*leadership, error) {
	for ctx.Err() == nil && t.ctx.Err() == nil {
		leader, changed := t.getLeader()
		if leader != nil {
			return leader, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		case <-t.ctx.Done():
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return nil, ErrUnavailable
}

// getStatuses returns the status of each reachable member, by address.
func (t *leaderTracker) getStatuses() map[string]*wire.MemberStatus {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	statuses := map[string]*wire.MemberStatus{}
	for address, member := range t.members {
		if member.status != nil {
			statuses[address] = member.status
		}
	}
	return statuses
}
