package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
)

// This file has the site nodes and their faults. Each is a controller and a gateway on one network node,
// and follows the central ones in world.controllers and world.gateways.

// siteNodes is the part of a world that only a schedule with Options.HasSites uses.
type siteNodes struct {
	// machineNumbers names the lock of each site's present machine.
	machineNumbers [maxDepotCount]int
	// centralBlockedUntil is when the chargers of each physical site can reach the central gateways again.
	centralBlockedUntil [maxDepotCount]time.Duration
	replacedSites       []*controller
	// clockCorrectedAt is the time of the latest jump of the store's clock, or 0.
	clockCorrectedAt time.Duration
	// clockOffsets has the store's clock less the simulated time, in microseconds.
	clockOffsets timeline[int64]
	// forbidsSiteWithdrawals reports a withdrawal of secured after a closure (D10), which is a known fault.
	forbidsSiteWithdrawals bool
}

// siteProcess is the part of a controller that only a site node has.
type siteProcess struct {
	// siteIdentity is nil for a central controller.
	siteIdentity *wire.Site
	closure      reconciler.SiteClosure
	// awaitedEpoch is that of a delegation which only another lock could close, or 0.
	awaitedEpoch uint64
	// isReplaced is set once the machine has lost its uplink for good.
	isReplaced bool
}

var siteActions = []action{
	{"cut an uplink", 5, (*world).cutUplink},
	{"flap an uplink", 2, (*world).flapUplink},
	{"stall an uplink", 2, (*world).stallUplink},
	{"pause site", 2, (*world).pauseSite},
	{"restart site", 3, (*world).restartSite},
	{"replace site", 1, (*world).replaceSite},
	{"add or remove site", 1, newAdminAction((*world).toggleSite)},
}

func (w *world) getSiteCount() int {
	if w.options.HasSites {
		return maxDepotCount
	}
	return 0
}

// addSites follows addOfflineLimits.
func (w *world) addSites() {
	for index, depot := range w.site.depots {
		if index == 0 || w.drawBool(0.6) {
			w.allowSite(depot)
		}
	}
}

func (w *world) allowSite(depot *wire.Depot) {
	if depot.HasSite = true; depot.OfflinePercent == nil {
		for _, percent := range []int32{30 + w.random.Int32N(70), 100} {
			if depot.OfflinePercent = &percent; new(depot.Decode()).Validate() == nil {
				return
			}
		}
	}
}

func (w *world) toggleSite() {
	w.editTopology(func(edited *wiring) {
		if depot := drawOne(w.scheduler, edited.depots...); depot.HasSite {
			depot.HasSite = false
		} else {
			w.allowSite(depot)
		}
	})
}

// startSite starts the node whose certificate has the initial id of a physical site.
func (w *world) startSite(siteIndex int) {
	identity := &wire.Site{DepotId: depotIDs[siteIndex], LockId: fmt.Appendf(nil, "machine-%d", w.machineNumbers[siteIndex])}
	c := &controller{
		world: w, index: controllerCount + siteIndex, node: firstSiteNode + siteIndex, name: "site-" + identity.DepotId,
		incarnation: w.random.Uint64(), clock: w.newClock(), siteProcess: siteProcess{siteIdentity: identity, closure: reconciler.SiteClosure{LockID: identity.LockId}},
	}
	g := &gateway{world: w, index: gatewayCount + siteIndex, node: c.node, startedAt: w.now, router: routing.New()}
	g.router.SetSite()
	g.router.SetDirectory(&wire.Directory{})
	w.controllers[c.index], w.gateways[g.index] = c, g
	w.logf(c, "starts on %s with drift %d ppm", identity.LockId, c.clock.driftPPM)
	w.schedulePeriodic(min(w.tickPeriod, siteTickPeriod), &c.process, c.stepSite)
	w.schedulePeriodic(w.tickPeriod, &c.process, c.handleTick)
	w.schedulePeriodic(routing.SweepInterval, &g.process, g.handleTick)
}

// siteTickPeriod is the resolution of a site's timers. Without confirmations, nothing else steps it.
const siteTickPeriod = 300 * time.Millisecond

func (c *controller) stepSite() {
	for _, depot := range c.owned {
		depot.needsStep = depot.needsStep || depot.reconciler.GetDeadline() <= c.readClock()
	}
	c.stepDepots()
}

// isSite accepts nil.
func (c *controller) isSite() bool {
	return c != nil && c.siteIdentity != nil
}

func (c *controller) observeDelegation(update *wire.DepotUpdate) {
	if c.closure.HandleUpdate(update); !c.closure.IsPending() {
		c.awaitedEpoch = update.OpenDelegation.GetEpoch()
	}
	if c.options.HasSites && update.Assignment.GetAreSumCeilingsOutdated() { // A closure leaves only the ceilings of each charger (D8).
		for depotIndex := range c.site.depots {
			// The id of a renamed depot may be that of any physical site.
			if id := c.site.ids[depotIndex].depot; id == update.DepotId || id != depotIDs[depotIndex] || !slices.Contains(depotIDs[:], update.DepotId) {
				c.oracle.markSitePending(depotIndex)
			}
		}
	}
}

func (s *store) findDelegationEpoch(depotID string) uint64 {
	depots := s.takeSnapshot().Depots
	return depots[slices.IndexFunc(depots, func(depot *wire.StoredDepot) bool { return depot.Id == depotID })].Delegation.GetEpoch()
}

func (c *controller) sendClosure() {
	if write := c.closure.TakeWrite(c.readClock()); write != nil {
		c.logf(c, "closes the delegation of epoch %d", write.Epoch)
		c.sendRequest(&wire.SessionRequest{Writes: []*wire.DepotWrite{write}})
	}
}

func (g *gateway) isOfSite() bool {
	return g.index >= gatewayCount
}

// mayRelayTo is false between a site and any other node (D1).
func (g *gateway) mayRelayTo(c *controller) bool {
	return g.node == c.node || !g.isOfSite() && !c.isSite()
}

func (w *world) getSite(siteIndex int) (*controller, *gateway) {
	return w.controllers[controllerCount+siteIndex], w.gateways[gatewayCount+siteIndex]
}

// drawGateway returns the next one that the device tries. That is mostly the right side, and it may be any site.
func (d *device) drawGateway() *gateway {
	if !d.options.HasSites {
		return drawOne(d.scheduler, d.gateways...)
	}
	switch siteIndex := slices.Index(depotIDs[:], d.slot.depotID); {
	case d.drawBool(0.2) && !d.isHealed && d.slot.boundKey != "":
		return drawOne(d.scheduler, d.gateways...)
	case siteIndex >= 0 && (d.slot.owner.isSite() || d.slot.owner == nil && d.drawBool(0.5)):
		return d.gateways[gatewayCount+siteIndex]
	}
	return drawOne(d.scheduler, d.gateways[:gatewayCount]...)
}

func (d *device) canReach(g *gateway) bool {
	return g.isRunning(d.now) && (g.isOfSite() || d.centralBlockedUntil[d.slot.placement.depotIndex] <= d.now)
}

func (w *world) drawSiteIndex() int {
	return w.random.IntN(len(w.site.depots))
}

// cutUplink mostly takes the central gateways from the site's chargers too.
func (w *world) cutUplink(until time.Duration) {
	siteIndex := w.drawSiteIndex()
	w.blockUplink(siteIndex, until)
	if !w.drawBool(0.6) {
		return
	}
	w.centralBlockedUntil[siteIndex] = max(w.centralBlockedUntil[siteIndex], until)
	for _, d := range w.devices {
		if d.slot.placement.depotIndex == siteIndex && (d.connection == nil || !d.connection.gateway.isOfSite()) {
			d.goOffline(0)
		}
	}
}

func (w *world) blockUplink(siteIndex int, until time.Duration) {
	w.blockSide(1<<(firstSiteNode+siteIndex), until, true)
}

func (w *world) flapUplink(until time.Duration) {
	w.flapUplinkOf(w.drawSiteIndex(), until)
}

// flapUplinkOf often brings the link back for less than the round trips that a new stream needs.
func (w *world) flapUplinkOf(siteIndex int, until time.Duration) {
	for start := w.now; start < until; {
		end := min(start+drawOne(w.scheduler, w.drawLogDuration(100*time.Millisecond, 9*time.Second), w.drawDuration(9*time.Second, 20*time.Second)), until)
		w.schedule(start, nil, func() { w.blockUplink(siteIndex, end) })
		start = end + w.drawLogDuration(10*time.Millisecond, 5*time.Second)
	}
}

func (w *world) stallUplink(until time.Duration) {
	sender, receiver := firstSiteNode+w.drawSiteIndex(), storeNode
	if w.drawBool(0.5) {
		sender, receiver = receiver, sender
	}
	w.logf(label("network"), "blocks the path from node %d to node %d", sender, receiver)
	w.blockPath(sender, receiver, until)
}

// pauseSite leaves the clock running, since a site's must count through a suspend (D10).
func (w *world) pauseSite(until time.Duration) {
	c, g := w.getSite(w.drawSiteIndex())
	w.logf(c, "pauses")
	c.pause(until)
	g.pause(until)
}

func (w *world) stopSite(siteIndex int) {
	c, g := w.getSite(siteIndex)
	w.logf(c, "stops")
	c.isStopping = true
	c.stop()
	g.stop()
}

func (w *world) restartSite(until time.Duration) {
	w.restartSiteOf(w.drawSiteIndex(), drawOne(w.scheduler, w.now, w.drawDuration(w.now, until)), until)
}

// restartSiteOf lets the site drain until stopAt.
func (w *world) restartSiteOf(siteIndex int, stopAt, until time.Duration) {
	c, _ := w.getSite(siteIndex)
	if c.isStopping {
		return
	}
	c.isStopping = true
	w.schedule(stopAt, nil, func() {
		w.stopSite(siteIndex)
		w.schedule(drawOne(w.scheduler, w.now, until), nil, func() { w.startSite(siteIndex) })
	})
}

func (w *world) replaceSite(until time.Duration) {
	w.replaceSiteOf(w.drawSiteIndex(), drawOne(w.scheduler, w.now, w.drawDuration(w.now, until)))
}

// replaceSiteOf starts another machine. The old one goes on running without its uplink until an admin switches it off at stopAt, and attests that.
func (w *world) replaceSiteOf(siteIndex int, stopAt time.Duration) {
	old, oldGateway := w.getSite(siteIndex)
	if old.isStopping {
		return
	}
	w.machineNumbers[siteIndex]++
	old.isStopping, old.isReplaced, old.session = true, true, nil
	w.replacedSites = append(w.replacedSites, old)
	w.startSite(siteIndex)
	w.schedule(stopAt, nil, func() {
		w.logf(old, "is switched off")
		old.stop()
		oldGateway.stop()
		w.closeAbandonedSites()
	})
}

// closeAbandonedSites attests each delegation that no running process could close. An admin repeats that while the store is down.
func (w *world) closeAbandonedSites() {
	if !w.store.isAvailable() {
		return
	}
	for _, entry := range w.store.directory.Depots {
		isRunning := func(old *controller) bool { return old.siteIdentity.DepotId == entry.Id && !old.isStopped }
		if !entry.IsDelegated || slices.ContainsFunc(w.replacedSites, isRunning) {
			continue
		}
		if siteIndex := slices.Index(depotIDs[:], entry.Id); siteIndex >= 0 {
			if c, _ := w.getSite(siteIndex); c.isStopped || c.awaitedEpoch == 0 || c.awaitedEpoch != w.store.findDelegationEpoch(entry.Id) {
				continue
			}
		}
		w.logf(label("admin"), "attests that the site of %s is off", entry.Id)
		w.store.commitWrite(&wire.Write{Change: &wire.Write_CloseSiteDepotId{CloseSiteDepotId: entry.Id}})
	}
}

// injectSiteFault changes the load and the rules during one outage that outlasts all leases, and may then end the site's process.
func (w *world) injectSiteFault() {
	w.plugAllVehicles()
	for range w.random.IntN(3) {
		w.saveRule(w.drawScheduledCap(w.drawDuration(5*time.Second, 90*time.Second)))
	}
	w.runUntil(w.now + w.drawDuration(0, 10*time.Second))
	until := w.now + w.drawDuration(35*time.Second, 150*time.Second)
	w.performAction(drawOne(w.scheduler, siteActions[:2]...), until)
	if w.drawBool(0.5) {
		w.schedule(w.drawDuration(w.now, until), nil, func() { w.restartSite(until) })
	}
	w.injectFaults(until + w.drawDuration(0, 20*time.Second))
}

// deposeOwner restarts a site, since no silence ends its epoch (D1).
func (w *world) deposeOwner(c *controller) {
	if c.isSite() {
		w.restartSiteOf(c.index-controllerCount, w.now, w.now+w.drawLogDuration(time.Millisecond, 3*time.Second))
	} else {
		w.store.commitCommand(wire.ControllerCommand_ACTION_EXPIRE, c.getID())
	}
}
