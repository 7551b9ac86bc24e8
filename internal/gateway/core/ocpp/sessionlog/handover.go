package sessionlog

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/metering"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// BuildHandover returns what the charger's next connection must know. The store gets each change of it, so no sample changes it.
func (l *Log) BuildHandover() (handover []*chargerpb.OcppSessionRecord) {
	for id, r := range l.records {
		if r.session == nil && len(r.ended) == 0 {
			continue
		}
		t := &r.transaction
		stored := &chargerpb.OcppSessionRecord{OutletId: int32(id), Session: r.session.CloneVT(), EndedSession: r.getLastEnded(), TransactionId: t.id}
		if session := stored.Session; session != nil {
			stored.StartDigest, stored.TransactionStartedAt, stored.IsUnplugged, stored.IsInterrupted = t.digest, t.startedAt.UnixMicro(), t.isUnplugged, t.isInterrupted
			if r.isRunning() {
				session.EnergyWh, session.SampledAt, session.StateOfChargePercent, session.StateOfChargeEnergyWh = t.earlierEnergyWh, stored.TransactionStartedAt, nil, 0
				stored.StartWh = t.register.GetStartWh()
			} else {
				stored.TransactionEndedAt = t.endedAt.UnixMicro()
			}
		}
		handover = append(handover, stored)
	}
	return handover
}

// ApplyHandover starts from what earlier connections have learned, and then applies the events of this one.
func (l *Log) ApplyHandover(now time.Time, handover []*chargerpb.OcppSessionRecord) {
	for _, stored := range handover {
		r := l.getRecord(stored.OutletId)
		if r == nil {
			continue
		}
		r.session, r.transaction = stored.Session.CloneVT(), transaction{
			id: stored.TransactionId, digest: stored.StartDigest, earlierEnergyWh: stored.Session.GetEnergyWh(),
			startedAt: time.UnixMicro(stored.TransactionStartedAt), isUnplugged: stored.IsUnplugged, isInterrupted: stored.IsInterrupted,
		}
		if stored.TransactionEndedAt != 0 {
			r.transaction.endedAt = time.UnixMicro(stored.TransactionEndedAt)
		}
		if stored.StartWh != nil {
			r.transaction.register.Record(metering.Reading{StartWh: new(float64(*stored.StartWh))})
		}
		if stored.EndedSession != nil {
			r.ended = []*chargerpb.Session{stored.EndedSession}
		}
	}
	l.hasHandover = true
	for _, event := range l.earlyEvents {
		l.HandleEvent(now, event)
	}
	l.earlyEvents = nil
}
