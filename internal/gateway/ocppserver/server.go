// Package ocppserver is the I/O around ocpp.Session: WebSocket connections of chargers
// and, for a proxy, of their CSMS. Each has a goroutine that reads it.
package ocppserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/passwordfile"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	upgradeTimeout     = 10 * time.Second
	maxHeaderBytes     = 8 << 10
	minCompressedBytes = 4 << 10
)

// Router connects chargers to their depots' owners. It calls no method of a Connection
// from within these.
type Router interface {
	// IsIsolated is true while a new connection is better served by another gateway.
	IsIsolated() bool
	// IsDeviceExpected is false if the owner may refuse peer, as far as its claim shows.
	IsDeviceExpected(peer pki.Peer) bool
	// Attach adds an authenticated connection. The router then passes it frames with
	// Deliver, and ends it with Close.
	Attach(peer pki.Peer, connection *Connection) routing.ConnectionID
	HandleStatus(id routing.ConnectionID, status *chargerpb.Status)
	// Detach may be called more than once.
	Detach(id routing.ConnectionID, reason routing.CloseReason)
}

// Config configures a Server.
type Config struct {
	// Passwords is nil to accept only client certificates.
	Passwords *passwordfile.File
	// Upstream is nil if the gateway answers the chargers' calls itself.
	Upstream *Upstream
}

// Server upgrades TLS connections to OCPP sessions.
type Server struct {
	config   Config
	node     *node.Node
	router   Router
	listener handoffListener
	// lastConnectionID makes the ids of one gateway unique. They are the Unix
	// microseconds of the upgrade, so those of different gateways differ too.
	lastConnectionID atomic.Uint64
	// startedAt is the origin of monotonic times.
	startedAt time.Time
	agreement atomic.Pointer[ocpp.Agreement]
	// agreedAt is the monotonic time of agreement, as a time.Duration.
	agreedAt atomic.Int64

	chargerReader, upstreamReader *messageReader

	// histories maps a device id to its ocpp.DeviceHistory, unless that is the zero value.
	histories sync.Map
	// refusedDeviceIDs is the set of devices that were refused, and have not been admitted since.
	refusedDeviceIDs sync.Map
	// relays maps a charger id to its newest relay, until that has released its claim.
	relays         sync.Map
	forwarderCount atomic.Int64
}

// New returns a server. Serve starts it.
func New(config Config, localNode *node.Node, router Router) *Server {
	listener := handoffListener{connections: make(chan net.Conn), closed: make(chan struct{})}
	listener.close = sync.OnceFunc(func() { close(listener.closed) })
	s := &Server{
		config: config, node: localNode, router: router, listener: listener, startedAt: time.Now(),
		chargerReader: newMessageReader(), upstreamReader: newMessageReader(),
	}
	s.agreement.Store(&ocpp.Agreement{})
	if config.Passwords != nil {
		localNode.WatchFiles("ocpp-passwords", config.Passwords)
	}
	if config.Upstream != nil && config.Upstream.Passwords != nil {
		localNode.WatchFiles("csms-passwords", config.Upstream.Passwords)
	}
	return s
}

// ObserveControllerTime takes the time of day in a message that has just arrived from a controller.
func (s *Server) ObserveControllerTime(controllerTime time.Time) {
	now := time.Now()
	if agreement, exists := ocpp.FindAgreement(controllerTime, now, now.Sub(s.startedAt)); exists {
		s.agreement.Store(&agreement)
		s.agreedAt.Store(int64(now.Sub(s.startedAt)))
	}
}

func (s *Server) checkClock(now time.Time) error {
	return s.agreement.Load().Check(now, now.Sub(s.startedAt))
}

// Serve upgrades connections until ctx ends. Sessions last until the router closes them.
func (s *Server) Serve(ctx context.Context) {
	server := &http.Server{
		Handler:        http.HandlerFunc(s.upgrade),
		ReadTimeout:    upgradeTimeout,
		WriteTimeout:   upgradeTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       s.node.NewHTTPErrorLog(),
		ConnState:      reportUpgrade,
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if s.config.Upstream != nil {
		var forwarding sync.WaitGroup
		defer forwarding.Wait()
		forwarding.Go(func() { s.forwardOrphans(ctx) })
	}
	_ = server.Serve(s.listener) // The listener fails only once it is closed.
}

// AddConnection takes over a connection whose handshake is complete.
func (s *Server) AddConnection(connection *tls.Conn) {
	select {
	case s.listener.connections <- connection:
	case <-s.listener.closed:
		connection.Close()
	}
}

func (s *Server) upgrade(writer http.ResponseWriter, request *http.Request) {
	// A refused peer must not keep its share of --max-connections. An upgrade replaces this.
	writer.Header().Set("Connection", "close")
	peer, err := authenticate(request, s.config.Passwords, s.node.Credentials, s.node.Logger)
	if err != nil {
		s.node.LogHandshakeFailure(request.RemoteAddr, err)
		writer.Header().Set("WWW-Authenticate", `Basic realm="ocpp"`)
		http.Error(writer, err.Error(), http.StatusUnauthorized)
		return
	}
	if err := s.CheckAvailability(); err != nil {
		s.node.LogHandshakeFailure(request.RemoteAddr, err)
		s.setRetryAfter(writer.Header())
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	c := &Connection{server: s, chargerID: peer.Name, deviceID: string(peer.DeviceID), offeredVersions: listOfferedVersions(request)}
	c.hasPassword, c.arrivals = len(request.TLS.PeerCertificates) == 0, make(chan struct{}, 1)
	if _, wasRefused := s.refusedDeviceIDs.Load(c.deviceID); wasRefused || !s.router.IsDeviceExpected(peer) {
		c.admission = make(chan struct{})
	}
	versions, upstreamSocket := c.chooseVersions(request.Context())
	countControlFrame := func() { c.update(c.session.HandleControlFrame) }
	socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{
		Subprotocols: versions,
		// A context would keep a compressor of 1.2 MB for each connection. Profiles are too short to repay the CPU time.
		CompressionMode: websocket.CompressionNoContextTakeover, CompressionThreshold: minCompressedBytes,
		// Firmware libraries send arbitrary origins, and no browser holds a charger's credentials.
		InsecureSkipVerify: true,
		OnPingReceived: func(context.Context, []byte) bool {
			countControlFrame()
			if c.relay != nil {
				c.relay.pinger.Load().forwardPing()
			}
			return true
		},
		OnPongReceived: func(context.Context, []byte) { c.signalArrival(); countControlFrame() },
	})
	if err != nil {
		s.node.LogHandshakeFailure(request.RemoteAddr, err)
		if upstreamSocket != nil {
			_ = upstreamSocket.CloseNow()
		}
		return
	}
	if socket.Subprotocol() == "" {
		err = fmt.Errorf("header Sec-WebSocket-Protocol must offer one of %v", subprotocols)
		s.node.LogHandshakeFailure(request.RemoteAddr, err)
		_ = socket.Close(websocket.StatusProtocolError, err.Error())
		return
	}
	// A new goroutine releases the request and the stack of the HTTP server.
	go c.run(peer, socket, upstreamSocket)
}

// authenticate checks the credentials for the identity, which is the last segment of the path.
func authenticate(request *http.Request, passwords *passwordfile.File, credentials *pki.Credentials, logger *slog.Logger) (pki.Peer, error) {
	identity := request.URL.Path[strings.LastIndexByte(request.URL.Path, '/')+1:]
	if len(request.TLS.PeerCertificates) > 0 {
		peer, err := pki.GetPeer(*request.TLS)
		if err == nil && peer.Name != identity {
			err = fmt.Errorf("the URL must end with %q, the charger id in the certificate", peer.Name)
		}
		return peer, err
	}
	// BasicAuth splits at the first colon, which may be in the charger id.
	username, remainder, _ := request.BasicAuth()
	password, hasPassword := strings.CutPrefix(username+":"+remainder, identity+":")
	switch {
	case passwords == nil:
		return pki.Peer{}, errors.New("a client certificate is required, because the gateway has no --ocpp-passwords")
	case !hasPassword:
		return pki.Peer{}, errors.New("a client certificate, or a password under the charger id that ends the URL, is required")
	}
	deviceID, err := passwords.Authenticate(identity, password)
	if err != nil {
		logger.Warn("password file not reloaded", "error", err)
	}
	if deviceID == nil {
		return pki.Peer{}, fmt.Errorf("the password of charger %.64q is wrong", identity)
	}
	peer := pki.Peer{Role: pki.RoleCharger, Name: identity, DeviceID: deviceID}
	return peer, credentials.CheckPeer(peer)
}

func (s *Server) loadHistory(deviceID string) ocpp.DeviceHistory {
	stored, _ := s.histories.Load(deviceID)
	history, _ := stored.(ocpp.DeviceHistory)
	return history
}

func (s *Server) storeHistory(deviceID string, history ocpp.DeviceHistory) {
	if history == (ocpp.DeviceHistory{}) {
		s.histories.Delete(deviceID)
	} else {
		s.histories.Store(deviceID, history)
	}
}

func (s *Server) newConnectionID(now time.Time) uint64 {
	for {
		last := s.lastConnectionID.Load()
		if next := max(last+1, uint64(now.UnixMicro())); s.lastConnectionID.CompareAndSwap(last, next) {
			return next
		}
	}
}

// handoffListener gives http.Server the connections that the gateway has admitted.
type handoffListener struct {
	connections chan net.Conn
	closed      chan struct{}
	close       func()
}

func (l handoffListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l handoffListener) Close() error {
	l.close()
	return nil
}

func (handoffListener) Addr() net.Addr {
	return &net.TCPAddr{}
}
