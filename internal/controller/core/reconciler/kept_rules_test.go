package reconciler_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

func TestEditKeepsActiveAndScheduledRules(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
	f.setDemand("a", 32)
	f.setDemand("b", 32)
	f.putRule(&wire.Rule{Id: "active", Tier: "safety", Scope: &wire.Scope{Charger: "a"}, MaxAmps: new(int32(10))})
	start := int64(f.readStoreClock().Add(10 * time.Second))
	f.putRule(&wire.Rule{Id: "scheduled", Tier: "safety", Scope: &wire.Scope{Charger: "b"}, MaxAmps: new(int32(8)), StartUnixMicros: &start})
	f.run(3 * time.Second)

	f.depot.Labels = map[string]string{"edit": "prepared"}
	update := f.holdUpdates(&wire.Write{Change: &wire.Write_Topology{Topology: &wire.TopologyChange{PutDepots: []*wire.Depot{f.depot}}}}).Depots[0]
	require.True(t, update.KeepsRules)
	prepared := f.owner.PrepareUpdate(update)
	var indexing sync.WaitGroup
	indexing.Go(prepared.IndexRules)
	f.run(100 * time.Millisecond)
	indexing.Wait()
	f.owner.HandlePreparedUpdate(f.now, prepared, f.wide)
	f.dropsConfirmations = false
	f.putTopology()
	f.clearLogs()
	f.setDemand("b", 31)
	f.run(time.Second)
	f.requireLimits(10, 31)
	require.EqualValues(t, 8, f.getLatestGrant("b").Steps[0].MaxAmps)
}

func TestEditDropsTheRulesOfARemovedCircuit(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a")
	circuits := f.depot.Circuits
	extended := slices.Concat(circuits, []*wire.Circuit{{Id: "spare", Parent: "main", RatingAmps: 32}})
	f.depot.Circuits = extended
	f.putTopology()
	f.putRule(&wire.Rule{Id: "cap", Tier: "operator", Scope: &wire.Scope{Depot: "north", Circuit: "spare"}, MaxAmps: new(int32(10))})
	f.depot.Circuits = circuits
	f.putTopology()
	f.deleteRule("cap") // No owner is told, since the rule has no target.
	f.depot.Circuits = extended
	f.putTopology()
	f.run(time.Second)
	require.EqualValues(t, 32, f.reportDepot().Circuits[1].CapAmps)
}
