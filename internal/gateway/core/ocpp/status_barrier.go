package ocpp

import (
	"bytes"
	"cmp"
	"math/bits"
	"regexp"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// A change of vehicles may wait in the charger behind any other call. So a driver's id token is sent only
// directly after evidence that no status waits there. For that, the session triggers a status while the charger
// awaits no reply. If the charger's very next call repeats the outlet's status, nothing was queued ahead of it.
// Without that evidence, the charger must answer a call and then stay silent although it could send.

const (
	// minSilence precedes the trigger, because some models send a triggered status ahead of their queue.
	minSilence = 500 * time.Millisecond
	// maxCallGap is above the pause that a charger makes between a reply and its next queued call.
	maxCallGap = 2 * time.Second
	// maxFreshCallAge allows for minSilence, and for a clock and a timestamp in whole seconds.
	maxFreshCallAge = 3 * time.Second
	// maxEvidenceAge is too short for a change of vehicles.
	maxEvidenceAge = time.Second
	// The interval between triggers doubles, so that their statuses leave room for a silence.
	minBarrierInterval = 4 * time.Second
	maxBarrierInterval = 64 * time.Second
)

// statusBarrier is zero while no outlet is due for a resume.
type statusBarrier struct {
	isQueued bool
	// These describe the latest trigger. callCount is that of the station at sentAt.
	outletID     int32
	callCount    uint64
	sentAt       time.Time
	interval     time.Duration
	awaitsStatus bool
	// showsNoQueue is set if the next call was the requested status, or the charger has refused the trigger.
	showsNoQueue bool
	// checkedAt is when confirmSilence last asked for a reading.
	checkedAt time.Time
	// passedAt is the latest time at which no status waited in the charger.
	passedAt time.Time
}

// passStatusBarrier reports whether the charger has reported every change of vehicles by now. Otherwise it asks for evidence.
func (s *Session) passStatusBarrier(now time.Time, outletID int) bool {
	b := &s.station.barrier
	if s.hasStatusBacklog(now) {
		return false
	}
	if !b.sentAt.IsZero() && s.isSilenceConclusive(now) && s.confirmSilence(now) {
		b.passedAt = now
	}
	if now.Sub(b.passedAt) <= maxEvidenceAge {
		return true
	}
	interval := b.interval
	if b.awaitsStatus {
		interval = maxBarrierInterval // Another status would only lengthen the queue.
	}
	if !b.isQueued && (b.sentAt.IsZero() || s.isDue(now, b.sentAt.Add(interval))) && s.mayTriggerBarrier(now) {
		s.queueBarrierTrigger(outletID)
	}
	return false
}

func (s *station) hasRecentCall(now time.Time) bool {
	return now.Sub(s.datedCallAt) <= maxSampleAge
}

// hasStatusBacklog covers a charger that is silent because it waits to repeat a message, with statuses behind that.
func (s *Session) hasStatusBacklog(now time.Time) bool {
	o, endsAt := &s.outage, s.station.queuedStatusesEndAt
	hasBacklog := o.failedRequest != nil || o.hasBacklog() && (o.isBlocked || !s.station.hasRecentCall(now))
	return hasBacklog && !s.isObservedInBacklog() || !endsAt.IsZero() && !s.isDue(now, endsAt)
}

// isObservedInBacklog reports whether a change of vehicles would show behind a failed billing message. At some models only
// a triggered status passes that, and even its Finishing may be that of the next driver's session.
func (s *Session) isObservedInBacklog() bool {
	return s.outage.hasSeparateQueue && s.outage.reportsChanges
}

// isSilentFor reports whether the charger has been free to send a call for duration, and has sent none.
func (s *Session) isSilentFor(now time.Time, duration time.Duration) bool {
	awaitsReply := len(s.admission.heldReplies) > 0 || s.proxy.findRequest(func(r *request) bool { return !r.isAnswered }) != nil
	return !awaitsReply && s.isDue(now, s.station.repliedAt.Add(duration))
}

// mayTriggerBarrier waits longer after an old call, behind which more may be queued. Statuses pass a failed one.
func (s *Session) mayTriggerBarrier(now time.Time) bool {
	if !s.station.sendsWithoutGap || s.outage.failedRequest == nil && !s.station.hasRecentCall(now) {
		return s.isSilentFor(now, maxCallGap)
	}
	return s.isSilentFor(now, minSilence)
}

func (s *Session) isSilenceConclusive(now time.Time) bool {
	b, roundTrip := &s.station.barrier, s.calls.roundTrip
	switch hasTimedOut := s.isDue(now, b.sentAt.Add(nextStatusTimeout+roundTrip)); {
	case !b.showsNoQueue && (!s.station.sendsWithoutGap || b.awaitsStatus && !hasTimedOut):
		return s.isSilentFor(now, nextStatusTimeout+roundTrip) && hasTimedOut
	case now.Sub(s.station.datedCallAt) <= maxFreshCallAge:
		return s.isSilentFor(now, minSilence+roundTrip)
	default:
		return s.isSilentFor(now, maxCallGap+roundTrip)
	}
}

// confirmSilence reports whether the charger has just answered a call that followed the trigger and the latest reply. A stalled link is silent too.
func (s *Session) confirmSilence(now time.Time) bool {
	b := &s.station.barrier
	if !s.aliveAt.Before(b.sentAt) && !s.aliveAt.Before(s.station.repliedAt) && now.Sub(s.aliveAt) <= maxEvidenceAge+s.calls.roundTrip {
		return true
	}
	if !b.checkedAt.After(s.aliveAt) {
		b.checkedAt, s.clock.readingDueAt = now, now
	}
	return false
}

func (s *Session) queueBarrierTrigger(outletID int) {
	b := &s.station.barrier
	trigger := &call{Call: codec.Call{Action: "TriggerMessage", Payload: formatPayload(`{"requestedMessage":"StatusNotification","connectorId":%d}`, outletID)}}
	if s.config.Version == codec.Version201 {
		connectorID := bits.TrailingZeros32(max(s.station.outlets[outletID].occupiedMask, firstConnectorBit))
		trigger.Payload = formatPayload(`{"requestedMessage":"StatusNotification","evse":{"id":%d,"connectorId":%d}}`, outletID, connectorID)
	}
	trigger.prepare = func(now time.Time) bool {
		isNeeded := b.isQueued && s.mayTriggerBarrier(now)
		if b.isQueued = false; isNeeded {
			interval := min(max(2*b.interval, minBarrierInterval), maxBarrierInterval)
			*b = statusBarrier{outletID: int32(outletID), callCount: s.station.callCount, sentAt: now, interval: interval, awaitsStatus: true}
		}
		return isNeeded
	}
	trigger.handleReply = func(_ time.Time, reply codec.Frame) {
		if !isTimeout(reply) && !reply.IsAccepted() && trigger.sentAt.Equal(b.sentAt) {
			b.awaitsStatus, b.showsNoQueue = false, true
		}
	}
	b.isQueued = true
	s.queueCall(trigger)
}

// recordTrigger takes the call for every TriggerMessage, because the status for an earlier one would pass for the barrier's.
func (s *station) recordTrigger(now time.Time, trigger *call) {
	if bytes.Contains(trigger.Payload, []byte("MeterValues")) || bytes.Contains(trigger.Payload, []byte("TransactionEvent")) {
		s.loadTriggeredAt = now
	}
	var target report
	if !bytes.Contains(trigger.Payload, []byte(codec.ActionStatus)) || codec.DecodeLeniently(trigger.Payload, &target) != nil {
		return
	}
	targetID := cmp.Or(target.ConnectorID, target.EVSE.ID).ParseID()
	for id := range s.outlets {
		if o := &s.outlets[id]; targetID == 0 || int(targetID) == id {
			// A status that shows a change is not counted. One from this long ago has an old timestamp.
			if now.Sub(o.statusTriggeredAt) > 2*maxSampleAge {
				o.statusTriggerCount = 0
			}
			o.statusTriggerCount++
			if o.statusTriggeredAt = now; trigger.kind == upstreamCall {
				o.relayedStatusDigest = 0
			}
		}
	}
}

var timestampField = regexp.MustCompile(`"timestamp"\s*:\s*"[^"]*"`)

// filterStatus reports whether the CSMS needs frame, which is not so for a repetition that only the session has asked for.
// Behind a slow CSMS, those would keep the charger's queue from ever becoming empty.
func (s *Session) filterStatus(now time.Time, frame codec.Frame, notification *report) (isNeeded bool) {
	id := notification.ConnectorID
	if s.config.Version == codec.Version201 {
		id = notification.EVSEID
	}
	if id.ParseID() < 0 || int(id.ParseID()) >= len(s.station.outlets) {
		return true
	}
	o := &s.station.outlets[id.ParseID()]
	previousDigest := o.relayedStatusDigest
	o.relayedStatusDigest = computeDigest(codec.Frame{Payload: timestampField.ReplaceAll(frame.Payload, nil)})
	return !notification.isTriggered || now.Sub(o.statusTriggeredAt) > HoldTimeout || o.relayedStatusDigest != previousDigest
}

// recordRepeatedStatus takes a notification that shows no change at outletID.
func (s *Session) recordRepeatedStatus(now time.Time, outletID int32, notification *report) {
	b, o := &s.station.barrier, &s.station.outlets[outletID]
	notification.isTriggered = o.statusTriggerCount > 0
	if o.statusTriggerCount = max(o.statusTriggerCount-1, 0); !b.awaitsStatus {
		return
	}
	if outletID != b.outletID {
		b.callCount++ // Some models answer the trigger for all their outlets.
		return
	}
	b.awaitsStatus = false
	b.showsNoQueue = s.station.callCount == b.callCount+1 && now.Sub(b.sentAt) <= maxCallGap+s.calls.roundTrip
	if b.showsNoQueue && o.statusTriggerCount > 0 {
		// A model that answers two triggers with one status would otherwise never pass.
		b.showsNoQueue = false
		o.statusTriggerCount--
	}
	// Without a current timestamp, it may be a repetition that was queued long before the trigger.
	if b.showsNoQueue && notification.isDated && b.sentAt.Sub(notification.occurredAt) <= maxFreshCallAge {
		b.passedAt = now
	}
}
