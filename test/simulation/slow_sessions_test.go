package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const earlyUpdatesFile = "internal/common/wire/early.go"

var (
	selectSlowSessions     = []string{"-run", "^TestSlowSessionSchedules$"}
	selectHeldScheduledCap = []string{"-run", "^TestNoLeaseOutlastsAHeldScheduledCap$"}
)

var slowSessionMutations = []directedMutation{
	{selectSlowSessions, mutation{"S21 confirmation overtakes every update", []edit{
		{"test/simulation/slow_sessions.go", "number != 0 && !hasBarrier", "number != 0 && (!hasBarrier || true)"},
	}}},
	{selectHeldScheduledCap, mutation{"S21 confirmation overtakes a scheduled cap", []edit{
		{"internal/controller/core/reconciler/early.go", "if r.mayLeaseReachWaitingCap(", "if false && r.mayLeaseReachWaitingCap("},
	}}},
	{selectHeldScheduledCap, mutation{"S21 confirmation overtakes a scheduled cap with a daily window", []edit{
		{earlyUpdatesFile, "return rule.isCap() && !rule.hasSingleStart()", "return false"},
	}}},
	{selectHeldScheduledCap, mutation{"S21 confirmation overtakes a scheduled cap of the fleet", []edit{
		{earlyUpdatesFile, "return rule.isCap() && (rule.StartUnixMicros", "return false && (rule.StartUnixMicros"},
	}}},
	{[]string{"-run", "^TestLateSettleTimeSchedules$"}, mutation{"S13 longer settle time spares the current that was released while its edit was on its way", []edit{
		{"internal/controller/core/ledger/ledger.go", "if p.until > since && p.chargerAmps > 0 {", "if false {"},
	}}},
}

func TestNoLeaseOutlastsAHeldScheduledCap(t *testing.T) {
	checkSchedules(t, (*scheduleCount+9)/10, Options{
		HasSlowSessions: true, Features: Features{HasSecondPath: true}, Properties: safetyProperties, runSequence: (*world).runScheduledCapBehindHeldUpdate,
	})
}

func TestLateEditSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+4)/5, testOptions[t.Name()])
}

func TestLateSettleTimeSchedules(t *testing.T) {
	options := testOptions["TestLateEditSchedules"]
	options.EditKind = "correct the settle time"
	checkSchedules(t, (*scheduleCount+9)/10, options)
}

func TestSlowSessionSchedules(t *testing.T) {
	for _, name := range []string{"any", "meters", "totals", "edits", "sites"} {
		t.Run(name, func(t *testing.T) {
			result := checkSchedules(t, (*scheduleCount+19)/20, getTestOptions(t, t.Name()))
			if *scheduleCount >= defaultScheduleCount {
				require.NotContains(t, []int{result.ActionCounts["early cap or reading"], result.ActionCounts["early confirmation"]}, 0)
			}
		})
	}
}
