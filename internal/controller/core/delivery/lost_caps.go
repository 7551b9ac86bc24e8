package delivery

import (
	"math"

	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// A restore may have lost a scheduled cap that was secured. That cap holds by the chargers' steps, and by the leases that
// end before its start. So until the confirmation, the authority allows no grant above a charger's fallback (S15).

// keepsGrantForLostCap reports whether the charger needs no cut, and so is left with its predecessor's lease and steps.
func (n *native) keepsGrantForLostCap() bool {
	a := n.Authority
	if !a.MayLackCaps() || n.lease.sequence != 0 {
		return false
	}
	heldAmps := min(n.Reported.LimitAmps, a.GetAccount().GetStandingLimit())
	return heldAmps == 0 || a.GetGoal().TargetAmps >= heldAmps && !a.ExceedsStepTarget(ledger.Breakpoint{Nominal: math.MaxInt64, IsAfterReadings: true})
}

// clampForLostCap returns 0 for firmware that does not list its steps, because any other grant could erase a lower one.
func (n *native) clampForLostCap(limitAmps unit.Amps) unit.Amps {
	if n.Authority.MayLackCaps() && n.hasUnlistedSteps {
		return 0
	}
	return limitAmps
}

// clampForLostCap is needed because the ledger has the hardware maximum as the fallback of a charger without a setup.
// One that keeps its limit has a step for each secured cap, which its grants repeat.
func (o *ocpp) clampForLostCap(limitAmps unit.Amps) unit.Amps {
	if o.Authority.MayLackCaps() && !o.Authority.KeepsLimit() {
		return min(limitAmps, o.Reported.FallbackAmps)
	}
	return limitAmps
}
