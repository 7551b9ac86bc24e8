package simulation

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// action is a fault or a change of the load. until is when a fault ends.
type action struct {
	name string
	// weight is the relative frequency in a schedule that enables the action.
	weight  int
	perform func(w *world, until time.Duration)
}

var actions = []action{
	{"change demand", 6, (*world).changeDemand},
	{"change rule", 6, newAdminAction((*world).changeRule)},
	{"schedule rule", 4, newAdminAction((*world).scheduleRule)},
	{"change label", 2, newAdminAction((*world).changeLabel)},
	{"change rating", 2, newAdminAction((*world).changeRating)},
	{"take or restore backup", 3, newAdminAction((*world).takeOrRestoreBackup)},
	{"impair charger link", 5, (*world).impairLink},
	{"reboot charger", 2, (*world).rebootDevice},
	{"disconnect charger", 2, (*world).disconnectDevice},
	{"restart gateway", 1, (*world).restartGateway},
	{"pause gateway", 1, (*world).pauseGateway},
	{"restart controller", 2, (*world).restartController},
	{"drain controller", 1, (*world).drainController},
	{"pause controller", 2, (*world).pauseController},
	{"freeze controller clock", 1, (*world).freezeControllerClock},
	{"depose controller", 2, (*world).deposeController},
	{"take over with slow chargers", 1, (*world).takeOverWithSlowChargers},
	{"split chargers between owners", 1, (*world).splitChargersBetweenOwners},
	{"stall stream", 2, (*world).stallPath},
	{"partition nodes", 3, (*world).partitionNodes},
	{"change store leader", 2, (*world).changeStoreLeader},
	{"lose store majority", 1, (*world).loseStoreMajority},
	{"set store clock", 1, (*world).setStoreClock},
	{"lose or delay depot writes", 2, (*world).impairDepotWrites},
}

// nativeActions assume that every charger is native.
var nativeActions = []action{
	{"change charger", 2, newAdminAction((*world).changeCharger)},
	{"rename charger", 1, newAdminAction((*world).renameCharger)},
	{"replace device", 1, newAdminAction((*world).replaceDevice)},
	{"isolate charger", 1, newAdminAction((*world).isolateCharger)},
}

// circuitActions also assume that no meter reports under a circuit's id.
var circuitActions = []action{
	{"change circuit", 1, newAdminAction((*world).changeCircuit)},
	{"change ids", 3, newAdminAction((*world).changeIDs)},
}

// listActions returns the actions that the schedule's features allow.
func (w *world) listActions() []action {
	available := slices.Clone(actions)
	addIf := func(condition bool, added []action) {
		if condition {
			available = append(available, added...)
		}
	}
	addIf(!w.HasOCPP, nativeActions)
	addIf(!w.HasOCPP && !w.HasMeters, circuitActions)
	addIf(w.HasOCPP, ocppActions)
	addIf(w.HasMeters, meterActions)
	addIf(w.HasTotals, totalActions)
	addIf(w.options.HasChangingTotals, changingTotalActions)
	addIf(w.HasOverdraw, overdrawActions)
	addIf(w.options.HasOfflineLimits, offlineActions)
	addIf(w.options.HasSites, siteActions)
	addIf(w.options.HasDepartures, planActions)
	if w.HasQuirks {
		available = removeNonQuirkActions(available)
	}
	if w.HasMeters {
		// A reading ends by the store's clock or by the owner's, so one of them must run.
		excluded := drawOne(w.scheduler, []string{"set store clock"}, []string{"pause controller", "freeze controller clock"})
		available = slices.DeleteFunc(available, func(a action) bool { return slices.Contains(excluded, a.name) })
	}
	return available
}

// newAdminAction returns an action that needs the store.
func newAdminAction(perform func(*world)) func(*world, time.Duration) {
	return func(w *world, _ time.Duration) {
		if w.store.isAvailable() {
			perform(w)
		}
	}
}

// injectFaults runs the schedule up to end, by which all faults have ended. Each
// schedule enables only some actions, so that rare combinations of them are not
// masked by the others. Actions come in bursts, to hit the windows of races.
func (w *world) injectFaults(end time.Duration) {
	actions := w.listActions()
	var enabled []*action
	enableProbability := drawOne(w.scheduler, 0.25, 0.5, 0.9)
	for index := range actions {
		if isLoad := index < 2 || slices.ContainsFunc(totalActions, func(a action) bool { return a.name == actions[index].name }); isLoad || w.drawBool(enableProbability) {
			for range actions[index].weight * drawOne(w.scheduler, 1, 1, 1, 5) {
				enabled = append(enabled, &actions[index])
			}
		}
	}
	maxGap := drawOne(w.scheduler, 4*time.Second, 10*time.Second, 30*time.Second)
	for w.oracle.violation == nil {
		w.runUntil(min(w.now+w.drawLogDuration(w.maxNodeLatency, maxGap), end))
		if w.now == end {
			return
		}
		next := drawOne(w.scheduler, enabled...)
		w.performAction(*next, min(w.now+w.drawFaultDuration(), end))
	}
}

func (w *world) performAction(next action, until time.Duration) {
	w.logf(label("schedule"), "%s (until %.6f)", next.name, until.Seconds())
	w.statistics.ActionCounts[next.name]++
	next.perform(w, until)
}

// injectLongFault runs one fault undisturbed until all leases from before it have
// ended. Among other faults, the last seconds of those leases are rarely reached.
func (w *world) injectLongFault() {
	w.runUntil(w.now + w.drawDuration(2*time.Second, 15*time.Second))
	until := w.now + w.drawDuration(32*time.Second, 40*time.Second)
	w.logf(label("schedule"), "one long fault (until %.6f)", until.Seconds())
	drawOne(w.scheduler, w.splitChargersBetweenOwners, w.takeOverWithSlowChargers, w.deposeController)(until)
	w.runUntil(until)
}

// drawFaultDuration often exceeds a lease, and often ends near the end of one.
func (w *world) drawFaultDuration() time.Duration {
	return drawOne(w.scheduler,
		w.drawLogDuration(time.Millisecond, 3*time.Second),
		w.drawLogDuration(100*time.Millisecond, 15*time.Second),
		w.drawDuration(15*time.Second, 70*time.Second))
}

func (w *world) drawDevice() *device {
	return drawOne(w.scheduler, w.devices...)
}

func (w *world) drawController() *controller {
	return drawOne(w.scheduler, w.controllers[:controllerCount]...)
}

func (w *world) changeDemand(time.Duration) {
	w.drawDevice().setDemand(w.drawDemand())
}

func (w *world) drawImpairment(until time.Duration) impairment {
	return impairment{
		until:                until,
		lossProbability:      drawOne(w.scheduler, 0, 0, 0.3, 1),
		duplicateProbability: drawOne(w.scheduler, 0, 0.3),
		delayProbability:     drawOne(w.scheduler, 0, 0.3, 1),
	}
}

func (w *world) impairLink(until time.Duration) {
	d := w.drawDevice()
	directions := 1 + w.random.IntN(3)
	if directions&1 != 0 {
		d.uplink = w.drawImpairment(until)
	}
	if directions&2 != 0 {
		d.downlink = w.drawImpairment(until)
	}
	w.logf(d, "has uplink %+v, downlink %+v", d.uplink, d.downlink)
}

func (w *world) rebootDevice(until time.Duration) {
	w.drawDevice().boot(drawOne(w.scheduler, 0, until-w.now))
}

func (w *world) disconnectDevice(until time.Duration) {
	w.drawDevice().goOffline(drawOne(w.scheduler, 0, until-w.now))
}

func (w *world) restartGateway(until time.Duration) {
	if index := w.random.IntN(gatewayCount); !w.gateways[index].isStopped {
		w.logf(w.gateways[index], "stops")
		w.gateways[index].stop()
		w.schedule(until, nil, func() { w.startGateway(index) })
	}
}

func (w *world) pauseGateway(until time.Duration) {
	g := drawOne(w.scheduler, w.gateways[:gatewayCount]...)
	w.logf(g, "pauses")
	g.pause(until)
}

// restartController kills a controller at once, or after it has begun to drain.
func (w *world) restartController(until time.Duration) {
	c := w.drawController()
	if c.isStopping {
		return
	}
	c.isStopping = true
	w.schedule(drawOne(w.scheduler, w.now, w.drawDuration(w.now, until)), nil, func() {
		w.logf(c, "stops")
		c.stop()
		w.schedule(drawOne(w.scheduler, w.now, until), nil, func() { w.startController(c.getIndex()) })
	})
}

// drainController makes a controller hand over its depots, and take a share again.
func (w *world) drainController(until time.Duration) {
	c := w.drawController()
	c.isDraining = true
	w.schedule(until, nil, func() { c.isDraining = false })
}

// pauseController is a SIGSTOP, or a suspended machine whose clock stops too.
func (w *world) pauseController(until time.Duration) {
	c, freezesClock := w.drawController(), w.drawBool(0.5)
	w.logf(c, "pauses, clock frozen: %t", freezesClock)
	c.pause(until)
	if freezesClock {
		c.freezeClock(until)
	}
}

func (w *world) freezeControllerClock(until time.Duration) {
	c := w.drawController()
	w.logf(c, "runs with a frozen clock")
	c.freezeClock(until)
}

func (c *controller) freezeClock(until time.Duration) {
	if c.clock.startAt <= c.now {
		c.frozenAt = c.now
	}
	c.clock.freeze(c.now, until)
	c.hasClockStalled = true
}

// deposeController expires a running controller. It may be cut off from the store
// together with a gateway, so that it keeps its chargers and never learns of it.
func (w *world) deposeController(until time.Duration) {
	c := w.drawController()
	if w.drawBool(0.7) {
		w.blockSide(1<<c.node|1<<(firstGatewayNode+w.random.IntN(gatewayCount)), until, true)
	}
	if w.store.isAvailable() {
		w.store.commitCommand(wire.ControllerCommand_ACTION_EXPIRE, c.getID())
	}
}

// splitChargersBetweenOwners leaves one gateway's chargers with a deposed owner.
// The others reach the successor briefly, so that it can renew but not cut them.
func (w *world) splitChargersBetweenOwners(until time.Duration) {
	c, g := w.drawController(), drawOne(w.scheduler, w.gateways[:gatewayCount]...)
	w.blockSide(1<<c.node|1<<g.node, until, true)
	if w.store.isAvailable() {
		w.store.commitCommand(wire.ControllerCommand_ACTION_EXPIRE, c.getID())
	}
	w.schedule(w.now+w.drawDuration(500*time.Millisecond, 1100*time.Millisecond), nil, func() {
		for _, d := range w.devices {
			if d.connection != nil && d.connection.gateway != g {
				w.logf(d, "loses its downlink")
				d.downlink = impairment{until: until, lossProbability: 1}
			}
		}
	})
}

// takeOverWithSlowChargers holds the answers to the next owner's fences in one
// gateway's streams, while that owner serves the other gateway's chargers.
func (w *world) takeOverWithSlowChargers(until time.Duration) {
	c, g := w.drawController(), drawOne(w.scheduler, w.gateways[:gatewayCount]...)
	if !w.store.isAvailable() {
		return
	}
	w.store.commitCommand(wire.ControllerCommand_ACTION_EXPIRE, c.getID())
	w.schedule(w.now+w.drawDuration(0, 4*w.maxNodeLatency+w.maxChargerLatency), nil, func() {
		w.logf(label("network"), "blocks the paths from %v to the controllers", g)
		for _, receiver := range w.controllers {
			w.blockPath(g.node, receiver.node, until)
		}
	})
}

func (w *world) stallPath(until time.Duration) {
	sender, receiver := w.drawController().node, drawOne(w.scheduler, storeNode, firstGatewayNode+w.random.IntN(gatewayCount))
	if w.drawBool(0.5) {
		sender, receiver = receiver, sender
	}
	w.logf(label("network"), "blocks the path from node %d to node %d", sender, receiver)
	w.blockPath(sender, receiver, until)
}

func (w *world) partitionNodes(until time.Duration) {
	w.blockSide(w.random.IntN(1<<(firstSiteNode+w.getSiteCount())), until, w.drawBool(0.7))
}

// blockSide blocks the paths from the nodes in the bit set side to the others.
func (w *world) blockSide(side int, until time.Duration, isTwoWay bool) {
	w.logf(label("network"), "blocks nodes %05b (the store is the last bit), both ways: %t", side, isTwoWay)
	for inside := range maxNodeCount {
		for outside := range maxNodeCount {
			if side&(1<<inside) == 0 || side&(1<<outside) != 0 {
				continue
			}
			w.blockPath(inside, outside, until)
			if isTwoWay {
				w.blockPath(outside, inside, until)
			}
		}
	}
}

// changeStoreLeader elects a node that has loaded its state from a snapshot.
func (w *world) changeStoreLeader(time.Duration) {
	w.store.loadSnapshot(w.store.takeSnapshot())
}

func (w *world) loseStoreMajority(until time.Duration) {
	w.store.pause(until)
	w.store.changeLeader()
}

func (w *world) impairDepotWrites(until time.Duration) {
	w.store.writeFault = w.drawImpairment(until)
	w.logf(w.store, "treats depot writes with %+v", w.store.writeFault)
}
