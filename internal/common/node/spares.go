package node

import (
	"context"

	"google.golang.org/grpc"

	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

// KeepSpareConnections makes the client keep count connections ready for its next streams, from the
// first stream that finds the peer distant. It must precede that stream.
func (c *Client) KeepSpareConnections(count int) {
	c.spareCount = count
}

func (c *Client) startSpares() {
	c.startSparesOnce.Do(func() {
		for range c.spareCount {
			go c.offerSpares()
		}
	})
}

// offerSpares keeps one spare connection until the client is closed.
func (c *Client) offerSpares() {
	for wait.Sleep(c.ctx, reconnectBackoff.MaxDelay) == nil {
		socket, secure, err := c.connectSocket(c.ctx)
		if err != nil {
			continue
		}
		spare := stream.NewSpare(c.ctx, socket, secure)
		select {
		case c.spares <- spare:
		case <-spare.Done():
		}
	}
}

// openOnSpare returns nil if there is no usable spare connection.
func (c *Client) openOnSpare(ctx context.Context, description *grpc.StreamDesc, method string) grpc.ClientStream {
	for {
		select {
		case spare := <-c.spares:
			if opened := spare.Open(ctx, description, method); opened != nil {
				return opened
			}
		default:
			return nil
		}
	}
}
