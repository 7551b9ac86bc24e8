package state_test

import (
	"bytes"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// measureAllocatedBytes stands for the work of action, which every safety write must wait for.
func measureAllocatedBytes(action func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	action()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestNewTimeZoneVisitsNoRuleOfOtherZones(t *testing.T) {
	const ruleCount = 20_000
	h := newHarness(t)
	h.putDepots(newDepot("north", "n1"))
	var operations []*wire.RuleOperation
	for index := range ruleCount {
		rule := newRule("operator", &wire.Scope{Charger: "n1"})
		rule.Daily = &wire.DailyWindow{Start: "01:00", End: "02:00"}
		operations = append(operations, &wire.RuleOperation{Id: strconv.Itoa(index), Rule: rule})
	}
	h.requireSaved(newBatch("operator", operations...))
	h.zones = append(h.zones, "Asia/Tokyo")
	require.Less(t, measureAllocatedBytes(func() { h.applyEntry(&wire.Entry{}) }), 8*ruleCount)
}

func TestWideDailyRuleFollowsAZoneThatPrecedesItsFirstDepot(t *testing.T) {
	h := newFleetHarness(t)
	rule := newRule("operator", &wire.Scope{Fleet: true})
	rule.Daily = &wire.DailyWindow{Start: "22:00", End: "23:00"}
	h.requireSaved(newRuleWrite("operator", "evening", rule))
	h.zones = append(h.zones, "Asia/Tokyo")
	h.applyEntry(&wire.Entry{})
	tokyo := newDepot("tokyo", "t1")
	tokyo.TimeZone = "Asia/Tokyo"
	h.putDepots(tokyo)
	require.Empty(t, h.getDepot("tokyo").listRuleIDs())
	h.setTime("2027-01-07T13:00:00Z")
	require.Equal(t, []string{"evening"}, h.getDepot("tokyo").listRuleIDs())
}

func TestChargersOfARenamedDepotShareTheirPossibleCircuits(t *testing.T) {
	const count = 1000
	depot := newDepot("hub")
	for index := range count {
		id := strconv.Itoa(index)
		depot.Circuits = append(depot.Circuits, &wire.Circuit{Id: id, Parent: "root", RatingAmps: 40})
		depot.Chargers = append(depot.Chargers, &wire.Charger{Id: id, Circuit: id, MaxAmps: 32, MinAmps: 6, PhaseMask: 7})
	}
	h := newHarness(t)
	h.connectController("a", 1)
	h.putDepots(depot)
	write := &wire.DepotWrite{DepotId: "hub", Epoch: h.getDepot("hub").epoch, Number: 1}
	for index := range uint32(count) {
		write.Records = append(write.Records, &wire.ChargerRecord{Index: index, LimitCeilingAmps: 6})
	}
	h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{write}})
	depot.Id = "renamed"
	rename := newTopologyWrite([]string{"hub"}, depot)
	rename.DryRun, h.omitsRewiringConfirmation = true, true
	require.Less(t, measureAllocatedBytes(func() { require.Nil(t, h.submitWrite(rename).Refusal) }), 16*count*count)
}

func countAllocations(action func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	action()
	runtime.ReadMemStats(&after)
	return int(after.Mallocs - before.Mallocs)
}

// Decoding a rule takes at least five allocations, so fewer than one for each shows that none is decoded.
func TestEntriesThatConcernEveryRuleDecodeNone(t *testing.T) {
	const ruleCount = 20_000
	h := newHarness(t)
	h.connectController("a", 1).isConnected = false
	h.putDepots(newDepot("north", "n1"))
	rule := newRule("operator", &wire.Scope{Charger: "n1"})
	rule.Daily = &wire.DailyWindow{Start: "13:00", End: "14:00"}
	h.requireSaved(newNumberedBatch("operator", "cap", ruleCount, rule))
	owner := state.ControllerID{Name: "a", Incarnation: 1}
	requireUpdate := func(name string, getUpdate func() *wire.SessionUpdate, activeCount, scheduledCount int) {
		var update *wire.SessionUpdate
		require.Less(t, countAllocations(func() { update = getUpdate() }), ruleCount/4, name)
		update.Depots[0].DecodeRules()
		require.Equal(t, []int{activeCount, scheduledCount}, []int{len(update.Depots[0].PutRules), len(update.Depots[0].ScheduledRules)}, name)
	}
	applyAfter := func(duration time.Duration, entry *wire.Entry) func() *wire.SessionUpdate {
		h.now = h.now.Add(duration)
		return func() *wire.SessionUpdate { return h.applyEntry(entry).GetSessionUpdate(owner) }
	}
	requireUpdate("start", applyAfter(time.Hour, &wire.Entry{}), ruleCount, 0)
	requireUpdate("end", applyAfter(time.Hour, &wire.Entry{}), 0, ruleCount)
	requireUpdate("edit", applyAfter(0, newEntry(t, newTopologyWrite(nil, newDepot("north", "n1", "n2")))), 0, 0)
	requireUpdate("removal", applyAfter(0, newEntry(t, newTopologyWrite(nil, newDepot("north", "n2")))), 0, 0)
	requireUpdate("return", applyAfter(0, newEntry(t, newTopologyWrite(nil, newDepot("north", "n1", "n2")))), 0, ruleCount)
	requireUpdate("new stream", func() *wire.SessionUpdate {
		return h.state.BuildCompleteUpdate(&wire.SessionOpen{Name: owner.Name, Incarnation: owner.Incarnation})
	}, 0, ruleCount)
	owner.Incarnation++
	requireUpdate("takeover", applyAfter(0, &wire.Entry{ControllerCommands: []*wire.ControllerCommand{
		{Action: wire.ControllerCommand_ACTION_REGISTER, Name: owner.Name, Incarnation: owner.Incarnation},
	}}), 0, ruleCount)

	var snapshot bytes.Buffer
	require.NoError(t, h.state.TakeSnapshot().Encode(&snapshot))
	require.Less(t, countAllocations(func() {
		_, _, err := state.Decode(snapshot.Bytes())
		require.NoError(t, err)
	}), ruleCount/4, "load")
}
