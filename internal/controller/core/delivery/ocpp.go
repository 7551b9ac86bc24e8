package delivery

import (
	"fmt"
	"math/bits"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// A refused grant is offered again after a delay that doubles in this range.
	minRetryDelay = time.Second
	maxRetryDelay = 30 * time.Second
	// noClock is the anchor of a leased charger whose clock could not be read. It is in
	// 2020, so that a lease from it has ended.
	noClock = 1_580_000_000 * 1_000_000
)

// ocpp is the machine of docs/ocpp.md. Its Status comes from a gateway's session, and a
// boot id there names a connection. This file handles what is reported, and
// ocpp_grants.go what is sent.
type ocpp struct {
	Progress
	// encoding lasts as long as the machine, because an edit of the model replaces both.
	encoding *chargerpb.OcppEncoding
	// status is the newest one of the current connection, or nil.
	status      *chargerpb.Status
	connectedAt unit.Instant
	anchors     anchors
	lease       ocppLease

	// accepted is the newest Status that names an accepted grant: an own one, or any on this connection.
	// Its limit is in force until acceptedUntil, unless a later grant was refused.
	accepted      *chargerpb.Status
	acceptedUntil unit.Instant
	// unacceptedSince is when the oldest grant since then was issued, or unit.DistantFuture.
	unacceptedSince unit.Instant

	// refusal is nil unless the charger has refused the latest grant that it answered.
	refusal    *chargerpb.OcppRefusal
	retryDelay time.Duration
	retryAt    unit.Instant
	// distrust is the result of findDistrust.
	distrust string
	// energyBaseWh is the session's energy from before the gateway's count.
	energyBaseWh int64
	// needsGrant is set if a grant is due even though the terms are unchanged.
	needsGrant bool
}

func newOCPP(depot *Depot, now unit.Instant, index int) *ocpp {
	o := &ocpp{Progress: newProgress(depot, now, index), unacceptedSince: unit.DistantFuture, retryAt: unit.DistantFuture}
	config := o.getConfig()
	o.encoding = &chargerpb.OcppEncoding{
		MilliwattsPerAmp:       config.OCPP.GetMilliwattsPerAmp(bits.OnesCount(uint(config.PhaseMask)), depot.Layout.Voltage),
		Divisor:                config.OCPP.GetDivisor(),
		UsesTransactionDefault: config.OCPP.LimitMode == topology.LimitTransactionDefault,
		ReadingPeriodSeconds:   config.OCPP.GetReadingPeriodSeconds(),
		ConnectorCount:         config.OCPP.Connectors,
	}
	o.distrust = o.findDistrust()
	o.IsUncontrolled = o.distrust != ""
	o.updateDeadline()
	return o
}

func (o *ocpp) getConfig() *layout.Charger {
	return &o.depot.Layout.Chargers[o.Index]
}

// HandleStatus implements Machine.
func (o *ocpp) HandleStatus(now unit.Instant, route Route, status *chargerpb.Status) (needsService bool) {
	a := o.depot.Authority
	if o.speaksOtherProtocol = status.Ocpp == nil; o.speaksOtherProtocol || !isWellFormed(status) || o.isOutdated(status) {
		return false
	}
	if !a.AcceptEpoch(o.Index, unit.Epoch(status.Epoch), unit.Sequence(status.Sequence)) {
		return false
	}
	defer o.updateDeadline()
	a.SkipFence(o.Index)
	previous := o.status
	if previous.GetBootId() != status.BootId {
		previous, o.energyBaseWh = nil, o.Demand.EnergyWh-status.SessionEnergyWh
		// That connection may have been dead for long, and an earlier owner have cut the limit since (O5).
		if unit.Epoch(o.accepted.GetEpoch()) != a.GetEpoch(o.Index) {
			o.accepted = nil
		}
	}
	if o.status = status; o.useRoute(route) || previous == nil {
		// What awaits an answer went to another connection, and is never sent on this one (O1).
		o.State = Current
		o.stopAwaiting()
		o.frame, o.needsGrant, o.connectedAt, o.retryAt = nil, true, now, unit.DistantFuture
	}
	o.recordStatus(now)
	if previous == nil || status.Ocpp.ReadingCount != previous.Ocpp.ReadingCount {
		o.addAnchor(now)
	}
	o.readDemand()
	o.readAcceptance(now)
	o.readRefusal(now)
	o.updateTrust(now)
	return true
}

// isOutdated orders connections by the gateways' clocks. No rule depends on that order:
// a grant for a connection that the charger has given up is never accepted.
func (o *ocpp) isOutdated(status *chargerpb.Status) bool {
	if !o.IsConnected {
		return false
	}
	return anchor{bootID: status.BootId, clock: status.Clock}.isBefore(anchor{bootID: o.status.BootId, clock: o.status.Clock})
}

func (o *ocpp) addAnchor(now unit.Instant) {
	added := anchor{o.status.BootId, time.Unix(o.status.Ocpp.Anchor, 0).UnixMicro(), now}
	if o.status.Ocpp.LacksClock && o.getConfig().OCPP.Trust == topology.TrustLeased {
		// One failed reading must not end the lease from the reading before.
		if o.anchors.newest.bootID == added.bootID && o.anchors.newest.clock != noClock && o.isLive(now, o.anchors.newest) {
			return
		}
		added.clock = noClock
	}
	o.anchors.add(added, o.depot.Authority.GetClock().ConfirmedAt)
}

// readDemand keeps the known demand until the charger has reported on this connection.
func (o *ocpp) readDemand() {
	config, energyWh := o.getConfig(), o.status.SessionEnergyWh
	if o.status.Ocpp.IsEnergyPartial {
		energyWh = max(energyWh+o.energyBaseWh, 0)
	}
	switch o.status.Ocpp.Demand {
	case chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM:
		o.Demand = allocator.Demand{MaxAmps: config.MaxAmps, EnergyWh: energyWh}
	case chargerpb.OcppDemand_OCPP_DEMAND_MINIMUM:
		o.Demand = allocator.Demand{MaxAmps: max(config.MinAmps, 1), EnergyWh: energyWh}
	case chargerpb.OcppDemand_OCPP_DEMAND_NONE:
		o.Demand, o.energyBaseWh = allocator.Demand{}, 0
	case chargerpb.OcppDemand_OCPP_DEMAND_UNKNOWN:
	}
}

func (o *ocpp) readAcceptance(now unit.Instant) {
	a, status := o.depot.Authority, o.status
	sequence := unit.Sequence(status.Sequence)
	if sequence == 0 {
		return
	}
	isOwn := unit.Epoch(status.Epoch) == a.GetEpoch(o.Index)
	o.acceptedUntil = now.Add(time.Duration(status.Ocpp.ExpiresAt-status.Clock) * time.Microsecond)
	if status.Epoch != o.accepted.GetEpoch() || status.Sequence != o.accepted.GetSequence() {
		o.accepted = status
		if o.RuleVersion = unit.Revision(status.RuleVersion); isOwn {
			a.Acknowledge(now, o.Index, sequence)
			o.unacceptedSince = unit.DistantFuture
		}
	}
	if !isOwn || sequence < o.awaitedSequence || !o.IsAwaiting() {
		return
	}
	o.recordAnswer(now)
	if sequence >= o.lease.sequence {
		o.stopAwaiting()
	} else {
		o.State = Awaiting
		o.awaitedSince, o.awaitedSequence, o.unacceptedSince = o.lease.issuedAt, o.lease.sequence, o.lease.issuedAt
	}
}

// readRefusal makes a charger that refuses its latest grant a fixed load. A refusal releases nothing (O2).
func (o *ocpp) readRefusal(now unit.Instant) {
	refusal := o.status.Ocpp.Refusal
	if refusal == nil {
		if o.accepted == o.status {
			o.refusal = nil
		}
		if o.refusal == nil && (o.status.Ocpp.IsSetUp || !o.lease.isSetup) {
			o.retryDelay = 0
		}
		return
	}
	o.refusal = refusal
	isOfLatest := unit.Epoch(refusal.Epoch) == o.depot.Authority.GetEpoch(o.Index) && unit.Sequence(refusal.Sequence) == o.lease.sequence
	if isOfLatest && o.retryAt == unit.DistantFuture && !o.needsGrant {
		o.stopAwaiting()
		o.State = Silent
		o.retryDelay = min(max(2*o.retryDelay, minRetryDelay), maxRetryDelay)
		o.retryAt = now.Add(o.retryDelay)
	}
}

// getKnownAmps returns a limit that the charger is known to have in force, or 0.
func (o *ocpp) getKnownAmps(now unit.Instant) unit.Amps {
	switch {
	case o.refusal != nil:
		return 0 // A failed write may have left only the guard.
	case now < o.acceptedUntil:
		return unit.Amps(o.accepted.GetLimitAmps())
	}
	return unit.Amps(o.accepted.GetFallbackAmps())
}

// updateTrust ends or begins the time for which the charger counts at its hardware maximum (O6).
func (o *ocpp) updateTrust(now unit.Instant) {
	a := o.depot.Authority
	o.Reported = authority.Report{LimitAmps: o.getKnownAmps(now), FallbackAmps: unit.Amps(o.accepted.GetFallbackAmps())}
	if o.refusal != nil {
		o.Reported.LimitAmps = a.GetStandingLimit(o.Index)
	}
	o.distrust = o.findDistrust()
	o.IsUncontrolled = o.distrust != ""
	hasAcceptedSetup := o.lease.isSetup && o.status.Ocpp.IsSetUp && o.lease.anchor.bootID == o.status.BootId &&
		unit.Epoch(o.status.Epoch) == a.GetEpoch(o.Index) && unit.Sequence(o.status.Sequence) == o.lease.sequence
	switch isConfigured := a.IsConfigured(o.Index); {
	case isConfigured && o.distrust != "":
		a.CountAtHardwareMax(now, o.Index)
	case !isConfigured && o.distrust == "" && hasAcceptedSetup:
		a.RecordSetup(o.Index)
	}
}

// findDistrust returns why the charger's profiles are not relied on, or "".
func (o *ocpp) findDistrust() string {
	model, reported := o.getConfig().OCPP, o.status.GetOcpp()
	switch {
	case model.Trust == topology.TrustUncontrolled:
		return "its ocpp.trust in the topology is uncontrolled"
	case reported == nil:
	case o.refusal.GetIsUnsupported():
		return "it does not support charging profiles"
	case reported.ConnectorCount > model.Connectors && model.LimitMode != topology.LimitStation:
		return fmt.Sprintf("it has more than the %d of ocpp.connectors, and may give its limit to each", model.Connectors)
	case model.FirmwareVersion == "" || reported.FirmwareVersion == model.FirmwareVersion:
		return ""
	case reported.FirmwareVersion != "":
		return fmt.Sprintf("it runs firmware %q, and its trust is for %q", reported.FirmwareVersion, model.FirmwareVersion)
	case !o.depot.Authority.IsConfigured(o.Index):
		return "it must reboot to report its firmware version"
	}
	return ""
}

// Describe implements Machine.
func (o *ocpp) Describe() Description {
	config := o.getConfig()
	description := Description{Protocol: o.status.GetOcpp().GetVersion()}
	if description.Protocol == "" {
		description.Protocol = string(topology.ProtocolOCPP)
	}
	switch {
	case o.depot.Authority.IsConfigured(o.Index) || config.Draining && o.status == nil:
	case o.distrust != "":
		description.UncontrolledReason = o.distrust
	default:
		description.UncontrolledReason = "its guard profile has not been installed"
	}
	switch reported := o.status.GetOcpp(); {
	case o.speaksOtherProtocol:
		description.Fault = "connects with the native protocol, but its protocol in the topology is ocpp"
	case o.refusal != nil:
		description.Fault = fmt.Sprintf("rejects profiles (%s)", o.refusal.Description)
	case reported.GetLacksClock() && config.OCPP.Trust == topology.TrustLeased:
		description.Fault = "does not show its clock in GetCompositeSchedule, so it gets no lease"
	case reported.GetClockOffsetSeconds() > 0:
		description.Fault = fmt.Sprintf("has a clock that is %d s ahead, which shortens its leases", reported.ClockOffsetSeconds)
	}
	return description
}

// Advance implements Machine.
func (o *ocpp) Advance(now unit.Instant) (needsService bool) {
	defer o.updateDeadline()
	if now >= o.retryAt {
		o.retryAt, o.needsGrant = unit.DistantFuture, true
	}
	if now >= o.getProbeTime() {
		o.RequestProbe()
	}
	return o.advance(now) || o.needsGrant && o.IsConnected
}

// getProbeTime returns when a clock reading is overdue. Nothing else would show that an
// idle charger's gateway has stopped.
func (o *ocpp) getProbeTime() unit.Instant {
	if o.State != Current || !o.IsConnected || o.frame == nil {
		return unit.DistantFuture
	}
	period := time.Duration(o.getConfig().OCPP.GetReadingPeriodSeconds()) * time.Second
	return o.heardAt.Add(period + o.depot.Config.AcknowledgementTimeout)
}

func (o *ocpp) updateDeadline() {
	o.Deadline = min(o.getDeadline(), o.getProbeTime(), o.retryAt)
	if o.needsGrant && o.IsConnected {
		o.Deadline = unit.DistantPast
	}
}
