package gateway

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
)

// runHandshake also lets the client receive its session ticket.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) (didResume bool) {
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientEnd, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientEnd.Close()
	serverEnd, err := listener.Accept()
	require.NoError(t, err)
	go func() {
		defer serverEnd.Close()
		_, _ = tls.Server(serverEnd, serverConfig).Write([]byte{0})
	}()
	client := tls.Client(clientEnd, clientConfig)
	_, err = client.Read(make([]byte, 1))
	require.NoError(t, err)
	return client.ConnectionState().DidResume
}

func TestTicketKeysRotate(t *testing.T) {
	authority := pkitest.New(t)
	credentials := authority.NewCredentials(pki.RoleGateway, "gateway")
	issuedAt := time.Now()
	newServerConfig := func(secret []byte, ageDays int) *tls.Config {
		rotator := ticketKeyRotator{tlsConfig: credentials.ServerConfig(pki.RoleCharger)}
		rotator.updateKeys(credentials.GetTicketSecret(), issuedAt)
		rotator.updateKeys(secret, issuedAt.Add(time.Duration(ageDays)*ticketKeyPeriod))
		return rotator.tlsConfig
	}
	isResumedBy := func(serverConfig *tls.Config) bool {
		clientConfig := authority.NewChargerConfig("a")
		require.False(t, runHandshake(t, newServerConfig(credentials.GetTicketSecret(), 0), clientConfig))
		return runHandshake(t, serverConfig, clientConfig)
	}
	for ageDays, expected := range map[int]bool{-2: false, -1: true, 0: true, 7: true, 8: false} {
		require.Equal(t, expected, isResumedBy(newServerConfig(credentials.GetTicketSecret(), ageDays)), "age of %d days", ageDays)
	}
	require.False(t, isResumedBy(newServerConfig([]byte("another cluster's secret"), 0)))
}
