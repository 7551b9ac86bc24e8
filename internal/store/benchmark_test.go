package store_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// newChargerRules returns 400 depots of 150 chargers, and a rule for each charger.
func newChargerRules() (depots []*wire.Depot, operations []*wire.RuleOperation) {
	for depotNumber := range 400 {
		depot := newDepot(fmt.Sprintf("depot-%03d", depotNumber))
		depot.Chargers = nil
		for number := range 150 {
			id := fmt.Sprintf("%s-%03d", depot.Id, number)
			depot.Chargers = append(depot.Chargers, &wire.Charger{Id: id, Circuit: "root", MaxAmps: 32, MinAmps: 6, PhaseMask: 7})
			operations = append(operations, &wire.RuleOperation{
				Id: id, Rule: &wire.Rule{Tier: "operator", Scope: &wire.Scope{Charger: id}, ChargerMaxAmps: new(int32(16))},
			})
		}
		depots = append(depots, depot)
	}
	return depots, operations
}

// BenchmarkSafetyWriteBesideBatches submits 60,000 charger rules at once in each
// iteration, and measures the safety writes that are sent meanwhile.
func BenchmarkSafetyWriteBesideBatches(b *testing.B) {
	for _, batchSize := range []int{150, 1000, 60_000} {
		b.Run(fmt.Sprintf("batch=%d", batchSize), func(b *testing.B) {
			c := newCluster(b, 3)
			depots, operations := newChargerRules()
			c.saveWrite(newTopologyWrite(depots...))
			var latencies []time.Duration
			for b.Loop() {
				latencies = append(latencies, c.measureSafetyWrites(operations, batchSize)...)
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "safety-p50-ms")
			b.ReportMetric(latencies[len(latencies)-1].Seconds()*1e3, "safety-max-ms")
		})
	}
}

func (c *cluster) measureSafetyWrites(operations []*wire.RuleOperation, batchSize int) (latencies []time.Duration) {
	var batches sync.WaitGroup
	for batch := range slices.Chunk(operations, batchSize) {
		batches.Go(func() {
			_, err := c.api.Write(c.t.Context(), &wire.Write{TokenId: "admin", Change: &wire.Write_Rules{Rules: &wire.RuleBatch{Operations: batch}}})
			assert.NoError(c.t, err)
		})
	}
	done := make(chan struct{})
	go func() {
		batches.Wait()
		close(done)
	}()
	cut := newCreateWrite("cut", "safety")
	cut.GetRules().Operations[0].IfVersion = nil
	for {
		start := time.Now()
		_, err := c.api.Write(c.t.Context(), cut)
		require.NoError(c.t, err)
		latencies = append(latencies, time.Since(start))
		select {
		case <-done:
			return latencies
		default:
		}
	}
}
