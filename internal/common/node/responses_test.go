package node

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestResponseHoldsItsBudgetUntilItsBufferIsFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intercept := newResponseInterceptor()
		respond := func(sizeBytes int) (any, error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return intercept(ctx, nil, nil, func(ctx context.Context, _ any) (any, error) {
				return &wire.Fragment{Data: make([]byte, minReservedBytes)}, ReserveResponse(ctx, sizeBytes)
			})
		}
		first, err := respond(2 * responseBudgetBytes)
		require.NoError(t, err)
		buffers, err := codec{}.Marshal(first)
		require.NoError(t, err)
		_, err = respond(minReservedBytes)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = respond(minReservedBytes - 1)
		require.NoError(t, err)

		buffers.Free()
		_, err = respond(responseBudgetBytes)
		require.NoError(t, err)
		time.Sleep(reservationTimeout)
		_, err = respond(responseBudgetBytes)
		assert.NoError(t, err, "after a response that was never sent")
	})
}

func TestContextOfACallDoesNotRetainItsResponse(t *testing.T) {
	contexts := make(chan context.Context, 1)
	var reference weak.Pointer[wire.Fragment]
	_, err := newResponseInterceptor()(t.Context(), nil, nil, func(ctx context.Context, _ any) (any, error) {
		response := &wire.Fragment{}
		contexts <- ctx
		reference = weak.Make(response)
		return response, ReserveResponse(ctx, minReservedBytes)
	})
	require.NoError(t, err)
	runtime.GC()
	assert.Nil(t, reference.Value())
	runtime.KeepAlive(contexts)
}
