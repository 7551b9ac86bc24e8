package storeclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

// ErrMembershipRefused wraps the reason why the leader refused to add or remove
// a member.
var ErrMembershipRefused = errors.New("membership change refused")

// CallerError means that the leader has refused the token of a backup or of a change of membership.
type CallerError struct {
	Refusal *wire.Refusal
}

func (e *CallerError) Error() string {
	return fmt.Sprintf("token %s: %s", e.Refusal.Value, e.Refusal.Message)
}

// findCallerError returns nil unless the gRPC status of err has a refusal.
func findCallerError(err error) error {
	for _, detail := range status.Convert(err).Details() {
		if refusal, ok := detail.(*wire.Refusal); ok {
			return &CallerError{refusal}
		}
	}
	return nil
}

// ListMembers returns the members in name order, and whether this client
// reaches each. Without a leader it returns the list of any reachable member,
// so that an operator can see which ones are missing.
func (c *Client) ListMembers(ctx context.Context) ([]*wire.Member, error) {
	members, err := c.fetchMembers(ctx)
	if err != nil {
		return nil, err
	}
	statuses := c.tracker.getStatuses()
	for _, member := range members {
		answer := statuses[member.Address]
		member.Reachable, member.UnavailableReason = answer != nil, answer.GetUnavailableReason()
		member.Records = answer.GetRecords()
		if answer == nil && member.State == "removed" {
			member.UnavailableReason = "its removal waits for the record store; keep it running until then"
		}
		if answer != nil && answer.Name != member.Name {
			member.Reachable, member.UnavailableReason = false, fmt.Sprintf("%s answers at its address %s", answer.Name, member.Address)
		}
	}
	return members, nil
}

func (c *Client) fetchMembers(ctx context.Context) (members []*wire.Member, err error) {
	if leader, _ := c.tracker.getLeader(); leader == nil {
		statuses := c.tracker.getStatuses()
		for _, address := range slices.Sorted(maps.Keys(statuses)) {
			if len(statuses[address].Members) > 0 {
				return statuses[address].CloneVT().Members, nil
			}
		}
	}
	err = c.callWithRetries(ctx, func(ctx context.Context, store rpc.StoreClient) error {
		response, err := store.ListMembers(ctx, &wire.ListMembersRequest{})
		members = response.GetMembers()
		return err
	})
	return members, err
}

// AddMember adds a member, which votes once it has been started and has caught up.
// The errors are *CallerError, ErrMembershipRefused, ErrNotSaved and ErrOutcomeUnknown.
func (c *Client) AddMember(ctx context.Context, caller *wire.Caller, name, address string) error {
	isDone := func(members []*wire.Member) bool {
		return slices.ContainsFunc(members, func(member *wire.Member) bool { return member.Name == name && member.Address == address })
	}
	return c.changeMembership(ctx, isDone, func(ctx context.Context, store rpc.StoreClient) error {
		_, err := store.AddMember(ctx, &wire.AddMemberRequest{Name: name, Address: address, Caller: caller})
		return err
	})
}

// RemoveMember removes a member, which may be the leader. It has the errors of AddMember.
func (c *Client) RemoveMember(ctx context.Context, caller *wire.Caller, name string) error {
	isDone := func(members []*wire.Member) bool {
		return !slices.ContainsFunc(members, func(member *wire.Member) bool { return member.Name == name })
	}
	return c.changeMembership(ctx, isDone, func(ctx context.Context, store rpc.StoreClient) error {
		_, err := store.RemoveMember(ctx, &wire.RemoveMemberRequest{Name: name, Caller: caller})
		return err
	})
}

// changeMembership retries change across leaders. An attempt without an answer may
// have succeeded, so each retry first asks isDone about the leader's members. That proves
// nothing if it held before the first attempt, as for the removal of a mistyped name.
func (c *Client) changeMembership(
	ctx context.Context, isDone func([]*wire.Member) bool, change func(context.Context, rpc.StoreClient) error,
) error {
	wasSent, wasDone := false, false
	err := c.callWithRetries(ctx, func(ctx context.Context, store rpc.StoreClient) error {
		switch response, err := store.ListMembers(ctx, &wire.ListMembersRequest{}); {
		case err != nil:
			return err
		case !wasSent:
			wasSent, wasDone = true, isDone(response.Members)
		case !wasDone && isDone(response.Members):
			return nil
		}
		return change(ctx, store)
	})
	switch {
	case err == nil:
		return nil
	case !errors.Is(err, ErrUnavailable):
		return cmp.Or(findCallerError(err), fmt.Errorf("%w: %s", ErrMembershipRefused, status.Convert(err).Message()))
	case wasSent:
		return ErrOutcomeUnknown
	default:
		return ErrNotSaved
	}
}

// Backup writes a backup file that holds every write acknowledged before the
// call. After an error, output holds an incomplete file that a restore refuses.
func (c *Client) Backup(ctx context.Context, caller *wire.Caller, output io.Writer) error {
	waitCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	leader, err := c.tracker.waitForLeader(waitCtx)
	if err != nil {
		return ErrUnavailable
	}
	err = leader.call(ctx, func(ctx context.Context, store rpc.StoreClient) error {
		return receiveBackup(ctx, store, caller, output)
	})
	if isTransient(err) {
		return ErrUnavailable
	}
	if status.Code(err) == codes.FailedPrecondition {
		return fmt.Errorf("%w for its records: %s", ErrUnavailable, status.Convert(err).Message())
	}
	return cmp.Or(findCallerError(err), err)
}

// ReadLog returns the committed entries after cursor. It has the errors of Read, and *CallerError.
func (c *Client) ReadLog(ctx context.Context, caller *wire.Caller, cursor *wire.LogCursor) (batch *wire.LogBatch, err error) {
	err = c.callWithRetries(ctx, func(ctx context.Context, store rpc.StoreClient) (err error) {
		batch, err = store.ReadLog(ctx, &wire.ReadLogRequest{Caller: caller, Cursor: cursor})
		return err
	})
	if status.Code(err) == codes.ResourceExhausted {
		return nil, ErrTooManyQueries
	}
	return batch, cmp.Or(findCallerError(err), err)
}

func receiveBackup(ctx context.Context, store rpc.StoreClient, caller *wire.Caller, output io.Writer) error {
	stream, err := store.Backup(ctx, &wire.BackupRequest{Caller: caller})
	if err != nil {
		return err
	}
	for {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if _, err := output.Write(chunk.Data); err != nil {
			return fmt.Errorf("write backup: %w", err)
		}
	}
}
