package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

// This file moves a device's frames between its logic and its two paths.

var (
	errSilence = errors.New("the gateway is silent")
	probe      = &chargerpb.Uplink{Probe: &chargerpb.Probe{}}
)

// receiveOwnerFrameLocked passes a Grant or a Fence through the downlink.
func (d *device) receiveOwnerFrameLocked(now time.Time, path charger.Path, payload []byte, message *chargerpb.Downlink) {
	if d.downlink.isImmediate() {
		d.deliverLocked(now, path, message)
		return
	}
	// An impaired link loses frames, and not the connection.
	d.paths.HandleFrame(d.clock.getReading(now), path, &chargerpb.Downlink{})
	d.downlink.send(now, contentKind(path), payload, d.random)
}

func (d *device) drainDownlinkLocked(now time.Time) {
	for kind, content := d.downlink.receive(now); content != nil; kind, content = d.downlink.receive(now) {
		if kind == contentRequest {
			d.handleAcceptLocked(now, content)
			continue
		}
		message, err := d.decoder.Decode(content)
		if err != nil {
			panic(fmt.Sprintf("charger %q: payload %x was valid when it was queued: %v", d.id, content, err))
		}
		d.deliverLocked(now, charger.Path(kind), message)
	}
}

// deliverLocked hands a frame that has arrived to the logic.
func (d *device) deliverLocked(now time.Time, path charger.Path, message *chargerpb.Downlink) {
	reading := d.clock.getReading(now)
	d.paths.HandleFrame(reading, path, message)
	if path == charger.PathStandby && d.standby.keys != nil {
		d.standby.hasAnswered = true
	}
	switch {
	case message.Grant != nil:
		d.fleet.metrics.grants.Inc()
		d.performActionsLocked(now, d.logic.HandleGrant(reading, message.Grant))
	case message.Fence != nil:
		d.performActionsLocked(now, d.logic.HandleFence(reading, message.Fence))
	case message.Welcome != nil && path == charger.PathConnection:
		d.keepTicketLocked(message.Welcome)
	case message.Close.GetRefused():
		d.forgetStandbyLocked()
	case message.Close != nil && path == charger.PathStandby:
		d.closeStandbyLocked()
	}
	d.recordStateLocked(now)
}

func (d *device) sendStatusLocked(now time.Time, status *chargerpb.Status) {
	d.fleet.metrics.statuses.Inc()
	d.statusClock = status.Clock
	for path, isSelected := range d.paths.SelectPaths(status) {
		if isSelected {
			d.uplinkMessage.Status = status
			d.sendUplinkLocked(now, charger.Path(path), &d.uplinkMessage)
		}
	}
}

func (d *device) sendUplinkLocked(now time.Time, path charger.Path, message *chargerpb.Uplink) {
	if d.uplink.isImmediate() {
		d.writeUplinkLocked(now, path, message)
		return
	}
	payload, _ := message.MarshalVT() // It fails only for a buffer that is too small.
	if message.Status != nil {
		d.uplink.send(now, contentKind(path), payload, d.random)
	} else {
		d.uplink.sendUnimpaired(now, contentKind(path), payload, d.random)
	}
}

func (d *device) drainUplinkLocked(now time.Time) {
	var decoder frame.UplinkDecoder
	for kind, content := d.uplink.receive(now); content != nil; kind, content = d.uplink.receive(now) {
		if kind == contentRequest {
			d.writeRequestLocked(content)
		} else if message, err := decoder.Decode(content); err == nil {
			d.writeUplinkLocked(now, charger.Path(kind), message)
		}
	}
}

func (d *device) writeUplinkLocked(now time.Time, path charger.Path, message *chargerpb.Uplink) {
	if path == charger.PathStandby {
		d.writeStandbyLocked(message)
		return
	}
	if d.connection == nil {
		return
	}
	d.frameBuffer, _ = frame.Append(d.frameBuffer[:0], message) // Every Uplink fits.
	if _, err := d.connection.tls.Write(d.frameBuffer); err != nil {
		d.disconnectLocked(now, err)
	}
}

// advancePathsLocked performs what charger.Paths asks for. Like heartbeats, the probes of
// the connection bypass the simulated link, since TCP would repair their loss.
func (d *device) advancePathsLocked(now time.Time) {
	actions := d.paths.Advance(d.clock.getReading(now))
	d.pathsDeadline = actions.Deadline
	if actions.SendsProbe[charger.PathStandby] {
		d.sendUplinkLocked(now, charger.PathStandby, probe)
	}
	if actions.RequestsStandby {
		d.requestStandbyLocked(now, d.network.gateways[actions.StandbyGatewayIndex])
	}
	hadConnection := d.connection != nil
	switch {
	case actions.ClosesConnection:
		d.suspendConnectionLocked(now)
	case actions.RepeatsHello:
		d.writeUplinkLocked(now, charger.PathConnection, d.newHello())
	case actions.SendsProbe[charger.PathConnection]:
		d.writeUplinkLocked(now, charger.PathConnection, probe)
	}
	if d.connection != nil {
		return
	}
	if hadConnection {
		d.advancePathsLocked(now)
	} else if !d.paths.CanDeferConnection() {
		d.standby.hasAnswered = false
		d.recordStateLocked(now)
		wait.Notify(d.needsConnection)
	}
}

func (d *device) newHello() *chargerpb.Uplink {
	return &chargerpb.Uplink{Hello: charger.NewHello(d.id, !d.fleet.config.IsSinglePath)}
}

// isConnectedLocked is false from the loss of the connection until the standby session
// has shown that it still works.
func (d *device) isConnectedLocked() bool {
	return d.connection != nil || d.standby.hasAnswered
}

// attach starts using a connection that was opened during boot bootID, in place
// of any other, and reports whether that is still the current boot.
func (d *device) attach(c *connection, bootID uint64) (isAttached bool) {
	d.update(func(now time.Time) {
		if isAttached = bootID == d.record.BootID; !isAttached {
			return
		}
		d.closeConnectionLocked(nil)
		d.connection = c
		d.fleet.metrics.connectedChargers.Inc()
		d.paths.HandleConnect(d.clock.getReading(now), c.gateway.index)
		d.performActionsLocked(now, d.logic.HandleConnect(d.clock.getReading(now)))
		if d.connection == nil {
			return // The first Status could not be written.
		}
		if err := d.reader.watchSocket(c.socket.GetDescriptor(), d); err != nil {
			d.disconnectLocked(now, err)
		}
	})
	// The handshake may have buffered frames, which the poller would not report.
	d.readFrames(&readBuffers{})
	return isAttached
}

// disconnectLocked loses the connection's messages on the uplink. Those on the
// downlink have left the gateway, and still arrive.
func (d *device) disconnectLocked(now time.Time, cause error) {
	d.closeConnectionLocked(cause)
	d.handleDisconnectLocked(now)
}

func (d *device) handleDisconnectLocked(now time.Time) {
	d.paths.HandleDisconnect()
	d.standby.hasAnswered = false
	if d.standby.keys != nil {
		// The Status that was under way may be lost, so the session starts like a new connection.
		d.performActionsLocked(now, d.logic.HandleConnect(d.clock.getReading(now)))
	} else {
		d.performActionsLocked(now, d.logic.HandleDisconnect(d.clock.getReading(now)))
	}
}

func (d *device) closeConnectionLocked(cause error) {
	if d.closeSuspendedConnectionLocked(); d.connection != nil {
		d.closeSocketLocked(d.connection)
		d.detachConnectionLocked(cause)
	}
}

func (d *device) closeSocketLocked(c *connection) {
	d.reader.forgetSocket(c.socket.GetDescriptor())
	c.socket.Close()
}

func (d *device) detachConnectionLocked(cause error) {
	d.connection.closeCause <- cause
	d.connection = nil
	d.uplink.discard(contentConnection)
	d.fleet.metrics.connectedChargers.Dec()
}
