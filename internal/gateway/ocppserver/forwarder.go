package ocppserver

import (
	"context"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/gateway/billingqueue"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

const (
	orphanPollInterval = time.Second
	// maxForwarderCount bounds a gateway's connections to the CSMS for chargers that are not connected.
	maxForwarderCount = 4096
	// maxClaimCount spreads the queues of a failed gateway among the others, and their dials over time.
	maxClaimCount = 256
)

// forwardOrphans delivers the billing messages of chargers that no gateway serves, until ctx ends.
func (s *Server) forwardOrphans(ctx context.Context) {
	for wait.Sleep(ctx, orphanPollInterval) == nil {
		// The next poll repeats a failed one, and the store's metrics show the backlog.
		claimed, _ := s.config.Upstream.Outbox.ClaimOrphans(ctx, min(maxClaimCount, maxForwarderCount-int(s.forwarderCount.Load())))
		for _, orphan := range claimed {
			if stored, exists := s.relays.Load(orphan.Claim.ChargerID); !exists || !stored.(*relay).takeOver(orphan.Claim) {
				s.startForwarder(ctx, orphan)
			}
		}
	}
}

// takeOver reports whether r will see to the messages under claim, which may be its own.
func (r *relay) takeOver(claim recordclient.Claim) (isResponsible bool) {
	r.update(func(time.Time) {
		// A relay that has ended releases its own claim, which makes the queue an orphan again.
		ownClaim, _ := r.queue.GetClaim()
		if isResponsible = ownClaim == claim; !r.isClosing && r.ctx.Err() == nil {
			isResponsible = true
			r.proxy.HandleQueueChange()
		}
	})
	return isResponsible
}

func (s *Server) startForwarder(ctx context.Context, orphan recordclient.ClaimedQueue) {
	r := s.newRelay(orphan.Claim.ChargerID, billingqueue.NewClaimed(s.config.Upstream.Outbox, orphan.Claim), &sync.Mutex{}, csms.NewForwarder(orphan.Queue))
	s.forwarderCount.Add(1)
	go func() {
		defer s.forwarderCount.Add(-1)
		defer context.AfterFunc(ctx, r.stopForSuccessor)()
		r.update(func(time.Time) {})
		r.run(nil)
	}()
}
