package store_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/clocksync"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

const day = 24 * time.Hour

func (m *member) readClocks() replica.HostClocks {
	clocks := replica.ReadHostClocks()
	clocks.UnixMicros += m.wallErrorMicros.Load()
	clocks.BootMicros += m.suspendedMicros.Load()
	return clocks
}

// setWallError applies to the members. The clients have the true time.
func (c *cluster) setWallError(wallError time.Duration) {
	for _, m := range c.members {
		m.wallErrorMicros.Store(wallError.Microseconds())
	}
}

func (c *cluster) rebootAllMembers() {
	c.stopAllMembers()
	for _, m := range c.members {
		require.NoError(c.t, os.RemoveAll(m.runtimeDirectory))
		c.startMember(m)
	}
}

// waitForClock returns the first status that matches, and the error of its time.
func (c *cluster) waitForClock(description string, isMatch func(*wire.ClockStatus) bool) (clock *wire.ClockStatus, clockError time.Duration) {
	c.t.Helper()
	c.waitUntil(func() bool {
		clock, _ = c.api.GetClock(c.t.Context())
		return clock != nil && isMatch(clock)
	}, description)
	return clock, time.Until(time.UnixMicro(clock.UnixMicros))
}

func (c *cluster) saveScheduledCap(id string, start, end time.Duration) {
	write := newCreateWrite(id, "safety")
	rule := write.GetRules().Operations[0].Rule
	rule.StartUnixMicros, rule.EndUnixMicros = new(time.Now().Add(start).UnixMicro()), new(time.Now().Add(end).UnixMicro())
	c.saveWrite(write)
}

// listActiveRuleIDs returns those of the depot north, as a new owner gets them.
func (c *cluster) listActiveRuleIDs(session *testSession) (ids []string) {
	reopened := c.openSession(session.client, &wire.SessionOpen{Name: "controller-1", Incarnation: 1})
	index := slices.IndexFunc(reopened.depots, func(update *wire.DepotUpdate) bool { return update.DepotId == "north" })
	for _, rule := range reopened.depots[index].PutRules {
		ids = append(ids, rule.Id)
	}
	slices.Sort(ids)
	return ids
}

func hasLead(clock *wire.ClockStatus) bool { return clock.State.LeadMicros > 0 }

func areStoresAhead(clock *wire.ClockStatus) bool {
	return clock.GetStoresOffsetMicros() > day.Microseconds()/2
}

func TestLeaderWhoseClockIsAheadEndsNoCapEarly(t *testing.T) {
	for _, memberCount := range []int{1, 3} {
		c := newCluster(t, memberCount)
		session := c.openNewSession("controller-1")
		c.saveScheduledCap("present", -time.Hour, time.Hour)
		c.saveScheduledCap("later", 2*time.Hour, 3*time.Hour)

		c.setWallError(day)
		c.waitForClock("the offset", areStoresAhead)
		time.Sleep(clocksync.SettlingTime * 3 / 2)
		_, clockError := c.waitForClock("no dispute", func(clock *wire.ClockStatus) bool { return !hasLead(clock) })
		assert.InDelta(t, 0, clockError, float64(testTimeout))
		assert.Equal(t, []string{"present"}, c.listActiveRuleIDs(session))

		c.rebootAllMembers()
		assert.Contains(t, c.listActiveRuleIDs(session), "present", "after a start from the wrong clocks")
		c.waitForClock("no dispute", func(clock *wire.ClockStatus) bool { return !hasLead(clock) })
		assert.Equal(t, []string{"present"}, c.listActiveRuleIDs(session))

		c.setWallError(0)
		_, clockError = c.waitForClock("agreement", func(clock *wire.ClockStatus) bool { return !hasLead(clock) && !areStoresAhead(clock) })
		assert.InDelta(t, 0, clockError, float64(testTimeout))
		assert.Equal(t, []string{"present"}, c.listActiveRuleIDs(session))
		c.stopAllMembers()
	}
}

func TestStoresThatNoControllerOutvotesOpenADisputeThatAnAdminEnds(t *testing.T) {
	c := newCluster(t, 1)
	c.openNewSession("controller-1").client.Close()
	c.setWallError(day)

	clock, clockError := c.waitForClock("a dispute", hasLead)

	assert.InDelta(t, 0, clockError, float64(testTimeout))
	assert.InDelta(t, day.Microseconds(), clock.State.LeadMicros, 1e6)
	assert.Positive(t, c.findLeader().getMetric(t, "clock_dispute_seconds"))

	require.NoError(t, c.api.CorrectClock(t.Context(), &wire.Caller{TokenId: "admin"}, wire.ClockSource_CLOCK_SOURCE_STORES))

	clock, clockError = c.waitForClock("a status", func(*wire.ClockStatus) bool { return true })
	assert.InDelta(t, day, clockError, float64(testTimeout))
	assert.Zero(t, clock.State.LeadMicros)
}

func TestClockOutlastsFailoversAndRestartsBesideWrongWallClocks(t *testing.T) {
	c := newCluster(t, 3)
	session := c.openNewSession("controller-1")
	before, _ := c.waitForClock("a status", func(*wire.ClockStatus) bool { return true })
	c.members["store-1"].wallErrorMicros.Store(day.Microseconds())
	c.members["store-2"].wallErrorMicros.Store(-day.Microseconds())
	leader := c.findLeader()
	leader.stop()
	c.saveWrite(newCreateWrite("after-failover", "safety"))
	c.stopAllMembers()
	for _, m := range c.members {
		c.startMember(m)
	}
	c.findLeader()
	c.listActiveRuleIDs(session)

	after, clockError := c.waitForClock("all clocks", func(clock *wire.ClockStatus) bool { return len(clock.Nodes) == 5 })
	assert.Equal(t, before.State.Origin, after.State.Origin)
	assert.Zero(t, after.State.CorrectionCount)
	assert.InDelta(t, 0, clockError, float64(testTimeout))
	assert.InDelta(t, day.Microseconds(), after.Nodes[0].OffsetMicros, 1e6)
}

func TestAdminAcceptsAnOutvotedSourceAndOwnersSeeTheJump(t *testing.T) {
	c := newCluster(t, 3)
	session := c.openNewSession("controller-1")
	c.saveScheduledCap("present", -time.Hour, time.Hour)
	c.setWallError(day)
	c.waitForClock("the offset", areStoresAhead)

	caller := &wire.Caller{TokenId: "admin"}
	for range 2 {
		require.NoError(t, c.api.CorrectClock(t.Context(), caller, wire.ClockSource_CLOCK_SOURCE_STORES))
	}
	clock, clockError := c.waitForClock("a status", func(*wire.ClockStatus) bool { return true })
	assert.InDelta(t, day, clockError, float64(testTimeout))
	assert.EqualValues(t, 1, clock.State.CorrectionCount)
	assert.Equal(t, wire.ClockSource_CLOCK_SOURCE_CONTROLLERS, clock.State.OverruledSource)
	reopened := c.openSession(session.client, &wire.SessionOpen{Name: "controller-1", Incarnation: 1})
	assert.InDelta(t, day.Microseconds(), reopened.depots[0].Clock.JumpSumMicros, 1e6)
	assert.Empty(t, c.listActiveRuleIDs(session))

	// Once both sources agree, no admin is needed.
	c.setWallError(0)
	_, clockError = c.waitForClock("a correction", func(clock *wire.ClockStatus) bool { return clock.State.CorrectionCount == 2 })
	assert.InDelta(t, 0, clockError, float64(testTimeout))
	assert.Equal(t, []string{"present"}, c.listActiveRuleIDs(session))
}

func TestSuspendedMembersRejoinWithinTheirProcesses(t *testing.T) {
	c := newCluster(t, 3)
	c.saveWrite(newCreateWrite("kept", "safety"))
	for _, names := range [][]string{{"store-1"}, {"store-1", "store-2", "store-3"}} {
		c.findLeader()
		previousCount := c.members["store-1"].getMetric(t, "time_gaps_total")
		for _, name := range names {
			c.members[name].suspendedMicros.Add(2e6)
		}
		c.waitUntil(func() bool { return c.members["store-1"].getMetric(t, "time_gaps_total") > previousCount }, "a gap")
		c.saveWrite(newCreateWrite(names[len(names)-1], "safety"))
	}
	c.findLeader()
	assert.Len(t, c.readVersions(), 3)
}
