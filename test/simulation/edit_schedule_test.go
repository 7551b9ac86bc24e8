package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestEditSchedules runs each combination once by default.
func TestEditSchedules(t *testing.T) {
	count := *scheduleCount
	if count == defaultScheduleCount {
		count = uint64(len(editCases))
	}
	result := checkSchedules(t, count, testOptions[t.Name()])
	if result.scheduleCount < len(editCases) || *editKindName != "" {
		return
	}
	for _, kind := range editKinds {
		require.Positive(t, result.ActionCounts[kind.name], kind.name)
	}
	require.NotContains(t, []int{result.EnforcedCapCount, result.SecuredCapCount, result.EnforcedTotalCount}, 0)
}
