package controller

import (
	"sync"
	"sync/atomic"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

// maxInlineItemCount is the number of rules and chargers that take about 1 ms to apply.
const maxInlineItemCount = 1_000

// storeEvent is an update or a confirmation for one depot. It runs with the depot locked.
type storeEvent func(*reconciler.Reconciler)

// eventQueue holds the store's events for a depot that is locked or has a large update,
// so that no other depot's safety cut or confirmation waits for it. They keep their
// order, on which S6 and S9 depend.
type eventQueue struct {
	// isBusy is set while a goroutine applies the queue.
	isBusy  atomic.Bool
	mutex   sync.Mutex
	pending []storeEvent
}

func isLargeUpdate(update *wire.DepotUpdate) bool {
	ruleCount := len(update.PutRules) + len(update.ScheduledRules) + len(update.DeletedRuleIds)
	return ruleCount+len(update.Assignment.GetRecords()) > maxInlineItemCount
}

// submitEvent never blocks. If isApplied is false, another goroutine applies the event
// and then steps the depot. Only the session's receiver calls it.
func (c *Controller) submitEvent(d *depot, isLarge bool, event storeEvent) (isApplied bool) {
	if !isLarge && !d.events.isBusy.Load() && d.mutex.TryLock() {
		defer d.mutex.Unlock()
		if d.reconciler != nil {
			event(d.reconciler)
		}
		return true
	}
	d.events.mutex.Lock()
	defer d.events.mutex.Unlock()
	d.events.pending = append(d.events.pending, event)
	if !d.events.isBusy.Swap(true) {
		c.eventWorkers.Go(func() { c.applyQueuedEvents(d) })
	}
	return false
}

func (c *Controller) applyQueuedEvents(d *depot) {
	for events := d.events.takeEvents(); len(events) > 0; events = d.events.takeEvents() {
		for _, event := range events {
			d.useReconciler(event)
		}
		d.useReconciler(func(*reconciler.Reconciler) { c.stepDepotLocked(d) })
		c.flushOutput()
	}
}

func (q *eventQueue) takeEvents() []storeEvent {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	events := q.pending
	q.pending = nil
	q.isBusy.Store(len(events) > 0)
	return events
}
