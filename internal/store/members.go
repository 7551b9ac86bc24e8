package store

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// WatchMember sends empty statuses between the full ones. They need no lock, so a client
// can tell a cut link from a member that applies a large entry.
func (s *server) WatchMember(_ *wire.WatchMemberRequest, stream rpc.Store_WatchMemberServer) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	peer, err := node.GetPeer(ctx)
	if err != nil {
		return err
	}
	statuses := make(chan *wire.MemberStatus)
	s.goroutines.Go(func() { s.produceMemberStatuses(ctx, peer.Role, statuses) })
	heartbeats := time.Tick(wire.GetHeartbeatInterval(peer.Role == pki.RoleGateway))
	if peer.Role == pki.RoleSite {
		heartbeats = nil // They serve only a node's reports.
	}
	for err == nil {
		select {
		case memberStatus := <-statuses:
			err = stream.Send(memberStatus)
		case <-heartbeats:
			err = stream.Send(&wire.MemberStatus{})
		case <-ctx.Done():
			return nil
		}
	}
	return err
}

func (s *server) produceMemberStatuses(ctx context.Context, role pki.Role, statuses chan<- *wire.MemberStatus) {
	interval := watchHeartbeatInterval
	if role == pki.RoleSite {
		interval = wire.SiteHeartbeatInterval
	}
	for ctx.Err() == nil {
		term, termChanged := s.machine.getTerm()
		recordTermChanged := s.records.WatchLeadership()
		select {
		case statuses <- s.buildMemberStatus(term, role):
		case <-ctx.Done():
		}
		select {
		case <-termChanged:
		case <-recordTermChanged:
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
}

func (s *server) buildMemberStatus(term *leaderTerm, role pki.Role) *wire.MemberStatus {
	memberStatus := &wire.MemberStatus{Name: s.node.Name, Members: s.listMembers(), Generation: s.getGeneration(), Records: s.records.GetStatus()}
	if generation := memberStatus.Generation; generation != nil {
		s.machine.mutex.RLock()
		generation.Revision, memberStatus.RevokedKeyIds = s.machine.state.GetRevision(), s.machine.state.ListRevokedKeys()
		// An abandoned restore must not displace the cluster that went on instead.
		if s.machine.state.IsUnusedRecovery() {
			memberStatus.Generation, memberStatus.UnusedGeneration = nil, generation
		}
		s.machine.mutex.RUnlock()
	}
	if role == pki.RoleAPI {
		memberStatus.Nodes = s.listNodes()
	}
	if s.replica.GetStatus().AppliedIndex > 0 {
		memberStatus.ClusterVersion = readState(s.machine, (*state.State).GetClusterVersion)
	}
	if term != nil {
		memberStatus.LeaderTerm = term.number
	} else if memberStatus.UnusedGeneration == nil {
		// The clients' requests then travel while the term's first entry is committed.
		memberStatus.LeaderTerm = s.electedTerm.Load()
	}
	if err := s.replica.CheckReady(); err != nil {
		memberStatus.UnavailableReason = err.Error()
	}
	return memberStatus
}

func (s *server) listMembers() []*wire.Member {
	var members []*wire.Member
	cluster := s.replica.GetStatus()
	for _, member := range cluster.Members {
		members = append(members, &wire.Member{
			Name:         member.Name,
			Address:      member.Address,
			Voter:        (member.Healthy && member.State != "learner") || (member.State == "unreachable" && member.RaftID != 0),
			Leader:       member.Name == cluster.Leader,
			State:        member.State,
			LagEntries:   member.LagEntries,
			LagMicros:    member.Lag.Microseconds(),
			LimitsWrites: member.LimitsWrites,
			Version:      member.Version,
			LastTerm:     member.LastTerm,
			LastIndex:    member.LastIndex,
		})
	}
	return members
}

func (s *server) ListMembers(ctx context.Context, _ *wire.ListMembersRequest) (*wire.ListMembersResponse, error) {
	if _, err := s.requireCurrentLeader(ctx); err != nil {
		return nil, err
	}
	// A client that has lost the answer to a removal takes the member's absence for its success.
	members := append(s.listMembers(), s.listLeavingMembers()...)
	slices.SortFunc(members, func(a, b *wire.Member) int { return strings.Compare(a.Name, b.Name) })
	return &wire.ListMembersResponse{Members: members}, nil
}

func (s *server) AddMember(ctx context.Context, request *wire.AddMemberRequest) (*wire.AddMemberResponse, error) {
	ctx, err := s.authorizeCaller(ctx, request.Caller, (*state.State).AuthorizeMembershipChange)
	if err != nil {
		return nil, err
	}
	return &wire.AddMemberResponse{}, convertMembershipError(s.replica.AddMember(ctx, request.Name, request.Address))
}

func (s *server) RemoveMember(ctx context.Context, request *wire.RemoveMemberRequest) (*wire.RemoveMemberResponse, error) {
	ctx, err := s.authorizeCaller(ctx, request.Caller, (*state.State).AuthorizeMembershipChange)
	if err != nil {
		return nil, err
	}
	return &wire.RemoveMemberResponse{}, convertMembershipError(s.removeMember(ctx, request.Name))
}

func convertMembershipError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, replica.ErrInvalidChange):
		return status.Error(codes.FailedPrecondition, err.Error())
	default:
		return status.Error(codes.Unavailable, err.Error())
	}
}
