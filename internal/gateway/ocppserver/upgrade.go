package ocppserver

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/gobwas/ws"

	"github.com/veltra-depots/ampgrant/internal/common/passwordfile"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/gateway/billingqueue"
	"github.com/veltra-depots/ampgrant/internal/gateway/polled"
	"github.com/veltra-depots/ampgrant/internal/gateway/wsconn"
)

const (
	upgradeTimeout = 10 * time.Second
	maxHeaderBytes = 8 << 10
)

var errPasswordsUnknown = errors.New("this gateway has not yet read the passwords from the store; use another one")

// PendingConnection is a TLS connection before its upgrade. It has the method ConnectionState of a tls.Conn.
type PendingConnection interface {
	net.Conn
	// Detach moves an authenticated connection to the event loop, and calls start with its paused socket and the plaintext
	// that Read has not returned. The result of start ends the connection. Close is called only if Detach fails or is not called.
	Detach(start func(socket *polled.Socket, unread []byte) (shutDown func())) error
}

type pendingConnectionKey struct{}

// AddConnection takes over a connection whose handshake is complete.
func (s *Server) AddConnection(connection PendingConnection) {
	select {
	case s.listener.connections <- connection:
	case <-s.listener.closed:
		connection.Close()
	}
}

func (s *Server) upgrade(writer http.ResponseWriter, request *http.Request) {
	// A refused peer must not keep its share of --max-connections.
	writer.Header().Set("Connection", "close")
	peer, err := authenticate(request, s.config.Passwords, s.node.Credentials, s.node.Logger)
	if err != nil && !errors.Is(err, errPasswordsUnknown) {
		s.node.LogHandshakeFailure(request.RemoteAddr, err)
		writer.Header().Set("WWW-Authenticate", `Basic realm="ocpp"`)
		http.Error(writer, err.Error(), http.StatusUnauthorized)
		return
	}
	if err = cmp.Or(err, s.CheckAvailability()); err == nil {
		err = s.router.BindPlannedCharger(request.Context(), peer)
	}
	if err != nil {
		s.node.LogHandshakeFailure(request.RemoteAddr, err)
		s.setRetryAfter(writer.Header())
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	c := &Connection{server: s, chargerID: peer.Name, deviceID: string(peer.DeviceID), offeredVersions: listOfferedVersions(request)}
	c.hasPassword = len(request.TLS.PeerCertificates) == 0
	if _, wasRefused := s.refusedDeviceIDs.Load(c.deviceID); wasRefused || !s.router.IsDeviceExpected(peer) {
		c.admission = make(chan struct{})
	}
	if upstream := s.config.Upstream; upstream != nil {
		c.queue = billingqueue.New(upstream.Outbox, c.chargerID)
	}
	versions, negotiated := c.chooseVersions(request.Context())
	subprotocol := selectSubprotocol(request, versions)
	if c.charger, err = s.openSocket(writer, request, subprotocol); err != nil {
		s.node.LogHandshakeFailure(request.RemoteAddr, err)
		if negotiated.discard(); c.queue != nil {
			c.queue.Release()
		}
		return
	}
	c.start(peer, parseVersion(subprotocol), negotiated)
}

// openSocket answers the request, and closes its connection after an error.
func (s *Server) openSocket(writer http.ResponseWriter, request *http.Request, subprotocol string) (opened *wsconn.Conn, err error) {
	pending := request.Context().Value(pendingConnectionKey{}).(PendingConnection)
	upgraded, err := wsconn.Upgrade(writer, request, subprotocol)
	if err == nil && subprotocol == "" {
		err = fmt.Errorf("header Sec-WebSocket-Protocol must offer one of %v", subprotocols)
	} else if err != nil {
		pending.Close()
		return nil, err
	}
	detachErr := pending.Detach(func(socket *polled.Socket, unread []byte) func() {
		upgraded.Unread = append(upgraded.Unread, unread...)
		opened = wsconn.NewConn(socket, upgraded, s.largeMessageBudget)
		return opened.ShutDown
	})
	if detachErr != nil {
		pending.Close()
		return nil, detachErr
	}
	if err != nil {
		opened.Close(ws.StatusProtocolError, err.Error())
		opened.Start(wsconn.Discard{})
		return nil, err
	}
	return opened, nil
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
	lacksStored := passwords.LacksStored() // The list may arrive during Authenticate.
	deviceID, err := passwords.Authenticate(identity, password)
	if err != nil {
		logger.Warn("password file not reloaded", "error", err)
	}
	if deviceID == nil && lacksStored {
		return pki.Peer{}, errPasswordsUnknown
	}
	if deviceID == nil {
		return pki.Peer{}, fmt.Errorf("the password of charger %.64q is wrong", identity)
	}
	peer := pki.Peer{Role: pki.RoleCharger, Name: identity, DeviceID: deviceID}
	return peer, credentials.CheckPeer(peer)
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
