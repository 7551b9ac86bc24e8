package delivery

import (
	"math"

	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// While a lease could outlast a scheduled cap that a restore has lost, the authority allows no grant above
// a charger's fallback (S15). A charger that needs no cut is then left with its lease and steps.

// mayBreakLostCap is also true for firmware that does not list its steps, because any grant could erase a lower one.
func (n *native) mayBreakLostCap() bool {
	return n.Authority.MayOutlastLostCap() || n.Authority.HasLostCaps() && n.hasUnlistedSteps
}

func (n *native) keepsGrantForLostCap() bool {
	hasLease := n.lease.sequence == 0 || n.lease.sequence == n.acknowledgedSequence && n.lease.terms.LimitAmps > n.lease.terms.FallbackAmps
	return n.mayBreakLostCap() && hasLease && needsNoCut(n.Authority, n.Reported.LimitAmps) && !n.needsLowerFallback()
}

// needsLowerFallback reports whether the fallback exceeds the charger's share of an offline limit (S19).
// It is false for firmware with unlisted steps, which could be sent only 0 A.
func (n *native) needsLowerFallback() bool {
	_, fallbackAmps := n.Authority.GetAccount().GetStanding(unit.DistantPast)
	return n.getConfig().HasDynamicFallback && !n.hasUnlistedSteps && n.Authority.GetFallbackShare() < min(fallbackAmps, n.Reported.FallbackAmps)
}

// keepsGrantForLostCap delays the setup too, which the next epoch makes if a witness rules a lost cap out.
func (o *ocpp) keepsGrantForLostCap() bool {
	a := o.Authority
	isLeased := !a.KeepsLimit() && o.Reported.LimitAmps > o.Reported.FallbackAmps
	return a.MayOutlastLostCap() && !a.HasIssuedGrant() && isLeased && needsNoCut(a, o.Reported.LimitAmps)
}

func needsNoCut(a *authority.Charger, reportedAmps unit.Amps) bool {
	heldAmps := min(reportedAmps, a.GetAccount().GetStandingLimit())
	return heldAmps == 0 || a.GetGoal().TargetAmps >= heldAmps && !a.ExceedsStepTarget(ledger.Breakpoint{Nominal: math.MaxInt64, IsAfterReadings: true})
}

func (n *native) clampForLostCap(limitAmps unit.Amps) unit.Amps {
	if n.Authority.HasLostCaps() && n.hasUnlistedSteps {
		return 0
	}
	return limitAmps
}

// clampForLostCap is needed because the ledger has the hardware maximum as the fallback of a charger without a setup.
// One that keeps its limit has a step for each secured cap, which its grants repeat.
func (o *ocpp) clampForLostCap(limitAmps unit.Amps) unit.Amps {
	if o.Authority.MayOutlastLostCap() && !o.Authority.KeepsLimit() {
		return min(limitAmps, o.Reported.FallbackAmps)
	}
	return limitAmps
}
