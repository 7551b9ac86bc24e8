package gateway

import (
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// transport carries the frames of a connection. Its methods are called under the
// connection's mutex, and must not wait for the charger.
type transport interface {
	// Prefetch needs no lock.
	prefetch.Node
	// writeFrame may encode the frame in buffer. An error ends the connection.
	writeFrame(frame *chargerpb.Downlink, buffer []byte) error
	// close is called once. writeFrame may still be called afterwards.
	close()
}

// connection is a path to an authenticated charger. It has no goroutine: the
// writers serve all connections.
type connection struct {
	id routing.ConnectionID
	// stopTrustWatch is set before the connection is in connectionsByID.
	stopTrustWatch func()
	// authentication is set before that too. It is zero for an OCPP session, whose socket has it.
	authentication authentication

	// mutex guards the fields below. It is never held with the gateway's mutex.
	mutex     sync.Mutex
	transport transport
	// lastFrameNumber is the number of the newest frame written, heartbeats aside.
	lastFrameNumber uint64
}

// addConnectionLocked registers a connection with connect, which is a method of the router.
func (g *gateway) addConnectionLocked(added *connection, peer pki.Peer, connect func(chargerID string, deviceID []byte) routing.ConnectionID) {
	added.id = connect(peer.Name, peer.DeviceID)
	// The goroutine is needed because the call may come at once, under the mutex.
	added.stopTrustWatch = g.node.Credentials.AfterDistrust(peer, func(cause error) { go g.closeDistrusted(added.id, cause) })
	g.noteAuthenticationLocked(added.authentication)
	g.connectionsByID.Put(added.id, added)
}

func (g *gateway) closeDistrusted(id routing.ConnectionID, cause error) {
	g.mutex.Lock()
	g.router.Close(id, routing.ReasonRevoked, cause.Error())
	g.unlockAndSignal()
}

// closeConnection closes the transport. It may be called more than once.
func (g *gateway) closeConnection(c *connection, reason routing.CloseReason) {
	g.mutex.Lock()
	if g.connectionsByID.Get(c.id) == nil {
		g.mutex.Unlock()
		return
	}
	g.router.Disconnect(c.id, reason)
	g.connectionsByID.Delete(c.id)
	g.unlockAndSignal()
	c.stopTrustWatch()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.transport.close()
}
