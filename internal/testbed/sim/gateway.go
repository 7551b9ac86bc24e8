package sim

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

const (
	// maxHandshakesPerGateway keeps the handshakes of one process from queueing
	// for its CPUs ahead of the grants of connected chargers.
	maxHandshakesPerGateway = 32
	resolvePeriod           = 5 * time.Second
)

// gateway is an address to connect to.
type gateway struct {
	index   int
	address string
	// siteName is empty for a central gateway. A site has no datagramAddress, since it offers no standby sessions.
	siteName       string
	handshakeSlots chan struct{}
	handshakeCount atomic.Int64
	// datagramAddress is nil until address has been resolved.
	datagramAddress atomic.Pointer[netip.AddrPort]
}

func newGateway(index int, address string) *gateway {
	return &gateway{index: index, address: address, handshakeSlots: make(chan struct{}, maxHandshakesPerGateway)}
}

// acquireHandshakeSlot waits for as long as handshakes succeed. A device that left a healthy
// gateway because of the simulator's own queue would need a second handshake to return.
func (g *gateway) acquireHandshakeSlot(ctx context.Context) error {
	for {
		previousCount := g.handshakeCount.Load()
		select {
		case g.handshakeSlots <- struct{}{}:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(handshakeTimeout):
		}
		if g.handshakeCount.Load() == previousCount {
			return fmt.Errorf("no handshake has succeeded for %v", handshakeTimeout)
		}
	}
}

func (g *gateway) getDatagramAddress() netip.AddrPort {
	if address := g.datagramAddress.Load(); address != nil {
		return *address
	}
	return netip.AddrPort{}
}

// resolveGateways runs until the fleet stops. A device cannot wait for DNS under its mutex.
func (f *fleet) resolveGateways() {
	for delay := time.Duration(0); wait.Sleep(f.ctx, delay) == nil; delay = resolvePeriod {
		for _, g := range f.gateways {
			if resolved, err := net.ResolveUDPAddr("udp", g.address); err == nil {
				g.datagramAddress.Store(new(netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), resolved.AddrPort().Port())))
			}
		}
	}
}
