package storeclock

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// A site's depot gets no other owner until the site has stopped (D8). So each of its instants is confirmed
// in the sense of S6, while the store's clock is extrapolated from the latest confirmation by the store.

// ConfirmLocally confirms every instant up to and including now (D6). The clock must be known.
func (c *Clock) ConfirmLocally(now unit.Instant) {
	c.localAt = now + 1
	elapsed := now.Sub(c.reachedAt)
	c.passedTime = max(c.passedTime, c.storeTime.Add(elapsed-elapsed/driftDivisor))
}

// findReachedAt returns the reachedAt of a new confirmation. The last one before an outage may arrive seconds late, which would
// delay the end of each rule in that outage. So the previous confirmation's bound applies, unless the new reading refutes it.
func (c *Clock) findReachedAt(startedAt, receivedAt unit.Instant, storeTime unit.StoreTime) unit.Instant {
	if c.localAt == unit.DistantPast || storeTime < c.storeTime {
		return receivedAt
	}
	advance := storeTime.Sub(c.storeTime)
	if reachedAt := c.reachedAt.Add(advance + advance/(driftDivisor-1) + clockResolution); reachedAt >= startedAt {
		return min(reachedAt, receivedAt)
	}
	return receivedAt
}

// AllowOwnAnchors lets leases run from every Status so far (D3). It follows ConfirmLocally.
func (c *Clock) AllowOwnAnchors() {
	c.ownAnchorsUntil = c.localAt
}

// GetStoreConfirmedAt returns when the latest confirmation by the store was requested. The owner lacks no change from before that.
func (c *Clock) GetStoreConfirmedAt() unit.Instant {
	return c.confirmedAt
}

// GetAnchorCutoff returns the instant before which a Status must have arrived to anchor a lease (S6, D3).
func (c *Clock) GetAnchorCutoff() unit.Instant {
	return max(c.confirmedAt, c.ownAnchorsUntil)
}

// GetNominalStoreTime is GetStoreTime without the margin for drift. It dates records and plans, and never a cap.
func (c *Clock) GetNominalStoreTime(instant unit.Instant) unit.StoreTime {
	return c.storeTime.Add(instant.Sub(c.confirmedAt))
}

// getDriftMargin returns the most by which the store's clock has outrun the owner's since its latest confirmation (D10). It is 0 except at a site.
func (c *Clock) getDriftMargin() time.Duration {
	if c.localAt <= c.confirmedAt {
		return 0
	}
	return c.localAt.Sub(c.confirmedAt) / driftDivisor
}
