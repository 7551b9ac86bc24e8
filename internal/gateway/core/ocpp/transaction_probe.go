package ocpp

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// In OCPP 2.0.1 only a TransactionEvent shows that a stop has worked, and it waits in the charger while the CSMS is down
// or slow. The reply to a TriggerMessage for that event does not wait, and is Rejected if the EVSE has no transaction.
// Unlike GetTransactionStatus, it also shows a new transaction.

// probeInterval is below stopRetryDelay.
const probeInterval = 2 * time.Second

const assumptionCheckInterval = 10 * time.Second

// transactionProbe is a transaction's part in that.
type transactionProbe struct {
	sentAt       time.Time
	isUnanswered bool
	// followsEnd is set if the end had been reported at sentAt.
	followsEnd bool
	// showsEnd is set while transactions are refused and the latest probe has found none.
	showsEnd bool
	// checkedAt is when checkAssumption last asked, and isChecking is set unless it should ask again.
	checkedAt  time.Time
	isChecking bool
}

func (t *transaction) assumeRunning(now time.Time) {
	t.markRunning(now)
	t.isAssumed = true
}

// findUnreportedTransaction looks for one that must be stopped although its Started event waits behind a failed message.
func (s *Session) findUnreportedTransaction(now time.Time, outletID int) {
	o := &s.station.outlets[outletID]
	switch t := &o.transaction; {
	case s.config.Version != codec.Version201 || s.outage.failedRequest == nil || !s.admission.refusesTransactions || o.isVacant:
	case t.state == transactionRunning:
	case t.mayHaveResumed, o.occupiedMask != 0 && (t.state == transactionUnknown || !s.station.acceptsProbes):
		t.assumeRunning(now)
		s.isStatusDue = true
	case s.station.acceptsProbes && !t.endedAt.IsZero() && !t.probe.isUnanswered && s.isDue(now, t.probe.sentAt.Add(probeInterval)):
		s.sendProbe(now, outletID)
	}
}

// checkAssumption ends a transaction of which no event has arrived, once the charger denies it and then has no event queued.
// Neither is enough alone: some models reject triggers, and a Started event may have been dropped.
func (s *Session) checkAssumption(now time.Time, outletID int) {
	isUnconfirmed := func() bool {
		t := &s.station.outlets[outletID].transaction
		return t.state == transactionRunning && t.id == "" && !t.isReported && !s.outage.hasBacklog() && s.outage.keepsFailedCalls()
	}
	probe := &s.station.outlets[outletID].transaction.probe
	if s.config.Version != codec.Version201 || !isUnconfirmed() || probe.isChecking || !s.isDue(now, probe.checkedAt.Add(assumptionCheckInterval)) {
		return
	}
	probe.checkedAt, probe.isChecking = now, true
	finishCheck := func(isDenied bool) {
		if t := &s.station.outlets[outletID].transaction; t.probe.checkedAt.Equal(now) {
			if t.probe.isChecking = false; isDenied && isUnconfirmed() {
				*t, s.isStatusDue = transaction{state: transactionEnded, endedAt: now, isVetoed: true}, true
			}
		}
	}
	queueCheck := &call{Call: codec.Call{Action: "GetTransactionStatus", Payload: codec.EmptyPayload}, handleReply: func(_ time.Time, reply codec.Frame) {
		var status struct {
			HasMessages codec.Text `json:"messagesInQueue"`
		}
		_ = codec.DecodeLeniently(reply.Payload, &status) // Without an answer it counts as running.
		finishCheck(status.HasMessages == "false")
	}}
	payload := formatPayload(`{"requestedMessage":"TransactionEvent","evse":{"id":%d}}`, outletID)
	s.queueCall(&call{Call: codec.Call{Action: "TriggerMessage", Payload: payload}, handleReply: func(_ time.Time, reply codec.Frame) {
		switch {
		case reply.IsAccepted():
			s.station.hasQueuedTrigger = true // Its event names the transaction, so no further check is needed.
		case reply.Type == codec.TypeResult && reply.GetStatus() == "Rejected":
			s.queueCall(queueCheck)
		case isTimeout(reply):
			finishCheck(false)
		}
	}})
}

// stepProbe takes an outlet whose transaction counts as running.
func (s *Session) stepProbe(now time.Time, outletID int) {
	t := &s.station.outlets[outletID].transaction
	isStopping := s.admission.refusesTransactions && !t.stopSentAt.IsZero()
	t.probe.showsEnd = t.probe.showsEnd && isStopping
	switch {
	case s.config.Version != codec.Version201 || s.config.Proxy == nil || t.probe.isUnanswered:
	case !s.station.acceptsProbes:
		// Some models reject every trigger, so Rejected counts only after an Accepted.
		if s.grants.refusal != nil && t.isReported && t.probe.sentAt.IsZero() && !isStopping {
			s.sendProbe(now, outletID)
		}
	case isStopping && (t.probe.showsEnd || !t.probe.sentAt.After(t.stopSentAt)) && s.isDue(now, t.stopSentAt.Add(probeInterval)):
		s.sendProbe(now, outletID)
	}
}

func (s *Session) sendProbe(now time.Time, outletID int) {
	t := &s.station.outlets[outletID].transaction
	t.probe.sentAt, t.probe.isUnanswered, t.probe.followsEnd = now, true, t.state != transactionRunning
	payload := formatPayload(`{"requestedMessage":"TransactionEvent","evse":{"id":%d}}`, outletID)
	s.queueCall(&call{Call: codec.Call{Action: "TriggerMessage", Payload: payload}, handleReply: func(repliedAt time.Time, reply codec.Frame) {
		s.station.acceptsProbes = s.station.acceptsProbes || reply.IsAccepted()
		s.station.hasQueuedTrigger = s.station.hasQueuedTrigger || reply.IsAccepted()
		if o := &s.station.outlets[outletID]; o.transaction.probe.sentAt.Equal(now) {
			s.recordProbeReply(repliedAt, o, reply)
		}
	}})
}

// recordProbeReply postpones the next stop for as long as the outlet has no transaction.
func (s *Session) recordProbeReply(now time.Time, o *outlet, reply codec.Frame) {
	t := &o.transaction
	t.probe.isUnanswered = false
	if t.state != transactionRunning && reply.IsAccepted() && t.probe.followsEnd {
		t.assumeRunning(now)
	}
	if t.state != transactionRunning || t.stopSentAt.IsZero() || !s.admission.refusesTransactions {
		return
	}
	showsEnd := t.hasAcceptedStop && s.station.acceptsProbes && !s.station.hasQueuedTrigger && reply.Type == codec.TypeResult && reply.GetStatus() == "Rejected"
	switch {
	case showsEnd:
		t.stopSentAt = now
	case t.probe.showsEnd:
		// The id of the new transaction waits in the charger, so only a Reset can end it.
		o.stopCount, t.stopSentAt = maxStopCount-1, now.Add(-stopRetryDelay)
	}
	s.isStatusDue = s.isStatusDue || showsEnd != t.probe.showsEnd
	t.probe.showsEnd = showsEnd
}
