package controller

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Early events overtake the updates that wait in a depot's eventQueue or in the store (S21). Only the session's receiver submits them.

// receiveEarlyUpdate takes a wire.SessionUpdate.EarlyUpdate.
func (s *session) receiveEarlyUpdate(early *wire.SessionUpdate) {
	c := s.controller
	for _, update := range early.Depots {
		if d := c.getDepot(update.DepotId); d != nil && d.epoch == update.Epoch {
			c.submitEarlyUpdate(d, update)
		}
	}
	c.submitEarlyWideUpdates(early.WideUpdates, func(*depot) bool { return true })
	if startedAt, isKnown := s.findConfirmation(early.ConfirmationNumber); isKnown {
		c.timeline.RecordConfirmation(startedAt, unit.Revision(early.ConfirmedRevision))
		for _, d := range c.listDepots() {
			c.submitEarlyConfirmation(d, startedAt, early)
		}
	}
}

// findConfirmation leaves the request unanswered, since its confirmation still follows in order.
func (s *session) findConfirmation(number uint64) (startedAt unit.Instant, isKnown bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.confirmations, func(c confirmation) bool { return c.number == number })
	if index < 0 {
		return 0, false
	}
	return unit.Instant(s.confirmations[index].startedAt), true
}

// submitEarlyUpdate takes the result of wire.DepotUpdate.BuildEarlyUpdate.
func (c *Controller) submitEarlyUpdate(d *depot, early *wire.DepotUpdate) {
	if !early.MustPrecedeConfirmation() {
		return
	}
	readings := c.timeline.DateReadings(early.Readings)
	c.submitEarlyEvent(d, func(r *reconciler.Reconciler) { r.HandleEarlyUpdate(c.readInstant(), early, readings) })
}

func (c *Controller) submitEarlyWideUpdates(updates []*wire.WideRuleUpdate, isSelected func(*depot) bool) {
	for _, update := range updates {
		early := update.BuildEarlyUpdate()
		if early == nil {
			continue
		}
		for _, d := range c.listDepots() {
			if isSelected(d) {
				c.submitEarlyEvent(d, func(r *reconciler.Reconciler) { r.HandleEarlyWideUpdate(early) })
			}
		}
	}
}

// submitEarlyConfirmation does nothing while the depot lacks an update that is not routine.
func (c *Controller) submitEarlyConfirmation(d *depot, startedAt unit.Instant, update *wire.SessionUpdate) {
	if d.events.barrierCount.Load() == 0 && !c.session.broadcast.isBarrier {
		reading, revision := update.Clock, update.ConfirmedRevision
		c.submitEarlyEvent(d, func(r *reconciler.Reconciler) {
			r.HandleEarlyConfirmation(c.readInstant(), startedAt, reading, revision)
		})
	}
}

// submitEarlyEvent never blocks.
func (c *Controller) submitEarlyEvent(d *depot, apply func(*reconciler.Reconciler)) {
	d.events.mutex.Lock()
	defer d.events.mutex.Unlock()
	if d.events.early = append(d.events.early, apply); len(d.events.early) == 1 {
		c.eventWorkers.Go(func() {
			if c.stepWithEarlyEvents(d) {
				c.flushOutput()
			}
		})
	}
}

// stepWithEarlyEvents leaves those events queued while the epoch has no reconciler yet.
func (c *Controller) stepWithEarlyEvents(d *depot) (isLive bool) {
	return d.useReconciler(func(r *reconciler.Reconciler) {
		d.events.mutex.Lock()
		events := d.events.early
		d.events.early = nil
		d.events.mutex.Unlock()
		for _, apply := range events {
			apply(r)
		}
		c.stepDepotLocked(d)
	})
}
