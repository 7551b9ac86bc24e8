package ocppserver

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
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
		if socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: subprotocols, OnPingReceived: ignorePing}); err == nil {
			<-socket.CloseRead(t.Context()).Done()
		}
	}))
	defer csms.Close()
	upstream, err := NewUpstream(strings.Replace(csms.URL, "http", "ws", 1), nil)
	require.NoError(t, err)
	socket, err := upstream.dial(t.Context(), "a", subprotocols)
	require.NoError(t, err)

	for range 10 {
		socket.forwardPing(2 * time.Second)
	}
	require.ErrorIs(t, socket.readMessages(t.Context(), func([]byte) {}), context.DeadlineExceeded)
	<-csmsFinished
	require.EqualValues(t, 1, pingCount.Load())
}
