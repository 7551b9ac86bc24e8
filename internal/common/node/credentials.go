package node

import (
	"context"
	"crypto/tls"
	"errors"
	"net"

	"google.golang.org/grpc/credentials"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/socket"
)

// transportCredentials puts package socket under TLS. Wrapping the listener and
// the dialer instead would hide the *net.TCPConn on which gRPC sets TCP_USER_TIMEOUT.
type transportCredentials struct {
	credentials.TransportCredentials
	node *Node
	// getConfig is called for each handshake, which thus has the current certificates.
	getConfig func() *tls.Config
}

func (n *Node) newTransportCredentials(getConfig func() *tls.Config) transportCredentials {
	return transportCredentials{credentials.NewTLS(getConfig()), n, getConfig}
}

func (t transportCredentials) ClientHandshake(ctx context.Context, authority string, plain net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return t.runHandshake(plain, func(current credentials.TransportCredentials, wrapped net.Conn) (net.Conn, credentials.AuthInfo, error) {
		return current.ClientHandshake(ctx, authority, wrapped)
	})
}

func (t transportCredentials) ServerHandshake(plain net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return t.runHandshake(plain, credentials.TransportCredentials.ServerHandshake)
}

func (t transportCredentials) Clone() credentials.TransportCredentials {
	return t
}

// runHandshake returns a connection that closes itself when its peer is no longer trusted.
func (t transportCredentials) runHandshake(
	plain net.Conn, handshake func(credentials.TransportCredentials, net.Conn) (net.Conn, credentials.AuthInfo, error),
) (net.Conn, credentials.AuthInfo, error) {
	wrapped, err := socket.Wrap(plain)
	if err != nil {
		return nil, nil, err
	}
	secure, info, err := handshake(credentials.NewTLS(offerVersions(t.getConfig())), wrapped)
	if err != nil {
		t.node.LogHandshakeFailure(plain.RemoteAddr().String(), err)
		return nil, nil, err
	}
	state := info.(credentials.TLSInfo).State
	peer, err := pki.GetPeer(state)
	if err == nil {
		err = checkPeerVersion(peer, state)
	}
	if err != nil {
		t.node.LogHandshakeFailure(plain.RemoteAddr().String(), err)
		return nil, nil, errors.Join(err, secure.Close())
	}
	stopWatch := t.node.Credentials.AfterDistrust(peer, func(cause error) {
		t.node.Logger.Warn("closing a connection", "peer", peer.Name, "cause", cause)
		plain.Close()
	})
	return &watchedConnection{secure, t.node, stopWatch}, info, nil
}

// watchedConnection is an authenticated connection to another node.
type watchedConnection struct {
	net.Conn
	node      *Node
	stopWatch func()
}

// Read logs the peer's refusal of this node's certificate. In TLS 1.3, a client
// receives it only after its own side of the handshake has succeeded.
func (c *watchedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == remoteAlertOperation {
		c.node.LogHandshakeFailure(c.RemoteAddr().String(), err)
	}
	return count, err
}

func (c *watchedConnection) Close() error {
	c.stopWatch()
	return c.Conn.Close()
}
