package routing

import "time"

// This file decides when a charger is sent to another gateway. See journal/reconnect-storm.md.

// isolation is the state of a gateway that has no stream and should have one. The zero value is none.
type isolation struct {
	// reachability is ownerUnknown or ownerUnreachable.
	reachability reachability
	since        moment
}

func (r *Router) updateIsolation() {
	if r.directory.isFresh {
		clear(r.trialIntervals)
	}
	var current reachability
	if len(r.streams) == 0 {
		current = r.getUnclaimedReachability()
	}
	if current < ownerUnknown {
		r.isolation = isolation{}
	} else if current != r.isolation.reachability {
		r.isolation = isolation{current, r.getMoment()}
	}
}

// IsIsolated reports whether the gateway has for ShedTimeout reached no controller although other gateways do.
// It would close a new connection at once.
func (r *Router) IsIsolated() bool {
	return r.isolation.reachability == ownerUnreachable && r.now-r.isolation.since.time >= ShedTimeout
}

// hasShedTimeoutExpired counts from the start of an isolation for a new connection too, or
// a charger would spend its lease at one isolated gateway after another.
func (r *Router) hasShedTimeoutExpired(c *connection) bool {
	return r.getShedDuration(c, c.reachabilitySince) >= ShedTimeout || c.reachability == r.isolation.reachability && r.getShedDuration(c, r.isolation.since) >= ShedTimeout
}

// getShedDuration leaves out the gateway's stalls for a charger with a second path, which serves it meanwhile if any gateway can.
// A gateway without a processor loses its streams too, and all its chargers would need a handshake when it can least afford one.
func (r *Router) getShedDuration(c *connection, start moment) time.Duration {
	if c.sendsProbes {
		return r.now - start.time - (r.backlog.stallDuration - start.stallDuration)
	}
	return r.now - start.time
}

// isTrialDue holds for every standby session, since its replacement costs no handshake.
func (r *Router) isTrialDue(c *connection) bool {
	return c.isStandby || r.now-c.reachabilitySince.time >= c.addJitter(r.trialIntervals[string(c.deviceID)])
}

// startTrial sends a charger to look for a better gateway. Without the store, only the charger
// can find out whether there is one, and its return shows that there is none.
func (r *Router) startTrial(c *connection) {
	if deviceID := string(c.deviceID); !c.isStandby {
		r.trialIntervals[deviceID] = min(max(2*r.trialIntervals[deviceID], MinTrialInterval), MaxTrialInterval)
	}
	r.Close(c.id, ReasonOwnerUnknown, "this gateway reaches neither the depot's controller nor the store; return if no other gateway does")
}
