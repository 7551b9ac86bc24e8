package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/testbed/benchsize"
)

// These benchmarks time the application of one entry, for which a safety write waits,
// at sizes a factor of ten apart.

const bigChargerCount = 10_000

func newSizedDepot(id string, chargerCount int) *wire.Depot {
	var chargerIDs []string
	for index := range chargerCount {
		chargerIDs = append(chargerIDs, fmt.Sprint(id, "-", index))
	}
	depot := newDepot(id, chargerIDs...)
	for _, circuit := range depot.Circuits {
		circuit.RatingAmps = 90_000
	}
	return depot
}

// newPriorityBatch has rules for the depot big and for its chargers, in turn.
func newPriorityBatch(ruleCount int) *wire.Write {
	write := newNumberedBatch("operator", "priority", ruleCount, nil)
	for index, operation := range write.GetRules().Operations {
		operation.Rule = &wire.Rule{Tier: "operator", Scope: &wire.Scope{Depot: "big"}, Priority: new(int32(index % 100))}
		if index%2 == 1 {
			operation.Rule.Scope = &wire.Scope{Charger: fmt.Sprint("big-", index/2%bigChargerCount)}
		}
	}
	return write
}

// benchmarkWrites applies the writes in turn.
func benchmarkWrites(b *testing.B, h *harness, writes ...*wire.Write) {
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		b.StopTimer()
		prepared, refusal := state.PrepareWrite(writes[index%len(writes)].CloneVT())
		require.Nil(b, refusal)
		confirmAllFacts(h.state)
		b.StartTimer()
		effects, err := h.state.Apply(&wire.Entry{FormatVersion: state.FormatVersion, UnixMicros: h.now.UnixMicro(), Writes: []*wire.ClientWrite{prepared}})
		require.NoError(b, err)
		require.Nil(b, effects.Results[0].Refusal)
	}
}

func confirmAllFacts(current *state.State) {
	for _, queue := range current.CopyPendingFacts().Queues {
		if queued := queue.ListFacts(); len(queued) > 0 {
			current.ConfirmFacts([]*wire.FactPosition{{Stream: uint32(queue.GetStream().ID), Number: queued[len(queued)-1].Number}})
		}
	}
}

func newSilentHarness(b *testing.B) *harness {
	h := newFleetHarness(b)
	h.controllers["a"].isConnected = false
	return h
}

func BenchmarkBatchBySize(b *testing.B) {
	for _, ruleCount := range benchsize.ListCases(1_000, 10_000, 100_000) {
		b.Run(fmt.Sprint(ruleCount), func(b *testing.B) {
			h := newSilentHarness(b)
			h.putDepots(newSizedDepot("big", bigChargerCount))
			h.requireSaved(newPriorityBatch(ruleCount))
			benchmarkWrites(b, h, newPriorityBatch(ruleCount))
		})
	}
}

func BenchmarkWideBatchByDepotCount(b *testing.B) {
	for _, depotCount := range benchsize.ListCases(400, 4_000) {
		b.Run(fmt.Sprint(depotCount), func(b *testing.B) {
			h := newSilentHarness(b)
			var depots []*wire.Depot
			for index := range depotCount {
				depots = append(depots, newSizedDepot(fmt.Sprint("depot", index), 1))
			}
			h.putDepots(depots...)
			write := newNumberedBatch("utility", "wide", rulebook.MaxWideRuleCount, nil)
			for index, operation := range write.GetRules().Operations {
				operation.Rule = newRule("utility", &wire.Scope{Labels: depots[index%depotCount].Labels})
			}
			benchmarkWrites(b, h, write)
		})
	}
}

func BenchmarkDepotEditByRuleCount(b *testing.B) {
	for _, ruleCount := range benchsize.ListCases(1_000, 10_000, 100_000) {
		b.Run(fmt.Sprint(ruleCount), func(b *testing.B) {
			h := newSilentHarness(b)
			original, edited := newSizedDepot("big", bigChargerCount), newSizedDepot("big", bigChargerCount)
			edited.Circuits[0].RatingAmps--
			h.putDepots(original)
			h.requireSaved(newPriorityBatch(ruleCount))
			loosening := newTopologyWrite(nil, original)
			loosening.GetTopology().AllowLoosening = true
			benchmarkWrites(b, h, newTopologyWrite(nil, edited), loosening)
		})
	}
}

// BenchmarkActivationByRuleCount opens and closes the daily window of all rules at once.
func BenchmarkActivationByRuleCount(b *testing.B) {
	for _, ruleCount := range benchsize.ListCases(1_000, 10_000, 100_000) {
		b.Run(fmt.Sprint(ruleCount), func(b *testing.B) {
			h := newSilentHarness(b)
			h.putDepots(newSizedDepot("big", bigChargerCount))
			write := newPriorityBatch(ruleCount)
			for _, operation := range write.GetRules().Operations {
				operation.Rule.Daily = &wire.DailyWindow{Start: "00:00", End: "12:00"}
			}
			h.requireSaved(write)
			for b.Loop() {
				h.now = h.now.Add(12 * time.Hour)
				h.applyEntry(&wire.Entry{})
			}
		})
	}
}
