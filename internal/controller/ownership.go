package controller

import (
	"math"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// confirmationSpacingPerDepot is a few times what a depot takes to apply a confirmation. It gives 200 ms for the largest fleet.
const confirmationSpacingPerDepot = 10 * time.Microsecond

// applyUpdate applies the depots' part of an update from the store. Depots with
// a new safety rule or reading are stepped first, and the others for at most inlineBudget.
func (c *Controller) applyUpdate(update *wire.SessionUpdate, inlineBudget time.Duration) {
	if update.Complete {
		c.collectWitnesses(update.WitnessRequest)
		c.releaseUnlisted(update.Depots)
		c.session.largeUpdates.depotRevisions = nil
	}
	defer c.startTakeover()
	changesClaims, touched := update.Complete, &c.session.touched
	broadcast, applySession := &c.session.broadcast, c.wideRules.Load().ApplySession
	wasPending := broadcast.isPending && !update.Complete
	if wasPending {
		applySession = c.wideRules.Load().ContinueSession
	}
	wide := applySession(update, func(change *wire.DepotUpdate, wide *policy.WideRules) {
		if change.Assignment != nil || change.Revoked || change.DeferredNumber != 0 {
			changesClaims = true
			c.session.recordProgress()
		}
		if d := c.applyDepotUpdate(change, wide, update.Complete); d != nil {
			if touched.add(d); len(change.Readings) > 0 && change.Assignment == nil || change.PutsSafetyRule() {
				d.isUrgent.Store(true)
			}
		}
	})
	if len(update.WideUpdates) > 0 {
		c.wideRules.Store(wide)
		c.submitEarlyWideUpdates(update.WideUpdates, (*depot).awaitsLargeUpdate)
		// A pass that has had to wait is left to a confirmation, which could otherwise never reach all depots.
		if broadcast.addUpdates(update.WideUpdates); update.Complete || !wasPending && broadcast.isDue(c.readClock()) {
			c.requestSteps(*touched, 0) // No safety rule waits for the pass.
			c.broadcastWideRules(inlineBudget)
		}
	}
	if changesClaims {
		c.flushOutput()
	}
	c.requestSteps(*touched, inlineBudget)
	touched.reset()
}

var emptyUpdate = &wire.DepotUpdate{}

// applyDepotUpdate returns the depot if the caller must step it.
func (c *Controller) applyDepotUpdate(change *wire.DepotUpdate, wide *policy.WideRules, isNewStream bool) *depot {
	d := c.getDepot(change.DepotId)
	if change.Revoked {
		c.replaceDepot(change.DepotId, nil)
		return nil
	}
	readings := c.timeline.DateReadings(change.Readings)
	if d == nil || d.epoch != change.Epoch {
		// The store sends an assignment only for an epoch above the revision
		// that this incarnation has applied, so none is started twice (S10).
		return c.startEpoch(change, wide, readings)
	}
	// prepared is nil for a small update.
	apply := func(r *reconciler.Reconciler, change *wire.DepotUpdate, prepared *reconciler.PreparedUpdate) {
		if isNewStream {
			r.HandleStreamReset()
		}
		if prepared != nil {
			r.HandlePreparedUpdate(c.readInstant(), prepared, wide)
		} else {
			r.HandleUpdate(c.readInstant(), change, wide)
		}
		r.HandleReadings(c.readInstant(), readings)
		if change.Assignment != nil {
			c.replaceClaim(d, r.GetClaim())
		}
	}
	isApplied, putsSafetyRule, isBarrier := false, change.PutsSafetyRule(), true
	if isLargeUpdate(change) || d.awaitsLargeUpdate() {
		isBarrier = isNewStream || !change.MayBeOvertaken()
		c.submitEarlyUpdate(d, change.BuildEarlyUpdate())
	}
	if isLargeUpdate(change) {
		c.queueEvent(d, storeEvent{isBarrier: isBarrier, large: c.session.largeUpdates.addUpdate(d, change, c.readClock()), applyLarge: func(change *wire.DepotUpdate) {
			var prepared *reconciler.PreparedUpdate
			if d.useReconciler(func(r *reconciler.Reconciler) { prepared = r.PrepareUpdate(change) }) {
				prepared.IndexRules()
				d.events.isBusy.Store(true)
				d.useReconciler(func(r *reconciler.Reconciler) { apply(r, change, prepared) })
			}
		}})
	} else {
		change.DecodeRules()
		isApplied = c.submitEvent(d, isBarrier, func(r *reconciler.Reconciler) { apply(r, change, nil) })
	}
	d.events.receivedRevision = max(d.events.receivedRevision, change.Revision)
	if isApplied {
		return d
	}
	if putsSafetyRule {
		c.session.largeWork.expedite(d)
	}
	return nil
}

// applyConfirmation counts for every depot that the stream has not revoked (S6). With thousands of depots, some confirmations reach
// only those that have asked for one. For the others that is as if it were lost: the receiver would otherwise do nothing else, and fall behind.
func (c *Controller) applyConfirmation(startedAt unit.Instant, update *wire.SessionUpdate) {
	now, reading, pending := c.readInstant(), update.Clock, time.Duration(update.PendingMicros)*time.Microsecond
	c.unconfirmedMutex.Lock()
	depots := c.unconfirmed
	for _, d := range depots {
		d.isUnconfirmed = false
	}
	c.unconfirmed = nil
	c.unconfirmedMutex.Unlock()
	broadcast, wide := &c.session.broadcast, c.wideRules.Load()
	if broadcast.isDue(c.readClock()) {
		c.broadcastWideRules(0)
		c.skipsConfirmationsUntil = 0
	}
	var spacing time.Duration
	lacksWideRules := broadcast.isPending
	if c.readClock() >= c.skipsConfirmationsUntil && !lacksWideRules {
		depots = c.listDepots()
		spacing = time.Duration(len(depots)) * confirmationSpacingPerDepot
	}
	confirm := func(r *reconciler.Reconciler) (needsStep bool) {
		if lacksWideRules { // The confirmation covers them (S6).
			r.HandleUpdate(c.readInstant(), emptyUpdate, wide)
		}
		return r.HandleConfirmation(now, startedAt, reading, pending) || lacksWideRules
	}
	touched := &c.session.touched
	for _, d := range depots {
		if d.tryLockForEvent() {
			if d.reconciler != nil && confirm(d.reconciler) {
				touched.add(d)
			}
			d.mutex.Unlock()
		} else {
			c.queueEvent(d, storeEvent{apply: func(r *reconciler.Reconciler) { confirm(r) }})
			if d.awaitsLargeUpdate() {
				c.submitEarlyConfirmation(d, startedAt, update)
			}
		}
	}
	c.requestSteps(*touched, min(c.session.load.balance, maxInlineStepDuration))
	touched.reset()
	if spacing >= confirmationPeriod/2 {
		c.skipsConfirmationsUntil = c.readClock() + spacing
	}
}

func (c *Controller) releaseUnlisted(owned []*wire.DepotUpdate) {
	isOwned := make(map[string]bool, len(owned))
	for _, change := range owned {
		isOwned[change.DepotId] = true
	}
	for _, d := range c.listDepots() {
		if !isOwned[d.id] {
			c.replaceDepot(d.id, nil)
		}
	}
}

// startEpoch returns the depot if the caller must step it. That of a large update has no reconciler until its own goroutine has built one.
func (c *Controller) startEpoch(change *wire.DepotUpdate, wide *policy.WideRules, readings []meter.Reading) (started *depot) {
	d := &depot{id: change.DepotId, epoch: change.Epoch, claim: &wire.Claim{DepotId: change.DepotId, Released: true}}
	d.deadline.Store(math.MaxInt64)
	d.unfencedPercent.Store(100)
	if previous := c.getDepot(d.id); previous != nil {
		c.claimMutex.Lock()
		d.claim.Epoch = previous.claim.Epoch
		c.claimMutex.Unlock()
	}
	start := func(change *wire.DepotUpdate) {
		r := reconciler.New(c.config.Reconciler, c.readInstant(), change, wide)
		r.HandleReadings(c.readInstant(), readings)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if !d.events.hasEnded {
			d.reconciler, d.paths = r, make([]chargerPaths, len(r.GetClaim().ChargerIds))
			d.deadline.Store(int64(c.readClock()))
			r.HoldFirstRenewals()
			c.replaceClaim(d, r.GetClaim())
			time.AfterFunc(solePathDelay, func() { c.reportSolePaths(d) })
		}
	}
	c.replaceDepot(d.id, d)
	if isLargeUpdate(change) {
		large := c.session.largeUpdates.addUpdate(d, change, c.readClock())
		large.startsEpoch = true
		c.queueEvent(d, storeEvent{large: large, applyLarge: start, isBarrier: true})
	} else {
		change.DecodeRules()
		start(change)
		started = d
	}
	d.events.receivedRevision = change.Revision
	c.session.startedDepots = append(c.session.startedDepots, d)
	c.metrics.epochs.Inc()
	c.skipsConfirmationsUntil = 0
	// A takeover delays steps. Handing its depots on would only start a larger one.
	c.health.failedCheckCount.Store(0)
	c.config.Node.Logger.Debug("epoch started", "depot", change.DepotId, "epoch", change.Epoch)
	return started
}

// reportSolePaths follows a takeover. If a gateway has failed together with the former owner, as in the
// loss of a zone, this controller has never seen the paths through it, and so reports no loss of one.
func (c *Controller) reportSolePaths(d *depot) {
	d.useReconciler(func(*reconciler.Reconciler) {
		for index := range d.paths {
			c.reportSolePath(&d.paths[index])
		}
	})
}

// replaceClaim tells the gateways of a new epoch, or of an edit that has changed the depot's chargers.
func (c *Controller) replaceClaim(d *depot, claim *wire.Claim) {
	c.claimMutex.Lock()
	defer c.claimMutex.Unlock()
	if claim == d.claim {
		return
	}
	// The chargers of all moved depots would otherwise go to every gateway, although each has them from the previous owner.
	shortClaim := claim
	if d.claim.Released {
		shortClaim = claim.OmitChargers()
	}
	d.claim = claim
	for _, relay := range c.listRelays() {
		if relay.acceptsDigests.Load() {
			relay.outbox.putClaim(shortClaim)
		} else {
			relay.outbox.putClaim(claim)
		}
	}
}

// replaceDepot ends the depot's current epoch, if any, tells the gateways so, and installs next, which may be nil.
func (c *Controller) replaceDepot(id string, next *depot) {
	var claim *wire.Claim
	var ended []endedEpoch
	if previous := c.getDepot(id); previous != nil {
		previous.mutex.Lock()
		ended = []endedEpoch{{previous, previous.reconciler}}
		previous.reconciler, previous.events.hasEnded = nil, true
		previous.unfencedPercent.Store(0)
		if next != nil {
			next.samples, next.nextSampleAt = previous.samples, previous.nextSampleAt
		}
		previous.mutex.Unlock()
		claim = &wire.Claim{DepotId: id, Epoch: previous.claim.Epoch, Released: true}
	}
	c.claimMutex.Lock()
	defer c.claimMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endedEpochs = append(c.endedEpochs, ended...)
	if next != nil {
		c.depots[id] = next
	} else {
		delete(c.depots, id)
	}
	c.depotList.Store(nil)
	if claim != nil {
		for _, relay := range c.listRelays() {
			relay.outbox.putClaim(claim)
		}
	}
}
