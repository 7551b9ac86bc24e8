package reconciler_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

// measureAllocatedBytes counts the whole process, so its callers must not be parallel tests.
func measureAllocatedBytes(action func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	action()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestPlanningScheduledCapsDoesNotCopyTheFleetsRules(t *testing.T) {
	measurePlanning := func(ruleCount int) uint64 {
		f := newFixture(t, reconciler.DefaultConfig, 64, "a")
		for index := range ruleCount {
			f.putRule(&wire.Rule{Id: fmt.Sprint("active-", index), Tier: "operator", Scope: &wire.Scope{Fleet: true}, MaxAmps: new(int32(100 + index))})
		}
		for index := range 4 {
			f.putRule(&wire.Rule{
				Id: fmt.Sprint("scheduled-", index), Tier: "utility", Scope: &wire.Scope{Fleet: true}, MaxAmps: new(int32(24 - index)),
				StartUnixMicros: new(int64(f.readStoreClock().Add(time.Duration(10+index) * time.Second))),
			})
		}
		f.clearLogs()
		allocatedBytes := measureAllocatedBytes(func() { f.run(time.Second) })
		require.Len(t, f.deliveries[len(f.deliveries)-1].Frame.Grant.Steps, 4)
		return allocatedBytes
	}
	require.Less(t, measurePlanning(990), 2*measurePlanning(1))
}

func TestReadingsOfOneStepShareOnePassOverTheDepot(t *testing.T) {
	measureBytesPerReading := func(circuitCount int) uint64 {
		f := newEmptyFixture(t, reconciler.DefaultConfig, int32(50*circuitCount))
		for index := range circuitCount {
			f.depot.Circuits = append(f.depot.Circuits, &wire.Circuit{Id: fmt.Sprint("panel-", index), Parent: "main", RatingAmps: 40, MaxBaseLoadAmps: 30})
		}
		f.addCharger("a")
		f.takeOver()
		f.run(time.Second)
		allocatedBytes := measureAllocatedBytes(func() {
			for index, circuit := range f.depot.Circuits[1:] {
				reading := &wire.Reading{CircuitId: circuit.Id, Amps: []int32{100, 100, 100}, Revision: f.state.GetRevision() + uint64(1+index)}
				f.owner.HandleReadings(f.now, f.timeline.DateReadings([]*wire.Reading{reading}))
			}
			f.run(stepDuration)
		})
		f.run(time.Second)
		f.requireLimits(0)
		return allocatedBytes / uint64(circuitCount)
	}
	require.Less(t, measureBytesPerReading(1500), 2*measureBytesPerReading(15))
}

func TestStalledClockCausesAtMostAFewWritesASecond(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
	f.putRule(&wire.Rule{
		Id: "night", Tier: "utility", Scope: &wire.Scope{Fleet: true}, MaxAmps: new(int32(24)),
		StartUnixMicros: new(int64(f.readStoreClock().Add(20 * time.Second))),
	})
	f.run(2 * time.Second)
	// The step of a now waits for headroom, so every committed write reviews its record.
	f.devices["b"].dropsDownlink = true
	f.setDemand("b", 0)
	f.clearLogs()
	for f.stallDuration < 10*time.Second {
		f.stallDuration += stepDuration
		f.advance(0)
	}
	require.LessOrEqual(t, f.writeCount, 20, "one write a second for each charger")
}
