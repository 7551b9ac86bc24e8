package delivery

import (
	"math"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file finds out whether an OCPP charger has lost its profiles (O9).

// startReportDelay is the time in which a charger reports the start of a transaction.
const startReportDelay = 3 * time.Second

// limitMismatch is a reading with a higher limit than any that the charger was sent.
type limitMismatch struct {
	// sequence is that of the latest grant before the reading.
	sequence      unit.Sequence
	anchorSeconds int64
	shownAmps     unit.Amps
	// exceedsStationLimit is set if shownAmps is too high even as the sum of all connectors.
	exceedsStationLimit bool
	wasConfigured       bool
	wasIdle             bool
	// allowedAmps is the highest limit that the charger may have had, and transactionCount the result of countTransactions.
	allowedAmps      unit.Amps
	transactionCount int
}

// suspectedLoss is a limitMismatch that a rewritten lease has corrected while a vehicle awaited its transaction.
// Some models show their maximum until a transaction starts, and report that start after the next reading.
type suspectedLoss struct {
	// A reading from dueAt on decides. dueClock is the same time by the gateway's clock.
	dueAt              unit.Instant
	dueClock           int64
	isReadingRequested bool
	// transactionCount is that of the limitMismatch.
	transactionCount int
}

// checkProfiles compares the limit in the latest reading with those that were sent. Many
// models compute that limit wrongly, so it proves a loss only if rewriting the lease corrects it.
func (o *ocpp) checkProfiles(now unit.Instant) {
	a := o.Authority
	shownAmps, isShown := o.getShownLimit()
	allowedAmps := max(unit.Amps(o.status.LimitAmps), min(a.GetAccount().GetExposure(), o.getDrawBound(now)))
	// After an edit, an earlier profile may show more than the hardware maximum, at which the ceilings end.
	mayPrecedeEdit := !o.isOwn(o.accepted.GetEpoch()) && allowedAmps >= o.getConfig().HardwareMaxAmps
	isExcessive := isShown && o.sumConnectors(shownAmps) > allowedAmps && !mayPrecedeEdit
	if o.status.Ocpp.HasRebooted && (!isShown || isExcessive || o.sumConnectors(shownAmps) >= o.getConfig().HardwareMaxAmps) {
		// The guard follows a grant, and a takeover before the next one would forget it.
		o.needsGrant = o.needsGrant || !o.needsGuard
		o.needsGuard = true
	}
	switch mismatch := o.limitMismatch; {
	case mismatch == nil:
		if isExcessive && !o.showsWrongLimit && (a.IsConfigured() || o.IsUncontrolled) {
			o.limitMismatch = &limitMismatch{
				o.lease.sequence, o.status.Ocpp.Anchor, shownAmps, shownAmps > allowedAmps, a.IsConfigured(), o.wasIdleAtReading, allowedAmps, o.transactionCountAtReading,
			}
			o.needsGrant = true
			o.needsGuard = true
		}
	case o.isOwn(o.status.Epoch) && unit.Sequence(o.status.Sequence) > mismatch.sequence && o.status.Ocpp.IsReadingCurrent:
		o.limitMismatch = nil
		o.judgeMismatch(now, mismatch)
	}
	if o.suspectedLoss != nil && o.countTransactions() > o.suspectedLoss.transactionCount {
		o.suspectedLoss = nil
	}
	if o.status.Ocpp.HasLostGuard && a.IsConfigured() {
		o.recordProfileLoss(now)
	}
}

// judgeMismatch follows the first reading under a lease that was written after mismatch.
func (o *ocpp) judgeMismatch(now unit.Instant, mismatch *limitMismatch) {
	shownAmps, isShown := o.getShownLimit()
	acceptedAmps := unit.Amps(o.status.LimitAmps)
	o.showsWrongLimit = !isShown || shownAmps > acceptedAmps
	o.hasShownWrongLimit = o.hasShownWrongLimit || shownAmps > acceptedAmps
	o.showsStationLimit = o.showsStationLimit || o.sumConnectors(shownAmps) > acceptedAmps
	// At 0 A, the limit of one connector and that of the station look the same.
	wasExcessive := mismatch.exceedsStationLimit || !o.showsStationLimit && shownAmps > 0
	// A reading that was long delayed may show a lease that the ledger had released by its arrival.
	wasRecent := time.Duration(o.status.Ocpp.Anchor-mismatch.anchorSeconds)*time.Second < getClockMargin(o.getConfig())
	switch {
	case o.showsWrongLimit || !wasExcessive || !wasRecent || shownAmps >= mismatch.shownAmps || !mismatch.wasConfigured:
	case o.mayBeExplainedByCut(mismatch, shownAmps, acceptedAmps):
	case o.mayBeExplainedByStart(mismatch):
		o.suspectedLoss = &suspectedLoss{dueAt: now.Add(startReportDelay), dueClock: o.status.Clock + startReportDelay.Microseconds(), transactionCount: mismatch.transactionCount}
	default:
		o.recordProfileLoss(now)
	}
}

// mayBeExplainedByCut reports whether the model may show each limit too high by one factor, which rounding hides in shownAmps
// for the lower acceptedAmps. Unless the model is known for that, only a wrong voltage counts, which is off by at most a quarter.
func (o *ocpp) mayBeExplainedByCut(mismatch *limitMismatch, shownAmps, acceptedAmps unit.Amps) bool {
	earlierAmps, allowedAmps := int64(o.sumConnectors(mismatch.shownAmps)), int64(mismatch.allowedAmps)
	hasOneFactor := earlierAmps*int64(acceptedAmps) < int64(o.sumConnectors(shownAmps+1))*allowedAmps
	isSmallError := earlierAmps <= allowedAmps*5/4 && earlierAmps < int64(o.getConfig().HardwareMaxAmps)
	return acceptedAmps < mismatch.allowedAmps && hasOneFactor && (isSmallError || o.hasShownWrongLimit)
}

// mayBeExplainedByStart reports whether the start of a transaction, and not the rewritten lease, may correct mismatch.
func (o *ocpp) mayBeExplainedByStart(mismatch *limitMismatch) bool {
	return mismatch.wasIdle && o.Demand.MaxAmps > 0 && !o.deviceState.ShowsLimitWhileVacant
}

func (o *ocpp) getLossCheckTime() unit.Instant {
	if o.suspectedLoss == nil || o.suspectedLoss.isReadingRequested || !o.IsConnected {
		return unit.DistantFuture
	}
	return o.suspectedLoss.dueAt
}

// checkSuspectedLoss follows a new reading. The link is ordered, so it has delivered every earlier report of a start.
func (o *ocpp) checkSuspectedLoss(now unit.Instant) {
	if o.suspectedLoss != nil && o.status.Clock >= o.suspectedLoss.dueClock && o.countTransactions() <= o.suspectedLoss.transactionCount {
		o.recordProfileLoss(now)
	}
}

// recordProfileLoss lasts until an admin's reset. The charger may lose them again while it is cut off, so a new guard does not restore its trust.
func (o *ocpp) recordProfileLoss(now unit.Instant) {
	o.Authority.RecordOverdraw(now, 0)
	o.requireSetup(now)
	o.deviceState.HasLostProfiles, o.suspectedLoss = true, nil
	o.storeDeviceState()
}

// checkVacantReading follows a reading without a vehicle. It learns whether the model shows its limit outside a transaction.
func (o *ocpp) checkVacantReading() {
	shownAmps, isShown := o.getShownLimit()
	acceptedAmps := unit.Amps(o.status.LimitAmps)
	if !isShown || o.status.Sequence == 0 || acceptedAmps >= o.getConfig().MaxAmps {
		return
	}
	if showsLimit := o.sumConnectors(shownAmps) <= acceptedAmps; showsLimit != o.deviceState.ShowsLimitWhileVacant {
		o.deviceState.ShowsLimitWhileVacant = showsLimit
		o.storeDeviceState()
	}
}

func isVacant(status *chargerpb.Status) bool {
	return status.GetOcpp().GetDemand() == chargerpb.OcppDemand_OCPP_DEMAND_NONE
}

// hasTransaction also counts a transaction of the last connection, which this one may not have reported yet.
func (o *ocpp) hasTransaction() bool {
	return o.status.Ocpp.Activity == chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING || len(o.handover.GetRunning()) > 0
}

func (o *ocpp) countTransactions() int {
	if !o.hasTransaction() {
		return 0
	}
	return max(len(o.handover.GetRunning()), 1)
}

// mayLimitByStart reports whether a further transaction may bring the lease into force on an outlet.
func (o *ocpp) mayLimitByStart() bool {
	return !o.hasTransaction() || o.encoding.UsesTransactionDefault && o.countTransactions() < int(o.encoding.ConnectorCount)
}

// getShownLimit returns false if the latest reading has no limit, or is outdated. The charger chooses the unit of that limit.
func (o *ocpp) getShownLimit() (amps unit.Amps, isShown bool) {
	reported, milliwattsPerAmp := o.status.GetOcpp(), o.encoding.MilliwattsPerAmp
	switch {
	case !reported.GetIsReadingCurrent():
		return 0, false
	case reported.ScheduledWatts == nil:
		return unit.Amps(reported.GetScheduledAmps()), reported.ScheduledAmps != nil
	case milliwattsPerAmp == 0:
		milliwattsPerAmp = 1000 * int64(o.encoding.PhaseCount) * int64(o.encoding.Voltage)
	}
	return unit.Amps(int64(*reported.ScheduledWatts) * 1000 / milliwattsPerAmp), true
}

// sumConnectors returns what the station may draw if a reading shows shownAmps.
func (o *ocpp) sumConnectors(shownAmps unit.Amps) unit.Amps {
	if o.showsStationLimit {
		return shownAmps
	}
	return unit.Amps(min(int64(shownAmps)*int64(o.encoding.Divisor), math.MaxInt32))
}
