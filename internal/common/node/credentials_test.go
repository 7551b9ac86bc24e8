package node

import (
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
)

func TestHandshakeThatOverlapsARenewalLeavesNoConnectionWithTheOldKey(t *testing.T) {
	authority, directory := pkitest.New(t), t.TempDir()
	require.NoError(t, authority.NewCredentials(pki.RoleAPI, "api-1").Save(directory))
	loaded, err := pki.Load(directory)
	require.NoError(t, err)
	transport := (&Node{Credentials: loaded}).newTransportCredentials(func() *tls.Config { return loaded.ClientConfig(pki.RoleStore) }, nil)
	clientSide, serverSide := net.Pipe()
	result := make(chan error, 1)
	go func() {
		defer clientSide.Close()
		_, _, err := transport.ClientHandshake(t.Context(), loaded.ClientConfig(pki.RoleStore).ServerName, clientSide)
		result <- err
	}()

	serverConfig := authority.NewCredentials(pki.RoleStore, "store-1").ServerConfig(pki.RoleAPI)
	serverConfig.NextProtos = grpcProtocols
	server := tls.Server(serverSide, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		require.NoError(t, authority.ReissueNode(directory, false, pki.LeafOptions{}))
		for range 2 {
			_, err := loaded.Reload()
			require.NoError(t, err)
		}
		return serverConfig.GetConfigForClient(hello)
	}})
	require.NoError(t, server.Handshake())
	_, _ = io.Copy(io.Discard, serverSide)

	require.ErrorIs(t, <-result, errKeyChanged)
}
