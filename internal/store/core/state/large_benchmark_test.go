package state_test

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/schema"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/testbed/benchsize"
)

// benchmarkOnNewState times one write on a state that prepare has filled.
func benchmarkOnNewState(b *testing.B, prepare func(*harness), write *wire.Write) {
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		h := newSilentHarness(b)
		prepare(h)
		entry := newEntry(b, write)
		entry.UnixMicros = h.now.UnixMicro()
		b.StartTimer()
		effects, err := h.state.Apply(entry)
		require.NoError(b, err)
		require.Nil(b, effects.Results[0].Refusal)
	}
}

// BenchmarkCreateScheduledRules has the most expensive batch: the longest ids, and each kind of boundary.
func BenchmarkCreateScheduledRules(b *testing.B) {
	write := newPriorityBatch(benchsize.Select(state.MaxBatchOperationCount, 2_000))
	for index, operation := range write.GetRules().Operations {
		start := time.Date(2030, 1, 1, 0, 0, index*7919%100_000, 0, time.UTC)
		operation.Id += strings.Repeat("x", 128-len(operation.Id))
		operation.Rule.StartUnixMicros, operation.Rule.EndUnixMicros = new(start.UnixMicro()), new(start.AddDate(1, 0, 0).UnixMicro())
		operation.Rule.Daily = &wire.DailyWindow{Start: start.Format("15:04"), End: start.Add(time.Hour).Format("15:04")}
	}
	benchmarkOnNewState(b, func(h *harness) { h.putDepots(newSizedDepot("big", bigChargerCount)) }, write)
}

// newHubDepot has 10 chargers on each circuit, and two circuits on each panel.
func newHubDepot(id string, chargerCount int) *wire.Depot {
	depot := &wire.Depot{Id: id, TimeZone: "UTC", Circuits: []*wire.Circuit{{Id: "root", RatingAmps: 90_000}}}
	for index := range chargerCount {
		panelID, circuitID := fmt.Sprint("p", index/20), fmt.Sprint("c", index/10)
		if index%20 == 0 {
			depot.Circuits = append(depot.Circuits, &wire.Circuit{Id: panelID, Parent: "root", RatingAmps: 400})
		}
		if index%10 == 0 {
			depot.Circuits = append(depot.Circuits, &wire.Circuit{Id: circuitID, Parent: panelID, RatingAmps: 200})
		}
		depot.Chargers = append(depot.Chargers, &wire.Charger{Id: fmt.Sprint("hub-", index), Circuit: circuitID, MinAmps: 6, MaxAmps: 32, PhaseMask: 7})
	}
	return depot
}

// putChargingHub adds the depot hub, whose chargers all have a ceiling and so must drain.
func putChargingHub(h *harness, chargerCount int) {
	version := h.requireSaved(newTopologyWrite(nil, newHubDepot("hub", chargerCount)))
	write := &wire.DepotWrite{DepotId: "hub", Epoch: version, Number: 1}
	for index := range uint32(chargerCount) {
		write.Records = append(write.Records, &wire.ChargerRecord{Index: index, LimitCeilingAmps: 16})
	}
	h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{write}})
}

// BenchmarkRenameDepot is near fleet.MaxDisplacementCount.
func BenchmarkRenameDepot(b *testing.B) {
	const chargerCount = 3_400
	benchmarkOnNewState(b, func(h *harness) { putChargingHub(h, chargerCount) }, newTopologyWrite([]string{"hub"}, newHubDepot("renamed", chargerCount)))
}

// BenchmarkStart times what a store does with its snapshot before it serves.
func BenchmarkStart(b *testing.B) {
	h := newSilentHarness(b)
	fleet := newFleet(100, 150)
	h.putDepots(fleet...)
	for batch := range 3 {
		write := newNumberedBatch("operator", fmt.Sprint("batch", batch), benchsize.Select(state.MaxBatchOperationCount, 2_000), nil)
		for index, operation := range write.GetRules().Operations {
			operation.Rule = newRule("operator", &wire.Scope{Charger: fleet[index%100].Chargers[index/100%150].Id})
			operation.Rule.Daily = &wire.DailyWindow{Start: fmt.Sprintf("18:%02d", index%59), End: "18:59"}
		}
		h.requireSaved(write)
	}
	h.state.ConfirmFacts([]*wire.FactPosition{{Stream: 2, Number: math.MaxUint32}})
	var snapshot bytes.Buffer
	require.NoError(b, h.state.TakeSnapshot().Encode(&snapshot))
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			_, _, err := state.Decode(snapshot.Bytes())
			require.NoError(b, err)
		}
	})
	b.Run("checksum", func(b *testing.B) {
		for b.Loop() {
			_, err := h.state.TakeSnapshot().ComputeChecksum()
			require.NoError(b, err)
		}
	})
}

// BenchmarkLargestDepot has the two slowest writes of the workload abuse.
func BenchmarkLargestDepot(b *testing.B) {
	chargerCount := benchsize.Select(topology.MaxChargersPerDepot, 200)
	newEdit := func(variant int) *wire.Write {
		depot := &wire.Depot{Id: "hub", TimeZone: "UTC"}
		for level, parentID := 0, ""; level < topology.MaxDepth; level++ {
			depot.Circuits = append(depot.Circuits, &wire.Circuit{Id: fmt.Sprint("level-", level), Parent: parentID, RatingAmps: int32(90_000 - variant)})
			parentID = depot.Circuits[level].Id
		}
		for index := range chargerCount {
			depot.Chargers = append(depot.Chargers, &wire.Charger{Id: fmt.Sprintf("hub-%05d", index), Circuit: depot.Circuits[topology.MaxDepth-1].Id, MinAmps: 6, MaxAmps: 32, PhaseMask: 7})
		}
		return newTopologyWrite(nil, depot)
	}
	newBatch := func(variant int) *wire.Write {
		write := newNumberedBatch("operator", "hub", 10*chargerCount, nil)
		for index, operation := range write.GetRules().Operations {
			operation.Id = fmt.Sprintf("hub-rule-%06d", index)
			operation.Rule = &wire.Rule{Tier: "operator", Scope: &wire.Scope{Depot: "hub"}, Priority: new(int32((index + variant) % 97))}
			if index%2 == 1 {
				operation.Rule.Scope = &wire.Scope{Charger: fmt.Sprintf("hub-%05d", index/2%chargerCount)}
			}
		}
		return write
	}
	for name, newWrite := range map[string]func(int) *wire.Write{"edit": newEdit, "batch": newBatch} {
		b.Run(name, func(b *testing.B) {
			h := newSilentHarness(b)
			h.requireSaved(newEdit(0))
			h.requireSaved(newBatch(0))
			for variant := 1; b.Loop(); variant++ {
				b.StopTimer()
				write := newWrite(variant)
				write.ClientSchema = schema.Schema1 // The requests have no header.
				entry := newEntry(b, write)
				entry.UnixMicros, entry.StoredFacts = h.now.UnixMicro(), []*wire.FactPosition{{Stream: 2, Number: math.MaxUint32}}
				b.StartTimer()
				effects, err := h.state.Apply(entry)
				require.NoError(b, err)
				require.Nil(b, effects.Results[0].Refusal)
			}
		})
	}
}
