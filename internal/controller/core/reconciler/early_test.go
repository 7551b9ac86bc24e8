package reconciler_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// holdUpdates runs write, of whose update the owner gets only the early one.
func (f *fixture) holdUpdates(write *wire.Write) *wire.SessionUpdate {
	owner := f.owner
	f.owner, f.dropsConfirmations, write.TokenId = nil, true, "admin"
	f.savedAt["main"] = f.now
	prepared, refusal := state.PrepareWrite(write)
	require.Nil(f.t, refusal)
	update := f.commit(&wire.Entry{Writes: []*wire.ClientWrite{prepared}}).GetSessionUpdate(f.ownerID)
	f.owner = owner
	early := update.Depots[0].BuildEarlyUpdate()
	f.owner.HandleEarlyUpdate(f.now, early, f.timeline.DateReadings(early.Readings))
	return update
}

func (f *fixture) holdReading(amps int32) {
	f.meterAmps["main"] = []int32{amps, amps, amps}
	f.holdUpdates(&wire.Write{Change: &wire.Write_Reading{Reading: &wire.Reading{DepotId: "north", CircuitId: "main", Amps: f.meterAmps["main"]}}})
}

func (f *fixture) requireSafetyCut(amps int32) {
	f.t.Helper()
	f.run(stepDuration)
	f.requireLimits(amps)
	require.True(f.t, slices.ContainsFunc(f.deliveries, func(sent delivery.Delivery) bool {
		return sent.Lane == wire.Lane_LANE_SAFETY && sent.Frame.Grant.GetLimitAmps() == amps
	}))
	require.Equal(f.t, "incoming_cap", f.getReport("a").Constraint.Kind)
}

func TestAnEarlyCapCutsUnderTheEarlierVersionAndEndsWithItsUpdate(t *testing.T) {
	f := newMeteredFixture(t)
	version := f.getReport("a").RuleVersion
	rule := &wire.Rule{Id: "cap", Tier: "safety", Scope: &wire.Scope{Charger: "a"}, MaxAmps: new(int32(8))}
	update := f.holdUpdates(&wire.Write{Change: &wire.Write_Rules{Rules: &wire.RuleBatch{Operations: []*wire.RuleOperation{{Id: rule.Id, Rule: rule}}}}})
	f.requireSafetyCut(8)
	require.Equal(t, version, f.getLatestGrant("a").RuleVersion)
	require.False(t, f.owner.Snapshot(f.now).GetEnforcement(update.Depots[0].PutRules[0]).Applied)

	f.handleSessionUpdate(update)
	f.dropsConfirmations = false
	f.deleteRule("cap")
	f.run(time.Second)
	f.requireLimits(22)
}

func TestAnEarlyReadingCutsAtOnceAndFreesCurrentOnlyWithAConfirmation(t *testing.T) {
	f := newMeteredFixture(t)
	f.holdReading(5)
	f.requireSafetyCut(19)

	for range 4 {
		f.holdReading(0)
		f.run(time.Second / 2)
	}
	f.requireLimits(22)
	confirmedAt := f.owner.GetConfirmedAt()
	for range 80 {
		f.holdReading(0)
		f.timeline.RecordConfirmation(f.now, unit.Revision(f.state.GetRevision()))
		require.True(t, f.owner.HandleEarlyConfirmation(f.now, f.now, f.takeClockReading(), f.state.GetRevision()))
		f.run(time.Second / 2)
	}
	f.requireLimits(24)
	require.Equal(t, confirmedAt, f.owner.GetConfirmedAt())
}

func TestACutPassesAnUpdateWhoseRulesAreBeingIndexed(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
	f.setDemand("a", 32)
	f.setDemand("b", 32)
	f.usesFleetRules = true
	f.putCap("utility", 50)
	f.run(3 * time.Second)
	newUpdate := func(offset uint64, tier, chargerID string, amps int32) *wire.DepotUpdate {
		rule := &wire.Rule{Id: tier, Tier: tier, Scope: &wire.Scope{Charger: chargerID}, MaxAmps: &amps}
		return &wire.DepotUpdate{Revision: f.state.GetRevision() + offset, PutRules: []*wire.Rule{rule}}
	}
	large, cut := newUpdate(1, "operator", "a", 10), newUpdate(2, "safety", "b", 7)

	prepared := f.owner.PrepareUpdate(large)
	var indexing sync.WaitGroup
	indexing.Go(prepared.IndexRules)
	f.owner.HandleEarlyUpdate(f.now, cut.BuildEarlyUpdate(), nil)
	f.run(time.Second)
	f.requireLimits(32, 7)

	indexing.Wait()
	f.owner.HandlePreparedUpdate(f.now, prepared, f.wide)
	f.run(time.Second)
	f.requireLimits(10, 7)
	require.EqualValues(t, 50, f.reportDepot().Circuits[0].CapAmps)
}

// holdRules also drops the owner's writes, whose updates would pass the held one.
func (f *fixture) holdRules(rules ...*wire.Rule) *wire.SessionUpdate {
	f.dropsWrites = true
	batch := &wire.RuleBatch{}
	for _, rule := range rules {
		batch.Operations = append(batch.Operations, &wire.RuleOperation{Id: rule.Id, Rule: rule})
	}
	return f.holdUpdates(&wire.Write{Change: &wire.Write_Rules{Rules: batch}})
}

// An early update has only the lowest cap of a scope, which stands for the others of its batch.
func TestRaisingAnEarlyCapKeepsTheOtherCapsOfItsBatch(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a")
	newCap := func(id string, amps int32) *wire.Rule {
		return &wire.Rule{Id: id, Tier: "safety", Scope: &wire.Scope{Depot: "north"}, MaxAmps: &amps}
	}
	updates := []*wire.SessionUpdate{f.holdRules(newCap("lowest", 8), newCap("other", 12)), f.holdRules(newCap("lowest", 30))}
	f.run(time.Second)
	require.LessOrEqual(t, f.devices["a"].GetLimit().ActiveAmps, int32(12))

	for _, update := range updates {
		f.handleSessionUpdate(update)
	}
	f.dropsConfirmations, f.dropsWrites = false, false
	f.run(time.Second)
	f.requireLimits(12)
}

func TestNoLeaseIsRenewedPastTheStartOfAWaitingSafetyCap(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a")
	update := f.holdRules(&wire.Rule{
		Id: "cap", Tier: "safety", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(10)), StartUnixMicros: new(int64(f.readStoreClock().Add(40 * time.Second))),
	})
	for range 40 {
		if update.MayBeOvertaken() {
			f.owner.HandleEarlyConfirmation(f.now, f.now, f.takeClockReading(), f.state.GetRevision())
		}
		f.run(time.Second)
	}
	// The link fails at the start, so the early update of that start is lost.
	f.run(20 * time.Second)
	require.LessOrEqual(t, f.devices["a"].GetLimit().ActiveAmps, int32(10))
}

func TestConfirmationsOvertakeAScheduledCapUntilALeaseCouldReachItsStart(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a")
	f.run(2 * time.Second)
	update := f.holdRules(&wire.Rule{
		Id: "cap", Tier: "safety", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(10)), StartUnixMicros: new(int64(f.readStoreClock().Add(4 * time.Minute))),
	})
	require.True(t, update.MayBeOvertaken())
	for seconds := range 240 {
		f.owner.HandleEarlyConfirmation(f.now, f.now, f.takeClockReading(), f.state.GetRevision())
		if f.run(time.Second); seconds < 120 {
			f.requireLimits(32)
		}
	}
	require.LessOrEqual(t, f.devices["a"].GetLimit().ActiveAmps, int32(10))
}
