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
	"github.com/veltra-depots/ampgrant/internal/gateway/polled"
	"github.com/veltra-depots/ampgrant/internal/gateway/tlsrecord"
	"github.com/veltra-depots/ampgrant/internal/gateway/wsconn"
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

func (a *acceptor) runOCPPHandshake(admitted *admittedConnection, epoch trustEpoch) (*pendingOCPPConnection, error) {
	secured, err := a.secureConnection(admitted)
	if err != nil {
		return nil, err
	}
	g, state := a.gateway, secured.ConnectionState()
	socket := &ocppSocket{gateway: g, shutDownLocked: func() { admitted.Close() }}
	if state.DidResume && len(state.PeerCertificates) > 0 {
		socket.authentication = authentication{epoch: epoch, isByTicket: true}
		g.mutex.Lock()
		g.noteAuthenticationLocked(socket.authentication)
		g.resumedOCPPSockets[socket] = struct{}{}
		g.mutex.Unlock()
	}
	a.countHandshake(state)
	return &pendingOCPPConnection{Conn: secured, queued: admitted.Connection, socket: socket}, nil
}

// ocppSocket holds a share of socketPermits from the handshake of an OCPP connection until its end.
type ocppSocket struct {
	gateway        *gateway
	authentication authentication
	releaseOnce    sync.Once

	mutex sync.Mutex
	// shutDownLocked makes the connection's reader end it.
	shutDownLocked func()
}

func (s *ocppSocket) shutDown() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.shutDownLocked()
}

func (s *ocppSocket) release() {
	s.releaseOnce.Do(func() {
		s.gateway.mutex.Lock()
		delete(s.gateway.resumedOCPPSockets, s)
		s.gateway.mutex.Unlock()
		s.gateway.socketPermits.Release(1)
	})
}

// pendingOCPPConnection implements ocppserver.PendingConnection.
type pendingOCPPConnection struct {
	*tlsrecord.Conn
	// queued can be evicted until the upgrade, since a password is checked only then.
	queued *handshake.Connection
	socket *ocppSocket
}

func (c *pendingOCPPConnection) Detach(start func(*polled.Socket, []byte) func()) error {
	c.queued.Forget()
	c.socket.mutex.Lock()
	defer c.socket.mutex.Unlock()
	detached, err := c.socket.gateway.sockets.Add(polled.Config{
		Connection: c.queued.Conn.(*net.TCPConn), Layer: c.Layer, MaxUnsentBytes: wsconn.MaxUnsentBytes, HandleClose: c.socket.release,
	})
	if err == nil {
		c.socket.shutDownLocked = start(detached, c.Unread)
	}
	return err
}

func (c *pendingOCPPConnection) Close() error {
	defer c.socket.release()
	return c.Conn.Close()
}

type ocppTransport struct {
	session *ocppserver.Connection
}

func (t ocppTransport) writeFrame(frame *chargerpb.Downlink, _ []byte) error {
	t.session.Deliver(frame)
	return nil
}

func (t ocppTransport) Prefetch(depth int) {
	t.session.Prefetch(depth)
}

func (t ocppTransport) close() {
	t.session.Close()
}

// ocppRouter implements ocppserver.Router.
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
	return r.addConnection(peer, ocppTransport{session})
}

func (r ocppRouter) addConnection(peer pki.Peer, frames transport) routing.ConnectionID {
	g := r.gateway
	added := &connection{transport: frames}
	g.mutex.Lock()
	defer g.unlockAndSignal()
	g.addConnectionLocked(added, peer, g.router.ConnectLocal)
	return added.id
}

func (r ocppRouter) HandleStatus(id routing.ConnectionID, status *chargerpb.Status) {
	r.gateway.mutex.Lock()
	defer r.gateway.unlockAndSignal()
	r.gateway.router.HandleFrame(id, &chargerpb.Uplink{Status: status})
}

func (r ocppRouter) Detach(id routing.ConnectionID, reason routing.CloseReason) {
	r.gateway.mutex.Lock()
	c := r.gateway.connectionsByID.Get(id)
	r.gateway.mutex.Unlock()
	if c != nil {
		r.gateway.closeConnection(c, reason)
	}
}
