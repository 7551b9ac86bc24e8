package store

import (
	"context"
	"errors"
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

// controllerWatchInterval is that of a controller's reports, which say whether the statuses arrive.
const controllerWatchInterval = 50 * time.Millisecond

func (s *server) WatchMember(_ *wire.WatchMemberRequest, stream rpc.Store_WatchMemberServer) error {
	includeNodes := node.RequireRole(stream.Context(), pki.RoleAPI) == nil
	interval := watchHeartbeatInterval
	if node.RequireRole(stream.Context(), pki.RoleController) == nil {
		interval = controllerWatchInterval
	}
	for {
		term, termChanged := s.machine.getTerm()
		memberStatus := &wire.MemberStatus{Name: s.node.Name, Members: s.listMembers(), Generation: s.getGeneration()}
		if includeNodes {
			memberStatus.Nodes, memberStatus.ClusterVersion = s.listNodes(), readState(s.machine, (*state.State).GetClusterVersion)
		}
		if term != nil {
			memberStatus.LeaderTerm = term.number
		}
		if err := s.replica.CheckReady(); err != nil {
			memberStatus.UnavailableReason = err.Error()
		}
		if err := stream.Send(memberStatus); err != nil {
			return err
		}
		select {
		case <-termChanged:
		case <-time.After(interval):
		case <-stream.Context().Done():
			return nil
		}
	}
}

func (s *server) listMembers() []*wire.Member {
	var members []*wire.Member
	cluster := s.replica.GetStatus()
	for _, member := range cluster.Members {
		members = append(members, &wire.Member{
			Name:       member.Name,
			Address:    member.Address,
			Voter:      (member.Healthy && member.State != "learner") || (member.State == "unreachable" && member.RaftID != 0),
			Leader:     member.Name == cluster.Leader,
			State:      member.State,
			LagEntries: member.LagEntries,
			Version:    member.Version,
			LastTerm:   member.LastTerm,
			LastIndex:  member.LastIndex,
		})
	}
	return members
}

func (s *server) ListMembers(ctx context.Context, _ *wire.ListMembersRequest) (*wire.ListMembersResponse, error) {
	if err := s.requireCurrentState(ctx); err != nil {
		return nil, err
	}
	return &wire.ListMembersResponse{Members: s.listMembers()}, nil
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
	return &wire.RemoveMemberResponse{}, convertMembershipError(s.replica.RemoveMember(ctx, request.Name))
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
