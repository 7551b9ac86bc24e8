package simulation

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file checks P8 for OCPP chargers.

// checkStationGrant judges an OCPP charger's stop when it is sent, since a reboot or a step of its clock stops it too.
func (o *oracle) checkStationGrant(d *device, grant *chargerpb.Grant) {
	seen, state := &d.observation, d.observation.getState()
	isNewStop := grant.LimitAmps == 0 && grant.Epoch >= d.slot.epoch && seen.latestGrantAt == o.now && !slices.Contains(seen.grants, grant)
	switch {
	case !isNewStop || state.isIdle() || state.isPaused() || !state.isReachable:
	case o.mayContinueStop(d) || o.isOnlySafeLimit(d) || o.mayPause(d, o.now, false) || o.observeStopOnArrival(d):
	case grant.RequiresIdle: // The gateway must hold it back.
		seen.needlessWithdrawal = grant
	default:
		o.reportViolation(PropertyNoStop, "%v is sent 0 A, although there is room for its vehicle:%s", d, o.formatExposures())
	}
}

// checkStationWithdrawal runs when a station has accepted a grant.
func (o *oracle) checkStationWithdrawal(d *device, current ocppcharger.State) {
	seen := &d.observation
	if grant := seen.needlessWithdrawal; grant == nil || grant.Epoch != current.Epoch || grant.Sequence != current.Sequence {
		return
	}
	seen.needlessWithdrawal = nil
	wasUnreachable := seen.hadState(d.findOldestInput(o.now), (*deviceState).isUnreachable)
	if !wasUnreachable && !o.observeStopOnArrival(d) && !o.mayPause(d, o.now, false) {
		o.reportViolation(PropertyNoStop, "%v loses its standby current, although there is room for its vehicle:%s", d, o.formatExposures())
	}
}

// mayContinueStop reports whether d's owner has reason to believe that its vehicle has stopped already.
func (o *oracle) mayContinueStop(d *device) bool {
	state, oldestInput := d.observation.getState(), d.findOldestInput(o.now)
	// Its lease may have ended in an outage, and begun a minimum pause.
	if outageStart := oldestInput + o.getMaxInputAge(); d.slot.minPause > 0 && state.fallbackAmps == 0 && o.now-outageStart >= shortestRemainingLease {
		return true
	}
	// A stop that it has refused may be in force all the same, and its increase interval then delays the restart.
	oldestStop := min(oldestInput, o.now-topology.DefaultOCPPMinIncreaseIntervalSeconds*time.Second)
	return state.grantedAmps == 0 && d.observation.hadState(oldestStop, (*deviceState).hasUnansweredStop)
}

// isOnlySafeLimit reports whether any limit but 0 A could be an increase above a cap (O5). OCPP shows
// a limit only by the acceptance of a profile, so none is known on a connection without one.
func (o *oracle) isOnlySafeLimit(d *device) bool {
	isLimitUnknown := d.observation.acceptedOn != d.connection || d.observation.hadState(o.now-maxLease, (*deviceState).isUnreachable)
	pendingAt := &o.safetyPendingAt
	if o.HasTotals { // lacksHeadroom does not know a depot's part of a total.
		pendingAt = &o.pendingAt
	}
	return isLimitUnknown && (o.wasPendingSince(pendingAt, d.slot.placement, d.findOldestInput(o.now)) || o.lacksHeadroom(d))
}

// lacksHeadroom reports whether d's minimum does not fit if each neighbour whose limit no owner knows counts at its stored ceiling (S5).
// Until a restore is confirmed, d cannot be granted that minimum, and so counts at its ceiling too (S15).
func (o *oracle) lacksHeadroom(d *device) bool {
	p := pauseInputs{oracle: o, paused: d, start: d.findOldestInput(o.now)}
	reserved := *o.computeHighestBaseLoad(p.start)
	for _, other := range o.listAllDevices() {
		seen := &other.observation
		amps := seen.exposureAmps
		// The acknowledgement of a cut may still be on its way.
		for _, entry := range seen.states.listSince(o.now - other.linkDelay - o.maxRoundTrip) {
			amps = max(amps, entry.value.exposureAmps)
		}
		isUnknown := seen.hadState(p.start, func(s *deviceState) bool { return !s.isReachable || s.uncontrolledAmps > 0 || s.isDraining })
		if other == d && !o.store.isUnconfirmed {
			amps = getLowerAmps(d.demand)
		} else if other == d || isUnknown || other.logic == nil && len(seen.listTakeovers(p.start-2*maxLease)) > 0 {
			amps = max(amps, other.slot.record.GetLimitCeilingAmps())
		}
		reserved.add(other.slot.placement, amps)
	}
	for installed, activeRules := range p.listRuleChoices {
		if allowed := o.site.computeLimits(installed, activeRules, &reserved, &reserved); allowed.headroom.getLowest(d.slot.placement) < 0 {
			return true
		}
	}
	return false
}

// sessionStop is the end of a session by a gateway.
type sessionStop struct {
	at         time.Duration
	connection *connection
	isStored   bool
}

func (s *station) observeSessionStop() {
	switch {
	case !s.charger.IsStopped(0):
		s.stop = nil
	case s.stop == nil:
		s.stop = &sessionStop{at: s.now, connection: s.connection}
	case !s.stop.isStored:
		var stored chargerpb.OcppDeviceState
		if err := stored.UnmarshalVT(s.slot.record.GetOcppDeviceState()); err != nil {
			panic(err)
		}
		s.stop.isStored = stored.RefusesTransactions || len(stored.Handover.GetInterrupted()) > 0
	}
}

// isStopForgotten reports whether the stop never reached the store, and its connection and its owner are gone.
func (s *station) isStopForgotten() bool {
	stop := s.stop
	return stop != nil && !stop.isStored && stop.connection != s.connection && len(s.observation.listTakeovers(s.findOldestInput(stop.at))) > 0
}

// replugStoppedVehicles is what drivers must do after a restore, or the loss of both owner and connection,
// which may lose the record that a session was stopped for a cap. The end of the faults may itself cause a takeover.
func (w *world) replugStoppedVehicles() {
	for _, s := range w.stations {
		if w.hasLostHandovers {
			s.replugIfStopped()
		}
		w.schedule(w.now+maxLease, nil, func() {
			if s.isStopForgotten() {
				s.replugIfStopped()
			}
		})
	}
}

func (s *station) replugIfStopped() {
	if s.charger.IsStopped(0) {
		s.setDemand(0)
		s.setDemand(ocppMaxAmps)
	}
}
