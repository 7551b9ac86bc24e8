package simulation

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// story starts from a steady state on a healthy network. It knows its faults in advance,
// so it can demand more than the checks that run amid random ones.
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
	{"rating lowered to a secured cap", (*world).runRatingLoweredToSecuredCap},
	{"restore", (*world).runRestore},
	{"start of a cap", (*world).runStartOfCap},
	{"overdraw", (*world).runOverdraw},
	{"cut behind a frozen gateway", (*world).runCutBehindFrozenGateway},
}

const (
	// storedStateDelay is the time within which an owner has stored its ceilings and enforced revision.
	storedStateDelay = 5 * time.Second
	// shortestRemainingLease is the least time from the start of an outage until a lease ends.
	shortestRemainingLease = 10 * time.Second
	// maxRestartDuration is the longest restart that may stop no vehicle.
	maxRestartDuration = 10 * time.Second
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
	for _, d := range w.devices {
		d.endProtection()
	}
}

// protectVehicles requires that the charging vehicles go on charging, unless they depend on a reading or
// answer later than maxAnswerTime, and that the same chargers keep their leases.
func (w *world) protectVehicles(maxAnswerTime time.Duration) {
	for _, d := range w.devices {
		d.observation.mustKeepLease = d.getAnswerTime() <= maxAnswerTime
		// Firmware without steps drops to its fallback when a reading ends.
		d.observation.mustKeepCharging = d.observation.mustKeepLease && d.demand.MaxAmps > 0 && d.commandAmps > 0 && (!d.lacksSteps || !w.HasMeters)
	}
	if w.exemptVehiclesWithoutShare(); w.boundaryAt != 0 {
		w.schedule(w.boundaryAt-w.getStepLead(), nil, w.allowStops)
	}
}

// exemptVehiclesWithoutShare follows a change of the rules or the demands.
func (w *world) exemptVehiclesWithoutShare() {
	// Readings end one after another, and a vehicle that fits with all of them and with none may not fit in between.
	for baseLoad := range w.listBaseLoadChoices(w.now, true) {
		for d, amps := range w.computeReference(baseLoad, nil) {
			d.observation.mustKeepCharging = d.observation.mustKeepCharging && amps > 0
		}
	}
	// A total without room for every vehicle moves current to the depot whose vehicle has the least energy.
	if w.HasTotals && w.hasPausedVehicle() {
		w.allowStops()
	}
	// The same holds once a vehicle that needs a reading has lost it.
	for d, amps := range w.computeReference(w.computeWorstCaseBaseLoad(), nil) {
		if w.HasTotals && d.demand.MaxAmps > 0 && amps == 0 {
			w.allowStopsAfterStaleReading()
			break
		}
	}
}

// allowStopsAfterStaleReading ends the protection if a valid reading turns stale before its meter saves another.
func (w *world) allowStopsAfterStaleReading() {
	for _, m := range w.meters {
		if run := m.getLatestRun(); run.getState(w.now).isValid {
			savedAt := run.lastSavedAt
			w.schedule(max(savedAt+minStaleAge, w.now), nil, func() {
				if m.getLatestRun().lastSavedAt == savedAt {
					w.allowStops()
				}
			})
		}
	}
}

// protectVehiclesUntilRelease is protectVehicles for a story in which chargers go silent now. The
// current that one gives up may admit a paused vehicle or fill a floor, which may then displace a running one.
func (w *world) protectVehiclesUntilRelease() {
	w.protectVehicles(maxTakeoverAnswerTime)
	if w.hasPausedVehicle() ||
		slices.ContainsFunc(w.site.rules, func(rule *wire.Rule) bool { return rule.FloorAmps != nil }) {
		w.schedule(w.now+shortestRemainingLease, nil, w.allowStops)
	}
}

func (w *world) hasPausedVehicle() bool {
	return slices.ContainsFunc(w.listAllDevices(), func(d *device) bool { return d.observation.getState().isPaused() })
}

func (w *world) allowStops() {
	for _, d := range w.devices {
		d.observation.mustKeepCharging = false
	}
}

func (d *device) endProtection() {
	d.observation.mustKeepCharging, d.observation.mustKeepLease = false, false
}

// cutOff disconnects a device, or loses its messages in one direction or in both.
func (d *device) cutOff(until time.Duration) {
	d.endProtection()
	directions := d.random.IntN(4)
	d.logf(d, "is cut off, directions %02b", directions)
	if directions == 0 {
		d.goOffline(until - d.now)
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
			w.deposeOwner(c)
			return
		}
	}
}

// runOutageAcrossStart saves a cap up to a day ahead, and stops everything once it is secured.
// Servers and chargers reboot meanwhile, and return shortly before or after the start.
func (w *world) runOutageAcrossStart() {
	if w.HasOCPP { // Its stations would try to connect all day.
		return
	}
	rule := w.drawScheduledCap(w.drawLogDuration(time.Minute, maxNotice))
	// A rule that replaces an active cap is secured at once by the ceilings from under that cap.
	w.isSteady = !w.isNearBoundary(pollPeriod) &&
		!slices.ContainsFunc(w.site.rules, func(old *wire.Rule) bool { return old.Id == rule.Id && isActiveAt(old, w.store.readWallClock()) })
	w.saveRule(rule)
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
		d.goOffline(returnAt - w.now)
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

func (w *world) scheduleFleetCap(id string, amps int32, delay time.Duration) {
	w.saveRule(&wire.Rule{
		Id: id, Tier: "utility", Scope: &wire.Scope{Fleet: true}, MaxAmps: &amps, StartUnixMicros: new(w.store.readWallClock() + delay.Microseconds()),
	})
}

// cutOffUnderSecuredCap returns a cap that most chargers cannot be told more about, and a time just after its start.
func (w *world) cutOffUnderSecuredCap() (amps int32, end time.Duration) {
	amps, delay := 6+w.random.Int32N(18)+w.drawBaseLoadAllowance(0, 0), w.drawDuration(10*time.Second, 25*time.Second)
	end = w.now + delay + time.Second
	w.scheduleFleetCap("later", amps, delay)
	w.runUntil(w.now + 3*time.Second)
	for _, d := range w.devices {
		if w.drawBool(0.7) {
			d.cutOff(end)
		}
	}
	w.runUntil(w.now + w.drawDuration(0, 3*time.Second))
	return amps, end
}

// runLowerCapAheadOfSecuredOne schedules a cap that comes too late for the chargers that are cut off.
func (w *world) runLowerCapAheadOfSecuredOne() {
	amps, end := w.cutOffUnderSecuredCap()
	w.scheduleFleetCap("earlier", w.random.Int32N(amps+1), w.drawDuration(time.Second, 3*time.Second))
	for index := range drawOne(w.scheduler, 0, 0, 6) { // A record has fewer steps than these caps have starts.
		w.scheduleFleetCap(fmt.Sprint("further-", index), amps+int32(12-3*index), w.drawLogDuration(time.Second, time.Hour))
		w.runUntil(min(w.now+w.drawLogDuration(time.Millisecond, time.Second), end))
	}
	w.runUntil(end)
}

// runRatingLoweredToSecuredCap makes a rating that is still pending seem to imply the cap.
func (w *world) runRatingLoweredToSecuredCap() {
	amps, end := w.cutOffUnderSecuredCap()
	w.editTopology(func(edited *wiring) { edited.depots[0].Circuits[0].RatingAmps = amps - w.random.Int32N(2) })
	w.runUntil(end)
}

// runRestore restores a backup that lacks nothing, which is no reason to stop a vehicle.
func (w *world) runRestore() {
	if w.getSlowestResponse() < time.Second && !w.HasOCPP { // Otherwise the ratings wait for a charger's answer.
		w.protectVehicles(maxRestartAnswerTime)
	}
	w.takeOrRestoreBackup()
	w.takeOrRestoreBackup()
	w.runUntil(w.now + w.drawDuration(time.Second, charger.LeaseDuration))
}

// runStartOfCap lets a cap start without any fault that could explain a stop.
func (w *world) runStartOfCap() {
	delay := w.drawDuration(time.Second, 20*time.Second)
	w.saveRule(w.drawScheduledCap(delay))
	w.runUntil(w.now + delay + maxStepLead)
}

func (w *world) runTakeoverWithSilentChargers() {
	w.protectVehiclesUntilRelease()
	w.oracle.keepsEnforcement = true
	until := w.now + w.drawDuration(5*time.Second, 45*time.Second)
	for range 1 + w.random.IntN(2) {
		silent := w.drawDevice()
		if silent.cutOff(until); w.drawBool(0.2) && silent.downlink.until == until {
			// This cap stays blocked, and the next one holds at once.
			w.saveRule(&wire.Rule{Id: "blocked", Tier: "operator", Scope: &wire.Scope{Charger: silent.slot.id}, MaxAmps: new(int32(0))})
			if w.saveCapsAgain(); w.hasPausedVehicle() {
				w.allowStops() // It may now be admitted ahead of one that charges.
			}
		}
	}
	for _, m := range w.meters {
		if m.stoppedUntil = drawOne(w.scheduler, m.stoppedUntil, math.MaxInt64); m.stoppedUntil > w.now && w.options.HasLeaseOverload {
			for _, d := range w.devices {
				// A silent charger then really holds what the reading had freed in that depot.
				d.observation.mustKeepCharging = d.observation.mustKeepCharging && d.slot.placement.depotIndex != m.depotIndex
			}
		}
	}
	for range 1 + w.random.IntN(2) {
		w.runUntil(min(w.now+w.drawLogDuration(time.Millisecond, 15*time.Second), until))
		if w.drawBool(0.2) {
			w.changeLabel()
		}
		w.forceTakeover()
	}
	w.runUntil(until)
}

// saveCapsAgain gives each unscheduled cap a new version with the same value.
func (w *world) saveCapsAgain() {
	for _, rule := range w.site.rules {
		if rule.MaxAmps != nil && !hasSchedule(rule) {
			w.saveRule(rule.CloneVT())
		}
	}
}

func (w *world) runRestartOfServers() {
	w.protectVehicles(maxRestartAnswerTime)
	w.oracle.keepsEnforcement = true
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
	if w.protectVehicles(charger.LeaseDuration); w.HasTotals { // The new budgets are the store's choice.
		w.allowStops()
	}
	if rule := w.drawRule(); rule.Tier != "safety" && w.drawBool(0.6) {
		w.saveRule(rule)
	} else {
		changed := w.drawDevice()
		changed.observation.mustKeepCharging = false
		changed.setDemand(w.drawDemand())
	}
	w.exemptVehiclesWithoutShare()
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
	if w.HasOCPP { // Its neighbour may have to wait for its min_increase_interval_seconds.
		releaseTime += 30 * time.Second
	}
	silent, end := w.drawDevice(), w.findTimeBetweenBoundaries(w.now+releaseTime+slowAnswerCount*w.getSlowestResponse())
	silent.cutOff(end)
	for w.now < end && w.oracle.violation == nil {
		disturb()
		w.runUntil(min(w.now+period, end-time.Millisecond))
		if w.now == end-time.Millisecond {
			break
		}
	}
	// A successor raises limits only beside the stored ceiling of the fallback, and lowers none that fit beside the true one.
	mismatch := w.findDeviceMismatch(map[*device]int32{silent: silent.getFallbackAmps()})
	for amps := silent.getFallbackAmps() + 1; mismatch != "" && amps <= silent.slot.record.GetFallbackCeilingAmps(); amps++ {
		mismatch = w.findDeviceMismatch(map[*device]int32{silent: amps})
	}
	if mismatch != "" {
		w.oracle.reportViolation(PropertyConvergence, "%v after %v went silent, %s", releaseTime, silent, mismatch)
	}
	w.runUntil(end)
}

// findTimeBetweenBoundaries returns earliest, unless a rule starts or ends so near it that limits
// may be changing. It then returns a time at which they have converged again.
func (w *world) findTimeBetweenBoundaries(earliest time.Duration) time.Duration {
	recoveryTime := w.getStepLead()
	if w.HasMinPause {
		recoveryTime += 2 * maxMinPause
	}
	for _, rule := range w.site.rules {
		next := findNextChange(rule, w.store.readWallClock()+(earliest-recoveryTime-w.now).Microseconds())
		if next != rules.Never && w.store.getTime(next)-earliest <= w.getStepLead() {
			return w.findTimeBetweenBoundaries(w.store.getTime(next) + w.getStepLead() + w.getConvergenceTimeout())
		}
	}
	return earliest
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
	return !slices.ContainsFunc(w.controllers, func(c *controller) bool {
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
	w.checkConvergence(charger.StatusPeriod+4*time.Second+3*w.getSlowestResponse()+w.getFeatureDelay(), 2*charger.StatusPeriod)
}
