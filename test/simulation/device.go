package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// maxTimerDelay stands in for charger.NoDeadline.
	maxTimerDelay     = time.Hour
	maxReconnectDelay = 500 * time.Millisecond
	refusedRetryDelay = 4 * time.Second
)

// device is a physical charger with its vehicle. Several may claim one id.
type device struct {
	gridSampling
	*world
	slot   *slot
	key    string
	stored charger.Persistent
	demand charger.Demand
	// omitsStepList is set for firmware that follows steps, and is from before Status.lists_steps.
	omitsStepList bool
	// lacksSteps is set for firmware from before S14, and linkDelay for a slow link, each way.
	lacksSteps    bool
	linkDelay     time.Duration
	isOverdrawing bool
	// fault is nil except in an edit schedule.
	fault *deviceFault

	logic      *charger.Charger
	clock      clock
	applyDelay time.Duration
	timerAt    time.Duration
	// The vehicle may follow the current command at once, and a superseded one
	// for one more apply delay and its settle time.
	commandAmps        int32
	supersededCommands []command

	connection       *connection // nil while disconnected
	reconnectAt      time.Duration
	uplink, downlink impairment
	// paths is nil for firmware without a second path.
	paths                   *charger.Paths
	standby, standbyRequest *connection

	observation observation
}

type command struct {
	amps  int32
	until time.Duration
}

// connection is a charger's connection to, or its standby session with, one gateway process.
type connection struct {
	device      *device
	gateway     *gateway
	id          routing.ConnectionID
	path        charger.Path
	lastFrameAt time.Duration
	// ocpp is nil for a native charger.
	ocpp *ocppConnection
}

func (w *world) addDevice(s *slot) {
	d := &device{world: w, slot: s, key: fmt.Sprintf("%s/%d", s.id, len(w.devices))}
	w.devices = append(w.devices, d)
	d.demand, d.lacksSteps = w.drawDemand(), w.drawBool(w.oldFirmwareProbability)
	d.linkDelay = drawOne(w.scheduler, 0, w.drawDuration(0, w.maxLinkDelay))
	if w.HasSecondPath && w.drawBool(0.8) {
		d.paths = charger.NewPaths(gatewayCount, 0)
	}
	d.boot(0)
}

func (d *device) String() string {
	return d.key
}

func (d *device) readClock() int64 {
	return d.clock.getReading(d.now).Microseconds()
}

// boot loses all volatile state. Frames that are in flight still arrive.
func (d *device) boot(downtime time.Duration) {
	d.closeConnection(downtime)
	d.dropStandby()
	d.clock, d.logic = d.newClock(), charger.Boot(d.stored)
	d.applyDelay = drawOne(d.scheduler, 0, d.drawDuration(0, d.maxApplyDelay)).Truncate(time.Microsecond)
	d.logic.SetApplyDelay(d.applyDelay)
	d.logf(d, "boots with %+v, drift %d ppm, apply delay %v, link delay %v, settle %v, minimum pause %v, lacks steps: %t",
		d.stored, d.clock.driftPPM, d.applyDelay, d.linkDelay, d.slot.settle, d.slot.minPause, d.lacksSteps)
	previousAmps := d.getDrawAmps()
	d.commandAmps, d.observation.limit = d.stored.FallbackAmps, charger.Limit{}
	d.performActions(d.logic.HandleDemand(d.readClock(), d.demand))
	d.supersededCommands = nil
	d.oracle.observeBoot(d, previousAmps)
}

// limitApplyDelay makes the vehicle follow within maxDelay, earlier commands too.
func (d *device) limitApplyDelay(maxDelay time.Duration) {
	if d.applyDelay <= maxDelay {
		return
	}
	// The command returns to an earlier grant until the pending ones are due, which is no decision of the owner.
	d.oracle.recordState(d, d.commandAmps, d.getFallbackAmps(), false)
	d.applyDelay = maxDelay
	d.logic.SetApplyDelay(d.applyDelay)
	for index := range d.supersededCommands {
		d.supersededCommands[index].until = min(d.supersededCommands[index].until, d.getFollowTime())
	}
	d.performActions(d.logic.Advance(d.readClock()))
}

// getFollowTime returns the true time by which the vehicle follows a new command.
func (d *device) getFollowTime() time.Duration {
	return d.getTime(d.readClock()+d.applyDelay.Microseconds()) + d.slot.settle
}

// getAnswerTime returns the time from sending a grant until its acknowledgement, less the latencies of a healthy link.
func (d *device) getAnswerTime() time.Duration {
	return d.applyDelay + 2*d.linkDelay
}

// getFallbackAmps returns the fallback in force. The stored one is lower while a step is ahead.
func (d *device) getFallbackAmps() int32 {
	return max(d.logic.GetLimit().FallbackAmps, d.stored.FallbackAmps)
}

// isSettlingFromFallback reports whether the vehicle is still following a step that lowered its fallback.
func (d *device) isSettlingFromFallback() bool {
	return d.slot.settle > 0 && d.getDrawAmps() <= max(maxFallbackAmps, d.observation.highestFallbackAmps) && d.commandAmps <= d.getFallbackAmps()
}

// mayBeBound is false if the store has bound another device to the id.
func (d *device) mayBeBound() bool {
	return d.slot.record != nil && (d.slot.boundKey == d.key || d.slot.boundKey == "")
}

// isActive reports whether the topology gives the device a share.
func (d *device) isActive() bool {
	return d.mayBeBound() && !d.slot.isDraining
}

func (d *device) setDemand(demand charger.Demand) {
	d.logf(d, "demands %+v", demand)
	d.demand = demand
	d.performActions(d.logic.HandleDemand(d.readClock(), demand))
}

func (d *device) getLink(direction impairment) impairment {
	direction.delay = d.linkDelay
	return direction
}

// getDrawAmps returns the highest current that the vehicle may draw now.
func (d *device) getDrawAmps() int32 {
	amps := d.commandAmps
	for _, superseded := range d.supersededCommands {
		if superseded.until > d.now {
			amps = max(amps, superseded.amps)
		}
	}
	return amps
}

func (d *device) performActions(actions charger.Actions) {
	if actions.Persist != nil {
		d.stored = *actions.Persist
	}
	if previousAmps := d.commandAmps; actions.CommandAmps != previousAmps {
		d.supersededCommands = slices.DeleteFunc(d.supersededCommands, func(c command) bool { return c.until <= d.now })
		d.supersededCommands = append(d.supersededCommands, command{d.commandAmps, d.getFollowTime()})
		d.commandAmps = actions.CommandAmps
		if d.isTracing() {
			d.logf(d, "commands %d A", d.commandAmps)
		}
		d.oracle.observeCommand(d, previousAmps)
	}
	d.oracle.observeLimit(d, d.logic.GetLimit())
	if actions.Status != nil {
		d.sendStatus(actions.Status.CloneVT())
	}
	if d.paths != nil {
		actions.Deadline = min(actions.Deadline, d.advancePaths())
	}

	deadline := d.getTime(min(actions.Deadline, d.readClock()+maxTimerDelay.Microseconds()))
	if d.connection == nil {
		deadline = min(deadline, d.reconnectAt)
	} else if d.paths == nil {
		deadline = min(deadline, d.connection.lastFrameAt+charger.SilenceTimeout)
	}
	if deadline < d.timerAt || d.timerAt <= d.now {
		d.timerAt = deadline
		d.schedule(deadline, nil, d.handleTimer)
	}
}

// getTime returns the true time at which the clock shows readingMicros.
func (d *device) getTime(readingMicros int64) time.Duration {
	return d.clock.getTime(time.Duration(readingMicros) * time.Microsecond)
}

func (d *device) handleTimer() {
	switch {
	case d.timerAt > d.now:
	case d.connection == nil && d.reconnectAt <= d.now:
		d.connect()
	case d.connection != nil && d.paths == nil && d.connection.lastFrameAt+charger.SilenceTimeout <= d.now:
		d.disconnect(0)
	default:
		d.performActions(d.logic.Advance(d.readClock()))
	}
}

func (d *device) connect() {
	g := d.drawGateway()
	if !d.canReach(g) {
		d.disconnect(maxReconnectDelay)
		return
	}
	d.connectTo(g)
}

func (d *device) connectTo(g *gateway) {
	if d.connection = g.accept(d); d.paths != nil {
		d.paths.HandleConnect(d.readClock(), g.getIndex()%gatewayCount)
		if !g.isOfSite() {
			d.connection.transmit(&chargerpb.Downlink{Welcome: g.newWelcome()})
		}
	}
	d.performActions(d.logic.HandleConnect(d.readClock()))
}

// goOffline ends both paths.
func (d *device) goOffline(downtime time.Duration) {
	d.dropStandby()
	d.disconnect(downtime)
}

func (d *device) disconnect(downtime time.Duration) {
	if d.closeConnection(downtime); d.standby != nil {
		// The Status that was under way may be lost, so the session starts like a new connection.
		d.performActions(d.logic.HandleConnect(d.readClock()))
	} else {
		d.performActions(d.logic.HandleDisconnect(d.readClock()))
	}
}

func (d *device) closeConnection(downtime time.Duration) {
	d.reconnectAt = d.now + downtime + d.drawLogDuration(time.Millisecond, maxReconnectDelay)
	if c := d.connection; c != nil {
		d.logf(d, "disconnects from %v", c.gateway)
		if d.connection = nil; d.paths != nil {
			d.paths.HandleDisconnect()
		}
		// The gateway may learn of it late or never.
		d.sendUnordered(d.uplink, &c.gateway.process, func() { c.gateway.handleDisconnect(c) })
	}
}

func (d *device) sendStatus(status *chargerpb.Status) {
	if d.omitsStepList {
		status.ListsSteps, status.Steps = false, nil
	}
	if status.SupportsSteps = !d.lacksSteps; d.HasOverdraw && d.now >= d.nextSampleAt {
		d.nextSampleAt = d.now + d.sampleInterval
		if !d.omitsCurrent {
			status.MeasuredAmps = new(d.measureCurrent())
		}
		d.addPower(d, status)
	}
	selected, willArrive := [2]bool{charger.PathConnection: true}, false
	if d.paths != nil {
		selected = d.paths.SelectPaths(status)
	}
	for path, isSelected := range selected {
		if c := d.getPath(charger.Path(path)); isSelected {
			willArrive = d.sendUnordered(d.getLink(d.uplink), &c.gateway.process, func() { c.gateway.handleStatus(c, status) }) || willArrive
		}
	}
	if d.isTracing() {
		d.logf(d, "sends %s, lost: %t", formatStatus(status), !willArrive)
	}
	d.oracle.observeStatus(d, status, willArrive)
}

// transmit carries a frame from the gateway. Loss and delay spare heartbeats and
// closes, so that a connection can stay open without carrying grants.
func (c *connection) transmit(frame *chargerpb.Downlink) {
	if c.ocpp != nil {
		c.ocpp.transmit(frame)
		return
	}
	d := c.device
	c.lastFrameAt = d.now
	switch {
	case frame.Close != nil:
		c.notifyClose(frame.Close)
	case d.getPath(c.path) != c:
	case frame.Grant != nil || frame.Fence != nil:
		d.sendUnordered(d.getLink(d.downlink), nil, func() {
			c.recordFrame(frame)
			d.handleFrame(frame)
		})
	case d.paths != nil:
		d.sendUnordered(impairment{}, nil, func() {
			c.recordFrame(frame)
			d.performActions(d.logic.Advance(d.readClock()))
		})
	}
}

func (c *connection) notifyClose(message *chargerpb.Close) {
	if c.ocpp != nil {
		c.ocpp.notifyClose(message)
		return
	}
	d := c.device
	d.sendUnordered(impairment{}, nil, func() {
		if d.getPath(c.path) != c {
			return
		}
		d.logf(d, "path %d closed: %s", c.path, message.Reason)
		switch {
		case message.Refused:
			d.goOffline(refusedRetryDelay)
		case c.path == charger.PathStandby:
			c.recordFrame(&chargerpb.Downlink{Close: message})
			d.standby = nil
			d.performActions(d.logic.Advance(d.readClock()))
		default:
			d.disconnect(0)
		}
	})
}

func (d *device) handleFrame(frame *chargerpb.Downlink) {
	if d.isTracing() {
		d.logf(d, "receives %s at clock %.6f", formatFrame(frame), float64(d.readClock())/million)
	}
	if frame.Grant != nil {
		d.observation.grantReceivedAt = d.now
		d.performActions(d.logic.HandleGrant(d.readClock(), d.decodeGrant(frame.Grant)))
	} else {
		d.performActions(d.logic.HandleFence(d.readClock(), frame.Fence))
	}
}

// newHello declares nothing for old firmware, nor for every fourth device, which follows the whole protocol all the same.
func (d *device) newHello(requestsStandby bool) *chargerpb.Hello {
	hello := charger.NewHello(d.slot.id, requestsStandby)
	if !d.declaresCapabilities() {
		hello.Capabilities = nil
	}
	return hello
}

func (d *device) declaresCapabilities() bool {
	return !d.lacksSteps && slices.Index(d.devices, d)%4 != 1
}

// decodeGrant drops the fields that old firmware does not know.
func (d *device) decodeGrant(grant *chargerpb.Grant) *chargerpb.Grant {
	if d.lacksSteps {
		grant = grant.CloneVT()
		grant.Steps, grant.RequiresIdle, grant.ForbidsIncrease = nil, false, false
	}
	return grant
}

func formatStatus(s *chargerpb.Status) string {
	return fmt.Sprintf("Status(%d.%d v%d, %d/%d A, boot %d, clock %.6f, demand %d-%d A, %d Wh)", s.Epoch, s.Sequence, s.RuleVersion,
		s.LimitAmps, s.FallbackAmps, s.BootId, float64(s.Clock)/million, s.DemandMinAmps, s.DemandMaxAmps, s.SessionEnergyWh)
}

func formatFrame(frame *chargerpb.Downlink) string {
	if frame.OcppBootAcceptance != nil {
		return "BootAcceptance"
	}
	g := frame.Grant
	if g == nil {
		return fmt.Sprintf("Fence(%d)", frame.Fence.Epoch)
	}
	text := fmt.Sprintf("Grant(%d.%d v%d, %d/%d A, boot %d, expires %.6f",
		g.Epoch, g.Sequence, g.RuleVersion, g.LimitAmps, g.FallbackAmps, g.BootId, float64(g.ExpiresAt)/million)
	for _, step := range g.Steps {
		text += fmt.Sprintf(", %d A from %.6f", step.MaxAmps, float64(step.Clock)/million)
	}
	return text + ")"
}
