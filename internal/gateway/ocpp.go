package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/handshake"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/internal/gateway/ocppserver"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// OCPPConfig configures the listener for OCPP chargers.
type OCPPConfig struct {
	// Listener is closed by Run.
	Listener  *net.TCPListener
	TLSConfig *tls.Config
	Server    ocppserver.Config
}

// runOCPPAcceptor accepts OCPP chargers until ctx ends.
func (g *gateway) runOCPPAcceptor(ctx context.Context, config *OCPPConfig) {
	var serving sync.WaitGroup
	defer serving.Wait()
	serving.Go(func() { g.ocppServer.Serve(ctx) })

	a := newAcceptor(g, config.TLSConfig, func() bool { return g.ocppServer.CheckAvailability() != nil })
	a.takeOver = func(admitted *admittedConnection, epoch trustEpoch) error {
		connection, err := a.runOCPPHandshake(admitted, epoch)
		if err == nil {
			g.ocppServer.AddConnection(connection)
		}
		return err
	}
	a.run(ctx, config.Listener)
}

// runOCPPHandshake returns a connection that releases its share of socketPermits when it is closed.
func (a *acceptor) runOCPPHandshake(admitted *admittedConnection, epoch trustEpoch) (*tls.Conn, error) {
	defer admitted.release()
	transport := &permittedConnection{Conn: admitted}
	connection := tls.Server(transport, a.tlsConfig)
	if err := connection.Handshake(); err != nil {
		return nil, err
	}
	g, state := a.gateway, connection.ConnectionState()
	transport.Conn, transport.queued = admitted.Conn, admitted.Connection
	transport.release = sync.OnceFunc(func() {
		g.mutex.Lock()
		delete(g.resumedOCPPSockets, transport)
		g.mutex.Unlock()
		g.socketPermits.Release(1)
	})
	if state.DidResume && len(state.PeerCertificates) > 0 {
		transport.authentication = authentication{epoch: epoch, isByTicket: true}
		g.mutex.Lock()
		g.noteAuthenticationLocked(transport.authentication)
		g.resumedOCPPSockets[transport] = struct{}{}
		g.mutex.Unlock()
	}
	a.countHandshake(state)
	return connection, nil
}

type permittedConnection struct {
	net.Conn
	authentication authentication
	release        func()
	// queued can be evicted until the upgrade, since a password is checked only then.
	queued *handshake.Connection
}

// HandleUpgrade implements ocppserver.UpgradeObserver.
func (c *permittedConnection) HandleUpgrade() {
	c.queued.Forget()
}

func (c *permittedConnection) Close() error {
	defer c.release()
	c.queued.Forget()
	return c.Conn.Close()
}

type ocppTransport struct {
	session *ocppserver.Connection
}

func (t ocppTransport) writeFrame(frame *chargerpb.Downlink, _ []byte) error {
	t.session.Deliver(frame)
	return nil
}

func (t ocppTransport) close() {
	t.session.Close()
}

// ocppRouter implements ocppserver.Router. To the router, a session is a charger that
// has sent its Hello.
type ocppRouter struct {
	gateway *gateway
}

func (r ocppRouter) IsIsolated() bool {
	return r.gateway.isIsolated.Load()
}

func (r ocppRouter) IsDeviceExpected(peer pki.Peer) bool {
	r.gateway.mutex.Lock()
	defer r.gateway.mutex.Unlock()
	return r.gateway.router.IsDeviceExpected(peer.Name, peer.DeviceID)
}

func (r ocppRouter) Attach(peer pki.Peer, session *ocppserver.Connection) routing.ConnectionID {
	g := r.gateway
	added := &connection{transport: ocppTransport{session}}
	g.mutex.Lock()
	defer g.unlockAndSignal()
	g.addConnectionLocked(added, peer, g.router.Connect)
	g.router.HandleFrame(added.id, &chargerpb.Uplink{Hello: &chargerpb.Hello{ProtocolVersion: charger.ProtocolVersion, ChargerId: peer.Name}})
	return added.id
}

func (r ocppRouter) HandleStatus(id routing.ConnectionID, status *chargerpb.Status) {
	r.gateway.mutex.Lock()
	defer r.gateway.unlockAndSignal()
	r.gateway.router.HandleFrame(id, &chargerpb.Uplink{Status: status})
}

func (r ocppRouter) Detach(id routing.ConnectionID, reason routing.CloseReason) {
	r.gateway.mutex.Lock()
	c := r.gateway.connectionsByID[id]
	r.gateway.mutex.Unlock()
	if c != nil {
		r.gateway.closeConnection(c, reason)
	}
}
