package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
)

const (
	heapSampleInterval = 100 * time.Millisecond
	// collectorCoreFraction is the aim for the collector's CPU time. A collection takes all idle processors and delays each
	// hop through the process, and a change passes through about ten processes. See journal/collector-headroom.md.
	collectorCoreFraction = 0.01
	// The headroom is at least minHeadroomPercent of the live heap, and at most maxHeadroomPercent or smallHeapHeadroomBytes.
	minHeadroomPercent     = 35
	maxHeadroomPercent     = 300
	smallHeapHeadroomBytes = 32 << 20
	// It exceeds the runtime's defaultHeadroomPercent only up to the memory of the machine or container divided by memoryDivisor.
	defaultHeadroomPercent = 100
	memoryDivisor          = 16
	// Beyond that default it grows by maxGrowthBytes in each sample. The first use of a page can take 10 µs in a virtual machine,
	// and a busy store would otherwise allocate only new pages for several seconds.
	maxGrowthBytes = 2 << 20
	// runtimeMinHeapBytes is the least heap to which the runtime applies the percentage.
	runtimeMinHeapBytes = 4 << 20
	// allocationWindowCount samples give the allocation rate.
	allocationWindowCount = 20
	// After PostponeCollection, the headroom is at most maxBurstPercent for burstSampleCount samples.
	maxBurstPercent  = 400
	burstSampleCount = 10
)

// readMemoryBytes returns the memory of the machine, or the cgroup's limit if that is lower. It returns 0 if the first is unknown.
func readMemoryBytes() uint64 {
	memoryBytes, _ := memlimit.FromSystem()
	if limitBytes, err := memlimit.FromCgroup(); err == nil {
		return min(memoryBytes, limitBytes)
	}
	return memoryBytes
}

// heapSample has cumulative counters, and the size of the live heap and the stacks.
type heapSample struct {
	allocatedBytes, liveBytes, collectionCount uint64
	collectorSeconds                           float64
}

func readHeapSample() heapSample {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"},
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/total:cpu-seconds"},
	}
	metrics.Read(samples)
	return heapSample{
		allocatedBytes: samples[0].Value.Uint64(), liveBytes: samples[1].Value.Uint64() + samples[2].Value.Uint64(),
		collectionCount: samples[3].Value.Uint64(), collectorSeconds: samples[4].Value.Float64(),
	}
}

// adjustHeapHeadroom sets the collector's percentage until ctx ends, unless GOGC does. With the default, a node that allocates
// little keeps half of its memory for garbage, and a busy one with a large heap spends a twentieth of its time in collections.
func adjustHeapHeadroom(ctx context.Context, policy *batching.Policy) {
	if os.Getenv("GOGC") != "" {
		return
	}
	tuner := headroomTuner{memoryBytes: readMemoryBytes(), percent: defaultHeadroomPercent}
	for ticks := time.Tick(heapSampleInterval); ; {
		isChanged := false
		select {
		case <-ctx.Done():
			return
		case growthPercent := <-expectedGrowths:
			isChanged = tuner.addBurst(growthPercent)
		case <-ticks:
			isChanged = tuner.addSample(readHeapSample(), policy.GetScarcity())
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
	memoryBytes uint64
	// headroomBytes is the result of the latest sample.
	headroomBytes float64
	// secondsPerCollection is the CPU time of the latest collection, after which collected was taken.
	secondsPerCollection float64
	collected            heapSample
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

// addSample gives a scarce CPU the most headroom. A change by less than a quarter is ignored, because each stops the world.
func (t *headroomTuner) addSample(sample heapSample, scarcity float64) (isChanged bool) {
	oldest := &t.allocatedBytes[t.sampleCount%allocationWindowCount]
	bytesPerSecond := float64(sample.allocatedBytes-*oldest) / (allocationWindowCount * heapSampleInterval).Seconds()
	*oldest = sample.allocatedBytes
	if count := sample.collectionCount - t.collected.collectionCount; count > 0 {
		t.secondsPerCollection, t.collected = (sample.collectorSeconds-t.collected.collectorSeconds)/float64(count), sample
	}
	if t.sampleCount++; t.sampleCount <= t.burstEndCount {
		return false
	}

	baseBytes := float64(max(sample.liveBytes, runtimeMinHeapBytes))
	maxBytes := min(max(baseBytes*maxHeadroomPercent/100, smallHeapHeadroomBytes), float64(t.memoryBytes/memoryDivisor))
	maxBytes = max(min(maxBytes, t.headroomBytes+maxGrowthBytes), baseBytes*defaultHeadroomPercent/100)
	minBytes := baseBytes * (minHeadroomPercent + scarcity*(maxHeadroomPercent-minHeadroomPercent)) / 100
	t.headroomBytes = min(max(bytesPerSecond*t.secondsPerCollection/collectorCoreFraction, minBytes), maxBytes)
	percent := int(100 * t.headroomBytes / baseBytes)
	if isChanged = 4*max(percent-t.percent, t.percent-percent) >= t.percent; isChanged {
		t.percent = percent
	}
	return isChanged
}
