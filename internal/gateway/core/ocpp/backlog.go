package ocpp

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
)

// backlogGap is the silence after which a charger's queue counts as empty, and the time that a requested status has to arrive.
const backlogGap = 3 * time.Second

// maxRepetitionDelay replaces backlogGap until the next call of a charger that hides vehicles. It may have
// given up on the reply that ends its wait, and then sends nothing until it repeats that message.
const maxRepetitionDelay = time.Minute

// confirmationInterval separates two checks of a transaction that no message has named.
const confirmationInterval = 10 * time.Second

// backlogState says whether the charger's reports may wait behind older messages. They do after it has been
// offline, and while it keeps a transaction message that cannot be saved.
type backlogState struct {
	// heldSince is the time from which it has kept such a message, or zero.
	heldSince time.Time
	// isInherited is set if it did so on its last connection, until its first call. libocpp sends none until that message has timed out.
	isInherited bool
	// calledAt is the time of its latest call.
	calledAt time.Time
	// endsAt is when its queue counts as empty, or zero.
	endsAt time.Time
	// isDrained is set once the charger has paused, over maxCallSilence after the connection's start and after existedAt.
	// Unlike endsAt it does not depend on timestamps, which a charger without a clock writes when it sends a message.
	isDrained bool
	existedAt time.Time
	// hasPassedStatus is set once a status has arrived since heldSince.
	hasPassedStatus bool
	// hidesVehicles is set while it may be unable to report an arrival.
	hidesVehicles bool
}

func (b *backlogState) isBlocked() bool {
	return !b.heldSince.IsZero()
}

func (b *backlogState) exists() bool {
	return b.isBlocked() || !b.endsAt.IsZero()
}

// isDrainedAt reports whether a call that arrives at now cannot have waited in the charger.
func (b *backlogState) isDrainedAt(now time.Time) bool {
	return b.isDrained || now.Sub(b.calledAt) > connector.NextReportTimeout && now.Sub(b.existedAt) > maxCallSilence
}

func (b *backlogState) recordCall(now time.Time, isQueuedBilling bool) {
	b.isDrained = b.isDrainedAt(now)
	if b.isInherited, b.calledAt = false, now; isQueuedBilling || b.endsAt.After(now.Add(backlogGap)) {
		b.endsAt = now.Add(backlogGap)
	}
}

func (s *Session) stepBacklog(now time.Time) {
	b := &s.backlog
	wasBlocked, hidVehicles := b.isBlocked(), b.hidesVehicles
	switch isBlocked := b.isInherited || s.isHoldingCall() || s.proxy != nil && s.proxy.IsHoldingBilling(); {
	case isBlocked && !wasBlocked:
		b.heldSince, b.hasPassedStatus = now, false
		s.requestStatuses()
	case !isBlocked && wasBlocked:
		b.heldSince, b.endsAt = time.Time{}, now.Add(backlogGap)
		if hidVehicles && now.After(b.calledAt) {
			b.endsAt = now.Add(maxRepetitionDelay)
		}
	}
	if b.exists() {
		b.isDrained, b.existedAt = false, now
	}
	if s.isDue(now, b.endsAt) {
		b.endsAt, s.isStatusDue = time.Time{}, true
	}
	hasTimedOut := b.isInherited || b.isBlocked() && s.isDue(now, b.heldSince.Add(backlogGap))
	if b.hidesVehicles = b.exists() && !b.hasPassedStatus && (hidVehicles || hasTimedOut); b.isBlocked() {
		s.meters.RecordGap(now)
	}
	s.isStatusDue = s.isStatusDue || wasBlocked != b.isBlocked() || hidVehicles != b.hidesVehicles
}

// checkUnconfirmed ends an assumed transaction of OCPP 2.0.1 once the charger triggers no event
// for it, and then has none queued. Silence would not show that, and its start may have been dropped.
func (s *Session) checkUnconfirmed(now time.Time, o *outlet) {
	if s.config.Version != codec.Version201 || s.proxy == nil || !o.IsUnconfirmed() || s.backlog.exists() || o.isConfirming || !s.isDue(now, o.checkedAt.Add(confirmationInterval)) {
		return
	}
	finishCheck := func(now time.Time) { o.isConfirming, o.checkedAt = false, now }
	query := &call{Call: codec.NewQueueQuery(), handleReply: func(now time.Time, reply codec.Frame) {
		if finishCheck(now); codec.ShowsEmptyQueue(reply) && !s.backlog.exists() {
			s.station.RecordEmptyQueue(now, o.Connector)
			s.isStatusDue = true
		}
	}}
	o.isConfirming = true
	s.queueCall(&call{Call: codec.NewTrigger(codec.ActionTransactionEvent, o.ID, 0), handleReply: func(now time.Time, reply codec.Frame) {
		if reply.IsAccepted() || isTimeout(reply) {
			finishCheck(now)
		} else {
			s.queueCall(query)
		}
	}})
}
