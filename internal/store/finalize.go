package store

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// FinalizeUpgrade raises the cluster version to that of the nodes. A repetition changes nothing.
func (s *server) FinalizeUpgrade(ctx context.Context, request *wire.FinalizeUpgradeRequest) (*wire.FinalizeUpgradeResponse, error) {
	ctx, err := s.authorizeCaller(ctx, request.Caller, (*state.State).AuthorizeMembershipChange)
	if err != nil {
		return nil, err
	}
	term, err := s.requireLeader(ctx, pki.RoleAPI)
	if err != nil {
		return nil, err
	}
	checkVersions := func() error {
		return checkSameVersion(s.replica.GetStatus().Members, append(s.listNodes(), s.listSiteNodes()...))
	}
	if err := waitForReports(ctx, checkVersions); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	term.proposer.raiseClusterVersion(wire.Version)
	if err := term.commitEntry(ctx, &wire.Entry{}); err != nil {
		return nil, err
	}
	return &wire.FinalizeUpgradeResponse{ClusterVersion: wire.Version}, nil
}

// waitForReports repeats a failed check until every running node has reported to this member again.
// The cluster's status shows a restarted node as ready as soon as any member has that report.
func waitForReports(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, nodeReportTimeout)
	defer cancel()
	for {
		if err := check(); err == nil || wait.Sleep(ctx, watchHeartbeatInterval) != nil {
			return err
		}
	}
}

// checkSameVersion names the nodes that are behind another. A node that is down may come back with any binary, so it counts as behind.
func checkSameVersion(members []replica.MemberStatus, nodes []*wire.NodeStatus) error {
	versions := map[string]uint32{}
	for _, member := range members {
		versions[member.Name] = member.Version
	}
	for _, node := range nodes {
		if versions[node.Name] = node.Version; !node.Reachable || node.UnavailableReason != "" {
			versions[node.Name] = 0
		}
	}
	highest := slices.Max(append(slices.Collect(maps.Values(versions)), wire.Version))
	var problems []string
	for _, name := range slices.Sorted(maps.Keys(versions)) {
		if version := versions[name]; version == 0 {
			problems = append(problems, name+" is down or not ready")
		} else if version < highest {
			problems = append(problems, fmt.Sprintf("%s has version %d", name, version))
		}
	}
	if len(problems) == 0 {
		return nil
	}
	return fmt.Errorf("every node must run version %d, but %s; upgrade and start each, or remove or forget it", highest, strings.Join(problems, ", "))
}
