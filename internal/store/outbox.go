package store

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var errOutboxOverflow = status.Error(codes.ResourceExhausted, "the client reads its stream too slowly")

// outbox is the bounded queue between the applier, which must never block, and
// the stream.Sender of one stream.
type outbox[T any] struct {
	maxWeight    int
	streamCtx    context.Context
	cancelStream context.CancelCauseFunc

	mutex  sync.Mutex
	items  []T
	weight int
}

func newOutbox[T any](streamCtx context.Context, cancelStream context.CancelCauseFunc, maxWeight int) *outbox[T] {
	return &outbox[T]{maxWeight: maxWeight, streamCtx: streamCtx, cancelStream: cancelStream}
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
}

// takeItems returns all that has accumulated, but nothing once the stream has ended.
func (o *outbox[T]) takeItems() []T {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	items := o.items
	o.items, o.weight = nil, 0
	if o.streamCtx.Err() != nil {
		return nil
	}
	return items
}
