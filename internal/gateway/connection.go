package gateway

import (
	"crypto/tls"
	"errors"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/core/routing"
	"github.com/veltra-depots/ampgrant/internal/pki"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

// connection is the socket of an authenticated charger.
type connection struct {
	id     routing.ConnectionID
	tls    *tls.Conn
	closed chan struct{}

	writeMutex sync.Mutex
	// lastFrameNumber is the number of the newest frame written, heartbeats aside.
	lastFrameNumber uint64
}

func (g *gateway) addConnection(tlsConnection *tls.Conn, peer pki.Peer) *connection {
	g.mutex.Lock()
	defer g.unlockAndSignal()
	added := &connection{id: g.router.Connect(peer.Name, peer.DeviceID), tls: tlsConnection, closed: make(chan struct{})}
	g.connections[added.id] = added
	return added
}

// closeConnection closes the socket. It may be called more than once.
func (g *gateway) closeConnection(c *connection, reason routing.CloseReason) {
	g.mutex.Lock()
	g.router.Disconnect(c.id, reason)
	wasOpen := g.connections[c.id] != nil
	delete(g.connections, c.id)
	g.unlockAndSignal()
	if wasOpen {
		c.tls.Close()
		close(c.closed)
	}
}

// readFrames passes frames to the router until the connection ends. If the
// router ended it, a writer sends the Close frame and closes the socket.
func (g *gateway) readFrames(c *connection) {
	reader := frame.NewReader(c.tls)
	var decoder frame.UplinkDecoder
	for {
		payload, err := reader.ReadPayload()
		if err != nil && !errors.Is(err, frame.ErrMalformed) {
			g.closeConnection(c, routing.ReasonDisconnected)
			return
		}
		if !g.handlePayload(c, &decoder, payload, err) {
			<-c.closed
			return
		}
	}
}

func (g *gateway) handlePayload(c *connection, decoder *frame.UplinkDecoder, payload []byte, err error) (isOpen bool) {
	g.mutex.Lock()
	defer g.unlockAndSignal()
	if err == nil {
		var uplink *chargerpb.Uplink
		if uplink, err = decoder.Decode(payload); err == nil {
			return g.router.HandleFrame(c.id, uplink)
		}
	}
	g.router.Close(c.id, routing.ReasonMalformedFrame, err.Error())
	return false
}
