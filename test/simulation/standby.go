package simulation

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file is the firmware around charger.Paths, for the devices with a second path.

func (g *gateway) getIndex() int {
	return g.index
}

func (g *gateway) newWelcome() *chargerpb.Welcome {
	return &chargerpb.Welcome{FailureDomain: uint64(g.node)}
}

// getPath returns nil if the device has no such path.
func (d *device) getPath(path charger.Path) *connection {
	if path == charger.PathStandby {
		return d.standby
	}
	return d.connection
}

// recordFrame tells charger.Paths of a frame that has arrived, unless the device has given c up since.
func (c *connection) recordFrame(frame *chargerpb.Downlink) {
	if d := c.device; d.paths != nil && d.getPath(c.path) == c {
		d.paths.HandleFrame(d.readClock(), c.path, frame)
	}
}

// advancePaths performs what charger.Paths asks for, and returns the clock reading at which it is due again.
func (d *device) advancePaths() (deadline int64) {
	actions := d.paths.Advance(d.readClock())
	for path, isDue := range actions.SendsProbe {
		if c := d.getPath(charger.Path(path)); isDue && c != nil {
			d.sendUnordered(impairment{}, &c.gateway.process, func() { c.gateway.handleFrame(c, &chargerpb.Uplink{Probe: &chargerpb.Probe{}}) })
		}
	}
	if actions.RequestsStandby {
		d.requestStandby(d.gateways[actions.StandbyGatewayIndex])
	}
	if c := d.connection; actions.ClosesConnection {
		c.notifyClose(&chargerpb.Close{Reason: "the gateway is silent"})
	}
	return actions.Deadline
}

// requestStandby opens a session, which the router learns of by its first Status.
func (d *device) requestStandby(g *gateway) {
	request := &connection{device: d, gateway: g, path: charger.PathStandby}
	if d.standbyRequest = request; !d.canReach(g) {
		return
	}
	d.sendUnordered(impairment{}, &g.process, func() {
		if d.standbyRequest == request {
			d.logf(d, "has a standby session with %v", g)
			d.standby = request
			d.paths.HandleAccept(d.readClock(), g.newWelcome())
			d.performActions(d.logic.RequestStatus(d.readClock()))
		}
	})
}

// dropStandby ends the session and its ticket, as a reboot, a refusal or the loss of the network does.
func (d *device) dropStandby() {
	if d.paths != nil {
		d.paths, d.standby, d.standbyRequest = charger.NewPaths(gatewayCount, 0), nil, nil
	}
}

// runCutBehindFrozenGateway checks P7. The controller's timers add up to two ticks, and
// it allows a slow link one and a half round trips.
func (w *world) runCutBehindFrozenGateway() {
	d := w.drawDevice()
	if d.standby == nil || d.connection == nil || d.standby.gateway == d.connection.gateway || !w.isFenced(d) {
		return
	}
	until := w.now + w.drawDuration(5*time.Second, 40*time.Second)
	d.connection.gateway.pause(until)
	w.saveRule(&wire.Rule{Id: "stop", Tier: "safety", Scope: &wire.Scope{Charger: d.slot.id}, MaxAmps: new(int32(0))})
	if w.runUntil(w.now + time.Second + 2*w.tickPeriod + 4*d.linkDelay); d.commandAmps > 0 {
		w.oracle.reportViolation(PropertyOneFailure, "%v still has %d A behind a frozen gateway, although it has a second path", d, d.commandAmps)
	}
	w.runUntil(until)
}
