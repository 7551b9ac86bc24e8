// Package storeclient connects the other roles to the store. It watches every
// member, so it learns of an election from the winner and never has to wait for
// a paused or unreachable leader to time out.
package storeclient

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

const (
	// requestTimeout leaves an api node time to answer within 5 s.
	requestTimeout = 4500 * time.Millisecond
	// silenceTimeout is four of the heartbeat intervals of the store's watches.
	silenceTimeout = 2 * time.Second
	retryInterval  = 20 * time.Millisecond
)

// The errors of a Client's methods.
var (
	// ErrOverloaded means that the write was refused because too many are pending.
	ErrOverloaded = errors.New("the store is overloaded; the write was not saved")
	// ErrTooManyQueries means that a read or a dry run did not get its turn in time.
	ErrTooManyQueries = errors.New("the store has too many lists and dry runs waiting")
	// ErrNotSaved means that the write was not saved and never will be.
	ErrNotSaved = errors.New("the store has no reachable leader; the write was not saved")
	// ErrOutcomeUnknown means that the write was sent and may or may not be saved.
	ErrOutcomeUnknown = errors.New("the store did not answer; the write may have been saved")
	// ErrUnavailable means that no leader answered a request other than a write.
	ErrUnavailable = errors.New("the store has no reachable leader")
)

// Client is safe for concurrent use.
type Client struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	tracker *leaderTracker
	lanes   map[wire.WriteLane]*writeLane
	// directoryReceivedAt is nil until the first DirectoryUpdate.
	directoryReceivedAt atomic.Pointer[time.Time]
	liveControllers     atomic.Pointer[[]string]
	// controllers is that of the latest directory.
	controllers atomic.Pointer[[]*wire.ControllerEntry]
	recordsOnce sync.Once
	records     *recordclient.Client
}

// New returns a client of the store that has a member at one or more of
// addresses. It connects in the background and learns the other members.
func New(localNode *node.Node, addresses []string) (*Client, error) {
	if len(addresses) == 0 {
		return nil, errors.New("no store address is given")
	}
	ctx, cancel := context.WithCancel(context.Background())
	client := &Client{ctx: ctx, cancel: cancel}
	client.tracker = newLeaderTracker(ctx, localNode, &client.goroutines)
	client.lanes = newWriteLanes(client, localNode.Batching)
	for _, address := range addresses {
		if err := client.tracker.addSeed(address); err != nil {
			client.Close()
			return nil, fmt.Errorf("store address %q: %w", address, err)
		}
	}
	// Only api nodes write. Their streams open now, so that no write waits for a handshake.
	if localNode.Credentials.Role == pki.RoleAPI {
		for _, lane := range client.lanes {
			lane.queueDurations = localNode.GetStageHistogram("write_queue")
			client.goroutines.Go(lane.run)
		}
	}
	return client, nil
}

// Close fails all pending calls and waits for the client's goroutines.
func (c *Client) Close() {
	c.cancel()
	c.goroutines.Wait()
}

// Write applies write at most once, retrying across leader changes for up to
// 4.5 s. A refusal is a result. The errors are ErrOverloaded, ErrNotSaved and
// ErrOutcomeUnknown; a dry run has those of Read. The caller must not modify write
// afterwards.
func (c *Client) Write(ctx context.Context, write *wire.Write) (*wire.WriteResult, error) {
	sizeBytes := write.SizeVT()
	switch {
	case sizeBytes > wire.MaxWriteBytes:
		return &wire.WriteResult{Refusal: &wire.Refusal{
			Code:    wire.Refusal_CODE_LIMIT_EXCEEDED,
			Field:   "body",
			Value:   strconv.Itoa(sizeBytes),
			Message: fmt.Sprintf("the encoded write exceeds %d bytes", wire.MaxWriteBytes),
		}}, nil
	case write.DryRun:
		result, err := c.Read(ctx, &wire.Read{TokenId: write.TokenId, TokenFingerprint: write.TokenFingerprint, Query: &wire.Read_DryRun{DryRun: write}})
		return result.GetDryRunResult(), err
	}
	return c.lanes[write.GetLane(sizeBytes)].submitWrite(ctx, write, sizeBytes)
}

// StartWrite is Write without a wait, for a write that is no dry run and within wire.MaxWriteBytes. The caller
// calls FlushWrites after one or more. Unless there is an error, another goroutine or cancel calls handleResult
// once, which must not block.
func (c *Client) StartWrite(write *wire.Write, handleResult func(*wire.WriteResult, error)) (cancel func(), err error) {
	sizeBytes := write.SizeVT()
	pending, err := c.lanes[write.GetLane(sizeBytes)].startWrite(write, sizeBytes, handleResult)
	if err != nil {
		return nil, err
	}
	return pending.cancel, nil
}

// IsOperatorLoad reports whether the store has lately blamed its load on operators, in its replies to utilities.
func (c *Client) IsOperatorLoad() bool {
	reportedAt := c.lanes[wire.WriteLane{Priority: wire.Priority_PRIORITY_UTILITY}].operatorLoadAt.Load()
	return reportedAt != nil && time.Since(*reportedAt) < operatorLoadDuration
}

// FlushWrites sends the writes that have been started. It does not wait for the store.
func (c *Client) FlushWrites() {
	for _, lane := range c.lanes {
		lane.flush()
	}
}

// Read runs a linearizable query. It returns ErrUnavailable after 4.5 s, or
// ErrTooManyQueries.
func (c *Client) Read(ctx context.Context, read *wire.Read) (result *wire.ReadResult, err error) {
	err = c.callWithRetries(ctx, func(ctx context.Context, store rpc.StoreClient) (err error) {
		result, err = store.Read(ctx, read)
		return err
	})
	if status.Code(err) == codes.ResourceExhausted {
		return nil, ErrTooManyQueries
	}
	return result, err
}

// callWithRetries repeats an idempotent call until a leader answers it or
// requestTimeout has passed.
func (c *Client) callWithRetries(ctx context.Context, call func(context.Context, rpc.StoreClient) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for {
		leader, err := c.tracker.waitForLeader(ctx)
		if err != nil {
			return ErrUnavailable
		}
		err = leader.call(ctx, call)
		if !isTransient(err) {
			return err
		}
		leader.waitBeforeRetry(ctx)
	}
}

// isTransient reports whether err says nothing about the request itself.
func isTransient(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.Canceled || code == codes.DeadlineExceeded
}
