package node

import (
	"context"
	"crypto/tls"
	"net"

	"google.golang.org/grpc/credentials"

	"github.com/veltra-depots/ampgrant/internal/common/socket"
)

// transportCredentials puts package socket under TLS. Wrapping the listener and
// the dialer instead would hide the *net.TCPConn on which gRPC sets TCP_USER_TIMEOUT.
type transportCredentials struct {
	credentials.TransportCredentials
}

func newTransportCredentials(config *tls.Config) transportCredentials {
	return transportCredentials{credentials.NewTLS(config)}
}

func (t transportCredentials) ClientHandshake(ctx context.Context, authority string, plain net.Conn) (net.Conn, credentials.AuthInfo, error) {
	wrapped, err := socket.Wrap(plain)
	if err != nil {
		return nil, nil, err
	}
	return t.TransportCredentials.ClientHandshake(ctx, authority, wrapped)
}

func (t transportCredentials) ServerHandshake(plain net.Conn) (net.Conn, credentials.AuthInfo, error) {
	wrapped, err := socket.Wrap(plain)
	if err != nil {
		return nil, nil, err
	}
	return t.TransportCredentials.ServerHandshake(wrapped)
}

func (t transportCredentials) Clone() credentials.TransportCredentials {
	return transportCredentials{t.TransportCredentials.Clone()}
}
