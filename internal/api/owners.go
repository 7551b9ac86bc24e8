package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

const (
	// ownerCallTimeout is how long a paused or unreachable controller delays a query.
	ownerCallTimeout = 500 * time.Millisecond
	// ownerRetryTimeout is how long a query waits for a depot to get a new owner.
	ownerRetryTimeout = 2 * time.Second
	// previewCallTimeout allows for the allocation of all of a controller's depots.
	previewCallTimeout = ownerRetryTimeout

	initialPollInterval = time.Millisecond
	maxPollInterval     = 100 * time.Millisecond
)

var errOwnerUnavailable = errors.New("the depot's controller did not answer")

// ownerConnection tells the request that calls a controller what became of the call.
type ownerConnection struct {
	grpc.ClientConnInterface
}

func (c ownerConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	if err := c.ClientConnInterface.Invoke(ctx, method, request, response, options...); err != nil {
		markDegraded(ctx)
		return err
	}
	return reserveAnswer(ctx, response.(interface{ SizeVT() int }))
}

// newPollBackOff returns intervals that grow by half, up to maxPollInterval.
func newPollBackOff() *backoff.ExponentialBackOff {
	return &backoff.ExponentialBackOff{InitialInterval: initialPollInterval, Multiplier: 1.5, MaxInterval: maxPollInterval}
}

// retryAcrossOwners repeats query on the latest directory until it succeeds,
// which covers a change of owner or epoch. Its error wraps errOwnerUnavailable,
// unless the owner or this node was only busy.
func retryAcrossOwners[T any](ctx context.Context, cache *directoryCache, query func(context.Context, *directory) (T, error)) (T, error) {
	releaseAnswers := markMemory(ctx)
	result, err := backoff.Retry(ctx, func() (T, error) {
		releaseAnswers()
		result, err := query(ctx, cache.getLatest())
		return result, cmp.Or(backoff.Permanent(getReservation(ctx).getRefusal()), err)
	}, backoff.WithBackOff(newPollBackOff()), backoff.WithMaxElapsedTime(ownerRetryTimeout))
	if refusal, isRefused := errors.AsType[*problem](err); isRefused {
		return result, refusal
	}
	if status.Code(err) == codes.ResourceExhausted {
		return result, newProblem(http.StatusTooManyRequests, "the depot's controller has too many queries waiting")
	}
	if err != nil {
		return result, fmt.Errorf("%w: %w", errOwnerUnavailable, err)
	}
	return result, nil
}

// groupByOwner maps controller names to their depots. Unowned depots are under "".
func (d *directory) groupByOwner(depotIDs iter.Seq[string]) map[string][]string {
	groups := map[string][]string{}
	for id := range depotIDs {
		owner := d.depots[id].GetOwner()
		groups[owner] = append(groups[owner], id)
	}
	return groups
}

// newOwnerContext names the request's token, among which a controller shares its time.
func newOwnerContext(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	caller, _ := ctx.Value(callerKey{}).(*wire.Token)
	return context.WithTimeout(node.WithTokenID(ctx, caller.GetId()), timeout)
}

// callControllers calls the named controllers in parallel and returns the
// responses that arrive within timeout, by name.
func callControllers[T any](ctx context.Context, d *directory, names iter.Seq[string], timeout time.Duration,
	call func(ctx context.Context, name string, controller rpc.ControllerClient) (T, error),
) map[string]T {
	ctx, cancel := newOwnerContext(ctx, timeout)
	defer cancel()
	responses := map[string]T{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for name := range names {
		controller := d.getController(name)
		if controller == nil {
			continue
		}
		calls.Go(func() {
			if response, err := call(ctx, name, controller); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses[name] = response
			}
		})
	}
	calls.Wait()
	return responses
}
