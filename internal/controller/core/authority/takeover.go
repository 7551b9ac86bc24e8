package authority

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// This file has the rules for a takeover, in which a central controller owns a depot whose site node may still run (D5, D7).

// IsTakeover reports whether a site node may still grant to the depot's chargers.
func (a *Authority) IsTakeover() bool {
	return a.isTakeover
}

// IsInTakeover is Authority.IsTakeover.
func (c *Charger) IsInTakeover() bool {
	return c.authority.isTakeover
}

// HasOpenDelegation is true for a site and in a takeover. Such a depot has the configured fallbacks.
func (a *Authority) HasOpenDelegation() bool {
	return a.site != nil || a.isTakeover
}

// IsTakenFromSite reports whether this owner is a site that must grant nothing to a charger with takeoverEpoch (D5).
func (c *Charger) IsTakenFromSite(takeoverEpoch unit.Epoch) bool {
	return c.authority.site != nil && takeoverEpoch > unit.Epoch(c.authority.layoutRevision)
}

// IsFenceStored reports whether a charger with takeoverEpoch keeps this owner's fence from the site through a reboot, or need not (D5).
func (c *Charger) IsFenceStored(takeoverEpoch unit.Epoch) bool {
	return !c.authority.isTakeover || takeoverEpoch >= c.epoch
}

// IsHeldForSite reports whether the charger counts at its maximum, because the site may still grant to it (D7).
func (c *Charger) IsHeldForSite() bool {
	return c.isHeldForSite
}

// holdForSite returns the profile of a charger whose lease the site may renew for ever (D7).
func (c *Charger) holdForSite(ceilingAmps unit.Amps) ledger.Profile {
	c.isHeldForSite, c.written.isHeldForSite = true, true
	// Only the site would know that a failed write has deleted an OCPP charger's profiles (O6).
	return ledger.NewConstantProfile(max(ceilingAmps, c.config.HardwareMaxAmps))
}

// MayOutlastSiteLease reports whether a grant may allow more than the lease that the charger had from the site (D7). The site gives
// that lease's current to others once it ends. So the grant must fit every cap beside all that the other chargers may get from either owner.
func (c *Charger) MayOutlastSiteLease(grant *ledger.Profile) bool {
	a := c.authority
	exceedsCap := func(counter int32) bool {
		return max(a.ledger.GetBound(counter), a.ledger.GetBoundWithoutSteps(counter)) > a.policy.Caps[counter]
	}
	exceedsHorizon := func(h horizon) bool {
		return h.isCovered[c.index] && grant.GetAmpsAt(h.From, a.clock.GetEarliest(h.From.Nominal)) > max(c.getFreeAmps(&h), 0)
	}
	return grant.LimitAmps == 0 || !slices.ContainsFunc(c.config.Counters, exceedsCap) && !slices.ContainsFunc(a.horizons, exceedsHorizon)
}
