package node

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/stream"
)

var errKeyChanged = errors.New("this node's key changed during the handshake")

// transportCredentials authenticates the connections of gRPC and of package stream,
// which share a node's port.
type transportCredentials struct {
	credentials.TransportCredentials
	node *Node
	// getConfig is called for each handshake, which thus has the current certificates.
	getConfig func() *tls.Config
	// streams is nil in a client.
	streams *stream.Server
}

func (n *Node) newTransportCredentials(getConfig func() *tls.Config, streams *stream.Server) transportCredentials {
	return transportCredentials{credentials.NewTLS(getConfig()), n, getConfig, streams}
}

func (t transportCredentials) ClientHandshake(ctx context.Context, authority string, plain net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return t.runClientHandshake(ctx, authority, plain, grpcProtocols)
}

func (t transportCredentials) runClientHandshake(ctx context.Context, authority string, plain net.Conn, protocols []string) (net.Conn, credentials.AuthInfo, error) {
	return t.runHandshake(plain, protocols, func(current credentials.TransportCredentials, plain net.Conn) (net.Conn, credentials.AuthInfo, error) {
		return current.ClientHandshake(ctx, authority, plain)
	})
}

func (t transportCredentials) ServerHandshake(plain net.Conn) (net.Conn, credentials.AuthInfo, error) {
	socket, err := stream.NewSocket(plain)
	if err != nil {
		return nil, nil, err
	}
	secure, info, err := t.runHandshake(socket, slices.Concat(grpcProtocols, streamProtocols), credentials.TransportCredentials.ServerHandshake)
	if err != nil {
		return nil, nil, err
	}
	state, maxMessageBytes := info.(credentials.TLSInfo).State, stream.MaxMessageBytes
	if caller, _ := pki.GetPeer(state); caller.Role == pki.RoleSite {
		secure, maxMessageBytes = t.node.siteQuotas.admitConnection(caller.DepotID, secure, socket), maxSiteMessageBytes
	}
	if slices.Contains(grpcProtocols, state.NegotiatedProtocol) {
		return socket.ExposeToCalls(secure), info, nil
	}
	t.streams.Serve(socket, secure, &peer.Peer{Addr: plain.RemoteAddr(), LocalAddr: plain.LocalAddr(), AuthInfo: info}, maxMessageBytes)
	return nil, nil, credentials.ErrConnDispatched
}

func (t transportCredentials) Clone() credentials.TransportCredentials {
	return t
}

// runHandshake returns a connection that closes itself when its peer is no longer trusted.
func (t transportCredentials) runHandshake(
	plain net.Conn, protocols []string, handshake func(credentials.TransportCredentials, net.Conn) (net.Conn, credentials.AuthInfo, error),
) (net.Conn, credentials.AuthInfo, error) {
	ownKeyID := t.node.Credentials.GetKeyID()
	// The configuration itself is modified, because its GetConfigForClient derives from it.
	config := t.getConfig()
	config.NextProtos = slices.Clone(protocols)
	secure, info, err := handshake(credentials.NewTLS(config), plain)
	if err != nil {
		t.node.LogHandshakeFailure(plain.RemoteAddr().String(), err)
		return nil, nil, err
	}
	state := info.(credentials.TLSInfo).State
	peer, err := pki.GetPeer(state)
	if err == nil {
		err = checkPeerVersion(peer, state, protocols)
	}
	if err != nil {
		t.node.LogHandshakeFailure(plain.RemoteAddr().String(), err)
		return nil, nil, errors.Join(err, secure.Close())
	}
	stopWatch := t.node.Credentials.AfterDistrust(peer, func(cause error) {
		t.node.Logger.Warn("closing a connection", "peer", peer.Name, "cause", cause)
		plain.Close()
	})
	// The watch covers only later reloads, and the handshake may have used the previous key.
	if t.node.Credentials.GetKeyID() != ownKeyID {
		stopWatch()
		return nil, nil, errors.Join(errKeyChanged, plain.Close())
	}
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
		c.node.refusedAt.Store(new(time.Now()))
		c.node.LogHandshakeFailure(c.RemoteAddr().String(), err)
	}
	return count, err
}

func (c *watchedConnection) Close() error {
	c.stopWatch()
	return c.Conn.Close()
}
