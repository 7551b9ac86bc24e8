package simulation

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// isRenewal reports whether grant is within what the device had as of the newest Status that its owner has
// seen. A step or an expiry since that Status may be unknown to it.
func (o *observation) isRenewal(grant *chargerpb.Grant) bool {
	latest := o.latestGrant
	wasInForce := grant.SeenClock < o.loweredClock && grant.LimitAmps <= o.loweredFromAmps
	if latest.GetEpoch() != grant.Epoch { // The fence has voided a predecessor's grants that were not in force.
		return wasInForce
	}
	wasLive := latest.BootId == grant.BootId && grant.SeenClock < latest.ExpiresAt
	return wasInForce && grant.LimitAmps <= latest.LimitAmps || wasLive && grant.LimitAmps <= getSteppedAmps(latest, grant.SeenClock)
}

// getSteppedAmps returns what an unexpired grant allows when the device's clock shows clock.
func getSteppedAmps(grant *chargerpb.Grant, clock int64) int32 {
	amps := max(grant.LimitAmps, grant.FallbackAmps)
	for _, step := range grant.Steps {
		if step.Clock <= clock {
			amps = min(amps, step.MaxAmps)
		}
	}
	return amps
}

// getKnownTime returns the present, or the depot's latest confirmation if the controller's clock has been frozen since.
func (c *controller) getKnownTime(depotID string) time.Duration {
	if depot := c.findDepot(depotID); depot != nil && depot.isConfirmed && depot.confirmedAt < c.clock.startAt {
		return depot.confirmedAt
	}
	return c.now
}

// checkRaise runs for a grant that has raised the true exposure of d. No rating or
// cap that the grant's rule version includes may then be exceeded, enforced or not.
// A reading counts as valid if it was so at knownAt.
func (o *oracle) checkRaise(d *device, grant *chargerpb.Grant, knownAt time.Duration) {
	var sums circuitAmps
	for _, other := range o.listAllDevices() {
		if other.logic != nil {
			o.updateExposure(other)
		}
		sums.add(other.observation.placement, other.observation.exposureAmps)
	}
	wires, baseLoad := d.observation.placement, o.computeBaseLoad(func(m *circuitMeter) meterState { return m.getLowestSinceRevision(grant.RuleVersion, knownAt) })
	for _, c := range o.caps {
		if !c.isActive || c.revision == 0 || grant.RuleVersion < c.revision || c.isScheduled() && o.store.hasClockJumped {
			continue
		}
		amps := int32(0)
		if c.slot == d.slot {
			amps = d.observation.exposureAmps
		}
		for circuit, phase := range wires.listCounters {
			if c.slot == nil && c.depotIndex == wires.depotIndex && c.circuitIndex == circuit {
				amps = max(amps, sums[c.depotIndex][circuit][phase]+baseLoad[c.depotIndex][circuit][phase])
			}
		}
		if c.rule == nil && c.depotIndex == wires.depotIndex && o.HasMeters {
			o.checkRaisedOverload(c, d, grant, &sums)
		}
		if amps > c.savedAmps {
			o.reportViolation(PropertyAdmission, "grant %d.%d with rule version %d raises %v to %d A and the load under %s to %d A, above its %d A:%s",
				grant.Epoch, grant.Sequence, grant.RuleVersion, d, d.observation.exposureAmps, c.name, amps, c.savedAmps, o.formatExposures())
		}
	}
}

// runExpiryUnderPendingCap lets a charger report the end of its lease while the ledger still
// reserves its current, and a neighbour has yet to follow a new cap (S5).
func (w *world) runExpiryUnderPendingCap() {
	w.plugAllVehicles()
	expiring, neighbour := w.devices[0], w.devices[len(w.devices)-1]
	// A Status that names the latest grant would release its current, so that grant is lost.
	expiring.downlink = impairment{until: w.now + time.Second, lossProbability: 1}
	w.saveRule(&wire.Rule{Id: "cut", Tier: "operator", Scope: &wire.Scope{Charger: expiring.slot.id}, MaxAmps: new(max(expiring.commandAmps-1, 0))})
	w.runUntil(w.now + 500*time.Millisecond)
	grant := expiring.observation.latestGrant
	if grant == nil {
		return
	}
	returnAt := max(expiring.getTime(grant.ExpiresAt), w.now) + w.drawLogDuration(time.Millisecond, 300*time.Millisecond)
	capAmps := w.drawBindingAmps() + neighbour.commandAmps
	expiring.goOffline(returnAt - w.now)
	w.runUntil(returnAt - w.drawLogDuration(time.Millisecond, 100*time.Millisecond))
	neighbour.downlink = impairment{until: returnAt + 5*time.Second, lossProbability: 1}
	w.saveBindingCap("binding", capAmps, 0)
	w.runUntil(returnAt + 5*time.Second)
}
