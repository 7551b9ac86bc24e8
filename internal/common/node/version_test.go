package node

import (
	"crypto/tls"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/credentials"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
)

func TestNodeWithoutACommonVersionIsRefusedInBothDirections(t *testing.T) {
	authority := pkitest.New(t)
	newNode := func(role pki.Role, name string) *Node {
		return &Node{Logger: slog.New(slog.DiscardHandler), Credentials: authority.NewCredentials(role, name)}
	}
	server, client := newNode(pki.RoleStore, "store-1"), newNode(pki.RoleAPI, "api-1")
	getServerConfig := func() *tls.Config { return server.Credentials.ServerConfig(pki.RoleAPI) }
	getClientConfig := func() *tls.Config { return client.Credentials.ClientConfig(pki.RoleStore) }
	runHandshake := func(serverSide, clientSide credentials.TransportCredentials) (serverErr, clientErr error) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		dialed, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer dialed.Close()
		accepted, err := listener.Accept()
		require.NoError(t, err)
		defer accepted.Close()
		serverErrors := make(chan error)
		go func() {
			_, _, err := serverSide.ServerHandshake(accepted)
			serverErrors <- err
		}()
		_, _, clientErr = clientSide.ClientHandshake(t.Context(), getClientConfig().ServerName, dialed)
		return <-serverErrors, clientErr
	}

	serverErr, clientErr := runHandshake(server.newTransportCredentials(getServerConfig, nil), client.newTransportCredentials(getClientConfig, nil))
	assert.NoError(t, serverErr)
	assert.NoError(t, clientErr)
	// The first release used gRPC's plain TLS credentials.
	serverErr, _ = runHandshake(server.newTransportCredentials(getServerConfig, nil), credentials.NewTLS(getClientConfig()))
	assert.ErrorContains(t, serverErr, "api-1 runs a release that speaks none of this node's versions")
	_, clientErr = runHandshake(credentials.NewTLS(getServerConfig()), client.newTransportCredentials(getClientConfig, nil))
	assert.ErrorContains(t, clientErr, "store-1 runs a release that speaks none of this node's versions")
}
