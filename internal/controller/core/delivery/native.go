package delivery

import (
	"math"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// firstRenewalSpread keeps the renewals after a takeover out of the way of real changes.
const firstRenewalSpread = 500 * time.Millisecond

// native is the machine of the protocol in docs/protocol.md. This file handles what
// the charger reports, and native_grants.go what it is sent.
type native struct {
	Progress
	startedAt unit.Instant
	anchors   anchors
	lease     lease

	acknowledgedSequence unit.Sequence
	// needsGrant is set if a grant is due even though the terms are unchanged.
	needsGrant bool
}

func newNative(depot *Depot, now unit.Instant, index int) *native {
	n := &native{Progress: newProgress(depot, now, index), startedAt: now}
	n.lease.renewAt = unit.DistantFuture
	n.updateDeadline()
	return n
}

// HandleStatus implements Machine.
func (n *native) HandleStatus(now unit.Instant, route Route, status *chargerpb.Status) (needsService bool) {
	if n.speaksOtherProtocol = status.Ocpp != nil; n.speaksOtherProtocol {
		return false
	}
	a := n.depot.Authority
	received := anchor{status.BootId, status.Clock, now}
	if received.isBefore(n.anchors.newest) || !isWellFormed(status) {
		return false
	}
	if !a.AcceptEpoch(n.Index, unit.Epoch(status.Epoch), unit.Sequence(status.Sequence)) {
		return false
	}
	defer n.updateDeadline()
	if n.useRoute(route) {
		n.needsGrant, needsService = true, true
	}
	if !n.anchors.newest.isBefore(received) {
		return needsService
	}
	hasRebooted := status.BootId != n.anchors.newest.bootID
	n.anchors.add(received, a.GetClock().ConfirmedAt)
	n.recordStatus(now)
	needsService = n.readStatus(status) || needsService

	hasOwnEpoch := unit.Epoch(status.Epoch) == a.GetEpoch(n.Index)
	switch isFenced := a.IsFenced(n.Index); {
	case !isFenced && hasOwnEpoch:
		n.acceptFence(now)
	case !isFenced:
		n.isResendDue = n.isResendDue || !n.IsAwaiting()
		return needsService || n.isResendDue
	case hasRebooted:
		n.adoptReport(a.AcceptReboot(now, n.Index, n.Reported))
		n.needsGrant = true
	case hasOwnEpoch:
		return n.acceptAcknowledgement(now, unit.Sequence(status.Sequence), unit.Amps(status.LimitAmps)) || needsService
	default:
		return needsService
	}
	return true
}

func isWellFormed(status *chargerpb.Status) bool {
	return status.BootId > 0 && status.Clock >= 0 && status.Clock < math.MaxInt64/4000 && status.SessionEnergyWh >= 0 &&
		min(status.LimitAmps, status.FallbackAmps, status.DemandMinAmps, status.DemandMaxAmps) >= 0
}

func (n *native) readStatus(status *chargerpb.Status) (hasNewDemand bool) {
	demand := allocator.Demand{MinAmps: unit.Amps(status.DemandMinAmps), MaxAmps: unit.Amps(status.DemandMaxAmps), EnergyWh: status.SessionEnergyWh}
	hasNewDemand = !demand.IsEquivalent(n.Demand)
	// The charger repeats a new demand until a grant echoes it.
	n.needsGrant = n.needsGrant || hasNewDemand
	n.Demand, n.RuleVersion, n.LacksSteps = demand, unit.Revision(status.RuleVersion), !status.SupportsSteps
	n.Reported = n.depot.Authority.BoundReport(n.Index, authority.Report{LimitAmps: unit.Amps(status.LimitAmps), FallbackAmps: unit.Amps(status.FallbackAmps)})
	return hasNewDemand
}

func (n *native) acceptFence(now unit.Instant) {
	// A charger that stayed responsive has seconds left of its lease. The spread runs
	// from the takeover, so one that reconnects later does not wait.
	renewAt := n.startedAt.Add(n.depot.GetJitter(firstRenewalSpread))
	n.needsGrant = n.State == Silent || now >= renewAt
	n.recordAnswer(now)
	n.adoptReport(n.depot.Authority.AcceptFence(now, n.Index, n.Reported))
	n.lease.renewAt = renewAt
}

// adoptReport starts again from what the charger has in force.
func (n *native) adoptReport(report authority.Report) {
	n.lease = lease{terms: authority.Terms{LimitAmps: report.LimitAmps, FallbackAmps: report.FallbackAmps}, renewAt: unit.DistantFuture}
	n.GrantedAmps, n.frame = report.LimitAmps, nil
	n.State = Current
	n.stopAwaiting()
}

func (n *native) acceptAcknowledgement(now unit.Instant, sequence unit.Sequence, limitAmps unit.Amps) (needsService bool) {
	a := n.depot.Authority
	if sequence > n.acknowledgedSequence {
		n.acknowledgedSequence, needsService = sequence, true
		a.Acknowledge(now, n.Index, sequence)
	}
	a.RecordLimit(now, n.Index, sequence, limitAmps)
	n.scheduleRenewal()
	if !n.IsAwaiting() || sequence < n.awaitedSequence {
		return needsService
	}
	// After a silence the answer's time includes the outage, so it is measured again.
	n.needsGrant = n.needsGrant || n.State == Silent
	n.recordAnswer(now)
	if sequence >= n.lease.sequence {
		n.stopAwaiting()
	} else {
		n.State = Awaiting
		n.awaitedSince, n.awaitedSequence = n.lease.issuedAt, n.lease.sequence
	}
	return true
}

// Describe implements Machine.
func (n *native) Describe() (description Description) {
	if n.speaksOtherProtocol {
		description.Fault = "connects with OCPP and gets no limit, because its protocol in the topology is native"
	}
	return description
}

// Advance implements Machine.
func (n *native) Advance(now unit.Instant) (needsService bool) {
	defer n.updateDeadline()
	// With a steady demand nothing else would show that the charger was cut off.
	if now >= n.getProbeTime() {
		n.RequestProbe()
	}
	if now >= n.lease.renewAt && n.canRenew(now) {
		n.needsGrant, needsService = true, true
	}
	return n.advance(now) || needsService || n.hasTruncatedLease() || now >= n.getMeteredRenewalTime()
}

func (n *native) getProbeTime() unit.Instant {
	if n.State != Current {
		return unit.DistantFuture
	}
	return n.heardAt.Add(charger.StatusPeriod + n.depot.Config.AcknowledgementTimeout)
}

func (n *native) updateDeadline() {
	n.Deadline = n.getDeadline()
	if n.IsConnected {
		n.Deadline = min(n.Deadline, n.getProbeTime(), n.lease.renewAt, n.getMeteredRenewalTime())
	}
	if n.hasTruncatedLease() {
		n.Deadline = unit.DistantPast
	}
}
