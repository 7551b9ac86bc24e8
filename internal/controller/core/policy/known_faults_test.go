package policy_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// The store sends no update for a new time zone in which the rule has the same phase as in UTC.
func TestWideDailyRuleEndsByTheClockOfANewTimeZone(t *testing.T) {
	now := time.Date(2027, time.January, 8, 12, 0, 0, 0, time.UTC)
	rule := &wire.Rule{Id: "day", Tier: "utility", Scope: &wire.Scope{Fleet: true}, MaxAmps: new(int32(10)), Daily: &wire.DailyWindow{Start: "08:00", End: "18:00"}}
	getCapAtLocalEnd := func(offsets map[string]int32) unit.Amps {
		wide := new(policy.WideRules).Apply(&wire.WideRuleUpdate{ReplaceRules: true, PutRules: []*wire.Rule{rule}, Clock: &wire.ClockReading{UnixMicros: now.UnixMicro()}, UtcOffsetSeconds: offsets})
		limits := newPolicy()
		limits.SetWideRules(wide.Select(nil, "Europe/Berlin"))
		amps, _ := limits.CloneAt(unit.StoreTime(now.Add(5*time.Hour).UnixMicro()), nil).GetCaps(0)
		return amps
	}
	require.EqualValues(t, 99, getCapAtLocalEnd(map[string]int32{"Europe/Berlin": 3600}))
	var failure error
	if getCapAtLocalEnd(nil) != 99 {
		failure = errors.New("steps are planned with a rule that has ended")
	}
	knownbug.ExpectFailure(t, t.Name(), "steps are planned with a rule that has ended", failure)
}
