package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
)

const (
	heapSampleInterval = 100 * time.Millisecond
	// The headroom of most roles is at least minHeadroomPercent of the live heap. It is at most the runtime's default, or
	// smallHeapHeadroomBytes if that is more.
	minHeadroomPercent     = 35
	defaultHeadroomPercent = 100
	smallHeapHeadroomBytes = 24 << 20
	// runtimeMinHeapBytes is the least heap to which the runtime applies the percentage.
	runtimeMinHeapBytes = 4 << 20
	// allocationWindowCount samples give the allocation rate.
	allocationWindowCount = 20
	// After PostponeCollection, the headroom is at most maxBurstPercent for burstSampleCount samples.
	maxBurstPercent  = 400
	burstSampleCount = 10
)

// headroomGoal is what a server's heap aims at while processors are spare.
type headroomGoal struct {
	collectionInterval time.Duration
	// minPercent is relative to the live heap.
	minPercent int
}

func getHeadroomGoal(role pki.Role) headroomGoal {
	switch role {
	case pki.RoleStore: // Most of its heap has no pointers, so its collections are cheap for their size. See journal/store-costs.md.
		return headroomGoal{time.Second, minHeadroomPercent}
	case pki.RoleGateway: // Gateways hold the most memory of all roles, and allocate little. See journal/cache-misses.md.
		return headroomGoal{2 * time.Second, 20}
	default:
		return headroomGoal{4 * time.Second, minHeadroomPercent}
	}
}

// adjustHeapHeadroom sets the collector's percentage until ctx ends, unless GOGC does. With the default, a node that allocates
// little keeps half of its memory for garbage. See journal/adaptive-batching.md.
func adjustHeapHeadroom(ctx context.Context, policy *batching.Policy, goal headroomGoal) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	tuner := headroomTuner{headroomGoal: goal, percent: defaultHeadroomPercent}
	for ticks := time.Tick(heapSampleInterval); ; {
		isChanged := false
		select {
		case <-ctx.Done():
			return
		case growthPercent := <-expectedGrowths:
			isChanged = tuner.addBurst(growthPercent)
		case <-ticks:
			metrics.Read(samples)
			isChanged = tuner.addSample(samples[0].Value.Uint64(), samples[1].Value.Uint64()+samples[2].Value.Uint64(), policy.GetScarcity())
		}
		if isChanged {
			debug.SetGCPercent(tuner.percent)
		}
	}
}

// expectedGrowths belongs to the process, like the collector's percentage.
var expectedGrowths = make(chan int, 1)

// PostponeCollection precedes urgent work that allocates growthPercent of the live heap within a second. It never blocks.
func PostponeCollection(growthPercent int) {
	select {
	case expectedGrowths <- growthPercent:
	default:
	}
}

type headroomTuner struct {
	headroomGoal
	// allocatedBytes is a ring of the latest samples.
	allocatedBytes [allocationWindowCount]uint64
	sampleCount    int
	percent        int
	// burstEndCount is the sampleCount up to which percent stays.
	burstEndCount int
}

// addBurst ignores a growth that rarely causes a collection.
func (t *headroomTuner) addBurst(growthPercent int) (isChanged bool) {
	if isChanged = growthPercent >= minHeadroomPercent/2; isChanged {
		t.percent, t.burstEndCount = max(min(t.percent+growthPercent, maxBurstPercent), t.percent), t.sampleCount+burstSampleCount
	}
	return isChanged
}

// addSample takes the cumulative allocations, and the size of the live heap and the stacks. A scarce CPU gets the default
// headroom. A change by less than a quarter is ignored, because each stops the world.
func (t *headroomTuner) addSample(allocatedBytes, liveBytes uint64, scarcity float64) (isChanged bool) {
	oldest := &t.allocatedBytes[t.sampleCount%allocationWindowCount]
	bytesPerSecond := float64(allocatedBytes-*oldest) / (allocationWindowCount * heapSampleInterval).Seconds()
	*oldest = allocatedBytes
	if t.sampleCount++; t.sampleCount <= t.burstEndCount {
		return false
	}

	baseBytes := float64(max(liveBytes, runtimeMinHeapBytes))
	headroomBytes := min(bytesPerSecond*t.collectionInterval.Seconds(), max(baseBytes, smallHeapHeadroomBytes))
	percent := int(max(100*headroomBytes/baseBytes, float64(t.minPercent)+scarcity*float64(defaultHeadroomPercent-t.minPercent)))
	if isChanged = 4*max(percent-t.percent, t.percent-percent) >= t.percent; isChanged {
		t.percent = percent
	}
	return isChanged
}
