package routing

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

var (
	heartbeat    = &chargerpb.Downlink{Heartbeat: &chargerpb.Heartbeat{}}
	probeRequest = &chargerpb.Downlink{Heartbeat: &chargerpb.Heartbeat{RequestsProbes: true}}
)

// Tick advances the monotonic time to now and acts on expired timeouts.
// isDirectoryFresh tells whether the gateway currently reaches a store leader.
func (r *Router) Tick(now time.Duration, isDirectoryFresh bool) {
	previous := r.now
	r.now = now
	if r.backlog.exists {
		r.backlog.duration += now - previous
	}
	if !r.backlog.exists || r.frames.Len() == 0 {
		r.backlog.caughtUpAt = now
	}
	r.backlog.allowance = r.backlog.frameLimit
	r.directory.isFresh = isDirectoryFresh
	for _, stream := range slices.Clone(r.streams) {
		stream.isUplinkDue = true
		if now-stream.lastReceivedAt >= StreamTimeout {
			r.CloseStream(stream)
		}
	}
	r.updateIsolation()
	if r.isDraining {
		r.drainConnections(getDueCount(len(r.connections), previous, now, r.drainDeadline))
	}
	r.sweepConnections(previous)
}

// Drain makes Tick close all connections, spread evenly over time so
// that the other gateways do not receive all handshakes at once.
func (r *Router) Drain() {
	r.isDraining = true
	r.drainDeadline = r.now + min(max(time.Duration(len(r.connections))*DrainIntervalPerConnection, MinDrainDuration), MaxDrainDuration)
}

// drainConnections closes up to dueCount connections. Until the deadline it skips an OCPP charger with
// an unacknowledged cut, because that current would stay reserved until the charger has reconnected.
func (r *Router) drainConnections(dueCount int) {
	for index := 0; dueCount > 0 && index < len(r.connections); {
		c := r.connections[index]
		if r.now < r.drainDeadline && c.status.GetOcpp() != nil && c.hasUnacknowledgedCut() {
			index++
			continue
		}
		r.Close(c.id, ReasonDraining, "the gateway is shutting down")
		dueCount--
	}
}

// getDueCount returns how many of itemCount items fall between previous and
// now if they are spread evenly from previous to deadline.
func getDueCount(itemCount int, previous, now, deadline time.Duration) int {
	if now >= deadline {
		return itemCount
	}
	return int(int64(itemCount) * int64(now-previous) / int64(deadline-previous))
}

// sweepConnections checks the share of the connections that is due, so that
// heartbeats do not leave in one burst that delays grants. It goes from the
// last index to the first, because a removal moves only the last connection.
func (r *Router) sweepConnections(previous time.Duration) {
	if r.sweepIndex == 0 && previous >= r.sweepDeadline {
		r.sweepIndex, r.sweepDeadline = len(r.connections), previous+SweepInterval
	}
	r.sweepIndex = min(r.sweepIndex, len(r.connections))
	// It takes a pass over all depots, and is rarely needed.
	unclaimedReachability := ownerReachable
	for range getDueCount(r.sweepIndex, previous, r.now, r.sweepDeadline) {
		if r.sweepIndex--; r.sweepIndex >= prefetch.MaxGroupSize {
			prefetch.Object(r.connections[r.sweepIndex-prefetch.MaxGroupSize])
		}
		switch c := r.connections[r.sweepIndex]; {
		case c.owner == nil:
			if unclaimedReachability == ownerReachable {
				unclaimedReachability = r.getUnclaimedReachability()
			}
			r.checkConnection(c, unclaimedReachability)
		case c.owner.isReachable(): // This spares nearly every connection two map lookups.
			r.checkConnection(c, ownerReachable)
		default:
			r.checkConnection(c, r.getDepotReachability(c.owner.depotID))
		}
	}
}

func (r *Router) checkConnection(c *connection, current reachability) {
	if c.reachability != current {
		c.reachability, c.reachabilitySince = current, r.getMoment()
	}
	switch {
	case !c.hasHello && r.now-c.lastReceivedAt >= HelloTimeout:
		r.Close(c.id, ReasonHelloTimeout, fmt.Sprintf("no hello within %v", HelloTimeout))
	case r.now-c.lastReceivedAt >= IdleTimeout:
		r.Close(c.id, ReasonIdleTimeout, fmt.Sprintf("no frame for %v", IdleTimeout))
	case current == ownerUnreachable && r.hasShedTimeoutExpired(c):
		r.Close(c.id, ReasonOwnerUnreachable, "this gateway cannot reach the depot's controller")
	case current == ownerUnknown && r.hasShedTimeoutExpired(c) && r.isTrialDue(c):
		r.startTrial(c)
	case c.hasHello && (current == ownerSite || current == ownerAbsentOrSite && r.now-c.reachabilitySince.time >= UnclaimedTimeout):
		r.Close(c.id, ReasonSiteOwned, fmt.Sprintf("no controller here has charger_id %q; connect to the site node of its depot, or from that to a central gateway", c.chargerID))
	case current == ownerUndefined && r.now-c.reachabilitySince.time >= UnclaimedTimeout:
		r.Close(c.id, ReasonUnknownCharger, fmt.Sprintf("charger_id %q is in no depot", c.chargerID))
	case c.isSolePath && c.isStandby && r.getAttentiveTime()-c.solePathSince >= SolePathTimeout:
		r.Close(c.id, ReasonIdleTimeout, fmt.Sprintf("no frame for %v since the charger lost its connection", SolePathTimeout))
	case c.isSolePath && !r.backlog.exists && r.getAttentiveTime()-c.solePathSince >= SolePathDelay:
		r.queueHeartbeat(c, probeRequest)
	case !c.sendsProbes && !c.isLocal && r.now-c.lastSentAt >= charger.HeartbeatPeriod:
		r.queueHeartbeat(c, heartbeat)
	}
}
