package store

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

// watchHeartbeatInterval lets a client distinguish an idle member from a paused one.
const watchHeartbeatInterval = 500 * time.Millisecond

// requireLeader checks the caller's role and returns the current term. It waits for one that this member has won.
func (s *server) requireLeader(ctx context.Context, allowed ...pki.Role) (*leaderTerm, error) {
	if err := node.RequireRole(ctx, allowed...); err != nil {
		return nil, err
	}
	for {
		term, termChanged := s.machine.getTerm()
		if term != nil {
			return term, nil
		}
		if s.electedTerm.Load() == 0 {
			return nil, errNotLeader
		}
		select {
		case <-termChanged:
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
}

// requireCurrentLeader returns once an api node's request about the cluster's nodes may be answered.
func (s *server) requireCurrentLeader(ctx context.Context) (*leaderTerm, error) {
	term, err := s.requireLeader(ctx, pki.RoleAPI)
	if err != nil {
		return nil, err
	}
	return term, term.confirmLeadership(ctx)
}

// requireCurrentState returns once an api node's request may be answered from the
// local state.
func (s *server) requireCurrentState(ctx context.Context) error {
	term, err := s.requireCurrentLeader(ctx)
	if err != nil {
		return err
	}
	isDisputed, err := term.waitForProof(ctx)
	if isDisputed {
		return errDisputed
	}
	return err
}

// runStream runs the loops of a stream and returns when ctx ends, which the first
// loop to return causes. Only the handler's return unblocks a loop that is in Send
// or Recv, so Run waits for the loops and the handler does not.
func (s *server) runStream(ctx context.Context, cancel context.CancelCauseFunc, loops ...func() error) {
	for _, loop := range loops {
		s.goroutines.Go(func() {
			err := loop()
			if err == nil || errors.Is(err, io.EOF) {
				err = status.Error(codes.Canceled, "the client closed the stream")
			}
			cancel(err)
		})
	}
	<-ctx.Done()
	if errors.Is(context.Cause(ctx), errOutboxOverflow) {
		s.metrics.streamOverflows.Inc()
	}
}

// WatchDirectory confirms its leadership before each message, so a client never
// gets an older directory than it has, nor heartbeats from a deposed leader.
func (s *server) WatchDirectory(request *wire.WatchDirectoryRequest, stream rpc.Store_WatchDirectoryServer) error {
	term, err := s.requireLeader(stream.Context(), pki.RoleAPI, pki.RoleGateway, pki.RoleController, pki.RoleSite)
	if err != nil {
		return err
	}
	recipient, err := node.GetPeer(stream.Context())
	if err != nil {
		return err
	}
	ctx, _ := term.bindContext(stream.Context())
	// Gateways need the directory for cuts and renewals, so a dispute does not withhold it.
	if _, err := term.waitForProof(ctx); err != nil {
		return err
	}
	if recipient.Role == pki.RoleSite {
		return term.sendRevokedKeys(ctx, stream)
	}
	var changed <-chan struct{}
	encoder := directoryEncoder{sendsChangedDepots: request.AcceptsChangedDepots}
	for {
		if err := term.confirmLeadership(ctx); err != nil {
			return err
		}
		updates := []*wire.DirectoryUpdate{{}}
		if changed == nil {
			var directory *wire.Directory
			directory, changed = s.machine.getDirectory(recipient)
			updates = encoder.buildUpdates(directory)
		}
		liveControllers := term.liveness.listLiveNames(time.Now())
		for _, update := range updates {
			update.LiveControllers = liveControllers
			if err := stream.Send(update); err != nil {
				return err
			}
		}
		select {
		case <-changed:
			changed = nil
		case <-time.After(watchHeartbeatInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
