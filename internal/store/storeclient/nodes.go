package storeclient

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

// reportNode sends this node's heartbeats over one stream until that fails.
func (t *leaderTracker) reportNode(ctx context.Context, member *memberWatch) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	interval := wire.GetHeartbeatInterval(t.node.Credentials.Role == pki.RoleGateway)
	stream, err := member.store.ReportNode(ctx, grpc.WaitForReady(true))
	for err == nil {
		report := t.buildReport(member, interval)
		if problem := t.node.CheckReadiness(); problem != nil {
			report.UnavailableReason = problem.Error()
		}
		report.UnixMicros = time.Now().UnixMicro()
		if err = stream.Send(report); err == nil {
			err = wait.Sleep(ctx, interval)
		}
	}
	return err
}

func (t *leaderTracker) buildReport(member *memberWatch, interval time.Duration) *wire.NodeReport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return &wire.NodeReport{
		Version: wire.Version, Generation: t.generation, AbandonedClusterId: member.abandonedClusterID,
		IsMemberSilent: member.status == nil || time.Since(member.heartbeatTime) > 2*interval,
	}
}

// ClusterView merges the last statuses of the members that a client reaches.
type ClusterView struct {
	// Nodes are the controllers, gateways and api nodes, in name order. One is reachable
	// if any member has its heartbeats. Only an api node receives them.
	Nodes          []*wire.NodeStatus
	ClusterVersion uint32
	// ReachableMemberCount is 0 if nothing else is known.
	ReachableMemberCount int
	// HasLeader means that some member knows a leader, which this client need not reach.
	HasLeader bool
	// CutOffNodeNames lists, by member name, the reachable nodes whose heartbeats that member does not receive.
	CutOffNodeNames map[string][]string
}

// GetClusterView does not block, and works without a quorum.
func (c *Client) GetClusterView() ClusterView {
	statuses := c.tracker.getStatuses()
	view := ClusterView{ReachableMemberCount: len(statuses), CutOffNodeNames: map[string][]string{}}
	nodes := map[string]*wire.NodeStatus{}
	for _, status := range statuses {
		view.ClusterVersion = max(view.ClusterVersion, status.ClusterVersion)
		view.HasLeader = view.HasLeader || slices.ContainsFunc(status.Members, (*wire.Member).GetLeader)
	}
	for _, status := range statuses {
		// A member that is cut off may still expect a node that an admin has forgotten.
		isCurrent := status.UnavailableReason == "" || !view.HasLeader
		for _, node := range status.Nodes {
			if node.Reachable || isCurrent && nodes[node.Name] == nil {
				nodes[node.Name] = node
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(nodes)) {
		view.Nodes = append(view.Nodes, nodes[name])
	}
	for _, status := range statuses {
		for _, node := range status.Nodes {
			if !node.Reachable && nodes[node.Name].GetReachable() {
				view.CutOffNodeNames[status.Name] = append(view.CutOffNodeNames[status.Name], node.Name)
			}
		}
	}
	return view
}

// ForgetNode removes a stopped controller, gateway or api node from the expected
// ones. It has the errors of AddMember.
func (c *Client) ForgetNode(ctx context.Context, caller *wire.Caller, name string) error {
	isDone := func([]*wire.Member) bool {
		return !slices.ContainsFunc(c.GetClusterView().Nodes, func(node *wire.NodeStatus) bool { return node.Name == name })
	}
	return c.changeMembership(ctx, isDone, func(ctx context.Context, store rpc.StoreClient) error {
		_, err := store.ForgetNode(ctx, &wire.ForgetNodeRequest{Name: name, Caller: caller})
		return err
	})
}

// FinalizeUpgrade returns the cluster version after it has risen to that of the nodes. It has the errors of AddMember.
func (c *Client) FinalizeUpgrade(ctx context.Context, caller *wire.Caller) (clusterVersion uint32, err error) {
	isDone := func([]*wire.Member) bool { return false } // A repeat is harmless.
	err = c.changeMembership(ctx, isDone, func(ctx context.Context, store rpc.StoreClient) error {
		response, err := store.FinalizeUpgrade(ctx, &wire.FinalizeUpgradeRequest{Caller: caller})
		clusterVersion = response.GetClusterVersion()
		return err
	})
	return clusterVersion, err
}

// FetchLocalDirectory returns the directory of the reachable member with the best log.
// It needs no quorum, so the result may lack committed changes. It has no tokens.
func (c *Client) FetchLocalDirectory(ctx context.Context) (*wire.Directory, error) {
	store := c.tracker.findBestLog()
	if store == nil {
		return nil, ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	return store.GetLocalDirectory(ctx, &wire.LocalDirectoryRequest{})
}

// findBestLog returns nil if no reachable member has a log.
func (t *leaderTracker) findBestLog() (store rpc.StoreClient) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	bestEnd := []uint64{0, 0}
	for _, member := range t.members {
		for _, listed := range member.status.GetMembers() {
			end := []uint64{listed.LastTerm, listed.LastIndex}
			if listed.Name == member.status.Name && slices.Compare(end, bestEnd) > 0 {
				store, bestEnd = member.store, end
			}
		}
	}
	return store
}
