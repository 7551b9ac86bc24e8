package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
)

func TestHeadroomFollowsTheAllocationRateAndTheScarcity(t *testing.T) {
	tuner, allocatedBytes := headroomTuner{headroomGoal: getHeadroomGoal(pki.RoleController), percent: defaultHeadroomPercent}, uint64(0)
	run := func(duration time.Duration, liveMiB, mibPerSecond uint64, scarcity float64) (changeCount int) {
		for range duration / heapSampleInterval {
			allocatedBytes += mibPerSecond << 20 / uint64(time.Second/heapSampleInterval)
			if tuner.addSample(allocatedBytes, liveMiB<<20, scarcity) {
				changeCount++
			}
		}
		return changeCount
	}
	for _, phase := range []struct {
		name                  string
		duration              time.Duration
		liveMiB, mibPerSecond uint64
		scarcity              float64
		expectedPercent       int
	}{
		{"little garbage", 3 * time.Second, 100, 1, 0, minHeadroomPercent},
		{"a takeover", 2 * heapSampleInterval, 100, 300, 0, defaultHeadroomPercent},
		{"moderate garbage", 3 * time.Second, 100, 15, 0, 60},
		{"a scarce CPU", 3 * time.Second, 100, 1, 1, defaultHeadroomPercent},
		{"a small heap", 3 * time.Second, 8, 50, 0, 300},
	} {
		run(phase.duration, phase.liveMiB, phase.mibPerSecond, phase.scarcity)
		assert.InEpsilon(t, phase.expectedPercent, tuner.percent, 0.25, phase.name)
		assert.Zero(t, run(time.Minute, phase.liveMiB, phase.mibPerSecond, phase.scarcity), phase.name)
	}
}

func TestALargeBurstGetsItsHeadroomForASecond(t *testing.T) {
	tuner := headroomTuner{headroomGoal: getHeadroomGoal(pki.RoleController), percent: minHeadroomPercent}
	assert.False(t, tuner.addBurst(5))
	assert.True(t, tuner.addBurst(100))
	for range burstSampleCount {
		assert.False(t, tuner.addSample(0, 100<<20, 0))
	}
	assert.Equal(t, minHeadroomPercent+100, tuner.percent)
	assert.True(t, tuner.addSample(0, 100<<20, 0))
	assert.Equal(t, minHeadroomPercent, tuner.percent)
	tuner.addBurst(10_000)
	assert.Equal(t, maxBurstPercent, tuner.percent)
}
