package storeclient

import (
	"context"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

// WatchPasswords calls handle with the hashes of all stored passwords, by charger id, after each change until ctx ends. It is for gateways.
func (c *Client) WatchPasswords(ctx context.Context, handle func(hashes map[string][]byte)) {
	var revision uint64
	for {
		leader, err := c.tracker.waitForLeader(ctx)
		if err != nil {
			return
		}
		err = leader.call(ctx, func(ctx context.Context, store rpc.StoreClient) error {
			stream, err := store.WatchPasswords(ctx, &wire.WatchPasswordsRequest{Revision: revision})
			for hashes := map[string][]byte{}; err == nil; {
				var list *wire.PasswordList
				list, err = stream.Recv()
				for _, password := range list.GetPasswords() {
					hashes[password.ChargerId] = password.Sha256
				}
				if list.GetRevision() != 0 {
					handle(hashes)
					revision, hashes = list.Revision, map[string][]byte{}
				}
			}
			return err
		})
		c.tracker.node.Logger.Debug("password watch ended", "error", err)
		leader.waitBeforeRetry(ctx)
	}
}
