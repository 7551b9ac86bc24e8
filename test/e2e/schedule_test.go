package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestScheduledRuleStartsAndEndsAcrossALeaderKill(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a", "b"))
	c.plug("a", "b")
	c.waitForLimits(limits{"a": 32, "b": 32})
	const setRule = "rule set tariff --tier utility --fleet --max-percent 25"

	// The leader is killed just before each boundary, so that its successor must commit it.
	for _, boundary := range []struct {
		flag     string
		expected limits
		// margin is how early the limits may change. Chargers step down ahead of a start.
		margin time.Duration
	}{{"--start-time", limits{"a": 8, "b": 8}, 700 * time.Millisecond}, {"--end-time", limits{"a": 32, "b": 32}, 0}} {
		leader, err := c.FindStoreLeader(newWaitContext(t))
		require.NoError(t, err)
		boundaryTime := time.Now().Add(3 * time.Second).Truncate(time.Second)
		c.runCLI(setRule, boundary.flag, boundaryTime.Format(time.RFC3339))
		earliestTime := boundaryTime.Add(-boundary.margin)
		time.Sleep(time.Until(earliestTime) - 5*time.Millisecond)
		if err := c.checkLimits(boundary.expected); time.Now().Before(earliestTime) {
			require.Error(t, err, "the limits changed before %s", boundary.flag)
		}
		time.Sleep(time.Until(boundaryTime) - 5*time.Millisecond)
		require.NoError(t, leader.Kill())
		c.waitForLimits(boundary.expected)
		require.NoError(t, leader.Start())
		require.NoError(t, leader.WaitUntilReady(newWaitContext(t)))
	}
	assert.Contains(t, c.runCLI("rule status tariff"), "inactive")
}

func TestDailyWindowFollowsEachDepotsTimeZone(t *testing.T) {
	t.Parallel()
	tokyo := newDepot("tokyo", 64, "b")
	tokyo.TimeZone = "Asia/Tokyo"
	c := startUnverifiedCluster(t, newDepot("utc", 64, "a"), tokyo)
	c.plug("a", "b")
	for _, test := range []struct {
		utcOffset time.Duration
		expected  limits
	}{{0, limits{"a": 16, "b": 32}}, {9 * time.Hour, limits{"a": 32, "b": 16}}} {
		localTime := time.Now().UTC().Add(test.utcOffset)
		window := localTime.Add(-time.Hour).Format("15:04") + "-" + localTime.Add(time.Hour).Format("15:04")
		c.runCLI("rule set tariff --tier utility --fleet --max-percent 25 --wait --wait-timeout 2m --daily", window)
		c.waitForLimits(test.expected)
	}
}
