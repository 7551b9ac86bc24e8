package gateway_test

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
	"github.com/veltra-depots/ampgrant/pkg/standby"
)

// dialDatagrams returns a socket that, like a NAT, accepts only datagrams from address.
func dialDatagrams(t *testing.T, address netip.AddrPort) *net.UDPConn {
	socket, err := net.DialUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}, net.UDPAddrFromAddrPort(address))
	require.NoError(t, err)
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	t.Cleanup(func() { socket.Close() })
	return socket
}

func writeDatagram(t *testing.T, socket *net.UDPConn, datagram []byte) {
	_, err := socket.Write(datagram)
	require.NoError(t, err)
}

func readDatagram(t *testing.T, socket *net.UDPConn) []byte {
	buffer := make([]byte, standby.MaxDatagramBytes)
	byteCount, err := socket.Read(buffer)
	require.NoError(t, err)
	return buffer[:byteCount]
}

func TestStandbySessionFollowsTheChargerUntilItsKeyIsRevoked(t *testing.T) {
	t.Parallel()
	authority := pkitest.New(t)
	attachments := make(chan *wire.Attachment, 10)
	controller := startController(t, authority, &wire.Claim{DepotId: "north", Epoch: 1, ChargerIds: []string{"a"}}, func(_ context.Context, message *wire.RelayUplink) {
		for _, attachment := range message.Attachments {
			attachments <- attachment
		}
	})
	first, second := startGateway(t, authority, 0), startGatewayAt(t, authority, 0, fmt.Sprintf(":%d", nodetest.ReserveAddress(t).Port))
	second.directory <- newDirectory(controller.address, 1)
	second.waitForMetric("streams", "", 1)

	connection, err := dialCharger(first.address, authority.NewChargerConfig("a"))
	require.NoError(t, err)
	defer connection.Close()
	hello := newHello("a")
	hello.Hello.RequestsStandby = true
	require.NoError(t, connection.sendFrames(hello))
	welcome, err := connection.readFrame()
	require.NoError(t, err)

	// The kernel would answer from 127.0.0.1.
	address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), netip.MustParseAddrPort(second.address).Port())
	socket := dialDatagrams(t, address)
	_, request := standby.NewRequest(welcome.Welcome.Ticket, welcome.Welcome.TicketKey)
	_, forged := standby.NewRequest(welcome.Welcome.Ticket, make([]byte, standby.KeyBytes))
	for _, datagram := range [][]byte{{}, {3, 1, 2}, make([]byte, 2000), forged, request, request} {
		writeDatagram(t, socket, datagram)
	}
	session, payload, err := standby.OpenAccept(readDatagram(t, socket), welcome.Welcome.TicketKey)
	require.NoError(t, err)
	var decoder frame.DownlinkDecoder
	accepted, err := decoder.Decode(payload)
	require.NoError(t, err)
	require.Equal(t, welcome.Welcome.FailureDomain, accepted.Welcome.FailureDomain, "both gateways are on this machine")
	second.waitForMetric("ignored_datagrams_total", "", 5)
	require.Zero(t, second.getMetric("standby_sessions", ""), "a request alone may be a replay")

	receiveFrame := func() *chargerpb.Downlink {
		payload, err := session.Open(readDatagram(t, socket))
		require.NoError(t, err)
		message, err := decoder.Decode(payload)
		require.NoError(t, err)
		return message
	}
	socket = dialDatagrams(t, address)
	datagram, err := session.Seal(nil, newStatus(1))
	require.NoError(t, err)
	writeDatagram(t, socket, datagram)
	attachment := <-attachments
	require.True(t, attachment.IsStandby)
	controller.sendGrant(attachment.ConnectionId, 4)
	require.EqualValues(t, 4, receiveFrame().Grant.GetSequence())

	second.node.Credentials.SetRevokedKeys([][]byte{attachment.DeviceId})
	require.True(t, receiveFrame().Close.GetRefused())
	_, request = standby.NewRequest(welcome.Welcome.Ticket, welcome.Welcome.TicketKey)
	writeDatagram(t, socket, request)
	second.waitForMetric("ignored_datagrams_total", "", 6)
}

// requestTicket returns a connection of charger a, and its first Welcome.
func requestTicket(t *testing.T, authority *pkitest.Authority, address string) (*testCharger, *chargerpb.Welcome) {
	connection, err := dialCharger(address, authority.NewChargerConfig("a"))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	hello := newHello("a")
	hello.Hello.RequestsStandby = true
	require.NoError(t, connection.sendFrames(hello))
	received, err := connection.readFrame()
	require.NoError(t, err)
	return connection, received.Welcome
}

// openStandbySession returns once the session has sent its first Status.
func openStandbySession(t *testing.T, socket *net.UDPConn, welcome *chargerpb.Welcome) {
	_, request := standby.NewRequest(welcome.Ticket, welcome.TicketKey)
	writeDatagram(t, socket, request)
	session, _, err := standby.OpenAccept(readDatagram(t, socket), welcome.TicketKey)
	require.NoError(t, err)
	datagram, err := session.Seal(nil, newStatus(1))
	require.NoError(t, err)
	writeDatagram(t, socket, datagram)
}

func (g *testGateway) connectToController(authority *pkitest.Authority) {
	controller := startController(g.t, authority, &wire.Claim{DepotId: "north", Epoch: 1, ChargerIds: []string{"a"}}, func(context.Context, *wire.RelayUplink) {})
	g.directory <- newDirectory(controller.address, 1)
	g.waitForMetric("streams", "", 1)
}

func TestReplacedStandbySessionIsNotPromptedToReplaceTheOther(t *testing.T) {
	t.Parallel()
	authority := pkitest.New(t)
	g := startGateway(t, authority, 0)
	g.connectToController(authority)
	_, welcome := requestTicket(t, authority, g.address)
	original, clone := dialDatagrams(t, netip.MustParseAddrPort(g.address)), dialDatagrams(t, netip.MustParseAddrPort(g.address))
	openStandbySession(t, original, welcome)
	g.waitForMetric("standby_sessions", "", 1)
	openStandbySession(t, clone, welcome)
	g.waitForMetric("closed_connections_total", "duplicate", 1)
	openStandbySession(t, original, welcome) // A Close would precede the answer to its request.
}

func TestNewTicketSecretReplacesTheTicketsOfConnectedChargers(t *testing.T) {
	t.Parallel()
	authority, directory := pkitest.New(t), filepath.Join(t.TempDir(), "credentials")
	localNode := nodetest.New(t, authority, pki.RoleGateway, "gateway")
	require.NoError(t, localNode.Credentials.Save(directory))
	var err error
	localNode.Credentials, err = pki.Load(directory)
	require.NoError(t, err)
	g := startGatewayAs(t, localNode, 0, nodetest.ReserveAddress(t).String())
	connection, _ := requestTicket(t, authority, g.address)

	require.NoError(t, authority.PrepareGatewayRenewal())
	require.NoError(t, authority.ReissueNode(directory, true, pki.LeafOptions{}))
	for range 2 {
		_, err = localNode.Credentials.Reload()
		require.NoError(t, err)
	}
	g.connectToController(authority)
	received, err := connection.readFrame()
	require.NoError(t, err)
	require.NotNil(t, received.Welcome)
	openStandbySession(t, dialDatagrams(t, netip.MustParseAddrPort(g.address)), received.Welcome)
}
