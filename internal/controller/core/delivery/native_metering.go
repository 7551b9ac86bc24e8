package delivery

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// meteredRenewalLead is the time before its reading ends from which a grant moves to a later
// reading. It outlasts a takeover, and costs a grant every 4 to 5 s and not one for each reading.
const meteredRenewalLead = 5 * time.Second

// getMeteredEnd gives a silent charger no later end, so that a dead downlink cannot hold the current for ever.
func (n *native) getMeteredEnd() unit.Instant {
	end := n.depot.Authority.GetMeteredEnd(n.Index)
	if n.State != Silent {
		return end
	}
	if !n.lease.terms.IsMetered {
		return unit.DistantPast
	}
	return min(end, n.lease.meteredEnd)
}

// fitMetering adapts offered terms to the time that the readings have left, and to the firmware.
func (n *native) fitMetering(now unit.Instant, terms authority.Terms) authority.Terms {
	switch {
	case !terms.IsMetered:
	case n.getMeteredEnd().Sub(now) < stepLead || terms.LimitAmps <= terms.WorstCaseAmps:
		return terms.EndMetering()
	case n.LacksSteps:
		// Its only step is the end of its lease.
		terms.WorstCaseAmps = terms.FallbackAmps
	}
	return terms
}

// needsMeteredGrant reports whether terms are worth a grant although their limit is unchanged.
// A higher worst-case share waits for the next grant, because only the end of a reading needs it.
func (n *native) needsMeteredGrant(now unit.Instant, terms authority.Terms) bool {
	if terms.GetWorstCaseAmps() < n.getGrantedTerms(now).GetWorstCaseAmps() {
		return true
	}
	if now < n.getMeteredRenewalTime() {
		return false
	}
	from := n.chooseAnchor(now, terms.LimitAmps)
	// The end of one reading varies a little with each confirmation and anchor.
	return !terms.IsMetered || from.clock+(n.getMeteredDelay(from)-stepLead).Microseconds() > n.lease.meteredClock
}

// getMeteredRenewalTime goes by the newest Status, because the anchor that a gateway hands
// to a new owner may be seconds old, which makes the step that much earlier.
func (n *native) getMeteredRenewalTime() unit.Instant {
	if !n.lease.terms.IsMetered {
		return unit.DistantFuture
	}
	newest := n.anchors.newest
	return newest.receivedAt.Add(time.Duration(n.lease.meteredClock-newest.clock)*time.Microsecond - meteredRenewalLead)
}

// getMeteredDelay returns the time from an anchor to the step. The owner's clock may be 1% fast.
func (n *native) getMeteredDelay(from anchor) time.Duration {
	return shortenStepDelay(n.getMeteredEnd().Sub(from.receivedAt) / 100 * 99)
}

// addMeteredStep ends the part of a grant above the worst-case share with the readings (S17).
func (n *native) addMeteredStep(grant *chargerpb.Grant, reservation *ledger.Reservation, worstCaseAmps unit.Amps, from anchor) {
	delay := n.getMeteredDelay(from)
	reservation.Metering = ledger.Metering{IsMetered: true, WorstCaseAmps: worstCaseAmps, MeteredUntil: from.receivedAt.Add(lengthenStepDelay(delay))}
	clock := from.clock + delay.Microseconds()
	if n.LacksSteps {
		grant.ExpiresAt = min(grant.ExpiresAt, clock)
		return
	}
	merged := append(slices.Clone(grant.Steps), &chargerpb.Step{Clock: clock, MaxAmps: int32(worstCaseAmps)})
	slices.SortFunc(merged, func(a, b *chargerpb.Step) int {
		return cmp.Or(cmp.Compare(a.Clock, b.Clock), cmp.Compare(a.MaxAmps, b.MaxAmps))
	})
	grant.Steps = nil
	for _, step := range merged {
		switch count := len(grant.Steps); {
		case count > 0 && step.MaxAmps >= grant.Steps[count-1].MaxAmps:
		case count == charger.MaxStepCount:
			grant.Steps[count-1].MaxAmps = step.MaxAmps
		default:
			grant.Steps = append(grant.Steps, step)
		}
	}
}
