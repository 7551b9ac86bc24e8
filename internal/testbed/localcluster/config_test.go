package localcluster

import (
	"net"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

func newFleet(chargerCount int) *topology.Fleet {
	return &topology.Fleet{Depots: []topology.Depot{{Chargers: make([]topology.Charger, chargerCount)}}}
}

func TestDefaultCounts(t *testing.T) {
	for chargerCount, expected := range map[int][2]int{0: {2, 1}, 300: {2, 1}, 20_000: {3, 2}, 60_000: {6, 6}} {
		config := Config{Fleet: newFleet(chargerCount)}
		require.NoError(t, config.applyDefaults(layout{}))
		assert.Equal(t, expected, [2]int{config.GatewayCount, config.SimulatorCount}, "%d chargers", chargerCount)
	}
}

func TestDefaultGatewaysCanLoseOneWithinTheOpenFileLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chargerCount := rapid.IntRange(0, 600_000).Draw(t, "chargerCount")
		assert.LessOrEqual(t, chargerCount, (getDefaultGatewayCount(chargerCount)-1)*maxChargersPerProcess)
	})
}

func TestBadCountsAreRefused(t *testing.T) {
	config := Config{Fleet: newFleet(60_000), GatewayCount: 3}
	assert.ErrorContains(t, config.applyDefaults(layout{}), "gateway count 3 is too low for 60000 chargers")
	config = Config{Fleet: newFleet(1), StoreCount: 5}
	assert.ErrorContains(t, config.applyDefaults(layout{StorePorts: []int{1, 2, 3}}), "store count 5 differs from the 3 stores")
}

func TestDemoFleetIsValid(t *testing.T) {
	fleet := NewDemoFleet()
	require.NoError(t, fleet.Validate())
	assert.Equal(t, 300, fleet.CountChargers())
}

func TestResumedChargersMustStayInTheirSimulator(t *testing.T) {
	c := &Cluster{config: Config{Directory: t.TempDir()}, isResumed: true}
	require.NoError(t, writeJSON(filepath.Join(c.config.Directory, TopologyFileName), NewDemoFleet()))
	c.simulatorIndexes = assignSimulators(NewDemoFleet(), 2)
	assert.NoError(t, c.checkSimulatorsKeepChargers(layout{SimulatorCount: 2}))
	assert.ErrorContains(t, c.checkSimulatorsKeepChargers(layout{SimulatorCount: 1}), "would move from sim-1, which has its key, to sim-2")
}

func TestLayoutOfAnotherVersionIsRefused(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, writeJSON(filepath.Join(directory, layoutFileName), layout{Version: 2}))
	_, err := readLayout(directory)
	assert.ErrorContains(t, err, "has version 2, expected 1")
}

func TestReservedRangesAreExclusiveAndSkipBusyPorts(t *testing.T) {
	first, err := newPortAllocator(0)
	require.NoError(t, err)
	defer first.release()
	for range 2 * rangeCount {
		other, err := newPortAllocator(0)
		require.NoError(t, err)
		assert.NotEqual(t, first.basePort, other.basePort)
		other.release()
	}

	port, err := first.allocate(first.basePort)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", formatAddress(port+1))
	require.NoError(t, err)
	defer listener.Close()
	nextPort, err := first.allocate(first.basePort)
	require.NoError(t, err)
	assert.Greater(t, nextPort, port+1)
}
