package gateway

import (
	"crypto/tls"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

// tlsConnection is the TLS connection of a native charger, which the reader serves.
type tlsConnection struct {
	connection
	gateway    *gateway
	peer       pki.Peer
	descriptor int
	// partialFrame is the start of a frame whose end has not arrived. Only the
	// goroutine that reads the connection uses it.
	partialFrame []byte

	// The connection's mutex guards the fields below.
	tls    *tls.Conn
	socket socket.Polled
}

func (c *tlsConnection) writeFrame(downlink *chargerpb.Downlink, buffer []byte) error {
	encoded, err := frame.Append(buffer, downlink)
	if err == nil {
		_, err = c.tls.Write(encoded)
	}
	return err
}

func (c *tlsConnection) close() {
	c.tls.Close()
	c.gateway.socketPermits.Release(1)
}

// addTLSConnection takes over a connection whose handshake is complete, with its
// share of socketPermits.
func (g *gateway) addTLSConnection(added *tlsConnection, peer pki.Peer) {
	added.transport, added.gateway, added.peer, added.descriptor = added, g, peer, added.socket.GetDescriptor()
	g.mutex.Lock()
	g.addConnectionLocked(&added.connection, peer, g.router.Connect)
	g.unlockAndSignal()

	// The handshake may have buffered the first frames, which the poller would not report.
	(&reader{gateway: g, batch: []input{{connection: added}}}).readBatch()
	if g.watchConnection(added) != nil {
		g.closeConnection(&added.connection, routing.ReasonDisconnected)
	}
}

// watchConnection hands c to the shared reader. It fails if c is closed.
func (g *gateway) watchConnection(c *tlsConnection) error {
	g.mutex.Lock()
	if g.connectionsByID[c.id] != nil {
		g.connectionsByDescriptor[c.descriptor] = c
	}
	g.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return g.poller.Add(c.socket.GetDescriptor())
}

// sendWelcome bypasses the router's queue, where the next Grant would replace the frame.
func (g *gateway) sendWelcome(c *tlsConnection) {
	welcome, err := g.standby.newWelcome(c.peer)
	if err == nil {
		c.mutex.Lock()
		err = c.writeFrame(&chargerpb.Downlink{Welcome: welcome}, nil)
		c.mutex.Unlock()
	}
	if err != nil {
		g.closeConnection(&c.connection, routing.ReasonDisconnected)
	}
}
