package ocpp

import (
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/sessionlog"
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
	// provisionalTransactionID is the id that MicroOcpp gives a transaction until its start is answered. A remote stop may name it.
	provisionalTransactionID = "-1"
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

// replyToCharger answers a CALL of the charger, as soon as the store and the owner allow that.
func (s *Session) replyToCharger(now time.Time, action string, reply codec.Frame) {
	if s.withholdReply(reply) {
		return
	}
	if startsTransaction(action) && reply.Type == codec.TypeResult {
		_, assignedID := codec.ParseAuthorization(reply)
		s.station.HandleStartReply(now, assignedID, codec.RefusesIDTag(reply))
		if assignedID != "" {
			s.sessions.HandleEvent(now, sessionlog.Event{Kind: sessionlog.EventStartReply, TransactionID: assignedID})
		}
		s.isStatusDue = s.isStatusDue || assignedID != "" || codec.RefusesIDTag(reply) // The handover has changed.
	}
	held := heldReply{action, reply, now}
	if !s.mustHold(&held) {
		s.sendReply(now, action, reply)
		return
	}
	// The charger has given up on an earlier call of the same action.
	s.admission.heldReplies = append(slices.DeleteFunc(s.admission.heldReplies, func(other heldReply) bool { return other.action == action }), held)
}

func startsTransaction(action string) bool {
	return action == codec.ActionStartTransaction || action == codec.ActionTransactionEvent
}

func isAuthorized(reply codec.Frame) bool {
	status, _ := codec.ParseAuthorization(reply)
	return status == "Accepted"
}

func (s *Session) mustHold(held *heldReply) bool {
	switch {
	case held.action == codec.ActionBoot:
		return s.boot.awaitsOwner
	case !s.admission.refusesTransactions:
		return false
	case startsTransaction(held.action):
		if c := s.station.GetStarting(); c == nil || !c.IsRunning() || !c.Transaction.Stop.SentAt.IsZero() && c.Transaction.Stop.SentAt.Before(held.heldAt) {
			return false
		}
	case held.action != codec.ActionAuthorize:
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
	// The refusal may only suspend the transaction, so a stop must follow before the owner can admit it.
	if c := s.station.GetStarting(); transactionID != "" && c != nil && !c.Transaction.Stop.SentAt.IsZero() {
		c.Transaction.Stop.SentAt = now.Add(-stopRetryDelay)
	}
	return s.config.Version.EncodeAuthorization(s.config.Version.Choose("Blocked", "NotAtThisTime"), now, transactionID)
}

// stopTransaction asks for the end of a transaction that the owner has not admitted.
func (s *Session) stopTransaction(now time.Time, o *outlet) {
	t, stop, version := &o.Transaction, &o.Transaction.Stop, s.config.Version
	if stop.AwaitsID && t.ID != "" && !s.holdsStartReply(o) && now.Sub(stop.SentAt) < stopRetryDelay {
		s.sendRemoteStop(o)
	}
	if s.holdsStartReply(o) || !s.isDue(now, t.StartedAt.Add(admissionTimeout)) || !s.isDue(now, stop.SentAt.Add(stopRetryDelay)) || len(s.calls.urgent) >= len(s.listOutlets()) {
		return
	}
	isRepeated := !stop.SentAt.IsZero()
	stop.SentAt = now
	if t.ID == "" && o.stopCount < maxStopCount-1 && s.backlog.isBlocked() {
		// The earlier attempts would only wait for an id.
		o.stopCount, isRepeated = maxStopCount-1, true
	}
	o.stopCount++
	// A new transaction shows that the outlet is operative again, as after a reboot.
	o.isInoperative = o.isInoperative && isRepeated
	if o.stopCount >= maxStopCount && t.Phase != connector.PhaseTerminating {
		s.disableOutlet(now, o)
	}
	s.timer.Schedule(now.Add(stopRetryDelay))
	if t.ID == "" && version == codec.Version16 && s.backlog.isBlocked() {
		s.calls.urgent = append(s.calls.urgent, &call{Call: version.NewRemoteStop(provisionalTransactionID)})
	}
	switch {
	case isRepeated && o.stopCount == maxStopCount:
		s.calls.urgent = append(s.calls.urgent, &call{Call: version.NewForcedStop(o.ID)})
	case t.ID == "" && isRepeated && o.stopCount == 2*maxStopCount && version == codec.Version16:
		// The charger's next attempt at StartTransaction, whose reply would assign an id, may be minutes away.
		s.calls.urgent = append(s.calls.urgent, &call{Call: codec.NewSoftReset()})
	case t.ID == "":
		stop.AwaitsID = true
		s.requestTransactions()
	default:
		if isRepeated {
			s.requestTransactions() // The last stop may have named a wrong id.
		}
		s.sendRemoteStop(o)
	}
}

func (s *Session) sendRemoteStop(o *outlet) {
	stop := &o.Transaction.Stop
	stop.IsUnanswered, stop.AwaitsID = true, false
	s.calls.urgent = append(s.calls.urgent, &call{Call: s.config.Version.NewRemoteStop(o.Transaction.ID), handleReply: func(now time.Time, reply codec.Frame) {
		// The charger needs time to carry out a stop that a stalled link has delayed, before the next one.
		if reply.IsAccepted() && !stop.SentAt.IsZero() {
			stop.SentAt = now
		}
	}})
}

// holdsStartReply reports whether the charger has yet to learn the id of the transaction at o.
func (s *Session) holdsStartReply(o *outlet) bool {
	return o.Connector == s.station.GetStarting() && slices.ContainsFunc(s.admission.heldReplies, func(held heldReply) bool { return held.action == codec.ActionStartTransaction })
}

func (s *Session) getActivity(now time.Time) chargerpb.OcppActivity {
	switch {
	case s.countTransactions() > 0:
		return chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING
	case now.Sub(s.admission.requestedAt) < authorizationLifetime,
		slices.ContainsFunc(s.listOutlets()[1:], func(o *outlet) bool { return o.AwaitsResume() || o.isDisabled && !o.isDisabledForClear }):
		return chargerpb.OcppActivity_OCPP_ACTIVITY_REQUESTED
	}
	return chargerpb.OcppActivity_OCPP_ACTIVITY_IDLE
}
