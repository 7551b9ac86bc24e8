package totals

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/caplog"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet/fleettest"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

const totalAmps = 60

// fixture is a Divider with a total over the depots a and b. It is also its Host.
type fixture struct {
	Divider
	rule   *wire.Rule
	capLog caplog.Log
	// sent has the latest budget of each depot's owner.
	sent map[string]*wire.Budget
}

func (f *fixture) SendBudget(revision uint64, _ *Total, budget *wire.Budget, phase rulebook.RulePhase) {
	if *f.Revision, f.sent[budget.DepotId] = revision, budget.CloneVT(); phase == rulebook.PhaseAbsent {
		delete(f.sent, budget.DepotId)
	}
}
func (f *fixture) GetCapRecorder() caplog.Recorder { return caplog.Recorder{Log: &f.capLog} }
func (*fixture) HasChangedLead() bool              { return false }
func (*fixture) IsUnconfirmed() bool               { return false }
func (*fixture) IsDepotUnconfirmed(string) bool    { return false }
func (*fixture) GetHold(string) *wire.RestoreHold  { return nil }

// newFixture returns after a holds all of the total, and b nothing.
func newFixture(t *testing.T) *fixture {
	depots := fleettest.NewFleet(fleettest.NewConfig("a", "north", 3), fleettest.NewConfig("b", "north", 3), fleettest.NewConfig("c", "south", 3))
	f := &fixture{capLog: caplog.New(), sent: map[string]*wire.Budget{}}
	f.Divider = Divider{Host: f, Fleet: depots, Rules: &rulebook.Book{Fleet: depots}, Revision: new(uint64(1))}
	f.rule = &wire.Rule{Id: "north", Tier: "operator", Version: 1, Scope: &wire.Scope{Labels: map[string]string{"region": "north"}}, TotalMaxAmps: new(int32(totalAmps))}
	encoded, _ := new(ruleset.Arena).Encode(f.rule)
	f.Rules.Set.Apply(ruleset.Edit{New: f.rule, Encoded: encoded})
	f.Table.NoteWideChange(f.rule)
	f.divideBudgets()
	for range 3 {
		f.reportUsage("a", f.sent["a"], 96)
		f.reportUsage("b", f.sent["b"], 0)
		f.divideBudgets()
	}
	require.Equal(t, map[string]int32{"a": totalAmps, "b": 0}, f.getSentAmps())
	return f
}

func (f *fixture) divideBudgets() {
	f.Rules.Clock.UnixMicros += divisionInterval.Microseconds()
	f.UpdateTotals(f.Rules.Clock.UnixMicros)
}

// reportUsage reports that the depot holds all of budget.
func (f *fixture) reportUsage(depotID string, budget *wire.Budget, demandAmps int32) {
	f.ApplyBudgetReport(f.Fleet.Depots[depotID], &wire.BudgetReport{
		Demand: &wire.DepotDemand{VehicleAmps: demandAmps},
		Usages: []*wire.BudgetUsage{{RuleId: f.rule.Id, Version: budget.Version, HeldAmps: budget.Amps}},
	})
}

func (f *fixture) getSentAmps() map[string]int32 {
	amps := map[string]int32{}
	for depotID, budget := range f.sent {
		amps[depotID] = budget.Amps
	}
	return amps
}

func TestBudgetRisesOnlyAfterTheOtherDepotHasReportedItsCut(t *testing.T) {
	f := newFixture(t)
	beforeCut := f.sent["a"]
	f.reportUsage("b", f.sent["b"], 96)
	for range 3 {
		f.reportUsage("a", beforeCut, 96)
		f.divideBudgets()
		assert.Equal(t, map[string]int32{"a": totalAmps / 2, "b": 0}, f.getSentAmps())
	}
	f.reportUsage("a", f.sent["a"], 96)
	f.divideBudgets()
	assert.Equal(t, map[string]int32{"a": totalAmps / 2, "b": totalAmps / 2}, f.getSentAmps())
}

func TestDeletedTotalWithdrawsItsBudgets(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.Fleet.Depots["a"].HasBudget)
	f.Rules.Set.Apply(ruleset.Edit{Old: f.rule})
	f.Table.NoteWideChange(f.rule)
	f.divideBudgets()
	assert.Empty(t, f.sent)
	assert.False(t, f.Fleet.Depots["a"].HasBudget)
	assert.Nil(t, f.Table.Encode())
}

func TestRestoredTableEqualsTheEncodedOne(t *testing.T) {
	f := newFixture(t)
	restored := Divider{Rules: f.Rules}
	restored.RestoreTotals(f.Table.Encode())
	assert.True(t, f.Table.Encode().EqualVT(restored.Table.Encode()))
	assert.EqualValues(t, totalAmps, restored.Table.findTotal(f.rule.Id).FindBudget("a").Amps)
}
