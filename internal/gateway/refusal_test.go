package gateway_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSilentConnectionsDoNotKeepAChargerOut(t *testing.T) {
	const maxConnections = 4
	f := newFixture(t, maxConnections)
	for range 2 * maxConnections {
		silent, err := net.Dial("tcp", f.address)
		require.NoError(t, err)
		defer silent.Close()
	}
	require.Eventually(t, func() bool {
		c, err := dialCharger(f.address, f.authority.NewChargerConfig("a"))
		return err == nil && c.Close() == nil
	}, testTimeout, pollInterval)
	require.Positive(t, f.getMetric("evicted_connections_total", ""))
}

func TestIsolatedGatewayRefusesConnectionsBeforeTheirHandshake(t *testing.T) {
	f := newFixture(t, 0)
	f.attachCharger("a")
	f.controller.stop()
	f.waitForMetric("closed_connections_total", "owner_unreachable", 1)
	require.Eventually(t, func() bool {
		for range 50 {
			connection, err := net.Dial("tcp", f.address)
			require.NoError(t, err)
			connection.Close()
		}
		return f.getMetric("refused_handshakes_total", "unavailable") > 0
	}, testTimeout, pollInterval)
}
