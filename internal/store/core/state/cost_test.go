package state_test

import (
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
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
