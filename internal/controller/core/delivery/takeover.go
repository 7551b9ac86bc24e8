package delivery

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file has what a native charger's machine does in a takeover from a site node (D5, D7).

// takeoverGracePeriod is how long a charger keeps the site's lease while the others answer their fences. Until then they count at
// their maximums, and cuts for those would stop vehicles. The takeover follows 10 s of silence, and a lease has 15 s left at least.
const takeoverGracePeriod = 3 * time.Second

// siteLease is what a charger had in force when it answered the fence of a takeover.
type siteLease struct {
	// steps begin with its limit, and include its end. They are nil once the lease bounds no grant any more.
	steps        inheritedSteps
	fallbackAmps int32
	// fittedSequence is that of the grant since which all could outlast the lease, or 0 if the latest could not.
	fittedSequence unit.Sequence
}

// ignoresStatus is true at a site for a charger that was taken over, and in a takeover for firmware that cannot be.
func (n *native) ignoresStatus(status *chargerpb.Status) bool {
	a := n.Authority
	// A standby session has no Hello, so only an earlier takeover shows the capability.
	return a.IsTakenFromSite(unit.Epoch(status.TakeoverEpoch)) || a.IsInTakeover() && !n.allowsTakeover && status.TakeoverEpoch == 0
}

// recordSiteLease takes the answer to a fence, or the first Status of a later boot.
func (n *native) recordSiteLease(status *chargerpb.Status) {
	steps := inheritedSteps{{MaxAmps: status.LimitAmps}, {Clock: status.ExpiresAt, MaxAmps: status.FallbackAmps}}
	if !status.ListsSteps && status.LimitAmps > status.FallbackAmps {
		steps[0].MaxAmps = 0
	}
	n.siteLease = siteLease{steps: inheritedSteps(status.Steps).appendTo(steps), fallbackAmps: status.FallbackAmps}
}

// isBoundBySiteLease reports whether the charger still awaits a grant that outlasts the site's lease.
func (n *native) isBoundBySiteLease() bool {
	return n.siteLease.steps != nil && n.siteLease.fittedSequence == 0
}

// awaitsTakeoverAnswers reports whether the charger is better left with the site's lease than with terms.
func (n *native) awaitsTakeoverAnswers(now unit.Instant, terms *ledger.Profile) bool {
	if !n.isBoundBySiteLease() || n.lease.sequence != 0 || now.Sub(n.startedAt) >= takeoverGracePeriod {
		return false
	}
	return terms.LimitAmps == 0 || !n.Authority.MayOutlastSiteLease(terms)
}

// limitToSiteLease lowers a grant that was issued with terms to the site's lease, unless they may outlast that (D7).
func (n *native) limitToSiteLease(grant *chargerpb.Grant, terms *ledger.Profile) {
	switch s := &n.siteLease; {
	case s.steps == nil:
	case !n.Authority.MayOutlastSiteLease(terms):
		s.fittedSequence, grant.FallbackAmps = 0, min(grant.FallbackAmps, s.fallbackAmps)
		grant.Steps = mergeGrantSteps(s.steps.appendTo(grant.Steps), charger.MaxStepCount)
	case s.fittedSequence == 0:
		s.fittedSequence = unit.Sequence(grant.Sequence)
	}
}

// releaseSiteLease follows an acknowledgement.
func (n *native) releaseSiteLease() {
	if s := &n.siteLease; s.fittedSequence != 0 && n.acknowledgedSequence >= s.fittedSequence {
		*s = siteLease{}
	}
}
