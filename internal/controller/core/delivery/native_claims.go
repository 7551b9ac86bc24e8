package delivery

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// limitClaim is from the first Status that named the charger's present (boot id, epoch, sequence).
type limitClaim struct {
	bootID, epoch, sequence uint64
	clock                   int64
	limitAmps, fallbackAmps int32
}

// checkClaim counts a charger at the excessive limit that status may have, and reports whether that has changed its account.
func (n *native) checkClaim(now unit.Instant, status *chargerpb.Status) (hasChanged bool) {
	if !n.claimsExcessiveLimit(status) {
		n.excessWindow = authority.ExcessWindow{}
		return false
	}
	a := n.Authority
	wasOverdrawing, floorAmps := a.IsOverdrawing(), a.GetAccount().GetFloor()
	a.RecordExcess(now, now, unit.Amps(status.LimitAmps), &n.excessWindow)
	return !wasOverdrawing || a.GetAccount().GetFloor() != floorAmps
}

// claimsExcessiveLimit reports whether status has a limit in force that the grant which it names cannot allow (S1, S2).
// It goes by the charger's own clock, so no delay of a Status can cause that verdict.
func (n *native) claimsExcessiveLimit(status *chargerpb.Status) bool {
	c := &n.claim
	if status.BootId != c.bootID || status.Epoch != c.epoch || status.Sequence != c.sequence || status.Clock < c.clock {
		*c = limitClaim{status.BootId, status.Epoch, status.Sequence, status.Clock, status.LimitAmps, status.FallbackAmps}
		switch sequence := unit.Sequence(status.Sequence); {
		case status.BootId != n.lease.anchor.bootID || status.Epoch != uint64(n.Authority.GetEpoch()):
		case sequence == n.lease.sequence:
			c.limitAmps, c.fallbackAmps = int32(n.lease.terms.LimitAmps), int32(n.lease.terms.FallbackAmps)
		case sequence > n.acknowledgedSequence && sequence < n.lease.sequence:
			c.limitAmps = min(c.limitAmps, int32(n.lease.highestUnacknowledgedAmps))
		}
	}
	if time.Duration(status.Clock-c.clock)*time.Microsecond > charger.LeaseDuration {
		return status.LimitAmps > c.fallbackAmps
	}
	return status.LimitAmps > c.limitAmps
}
