package client

import (
	"cmp"
	"net/http"
	"sync"
	"time"
)

// An HTTP/2 connection gets a ping after pingInterval without a frame, and is closed after pingTimeout without a reply.
const (
	pingInterval = 3 * time.Second
	pingTimeout  = 10 * time.Second
)

// getDefaultHTTPClient copies http.DefaultClient at its first use, so that it has the program's settings.
var getDefaultHTTPClient = sync.OnceValue(func() *http.Client { return WithHealthChecks(http.DefaultClient) })

// WithHealthChecks returns a copy of original that closes dead HTTP/2 connections. A timeout ends only its stream,
// so all later calls would use a connection that a firewall has dropped. Only an *http.Transport is changed.
func WithHealthChecks(original *http.Client) *http.Client {
	checked := *original
	if transport, ok := cmp.Or(original.Transport, http.DefaultTransport).(*http.Transport); ok {
		transport = transport.Clone()
		transport.HTTP2 = cmp.Or(transport.HTTP2, &http.HTTP2Config{})
		transport.HTTP2.SendPingTimeout, transport.HTTP2.PingTimeout = pingInterval, pingTimeout
		checked.Transport = transport
	}
	return &checked
}
