package storeclient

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
)

// passwordRelayDelay is how long a gateway waits for a leader before it asks the next controller. It outlasts an election.
const passwordRelayDelay = time.Second

// passwordWatch has one stream at a time, and the leader confirms its term before each list, so no list is older than its predecessor.
type passwordWatch struct {
	revision uint64
	handle   func(hashes map[string][]byte)
}

func (w *passwordWatch) receiveLists(ctx context.Context, store rpc.StoreClient) error {
	stream, err := store.WatchPasswords(ctx, &wire.WatchPasswordsRequest{Revision: w.revision})
	for hashes := map[string][]byte{}; err == nil; {
		var list *wire.PasswordList
		list, err = stream.Recv()
		for _, password := range list.GetPasswords() {
			hashes[password.ChargerId] = password.Sha256
		}
		if list.GetRevision() != 0 {
			w.handle(hashes)
			w.revision, hashes = list.Revision, map[string][]byte{}
		}
	}
	return err
}

// WatchPasswords calls handle with the hashes of all stored passwords, by charger id, at once and after each change until ctx ends. It is for gateways.
// One that reaches no leader keeps its chargers while it reaches their owners, so it then asks the controllers of the latest WatchDirectory.
func (c *Client) WatchPasswords(ctx context.Context, handle func(hashes map[string][]byte)) {
	watch := &passwordWatch{handle: handle}
	for attemptCount := 0; ; attemptCount++ {
		waitCtx, cancel := context.WithTimeout(ctx, passwordRelayDelay)
		leader, err := c.tracker.waitForLeader(waitCtx)
		cancel()
		switch controllers := c.controllers.Load(); {
		case err == nil:
			err = leader.call(ctx, watch.receiveLists)
			leader.waitBeforeRetry(ctx)
		case ctx.Err() != nil || errors.Is(err, ErrUnavailable):
			return
		case controllers != nil && len(*controllers) > 0:
			err = c.watchThroughController(ctx, (*controllers)[attemptCount%len(*controllers)].Address, watch)
		}
		c.tracker.node.Logger.Debug("password watch ended", "error", err)
	}
}

// watchThroughController returns once a leader is known.
func (c *Client) watchThroughController(ctx context.Context, address string, watch *passwordWatch) error {
	leader, leaderChanged := c.tracker.getLeader()
	if leader != nil {
		return nil
	}
	connection, err := c.tracker.node.Dial(address, pki.RoleController)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		select {
		case <-leaderChanged:
		case <-c.tracker.ctx.Done():
		case <-ctx.Done():
		}
	}()
	return watch.receiveLists(ctx, rpc.NewStoreClient(connection))
}

// passwordRelay is the Store service of a controller, which has only WatchPasswords.
type passwordRelay struct {
	rpc.UnimplementedStoreServer
	tracker *leaderTracker
}

// NewPasswordRelay returns the service with which a controller passes the leader's passwords to gateways.
func (c *Client) NewPasswordRelay() rpc.StoreServer {
	return passwordRelay{tracker: c.tracker}
}

func (r passwordRelay) WatchPasswords(request *wire.WatchPasswordsRequest, downstream rpc.Store_WatchPasswordsServer) error {
	if err := node.RequireRole(downstream.Context(), pki.RoleGateway); err != nil {
		return err
	}
	leader, _ := r.tracker.getLeader()
	if leader == nil {
		return status.Error(codes.Unavailable, "the controller reaches no store leader")
	}
	return leader.call(downstream.Context(), func(ctx context.Context, store rpc.StoreClient) error {
		upstream, err := store.WatchPasswords(ctx, request)
		for err == nil {
			var list *wire.PasswordList
			if list, err = upstream.Recv(); err == nil {
				err = downstream.Send(list)
			}
		}
		return err
	})
}
