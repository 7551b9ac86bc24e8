package ocpp

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// maxHandoverBytes bounds the unrelayed calls of a handover, which the store keeps.
const maxHandoverBytes = 4 << 10

// buildHandover returns what the charger's next connection must know, or nil before the first grant.
func (s *Session) buildHandover(now time.Time) *chargerpb.OcppHandover {
	if s.grants.encoding == nil {
		return nil
	}
	handover := &chargerpb.OcppHandover{BillingRisk: s.outage.lastingRisk, HasBacklog: s.outage.failed != nil}
	if !s.grants.pauseStart.IsZero() {
		handover.PauseStart = s.grants.pauseStart.Unix()
	}
	for id := 1; id < len(s.station.outlets); id++ {
		t := &s.station.outlets[id].transaction
		if !t.isInterrupted && !t.isRunning {
			continue
		}
		known := &chargerpb.OcppTransaction{
			OutletId: int32(id), TransactionId: t.id, MayBeReplaced: t.mayBeReplaced,
			IsStopping: !t.isVetoed && (s.admission.refusesSessions || cmp.Or(t.endedAt, now).Sub(t.stopSentAt) <= maxStopDelay),
		}
		if !t.isEndUnseen && !t.isVetoed {
			known.IdToken = t.idToken
		}
		if t.isRunning {
			handover.Running = append(handover.Running, known)
		} else {
			handover.Interrupted = append(handover.Interrupted, known)
		}
	}
	byteCount := 0
	for _, pending := range s.proxy.requests {
		isFinal := pending.isDropped || pending.isAnswered && pending.frame.Action == bootAction
		if isFinal && byteCount+len(pending.frame.Payload) <= maxHandoverBytes {
			byteCount += len(pending.frame.Payload)
			handover.UnrelayedCalls = append(handover.UnrelayedCalls, pending.frame.Encode())
		}
	}
	return handover
}

// applyHandover adds what earlier connections have learned, unless this one has newer reports.
func (s *Session) applyHandover(now time.Time, handover *chargerpb.OcppHandover) {
	if handover.GetPauseStart() != 0 {
		s.grants.pauseStart = time.Unix(handover.PauseStart, 0)
	}
	for _, earlier := range handover.GetRunning() {
		s.inheritTransaction(now, earlier, true)
	}
	for _, earlier := range handover.GetInterrupted() {
		s.inheritTransaction(now, earlier, false)
	}
	for _, end := range s.station.earlyEnds {
		// A transaction with a start time is a later one.
		if o := s.station.getOutlet(s.findOutletID(end)); o != nil && o.transaction.startedAt.IsZero() {
			s.observeEnd(now, end)
		}
	}
	if s.station.earlyEnds = nil; s.config.Proxy != nil {
		s.inheritOutage(now, handover)
	}
}

func (s *Session) inheritTransaction(now time.Time, earlier *chargerpb.OcppTransaction, wasRunning bool) {
	o := s.station.getOutlet(earlier.OutletId)
	if o == nil || !o.vacantAt.IsZero() {
		return
	}
	t := &o.transaction
	if t.idToken = cmp.Or(t.idToken, earlier.IdToken); earlier.IsStopping {
		t.stopSentAt = now.Add(-stopRetryDelay)
	}
	switch {
	case !wasRunning:
		if t.isInterrupted = !t.isRunning; t.isInterrupted {
			t.id, t.mayBeReplaced = earlier.TransactionId, earlier.MayBeReplaced || s.boot.firmwareVersion != ""
		}
	case t.endReason != "":
		s.judgeEnd(o)
	case o.demand == demandNone:
		// The connector has reported Finishing already.
		t.id, t.isRunning = earlier.TransactionId, true
		s.recordFinishing(now, o)
	case t.id == "" || t.id == earlier.TransactionId:
		t.id, t.isRunning = earlier.TransactionId, true
	}
}

func (s *Session) inheritOutage(now time.Time, handover *chargerpb.OcppHandover) {
	hasBooted := s.boot.firmwareVersion != ""
	if !hasBooted {
		s.outage.lastingRisk = handover.GetBillingRisk()
	}
	if handover.GetHasBacklog() && !s.outage.hasReceivedCall {
		// libocpp sends nothing on a new connection until the call from the last one has timed out.
		s.outage.failed, s.outage.isBlocked = &request{}, true
	}
	for _, message := range slices.Backward(handover.GetUnrelayedCalls()) {
		if frame, err := ParseFrame(message); err == nil && (frame.Action != bootAction || !hasBooted) {
			s.proxy.requests = slices.Insert(s.proxy.requests, 0, &request{frame: frame, receivedAt: now, isAnswered: true, isDropped: true})
		}
	}
}
