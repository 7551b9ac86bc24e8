package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// A site stores its chargers' maximums. Those exceed the cap, so its successor waits for a proof of each limit.
func (w *world) runSiteRestartUnderCap(hasWatts bool) {
	isInWatts := func(s *station) bool { return s.getConfig().Ocpp.Unit == string(topology.UnitWatts) }
	if slices.ContainsFunc(w.stations, func(s *station) bool { return s.getUncontrolledAmps() > 0 }) || slices.ContainsFunc(w.stations, isInWatts) != hasWatts {
		return
	}
	for _, d := range w.devices {
		d.setPlugged(false)
	}
	for _, s := range w.stations {
		s.setDemand(ocppMaxAmps)
	}
	w.saveRule(&wire.Rule{Id: "tight", Tier: "utility", Scope: &wire.Scope{Depot: depotIDs[0]}, MaxAmps: new(ocppMaxAmps + 4)})
	w.runUntil(w.now + 2*raceDuration)
	charging := slices.DeleteFunc(slices.Clone(w.stations), func(s *station) bool { return s.observation.getState().isPaused() })
	w.stopSite(0)
	w.startSite(0)
	for end := w.now + raceDuration; w.now < end && w.oracle.violation == nil; w.runUntil(w.now + time.Second) {
		if slices.ContainsFunc(charging, func(s *station) bool { return s.observation.getState().isPaused() }) {
			w.oracle.reportViolation(PropertyNoStop, "a vehicle stops after its site's restart")
		}
	}
}

func TestRestartOfASiteStopsNoOCPPVehicle(t *testing.T) {
	run := func(w *world) { w.runSiteRestartUnderCap(false) }
	checkSchedules(t, (*scheduleCount+4)/5, Options{HasSites: true, HasOfflineLimits: true, Features: Features{HasOCPP: true}, runSequence: run})
}

func TestKnownFaultOfLimitsInWattsAfterASiteRestart(t *testing.T) {
	fault := knownFault{Features{HasOCPP: true}, func(w *world) { w.runSiteRestartUnderCap(true) }, PropertyNoStop, "stops after its site's restart"}
	expectFault(t, "unproven OCPP limits after the restart of a site", fault, Options{HasSites: true, HasOfflineLimits: true})
}

// The chargers of the first site are slow to reach its successor, and count at their maximums meanwhile.
func TestClosureOfADelegationStopsNoVehicleOfAnotherDepot(t *testing.T) {
	run := func(w *world) {
		if len(w.site.depots) < 2 || w.hasSlowChargers {
			return
		}
		w.settleSite()
		w.saveRule(&wire.Rule{Id: "feeder", Tier: "utility", Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(len(w.devices)) * 8)})
		w.runUntil(w.now + raceDuration)
		for _, d := range w.devices {
			if d.slot.placement.depotIndex == 0 {
				d.cutOff(w.now + 8*time.Second)
			} else {
				d.observation.mustKeepCharging = !d.observation.getState().isPaused()
			}
		}
		w.stopSite(0)
		w.startSite(0)
		w.runUntil(w.now + raceDuration)
	}
	checkSchedules(t, (*scheduleCount+19)/20, Options{HasSites: true, HasOfflineLimits: true, Features: Features{HasTotals: true}, runSequence: run})
}

// The store cannot tell a dead site from one without its uplink, so it takes the admin's word. A running clone of the site's machine has the same effect.
func TestKnownFaultOfAFalseAttestation(t *testing.T) {
	run := func(w *world) {
		w.settleSite()
		w.replaceSiteOf(0, w.now+time.Hour)
		w.drawSiteDevice().goOffline(0)
		w.runUntil(w.now + 10*time.Second)
		w.store.commitWrite(&wire.Write{Change: &wire.Write_CloseSiteDepotId{CloseSiteDepotId: depotIDs[0]}})
		w.runUntil(w.now + 2*raceDuration)
	}
	fault := knownFault{Features{HasSecondPath: true}, run, PropertyCaps, " A exceeds "}
	expectFault(t, "false attestation of a site", fault, Options{HasSites: true, HasOfflineLimits: true})
}

// runStepBackBeforeEnd checks the chargers itself, because the oracle excuses a cap from its end by the clock that the site has.
func (w *world) runStepBackBeforeEnd(isSiteOffline bool) {
	w.saveStop(-2*time.Hour, 40*time.Second)
	w.runUntil(w.now + 5*time.Second)
	if isSiteOffline {
		w.blockUplink(0, w.now+time.Hour)
	}
	w.store.setClockError(-time.Hour)
	w.requireStop(40*time.Second, 10*time.Second)
}

func TestOnlineSiteKeepsACapAfterAStepBack(t *testing.T) {
	run := func(w *world) { w.runStepBackBeforeEnd(false) }
	checkSchedules(t, (*scheduleCount+49)/50, Options{HasSites: true, HasOfflineLimits: true, Features: Features{HasSecondPath: true}, runSequence: run, Properties: safetyProperties})
}

func TestKnownFaultOfAStepBackThatASiteMisses(t *testing.T) {
	fault := knownFault{Features{HasSecondPath: true}, func(w *world) { w.runStepBackBeforeEnd(true) }, PropertyCaps, "under a cap of 0 A"}
	expectFault(t, "step back that a site misses", fault, Options{HasSites: true, HasOfflineLimits: true})
}
