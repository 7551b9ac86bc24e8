package delivery

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// firstRenewalSpread keeps the renewals after a takeover out of the way of real changes.
	firstRenewalSpread = 500 * time.Millisecond
	// MaxFirstRenewalHold bounds both the wait for ReleaseFirstRenewals and its spread. A charger
	// that stayed responsive has at least 16 s left of its lease, less the time without an owner.
	MaxFirstRenewalHold = time.Second
)

// firstRenewals times the first grant of each native charger in an epoch, unless a change causes one sooner.
type firstRenewals struct {
	// Without a spread, they fall within firstRenewalSpread of their machines' start.
	from   unit.Instant
	spread time.Duration
	// expectedCount chargers were responsive under the predecessor, and unfencedCount of them have not answered their fences.
	expectedCount, unfencedCount int
}

// HoldFirstRenewals postpones them until ReleaseFirstRenewals, or by MaxFirstRenewalHold. It precedes the first Status.
func (d *Depot) HoldFirstRenewals(startedAt unit.Instant) {
	d.firstRenewals.from, d.firstRenewals.spread = startedAt.Add(MaxFirstRenewalHold), MaxFirstRenewalHold
}

// ReleaseFirstRenewals distributes them over spread from now. Progress.Deadline changes for the machines that it retimes.
func (d *Depot) ReleaseFirstRenewals(now unit.Instant, spread time.Duration, machines func(yield func(Machine) bool)) {
	if now >= d.firstRenewals.from {
		return
	}
	d.firstRenewals.from, d.firstRenewals.spread = now, min(max(spread, time.Millisecond), MaxFirstRenewalHold)
	for machine := range machines {
		if n, isNative := machine.(*native); isNative && n.lease.sequence == 0 && n.lease.renewAt != unit.DistantFuture {
			n.lease.renewAt = min(n.lease.renewAt, n.chooseFirstRenewalTime())
			n.updateDeadline()
		}
	}
}

// GetUnfencedPercent returns the share of the native chargers that should answer their first fence and have not.
func (d *Depot) GetUnfencedPercent() int {
	return 100 * d.firstRenewals.unfencedCount / max(d.firstRenewals.expectedCount, 1)
}

// chooseFirstRenewalTime goes by the takeover, so a charger that reconnects later does not wait.
func (n *native) chooseFirstRenewalTime() unit.Instant {
	if first := &n.depot.firstRenewals; first.spread > 0 {
		return first.from.Add(n.depot.GetJitter(first.spread))
	}
	return n.startedAt.Add(n.depot.GetJitter(firstRenewalSpread))
}
