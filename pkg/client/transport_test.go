package client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// droppableConnection discards its writes once isDropped is set, as a firewall does.
type droppableConnection struct {
	net.Conn
	isDropped atomic.Bool
}

func (c *droppableConnection) Write(data []byte) (int, error) {
	if c.isDropped.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestDeadHTTP2ConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(respond(200, "{}"))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	var latest atomic.Pointer[droppableConnection]
	server.Client().Timeout = 3 * time.Second
	server.Client().Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		droppable := &droppableConnection{Conn: connection}
		latest.Store(droppable)
		return droppable, err
	}
	c := &client.Client{BaseURL: server.URL, HTTPClient: client.WithHealthChecks(server.Client()), MaxAttempts: 1}
	isReachable := func() bool {
		_, err := c.ListDepots(t.Context())
		return err == nil
	}
	require.Eventually(t, isReachable, time.Minute, time.Millisecond)
	latest.Load().isDropped.Store(true)
	require.False(t, isReachable())
	require.Eventually(t, isReachable, 40*time.Second, time.Millisecond)
}
