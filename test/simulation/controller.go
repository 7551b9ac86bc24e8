package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// controller is one process around reconcilers. It follows the contracts of
// session.proto and relay.proto, as package controller does on real streams.
type controller struct {
	*world
	process
	siteProcess
	index, node int
	name        string
	incarnation uint64
	clock       clock
	isDraining  bool
	isStopping  bool
	owned       []*ownedDepot
	relays      []*relay
	// frozenAt is 0, or the time from which the clock stood still until clock.startAt.
	frozenAt time.Duration

	session *session // nil between streams
	// revision is that of the last applied update.
	revision uint64
	wide     *policy.WideRules
	timeline meter.Timeline
	// confirmationStarts is indexed by confirmation number - 1.
	confirmationStarts []unit.Instant
	// confirmationTrueStarts is the same in true time.
	confirmationTrueStarts []time.Duration
	confirmedCount         int
	needsConfirmation      bool
	lastProgressAt         unit.Instant
	witnesses              reconciler.WitnessQueue
}

// ownedDepot is one epoch of a depot.
type ownedDepot struct {
	claim      *wire.Claim
	reconciler *reconciler.Reconciler
	// layoutRevision is that of the epoch or of its latest edit.
	layoutRevision      uint64
	editedAt, updatedAt time.Duration
	budgets             []*wire.Rule
	// paths is indexed by reconciler.Handle.
	paths    []chargerPaths
	hasEnded bool
	endedAt  time.Duration
	// orders has the directives of its plans.
	orders    timeline[order]
	needsStep bool
	// rootExposureAmps is the ledger's sum after the latest step.
	rootExposureAmps unit.Amps
	// backSumMicros is the highest of the clock readings that the reconciler has received.
	backSumMicros int64
	// nextReviewAt is when the oracle next asks again about the caps that were reported.
	nextReviewAt time.Duration
	// confirmedAt is the true time at which the latest confirmation was requested, if isConfirmed.
	confirmedAt time.Duration
	isConfirmed bool
	// confirmedRevision is the store's as of that confirmation.
	confirmedRevision uint64
	// overtakenUntil is when the latest early confirmation was requested, or 0.
	overtakenUntil unit.Instant
}

// observeStepBack accompanies the delivery of each reading, which may be nil. The first one that shows a step back of the store's clock raises the
// ledger's sum without a grant, since passed steps are ahead again (S18). The bound is what the oracle has seen granted, not the ledger's own.
func (c *controller) observeStepBack(depot *ownedDepot, reading *wire.ClockReading) {
	if reading.GetBackSumMicros() <= depot.backSumMicros {
		return
	}
	depot.backSumMicros = reading.BackSumMicros
	var sums circuitAmps
	for _, d := range c.listAllDevices() {
		var amps int32
		oldest := c.now - c.oracle.getLongestHold(d)
		if c.frozenAt > 0 && c.clock.startAt > oldest { // No hold runs while the owner's clock is frozen.
			oldest = 0
		}
		for _, entry := range d.observation.states.listSince(oldest) {
			amps = max(amps, entry.value.exposureAmps, entry.value.grantedAmps)
			if entry.value.epoch != uint64(depot.reconciler.GetEpoch()) { // An owner counts a stored ceiling until the device has answered it.
				amps = max(amps, entry.value.limitCeilingAmps)
			}
		}
		if d.slot.depotID == depot.claim.DepotId || d.slot.isDraining {
			sums.add(placement{0, 1, d.slot.placement.phaseMask}, amps)
		}
	}
	depot.rootExposureAmps = max(depot.rootExposureAmps, unit.Amps(getRootLoad(0, &sums, &noBaseLoad)))
}

func (w *world) startController(index int) {
	c := &controller{
		world:       w,
		index:       index,
		node:        firstControllerNode + index,
		name:        fmt.Sprintf("controller-%d", index),
		incarnation: w.random.Uint64(),
		clock:       w.newClock(),
	}
	w.controllers[index] = c
	w.logf(c, "starts with drift %d ppm", c.clock.driftPPM)
	w.schedulePeriodic(w.tickPeriod, &c.process, c.handleTick)
}

func (c *controller) String() string {
	return c.name
}

func (c *controller) readClock() unit.Instant {
	return unit.Instant(c.clock.getReading(c.now))
}

func (c *controller) stop() {
	c.isStopped = true
	for _, r := range c.relays {
		c.sendOrdered(&r.toGateway, func() { r.gateway.router.CloseStream(r.stream) })
	}
}

// handleTick serves all timers. Serving them late is never unsafe, and it makes
// a schedule cheap.
func (c *controller) handleTick() {
	c.releaseUpdates()
	if c.session != nil && c.readClock().Sub(c.lastProgressAt) > c.streamTimeout {
		c.logf(c, "abandons its session")
		c.session = nil
	}
	if c.session == nil && c.canConnect(c.node, storeNode) && !c.isReplaced {
		c.openSession()
	}
	c.requestConfirmation()
	c.sendClosure()
	for _, r := range c.relays {
		c.sendDownlink(r, emptyDownlink)
		c.checkSilence(r)
	}
	for _, depot := range c.owned {
		depot.needsStep = depot.needsStep || depot.reconciler.GetDeadline() <= c.readClock()
	}
	c.stepDepots()
}

var emptyDownlink = &wire.RelayDownlink{}

func (c *controller) openSession() {
	c.logf(c, "opens a session from revision %d", c.revision)
	c.session, c.lastProgressAt = c.store.newSession(c), c.readClock()
	c.confirmedCount = len(c.confirmationStarts)
	c.sendRequest(&wire.SessionRequest{Open: &wire.SessionOpen{Name: c.name, Incarnation: c.incarnation, Address: c.name, Revision: c.revision, Site: c.siteIdentity}})
}

func (c *controller) sendRequest(request *wire.SessionRequest) {
	if s := c.session; s != nil {
		request.Drain = c.isDraining || c.isStopping
		c.sendOrdered(&s.toStore, func() { c.store.handleRequest(s, request) })
	}
}

func (c *controller) requestConfirmation() {
	c.needsConfirmation = false
	c.confirmationStarts, c.confirmationTrueStarts = append(c.confirmationStarts, c.readClock()), append(c.confirmationTrueStarts, c.now)
	c.sendRequest(&wire.SessionRequest{ConfirmationNumber: uint64(len(c.confirmationStarts)), Witnesses: c.witnesses.TakeUnsent()})
}

func (c *controller) handleSessionEnd(s *session) {
	if c.session == s {
		c.logf(c, "loses its session")
		c.session = nil
	}
}

func (c *controller) handleUpdate(s *session, update *wire.SessionUpdate) {
	if c.session != s {
		return
	}
	if update.Complete {
		var added []*wire.EpochWitness
		for _, depot := range c.owned {
			added = depot.reconciler.AppendWitness(added, update.WitnessRequest)
		}
		c.witnesses.StartStream(update.WitnessRequest, added)
		c.needsConfirmation = c.needsConfirmation || len(added) > 0
	}
	for _, depot := range c.owned {
		isListed := func(change *wire.DepotUpdate) bool { return change.DepotId == depot.claim.DepotId }
		if update.Complete && !slices.ContainsFunc(update.Depots, isListed) {
			c.endEpoch(depot)
		}
	}
	c.timeline.RecordAges(s.openedAt, update.RevisionAges)
	c.wide = c.wide.ApplySession(update, func(change *wire.DepotUpdate, wide *policy.WideRules) { c.applyChange(change, wide, update.Complete) })
	if len(update.WideUpdates) > 0 {
		for _, depot := range c.owned {
			depot.reconciler.HandleUpdate(c.readClock(), &wire.DepotUpdate{}, c.wide)
			c.observeStepBack(depot, c.wide.GetClock())
			depot.needsStep = true
		}
	}
	c.revision = max(c.revision, update.Revision)
	c.sendClosure()
	if number := int(update.ConfirmationNumber); number > c.confirmedCount {
		c.confirmedCount, c.lastProgressAt = number, c.readClock()
		c.timeline.RecordConfirmation(c.confirmationStarts[number-1], unit.Revision(update.ConfirmedRevision))
		for _, depot := range c.owned {
			c.oracle.observeLocalPhases(c, depot)
			c.observeStepBack(depot, update.Clock)
			depot.isConfirmed, depot.confirmedAt, depot.confirmedRevision = true, max(depot.confirmedAt, c.confirmationTrueStarts[number-1]), update.ConfirmedRevision
			depot.needsStep = depot.reconciler.HandleConfirmation(c.readClock(), c.confirmationStarts[number-1], update.Clock, time.Duration(update.PendingMicros)*time.Microsecond) || depot.needsStep
		}
	}
	c.stepDepots()
}

func (c *controller) applyChange(change *wire.DepotUpdate, wide *policy.WideRules, isNewStream bool) {
	if c.isTracing() {
		c.logf(c, "applies %s", formatChange(change))
	}
	c.observeDelegation(change)
	depot := c.findDepot(change.DepotId)
	if depot != nil && !change.Revoked && depot.reconciler.GetEpoch() == unit.Epoch(change.Epoch) {
		if isNewStream {
			depot.reconciler.HandleStreamReset()
		}
		c.handleDepotUpdate(depot, change, wide)
		depot.reconciler.HandleReadings(c.readClock(), c.timeline.DateReadings(change.Readings))
		if change.Assignment != nil {
			depot.layoutRevision, depot.editedAt = change.Assignment.EditRevision, c.now
			_, depot.rootExposureAmps = depot.reconciler.GetRootLoad()
		}
		c.observeStepBack(depot, change.Clock)
		c.observeStepBack(depot, wide.GetClock())
		if claim := depot.reconciler.GetClaim(); claim != depot.claim {
			depot.claim = claim
			c.broadcastClaim(claim)
		}
		depot.recordBudgets(change)
		depot.needsStep, depot.updatedAt = true, c.now
		return
	}
	if change.Revoked {
		if depot != nil {
			c.endEpoch(depot)
		}
		return
	}
	if depot != nil {
		c.removeDepot(depot)
	}
	config := c.reconcilerConfig
	started := reconciler.New(config, c.readClock(), change, wide)
	started.HandleReadings(c.readClock(), c.timeline.DateReadings(change.Readings))
	claim := started.GetClaim()
	_, exposureAmps := started.GetRootLoad()
	depot = &ownedDepot{claim: claim, layoutRevision: claim.Epoch, reconciler: started, needsStep: true, rootExposureAmps: exposureAmps}
	depot.backSumMicros = change.Clock.GetBackSumMicros()
	depot.recordBudgets(change)
	c.owned = append(c.owned, depot)
	c.broadcastClaim(claim)
}

func (c *controller) findDepot(id string) *ownedDepot {
	for _, depot := range c.owned {
		if depot.claim.DepotId == id {
			return depot
		}
	}
	return nil
}

func (c *controller) endEpoch(depot *ownedDepot) {
	c.removeDepot(depot)
	c.broadcastClaim(&wire.Claim{DepotId: depot.claim.DepotId, Epoch: depot.claim.Epoch, Released: true})
}

// removeDepot replaces owned, which the caller may be iterating over.
func (c *controller) removeDepot(depot *ownedDepot) {
	depot.hasEnded, depot.endedAt = true, c.now
	c.owned = slices.DeleteFunc(slices.Clone(c.owned), func(other *ownedDepot) bool { return other == depot })
}

func (c *controller) stepDepots() {
	for _, depot := range c.owned {
		if !depot.needsStep {
			continue
		}
		depot.needsStep = false
		output := depot.reconciler.Step(c.readClock())
		if failure := output.Failure; failure != nil {
			c.oracle.reportViolation(PropertyNoPanic, "%s\n%s", failure.Message, failure.Stack)
		}
		if output.HasNewDirectives {
			c.recordOrder(depot)
		}
		if output.PlanInput != nil {
			c.planDepot(depot, output.PlanInput)
		}
		for _, sent := range output.Deliveries {
			c.deliver(depot.paths[sent.Route.ConnectionID].SendFrame(sent.Lane, sent.Frame, sent.IsRepetition))
		}
		if output.Write != nil {
			if c.isTracing() {
				c.logf(c, "sends %s", formatWrite(output.Write))
			}
			c.sendRequest(&wire.SessionRequest{Writes: []*wire.DepotWrite{output.Write}})
		}
		c.needsConfirmation = c.needsConfirmation || output.NeedsConfirmation
		c.oracle.checkAdmission(c, depot)
		if !depot.isOvertaken() {
			c.oracle.pollEnforcement(c, depot)
		}
	}
	if c.needsConfirmation && c.confirmedCount == len(c.confirmationStarts) {
		c.requestConfirmation()
	}
}

func formatChange(change *wire.DepotUpdate) string {
	text := fmt.Sprintf("%s epoch %d revision %d", change.DepotId, change.Epoch, change.Revision)
	switch {
	case change.Revoked:
		return text + " revoked"
	case change.Assignment != nil:
		return text + " assigned with" + formatRecords(change.Assignment.Records)
	case change.CommittedWriteNumber != 0:
		return text + fmt.Sprintf(", write %d committed", change.CommittedWriteNumber)
	}
	return text
}

func formatWrite(write *wire.DepotWrite) string {
	return fmt.Sprintf("write %d of %s epoch %d, sums %v:%s", write.Number, write.DepotId, write.Epoch, write.SumCeilings, formatRecords(write.Records))
}

func formatRecords(records []*wire.ChargerRecord) (text string) {
	for _, r := range records {
		text += fmt.Sprintf(" [%d: target %d, ceilings %d/%d, responsive %t, hold %d ms %s",
			r.Index, r.TargetAmps, r.LimitCeilingAmps, r.FallbackCeilingAmps, r.Responsive, r.HoldMs, r.DeviceId)
		if r.IsDelegated {
			text += ", delegated"
		}
		if r.StepDelayMs > 0 {
			text += fmt.Sprintf(", steps %d ms late", r.StepDelayMs)
		}
		for _, step := range r.StepCeilings {
			text += fmt.Sprintf(", %d A from %d%s", step.Amps, step.StartUnixMicros, map[bool]string{true: " after the readings"}[step.IsAfterReadings])
		}
		text += "]"
	}
	return text
}

// logReports traces how each owner explains its chargers' targets.
func (w *world) logReports() {
	for _, c := range w.controllers {
		for _, depot := range c.owned {
			for _, r := range depot.reconciler.Snapshot(c.readClock()).Report("").Chargers {
				w.logf(c, "explains %s: demand %d-%d A, target %d A, limit %d A, exposure %d A, responsive %t, {%v}",
					r.Id, r.DemandMinAmps, r.DemandMaxAmps, r.TargetAmps, r.LimitAmps, r.ExposureAmps, r.Responsive, r.Constraint)
			}
		}
	}
}
