package node

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestHeadroomFollowsTheCollectorsCostWithinTheMemory(t *testing.T) {
	tuner := headroomTuner{memoryBytes: 16 << 30, percent: defaultHeadroomPercent}
	var sample heapSample
	for _, phase := range []struct {
		name                           string
		duration                       time.Duration
		liveMiB, mibPerSecond          uint64
		secondsPerCollection, scarcity float64
		expectedPercent                int
	}{
		{"little garbage", 3 * time.Second, 100, 1, 0.1, 0, minHeadroomPercent},
		{"much garbage", 12 * time.Second, 100, 300, 0.1, 0, maxHeadroomPercent},
		{"moderate garbage", 3 * time.Second, 100, 15, 0.1, 0, 150},
		{"a heap with few pointers", 3 * time.Second, 100, 15, 0.04, 0, 60},
		{"a scarce CPU", 12 * time.Second, 100, 1, 0.1, 1, maxHeadroomPercent},
		{"a small heap", 3 * time.Second, 5, 50, 0.01, 0, 640},
		{"a sixteenth of the memory", 30 * time.Second, 500, 50, 1, 1, 200},
		{"a heap that needs the memory", 3 * time.Second, 4000, 50, 8, 1, defaultHeadroomPercent},
	} {
		countChanges := func(duration time.Duration) (changeCount int) {
			for range duration / heapSampleInterval {
				sample.allocatedBytes += phase.mibPerSecond << 20 / uint64(time.Second/heapSampleInterval)
				if tuner.addSample(sample, phase.scarcity) {
					changeCount++
				}
			}
			return changeCount
		}
		sample.liveBytes, sample.collectionCount = phase.liveMiB<<20, sample.collectionCount+2
		sample.collectorSeconds += 2 * phase.secondsPerCollection
		countChanges(phase.duration)
		assert.InEpsilon(t, phase.expectedPercent, tuner.percent, 0.3, phase.name)
		assert.Zero(t, countChanges(time.Minute), phase.name)
	}
}

func TestHeadroomReachesTheDefaultAtOnceAndThenGrowsSlowly(t *testing.T) {
	tuner := headroomTuner{memoryBytes: 64 << 30, percent: minHeadroomPercent}
	for range time.Second / heapSampleInterval {
		tuner.addSample(heapSample{liveBytes: 500 << 20}, 1)
		assert.Equal(t, defaultHeadroomPercent, tuner.percent)
	}
}

func TestHeapSampleCountsACollection(t *testing.T) {
	before := readHeapSample()
	runtime.GC()
	after := readHeapSample()
	assert.Greater(t, after.collectionCount, before.collectionCount)
	assert.Greater(t, after.collectorSeconds, before.collectorSeconds)
	assert.Greater(t, readMemoryBytes(), after.liveBytes)
}

func TestALargeBurstGetsItsHeadroomForASecond(t *testing.T) {
	tuner := headroomTuner{percent: minHeadroomPercent}
	assert.False(t, tuner.addBurst(5))
	assert.True(t, tuner.addBurst(100))
	for range burstSampleCount {
		assert.False(t, tuner.addSample(heapSample{liveBytes: 100 << 20}, 0))
	}
	assert.Equal(t, minHeadroomPercent+100, tuner.percent)
	assert.True(t, tuner.addSample(heapSample{liveBytes: 100 << 20}, 0))
	assert.Equal(t, minHeadroomPercent, tuner.percent)
	tuner.addBurst(10_000)
	assert.Equal(t, maxBurstPercent, tuner.percent)
}
