package simulation

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// firstHoldTime lets the first owners set their chargers up, on which the edit schedules rely.
const firstHoldTime = 10 * time.Second

// slowSession holds a session's updates back as a large one does on a slow link, while their early updates overtake them (S21).
type slowSession struct {
	// heldUntil is when the next of heldUpdates arrives.
	heldUntil   time.Duration
	heldUpdates []*wire.SessionUpdate
}

// receiveUpdate is handleUpdate, unless the update has to wait.
func (c *controller) receiveUpdate(s *session, update *wire.SessionUpdate) {
	if !c.options.HasSlowSessions || c.session != s {
		c.handleUpdate(s, update)
		return
	}
	if len(s.heldUpdates) == 0 && c.now >= s.heldUntil {
		if probability := float64(c.tickPeriod) / float64(20*time.Second); c.isHealed || c.now < firstHoldTime || !c.drawBool(probability) {
			c.handleUpdate(s, update)
			return
		}
		c.holdUpdates(s)
	}
	s.heldUpdates, c.lastProgressAt = append(s.heldUpdates, update), c.readClock()
	c.handleEarlyUpdate(s, update)
}

func (c *controller) holdUpdates(s *session) {
	s.heldUntil = c.now + c.drawFaultDuration()
	c.logf(c, "gets only early updates until %.6f", s.heldUntil.Seconds())
}

// runScheduledCapBehindHeldUpdate keeps a scheduled cap from the owners until a lease after its start.
func (w *world) runScheduledCapBehindHeldUpdate() {
	w.plugAllVehicles()
	delay := w.drawDuration(5*time.Second, 50*time.Second)
	end := w.holdAllUpdates(delay + maxLease)
	w.saveRule(w.drawScheduledCap(delay))
	w.runUntil(end)
}

// holdAllUpdates holds the next updates of every session for duration, and returns when they arrive.
func (w *world) holdAllUpdates(duration time.Duration) (until time.Duration) {
	until = w.now + duration
	for _, c := range w.controllers {
		if c.session != nil {
			c.session.heldUntil = until
		}
	}
	return until
}

// changeLoadUntil moves current between the chargers, by causes that overtake a held update.
func (w *world) changeLoadUntil(until time.Duration) {
	for w.now < until && w.oracle.violation == nil {
		w.runUntil(min(w.now+w.drawLogDuration(10*time.Millisecond, 5*time.Second), until))
		if w.drawBool(0.7) {
			w.drawDevice().setPlugged(w.drawBool(0.5))
		} else {
			w.saveRandomCap(1)
		}
	}
}

// releaseUpdates lets some or all of the held updates arrive, once that is due.
func (c *controller) releaseUpdates() {
	s := c.session
	if s == nil || len(s.heldUpdates) == 0 || c.now < s.heldUntil && !c.isHealed {
		return
	}
	count := len(s.heldUpdates)
	if !c.isHealed && c.drawBool(0.3) {
		count = 1 + c.random.IntN(count)
		c.holdUpdates(s)
	}
	released := s.heldUpdates[:count]
	s.heldUpdates = s.heldUpdates[count:]
	for _, update := range released {
		c.handleUpdate(s, update)
	}
}

func (c *controller) handleEarlyUpdate(s *session, update *wire.SessionUpdate) {
	for _, change := range update.Depots {
		if depot := c.findDepot(change.DepotId); depot != nil && depot.reconciler.GetEpoch() == unit.Epoch(change.Epoch) {
			early := change.BuildEarlyUpdate()
			depot.reconciler.HandleEarlyUpdate(c.readClock(), early, c.timeline.DateReadings(early.Readings))
			if depot.needsStep = true; early.MayCauseCut() {
				c.statistics.ActionCounts["early cap or reading"]++
			}
		}
	}
	for _, wide := range update.WideUpdates {
		for _, depot := range c.owned {
			if early := wide.BuildEarlyUpdate(); early != nil {
				depot.reconciler.HandleEarlyWideUpdate(early)
				depot.needsStep = true
			}
		}
	}
	hasBarrier := slices.ContainsFunc(s.heldUpdates, func(held *wire.SessionUpdate) bool { return !held.MayBeOvertaken() })
	if number := update.ConfirmationNumber; number != 0 && !hasBarrier {
		startedAt := c.confirmationStarts[number-1]
		c.timeline.RecordConfirmation(startedAt, unit.Revision(update.ConfirmedRevision))
		for _, depot := range c.owned {
			c.oracle.observeLocalPhases(c, depot)
			if depot.reconciler.HandleEarlyConfirmation(c.readClock(), startedAt, update.Clock, update.ConfirmedRevision) {
				depot.confirmedAt, depot.overtakenUntil, depot.needsStep = c.confirmationTrueStarts[number-1], startedAt, true
				c.statistics.ActionCounts["early confirmation"]++
			}
		}
	}
	c.stepDepots()
}

// handleDepotUpdate treats some updates of a slow session as large ones, whose rules are indexed in copies.
func (c *controller) handleDepotUpdate(depot *ownedDepot, change *wire.DepotUpdate, wide *policy.WideRules) {
	if !c.options.HasSlowSessions || c.drawBool(0.5) {
		depot.reconciler.HandleUpdate(c.readClock(), change, wide)
		return
	}
	prepared := depot.reconciler.PrepareUpdate(change)
	prepared.IndexRules()
	depot.reconciler.HandlePreparedUpdate(c.readClock(), prepared, wide)
}

// checkLeaseVersion requires that a scheduled cap which was saved a lease ago finds no lease from before it, however late its update is (S21).
// Only a site renews without a confirmation, and a restore brings earlier versions back.
func (o *oracle) checkLeaseVersion(d *device) {
	limit := d.observation.limit
	if !o.options.HasSlowSessions || o.options.HasSites || o.restoreRevision != 0 || d.slot.isDraining || limit.ActiveAmps <= limit.FallbackAmps || limit.ExpiresAt <= d.readClock() {
		return
	}
	for _, c := range o.caps {
		isInScope := c.slot == d.slot || c.slot == nil && c.depotIndex == d.slot.placement.depotIndex
		if c.isScheduled() && c.isActive && isInScope && limit.RuleVersion < c.rule.Version && o.now > c.savedAt+maxLease {
			o.reportViolation(PropertyCaps, "%v holds a lease of rule version %d, although %s has started, which was saved as version %d at %v",
				d, limit.RuleVersion, c.name, c.rule.Version, c.savedAt)
		}
	}
}

// isOvertaken is true while the depot lacks updates that a confirmation has overtaken. Its owner answers for no rule then.
func (d *ownedDepot) isOvertaken() bool {
	return d.overtakenUntil != 0 && d.reconciler.GetConfirmedAt() < d.overtakenUntil
}
