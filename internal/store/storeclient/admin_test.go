package storeclient

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

// lossyStore loses its reply to the first removal.
type lossyStore struct {
	rpc.StoreClient

	members      []*wire.Member
	removalCount int
}

func (s *lossyStore) ListMembers(context.Context, *wire.ListMembersRequest, ...grpc.CallOption) (*wire.ListMembersResponse, error) {
	return &wire.ListMembersResponse{Members: s.members}, nil
}

func (s *lossyStore) RemoveMember(_ context.Context, request *wire.RemoveMemberRequest, _ ...grpc.CallOption) (*wire.RemoveMemberResponse, error) {
	err := status.Error(codes.FailedPrecondition, "not a member")
	if len(s.members) > 0 && s.members[0].Name == request.Name {
		s.members, err = s.members[1:], nil
	}
	if s.removalCount++; s.removalCount == 1 {
		err = status.Error(codes.Unavailable, "the connection was reset")
	}
	return &wire.RemoveMemberResponse{}, err
}

func TestRetriedRemovalSucceedsOnlyIfItRemovedAMember(t *testing.T) {
	for name, expected := range map[string]error{"store-2": nil, "mistyped": ErrMembershipRefused} {
		synctest.Test(t, func(t *testing.T) {
			client := &Client{tracker: newLeaderTracker(t.Context(), nil, nil)}
			client.tracker.leader = &leadership{ctx: t.Context(), member: &memberWatch{store: &lossyStore{members: []*wire.Member{{Name: "store-2"}}}}}

			assert.ErrorIs(t, client.RemoveMember(t.Context(), nil, name), expected, name)
		})
	}
}
