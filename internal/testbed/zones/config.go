// Package zones puts the servers of a local cluster into three zones, and delays and drops
// the IP packets between them. Unlike a TCP proxy, that leaves the nodes' own TCP to see the
// round trip and to react to loss. It needs Linux, root and the ip program of iproute2.
package zones

import (
	"fmt"
	"net/netip"
	"slices"
	"time"
)

// Count is the number of zones. They are numbered from 1.
const Count = 3

const maxRoundTrip, minMegabitsPerSecond = time.Second, 0.01

// CongestionControls lists the values of Config.CongestionControl.
var CongestionControls = []string{"cubic", "bbr"}

// Config describes the links between zones. A RoundTrip of 0 means no zones.
type Config struct {
	RoundTrip time.Duration
	// Jitter is the most that is added to a round trip. It reorders no packets.
	Jitter time.Duration
	// LossPercent applies to each direction.
	LossPercent       float64
	CongestionControl string
	// MegabitsPerSecond, unless it is 0, limits each direction between two zones.
	MegabitsPerSecond float64
	// NearRoundTrip, unless it is 0, is that between the zones 1 and 2, which then have no jitter, loss or limit.
	NearRoundTrip time.Duration
}

// IsEnabled reports whether there are zones.
func (c Config) IsEnabled() bool {
	return c.RoundTrip != 0
}

// Validate names the first value that is out of range.
func (c Config) Validate() error {
	switch {
	case c.RoundTrip < 0 || c.RoundTrip > maxRoundTrip:
		return fmt.Errorf("zone round trip %v is not between 0 and %v", c.RoundTrip, maxRoundTrip)
	case c.Jitter < 0 || c.Jitter > maxRoundTrip:
		return fmt.Errorf("zone jitter %v is not between 0 and %v", c.Jitter, maxRoundTrip)
	case !(c.LossPercent >= 0 && c.LossPercent < 100):
		return fmt.Errorf("zone loss of %v percent is not at least 0 and below 100", c.LossPercent)
	case c.NearRoundTrip < 0 || c.NearRoundTrip > c.RoundTrip:
		return fmt.Errorf("near round trip %v is not between 0 and the zone round trip of %v", c.NearRoundTrip, c.RoundTrip)
	case !(c.MegabitsPerSecond == 0 || c.MegabitsPerSecond >= minMegabitsPerSecond):
		return fmt.Errorf("zone rate of %v Mbit/s is neither 0 nor at least %v", c.MegabitsPerSecond, minMegabitsPerSecond)
	case !slices.Contains(CongestionControls, c.CongestionControl):
		return fmt.Errorf("congestion control %q is not one of %v", c.CongestionControl, CongestionControls)
	}
	return nil
}

// getLinkConfig returns the Config of the link between two different zones.
func (c Config) getLinkConfig(from, to byte) Config {
	if c.NearRoundTrip > 0 && from < Count && to < Count {
		return Config{RoundTrip: c.NearRoundTrip}
	}
	return c
}

// A host owns 10.200.ZONE.NUMBER, and the others dial 10.201.ZONE.NUMBER, which is routed to a TUN device.
// Zone 0 has the process that runs the Network.
const (
	firstOctet                = 10
	ownedOctet, dialedOctet   = 200, 201
	ownedPrefix, dialedPrefix = "10.200.0.0/16", "10.201.0.0/16"
	defaultSourceAddress      = "10.200.0.1"
)

// GetHostAddresses returns the address on which a host listens and from which it connects, and the one that others dial.
func GetHostAddresses(zone, number int) (owned, dialed string) {
	format := func(octet byte) string {
		return netip.AddrFrom4([4]byte{firstOctet, octet, byte(zone), byte(number)}).String()
	}
	return format(ownedOctet), format(dialedOctet)
}
