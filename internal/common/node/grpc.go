package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/stream"
)

const (
	// Static windows turn off gRPC's bandwidth estimation, which sends a ping
	// after nearly every message on a low-latency link. The stream window also
	// bounds what can queue ahead of a safety cut when the receiver is slow.
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 16 << 20
	// Keepalives only close dead connections; each role detects a failed peer
	// sooner with its own heartbeats. 10 s is the least that gRPC clients accept.
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 5 * time.Second
	handshakeTimeout  = 3 * time.Second
)

// reconnectBackoff is short, because a restarted peer is unusable until the next
// attempt, and a cluster has few nodes.
var reconnectBackoff = backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 200 * time.Millisecond}

// NewGRPCServer returns a server that accepts only nodes with an allowed role.
func (n *Node) NewGRPCServer(allowed ...pki.Role) *Server {
	streams := stream.NewServer()
	return &Server{streams: streams, calls: grpc.NewServer(
		grpc.Creds(n.newTransportCredentials(func() *tls.Config { return n.Credentials.ServerConfig(allowed...) }, streams)),
		grpc.InTapHandle(n.siteQuotas.admitCall),
		grpc.StreamInterceptor(interceptSiteStream),
		grpc.UnaryInterceptor(newResponseInterceptor()),
		grpc.ForceServerCodecV2(codec{}),
		grpc.MaxRecvMsgSize(stream.MaxMessageBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2, PermitWithoutStream: true}),
		grpc.WaitForHandlers(true),
	)}
}

// Dial returns a client of the node at address, which must have the role server.
// It connects in the background, at once, and reconnects when next used. The
// caller closes it.
func (n *Node) Dial(address string, server pki.Role) (*Client, error) {
	return n.newClient(address, func() *tls.Config { return n.Credentials.ClientConfig(server) })
}

// DialNode is Dial for the one node whose certificate has name. Another may have taken its address.
func (n *Node) DialNode(address string, server pki.Role, name string) (*Client, error) {
	return n.newClient(address, func() *tls.Config {
		config := n.Credentials.ClientConfig(server)
		verifyRole := config.VerifyConnection
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if identity, err := pki.GetPeer(state); err == nil && identity.Name != name {
				return fmt.Errorf("the node at %s is %q, expected %q", address, identity.Name, name)
			}
			return verifyRole(state)
		}
		return config
	})
}

func (n *Node) newClient(address string, newTLSConfig func() *tls.Config) (*Client, error) {
	transport := n.newTransportCredentials(newTLSConfig, nil)
	// The passthrough scheme leaves name resolution to each dial.
	connection, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(transport),
		grpc.WithContextDialer(n.dialPeer),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(stream.MaxMessageBytes)),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnectBackoff, MinConnectTimeout: handshakeTimeout + n.GetOpeningAllowance()}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout, PermitWithoutStream: true}),
		grpc.WithIdleTimeout(0),
	)
	if err != nil {
		return nil, err
	}
	connection.Connect()
	ctx, cancel := context.WithCancel(context.Background())
	return &Client{ClientConn: connection, address: address, transport: transport, ctx: ctx, cancel: cancel, spares: make(chan *stream.Spare)}, nil
}

// DialTCP connects to address from Options.SourceAddress.
func (n *Node) DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return n.dialer.DialContext(ctx, "tcp", address)
}

type localPeerKey struct{}

// WithLocalPeer names the caller of a handler that this process calls directly.
func WithLocalPeer(ctx context.Context, caller pki.Peer) context.Context {
	return context.WithValue(ctx, localPeerKey{}, caller)
}

// GetPeer returns the identity of the caller of the gRPC handler that received ctx.
// Its error is a gRPC status.
func GetPeer(ctx context.Context) (pki.Peer, error) {
	if caller, isLocal := ctx.Value(localPeerKey{}).(pki.Peer); isLocal {
		return caller, nil
	}
	var tlsInfo credentials.TLSInfo
	if caller, ok := peer.FromContext(ctx); ok {
		tlsInfo, _ = caller.AuthInfo.(credentials.TLSInfo)
	}
	identity, err := pki.GetPeer(tlsInfo.State)
	if err != nil {
		return pki.Peer{}, status.Error(codes.Unauthenticated, err.Error())
	}
	return identity, nil
}

// RequireRole returns a gRPC status error unless the caller has an allowed role.
func RequireRole(ctx context.Context, allowed ...pki.Role) error {
	identity, err := GetPeer(ctx)
	if err != nil {
		return err
	}
	if err := identity.CheckRole(allowed...); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return nil
}

// ListenUDP opens a socket on a free port of Options.SourceAddress.
func (n *Node) ListenUDP() (*net.UDPConn, error) {
	var local net.UDPAddr
	if source, isSet := n.dialer.LocalAddr.(*net.TCPAddr); isSet {
		local.IP = source.IP
	}
	return net.ListenUDP("udp", &local)
}
