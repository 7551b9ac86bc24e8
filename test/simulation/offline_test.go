package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestOfflineSchedules is TestSchedules with offline limits.
func TestOfflineSchedules(t *testing.T) {
	result := checkSchedules(t, (*scheduleCount+1)/2, testOptions[t.Name()])
	if result.scheduleCount < defaultScheduleCount/2 {
		return
	}
	for _, action := range offlineActions {
		require.Positive(t, result.ActionCounts[action.name], action.name)
	}
	require.Greater(t, result.FallbackRaiseCount, result.scheduleCount)
	require.Positive(t, result.KeptCurrentCount)
}

func TestOfflineEditSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+4)/5, testOptions[t.Name()])
}

func TestOfflineOCPPSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+9)/10, testOptions[t.Name()])
}
