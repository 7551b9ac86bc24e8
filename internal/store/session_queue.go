package store

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// sessionQueue belongs to a session's sender. The socket gets only what its link delivers in a fraction of a second, so the
// rest can be overtaken: early updates go first (S21), then the updates in their order, and last the parts of deferred ones.
// Those get half of a link that the ordered updates would fill, since their depots wait for them.
type sessionQueue struct {
	window stream.Window
	// retryTimer flushes the sender once the window may have room again.
	retryTimer *time.Timer

	// waiting has the updates of which nothing is sent, and waitingWeight is their sum of weighUpdate. splitter precedes them.
	waiting       []*wire.SessionUpdate
	waitingWeight int
	splitter      wire.SessionSplitter
	sentRevision  uint64
	// unexamined has those of waiting and splitter that have had no early update. hasBarrier is set
	// if the others include one that no confirmation may overtake.
	unexamined []*wire.SessionUpdate
	hasBarrier bool
	// owedPartsBytes is what fragments have taken while deferred parts were waiting, and those have not had in return.
	owedPartsBytes int
}

// weighUpdate is in the unit of maxSessionWeight.
func weighUpdate(update *wire.SessionUpdate) int {
	// A stream that ended for the size of its complete update would start with the same one again.
	if update.Complete {
		return 1
	}
	weight := 1
	for _, depot := range update.Depots {
		weight += 1 + len(depot.PutRules) + len(depot.ScheduledRules) + len(depot.DeletedRuleIds) + len(depot.Assignment.GetRecords())
		weight += len(depot.Planning.GetPutItems()) + len(depot.Planning.GetDeletedItems())
	}
	for _, wide := range update.WideUpdates {
		weight += 1 + len(wide.PutRules) + len(wide.DeletedRuleIds)
	}
	return weight
}

func (s *session) queueUpdate(update *wire.SessionUpdate) {
	s.outbox.pushItems(weighUpdate(update), update)
}

// takeMessage returns the next message of the stream, or nil.
func (s *session) takeMessage() *wire.SessionUpdate {
	q := &s.queue
	if added := s.outbox.takeItems(); len(added) > 0 {
		if q.waitingWeight >= maxSessionWeight {
			s.cancel(errOutboxOverflow)
		}
		q.waiting, q.unexamined = append(q.waiting, added...), append(q.unexamined, added...)
		for _, update := range added {
			q.waitingWeight += weighUpdate(update)
		}
	}
	isOrdered := len(q.waiting) > 0 || q.splitter.HasFragments()
	if s.ctx.Err() != nil || !isOrdered && !s.largeUpdates.hasMessage() {
		return nil
	}
	roomBytes := q.window.GetRoom(isOrdered)
	message := s.selectMessage(isOrdered, roomBytes)
	switch {
	case s.ctx.Err() != nil:
		return nil
	case roomBytes == stream.Unlimited:
	case message != nil:
		q.window.ChargeBytes(message.SizeVT())
	case q.retryTimer == nil:
		q.retryTimer = time.AfterFunc(q.window.GetPollInterval(), func() { s.sender.Flush() })
	default:
		q.retryTimer.Reset(q.window.GetPollInterval())
	}
	return message
}

// selectMessage returns nil only if roomBytes is 0.
func (s *session) selectMessage(isOrdered bool, roomBytes int) *wire.SessionUpdate {
	q := &s.queue
	hasParts := s.largeUpdates.hasMessage()
	if !hasParts {
		q.owedPartsBytes = 0
	}
	// The splitter's update may have the placeholder of the next part.
	isOrdered = isOrdered && (q.owedPartsBytes <= 0 || q.splitter.HasFragments())
	if isOrdered && roomBytes > 0 && !q.splitter.HasFragments() {
		merged := s.mergeWaiting()
		if q.splitter.AddUpdate(merged, roomBytes) {
			q.hasBarrier, q.unexamined = q.hasBarrier && len(q.waiting) > 0, q.unexamined[max(len(q.unexamined)-len(q.waiting), 0):]
			if len(q.unexamined) == 0 {
				q.unexamined = nil
			}
			return merged
		}
		q.hasBarrier = !merged.MayBeOvertaken()
	}
	if early := q.takeEarlyUpdate(); early != nil {
		return &wire.SessionUpdate{EarlyUpdate: early}
	}
	switch {
	case roomBytes == 0:
		return nil
	case isOrdered:
		fragment := q.splitter.TakeFragment(roomBytes)
		if hasParts && roomBytes != stream.Unlimited {
			q.owedPartsBytes += len(fragment.Fragment)
		}
		return fragment
	}
	parts := s.largeUpdates.takeMessage(roomBytes)
	q.owedPartsBytes = max(q.owedPartsBytes-parts.SizeVT(), 0)
	return parts
}

// mergeWaiting takes all waiting updates, except that a complete one, which is the first of its stream, stays by itself.
func (s *session) mergeWaiting() *wire.SessionUpdate {
	q := &s.queue
	updates := q.waiting
	if updates[0].Complete {
		updates, q.waiting, q.waitingWeight = updates[:1], updates[1:], q.waitingWeight-weighUpdate(updates[0])
	} else {
		q.waiting, q.waitingWeight = nil, 0
	}
	merged := &wire.SessionUpdate{Complete: updates[0].Complete, RevisionAges: updates[0].RevisionAges, WitnessRequest: updates[0].WitnessRequest}
	for _, update := range updates {
		q.sentRevision = max(q.sentRevision, update.Revision)
		mergeConfirmation(merged, update)
		merged.Depots = append(merged.Depots, update.Depots...)
		merged.WideUpdates = append(merged.WideUpdates, update.WideUpdates...)
	}
	if merged.Revision = q.sentRevision; !s.largeUpdates.deferLargeUpdates(merged.Depots) {
		s.cancel(errOutboxOverflow)
	}
	return merged
}

func mergeConfirmation(merged, update *wire.SessionUpdate) {
	if update.ConfirmationNumber > merged.ConfirmationNumber {
		merged.ConfirmationNumber, merged.Clock, merged.ConfirmedRevision = update.ConfirmationNumber, update.Clock, update.ConfirmedRevision
		merged.PendingMicros = update.PendingMicros
	}
}

// takeEarlyUpdate returns nil if nothing has to overtake. Only a site gets confirmations and committed writes
// in it, since a controller that lags throttles the writers long before a lease is at risk.
func (q *sessionQueue) takeEarlyUpdate() *wire.SessionUpdate {
	if len(q.unexamined) == 0 {
		return nil
	}
	early, isSite := &wire.SessionUpdate{}, q.window.IsSite
	for _, update := range q.unexamined {
		for _, depot := range update.Depots {
			if excerpt := depot.BuildEarlyUpdate(); excerpt.MayCauseCut() || isSite && excerpt.MustPrecedeConfirmation() {
				early.Depots = append(early.Depots, excerpt)
			}
		}
		for _, wide := range update.WideUpdates {
			if excerpt := wide.BuildEarlyUpdate(); excerpt != nil {
				early.WideUpdates = append(early.WideUpdates, excerpt)
			}
		}
		if q.hasBarrier = q.hasBarrier || !update.MayBeOvertaken(); isSite && !q.hasBarrier {
			mergeConfirmation(early, update)
		}
	}
	if q.unexamined = nil; len(early.Depots)+len(early.WideUpdates) == 0 && early.ConfirmationNumber == 0 {
		return nil
	}
	return early
}
