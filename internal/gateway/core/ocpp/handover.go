package ocpp

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/sessionlog"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// buildHandover returns what the charger's next connection must know, or nil before the first grant. It is part of d.
func (s *Session) buildHandover(now time.Time, d *detailsDraft) *chargerpb.OcppHandover {
	g := &s.grants
	if g.encoding == nil {
		return nil
	}
	isIncomplete := s.countReportedOutlets() < g.encoding.ConnectorCount
	s.mayHaveDisabled = s.mayHaveDisabled && (isIncomplete || s.getAvailabilityWarning() != "")
	handover := &d.handover
	*handover = chargerpb.OcppHandover{
		Running: handover.Running[:0], Sessions: s.sessions.AppendHandover(handover.Sessions[:0], &d.Messages),
		BillingRisk: s.retries.observedRisk, HasBacklog: s.backlog.isBlocked(), UnrelayedReports: s.upstream.description.unrelayedReports,
		MayBePaused: g.mayBePaused, GuardFailure: g.guardFailure, IsGuardUnconfirmed: g.isGuardUnconfirmed, MayLackLease: g.mayLackLease, NeedsResumeIdTag: s.needsResumeIDTag,
		MayHaveStopped: s.admission.refusesTransactions || s.station.MayHaveStopped && isIncomplete, MayHaveDisabled: s.mayHaveDisabled,
		AppliesOnlyLevelZero: s.adaptation.appliesOnlyLevelZero, ClearedPurpose: s.adaptation.clearedPurpose,
		NeedsMinimumForAll: s.sharedLimit.needsMinimumForAll,
		ReportsOccupancy:   s.occupancy.isProven, ProfileDoubtEpoch: g.profileDoubtEpoch, ZoneSkewSeconds: int32(s.clock.timestamps.getZoneSkew() / time.Second),
	}
	if !g.pauses.Start.IsZero() {
		handover.PauseStart = g.pauses.Start.Unix()
	}
	if s.countTransactions() > 0 {
		handover.EndedPauses = g.pauses.AppendEnded(nil, s.observation.transactionReportedAt)
	}
	for _, o := range s.listOutlets() {
		if o.isDisabled && !o.isDisabledByUpstream {
			handover.DisabledOutletIds = append(handover.DisabledOutletIds, o.ID)
		}
	}
	s.station.FillHandover(now, handover, &d.Messages, s.admission.refusesTransactions)
	for _, running := range handover.Running {
		running.StartWh = s.meters.GetStartWh(running.OutletId)
	}
	return handover
}

// applyHandover adds what earlier connections have learned, unless this one has newer reports.
func (s *Session) applyHandover(now time.Time, handover *chargerpb.OcppHandover) {
	g := &s.grants
	g.guardFailure, g.isGuardUnconfirmed = handover.GetGuardFailure(), handover.GetIsGuardUnconfirmed()
	s.adaptation.appliesOnlyLevelZero, s.adaptation.clearedPurpose = handover.GetAppliesOnlyLevelZero(), handover.GetClearedPurpose()
	s.occupancy.isProven, s.sharedLimit.needsMinimumForAll = handover.GetReportsOccupancy(), handover.GetNeedsMinimumForAll()
	// The guard allows no current, so a reading with some shows another profile.
	g.mayLackLease = handover.GetMayLackLease() && !s.clock.schedule.allowsCurrent()
	g.profileDoubtEpoch = handover.GetProfileDoubtEpoch()
	// By a clock before its start, the temporary guard is not in force.
	g.mayHoldTemporaryGuard = !s.clock.schedule.allowsCurrent() || s.clock.schedule.start.Before(profile.GuardStart)
	if handover.GetPauseStart() != 0 {
		g.pauses.Start = time.Unix(handover.PauseStart, 0)
	}
	g.pauses.InheritEnded(handover.GetEndedPauses())
	// A profile's limit never rises, so a reading with current rules out an earlier pause.
	g.mayBePaused = handover.GetMayBePaused() && !s.clock.schedule.allowsCurrent()
	for _, id := range handover.GetDisabledOutletIds() {
		if o := s.getOutlet(id); o != nil {
			o.isDisabled, o.availabilityDueAt = true, now
		}
	}
	// The report of a stop is lost with an owner that could not write to the store.
	s.station.MayHaveStopped = handover.GetMayHaveStopped() || s.openedAt.Sub(s.config.History.stoppedAt) < stopMemoryDuration
	s.mayHaveDisabled, s.needsResumeIDTag = handover.GetMayHaveDisabled(), handover.GetNeedsResumeIdTag() && s.proxy != nil
	s.meters.InheritStarts(slices.Concat(handover.GetRunning(), s.config.History.getRecentStarts(now)))
	for _, c := range s.station.ApplyHandover(now, now.Add(-stopRetryDelay), handover) {
		s.confirmTransaction(c)
	}
	if s.clock.timestamps.inheritZone(time.Duration(handover.GetZoneSkewSeconds())*time.Second, sessionlog.FindLastEventTime(handover.GetSessions())) {
		s.sessions.VisitEarlyStarts(s.clock.timestamps.verifyInheritedZone)
		s.sessions.RedateEarlyEvents(s.clock.correctTimestamp)
	}
	s.sessions.ApplyHandover(now, handover.GetSessions(), handover.GetMayLackLease()) // A restore or the closure of a site sets that.
	if !s.retries.hasRestarted {
		s.retries.observedRisk = handover.GetBillingRisk()
	}
	s.backlog.isInherited = handover.GetHasBacklog() && s.observation.callCount == 0
	if s.proxy != nil {
		s.proxy.InheritReports(now, handover.GetUnrelayedReports())
	}
}

// confirmTransaction finds an end that was reported after the last handover. In OCPP 2.0.1 no status shows it.
func (s *Session) confirmTransaction(c *connector.Connector) {
	transactionID := c.Transaction.ID
	s.queueCall(&call{Call: codec.NewTransactionQuery(transactionID), handleReply: func(now time.Time, reply codec.Frame) {
		if codec.DeniesTransaction(reply) && c.Transaction.ID == transactionID && c.IsRunning() {
			s.station.RecordDenial(now, c)
			s.isStatusDue = true
		}
	}})
}
