package storeclient

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

// WatchDirectory calls handle with the current directory and again after each
// change, until ctx ends or the client is closed. It skips values that are
// superseded before they are sent, and repeats the current one after a reconnect.
// It also makes the node refuse the directory's revoked keys. handle must not modify the depots.
func (c *Client) WatchDirectory(ctx context.Context, handle func(*wire.Directory)) {
	for {
		leader, err := c.tracker.waitForLeader(ctx)
		if err != nil {
			return
		}
		err = leader.call(ctx, func(ctx context.Context, store rpc.StoreClient) error {
			return c.receiveDirectories(ctx, store, handle)
		})
		c.tracker.node.Logger.Debug("directory watch ended", "error", err)
		leader.waitBeforeRetry(ctx)
	}
}

func (c *Client) receiveDirectories(ctx context.Context, store rpc.StoreClient, handle func(*wire.Directory)) error {
	stream, err := store.WatchDirectory(ctx, &wire.WatchDirectoryRequest{AcceptsChangedDepots: true})
	if err != nil {
		return err
	}
	tokens := map[string]*wire.Token{}
	var depots []*wire.DepotEntry
	for {
		update, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, token := range update.PutTokens {
			tokens[token.Id] = token
		}
		for _, id := range update.DeletedTokenIds {
			delete(tokens, id)
		}
		if update.Directory == nil && len(update.PutTokens) > 0 {
			continue
		}
		if update.Directory != nil {
			depots = update.CompleteDepots(depots)
			for _, id := range slices.Sorted(maps.Keys(tokens)) {
				update.Directory.Tokens = append(update.Directory.Tokens, tokens[id])
			}
			c.tracker.mutex.Lock()
			c.tracker.setRevokedKeysLocked(update.Directory.Revision, update.Directory.RevokedKeyIds)
			c.tracker.mutex.Unlock()
			c.controllers.Store(new(update.Directory.Controllers))
			handle(update.Directory)
		}
		c.liveControllers.Store(&update.LiveControllers)
		c.directoryReceivedAt.Store(new(time.Now()))
	}
}

// RenewTokenLease takes the revision of the caller's directory.
func (c *Client) RenewTokenLease(ctx context.Context, revision uint64) (grant *wire.TokenLeaseGrant, err error) {
	err = c.callWithRetries(ctx, func(ctx context.Context, store rpc.StoreClient) (err error) {
		grant, err = store.RenewTokenLease(ctx, &wire.TokenLeaseRequest{Revision: revision})
		return err
	})
	return grant, err
}

// IsDirectoryFresh reports whether WatchDirectory has had a leader's message in the
// last 2 s.
func (c *Client) IsDirectoryFresh() bool {
	receivedAt := c.directoryReceivedAt.Load()
	return receivedAt != nil && time.Since(*receivedAt) < silenceTimeout
}

// ListLiveControllers returns the live_controllers of the latest message of WatchDirectory.
func (c *Client) ListLiveControllers() []string {
	if names := c.liveControllers.Load(); names != nil {
		return *names
	}
	return nil
}
