package ocpp

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

const (
	// ReplyTimeout is the least time after which an unanswered call has timed out.
	ReplyTimeout = 10 * time.Second
	// InitialReplyTimeout suits the longest lease. It applies until the first grant, because
	// a charger that is too slow for it would never get one.
	InitialReplyTimeout = 30 * time.Second
	idleTimeout         = 2 * InitialReplyTimeout

	// OCPP allows one call at a time, but some chargers never answer a call that they do not
	// implement. A new limit therefore waits only urgentCallDelay for the reply to an earlier call,
	// and any other call routineCallDelay. Both wait at least twice the charger's round trip.
	urgentCallDelay  = 500 * time.Millisecond
	routineCallDelay = 5 * time.Second
	// ignoredReadingDelay replaces them after a reading, if the last one was ignored.
	ignoredReadingDelay = 100 * time.Millisecond

	// idBase is that of the numbers in message ids.
	idBase = 36
)

// timeoutReply is what a call's handleReply gets if there is no reply. No real one has an empty id.
var timeoutReply = codec.NewError("", "no reply", "")

func isTimeout(reply codec.Frame) bool {
	return reply.ID == ""
}

type callKind int

const (
	backgroundCall callKind = iota
	readingCall
	// profileCall is never overtaken, so the charger applies profiles in the order in
	// which they are sent. Its timeout closes the connection (O2).
	profileCall
	upstreamCall
)

// call is a CALL to the charger.
type call struct {
	codec.Call
	kind callKind
	// prepare, if not nil, runs directly before the call is sent. If it returns false, the call ends like one without a reply.
	prepare func(now time.Time) (isNeeded bool)
	// handleReply is nil if the reply does not matter.
	handleReply func(now time.Time, reply codec.Frame)
	// idPrefix starts the message id. It is empty for the connection's own.
	idPrefix string
	// isOfSetup is set for a call that resetSetup cancels.
	isOfSetup bool
	// risksGuard is set for a call that may delete the guard.
	risksGuard bool
	// reading is set for a reading and for its probe.
	reading *reading

	id     string
	sentAt time.Time
	// overtaken is the call that was unanswered when this one was sent, or nil.
	overtaken  *call
	answeredAt time.Time
}

// callQueue orders the calls to the charger.
type callQueue struct {
	// unanswered holds the sent calls whose reply is still accepted. latest is the one
	// that the next call waits for, or nil.
	unanswered []*call
	latest     *call
	// urgent calls go before grants, and background calls after grants and readings.
	urgent, background []*call
	sentCount          uint64
	// roundTrip is that of the session's latest own call.
	roundTrip  time.Duration
	hasReplied bool
}

// removeCalls forgets the selected calls, so that their replies are ignored.
func (q *callQueue) removeCalls(isSelected func(*call) bool) {
	q.unanswered = slices.DeleteFunc(q.unanswered, isSelected)
	if q.latest != nil && isSelected(q.latest) {
		q.latest = nil
	}
}

// handleReply reports whether reply answers a call.
func (s *Session) handleReply(now time.Time, reply codec.Frame) bool {
	answered := s.calls.findUnanswered(reply.ID)
	if answered == nil {
		return false
	}
	if !s.calls.hasReplied {
		s.replaceExpiredAnchor(answered.sentAt)
	}
	s.calls.hasReplied = true
	s.recordAlive(answered.sentAt)
	s.station.RecordDeliveredStops(now, answered.sentAt)
	if answered.kind != upstreamCall && answered.overtaken == nil {
		s.calls.roundTrip = now.Sub(answered.sentAt)
	}
	s.finishCall(now, answered, reply)
	return true
}

func (q *callQueue) findUnanswered(id string) *call {
	if index := slices.IndexFunc(q.unanswered, func(c *call) bool { return c.id == id }); index >= 0 {
		return q.unanswered[index]
	}
	return nil
}

func (s *Session) finishCall(now time.Time, finished *call, reply codec.Frame) {
	s.calls.removeCalls(func(c *call) bool { return c == finished })
	finished.answeredAt = now
	if finished.handleReply != nil {
		finished.handleReply(now, reply)
	}
}

// getReplyTimeout follows the lease. Safety does not depend on it: it frees a connection
// on which a call was lost, early enough for the next one to renew the lease.
func (s *Session) getReplyTimeout(c *call) time.Duration {
	switch {
	case c.kind == upstreamCall:
		return upstreamCallTimeout
	case s.grants.encoding == nil && c.kind == readingCall:
		return firstReadingTimeout
	case s.grants.encoding == nil || c.overtaken != nil:
		return InitialReplyTimeout
	}
	return max(ReplyTimeout, s.getReadingPeriod())
}

func (s *Session) expireCalls(now time.Time) {
	// In these states no call's timeout ends a dead connection, whose reports would displace those of the next.
	if (s.boot.awaitsOwner || !s.calls.hasReplied) && s.isDue(now, s.receivedAt.Add(idleTimeout)) {
		s.failForTimeout("any message", idleTimeout)
		return
	}
	for {
		index := slices.IndexFunc(s.calls.unanswered, func(c *call) bool { return s.isDue(now, c.sentAt.Add(s.getReplyTimeout(c))) })
		if index < 0 {
			break
		}
		expired := s.calls.unanswered[index]
		if expired.kind == profileCall {
			s.failForTimeout(expired.Action, s.getReplyTimeout(expired))
			return
		}
		s.finishCall(now, expired, timeoutReply)
	}
	s.repeatDroppedGrant(now)
}

func (s *Session) failForTimeout(action string, timeout time.Duration) {
	s.output.Failure = fmt.Errorf("%w to %s within %v", ErrReplyTimeout, action, timeout.Round(time.Second))
}

func (s *Session) sendNextCall(now time.Time) {
	next := s.takeNextCall(now)
	for next != nil && next.prepare != nil && !next.prepare(now) {
		s.finishCall(now, next, timeoutReply)
		next = s.takeNextCall(now)
	}
	if next == nil {
		return
	}
	q := &s.calls
	if next.idPrefix == "" {
		next.idPrefix = strconv.FormatUint(s.config.ConnectionID, idBase)
	}
	if index := slices.IndexFunc(q.unanswered, func(c *call) bool { return c.kind == upstreamCall && now.Sub(c.sentAt) < ReplyTimeout }); index >= 0 {
		next.overtaken = q.unanswered[index]
	} else if !s.clock.ignoresReadings {
		next.overtaken = q.latest
	}
	if next.Action == codec.ActionTrigger && (bytes.Contains(next.Payload, []byte(codec.ActionMeterValues)) || bytes.Contains(next.Payload, []byte(codec.ActionTransactionEvent))) {
		s.meters.RecordTrigger(now)
	}
	q.sentCount++
	next.id, next.sentAt = next.idPrefix+"-"+strconv.FormatUint(q.sentCount, idBase), now
	q.unanswered, q.latest = append(q.unanswered, next), next
	s.sendToCharger(codec.Frame{Type: codec.TypeCall, ID: next.id, Action: next.Action, Payload: next.Payload})
	s.timer.Schedule(now.Add(s.getReplyTimeout(next)))
	// Nothing can overtake next yet, so this only schedules a Step for the call that will.
	s.sendNextCall(now)
}

// takeNextCall returns the most urgent call if it may be sent now, and otherwise nil.
func (s *Session) takeNextCall(now time.Time) *call {
	q, latest := &s.calls, s.calls.latest
	if s.isBooting(now) || latest != nil && latest.kind == profileCall {
		return nil
	}
	hasWaited := func(wait time.Duration) bool { return latest == nil || s.isDue(now, latest.sentAt.Add(wait)) }
	wait := max(routineCallDelay, s.getUrgentDelay())
	// A steady flow of grants must not keep the reading for their renewal waiting.
	isReadingLate := latest == nil && now.Sub(s.clock.readingDueAt) > maxReadingDelay
	isAllowed := func(c *call) bool { return !c.risksGuard || s.mayRiskGuard(now) }
	switch {
	case slices.ContainsFunc(q.urgent, isAllowed) && hasWaited(s.getUrgentDelay()):
		return takeFirst(&q.urgent, isAllowed)
	case s.isGrantDue(now) && !isReadingLate && hasWaited(s.getGrantDelay(wait)):
		return s.takeGrantCall(now)
	case latest != nil && latest.kind == readingCall:
		if hasWaited(s.getProbeDelay(wait)) {
			return s.newProbeCall(latest.reading)
		}
	case s.isDue(now, s.clock.readingDueAt) && !s.isFirstReadingPending() && hasWaited(wait):
		return s.newReadingCall(now)
	case slices.ContainsFunc(q.background, isAllowed) && hasWaited(wait):
		return takeFirst(&q.background, isAllowed)
	case len(s.upstream.calls) > 0 && hasWaited(ReplyTimeout):
		return takeFirst(&s.upstream.calls, isAllowed)
	}
	return nil
}

// getUrgentDelay returns how long a new limit waits for the reply to another call.
func (s *Session) getUrgentDelay() time.Duration {
	if s.config.History.forbidsOverlap {
		return ReplyTimeout
	}
	return max(urgentCallDelay, 2*s.calls.roundTrip)
}

// getProbeDelay is short for the first reading, because no cut can be sent before it.
func (s *Session) getProbeDelay(wait time.Duration) time.Duration {
	switch {
	case s.clock.ignoresReadings:
		return ignoredReadingDelay
	case s.clock.readingCount == 0:
		return s.getUrgentDelay()
	}
	return wait
}

func (s *Session) isFirstReadingPending() bool {
	return s.clock.readingCount == 0 && s.calls.latest != nil && s.calls.latest.reading != nil
}

func takeFirst(queue *[]*call, isAllowed func(*call) bool) *call {
	index := slices.IndexFunc(*queue, isAllowed)
	first := (*queue)[index]
	*queue = slices.Delete(*queue, index, index+1)
	return first
}

func (s *Session) queueCall(added *call) {
	s.calls.background = append(s.calls.background, added)
}

// queueTrigger asks the charger for a message of all its outlets.
func (s *Session) queueTrigger(requestedMessage string) {
	s.queueOutletTrigger(requestedMessage, 0, 0)
}

func (s *Session) queueOutletTrigger(requestedMessage string, evseID, connectorID int32) {
	trigger := codec.NewTrigger(requestedMessage, evseID, connectorID)
	if !slices.ContainsFunc(s.calls.background, func(c *call) bool { return slices.Equal(c.Payload, trigger.Payload) }) {
		recordTime := func(now time.Time) bool {
			if requestedMessage == "MeterValues" {
				s.observation.sampleTriggeredAt = now
			}
			return true
		}
		s.queueCall(&call{Call: trigger, prepare: recordTime, handleReply: func(now time.Time, reply codec.Frame) {
			if requestedMessage == "TransactionEvent" {
				s.station.HasDeniedTransactions = reply.Type == codec.TypeResult && reply.GetStatus() == "Rejected"
			}
			switch {
			case reply.IsAccepted():
			case requestedMessage == "StatusNotification":
				s.observation.stateDueAt = time.Time{}
			case requestedMessage == "MeterValues":
				s.observation.sampleTriggeredAt = time.Time{}
				s.meters.RecordTriggerRefusal(now)
			}
		}})
	}
}
