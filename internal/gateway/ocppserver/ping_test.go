package ocppserver

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
)

func TestMissingPongFailsTheConnectionAfterOnePing(t *testing.T) {
	t.Parallel()
	var pingCount atomic.Int32
	csmsFinished := make(chan struct{})
	csms := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		defer close(csmsFinished)
		ignorePing := func(context.Context, []byte) bool { pingCount.Add(1); return false }
		if socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{OnPingReceived: ignorePing}); err == nil {
			<-socket.CloseRead(t.Context()).Done()
		}
	}))
	defer csms.Close()
	socket, _, err := websocket.Dial(t.Context(), csms.URL, nil) //nolint:bodyclose // Dial closes the body.
	require.NoError(t, err)
	socket.CloseRead(t.Context())

	ctx, cancel := context.WithCancelCause(t.Context())
	p := &pinger{socket: socket, handleFailure: cancel, pongTimeout: 2 * time.Second}
	for range 10 {
		p.forwardPing()
	}
	require.Eventually(t, func() bool { return ctx.Err() != nil }, time.Minute, 10*time.Millisecond)
	require.ErrorIs(t, context.Cause(ctx), context.DeadlineExceeded)
	require.NoError(t, socket.CloseNow())
	<-csmsFinished
	require.EqualValues(t, 1, pingCount.Load())
}
