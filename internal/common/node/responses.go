package node

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
)

const (
	// responseBudgetBytes bounds the encoded responses of one server that have yet to be sent.
	responseBudgetBytes = 32 << 20
	// minReservedBytes spares small responses the wait for large ones.
	minReservedBytes = 64 << 10
	// reservationTimeout ends a reservation whose buffer gRPC never returns, as when the
	// connection breaks. It exceeds the deadline of every query.
	reservationTimeout = 5 * time.Second
)

type reservationKey struct{}

// reservedResponse is separate from its reservation, which the call's context keeps in memory
// long after the response is encoded.
type reservedResponse struct {
	vtMessage
	reservation *reservation
}

// reservation holds a part of the budget. It is also the pool of its response's buffer, which
// is how it learns that gRPC has sent it.
type reservation struct {
	budget  *semaphore.Weighted
	release func()
}

func (r *reservation) Get(length int) *[]byte {
	return mem.DefaultBufferPool().Get(length)
}

func (r *reservation) Put(buffer *[]byte) {
	mem.DefaultBufferPool().Put(buffer)
	r.release()
}

// ReserveResponse waits until the server may encode a response of sizeBytes. gRPC does that
// after the handler has returned, and keeps the buffer until the client has read it. A unary
// handler may call it once.
func ReserveResponse(ctx context.Context, sizeBytes int) error {
	reserved, isUnaryCall := ctx.Value(reservationKey{}).(*reservation)
	if !isUnaryCall || sizeBytes < minReservedBytes {
		return nil
	}
	budget, weight := reserved.budget, int64(min(sizeBytes, responseBudgetBytes))
	if err := budget.Acquire(ctx, weight); err != nil {
		return err
	}
	reserved.release = sync.OnceFunc(func() { budget.Release(weight) })
	time.AfterFunc(reservationTimeout, reserved.release)
	return nil
}

func newResponseInterceptor() grpc.UnaryServerInterceptor {
	budget := semaphore.NewWeighted(responseBudgetBytes)
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		reserved := &reservation{budget: budget}
		response, err := handler(context.WithValue(ctx, reservationKey{}, reserved), request)
		if err != nil || reserved.release == nil {
			return response, err
		}
		return &reservedResponse{response.(vtMessage), reserved}, nil
	}
}
