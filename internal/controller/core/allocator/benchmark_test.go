package allocator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/testbed/benchsize"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

const (
	// evictionBytes is twice a core's L2 cache. A controller does enough other
	// work between two allocations of a depot to evict it from there.
	evictionBytes  = 2 << 20
	cacheLineBytes = 64
	// A longer call was descheduled, and is left out of the mean.
	maxCallDuration = 500 * time.Microsecond
)

// BenchmarkReplay replays a workload's rule changes and plug events over the
// whole fleet, and reports the mean time of the allocations that they cause.
// The warm-up saves a rule for most chargers of the popular depots.
func BenchmarkReplay(b *testing.B) {
	for _, config := range []workload.Config{
		{Name: workload.Peak, Seed: 1, Scale: benchsize.Select(1, 0.02), WarmUp: 10 * time.Second, Duration: 4 * time.Second},
		{Name: workload.Flip, Seed: 1, Scale: benchsize.Select(1, 0.02), Duration: 30 * time.Second},
	} {
		load, err := workload.Generate(config)
		require.NoError(b, err)
		b.Run(config.Name+"/cold", func(b *testing.B) { measureReplay(b, load, make([]byte, evictionBytes)) })
		b.Run(config.Name+"/warm", func(b *testing.B) { measureReplay(b, load, nil) })
	}
}

func measureReplay(b *testing.B, load *workload.Workload, evictionBuffer []byte) {
	var total time.Duration
	var callCount, chargerCount, changeCount float64
	for b.Loop() {
		fleet := newReplayFleet(load)
		for event, err := range load.Events {
			require.NoError(b, err)
			for _, depot := range fleet.applyEvent(event) {
				if event.OffsetMicros < 0 {
					depot.allocate()
					continue
				}
				previous := slices.Clone(depot.targets)
				for offset := 0; offset < len(evictionBuffer); offset += cacheLineBytes {
					evictionBuffer[offset]++
				}
				start := time.Now()
				depot.allocate()
				if duration := time.Since(start); duration <= maxCallDuration {
					total, callCount, chargerCount = total+duration, callCount+1, chargerCount+float64(len(previous))
					if !slices.Equal(previous, depot.targets) {
						changeCount++
					}
				}
			}
		}
	}
	b.ReportMetric(float64(total)/callCount, "ns/op")
	b.ReportMetric(chargerCount/callCount, "chargers/op")
	b.ReportMetric(changeCount/callCount, "changed/op")
}

type replayDepot struct {
	layout    *layout.Layout
	limits    *policy.Policy
	allocator *allocator.Allocator
	demands   []allocator.Demand
	targets   []unit.Amps
}

func (d *replayDepot) allocate() {
	d.allocator.Allocate(&d.limits.Limits, d.demands, nil, d.targets)
}

type replayFleet struct {
	depots []*replayDepot
	// depotsByID has the ids of depots and of chargers as keys.
	depotsByID     map[string]*replayDepot
	depotsByRuleID map[string][]*replayDepot
}

func newReplayFleet(load *workload.Workload) *replayFleet {
	fleet := &replayFleet{depotsByID: map[string]*replayDepot{}, depotsByRuleID: map[string][]*replayDepot{}}
	for _, config := range load.Fleet.Depots {
		compiled, count := layout.New(wire.EncodeDepot(&config), nil), len(config.Chargers)
		depot := &replayDepot{compiled, policy.New(compiled, nil), allocator.New(compiled), make([]allocator.Demand, count), make([]unit.Amps, count)}
		fleet.depots, fleet.depotsByID[config.ID] = append(fleet.depots, depot), depot
		for _, charger := range config.Chargers {
			fleet.depotsByID[charger.ID] = depot
		}
	}
	for _, event := range load.Setup {
		fleet.applyEvent(event)
	}
	for _, depot := range fleet.depots {
		depot.allocate()
	}
	return fleet
}

// applyEvent returns the depots whose inputs changed.
func (f *replayFleet) applyEvent(event workload.Event) []*replayDepot {
	switch {
	case event.Put != nil:
		return f.applyBatch(&workload.RuleBatch{Put: []workload.RulePut{*event.Put}})
	case event.Delete != nil:
		return f.applyBatch(&workload.RuleBatch{Delete: []string{event.Delete.ID}})
	case event.Batch != nil:
		return f.applyBatch(event.Batch)
	}
	depot := f.depotsByID[event.Depot]
	index, _ := depot.layout.FindCharger(event.Charger.ID)
	depot.demands[index] = allocator.Demand{MaxAmps: unit.Amps(*event.Charger.DemandMaxAmps), EnergyWh: *event.Charger.SessionEnergyWh}
	return []*replayDepot{depot}
}

func (f *replayFleet) applyBatch(batch *workload.RuleBatch) (changed []*replayDepot) {
	for _, put := range batch.Put {
		depots := f.depots
		if !put.Scope.Fleet {
			depots = []*replayDepot{f.depotsByID[put.Scope.Depot+put.Scope.Charger]}
		}
		f.depotsByRuleID[put.ID] = depots
		for _, depot := range depots {
			if depot.limits.Put(wire.EncodeRule(put.ID, &put.Rule)) {
				changed = append(changed, depot)
			}
		}
	}
	for _, id := range batch.Delete {
		for _, depot := range f.depotsByRuleID[id] {
			if depot.limits.Delete(id) {
				changed = append(changed, depot)
			}
		}
	}
	return slices.Compact(changed) // A batch lists a depot's operations together.
}
