package delivery

import (
	"cmp"
	"math/bits"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// A refused grant is offered again after a delay that doubles in this range.
	minRetryDelay = time.Second
	maxRetryDelay = 30 * time.Second
)

// ocpp is the machine of docs/ocpp.md. Its Status comes from a gateway's session, and a
// boot id there names a connection. This file handles what is reported, ocpp_trust.go what
// follows from it for the charger's trust, and ocpp_grants.go and ocpp_steps.go what is sent.
type ocpp struct {
	Progress
	// encoding is shared with the grants, so it is replaced and never modified.
	encoding *chargerpb.OcppEncoding
	// status is the newest one of the current connection, or nil.
	status      *chargerpb.Status
	connectedAt unit.Instant
	anchors     anchors
	lease       ocppLease
	// readingCount counts the readings that this owner has received.
	readingCount int
	// readingRequestedAt is when awaitsNewReading began to wait, or unit.DistantFuture.
	readingRequestedAt unit.Instant
	// clockMissingAt is when the newest anchor without the charger's time arrived (O10).
	clockMissingAt unit.Instant

	// accepted is the newest Status that names an accepted grant: an own one, or any on this connection.
	// Its limit is in force until acceptedUntil, unless a later grant was refused.
	accepted       *chargerpb.Status
	acceptedUntil  unit.Instant
	inheritedSteps inheritedSteps
	inheritedDraw  inheritedDraw
	// unacceptedSince is when the oldest grant since then was issued, or unit.DistantFuture.
	unacceptedSince unit.Instant
	// unconditionalAmps is the limit of the latest grant without requires_idle, or at first the stored target.
	unconditionalAmps unit.Amps
	// stopHeldSince is when holdsBackStop began to wait, or unit.DistantFuture.
	stopHeldSince unit.Instant
	// lowestUnacceptedAmps is the lowest limit of the grants that the charger may have in force instead.
	lowestUnacceptedAmps unit.Amps
	// unansweredCount counts the connections in a row that have ended without an answer to any grant.
	unansweredCount int

	// refusal is nil unless the charger has refused the latest grant that it answered.
	refusal    *chargerpb.OcppRefusal
	retryDelay time.Duration
	retryAt    unit.Instant
	// energyBaseWh is the session's energy from before the gateway's count.
	energyBaseWh int64
	// needsGrant is set if a grant is due even though the terms are unchanged.
	needsGrant bool

	ocppTrust
	admission admission
	samples   ocppSamples
}

func newOCPP(progress Progress, now unit.Instant) *ocpp {
	o := &ocpp{Progress: progress, unacceptedSince: unit.DistantFuture, retryAt: unit.DistantFuture, clockMissingAt: unit.DistantPast}
	o.stopHeldSince, o.readingRequestedAt, o.samples.startedAt = unit.DistantFuture, unit.DistantFuture, now
	o.followsRequiresIdle = true // Its gateway does.
	o.unconditionalAmps = o.GrantedAmps
	config := o.getConfig()
	phaseCount := bits.OnesCount(uint(config.PhaseMask))
	o.encoding = &chargerpb.OcppEncoding{
		MilliwattsPerAmp:       config.OCPP.GetMilliwattsPerAmp(phaseCount, o.depot.Layout.Voltage),
		Divisor:                config.OCPP.GetDivisor(),
		UsesTransactionDefault: config.OCPP.LimitMode == topology.LimitTransactionDefault,
		ReadingPeriodSeconds:   config.OCPP.GetReadingPeriodSeconds(),
		ConnectorCount:         config.OCPP.Connectors,
		PhaseCount:             int32(phaseCount),
		Voltage:                o.depot.Layout.Voltage,
		MaxWatts:               config.GetMaxWatts(o.depot.Layout.Voltage),
	}
	o.admission, o.lowestUnacceptedAmps = newAdmission(config), unit.Unlimited
	o.loadDeviceState(now)
	o.updateDeadline()
	return o
}

// HandleStatus implements Machine.
func (o *ocpp) HandleStatus(now unit.Instant, route Route, status *chargerpb.Status) Observation {
	a := o.Authority
	o.speaksOtherProtocol = status.Ocpp == nil
	if o.speaksOtherProtocol || !isWellFormed(status) || o.isOutdated(status) {
		return Observation{}
	}
	if !a.AcceptEpoch(unit.Epoch(status.Epoch), unit.Sequence(status.Sequence)) {
		return Observation{}
	}
	defer o.updateDeadline()
	o.updateDeviceState(status)
	if status.Ocpp.AwaitsBootAcceptance {
		o.handleBoot(now, route, status)
		return Observation{NeedsService: true}
	}
	a.SkipFence()
	previous := o.status
	isLaterConnection := previous != nil && status.BootId > previous.BootId
	if previous.GetBootId() != status.BootId {
		previous = nil
		o.startConnection(now, status)
	}
	o.status = status
	o.keepAcceptedEncoding()
	o.readStorageRequest()
	if o.useRoute(route) || previous == nil {
		// What awaits an answer went to another connection, and is never sent on this one (O1).
		o.endExchange(Current)
		o.frame = nil
		o.needsGrant = true
		o.connectedAt = now
		o.retryAt = unit.DistantFuture
	}
	o.recordStatus(now)
	if previous == nil || status.Ocpp.ReadingCount != previous.Ocpp.ReadingCount {
		o.addAnchor(now)
		o.wasIdleAtReading, o.transactionCountAtReading = o.mayLimitByStart(), o.countTransactions()
		o.checkSuspectedLoss(now)
		o.countFailedSetupReading(now)
		// One Status may merge a reading during a transaction with that transaction's end.
		if isVacant(previous) && isVacant(status) {
			o.checkVacantReading()
		}
	}
	o.readDemand()
	o.Connectors.Record(now, status)
	o.readInheritedDraw(now)
	o.readAcceptance(now)
	o.readRefusal(now)
	o.Reported = authority.Report{LimitAmps: o.getKnownAmps(now), FallbackAmps: unit.Amps(o.accepted.GetFallbackAmps())}
	if !a.HasIssuedGrant() && !a.IsUnconfirmed() { // The stored target may lack the predecessor's last increase.
		o.GrantedAmps = max(o.GrantedAmps, min(o.Reported.LimitAmps, a.GetAccount().GetStandingLimit()))
	}
	o.IsLimitUnknown = o.accepted == nil || o.IsAwaiting() || o.predatesStoredConnection(status)
	o.HasNoReportedLimit = o.accepted == nil && o.refusal == nil
	o.IsRefusing, o.HasStrandedVehicle = o.refusal != nil, status.Ocpp.HasStrandedVehicle
	if o.ReportedUntil = o.acceptedUntil; o.IsRefusing {
		o.Reported.LimitAmps, o.ReportedUntil = a.GetAccount().GetStandingLimit(), unit.DistantFuture
	}
	observation := o.readSample(now, previous)
	observation.IsCurrent, observation.Stop = true, o.readStop(isLaterConnection)
	o.updateTrust(now)
	o.admission.isSendDue = true
	isKnownIdle := status.Ocpp.Demand != chargerpb.OcppDemand_OCPP_DEMAND_UNKNOWN && !o.hasTransaction()
	o.admission.hasBeenIdle = o.admission.hasBeenIdle || isKnownIdle
	o.updateContradictedStop(now, isKnownIdle)
	o.drawsNothing = o.hasStopped(isKnownIdle)
	o.Authority.RecordDraw(now, o.contradictsLimit())
	var ownSequence uint64
	if o.isOwn(status.Epoch) {
		ownSequence = status.Sequence
	}
	if o.readDiscard(ownSequence) {
		// Until the charger has accepted a grant, its reported limit of 0 A only means that none is known.
		if o.needsGrant = true; o.accepted == nil {
			o.GrantedAmps = o.unconditionalAmps
		}
	}
	return observation
}

// readStop goes by the charger's state on a new connection, which shows no limit.
func (o *ocpp) readStop(isLaterConnection bool) Stop {
	if isLaterConnection && o.Reported.LimitAmps > 0 && !o.IsLimitUnknown && !o.IsRefusing && !o.Authority.HasIssuedGrant() {
		return Stop{Kind: RefutedStop}
	}
	isStopped := o.Reported.LimitAmps == 0 && !o.IsLimitUnknown || o.accepted == nil && o.status.Ocpp.IsSuspended
	if isStopped && o.status.Ocpp.Demand == chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM && !o.Authority.HasIssuedGrant() && !o.predatesStoredConnection(o.status) {
		return Stop{Kind: PossibleStop}
	}
	return Stop{}
}

// keepAcceptedEncoding lets no limit mean more than before a restore, until that is confirmed (S15).
// The backup may lack an edit of the phases, the voltage, the unit or the connectors.
func (o *ocpp) keepAcceptedEncoding() {
	reported := o.status.Ocpp
	if !o.Authority.IsUnconfirmed() || reported.AcceptedDivisor == 0 {
		return
	}
	milliwatts := reported.AcceptedMilliwattsPerAmp
	if milliwatts != 0 && o.encoding.MilliwattsPerAmp != 0 {
		milliwatts = min(milliwatts, o.encoding.MilliwattsPerAmp)
	}
	o.encoding = o.encoding.CloneVT()
	o.encoding.MilliwattsPerAmp, o.encoding.Divisor = milliwatts, max(o.encoding.Divisor, reported.AcceptedDivisor)
}

// startConnection takes the first Status of a connection.
func (o *ocpp) startConnection(now unit.Instant, status *chargerpb.Status) {
	o.prepareHandover()
	o.storageReceipt, o.failedSetupReadingCount = 0, 0
	// A stalled link gets a grant whose steps have all passed. It ends with its connection (O1), so they are never taken.
	if grant := o.frame.GetGrant(); grant != nil && grant.ExpiresAt <= grant.SeenClock && !o.hasAcceptedLatest() {
		o.early.steps = nil
	}
	o.inheritedDraw, o.samples.previousConnectionClock = newInheritedDraw(), o.status.GetClock()
	// Only the connection of a boot checks whether the profiles have survived it.
	o.needsGuard = o.needsGuard || o.uncheckedBootID != 0 && o.uncheckedBootID != status.BootId
	o.needsGuard = o.needsGuard || o.hasLostProfiles()
	o.energyBaseWh = o.Demand.EnergyWh - status.SessionEnergyWh
	o.limitMismatch = nil
	o.showsWrongLimit, o.showsStationLimit, o.hasReportedCharging = false, false, false
	// The last connection may have been dead for long, and an earlier owner have cut the limit since (O5).
	if !o.isOwn(o.accepted.GetEpoch()) {
		o.accepted = nil
	}
	switch {
	case o.status == nil:
	case o.frame != nil && o.status.Sequence == 0 && o.status.Ocpp.Refusal == nil:
		o.unansweredCount++
	case o.lease.isSetup && o.status.Sequence != 0 && !o.status.Ocpp.IsSetUp && o.status.Ocpp.SetupFailure == "":
		o.recordAbortedSetup(now)
	}
	// The lost answers were the fault of the last connection, so this one gets the time of a lease too. A charger
	// that answers on none still loses its current.
	if o.refusal == nil && !o.ignoresGrants() {
		o.unacceptedSince = unit.DistantFuture
	}
}

func (o *ocpp) isOwn(epoch uint64) bool {
	return unit.Epoch(epoch) == o.Authority.GetEpoch()
}

// hasAcceptedLatest reports whether the latest grant was accepted on the current connection.
func (o *ocpp) hasAcceptedLatest() bool {
	return o.lease.anchor.bootID == o.status.GetBootId() && o.isOwn(o.status.GetEpoch()) && unit.Sequence(o.status.Sequence) == o.lease.sequence
}

// notifyGateway sends a frame that awaits no answer. A later Status shows whether it is still needed.
func (o *ocpp) notifyGateway(route Route, frame *chargerpb.Downlink) {
	o.depot.Deliveries = append(o.depot.Deliveries, Delivery{route, o.getConfig().ID, wire.Lane_LANE_CUT, frame, true})
}

func (o *ocpp) requestReading() {
	o.notifyGateway(o.route, &chargerpb.Downlink{Fence: &chargerpb.Fence{Epoch: uint64(o.Authority.GetEpoch())}})
}

// isOutdated reports whether status was overtaken, or is of an earlier connection. No safety rule depends
// on the order of connections: a grant for one that the charger has given up is never accepted.
func (o *ocpp) isOutdated(status *chargerpb.Status) bool {
	switch {
	case status.Sequence != 0 && cmp.Or(cmp.Compare(status.Epoch, o.accepted.GetEpoch()), cmp.Compare(status.Sequence, o.accepted.GetSequence())) < 0:
		return true // The charger has accepted a later grant since (O1).
	case !o.IsConnected:
		return false
	case status.BootId == o.status.BootId:
		return status.Clock < o.status.Clock
	}
	return wire.GetBootOrder(status) < wire.GetBootOrder(o.status)
}

func (o *ocpp) addAnchor(now unit.Instant) {
	added := anchor{o.status.BootId, time.Unix(o.status.Ocpp.Anchor, 0).UnixMicro(), now}
	if o.status.Ocpp.LacksClock {
		o.clockMissingAt = now
	}
	o.readingCount++
	o.anchors.add(added, o.Authority.GetAnchorCutoff())
}

// readDemand keeps the known demand until the charger has reported on this connection.
func (o *ocpp) readDemand() {
	config, energyWh := o.getConfig(), o.status.SessionEnergyWh
	if o.status.Ocpp.IsEnergyPartial {
		energyWh = max(energyWh+o.energyBaseWh, 0)
	}
	switch o.status.Ocpp.Demand {
	case chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM:
		minAmps := o.status.Ocpp.MinAmps
		if o.status.Ocpp.Handover == nil && o.handover.GetNeedsMinimumForAll() {
			minAmps = int32(o.Demand.MinAmps) // The connection learns of that minimum only from its first grant.
		}
		o.Demand = allocator.Demand{MinAmps: unit.Amps(max(minAmps, config.OCPP.GetLeastChargingAmps(int(o.encoding.PhaseCount)))), MaxAmps: config.MaxAmps, EnergyWh: energyWh}
	case chargerpb.OcppDemand_OCPP_DEMAND_MINIMUM:
		o.Demand = allocator.Demand{MaxAmps: max(config.MinAmps, 1), EnergyWh: energyWh}
	case chargerpb.OcppDemand_OCPP_DEMAND_NONE:
		o.Demand, o.energyBaseWh = allocator.Demand{}, 0
	case chargerpb.OcppDemand_OCPP_DEMAND_UNKNOWN:
	}
	o.Demand.IsDoubtful = o.Demand.MaxAmps > 0 && (o.Demand.IsDoubtful || o.status.Ocpp.IsDemandDoubtful)
	o.Demand.IsUnresumable = o.Demand.MaxAmps > 0 && !o.Demand.IsDoubtful && o.isUnresumable()
	// The charger draws its fallback whatever it is granted, so the rest of its share goes to others.
	if o.hasUnusableClock() {
		fallbackAmps := config.FallbackAmps
		if config.HasDynamicFallback {
			fallbackAmps = max(fallbackAmps, o.Authority.GetFallbackShare())
		}
		o.Demand.MaxAmps = min(o.Demand.MaxAmps, fallbackAmps)
	}
	o.Demand.MinAmps = min(o.Demand.MinAmps, o.Demand.MaxAmps)
}

func (o *ocpp) readAcceptance(now unit.Instant) {
	a, status := o.Authority, o.status
	sequence := unit.Sequence(status.Sequence)
	if sequence == 0 {
		return
	}
	isOwn := o.isOwn(status.Epoch)
	o.unansweredCount = 0
	if o.hasAcceptedLatest() {
		o.lowestUnacceptedAmps = unit.Unlimited
	}
	o.acceptedUntil = now.Add(time.Duration(status.Ocpp.ExpiresAt-status.Clock) * time.Microsecond)
	if status.Epoch != o.accepted.GetEpoch() || status.Sequence != o.accepted.GetSequence() {
		if o.accepted == nil && !isOwn {
			o.inheritLease(now, status, o.acceptedUntil <= now)
		} else if o.accepted != nil {
			o.CheckLease(now)
		}
		if o.acceptedUntil > now {
			o.recordLease(now, status, status.Ocpp.ExpiresAt)
		}
		o.accepted = status
		o.RuleVersion = unit.Revision(status.RuleVersion)
		if isOwn {
			a.Acknowledge(now, sequence)
			o.unacceptedSince = unit.DistantFuture
		} else {
			o.inheritedSteps = readInheritedSteps(a, status)
		}
	}
	if isOwn && o.recordAcknowledgement(now, sequence, o.lease.sequence, o.lease.issuedAt) && o.IsAwaiting() {
		o.unacceptedSince = o.lease.issuedAt
	}
}

// readRefusal makes a charger that refuses its latest grant a fixed load. A refusal releases nothing (O2).
func (o *ocpp) readRefusal(now unit.Instant) {
	refusal := o.status.Ocpp.Refusal
	if refusal == nil {
		if o.accepted == o.status {
			o.refusal = nil
		}
		if o.refusal == nil {
			o.retryDelay = 0
		}
		return
	}
	o.refusal = refusal
	isOfLatest := o.isOwn(refusal.Epoch) && unit.Sequence(refusal.Sequence) == o.lease.sequence
	if isOfLatest && o.retryAt == unit.DistantFuture && !o.needsGrant {
		o.endExchange(Silent)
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

// Advance implements Machine.
func (o *ocpp) Advance(now unit.Instant) (needsService bool) {
	defer o.updateDeadline()
	o.acceptBoot()
	o.sendStorageReceipt()
	if now >= o.getLossCheckTime() {
		o.suspectedLoss.isReadingRequested = true
		o.requestReading()
	}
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
	if o.state != Current || !o.IsConnected || o.frame == nil {
		return unit.DistantFuture
	}
	period := time.Duration(o.getConfig().OCPP.GetReadingPeriodSeconds()) * time.Second
	return o.heardAt.Add(period + o.depot.Config.AcknowledgementTimeout)
}

func (o *ocpp) updateDeadline() {
	o.Deadline = min(o.getDeadline(), o.getProbeTime(), o.retryAt, o.getLossCheckTime())
	if (o.needsGrant || o.storageRequest != 0) && o.IsConnected || o.bootAcceptance != nil {
		o.Deadline = unit.DistantPast
	}
}
