package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var selectSlowSessions = []string{"-run", "^TestSlowSessionSchedules$"}

var slowSessionMutations = []directedMutation{
	{selectSlowSessions, mutation{"S21 confirmation overtakes every update", []edit{
		{"test/simulation/slow_sessions.go", "number != 0 && !hasBarrier", "number != 0 && (!hasBarrier || true)"},
	}}},
}

func TestSlowSessionSchedules(t *testing.T) {
	for name, options := range map[string]Options{
		"any":    {},
		"meters": {Features: Features{HasMeters: true}},
		"totals": {Features: Features{HasTotals: true}},
		"edits":  {Features: Features{HasEdits: true}},
		"sites":  {HasSites: true, HasOfflineLimits: true},
	} {
		t.Run(name, func(t *testing.T) {
			// A held update is a fault that the checks of P8 do not know, and stops vehicles as a blocked path does.
			options.HasSlowSessions, options.Properties = true, safetyProperties+",P4,history,status,ceilings,admission"
			result := checkSchedules(t, (*scheduleCount+19)/20, options)
			if *scheduleCount >= defaultScheduleCount {
				require.NotContains(t, []int{result.ActionCounts["early cap or reading"], result.ActionCounts["early confirmation"]}, 0)
			}
		})
	}
}
