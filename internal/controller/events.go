package controller

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/veltra-depots/ampgrant/internal/common/core/lanes"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

// maxInlineItemCount is the number of rules and chargers that take about 1 ms to apply.
const maxInlineItemCount = 1_000

// storeEvent is an update or a confirmation for one depot.
type storeEvent struct {
	// apply runs with the depot locked, unless large is set.
	apply func(*reconciler.Reconciler)
	// applyLarge gets the content of large, and locks the depot itself.
	large      *largeUpdate
	applyLarge func(*wire.DepotUpdate)
	// isBarrier is set for an update that no confirmation may overtake (S21).
	isBarrier bool
}

// eventQueue holds the store's events for a depot that is locked or has a large update,
// so that no other depot's safety cut or confirmation waits for it. They keep their
// order, on which S6 and S9 depend.
type eventQueue struct {
	// receivedRevision is the highest of the submitted updates. It belongs to the session's receiver.
	receivedRevision uint64
	// hasWorker is set while a goroutine serves the queue, and isBusy while that holds the depot for a large update.
	hasWorker, isBusy atomic.Bool
	// isUrgent is set while a safety rule is queued.
	isUrgent atomic.Bool
	// largeCount and barrierCount are the numbers of such events that are queued or being applied.
	largeCount, barrierCount atomic.Int32
	// hasEnded is set with the end of the epoch, under the depot's mutex.
	hasEnded bool

	mutex   sync.Mutex
	pending []storeEvent
	// early has the events that overtake pending.
	early []func(*reconciler.Reconciler)
}

// countEvent takes 1 when event is queued, and -1 once it is applied or dropped.
func (q *eventQueue) countEvent(event storeEvent, change int32) {
	if event.large != nil {
		q.largeCount.Add(change)
	}
	if event.isBarrier {
		q.barrierCount.Add(change)
	}
}

// awaitsLargeUpdate reports whether a further event may wait for seconds.
func (d *depot) awaitsLargeUpdate() bool {
	return d.events.largeCount.Load() > 0
}

// submitEvent never blocks. If isApplied is false, another goroutine applies the event
// and then steps the depot. Only the session's receiver calls it.
func (c *Controller) submitEvent(d *depot, isBarrier bool, apply func(*reconciler.Reconciler)) (isApplied bool) {
	if !d.tryLockForEvent() {
		c.queueEvent(d, storeEvent{apply: apply, isBarrier: isBarrier})
		return false
	}
	defer d.mutex.Unlock()
	if d.reconciler != nil {
		apply(d.reconciler)
	}
	return true
}

// tryLockForEvent reports false if the event must go through queueEvent.
func (d *depot) tryLockForEvent() (isLocked bool) {
	return !d.events.hasWorker.Load() && d.mutex.TryLock()
}

func (c *Controller) queueEvent(d *depot, event storeEvent) {
	d.events.mutex.Lock()
	defer d.events.mutex.Unlock()
	d.events.pending = append(d.events.pending, event)
	d.events.countEvent(event, 1)
	if !d.events.hasWorker.Swap(true) {
		c.eventWorkers.Go(func() { c.applyQueuedEvents(d) })
	}
}

// applyQueuedEvents steps the depot before each wait for a large update, and at the end.
func (c *Controller) applyQueuedEvents(d *depot) {
	slots := &c.session.largeWork
	for event, exists := d.events.takeEvent(); exists; event, exists = d.events.takeEvent() {
		if event.large == nil {
			c.applyAndStep(d, func() { d.applySmallEvent(event) })
			continue
		}
		if <-event.large.arrived; !event.large.isAbandoned {
			slots.acquire(d)
			c.applyAndStep(d, func() { event.applyLarge(event.large.decode()) })
			slots.release()
		}
		event.large.isFinished.Store(true)
		d.events.countEvent(event, -1)
	}
}

func (d *depot) applySmallEvent(event storeEvent) {
	d.useReconciler(event.apply)
	d.events.countEvent(event, -1)
}

// applyAndStep also applies the small events that follow.
func (c *Controller) applyAndStep(d *depot, applyFirst func()) {
	applyFirst()
	for _, event := range d.events.takeSmallEvents() {
		d.applySmallEvent(event)
	}
	// A step that another goroutine skips from now on would lack its events.
	d.events.isBusy.Store(false)
	if c.stepWithEarlyEvents(d) {
		// The output leaves with that of the round. In a takeover, each depot would otherwise send a message to each gateway.
		c.requestSteps([]*depot{d}, maxInlineStepDuration)
	}
}

func (q *eventQueue) takeEvent() (next storeEvent, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.pending) == 0 {
		q.pending = nil
		q.hasWorker.Store(false)
		q.isUrgent.Store(false)
		return next, false
	}
	next, q.pending[0], q.pending = q.pending[0], storeEvent{}, q.pending[1:]
	return next, true
}

// takeSmallEvents returns the events before the next large one.
func (q *eventQueue) takeSmallEvents() (events []storeEvent) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := slices.IndexFunc(q.pending, func(event storeEvent) bool { return event.large != nil })
	if count < 0 {
		count = len(q.pending)
	}
	events, q.pending = q.pending[:count:count], q.pending[count:]
	return events
}

// dropEventsFrom takes an update that has not arrived, so the worker has taken no later event.
func (q *eventQueue) dropEventsFrom(update *largeUpdate) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// If the queue lacks the update, the worker is waiting for it.
	index := max(slices.IndexFunc(q.pending, func(event storeEvent) bool { return event.large == update }), 0)
	for _, dropped := range q.pending[index:] {
		if q.countEvent(dropped, -1); dropped.large != nil {
			dropped.large.isFinished.Store(true)
		}
	}
	q.pending = slices.Delete(q.pending, index, len(q.pending))
}

// workSlots bounds the depots that apply a large update at one time. With one goroutine for each, every message of a
// safety cut would wait for a time slice of each. Its zero value is ready.
type workSlots struct {
	mutex     sync.Mutex
	usedCount int
	waiting   lanes.Queue[*depot, chan struct{}]
	// turns has the values of waiting.
	turns map[*depot]chan struct{}
}

func (s *workSlots) acquire(d *depot) {
	s.mutex.Lock()
	// The runtime polls the network only while a processor is idle.
	if s.usedCount < max(runtime.GOMAXPROCS(0)-1, 1) {
		s.usedCount++
		s.mutex.Unlock()
		return
	}
	turn, lane := make(chan struct{}), wire.Lane_LANE_ROUTINE
	if d.events.isUrgent.Load() {
		lane = wire.Lane_LANE_SAFETY
	}
	if s.turns == nil {
		s.turns = map[*depot]chan struct{}{}
	}
	s.turns[d] = turn
	s.waiting.Put(d, lane, turn)
	s.mutex.Unlock()
	<-turn
}

// expedite lets d, which has a queued safety rule, overtake the other depots.
func (s *workSlots) expedite(d *depot) {
	d.events.isUrgent.Store(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if turn := s.turns[d]; turn != nil {
		s.waiting.Put(d, wire.Lane_LANE_SAFETY, turn)
	}
}

func (s *workSlots) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if d, _, turn, exists := s.waiting.Pop(); exists {
		delete(s.turns, d)
		close(turn)
	} else {
		s.usedCount--
	}
}
