package gateway

import (
	"context"
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// A planned charger may charge once it has connected, and only the store would tell the next owner of that (S20).
// So its upgrade waits until the owner has stored its binding.

const (
	// plannedBindingTimeout covers a write over a site's uplink.
	plannedBindingTimeout     = 3 * time.Second
	plannedBindingCheckPeriod = 10 * time.Millisecond
)

// BindPlannedCharger shows the owner a connection without frames, which makes it bind the device.
func (r ocppRouter) BindPlannedCharger(ctx context.Context, peer pki.Peer) error {
	g := r.gateway
	isPlanned := func() bool {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		return g.router.IsPlanned(peer.Name)
	}
	if !isPlanned() {
		return nil
	}
	defer r.Detach(r.addConnection(peer, discardingTransport{}), routing.ReasonDisconnected)
	ctx, cancel := context.WithTimeout(ctx, plannedBindingTimeout)
	defer cancel()
	for isPlanned() {
		if wait.Sleep(ctx, plannedBindingCheckPeriod) != nil {
			return fmt.Errorf("charger %q is planned, and the store has not saved its first connection within %v", peer.Name, plannedBindingTimeout)
		}
	}
	return nil
}

type discardingTransport struct{}

func (discardingTransport) writeFrame(*chargerpb.Downlink, []byte) error { return nil }
func (discardingTransport) Prefetch(int)                                 {}
func (discardingTransport) close()                                       {}
