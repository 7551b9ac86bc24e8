package routing

import (
	"maps"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// While any site node is in an outage, a gateway reports the chargers that it would send to their sites. It keeps
// those whose depot the store may soon give to a controller, so that their fences do not wait for a reconnection (D1).

// strayTimeout is how long a charger is kept without the store's answer. It spans a sweep and a report.
const strayTimeout = 1500 * time.Millisecond

// SetSite marks the router of a site node.
func (r *Router) SetSite() {
	r.isOfSite = true
}

// isTakenFromSite reports whether the charger gets nothing more from this site node (D5).
func (r *Router) isTakenFromSite(c *connection) bool {
	return r.isOfSite && c.owner != nil && c.status.GetTakeoverEpoch() > c.owner.epoch
}

// recordStray reports whether the charger, which no controller claims here, stays for a possible takeover.
func (r *Router) recordStray(c *connection) (isKept bool) {
	if !r.directory.hasSiteOutage || !slices.Contains(c.capabilities, chargerpb.Capability_CAPABILITY_TAKEOVER) {
		return false
	}
	r.strayChargerIDs[c.chargerID] = true
	return r.now-max(c.reachabilitySince.time, c.awaitedAt) < strayTimeout && r.now-c.reachabilitySince.time < UnclaimedTimeout
}

// TakeStrayChargers returns the ids for a wire.StrayChargers that were found since the last call. The caller calls it at least once in each SweepInterval.
func (r *Router) TakeStrayChargers() []string {
	ids := slices.Sorted(maps.Keys(r.strayChargerIDs))
	clear(r.strayChargerIDs)
	return ids
}

// KeepStrayChargers takes the store's answer.
func (r *Router) KeepStrayChargers(chargerIDs []string) {
	for _, id := range chargerIDs {
		for _, c := range r.connectionsByCharger[id] {
			c.awaitedAt = r.now
		}
	}
}
