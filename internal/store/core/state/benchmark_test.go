package state_test

import (
	"io"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// newFullHarness has 60,000 chargers with one rule each, and returns a batch that
// replaces those rules.
func newFullHarness(t testingT) (*harness, *wire.Write) {
	h := newHarness(t)
	h.connectController("a", 1).isConnected = false
	fleet := newFleet(400, 150)
	h.putDepots(fleet...)
	var operations []*wire.RuleOperation
	for _, depot := range fleet {
		for _, charger := range depot.Chargers {
			operations = append(operations, &wire.RuleOperation{Id: "cap-" + charger.Id, Rule: newRule("operator", &wire.Scope{Charger: charger.Id})})
		}
	}
	batch := newBatch("operator", operations...)
	h.requireSaved(batch)
	return h, batch
}

func newEntry(b testing.TB, write *wire.Write) *wire.Entry {
	prepared, refusal := state.PrepareWrite(write.CloneVT())
	require.Nil(b, refusal)
	return &wire.Entry{FormatVersion: state.FormatVersion, Writes: []*wire.ClientWrite{prepared}}
}

func BenchmarkApplyBatchOf60000Rules(b *testing.B) {
	h, batch := newFullHarness(b)
	for b.Loop() {
		b.StopTimer()
		entry := newEntry(b, batch)
		b.StartTimer()
		_, err := h.state.Apply(entry)
		require.NoError(b, err)
	}
}

func BenchmarkCreate60000Rules(b *testing.B) {
	h, batch := newFullHarness(b)
	deletion := batch.CloneVT()
	for _, operation := range deletion.GetRules().Operations {
		operation.Rule = nil
	}
	for b.Loop() {
		b.StopTimer()
		h.requireSaved(deletion)
		entry := newEntry(b, batch)
		b.StartTimer()
		_, err := h.state.Apply(entry)
		require.NoError(b, err)
	}
}

func BenchmarkApplyOneRule(b *testing.B) {
	h, batch := newFullHarness(b)
	operations := batch.GetRules().Operations
	entries := make([]*wire.Entry, b.N)
	for index := range entries {
		write := newBatch("operator", operations[rand.IntN(len(operations))])
		write.IdempotencyKey = strconv.Itoa(index)
		entries[index] = newEntry(b, write)
	}
	b.ResetTimer()
	for _, entry := range entries {
		if _, err := h.state.Apply(entry); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkTakeSnapshot(b *testing.B) {
	h, _ := newFullHarness(b)
	for b.Loop() {
		h.state.TakeSnapshot()
	}
}

func BenchmarkEncodeSnapshot(b *testing.B) {
	h, _ := newFullHarness(b)
	snapshot := h.state.TakeSnapshot()
	for b.Loop() {
		require.NoError(b, snapshot.Encode(io.Discard))
	}
}

func BenchmarkTakeOverFleet(b *testing.B) {
	h, _ := newFullHarness(b)
	for incarnation := uint64(2); b.Loop(); incarnation++ {
		h.applyCommand(wire.ControllerCommand_ACTION_REGISTER, state.ControllerID{Name: "a", Incarnation: incarnation})
	}
}

// A script that reuses one idempotency key for calls that are all refused must not slow the applier.
func BenchmarkRefuseCallsWithOneKey(b *testing.B) {
	h := newFleetHarness(b)
	deletion := newRuleWrite("operator", "missing", nil)
	deletion.IdempotencyKey = "key"
	entry := newEntry(b, deletion)
	for b.Loop() {
		entry.Writes[0].Write.CallUnixMicros++
		_, err := h.state.Apply(entry)
		require.NoError(b, err)
	}
}
