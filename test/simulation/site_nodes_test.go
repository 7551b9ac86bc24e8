package simulation

import (
	"testing"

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
