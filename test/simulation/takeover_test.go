package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func withTakeovers(options Options) Options {
	options.HasSites, options.HasOfflineLimits, options.HasTakeovers = true, true, true
	return options
}

// TestSiteTakeoverSchedules is TestSiteSchedules with takeovers.
func TestSiteTakeoverSchedules(t *testing.T) {
	result := checkSchedules(t, (*scheduleCount+4)/5, testOptions[t.Name()])
	if result.scheduleCount < defaultScheduleCount/5 {
		return
	}
	require.Greater(t, result.TakeoverCount, result.scheduleCount/2)
	require.Greater(t, result.TakeoverGrantCount, result.TakeoverCount)
}

func TestSiteTakeoverDeathSchedules(t *testing.T) {
	result := checkSchedules(t, (*scheduleCount+19)/20, testOptions[t.Name()])
	if result.scheduleCount >= defaultScheduleCount/20 {
		require.Positive(t, result.ActionCounts["arrive in a takeover"])
	}
}

func TestSiteTakeoverSequences(t *testing.T) {
	t.Parallel()
	for name, sequence := range takeoverSequences {
		options := withTakeovers(Options{Features: sequence.features, runSequence: sequence.run, Properties: safetyProperties})
		t.Run(name, func(t *testing.T) { checkSchedules(t, (*scheduleCount+49)/50, options) })
	}
}

// The chargers stay with the site, and so count at their maximums.
func TestSiteTakeoverStopsNoVehicleOfAnotherDepot(t *testing.T) {
	run := func(w *world) {
		w.settleSite()
		w.saveBindingCap("binding", w.drawBindingAmps(), 0)
		w.runUntil(w.now + raceDuration)
		for _, d := range w.devices {
			d.observation.mustKeepCharging = d.slot.placement.depotIndex != 0 && !d.observation.getState().isPaused()
		}
		w.blockUplink(0, w.now+time.Hour)
		w.forceSiteTakeover(0)
		w.runUntil(w.now + 15*time.Second)
	}
	checkSchedules(t, (*scheduleCount+49)/50, withTakeovers(Options{Features: Features{HasTotals: true}, runSequence: run}))
}

func TestSiteTakeoverMeterSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+19)/20, testOptions[t.Name()])
}

func TestSiteTakeoverOCPPSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+19)/20, testOptions[t.Name()])
}

func TestSiteTakeoverTotalSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+19)/20, testOptions[t.Name()])
}

func TestSiteTakeoverEditSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+19)/20, testOptions[t.Name()])
}

func TestSiteTakeoverPlanSchedules(t *testing.T) {
	result := checkSchedules(t, (*scheduleCount+19)/20, testOptions[t.Name()])
	if result.scheduleCount >= defaultScheduleCount/20 {
		require.Positive(t, result.TakeoverGrantCount)
		require.Positive(t, result.DepartureCount)
	}
}
