package sessionlog

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/draft"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/metering"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// AppendHandover appends what the charger's next connection must know. The store gets each change of it, so no sample changes it.
func (l *Log) AppendHandover(handover []*chargerpb.OcppSessionRecord, messages *draft.Messages) []*chargerpb.OcppSessionRecord {
	for _, start := range l.unassignedStarts {
		stored := &chargerpb.OcppSessionRecord{
			Session: &chargerpb.Session{VehicleKey: start.VehicleKey}, TransactionId: start.TransactionID, StartDigest: start.Digest, TransactionStartedAt: start.OccurredAt.UnixMicro(),
		}
		if start.Reading.StartWh != nil {
			stored.StartWh = new(int64(*start.Reading.StartWh))
		}
		handover = append(handover, stored)
	}
	for id, r := range l.records {
		if r.session == nil && len(r.ended) == 0 {
			continue
		}
		t := &r.transaction
		stored := messages.SessionRecords.Copy(&chargerpb.OcppSessionRecord{OutletId: int32(id), EndedSessions: r.ended, TransactionId: t.id})
		stored.LocalTransactionId, stored.MayHaveLocalId, stored.SharesMeter = t.localID, t.mayHaveLocalID, l.sharesMeter
		if r.session != nil {
			session := messages.Sessions.Copy(r.session)
			stored.Session = session
			stored.StartDigest, stored.TransactionStartedAt, stored.IsUnplugged, stored.IsInterrupted = t.digest, t.startedAt.UnixMicro(), t.isUnplugged, t.isInterrupted
			if r.isRunning() {
				session.EnergyWh, session.SampledAt, session.StateOfChargePercent, session.StateOfChargeEnergyWh = t.earlierEnergyWh, stored.TransactionStartedAt, nil, 0
				stored.StartWh = t.register.GetStartWh()
				stored.IsStartSampled = stored.StartWh != nil && !t.register.HasStart()
			} else {
				stored.TransactionEndedAt = t.endedAt.UnixMicro()
			}
		}
		handover = append(handover, stored)
	}
	return handover
}

// FindLastEventTime returns the latest start, end or final reading of a transaction in handover, or the Unix epoch.
func FindLastEventTime(handover []*chargerpb.OcppSessionRecord) time.Time {
	var lastUnixMicros int64
	for _, stored := range handover {
		lastUnixMicros = max(lastUnixMicros, stored.TransactionStartedAt, stored.TransactionEndedAt)
		for _, ended := range stored.EndedSessions {
			lastUnixMicros = max(lastUnixMicros, ended.GetSampledAt())
		}
	}
	return time.UnixMicro(lastUnixMicros)
}

// VisitEarlyStarts passes the timestamp of each start that waits for the handover to visit.
func (l *Log) VisitEarlyStarts(visit func(receivedAt, timestamp time.Time)) {
	for index := range l.earlyEvents {
		if event := &l.earlyEvents[index]; event.Kind == EventStart && !event.WrittenAt.IsZero() {
			visit(event.receivedAt, event.WrittenAt)
		}
	}
}

// RedateEarlyEvents precedes ApplyHandover if only the handover has shown how to read the charger's timestamps.
func (l *Log) RedateEarlyEvents(convert func(receivedAt, timestamp time.Time) time.Time) {
	for index := range l.earlyEvents {
		if event := &l.earlyEvents[index]; !event.WrittenAt.IsZero() {
			age := max(event.receivedAt.Sub(convert(event.receivedAt, event.WrittenAt)), 0)
			event.OccurredAt, event.IsQueued = event.receivedAt.Add(-age), age > metering.MaxSampleAge
		}
	}
}

// ApplyHandover starts from what earlier connections have learned, and then applies the events of this one.
// With mayBeOutdated, an unknown transaction id is more likely that of a later transaction than the charger's own for a running one.
func (l *Log) ApplyHandover(now time.Time, handover []*chargerpb.OcppSessionRecord, mayBeOutdated bool) {
	for _, stored := range handover {
		var reading metering.Reading
		if stored.IsStartSampled {
			reading.RegisterWh = new(float64(stored.GetStartWh()))
		} else if stored.StartWh != nil {
			reading.StartWh = new(float64(*stored.StartWh))
		}
		r := l.getRecord(stored.OutletId)
		if r == nil {
			l.unassignedStarts = append(l.unassignedStarts, &Event{
				Kind: EventStart, TransactionID: stored.TransactionId, IsIDExact: true, Digest: stored.StartDigest,
				OccurredAt: time.UnixMicro(stored.TransactionStartedAt), VehicleKey: stored.Session.GetVehicleKey(), Reading: reading,
			})
			continue
		}
		r.session, r.transaction = stored.Session.CloneVT(), transaction{
			id: stored.TransactionId, digest: stored.StartDigest, earlierEnergyWh: stored.Session.GetEnergyWh(),
			startedAt: time.UnixMicro(stored.TransactionStartedAt), isUnplugged: stored.IsUnplugged, isInterrupted: stored.IsInterrupted,
			localID: stored.LocalTransactionId, mayHaveLocalID: stored.MayHaveLocalId && !mayBeOutdated, isOnlyInherited: true, doubtEndsAt: now.Add(queueTimeout),
		}
		l.sharesMeter = l.sharesMeter || stored.SharesMeter
		if stored.TransactionEndedAt != 0 {
			r.transaction.endedAt, r.transaction.inheritedAt = time.UnixMicro(stored.TransactionEndedAt), now
		}
		r.transaction.register.Record(reading, r.transaction.startedAt, l.maxWatts)
		if stored.IsStartSampled {
			r.transaction.register.ConfirmStart() // The session's energy on earlier connections counts from it.
		}
		r.ended, r.closedAt = slices.Clone(stored.EndedSessions), now
	}
	l.hasHandover = true
	for _, event := range l.earlyEvents {
		l.HandleEvent(now, event)
	}
	l.earlyEvents = nil
}
