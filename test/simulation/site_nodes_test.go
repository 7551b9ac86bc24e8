package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// TestSiteSchedules is TestSchedules with site nodes.
func TestSiteSchedules(t *testing.T) {
	result := checkSchedules(t, (*scheduleCount+1)/2, testOptions[t.Name()])
	if result.scheduleCount < defaultScheduleCount/2 {
		return
	}
	for _, action := range siteActions {
		require.Positive(t, result.ActionCounts[action.name], action.name)
	}
	require.Positive(t, result.OfflineCheckCount)
}

func TestSiteOutageSchedules(t *testing.T) {
	result := checkSchedules(t, (*scheduleCount+9)/10, testOptions[t.Name()])
	if result.scheduleCount < defaultScheduleCount/10 {
		return
	}
	require.Greater(t, result.OfflineTargetCount, result.scheduleCount)
	require.Positive(t, result.ActionCounts["arrive offline"])
	require.Positive(t, result.ActionCounts["flap in a steady state"])
}

func TestSiteOCPPSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+9)/10, testOptions[t.Name()])
}

func TestSiteTotalSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+9)/10, testOptions[t.Name()])
}

func TestSiteEditSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+9)/10, testOptions[t.Name()])
}

func TestSiteMeterSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+19)/20, testOptions[t.Name()])
}

func TestSitePlanSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+19)/20, testOptions[t.Name()])
}

func TestSiteSequences(t *testing.T) {
	t.Parallel()
	for name, sequence := range siteSequences {
		options := Options{HasSites: true, HasOfflineLimits: true, Features: sequence.features, runSequence: sequence.run, Properties: safetyProperties}
		t.Run(name, func(t *testing.T) { checkSchedules(t, (*scheduleCount+19)/20, options) })
	}
}

// The charger reports the stop of the earlier vehicle only once the link has returned.
func TestEndOfAnOutageStopsNoNewVehicle(t *testing.T) {
	run := func(w *world) {
		s := w.stations[0]
		for _, d := range w.devices {
			d.setPlugged(false)
		}
		s.setDemand(drawOne[int32](w.scheduler, 0, ocppMaxAmps))
		w.settleSite()
		end := w.now + 3*time.Minute
		w.blockUplink(0, end)
		s.setDemand(ocppMaxAmps)
		w.runUntil(w.now + w.drawDuration(0, 90*time.Second))
		s.setDemand(0)
		w.runUntil(w.now + 10*time.Second)
		s.setDemand(ocppMaxAmps)
		w.runUntil(end)
		w.protectOfflineVehicles(time.Minute)
		w.runUntil(end + raceDuration)
	}
	checkSchedules(t, (*scheduleCount+19)/20, Options{HasSites: true, HasOfflineLimits: true, Features: Features{HasOCPP: true}, runSequence: run})
}

// The chargers of the first site ignore their limits, which often takes it above its rating. The other depot must make room (D12).
func TestTotalReservesAnOverdrawAboveTheRating(t *testing.T) {
	run := func(w *world) {
		w.saveBindingCap("binding", 1000, 0)
		w.runUntil(w.now + 10*time.Second)
		var overdrawAmps int32
		for _, d := range w.listSiteDevices() {
			d.startOverdraw(w.now + time.Hour)
			overdrawAmps += d.slot.maxAmps
		}
		w.runUntil(w.now + 30*time.Second)
		w.saveBindingCap("binding", overdrawAmps+w.random.Int32N(12), 0)
		if w.runUntil(w.now + raceDuration); !w.store.readTotal("binding").GetIsEnforced() {
			w.oracle.reportViolation(PropertyConvergence, "the total is not enforced: %v", w.store.readTotal("binding"))
		}
	}
	checkSchedules(t, (*scheduleCount+49)/50, Options{HasSites: true, HasOfflineLimits: true, Features: Features{HasTotals: true, HasOverdraw: true}, runSequence: run})
}

// runDepartureInAnOutage ends the schedule at once unless the first station has version.
func (w *world) runDepartureInAnOutage(version codec.Version) {
	s := w.stations[0]
	if s.charger.Config.Version != version {
		return
	}
	for _, d := range w.devices {
		d.setPlugged(false)
	}
	s.setDemand(ocppMaxAmps)
	w.settleSite()
	w.blockUplink(0, w.now+time.Hour)
	s.setDemand(0)
	if w.runUntil(w.now + raceDuration); s.mayPassForOccupied() && s.getUncontrolledAmps() == 0 && s.observation.getState().limitAmps > 2*ocppFallbackAmps {
		w.oracle.reportViolation(PropertyConvergence, "%v holds a vehicle's share without one", s)
	}
	s.setDemand(ocppMaxAmps)
	w.checkOfflineTargets(w.now + 2*w.getOfflineTimeout())
}

func TestDepartureInAnOutageFreesItsShareInOCPP201(t *testing.T) {
	run := func(w *world) { w.runDepartureInAnOutage(codec.Version201) }
	checkSchedules(t, (*scheduleCount+19)/20, Options{HasSites: true, HasOfflineLimits: true, Features: Features{HasOCPP: true}, runSequence: run})
}

func TestAssumedVehicleDisplacesNoOther(t *testing.T) {
	run := func(w *world) {
		w.plugAllVehicles()
		w.saveRule(&wire.Rule{Id: "tight", Tier: "operator", Scope: &wire.Scope{Depot: depotIDs[0]}, MaxAmps: new(6 + w.random.Int32N(12))})
		w.settleSite()
		w.blockUplink(0, w.now+time.Hour)
		w.runUntil(w.now + offlineSettlingTime)
		w.stations[0].setDemand(0)
		// The gateway assumes a vehicle only once the stop has waited for 6 s.
		w.runUntil(w.now + 5*time.Second)
		w.protectOfflineVehicles(time.Minute)
		w.runUntil(w.now + 10*time.Second)
	}
	checkSchedules(t, (*scheduleCount+19)/20, Options{HasSites: true, HasOfflineLimits: true, Features: Features{HasOCPP: true}, runSequence: run})
}

func TestKnownFaultOfAMeterInAnOutage(t *testing.T) {
	run := func(w *world) {
		w.plugAllVehicles()
		for _, m := range w.meters {
			m.amps = phaseAmps{}
		}
		w.settleSite()
		isBinding := func(circuit int) bool {
			return w.site.listOfflineLimits()[0][circuit] < w.site.depots[0].Circuits[circuit].RatingAmps
		}
		charging := slices.DeleteFunc(w.listSiteDevices(), func(d *device) bool { return d.commandAmps == 0 })
		w.blockUplink(0, w.now+time.Hour)
		w.runUntil(w.now + raceDuration)
		for _, d := range charging {
			if d.commandAmps == 0 && !layout.ContainsIndex(len(w.site.depots[0].Circuits), isBinding) {
				w.oracle.reportViolation(PropertyNoStop, "%v stops although its meter works", d)
			}
		}
	}
	fault := knownFault{Features{HasMeters: true}, run, PropertyNoStop, "although its meter works"}
	expectFault(t, "meter of an offline site", fault, Options{HasSites: true, HasOfflineLimits: true})
}

func TestKnownFaultOfADepartureInAnOutage(t *testing.T) {
	run := func(w *world) { w.runDepartureInAnOutage(codec.Version16) }
	fault := knownFault{Features{HasOCPP: true}, run, PropertyConvergence, "holds a vehicle's share"}
	expectFault(t, "departure from an OCPP charger in an outage", fault, Options{HasSites: true, HasOfflineLimits: true})
}

// A station behind an unconfirmed stop cannot report its next vehicle, which is therefore admitted last.
func TestKnownFaultOfAnUnreportedVehicleInAnOutage(t *testing.T) {
	run := func(w *world) {
		unreported, arriving := w.stations[0], w.stations[1]
		if unreported.isUncontrolled() || arriving.isUncontrolled() {
			return
		}
		for _, d := range w.devices {
			d.setPlugged(false)
		}
		unreported.setDemand(ocppMaxAmps)
		arriving.setDemand(0)
		w.saveBindingCap("binding", 2*ocppFallbackAmps-1, 0)
		w.settleSite()
		w.runUntil(w.now + raceDuration)
		w.blockUplink(0, w.now+time.Hour)
		for _, amps := range []int32{0, ocppMaxAmps} {
			unreported.setDemand(amps)
			w.runUntil(w.now + raceDuration)
		}
		if !unreported.charger.IsBlockedByStop() || unreported.charger.GetDrawAmps() == 0 {
			return
		}
		arriving.setDemand(ocppMaxAmps)
		if w.runUntil(w.now + raceDuration); unreported.charger.GetDrawAmps() == 0 {
			w.oracle.reportViolation(PropertyAdmission, "a later arrival displaces the vehicle of %v", unreported)
		}
	}
	fault := knownFault{Features{HasOCPP: true}, run, PropertyAdmission, "a later arrival displaces"}
	expectFault(t, "unreported vehicle in an outage", fault, Options{HasSites: true, HasOfflineLimits: true})
}

// A short OCPP lease can have less left than the 10 s for which a site waits for the store.
func TestSiteRenewsAShortOCPPLeaseAtTheStartOfAnOutage(t *testing.T) {
	run := func(w *world) {
		s := w.stations[0]
		if s.getConfig().Ocpp.Trust != string(topology.TrustLeased) || s.getConfig().Ocpp.LeaseSeconds != 30 || s.slot.settle < 5*time.Second {
			return
		}
		// A renewal that waits for a neighbour's cut is TestKnownFaultOfASlowNeighbourAtTheStartOfAnOutage.
		for _, d := range w.devices {
			d.setPlugged(false)
			d.setApplyDelay(0)
		}
		s.setDemand(ocppMaxAmps)
		w.settleSite()
		w.runUntil(w.now + raceDuration)
		// The outage begins just before a reading of the charger's clock could be confirmed.
		for heardAt, end := s.observation.heardAt, w.now+raceDuration; w.now < end && (s.observation.heardAt == heardAt || w.now-heardAt < 5*time.Second); {
			heardAt = s.observation.heardAt
			w.runUntil(w.now + time.Millisecond)
		}
		w.checkLeaseAtStartOfOutage(s)
	}
	checkSchedules(t, *scheduleCount, Options{HasSites: true, HasOfflineLimits: true, Features: Features{HasOCPP: true}, runSequence: run})
}

func TestSiteRenewsAShortOCPPLeaseBesideChargingVehicles(t *testing.T) {
	run := func(w *world) {
		s := w.stations[0]
		if s.getConfig().Ocpp.Trust != string(topology.TrustLeased) || s.getConfig().Ocpp.LeaseSeconds != 30 {
			return
		}
		w.plugAllVehicles()
		for _, d := range w.devices {
			d.setApplyDelay(0)
		}
		w.settleSite()
		w.runUntil(w.now + w.drawDuration(0, 10*time.Second))
		w.checkLeaseAtStartOfOutage(s)
	}
	checkSchedules(t, (*scheduleCount+4)/5, Options{HasSites: true, HasOfflineLimits: true, Features: Features{HasOCPP: true}, runSequence: run})
}

// checkLeaseAtStartOfOutage blocks the uplink, and requires that the limit of s falls only by a new grant.
func (w *world) checkLeaseAtStartOfOutage(s *station) {
	previous := s.charger.GetState()
	w.blockUplink(0, w.now+time.Hour)
	for end := w.now + 12*time.Second; w.now < end && w.oracle.violation == nil; w.runUntil(w.now + 100*time.Millisecond) {
		state := s.charger.GetState()
		if state.Sequence == previous.Sequence && state.LimitAmps < previous.LimitAmps {
			w.oracle.reportViolation(PropertyNoStop, "the lease of %v ends before its site renews it", s)
		}
		previous = state
	}
}

// A renewal in an outage must fit the offline limit, so it waits for the cuts of the neighbours.
func TestKnownFaultOfASlowNeighbourAtTheStartOfAnOutage(t *testing.T) {
	run := func(w *world) {
		w.editTopology(func(edited *wiring) {
			edited.depots[0].OfflinePercent = nil
			for _, circuit := range edited.depots[0].Circuits {
				circuit.OfflineAmps = nil
			}
			edited.depots[0].Circuits[0].OfflineAmps = new(int32(11))
		})
		for _, d := range w.devices {
			d.setApplyDelay(maxTakeoverAnswerTime - time.Second)
		}
		w.plugAllVehicles()
		w.runUntil(w.now + 2*raceDuration)
		w.protectOfflineVehicles(raceDuration)
		w.blockUplink(0, w.now+time.Hour)
		w.runUntil(w.now + raceDuration)
	}
	fault := knownFault{Features{HasSecondPath: true}, run, PropertyNoStop, "the story leaves room"}
	expectFault(t, "slow neighbour at the start of an outage", fault, Options{HasSites: true, HasOfflineLimits: true})
}

func TestKnownFaultOfARestartBeforeASecuredCap(t *testing.T) {
	run := func(w *world) {
		w.forbidsSiteWithdrawals = true
		w.runClosureBeforeSecuredCap()
	}
	fault := knownFault{Features{HasSecondPath: true}, run, PropertyStatus, "as not secured, although it was secured"}
	expectFault(t, "restart of a site before a secured cap", fault, Options{HasSites: true, HasOfflineLimits: true})
}
