package policy_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// newEndCheck returns the hasEnded argument of CloneAt for a depot in location.
func newEndCheck(storeTime unit.StoreTime, location *time.Location) func(*wire.Rule) bool {
	return func(rule *wire.Rule) bool { return !rule.GetSchedule().IsActiveAt(storeTime.ToTime(), location) }
}

// The store sends no update for a new time zone or offset in which the rules have the same phases as before.
func TestWideDailyRuleEndsByTheClockOfANewTimeZone(t *testing.T) {
	now := time.Date(2027, time.January, 8, 12, 0, 0, 0, time.UTC)
	newRule := func(end string, amps int32) *wire.Rule {
		return &wire.Rule{Id: "until " + end, Tier: "utility", Scope: &wire.Scope{Fleet: true}, MaxAmps: &amps, Daily: &wire.DailyWindow{Start: "08:00", End: end}}
	}
	for name, offsets := range map[string]map[string]int32{"known": {"east": 3600}, "new": nil, "lower offset": {"east": 1800}, "higher offset": {"east": 7200}} {
		t.Run(name, func(t *testing.T) {
			wide := new(policy.WideRules).Apply(&wire.WideRuleUpdate{
				ReplaceRules: true, PutRules: []*wire.Rule{newRule("18:00", 10), newRule("20:00", 20)}, Clock: &wire.ClockReading{UnixMicros: now.UnixMicro()}, UtcOffsetSeconds: offsets,
			})
			limits := newPolicy()
			limits.SetWideRules(wide.Select(nil, "east"))
			for delay, expectedAmps := range map[time.Duration]unit.Amps{5*time.Hour - time.Second: 10, 5 * time.Hour: 20, 7*time.Hour - time.Second: 20, 7 * time.Hour: 99} {
				storeTime := unit.StoreTime(now.Add(delay).UnixMicro())
				amps, _ := limits.CloneAt(storeTime, newEndCheck(storeTime, time.FixedZone("east", 3600))).GetCaps(0)
				require.Equal(t, expectedAmps, amps, "after %v", delay)
			}
		})
	}
}
