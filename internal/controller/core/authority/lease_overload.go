package authority

import (
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// On a circuit with max_overload_seconds, the worst-case shares may exceed the rating by its overload. They
// then no longer bound what outlasts the leases, which must fit the rating itself (S17).

// getUnleasedCap returns what the rating leaves for that on a circuit's counter, or policy.NoCap without max_overload_seconds.
func (a *Authority) getUnleasedCap(counter int32) unit.Amps {
	circuit := &a.layout.Circuits[a.layout.GetCircuit(counter)]
	if circuit.WorstCaseRatingAmps == circuit.RatingAmps {
		return policy.NoCap
	}
	return policy.SubtractBaseLoad(circuit.RatingAmps, a.policy.WorstBaseLoad.Get(counter))
}

// ListUnleasedCaps returns the most that the chargers on each counter may keep after their leases.
func (a *Authority) ListUnleasedCaps() layout.Counters {
	caps := a.layout.NewCounters()
	for counter := range caps {
		caps[counter] = a.getUnleasedCap(int32(counter))
	}
	return caps
}

// clampUnleased returns the part of amps that a grant may leave after its lease.
func (c *Charger) clampUnleased(amps unit.Amps) unit.Amps {
	if !c.authority.layout.HasLeaseOverload {
		return amps
	}
	// An inherited ceiling may never have been granted, so only a fallback that the charger has reported needs no headroom.
	_, keptAmps := c.account.GetStanding(unit.DistantPast)
	if c.config.OCPP != nil && c.account.IsEstimate() {
		keptAmps = 0
	}
	if amps <= keptAmps {
		return amps
	}
	return max(min(amps, c.getUnleasedHeadroom()), keptAmps)
}

// getUnleasedHeadroom returns what the other chargers leave of the unleased caps above the charger.
func (c *Charger) getUnleasedHeadroom() unit.Amps {
	a, amps := c.authority, unit.Unlimited
	for _, counter := range c.config.Counters {
		if capAmps := a.getUnleasedCap(counter); capAmps != policy.NoCap {
			amps = min(amps, capAmps-(a.ledger.SumFallbackExposures(counter)-c.account.GetFallbackExposure()))
		}
	}
	return amps
}
