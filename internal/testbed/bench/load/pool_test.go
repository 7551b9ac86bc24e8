package load

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// After an outage every connection dials again at once.
func TestPoolBoundsItsConcurrentHandshakes(t *testing.T) {
	const connectionCount = 4 * maxDialCount
	var mutex sync.Mutex
	var handshakeCount, maxHandshakeCount int
	addHandshakes := func(count int) {
		mutex.Lock()
		defer mutex.Unlock()
		handshakeCount += count
		maxHandshakeCount = max(maxHandshakeCount, handshakeCount)
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.StartTLS()
	defer server.Close()
	endpoints, err := parseEndpoints([]string{server.URL}, server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs)
	require.NoError(t, err)
	endpoints[0].tlsConfig.VerifyConnection = func(tls.ConnectionState) error {
		addHandshakes(1)
		defer addHandshakes(-1)
		time.Sleep(20 * time.Millisecond)
		return nil
	}

	var successCount atomic.Int32
	p := openPool(t.Context(), endpoints, connectionCount, nil, func(_ *Request, reply *Reply) {
		if reply.StatusCode == http.StatusOK {
			successCount.Add(1)
		}
	})
	server.CloseClientConnections()
	for range connectionCount {
		p.submit(&Request{Method: http.MethodGet, Path: "/", Deadline: time.Now().Add(time.Minute)})
	}
	p.close()
	assert.EqualValues(t, connectionCount, successCount.Load())
	assert.LessOrEqual(t, maxHandshakeCount, maxDialCount)
}
