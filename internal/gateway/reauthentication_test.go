package gateway_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/standby"
)

// sendGatewayRevocation is sendRevocation for the key of a gateway.
func (g *testGateway) sendGatewayRevocation(controller *fakeController) {
	directory := newDirectory(controller.address, 1)
	directory.RevokedKeyIds, directory.TicketSalt, directory.GatewayRevocationRevision = [][]byte{bytes.Repeat([]byte{2}, 32)}, []byte("after"), 7
	sendAll(g.directory, []*wire.Directory{directory, directory})
}

// requireReauthentication reads up to a Close after which the charger reconnects, and fails on a ticket unless allowsTicket is set.
func requireReauthentication(t *testing.T, c *testCharger, allowsTicket bool) {
	for {
		received, err := c.readFrame()
		require.NoError(t, err)
		require.True(t, allowsTicket || received.Welcome == nil, "a ticket would outlast the connection")
		if received.Close != nil {
			assert.Contains(t, received.Close.Reason, "reauthenticate")
			assert.False(t, received.Close.Refused)
			return
		}
	}
}

func TestGatewayRevocationEndsOnlyTheConnectionsThatTicketsOpened(t *testing.T) {
	f := newFixture(t, 0)
	f.waitForMetric("streams", "", 1)
	config := f.authority.NewChargerConfig("a")
	full, resumed := f.dialForTicket(config), f.dialForTicket(config)
	require.True(t, resumed.ConnectionState().DidResume)
	f.sendRevocation(f.testGateway, "of a device")
	received, err := resumed.readFrame()
	require.NoError(t, err)
	require.NotNil(t, received.Welcome, "a device's revocation closes nothing")
	ticket, socket := received.Welcome.CloneVT(), dialDatagrams(t, netip.MustParseAddrPort(f.address))
	openStandbySession(t, socket, ticket)
	f.waitForMetric("standby_sessions", "", 1)

	f.sendGatewayRevocation(f.controller)

	_, request := standby.NewRequest(ticket.Ticket, ticket.TicketKey)
	writeDatagram(t, socket, request)
	f.waitForMetric("ignored_datagrams_total", "", 1)
	requireReauthentication(t, resumed, false)
	f.waitForMetric("closed_connections_total", "reauthenticate", 2)
	assert.Zero(t, f.getMetric("standby_sessions", ""))
	assert.EqualValues(t, 1, f.getMetric("connections", ""))
	assert.False(t, full.ConnectionState().DidResume)
}

func TestSessionThatStartsAfterTheRevocationWithAnEarlierTicketIsClosed(t *testing.T) {
	f := newFixture(t, 0)
	f.waitForMetric("streams", "", 1)
	config := f.authority.NewChargerConfig("a")
	f.dialForTicket(config)
	resumed := f.dialForTicket(config)
	_, welcome := requestTicket(t, f.authority, f.address)
	socket := dialDatagrams(t, netip.MustParseAddrPort(f.address))
	_, request := standby.NewRequest(welcome.Ticket, welcome.TicketKey)
	writeDatagram(t, socket, request)
	session, _, err := standby.OpenAccept(readDatagram(t, socket), welcome.TicketKey)
	require.NoError(t, err)
	f.sendGatewayRevocation(f.controller)
	requireReauthentication(t, resumed, false)

	datagram, err := session.Seal(nil, newStatus(1))
	require.NoError(t, err)
	writeDatagram(t, socket, datagram)

	f.waitForMetric("closed_connections_total", "reauthenticate", 2)
}

func TestGatewayRevocationEndsResumedOCPPConnections(t *testing.T) {
	t.Parallel()
	g := startOCPPGateway(t, "a")
	g.waitForMetric("streams", "", 1)
	config := g.authority.GetChargerIssuer().OCPPClientConfig()
	// TLS 1.2 delivers the ticket in the handshake.
	config.MaxVersion, config.ClientSessionCache = tls.VersionTLS12, tls.NewLRUClientSessionCache(1)
	config.GetClientCertificate = g.authority.NewChargerConfig("a").GetClientCertificate
	var connection *tls.Conn
	for range 2 {
		var err error
		connection, err = tls.Dial("tcp", g.address, config)
		require.NoError(t, err)
		defer connection.Close()
	}
	require.True(t, connection.ConnectionState().DidResume)
	_, err := io.WriteString(connection, "GET /a HTTP/1.1\r\n")
	require.NoError(t, err)

	g.sendGatewayRevocation(g.controller)

	require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Minute)))
	_, _ = io.ReadAll(connection)
	g.waitForMetric("reauthentications_total", "", 1)
}

func TestLeakInTheCertificateReconnectsEveryNativeCharger(t *testing.T) {
	t.Parallel()
	authority, directory := pkitest.New(t), filepath.Join(t.TempDir(), "credentials")
	localNode := nodetest.New(t, authority, pki.RoleGateway, "gateway")
	require.NoError(t, localNode.Credentials.Save(directory))
	var err error
	localNode.Credentials, err = pki.Load(directory)
	require.NoError(t, err)
	g := startGatewayAs(t, localNode, 0, nodetest.ReserveAddress(t).String())
	g.connectToController(authority)
	connection, _ := requestTicket(t, authority, g.address)

	require.NoError(t, authority.RevokeGateway("other"))
	require.NoError(t, authority.ReissueNode(directory, true, pki.LeafOptions{}))
	for range 2 {
		_, err = localNode.Credentials.Reload()
		require.NoError(t, err)
	}

	requireReauthentication(t, connection, true)
}
