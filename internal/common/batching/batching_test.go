package batching

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// recordFlushes returns the times of the flushes that run causes, since the policy's creation.
func recordFlushes(t *testing.T, scarcity float64, run func(*Trigger)) (flushTimes []time.Duration) {
	synctest.Test(t, func(*testing.T) {
		var mutex sync.Mutex
		startTime := time.Now()
		run(NewPolicy(scarcity).NewTrigger(func() {
			mutex.Lock()
			defer mutex.Unlock()
			flushTimes = append(flushTimes, time.Since(startTime))
		}))
		time.Sleep(time.Second)
	})
	return flushTimes
}

func TestTriggerDoesNotWaitWithSpareProcessors(t *testing.T) {
	assert.Equal(t, []time.Duration{0, 0}, recordFlushes(t, 0, func(trigger *Trigger) {
		trigger.Request(Commit)
		trigger.Request(Commit)
	}))
	assert.Zero(t, NewPolicy(minWaitingScarcity).GetInterval(Commit))
	flushCount := 0
	(*Policy)(nil).NewTrigger(func() { flushCount++ }).Request(Commit)
	assert.Equal(t, 1, flushCount)
}

func TestTriggerFlushesOnceInEachInterval(t *testing.T) {
	interval := time.Duration(Routine) / 2
	assert.Equal(t, []time.Duration{0, interval, 2 * interval, 100 * interval}, recordFlushes(t, 0.75, func(trigger *Trigger) {
		for range 5 {
			trigger.Request(Routine)
			time.Sleep(interval * 2 / 5)
		}
		time.Sleep(98 * interval)
		trigger.Request(Routine)
	}))
}

func TestSafetyRequestShortensTheWait(t *testing.T) {
	assert.Equal(t, []time.Duration{0, time.Duration(Safety)}, recordFlushes(t, 1, func(trigger *Trigger) {
		for _, class := range []Class{Commit, Commit, Safety, Commit} {
			trigger.Request(class)
		}
	}))
	assert.Equal(t, []time.Duration{0, time.Duration(Routine)}, recordFlushes(t, 1, func(trigger *Trigger) {
		trigger.Request(Commit)
		trigger.Request(Commit)
		time.Sleep(time.Duration(Routine))
		trigger.Request(Safety)
	}))
}

func TestLoopWaitsUntilTheIntervalEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		epoch, policy := time.Now(), NewPolicy(1)
		time.Sleep(time.Duration(Routine) / 4)
		policy.WaitForNextBatch(Routine, time.Now())
		assert.Equal(t, time.Duration(Routine), time.Since(epoch))
		policy.WaitForNextBatch(Routine, epoch)
		assert.Equal(t, time.Duration(Routine), time.Since(epoch), "the batch has taken the whole interval")
	})
}

func TestScarcitySettlesWithoutOscillation(t *testing.T) {
	for _, unbatchedUtilization := range []float64{0.7, 0.9, 1.2, 2} {
		var filter scarcityFilter
		var scarcity float64
		for sampleIndex := range 100 {
			// The longest intervals halve the CPU time, and the first fifth of them gives half of that gain.
			fraction := float64(Routine.ComputeInterval(scarcity)) / float64(Routine)
			next := filter.addSample(min(unbatchedUtilization*(1-2*fraction/(1+3*fraction)), 1))
			if sampleIndex > 20 {
				require.InDelta(t, scarcity, next, 0.01, "utilization %v, sample %d", unbatchedUtilization, sampleIndex)
			}
			scarcity = next
		}
		assert.Positive(t, scarcity)
		for range 2 * time.Second / sampleInterval {
			scarcity = filter.addSample(spareUtilization)
		}
		assert.Zero(t, scarcity, "2 s after the load has ended")
	}
}

func TestUtilizationIsThatOfTheScarcerResource(t *testing.T) {
	previous := cpuTimes{time.Unix(10, 0), 1, map[int]float64{0: 5, 1: 5}}
	current := cpuTimes{time.Unix(12, 0), 2.5, map[int]float64{0: 6, 1: 6.5, 2: 100}}
	assert.InDelta(t, 0.375, current.computeUtilization(previous, 4), 1e-9)
	assert.InDelta(t, 0.75, current.computeUtilization(previous, 1), 1e-9)
}

func TestCPUTimesCoverTheAllowedCPUs(t *testing.T) {
	times, err := readCPUTimes()
	require.NoError(t, err)
	assert.Len(t, times.idleSeconds, runtime.NumCPU())
	assert.Positive(t, times.processSeconds)
}

func TestIdleTimeIncludesWaitsForTheDisk(t *testing.T) {
	var allowedCPUs unix.CPUSet
	allowedCPUs.Set(1)
	idleSeconds, err := parseIdleSeconds("cpu  9 9 9 900 90 9\ncpu0 1 2 3 400 50 6\ncpu1 1 2 3 500 25 6\nintr 1 0 0\n", &allowedCPUs)
	require.NoError(t, err)
	assert.Equal(t, map[int]float64{1: 5.25}, idleSeconds)
}

func BenchmarkReadCPUTimes(b *testing.B) {
	for b.Loop() {
		_, err := readCPUTimes()
		require.NoError(b, err)
	}
}
