package sim

import (
	"context"
	"time"
)

// This file keeps a silent connection open until another replaces it, as charger.Paths.HandleResume asks.

// silentConnection is guarded by the device's mutex.
type silentConnection struct {
	// suspended is still read, but not written. It is nil while the device has a connection.
	suspended *connection
	// resumed is set until the connector has taken it back.
	resumed *connection
	// cancelAttempt ends the latest attempt to replace suspended. It may be nil.
	cancelAttempt context.CancelFunc
}

// suspendConnectionLocked is disconnectLocked without the close of the socket.
func (d *device) suspendConnectionLocked(now time.Time) {
	d.silent.suspended = d.connection
	d.detachConnectionLocked(errSilence)
	d.handleDisconnectLocked(now)
}

// resumeConnectionLocked follows the arrival of data on the suspended connection.
func (d *device) resumeConnectionLocked(now time.Time) {
	c := d.silent.suspended
	if d.silent.cancelAttempt != nil {
		d.silent.cancelAttempt()
	}
	d.silent.suspended, d.connection = nil, c
	select {
	case <-c.closeCause: //nolint:errcheck // The connector has not noticed the suspension, and still waits for this connection.
	default:
		d.silent.resumed = c
	}
	d.fleet.metrics.connectedChargers.Inc()
	d.paths.HandleResume(d.clock.getReading(now), c.gateway.index)
	if d.standby.keys == nil {
		d.performActionsLocked(now, d.logic.HandleConnect(d.clock.getReading(now)))
	}
}

func (d *device) closeSuspendedConnectionLocked() {
	if c := d.silent.suspended; c != nil {
		d.silent.suspended = nil
		d.closeSocketLocked(c)
	}
}

// replaceConnection returns the resumed connection, which may have ended since, if there is one before target has accepted another.
func (c *connector) replaceConnection(target *gateway, record stateRecord) (*connection, error) {
	d := c.device
	ctx, cancel := context.WithCancel(d.ctx)
	defer cancel()
	resumed := d.takeResumedConnection(cancel)
	if resumed != nil {
		return resumed, nil
	}
	opened, err := c.openConnection(ctx, target, record)
	if resumed = d.takeResumedConnection(nil); resumed != nil && err != nil {
		return resumed, nil
	}
	return opened, err
}

func (d *device) takeResumedConnection(cancelAttempt context.CancelFunc) *connection {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	resumed := d.silent.resumed
	d.silent.resumed, d.silent.cancelAttempt = nil, cancelAttempt
	return resumed
}
