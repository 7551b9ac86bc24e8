package gateway

import (
	"context"
	"crypto/tls"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/veltra-depots/ampgrant/internal/common/handshake"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/pacing"
)

// handshakeBurst covers a sleep of the dispatcher that ends late.
const handshakeBurst = 16

// admission starts the handshakes of both listeners at the pace that connected chargers allow.
type admission struct {
	queue *handshake.Queue
	// limiter follows the gateway's pacing.Pacer.
	limiter *rate.Limiter
	// permits bounds the handshakes that compute at the same time. Go's scheduler has no priorities, so
	// thousands of runnable handshakes would queue ahead of the goroutines that serve connected chargers.
	// It is a FIFO queue with one place for a new handshake, so those that have begun finish first.
	permits *semaphore.Weighted
}

func newAdmission(permitCount int) *admission {
	return &admission{queue: handshake.NewQueue(), limiter: rate.NewLimiter(pacing.IdleRate, handshakeBurst), permits: semaphore.NewWeighted(int64(permitCount))}
}

// run admits handshakes until ctx ends, and calls countHandshake for each.
func (a *admission) run(ctx context.Context, countHandshake func()) {
	for {
		for a.queue.GetWaitingCount() > 0 {
			if a.limiter.Wait(ctx) != nil || a.permits.Acquire(ctx, 1) != nil {
				return
			}
			if a.queue.AdmitNext() {
				countHandshake()
			} else {
				a.permits.Release(1)
			}
		}
		select {
		case <-a.queue.Arrivals:
		case <-ctx.Done():
			return
		}
	}
}

// admittedConnection holds a permit except while it waits for the charger, so
// a slow or silent charger delays no other handshake.
type admittedConnection struct {
	*handshake.Connection
	permits *semaphore.Weighted
}

// admit waits for the connection's turn. The caller calls release after the handshake.
func (a *admission) admit(connection *handshake.Connection, config *tls.Config) (*admittedConnection, error) {
	if err := connection.Wait(config); err != nil {
		return nil, err
	}
	return &admittedConnection{connection, a.permits}, nil
}

func (c *admittedConnection) Read(buffer []byte) (int, error) {
	if !c.HasUnread() {
		c.release()
		// This needs no timeout, since a permit is held only for computation.
		defer c.permits.Acquire(context.Background(), 1) //nolint:errcheck // The context never ends.
	}
	return c.Connection.Read(buffer)
}

func (c *admittedConnection) release() {
	c.permits.Release(1)
}
