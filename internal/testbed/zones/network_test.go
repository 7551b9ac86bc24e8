package zones

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/proxy"
)

type arrival struct {
	packet []byte
	delay  time.Duration
}

func buildPacket(source, destination string, sequence int) []byte {
	header := append(make([]byte, 0, minHeaderBytes), 0x45)[:sourceOffset]
	return slices.Concat(header, netip.MustParseAddr(source).AsSlice(), netip.MustParseAddr(destination).AsSlice(), []byte{byte(sequence >> 8), byte(sequence)})
}

// forwardPackets sends count packets at one instant.
func forwardPackets(t *testing.T, config Config, blocked []proxy.Link, source, destination string, count int) (arrivals []arrival) {
	synctest.Test(t, func(t *testing.T) {
		device, kernel := net.Pipe()
		forwarder := startForwarding(config, 1, device)
		forwarder.addBlocks(blocked, 1)
		startTime := time.Now()
		go func() {
			defer forwarder.close()
			for sequence := range count {
				_, err := kernel.Write(buildPacket(source, destination, sequence))
				assert.NoError(t, err)
			}
			time.Sleep(time.Second)
		}()
		buffer := make([]byte, maxPacketBytes)
		for length, err := kernel.Read(buffer); err == nil; length, err = kernel.Read(buffer) {
			arrivals = append(arrivals, arrival{slices.Clone(buffer[:length]), time.Since(startTime)})
		}
	})
	return arrivals
}

func TestPacketsBetweenZonesAreDelayedAndLostButNotReordered(t *testing.T) {
	config := Config{RoundTrip: 70 * time.Millisecond, Jitter: 10 * time.Millisecond, LossPercent: 10}
	arrivals := forwardPackets(t, config, nil, "10.200.1.5", "10.201.3.7", 2000)
	assert.InDelta(t, 1800, len(arrivals), 50)
	assert.Equal(t, buildPacket("10.201.1.5", "10.200.3.7", 0)[:minHeaderBytes], arrivals[0].packet[:minHeaderBytes])
	assert.True(t, slices.IsSortedFunc(arrivals, func(a, b arrival) int { return slices.Compare(a.packet, b.packet) }))
	assert.GreaterOrEqual(t, arrivals[0].delay, 35*time.Millisecond)
	assert.InDelta(t, 40*time.Millisecond, arrivals[len(arrivals)-1].delay, float64(time.Millisecond))
}

func TestPacketsWithinAZoneAreNeitherDelayedNorLost(t *testing.T) {
	arrivals := forwardPackets(t, Config{RoundTrip: 70 * time.Millisecond, LossPercent: 50}, nil, "10.200.2.5", "10.201.2.7", 100)
	require.Len(t, arrivals, 100)
	assert.Zero(t, arrivals[99].delay)
}

func TestBlockedLinkDropsOnlyItsDirection(t *testing.T) {
	config, blocked := Config{RoundTrip: time.Millisecond}, []proxy.Link{{From: "10.200.1.5", To: "10.200.2.7"}}
	assert.Empty(t, forwardPackets(t, config, blocked, "10.200.1.5", "10.201.2.7", 1))
	assert.Len(t, forwardPackets(t, config, blocked, "10.200.2.7", "10.201.1.5", 1), 1)
	assert.Empty(t, forwardPackets(t, config, nil, "10.200.1.5", "10.201.9.7", 1), "there is no such zone")
}

func TestNetworkRefusesToChangeANamespaceThatItDidNotCreate(t *testing.T) {
	_, err := Start(t.Context(), Config{RoundTrip: time.Millisecond, CongestionControl: "cubic"}, 1)
	assert.EqualError(t, err, "zones need a new network namespace")
}
