package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

const (
	heapSampleInterval = 100 * time.Millisecond
	// collectionInterval is the time between two collections that the heap's headroom aims at.
	collectionInterval = 4 * time.Second
	// The headroom is at least minHeadroomPercent of the live heap. It is at most the runtime's default, or
	// smallHeapHeadroomBytes if that is more.
	minHeadroomPercent     = 35
	defaultHeadroomPercent = 100
	smallHeapHeadroomBytes = 24 << 20
	// runtimeMinHeapBytes is the least heap to which the runtime applies the percentage.
	runtimeMinHeapBytes = 4 << 20
	// allocationWindowCount samples give the allocation rate.
	allocationWindowCount = 20
)

// adjustHeapHeadroom sets the collector's percentage until ctx ends, unless GOGC does. With the default, a node that allocates
// little keeps half of its memory for garbage. See journal/adaptive-batching.md.
func adjustHeapHeadroom(ctx context.Context, policy *batching.Policy) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	tuner := headroomTuner{percent: defaultHeadroomPercent}
	for wait.Sleep(ctx, heapSampleInterval) == nil {
		metrics.Read(samples)
		if tuner.addSample(samples[0].Value.Uint64(), samples[1].Value.Uint64()+samples[2].Value.Uint64(), policy.GetScarcity()) {
			debug.SetGCPercent(tuner.percent)
		}
	}
}

type headroomTuner struct {
	// allocatedBytes is a ring of the latest samples.
	allocatedBytes [allocationWindowCount]uint64
	sampleCount    int
	percent        int
}

// addSample takes the cumulative allocations, and the size of the live heap and the stacks. A scarce CPU gets the default
// headroom. A change by less than a quarter is ignored, because each stops the world.
func (t *headroomTuner) addSample(allocatedBytes, liveBytes uint64, scarcity float64) (isChanged bool) {
	oldest := &t.allocatedBytes[t.sampleCount%allocationWindowCount]
	bytesPerSecond := float64(allocatedBytes-*oldest) / (allocationWindowCount * heapSampleInterval).Seconds()
	*oldest = allocatedBytes
	t.sampleCount++

	baseBytes := float64(max(liveBytes, runtimeMinHeapBytes))
	headroomBytes := min(bytesPerSecond*collectionInterval.Seconds(), max(baseBytes, smallHeapHeadroomBytes))
	percent := int(max(100*headroomBytes/baseBytes, minHeadroomPercent+scarcity*(defaultHeadroomPercent-minHeadroomPercent)))
	if isChanged = 4*max(percent-t.percent, t.percent-percent) >= t.percent; isChanged {
		t.percent = percent
	}
	return isChanged
}
