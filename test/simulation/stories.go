package simulation

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// story starts from a steady state on a healthy network. Only there can the oracle tell
// that a stop was needless or a release late; amid random faults either may have a reason.
type story struct {
	name string
	run  func(w *world)
}

var stories = []story{
	{"outage across a scheduled start", (*world).runOutageAcrossStart},
	{"lower cap ahead of a secured one", (*world).runLowerCapAheadOfSecuredOne},
	{"takeover with silent chargers", (*world).runTakeoverWithSilentChargers},
	{"restart of servers", (*world).runRestartOfServers},
	{"change beside lagging chargers", (*world).runChangeBesideLaggingChargers},
	{"repeated edits or takeovers", (*world).runRepeatedEditsOrTakeovers},
	{"cut amid edits", (*world).runCutAmidEdits},
	{"late Status", (*world).runLateStatus},
	{"clock jump past a start", (*world).runClockJumpPastStart},
}

const (
	// storedStateDelay is the time within which an owner has stored its ceilings and enforced revision.
	storedStateDelay = 5 * time.Second
	// maxRestartDuration is the longest restart that may stop no vehicle.
	maxRestartDuration = 10 * time.Second
	// maxTakeoverAnswerTime fits into a lease twice, after the age of its anchor: a successor
	// waits for the grant that is being applied (S11), and its own then takes as long.
	maxTakeoverAnswerTime = 11 * time.Second
)

func (w *world) runStory() {
	w.endFaults()
	for range w.random.IntN(3) {
		w.changeRule()
	}
	if w.drawBool(0.3) {
		rule := w.drawScheduledCap(w.drawDuration(0, 3*time.Second))
		if rule.Daily == nil && rule.EndUnixMicros == nil {
			w.saveRule(rule)
		}
	}
	w.checkConvergence(w.getConvergenceTimeout(), storedStateDelay)
	w.runUntil(w.now + w.drawDuration(0, 10*time.Second))
	if w.oracle.violation != nil {
		return
	}
	next := drawOne(w.scheduler, stories...)
	w.logf(label("schedule"), "%s", next.name)
	w.statistics.ActionCounts[next.name]++
	next.run(w)
	w.oracle.keepsEnforcement = false
	w.endProtection()
}

// protectVehicles requires that all charging vehicles go on charging.
func (w *world) protectVehicles() {
	for _, d := range w.devices {
		d.observation.mustKeepCharging = d.demand.MaxAmps > 0 && d.commandAmps > 0
	}
}

// protectVehiclesUntilRelease is protectVehicles for a story in which chargers go silent now. The
// current that one gives up may admit a paused vehicle, which may then displace a running one.
func (w *world) protectVehiclesUntilRelease() {
	const shortestRemainingLease = 10 * time.Second
	w.protectVehicles()
	w.exemptSlowerThan(maxTakeoverAnswerTime)
	if slices.ContainsFunc(w.devices, func(d *device) bool { return d.demand.MaxAmps > 0 && d.commandAmps == 0 }) {
		w.schedule(w.now+shortestRemainingLease, nil, w.endProtection)
	}
}

func (w *world) exemptSlowerThan(answerTime time.Duration) {
	for _, d := range w.devices {
		d.observation.mustKeepCharging = d.observation.mustKeepCharging && d.getAnswerTime() <= answerTime
	}
}

func (w *world) endProtection() {
	for _, d := range w.devices {
		d.observation.mustKeepCharging = false
	}
}

// cutOff disconnects a device, or loses its messages in one direction or in both.
func (d *device) cutOff(until time.Duration) {
	d.observation.mustKeepCharging = false
	directions := d.random.IntN(4)
	d.logf(d, "is cut off, directions %02b", directions)
	if directions == 0 {
		d.disconnect(until - d.now)
	}
	if directions&1 != 0 {
		d.uplink = impairment{until: until, lossProbability: 1}
	}
	if directions&2 != 0 {
		d.downlink = impairment{until: until, lossProbability: 1}
	}
}

// forceTakeover ends the epochs of one depot's owner.
func (w *world) forceTakeover() {
	for _, c := range w.controllers {
		if len(c.owned) > 0 {
			w.store.commitCommand(wire.ControllerCommand_ACTION_EXPIRE, c.getID())
			return
		}
	}
}

// runOutageAcrossStart saves a cap up to a day ahead, and stops everything once it is secured.
// Servers and chargers reboot meanwhile, and return shortly before or after the start.
func (w *world) runOutageAcrossStart() {
	w.saveRule(w.drawScheduledCap(w.drawLogDuration(time.Minute, maxNotice)))
	w.isSteady = true
	w.checkConvergence(w.getConvergenceTimeout(), 0)
	w.isSteady = false
	// No later change of the load may take the cap's current away again.
	for range w.random.IntN(4) {
		drawOne(w.scheduler, w.changeRule, func() { w.changeDemand(0) })()
		w.runUntil(w.now + w.drawDuration(0, 2*time.Second))
	}
	startsAt := max(w.boundaryAt, w.now)
	if startsAt-w.now > maxNotice {
		return
	}
	drawReturn := func() time.Duration { return max(startsAt+w.drawDuration(-time.Minute, 10*time.Second), w.now) }
	serversReturnAt, end := drawReturn(), startsAt+10*time.Second
	for _, d := range w.devices {
		returnAt := drawOne(w.scheduler, max(drawReturn(), serversReturnAt), end)
		d.disconnect(returnAt - w.now)
		if w.drawBool(0.3) {
			w.schedule(w.drawDuration(w.now, returnAt), nil, func() { d.boot(returnAt - w.now) })
		}
	}
	w.loseStoreMajority(serversReturnAt)
	for _, g := range w.gateways {
		g.pause(serversReturnAt)
	}
	for index, c := range w.controllers {
		if c.pause(serversReturnAt); w.drawBool(0.5) {
			c.stop()
			w.schedule(serversReturnAt, nil, func() { w.startController(index) })
		}
	}
	w.runUntil(drawReturn())
	w.changeDemand(0)
	w.runUntil(end)
}

// runLowerCapAheadOfSecuredOne schedules a cap that comes too late for the chargers that are cut off.
func (w *world) runLowerCapAheadOfSecuredOne() {
	scheduleCap := func(id string, amps int32, delay time.Duration) {
		w.saveRule(&wire.Rule{
			Id: id, Tier: "utility", Scope: &wire.Scope{Fleet: true}, MaxAmps: &amps, StartUnixMicros: new(w.store.readWallClock() + delay.Microseconds()),
		})
	}
	amps, delay := 6+w.random.Int32N(12), w.drawDuration(10*time.Second, 25*time.Second)
	end := w.now + delay + time.Second
	scheduleCap("later", amps, delay)
	w.runUntil(w.now + 3*time.Second)
	for _, d := range w.devices {
		if w.drawBool(0.7) {
			d.cutOff(end)
		}
	}
	w.runUntil(w.now + w.drawDuration(0, 3*time.Second))
	scheduleCap("earlier", w.random.Int32N(amps+1), w.drawDuration(time.Second, 3*time.Second))
	w.runUntil(end)
}

func (w *world) runTakeoverWithSilentChargers() {
	w.protectVehiclesUntilRelease()
	w.oracle.keepsEnforcement = true
	until := w.now + w.drawDuration(5*time.Second, 45*time.Second)
	for range 1 + w.random.IntN(2) {
		w.drawDevice().cutOff(until)
	}
	for range 1 + w.random.IntN(2) {
		w.runUntil(min(w.now+w.drawLogDuration(time.Millisecond, 15*time.Second), until))
		if w.drawBool(0.2) {
			// Until its owner has stored that, nobody knows that an edit left the caps enforced.
			w.runUntil(w.now + storedStateDelay)
			w.changeLabel()
			w.runUntil(w.now + storedStateDelay)
		}
		w.forceTakeover()
	}
	w.runUntil(until)
}

func (w *world) runRestartOfServers() {
	w.protectVehicles()
	w.oracle.keepsEnforcement = true
	// A lease has no room for both the restart and an answer that takes seconds.
	w.exemptSlowerThan(time.Second)
	drawEnd := func() time.Duration {
		return w.now + drawOne(w.scheduler, maxRestartDuration, w.drawDuration(0, maxRestartDuration))
	}
	probability := drawOne(w.scheduler, 0.5, 1)
	if w.drawBool(probability) {
		w.loseStoreMajority(drawEnd())
	}
	for index, c := range w.controllers {
		if w.drawBool(probability) {
			c.stop()
			w.schedule(drawEnd(), nil, func() { w.startController(index) })
		}
	}
	for index, g := range w.gateways {
		if w.drawBool(probability) {
			g.stop()
			w.schedule(drawEnd(), nil, func() { w.startGateway(index) })
		}
	}
	w.runUntil(w.now + charger.LeaseDuration)
}

// runChangeBesideLaggingChargers makes one change that is no safety cap. A vehicle that has
// a share before and after it must not stop, however long the others take.
func (w *world) runChangeBesideLaggingChargers() {
	w.protectVehicles()
	if rule := w.drawRule(); rule.Tier != "safety" && w.drawBool(0.6) {
		w.saveRule(rule)
	} else {
		changed := w.drawDevice()
		changed.observation.mustKeepCharging, changed.demand = false, w.drawDemand()
		w.logf(changed, "demands %+v", changed.demand)
		changed.performActions(changed.logic.HandleDemand(changed.readClock(), changed.demand))
	}
	targets, _ := w.computeReference(nil)
	for _, d := range w.devices {
		d.observation.mustKeepCharging = d.observation.mustKeepCharging && targets[d] > 0
	}
	w.checkConvergence(w.getConvergenceTimeout(), 0)
}

// runRepeatedEditsOrTakeovers requires that a silent charger's current is released, and that the others keep their leases.
func (w *world) runRepeatedEditsOrTakeovers() {
	w.protectVehiclesUntilRelease()
	disturb, period := w.changeLabel, w.drawLogDuration(time.Second, 20*time.Second)
	// A charger whose downlink is dead gets one more renewal, up to 15 s later.
	releaseTime := charger.LeaseDuration + 20*time.Second
	if w.drawBool(0.5) {
		disturb, period = w.forceTakeover, w.drawDuration(8*time.Second, 20*time.Second)+2*w.getSlowestResponse()
		// Each successor counts a stored hold from its own start, and needs seconds to store it again.
		releaseTime += charger.LeaseDuration
	}
	silent, end := w.drawDevice(), w.now+releaseTime+slowAnswerCount*w.getSlowestResponse()
	silent.cutOff(end)
	for w.now < end && w.oracle.violation == nil {
		disturb()
		w.runUntil(min(w.now+period, end-time.Millisecond))
		if w.now == end-time.Millisecond {
			break
		}
	}
	// A successor knows only the stored ceiling of the fallback.
	mismatch := w.findDeviceMismatch(map[*device]int32{silent: silent.getFallbackAmps()})
	if mismatch != "" && w.findDeviceMismatch(map[*device]int32{silent: silent.slot.record.GetFallbackCeilingAmps()}) != "" {
		w.oracle.reportViolation(PropertyConvergence, "%v after %v went silent, %s", releaseTime, silent, mismatch)
	}
	w.runUntil(end)
}

// runCutAmidEdits requires that 40 edits a second do not delay a safety cut. Its second starts
// late only for a charger that is still applying a predecessor's grant, and so cannot answer the fence (S11).
func (w *world) runCutAmidEdits() {
	const editPeriod = 25 * time.Millisecond
	d := w.drawDevice()
	w.changeLabel()
	w.saveRule(&wire.Rule{Id: "stop", Tier: "safety", Scope: &wire.Scope{Charger: d.slot.id}, MaxAmps: new(int32(0))})
	fenceDeadline := w.now + d.applyDelay
	for deadline := w.now + time.Second + d.linkDelay; d.commandAmps > 0 && w.oracle.violation == nil; {
		if w.now < fenceDeadline && !w.isFenced(d) {
			deadline = w.now + time.Second + 2*d.linkDelay // The answer travels too.
		}
		if w.now > deadline {
			w.oracle.reportViolation(PropertyConvergence, "%v still has %d A, 1 s after a safety cap of 0 A", d, d.commandAmps)
		}
		w.changeLabel()
		w.runUntil(w.now + editPeriod)
	}
}

// isFenced reports whether no owner of the device's depot has a higher epoch than the device has in force.
func (w *world) isFenced(d *device) bool {
	return !slices.ContainsFunc(w.controllers[:], func(c *controller) bool {
		depot := c.findDepot(d.slot.depotID)
		return depot != nil && uint64(depot.reconciler.GetEpoch()) > d.logic.GetLimit().Epoch
	})
}

// runLateStatus delivers one Status when a lease from it has nearly ended. Soon after the
// next Status, the charger must have a lease without a gap.
func (w *world) runLateStatus() {
	d := w.drawDevice()
	until := w.now + w.drawDuration(24*time.Second, 36*time.Second)
	d.uplink = impairment{until: until, delayProbability: 1}
	w.runUntil(w.now + charger.StatusPeriod)
	d.uplink.lossProbability = 1
	w.runUntil(until)
	w.checkConvergence(charger.StatusPeriod+4*time.Second+3*w.getSlowestResponse(), 2*charger.StatusPeriod)
}
