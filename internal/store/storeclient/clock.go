package storeclient

import (
	"context"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

// GetClock returns the leader's comparison of the clocks.
func (c *Client) GetClock(ctx context.Context) (clock *wire.ClockStatus, err error) {
	err = c.callWithRetries(ctx, func(ctx context.Context, store rpc.StoreClient) (err error) {
		clock, err = store.GetClock(ctx, &wire.GetClockRequest{})
		return err
	})
	return clock, err
}

// CorrectClock sets the store's clock to a source. It has the errors of AddMember.
func (c *Client) CorrectClock(ctx context.Context, caller *wire.Caller, source wire.ClockSource) error {
	isDone := func([]*wire.Member) bool { return false } // A repeat is harmless.
	return c.changeMembership(ctx, isDone, func(ctx context.Context, store rpc.StoreClient) error {
		_, err := store.CorrectClock(ctx, &wire.CorrectClockRequest{Source: source, Caller: caller})
		return err
	})
}
