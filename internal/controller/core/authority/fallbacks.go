package authority

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// This file has S19, for the chargers below an offline limit. Their fallback is a share of that limit.

// OfflineState is the part of a record that only such a charger has.
type OfflineState struct {
	// RaisesRefilledAt is its offline.Budget.
	RaisesRefilledAt unit.StoreTime
	// UnreachableSince is 0 for a charger that answers.
	UnreachableSince unit.StoreTime
}

func decodeOfflineState(stored *wire.ChargerRecord) OfflineState {
	return OfflineState{unit.StoreTime(stored.RaisesRefilledUnixMicros), unit.StoreTime(stored.UnreachableSinceUnixMicros)}
}

type fallbackState struct {
	OfflineState
	// shareAmps is the fallback that the charger should have. It is above keptAmps only while a raise is
	// under way: any grant that changes the fallback ends that raise, so that each one is charged to the budget.
	shareAmps unit.Amps
	// keptAmps is the fallback of the latest grant or report, which a grant may repeat without headroom.
	keptAmps unit.Amps
	// storedRefilledAt is the RaisesRefilledAt of the latest committed record.
	storedRefilledAt unit.StoreTime
	// isInherited is set until an OCPP charger has accepted a grant of this owner.
	isInherited bool
	// reductionAmps is the argument of ReduceFallback.
	reductionAmps unit.Amps
}

// GetOfflineState returns the argument of the latest SetOfflineState, by any owner.
func (c *Charger) GetOfflineState() OfflineState {
	return c.fallback.OfflineState
}

// SetOfflineState must be followed by SetGoal or Review. No fallback rises until the store has the budget in state.
func (c *Charger) SetOfflineState(state OfflineState) {
	c.fallback.OfflineState = state
}

// GetFallbackShare returns the fallback that the charger should have.
func (c *Charger) GetFallbackShare() unit.Amps {
	return c.fallback.shareAmps
}

// SetFallbackShare must be followed by SetGoal or Review.
func (c *Charger) SetFallbackShare(amps unit.Amps) {
	c.fallback.shareAmps = amps
}

// ReduceFallback says by how much a site must stay below the charger's configured fallback.
func (c *Charger) ReduceFallback(amps unit.Amps) (hasChanged bool) {
	hasChanged, c.fallback.reductionAmps = amps != c.fallback.reductionAmps, amps
	return hasChanged
}

// AwaitsFallbackRaise reports whether the charger's share has yet to be granted.
func (c *Charger) AwaitsFallbackRaise() bool {
	return c.fallback.shareAmps > c.fallback.keptAmps
}

// adoptFallback starts again from a fallback that the charger has reported, or has been granted.
func (c *Charger) adoptFallback(amps unit.Amps) {
	c.fallback.shareAmps, c.fallback.keptAmps = amps, amps
}

// copyFallback follows an edit, which may have overtaken the write of the budget.
func (c *Charger) copyFallback(old *Charger) {
	s := &c.fallback
	s.isInherited, s.reductionAmps = old.fallback.isInherited, old.fallback.reductionAmps
	if s.OfflineState, s.keptAmps = old.fallback.OfflineState, old.fallback.keptAmps; old.config.HasDynamicFallback {
		s.shareAmps = old.fallback.shareAmps
	} else if old.isFenced {
		s.shareAmps = s.keptAmps
	}
}

// SetKnownFallback takes the fallback of a predecessor's grant that an OCPP charger has accepted on its present connection, if isKnown.
// What an earlier connection has shown is void, because that one may have been dead while the predecessor lowered the fallback (O5).
func (c *Charger) SetKnownFallback(amps unit.Amps, isKnown bool) {
	s := &c.fallback
	if !s.isInherited {
		return
	}
	if s.keptAmps = 0; isKnown {
		c.adoptFallback(min(amps, s.shareAmps))
	}
	// Under an exceeded limit the predecessor may have sent a cut whose reply was lost, and repeating the known fallback would undo that.
	if c.isBelowOfflineLimit() && !c.keepsWholeLimit() && !c.authority.isUnconfirmed && s.keptAmps > c.getOfflineHeadroom() {
		s.keptAmps = 0
	}
}

// followReleasedSteps follows the release of a step below the fallback, whose current may go to others from now on.
func (c *Charger) followReleasedSteps() {
	if amps := c.account.GetOfflineExposure(); amps < c.fallback.keptAmps {
		c.adoptFallback(amps)
	}
}

// isBelowOfflineLimit reports whether S19 applies. A site grants only the configured fallbacks, but may inherit higher ones.
func (c *Charger) isBelowOfflineLimit() bool {
	return c.config.HasDynamicFallback || c.authority.site != nil && c.authority.layout.OfflineLimits != nil
}

// keepsWholeLimit is true for an uncontrolled charger below an offline limit. It counts at its hardware
// maximum there too, so it needs no share, and its fallback changes only in a profile that is written anyway.
func (c *Charger) keepsWholeLimit() bool {
	return c.isBelowOfflineLimit() && c.config.OCPP != nil && c.config.OCPP.Trust == topology.TrustUncontrolled
}

// ClampFallback returns the highest fallback up to amps that the charger may be told now.
func (c *Charger) ClampFallback(amps unit.Amps) unit.Amps {
	s := &c.fallback
	switch {
	case !c.isBelowOfflineLimit():
		return min(amps, c.config.FallbackAmps)
	case c.keepsWholeLimit() && c.authority.isUnconfirmed:
		return min(amps, s.keptAmps)
	case c.keepsWholeLimit():
		return amps
	}
	shareAmps := s.shareAmps
	if !c.config.HasDynamicFallback {
		shareAmps = max(c.config.FallbackAmps-s.reductionAmps, 0)
	}
	if amps = min(amps, shareAmps); amps <= s.keptAmps {
		return c.RoundToMinimum(amps)
	}
	switch freeAmps := c.getOfflineHeadroom(); {
	case c.authority.isUnconfirmed || s.storedRefilledAt != s.RaisesRefilledAt:
	case amps <= freeAmps:
		return c.RoundToMinimum(amps)
	case s.isInherited: // An OCPP charger on a new connection shows no fallback, and keeps what fits of the stored one.
		return c.RoundToMinimum(max(freeAmps, s.keptAmps))
	}
	return c.RoundToMinimum(s.keptAmps)
}

// getOfflineHeadroom returns what the other chargers and the worst-case base load leave of the offline limits above the charger.
func (c *Charger) getOfflineHeadroom() unit.Amps {
	a, amps := c.authority, unit.Unlimited
	for _, counter := range c.config.Counters {
		capAmps := policy.SubtractBaseLoad(a.layout.OfflineLimits[counter], a.policy.WorstBaseLoad.Get(counter))
		amps = min(amps, capAmps-(a.ledger.GetOfflineSum(counter)-c.account.GetOfflineExposure()))
	}
	return amps
}

// recordFallback precedes the reservation of a grant with grantedAmps as its fallback. It returns
// by how much less the charger is told to keep, which only one that KeepsLimit is.
func (c *Charger) recordFallback(grantedAmps unit.Amps) (dropAmps unit.Amps) {
	amps := grantedAmps
	if c.KeepsLimit() {
		amps = c.ClampFallback(grantedAmps)
	}
	if amps > c.fallback.keptAmps && c.isBelowOfflineLimit() && !c.keepsWholeLimit() && amps > c.getOfflineHeadroom() {
		c.fail("fallback rises to %d A, where the offline limits leave %d A (S19)", amps, c.getOfflineHeadroom())
	}
	if amps != c.fallback.keptAmps || c.fallback.isInherited {
		c.adoptFallback(amps)
	}
	if !c.isBelowOfflineLimit() {
		return 0
	}
	return grantedAmps - amps
}
