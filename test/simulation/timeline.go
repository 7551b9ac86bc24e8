package simulation

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// timeline is a value that changes over time. An owner acts on old inputs, so the oracle needs their past.
type timeline[T any] []timelineEntry[T]

type timelineEntry[T any] struct {
	since time.Duration
	value T
}

// listSince returns the entries that were current at any time from start on.
func (t timeline[T]) listSince(start time.Duration) timeline[T] {
	index := len(t) - 1
	for index > 0 && t[index].since > start {
		index--
	}
	return t[max(index, 0):]
}

// siteVersion is what the administrator had saved at one time.
type siteVersion struct {
	wiring
	rules []*wire.Rule
}

// deviceState is the true state of a device, and what the store holds for it.
type deviceState struct {
	demand                                charger.Demand
	placement                             placement
	limitAmps, exposureAmps, fallbackAmps int32
	// grantedAmps is what the latest grant allows. Its owner may not know that a reboot has voided it.
	grantedAmps, grantedFallbackAmps int32
	// uncontrolledAmps is the hardware maximum of a device that does not follow its limit, and otherwise 0.
	uncontrolledAmps                      int32
	limitCeilingAmps, fallbackCeilingAmps int32
	epoch                                 uint64
	isActive, isDraining, isReachable     bool
	// isUnreported is set while an OCPP charger's report of its vehicle waits behind its other calls.
	isUnreported   bool
	isOwnerServing bool
	// isLinkedToOwner is isReachable for a site node, which needs no store. It is false for any other owner.
	isLinkedToOwner bool
}

// recordState runs after every event, once the device's exposure is known.
func (o *oracle) recordState(d *device, limitAmps, fallbackAmps int32, acceptsGrants bool) {
	state := deviceState{
		demand: d.demand, placement: d.slot.placement,
		limitAmps: limitAmps, exposureAmps: d.observation.exposureAmps, fallbackAmps: fallbackAmps, uncontrolledAmps: d.getUncontrolledAmps(),
		limitCeilingAmps: d.slot.record.GetLimitCeilingAmps(), fallbackCeilingAmps: d.slot.record.GetFallbackCeilingAmps(),
		epoch: d.slot.epoch, isActive: d.isActive(), isDraining: d.slot.isDraining, isReachable: acceptsGrants && d.isReachable(),
	}
	if c := d.connection; c != nil && c.ocpp != nil {
		state.isUnreported = c.ocpp.station.charger.HasUnreportedVehicle(0)
	}
	state.isOwnerServing = d.slot.owner != nil && d.slot.owner.isServing()
	state.isLinkedToOwner = acceptsGrants && d.slot.owner.isSite() && d.slot.owner.isRunning(o.now) && d.hasWorkingLink()
	state.grantedFallbackAmps = d.observation.latestGrant.GetFallbackAmps()
	if state.grantedAmps = d.observation.latestGrant.GetLimitAmps(); o.now-d.observation.latestGrantAt > o.getLongestHold(d) {
		state.grantedAmps = state.grantedFallbackAmps
	}
	if d.isOverdrawing {
		state.uncontrolledAmps = d.slot.maxAmps
		o.markSitePending(d.slot.placement.depotIndex)
	}
	if states := &d.observation.states; len(*states) == 0 || *d.observation.getState() != state {
		if len(*states) > 0 && (state.limitAmps > d.observation.getState().limitAmps || !state.isReachable) {
			d.observation.isStoppedOnArrival = false
		}
		*states = append(*states, timelineEntry[deviceState]{o.now, state})
	}
}

func (o *observation) getState() *deviceState {
	return &o.states[len(o.states)-1].value
}

// hadState reports whether any state from start on matches.
func (o *observation) hadState(start time.Duration, matches func(*deviceState) bool) bool {
	return slices.ContainsFunc(o.states.listSince(start), func(entry timelineEntry[deviceState]) bool { return matches(&entry.value) })
}

func (s *deviceState) isUnreachable() bool {
	return !s.isReachable
}

// isUnserved reports whether the device can expect no share.
func (s *deviceState) isUnserved() bool {
	return !s.isActive || s.uncontrolledAmps > 0
}

func (s *deviceState) isIdle() bool {
	return s.demand.MaxAmps == 0
}

func (s *deviceState) isPaused() bool {
	return s.demand.MaxAmps > 0 && s.limitAmps < getLowerAmps(s.demand)
}

func (s *deviceState) hasUnansweredStop() bool {
	return !s.isReachable && !s.isIdle() && s.grantedAmps == 0 && s.limitAmps > 0
}

// isReachable reports whether no fault lies between the device, its depot's owner and the store.
// A takeover is no such fault, and nor is a slow link or a slow charger.
func (d *device) isReachable() bool {
	return d.hasWorkingLink() && d.slot.owner.isServing()
}

// hasWorkingLink reports whether no fault lies between the device and its depot's owner.
func (d *device) hasWorkingLink() bool {
	owner, now := d.slot.owner, d.now
	if owner == nil || d.connection == nil || d.uplink.isDisruptive(now) || d.downlink.isDisruptive(now) {
		return false
	}
	if c := d.connection.ocpp; c != nil && max(c.toGatewayAt, c.toStationAt) > now+d.maxRoundTrip {
		return false // An earlier impairment still holds the stream up.
	}
	return d.connection.gateway.isRelayingTo(owner) && (d.standby == nil || d.standby.gateway.isRelayingTo(owner))
}

func (c *controller) isServing() bool {
	return c.isRunning(c.now) && c.clock.startAt <= c.now && c.session != nil && c.canConnect(c.node, storeNode) &&
		c.store.isAvailable() && !c.store.writeFault.isDisruptive(c.now)
}

func (g *gateway) isRelayingTo(c *controller) bool {
	r := g.relays[c.getIndex()]
	return r != nil && r.controller == c && g.isRunning(g.now) && g.canConnect(g.node, c.node)
}

// getMaxInputAge bounds the age of what an owner knows of a reachable device. A successor
// starts from stored demands, and a frame that a fault has lost is repeated within seconds,
// by a clock that may be 1% slow.
func (w *world) getMaxInputAge() time.Duration {
	return charger.StatusPeriod*100/99 + 2*(w.longestResponse+w.maxRoundTrip)
}

// findOldestInput returns the time of the device's oldest state that its owner may take for current at the given time.
func (d *device) findOldestInput(at time.Duration) time.Duration {
	age := d.getMaxInputAge()
	oldest := at - age
	for _, entry := range slices.Backward(d.observation.states) {
		if entry.since > at {
			continue
		}
		if !entry.value.isReachable {
			oldest = min(oldest, entry.since-age)
		} else if entry.since <= oldest {
			break
		}
	}
	return oldest
}

// hadOneServingOwner reports whether the device's depot has had the same owner, and that owner a working store, from start on.
func (o *observation) hadOneServingOwner(start time.Duration) bool {
	return !o.hadState(start, func(s *deviceState) bool { return !s.isOwnerServing || s.epoch != o.getState().epoch })
}

// listTakeovers returns the times since start at which the device's depot got another epoch.
func (o *observation) listTakeovers(start time.Duration) (times []time.Duration) {
	states := o.states.listSince(start)
	for index := 1; index < len(states); index++ {
		if states[index].value.epoch != states[index-1].value.epoch {
			times = append(times, states[index].since)
		}
	}
	return times
}
