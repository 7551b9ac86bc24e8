package state_test

import (
	"io"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// encodeKeyedWrites returns one entry with a keyed rule write for each charger.
func encodeKeyedWrites(b *testing.B, chargers []*wire.Charger) []byte {
	entry := &wire.Entry{FormatVersion: state.FormatVersion}
	for _, charger := range chargers {
		write := newRuleWrite("operator", "cap-"+charger.Id, newRule("operator", &wire.Scope{Charger: charger.Id}))
		write.IdempotencyKey = strconv.FormatUint(rand.Uint64(), 16)
		entry.Writes = append(entry.Writes, newEntry(b, write).Writes...)
	}
	data, err := entry.MarshalVT()
	require.NoError(b, err)
	return data
}

// BenchmarkTenTimesTheFleet creates and then replaces the rules of 600,000 chargers
// in random order. It then times a garbage collection and a snapshot.
func BenchmarkTenTimesTheFleet(b *testing.B) {
	const writesPerEntry = 10
	h := newHarness(b)
	h.connectController("a", 1).isConnected = false
	var chargers []*wire.Charger
	fleet := newFleet(4000, 150)
	for start := 0; start < len(fleet); start += 1000 {
		h.putDepots(fleet[start : start+1000]...)
	}
	for _, depot := range fleet {
		chargers = append(chargers, depot.Chargers...)
	}
	replaceRules := func() (applyTime time.Duration) {
		rand.Shuffle(len(chargers), func(i, j int) { chargers[i], chargers[j] = chargers[j], chargers[i] })
		for start := 0; start < len(chargers); start += writesPerEntry {
			entry := &wire.Entry{}
			require.NoError(b, entry.UnmarshalVT(encodeKeyedWrites(b, chargers[start:start+writesPerEntry])))
			applyTime += measureDuration(func() {
				if _, err := h.state.Apply(entry); err != nil {
					b.Fatal(err)
				}
			})
		}
		return applyTime
	}
	createTime := replaceRules()
	for b.Loop() {
		b.ReportMetric(float64(createTime)/float64(len(chargers)), "create-ns/write")
		b.ReportMetric(float64(replaceRules())/float64(len(chargers)), "apply-ns/write")
	}
	runtime.GC()
	b.ReportMetric(measureDuration(runtime.GC).Seconds()*1e3, "gc-ms")
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
	b.ReportMetric(measureDuration(func() { require.NoError(b, h.state.TakeSnapshot().Encode(io.Discard)) }).Seconds()*1e3, "snapshot-ms")
}

func measureDuration(run func()) time.Duration {
	start := time.Now()
	run()
	return time.Since(start)
}
