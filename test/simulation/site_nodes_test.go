package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

func TestKnownFaultOfADepartureInAnOutage(t *testing.T) {
	run := func(w *world) {
		s := w.stations[0]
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
	}
	fault := knownFault{Features{HasOCPP: true}, run, PropertyConvergence, "holds a vehicle's share"}
	expectFault(t, "departure from an OCPP charger in an outage", fault, Options{HasSites: true, HasOfflineLimits: true})
}

func TestKnownFaultOfARestartBeforeASecuredCap(t *testing.T) {
	run := func(w *world) {
		w.forbidsSiteWithdrawals = true
		w.runClosureBeforeSecuredCap()
	}
	fault := knownFault{Features{HasSecondPath: true}, run, PropertyStatus, "as not secured, although it was secured"}
	expectFault(t, "restart of a site before a secured cap", fault, Options{HasSites: true, HasOfflineLimits: true})
}
