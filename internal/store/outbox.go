package store

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

var errOutboxOverflow = status.Error(codes.ResourceExhausted, "the client reads its stream too slowly")

// outbox is the bounded queue between the applier, which must never block, and
// the sender of one stream.
type outbox[T any] struct {
	maxWeight int
	// cancelStream ends the context of sendItems.
	cancelStream context.CancelCauseFunc
	hasItems     chan struct{}

	mutex  sync.Mutex
	items  []T
	weight int
}

func newOutbox[T any](maxWeight int, cancelStream context.CancelCauseFunc) *outbox[T] {
	return &outbox[T]{maxWeight: maxWeight, cancelStream: cancelStream, hasItems: make(chan struct{}, 1)}
}

// pushItems ends the stream if the outbox is full, since it must not have a gap.
// An empty outbox accepts any weight.
func (o *outbox[T]) pushItems(weight int, items ...T) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.weight >= o.maxWeight {
		o.cancelStream(errOutboxOverflow)
		return
	}
	o.items = append(o.items, items...)
	o.weight += weight
	wait.Notify(o.hasItems)
}

// sendItems calls send with all that has accumulated, again and again, until it
// fails or ctx ends. Nothing that is pushed after ctx has ended is sent.
func (o *outbox[T]) sendItems(ctx context.Context, send func([]T) error) error {
	for {
		select {
		case <-o.hasItems:
		case <-ctx.Done():
		}
		o.mutex.Lock()
		items := o.items
		o.items, o.weight = nil, 0
		o.mutex.Unlock()
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if len(items) == 0 {
			continue
		}
		if err := send(items); err != nil {
			return err
		}
	}
}
