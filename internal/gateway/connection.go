package gateway

import (
	"crypto/tls"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
)

// connection is the TLS connection of an authenticated charger. It has no
// goroutine: the reader and the writers serve all connections.
type connection struct {
	id         routing.ConnectionID
	descriptor int
	// partialFrame is the start of a frame whose end has not arrived. Only the
	// goroutine that reads the connection uses it.
	partialFrame []byte
	// stopTrustWatch is set before the connection is in connectionsByID.
	stopTrustWatch func()

	// mutex guards the fields below. It is never held with the gateway's mutex.
	mutex  sync.Mutex
	tls    *tls.Conn
	socket socket.Polled
	// lastFrameNumber is the number of the newest frame written, heartbeats aside.
	lastFrameNumber uint64
}

// addConnection takes over a connection whose handshake is complete, with its
// share of socketPermits.
func (g *gateway) addConnection(added *connection, peer pki.Peer) {
	added.descriptor = added.socket.GetDescriptor()
	g.mutex.Lock()
	added.id = g.router.Connect(peer.Name, peer.DeviceID)
	// The goroutine is needed because the call may come at once, under the mutex.
	added.stopTrustWatch = g.node.Credentials.AfterDistrust(peer, func(cause error) { go g.closeDistrusted(added.id, cause) })
	g.connectionsByID[added.id] = added
	g.unlockAndSignal()

	// The handshake may have buffered the first frames, which the poller would not report.
	(&reader{gateway: g, batch: []input{{connection: added}}}).readBatch()
	if g.watchConnection(added) != nil {
		g.closeConnection(added, routing.ReasonDisconnected)
	}
}

func (g *gateway) closeDistrusted(id routing.ConnectionID, cause error) {
	g.mutex.Lock()
	g.router.Close(id, routing.ReasonRevoked, cause.Error())
	g.unlockAndSignal()
}

// watchConnection hands c to the shared reader. It fails if c is closed.
func (g *gateway) watchConnection(c *connection) error {
	g.mutex.Lock()
	if g.connectionsByID[c.id] != nil {
		g.connectionsByDescriptor[c.descriptor] = c
	}
	g.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return g.poller.Add(c.socket.GetDescriptor())
}

// closeConnection closes the socket. It may be called more than once.
func (g *gateway) closeConnection(c *connection, reason routing.CloseReason) {
	g.mutex.Lock()
	if g.connectionsByID[c.id] == nil {
		g.mutex.Unlock()
		return
	}
	g.router.Disconnect(c.id, reason)
	delete(g.connectionsByID, c.id)
	delete(g.connectionsByDescriptor, c.descriptor)
	g.unlockAndSignal()
	c.stopTrustWatch()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tls.Close()
	g.socketPermits.Release(1)
}
