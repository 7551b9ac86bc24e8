package delivery

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file counts the leases that have run out, for a metric. The ledger cannot: it ends a lease
// only at a confirmation, and after an outage a renewal or a takeover comes first (S6).

// leaseExpiries has those that TakeExpiryCount has not returned yet.
type leaseExpiries struct {
	count   int
	firstAt unit.Instant
}

// TakeExpiryCount waits for a confirmation after an expiry. Without one there is a successor, which may have renewed the lease, or else counts it.
func (d *Depot) TakeExpiryCount() (count int) {
	if d.expiries.count > 0 && d.Clock.GetConfirmedAt() >= d.expiries.firstAt {
		count, d.expiries.count = d.expiries.count, 0
	}
	return count
}

// CheckLease counts the lease in force once if it has ended.
func (p *Progress) CheckLease(now unit.Instant) {
	if now < p.leaseEndsAt {
		return
	}
	if p.depot.expiries.count++; p.depot.expiries.count == 1 {
		p.depot.expiries.firstAt = now
	}
	p.leaseEndsAt = unit.DistantFuture
}

// recordLease takes a Status that shows the lease which ends at expiresAt on its clock.
func (p *Progress) recordLease(now unit.Instant, status *chargerpb.Status, expiresAt int64) {
	if p.leaseEndsAt = unit.DistantFuture; status.LimitAmps > status.FallbackAmps {
		p.leaseEndsAt = now.Add(time.Duration(expiresAt-status.Clock) * time.Microsecond)
	}
}

// inheritLease takes the first Status with the limit of a predecessor. That lease has run out if the stored target is above the fallback.
func (p *Progress) inheritLease(now unit.Instant, status *chargerpb.Status, hasEnded bool) {
	if p.leaseEndsAt == unit.DistantFuture {
		return
	}
	// The rule version is 0 after a boot.
	if hasEnded && status.RuleVersion != 0 && p.GrantedAmps > unit.Amps(status.FallbackAmps) && !p.Authority.IsUnconfirmed() {
		p.leaseEndsAt = now
		p.CheckLease(now)
	} else if hasEnded {
		p.leaseEndsAt = unit.DistantFuture
	}
}
