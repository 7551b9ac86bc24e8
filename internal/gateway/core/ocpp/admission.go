package ocpp

import (
	"cmp"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// admissionTimeout is the time that the owner has to admit a new session.
	admissionTimeout = time.Second
	// authorizationLifetime is how long an authorized driver usually has to plug in.
	authorizationLifetime = 2 * time.Minute
	stopRetryDelay        = 5 * time.Second
	// maxStopCount stops in one refusal show that the charger ignores them, or starts again by itself.
	maxStopCount = 3
)

// admissionState keeps a charger that follows no limit from running sessions that do not fit (O11).
type admissionState struct {
	refusesTransactions bool
	// requestedAt is the time of the latest Authorize, unless it was refused.
	requestedAt time.Time
	heldReplies []heldReply
}

// heldReply is a reply to the charger that waits for the owner.
type heldReply struct {
	action string
	frame  codec.Frame
	heldAt time.Time
}

func (s *Session) observeAuthorize(now time.Time, _ *report) {
	s.admission.requestedAt = now
}

// replyToCharger answers a CALL of the charger, as soon as the owner allows that.
func (s *Session) replyToCharger(now time.Time, action string, reply codec.Frame) {
	if o := s.station.getStartingOutlet(); o != nil && (action == "StartTransaction" || action == "TransactionEvent" && s.config.Proxy != nil) {
		t := &o.transaction
		_, assignedID := codec.ParseAuthorization(reply)
		t.id = cmp.Or(assignedID, t.id)
		o.sentResume.recordAssignedID(assignedID)
		if codec.RefusesIDTag(reply) {
			t.isVetoed, t.vetoingPauseAt = true, time.Time{}
		}
		if assignedID != "" && t.driver.awaitsID {
			t.driver.transactionID, t.driver.awaitsID = assignedID, false
			s.isStatusDue = s.isStatusDue || s.config.Proxy != nil // The handover now has the id token.
		}
	}
	held := heldReply{action, reply, now}
	if !s.mustHold(&held) {
		s.sendReply(now, action, reply)
		return
	}
	// The charger has given up on an earlier call of the same action.
	s.admission.heldReplies = append(slices.DeleteFunc(s.admission.heldReplies, func(other heldReply) bool { return other.action == action }), held)
}

func (s *Session) mustHold(held *heldReply) bool {
	switch {
	case held.action == codec.ActionBoot:
		return s.boot.awaitsOwner
	case !s.admission.refusesTransactions:
		return false
	case held.action == "StartTransaction" || held.action == "TransactionEvent":
		if o := s.station.getStartingOutlet(); o == nil || o.transaction.state != transactionRunning || !o.transaction.stopSentAt.IsZero() && o.transaction.stopSentAt.Before(held.heldAt) {
			return false
		}
	case held.action != "Authorize":
		return false
	}
	return isAuthorized(held.frame)
}

func (s *Session) releaseReplies(now time.Time) {
	s.admission.heldReplies = slices.DeleteFunc(s.admission.heldReplies, func(held heldReply) bool {
		switch {
		case !s.mustHold(&held):
		case held.action == codec.ActionBoot && s.isDue(now, held.heldAt.Add(bootHoldTimeout)):
			held.frame = codec.NewResult(held.frame.ID, s.deferBoot(now))
		case held.action != codec.ActionBoot && s.isDue(now, held.heldAt.Add(admissionTimeout)):
			held.frame.Payload = s.refuseTransaction(now, &held)
		default:
			return false
		}
		s.sendReply(now, held.action, held.frame)
		return true
	})
}

// refuseTransaction returns the payload that replaces that of held. The refusal expires at once,
// or the charger's authorization cache would lock the driver out.
func (s *Session) refuseTransaction(now time.Time, held *heldReply) jsontext.Value {
	s.admission.requestedAt = time.Time{}
	s.isStatusDue = true
	_, transactionID := codec.ParseAuthorization(held.frame)
	if transactionID != "" {
		// The refusal may only suspend the transaction, so a stop must follow before the owner can admit it.
		if o := s.station.getStartingOutlet(); o != nil && !o.transaction.stopSentAt.IsZero() {
			o.transaction.stopSentAt = now.Add(-stopRetryDelay)
		}
	}
	return s.config.Version.EncodeAuthorization(s.config.Version.Choose("Blocked", "NotAtThisTime"), now, transactionID)
}

// stopTransaction asks for the end of a transaction that the owner has not admitted.
func (s *Session) stopTransaction(now time.Time, outletID int) {
	o, version := &s.station.outlets[outletID], s.config.Version
	t := &o.transaction
	if t.stopAwaitsID && t.id != "" && !s.holdsStartReply(o) && now.Sub(t.stopSentAt) < stopRetryDelay {
		s.sendRemoteStop(outletID)
	}
	if s.holdsStartReply(o) || !s.isDue(now, t.startedAt.Add(admissionTimeout)) || !s.isDue(now, t.stopSentAt.Add(stopRetryDelay)) || len(s.calls.urgent) >= len(s.station.outlets) {
		return
	}
	isRepeated := !t.stopSentAt.IsZero()
	t.stopSentAt = now
	if t.id == "" && o.stopCount < maxStopCount-1 && s.isStartHeldUp() {
		// The earlier attempts would only wait for an id.
		o.stopCount, isRepeated = maxStopCount-1, true
	}
	o.stopCount++
	// A new transaction shows that the outlet is operative again, as after a reboot.
	o.isInoperative = o.isInoperative && isRepeated
	if o.stopCount >= maxStopCount && !o.isDisabled && !t.isVetoed {
		// The delay lets the store learn of it first, so that a later connection can undo it.
		o.isDisabled, o.availabilityDueAt = true, now.Add(admissionTimeout)
		s.isStatusDue = true
		s.scheduleStep(o.availabilityDueAt)
	}
	s.scheduleStep(now.Add(stopRetryDelay))
	switch {
	case isRepeated && o.stopCount == maxStopCount:
		// These calls need no transaction id, which may wait in the charger for a whole outage of the CSMS.
		s.calls.urgent = append(s.calls.urgent, &call{Call: version.NewForcedStop(int32(outletID))})
	case t.id == "" && isRepeated && o.stopCount == 2*maxStopCount && version == codec.Version16:
		// The charger's next attempt at StartTransaction, whose reply would assign an id, may be minutes away.
		s.calls.urgent = append(s.calls.urgent, &call{Call: codec.NewSoftReset()})
	case t.id == "":
		t.stopAwaitsID = true
		s.requestTransactions()
	default:
		if isRepeated {
			s.requestTransactions() // The last stop may have named a wrong id.
		}
		s.sendRemoteStop(outletID)
	}
}

func (s *Session) sendRemoteStop(outletID int) {
	t := &s.station.outlets[outletID].transaction
	t.isStopUnanswered, t.stopAwaitsID = true, false
	transactionID := t.id
	s.calls.urgent = append(s.calls.urgent, &call{Call: s.config.Version.NewRemoteStop(t.id), handleReply: func(now time.Time, reply codec.Frame) {
		// The charger needs time to carry out a stop that a stalled link has delayed, before the next one.
		if stopped := &s.station.outlets[outletID].transaction; reply.IsAccepted() && !stopped.stopSentAt.IsZero() {
			stopped.stopSentAt, stopped.hasAcceptedStop = now, stopped.id == transactionID
			if stopped.state == transactionRunning {
				stopped.driver.recordStop(transactionID, "Remote")
			}
		}
	}})
}

// isStartHeldUp reports whether a StartTransaction waits for the end of an outage of the CSMS, perhaps behind another message in the charger.
func (s *Session) isStartHeldUp() bool {
	return s.config.Version == codec.Version16 && s.proxy.findRequest(func(r *request) bool {
		return r.isOfBillingQueue() && !r.isOnlyCopy && (s.proxy.state == upstreamDown || r == s.outage.failedRequest)
	}) != nil
}

// holdsStartReply reports whether the charger has yet to learn the id of the transaction at o.
func (s *Session) holdsStartReply(o *outlet) bool {
	return o == s.station.getStartingOutlet() && slices.ContainsFunc(s.admission.heldReplies, func(held heldReply) bool { return held.action == "StartTransaction" })
}

// recordDeliveredStops follows the reply to a call from sentAt. The link is ordered, so all earlier stops have arrived.
func (s *station) recordDeliveredStops(now, sentAt time.Time) {
	for id := range s.outlets {
		if t := &s.outlets[id].transaction; t.isStopUnanswered && !sentAt.Before(t.stopSentAt) {
			t.isStopUnanswered, t.stopDeliveredAt = false, now
		}
	}
}

func (s *Session) getActivity(now time.Time) chargerpb.OcppActivity {
	activity := chargerpb.OcppActivity_OCPP_ACTIVITY_IDLE
	if now.Sub(s.admission.requestedAt) < authorizationLifetime {
		activity = chargerpb.OcppActivity_OCPP_ACTIVITY_REQUESTED
	}
	for id := 1; id < len(s.station.outlets); id++ {
		if o := &s.station.outlets[id]; o.transaction.state == transactionRunning && !o.transaction.probe.showsEnd {
			return chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING
		} else if o.transaction.state == transactionRunning || o.awaitsResume() || o.isDisabled {
			activity = chargerpb.OcppActivity_OCPP_ACTIVITY_REQUESTED
		}
	}
	return activity
}

func isAuthorized(reply codec.Frame) bool {
	status, _ := codec.ParseAuthorization(reply)
	return status == "Accepted"
}
