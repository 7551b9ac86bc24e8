package state_test

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/schema"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/testbed/benchsize"
)

// peakSource generates the entries of the workload peak: keyed rule writes and the owners' ceiling writes, Zipf over the depots.
type peakSource struct {
	harness     *harness
	random      *rand.Rand
	fleet       []*wire.Depot
	epochs      []uint64
	writeNumber uint64
}

// The measured shape of peak's log.
const (
	writesPerEntry       = 10
	depotWritesPerEntry  = 3
	recordsPerDepotWrite = 10
	changesPerSnapshot   = 200_000
)

func newPeakSource(b *testing.B, depotCount int) *peakSource {
	source := &peakSource{harness: newHarness(b), random: rand.New(rand.NewPCG(1, 2)), fleet: newFleet(depotCount, 150)}
	h := source.harness
	h.connectController("a", 1).isConnected = false
	for depots := range slices.Chunk(source.fleet, 400) {
		source.epochs = append(source.epochs, slices.Repeat([]uint64{h.requireSaved(newTopologyWrite(nil, depots...))}, len(depots))...)
		var operations []*wire.RuleOperation
		for _, depot := range depots {
			for _, charger := range depot.Chargers {
				operations = append(operations, &wire.RuleOperation{Id: "cap." + charger.Id, Rule: newRule("operator", &wire.Scope{Charger: charger.Id})})
			}
		}
		h.requireSaved(newBatch("operator", operations...))
	}
	return source
}

func (s *peakSource) drawDepotIndex() int {
	return int(math.Pow(float64(len(s.fleet)+1), s.random.Float64())) - 1
}

func (s *peakSource) drawWrite() *wire.Write {
	depot := s.fleet[s.drawDepotIndex()]
	chargerID, circuitID := depot.Chargers[s.random.IntN(len(depot.Chargers))].Id, depot.Circuits[s.random.IntN(len(depot.Circuits))].Id
	switch kind := s.random.Float64(); {
	case kind < 0.1:
		return newRuleWrite("safety", "safety."+depot.Id+"."+circuitID, newRule("safety", &wire.Scope{Depot: depot.Id, Circuit: circuitID}))
	case kind < 0.3:
		return newRuleWrite("utility", "utility."+depot.Id, newRule("utility", &wire.Scope{Depot: depot.Id}))
	case kind < 0.65:
		return newRuleWrite("operator", "priority."+chargerID, &wire.Rule{Tier: "operator", Scope: &wire.Scope{Charger: chargerID}, Priority: new(s.random.Int32N(10))})
	}
	return newRuleWrite("operator", "cap."+chargerID, newRule("operator", &wire.Scope{Charger: chargerID}))
}

// encodeEntries returns an api node's entry and a controller's.
func (s *peakSource) encodeEntries(b *testing.B) (encoded [][]byte) {
	h := s.harness
	h.now = h.now.Add(200 * time.Microsecond)
	writes, ceilings := &wire.Entry{}, &wire.Entry{}
	for range writesPerEntry {
		s.writeNumber++
		write := s.drawWrite()
		write.IdempotencyKey, write.CallUnixMicros, write.ClientSchema = strconv.FormatUint(s.random.Uint64(), 16), h.now.UnixMicro(), schema.Latest
		prepared := newEntry(b, write).Writes[0]
		prepared.ClientId, prepared.Sequence, prepared.OldestPendingSequence = 1, s.writeNumber, s.writeNumber-min(s.writeNumber, 100)
		writes.Writes = append(writes.Writes, prepared)
	}
	for offset := range uint64(depotWritesPerEntry) {
		index := s.drawDepotIndex()
		write := &wire.DepotWrite{DepotId: s.fleet[index].Id, Epoch: s.epochs[index], Number: s.writeNumber + offset}
		for range recordsPerDepotWrite {
			write.Records = append(write.Records, &wire.ChargerRecord{Index: s.random.Uint32N(150), TargetAmps: 12, LimitCeilingAmps: 16, DemandMaxAmps: 32, Responsive: true})
		}
		ceilings.DepotWrites = append(ceilings.DepotWrites, write)
	}
	for _, entry := range []*wire.Entry{writes, ceilings} {
		entry.FormatVersion, entry.UnixMicros = state.FormatVersion, h.now.UnixMicro()
		data, err := entry.MarshalVT()
		require.NoError(b, err)
		encoded = append(encoded, data)
	}
	return encoded
}

// applyChanges decodes and applies the entries in groups, as a follower does.
func (s *peakSource) applyChanges(b *testing.B, changeCount int) (decodeTime, applyTime time.Duration) {
	const groupLength = 10
	current := s.harness.state
	for range changeCount / writesPerEntry / groupLength {
		var encoded [][]byte
		for range groupLength {
			encoded = append(encoded, s.encodeEntries(b)...)
		}
		entries := make([]*wire.Entry, len(encoded))
		decodeTime += measureDuration(func() {
			for index, data := range encoded {
				entries[index] = &wire.Entry{}
				require.NoError(b, entries[index].UnmarshalVT(data))
			}
		})
		applyTime += measureDuration(func() {
			require.NoError(b, current.ApplyGroup(entries, func(effects *state.Effects) {
				if slices.ContainsFunc(effects.Results, func(result *wire.WriteResult) bool { return result.Refusal != nil }) {
					b.Fatal(effects.Results)
				}
			}))
		})
		if s.writeNumber%50_000 == 0 {
			confirmAllFacts(current)
		}
		if s.writeNumber%changesPerSnapshot == 0 {
			applyTime += measureDuration(func() { current.TakeSnapshot() })
		}
	}
	return decodeTime, applyTime
}

// BenchmarkTenTimesTheFleet applies peak to 600,000 chargers whose tables of idempotency keys are full. It then times a
// garbage collection, a snapshot, a checksum and the load of that snapshot.
func BenchmarkTenTimesTheFleet(b *testing.B) {
	depotCount, changeCount := benchsize.Select(4000, 40), benchsize.Select(400_000, 2_000)
	source := newPeakSource(b, depotCount)
	source.applyChanges(b, 2*changeCount)
	var decodeTime, applyTime time.Duration
	for b.Loop() {
		decodeTime, applyTime = source.applyChanges(b, changeCount)
	}
	b.ReportMetric(float64(decodeTime)/float64(changeCount), "decode-ns/change")
	b.ReportMetric(float64(applyTime)/float64(changeCount), "apply-ns/change")
	runtime.GC()
	b.ReportMetric(measureDuration(runtime.GC).Seconds()*1e3, "gc-ms")
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
	current := source.harness.state
	b.ReportMetric(measureDuration(func() { require.NoError(b, current.TakeSnapshot().Encode(io.Discard)) }).Seconds()*1e3, "snapshot-ms")
	b.ReportMetric(measureDuration(func() { computeChecksum(b, current) }).Seconds()*1e3, "checksum-ms")
	var snapshot bytes.Buffer
	require.NoError(b, current.TakeSnapshot().Encode(&snapshot))
	b.ReportMetric(float64(snapshot.Len()>>20), "snapshot-MiB")
	b.ReportMetric(measureDuration(func() {
		_, _, err := state.Decode(snapshot.Bytes())
		require.NoError(b, err)
	}).Seconds()*1e3, "load-ms")
}

func measureDuration(run func()) time.Duration {
	start := time.Now()
	run()
	return time.Since(start)
}
