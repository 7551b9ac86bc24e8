package gateway_test

import (
	"bytes"
	"crypto/tls"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/standby"
)

// sendRevocation returns once the gateway has applied a directory with one revoked key and salt, which may be empty.
func (f *fixture) sendRevocation(g *testGateway, salt string) {
	directory := newDirectory(f.controller.address, 1)
	directory.RevokedKeyIds, directory.TicketSalt = [][]byte{bytes.Repeat([]byte{1}, 32)}, []byte(salt)
	// The channel has no buffer, so the second send waits for the handler of the first.
	sendAll(g.directory, []*wire.Directory{directory, directory})
}

// dialForTicket returns a connection whose session ticket is in the cache of config.
func (g *testGateway) dialForTicket(config *tls.Config) *testCharger {
	c, hello := g.dial(config), newHello("a")
	hello.Hello.RequestsStandby = true
	require.NoError(g.t, c.sendFrames(hello))
	_, err := c.readFrame()
	require.NoError(g.t, err)
	return c
}

func TestSessionTicketIsValidOnlyUnderItsSalt(t *testing.T) {
	f := newFixture(t, 0)
	config, other := f.authority.NewChargerConfig("a"), startGateway(t, f.authority, 0)
	f.dialForTicket(config)

	for _, salt := range []string{"first", "second"} {
		f.sendRevocation(f.testGateway, salt)
		f.sendRevocation(other, salt)
		require.False(t, f.dialForTicket(config).ConnectionState().DidResume, "a ticket from before salt %q", salt)
		require.True(t, other.dialForTicket(config).ConnectionState().DidResume, "a ticket under salt %q", salt)
	}
}

func TestGatewayResumesNoSessionUntilItKnowsTheSalt(t *testing.T) {
	f := newFixture(t, 0)
	config, started := f.authority.NewChargerConfig("a"), startGateway(t, f.authority, 0)
	f.dialForTicket(config)

	require.False(t, started.dialForTicket(config).ConnectionState().DidResume, "before the first directory")
	f.sendRevocation(started, "")
	require.False(t, started.dialForTicket(config).ConnectionState().DidResume, "with a revoked key and no salt")
}

func TestNewSaltReplacesStandbyTickets(t *testing.T) {
	f := newFixture(t, 0)
	f.waitForMetric("streams", "", 1) // A gateway without a controller ignores every request.
	connection, unsalted := requestTicket(t, f.authority, f.address)
	socket := dialDatagrams(t, netip.MustParseAddrPort(f.address))

	f.sendRevocation(f.testGateway, "salt")

	_, request := standby.NewRequest(unsalted.Ticket, unsalted.TicketKey)
	writeDatagram(t, socket, request)
	f.waitForMetric("ignored_datagrams_total", "", 1)
	received, err := connection.readFrame()
	require.NoError(t, err)
	require.NotNil(t, received.Welcome)
	// A directory without a salt must not bring the unsalted secret back.
	f.sendRevocation(f.testGateway, "")
	openStandbySession(t, socket, received.Welcome)
}

func TestStandbyTicketOutlastsASeriesOfRevocations(t *testing.T) {
	f := newFixture(t, 0)
	f.sendRevocation(f.testGateway, "first")
	f.waitForMetric("streams", "", 1)
	_, welcome := requestTicket(t, f.authority, f.address)

	for _, salt := range []string{"second", "third", "", "fourth"} {
		f.sendRevocation(f.testGateway, salt)
	}

	openStandbySession(t, dialDatagrams(t, netip.MustParseAddrPort(f.address)), welcome)
}
