package store

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

const (
	// maxReportTransit is how long after its sender's end a report may arrive.
	maxReportTransit = 200 * time.Millisecond
	// finalizeTimeout covers the heartbeat of a site, which is the slowest.
	finalizeTimeout      = wire.SiteHeartbeatInterval + 1500*time.Millisecond
	finalizePollInterval = 100 * time.Millisecond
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
	// A node that has just stopped counts as reachable until its timeout, so only later reports count.
	since, sinceBootMicros := time.Now().Add(maxReportTransit), s.readHostClocks().BootMicros+maxReportTransit.Microseconds()
	checkVersions := func() error {
		members, nodes := s.replica.GetStatus().Members, s.listNodes()
		for index := range members {
			if members[index].HeardBootMicros < sinceBootMicros {
				members[index].Version = 0
			}
		}
		for _, node := range nodes {
			presence, _ := s.presence.findNode(node.Name)
			node.Reachable = node.Reachable && presence.reportedAt.After(since)
		}
		return checkSameVersion(members, append(nodes, s.sites.listNodes(readState(s.machine, (*state.State).ListSiteDepots), since)...))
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

// listNodes returns the connected sites, and the missing one of each of depots. Only one that has reported after since is reachable.
func (t *siteTable) listNodes(depots []state.DelegatedDepot, since time.Time) (nodes []*wire.NodeStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	namesByDepot := map[string][]string{}
	for name, link := range t.links {
		if link.ctx.Err() == nil && since.Sub(link.reportedAt) < wire.SiteSilenceTimeout {
			namesByDepot[link.peer.DepotID] = append(namesByDepot[link.peer.DepotID], name)
			nodes = append(nodes, &wire.NodeStatus{Name: name, Version: link.report.Version, Reachable: link.reportedAt.After(since)})
		}
	}
	for _, depot := range depots {
		if names, owner := namesByDepot[depot.ID], depot.Owner.Name; len(names) == 0 || owner != "" && !slices.Contains(names, owner) {
			nodes = append(nodes, &wire.NodeStatus{Name: cmp.Or(owner, "the site node of depot "+depot.ID)})
		}
	}
	return nodes
}

// waitForReports repeats a failed check until every running node has reported to this member again.
// The cluster's status shows a restarted node as ready as soon as any member has that report.
func waitForReports(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, finalizeTimeout)
	defer cancel()
	for {
		if err := check(); err == nil || wait.Sleep(ctx, finalizePollInterval) != nil {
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
	return fmt.Errorf("every node must run version %d, but %s; upgrade and start each, or remove or forget it, or take site_node out of its depot", highest, strings.Join(problems, ", "))
}
