package governor

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadSelectsAllProcessorsOnlyAroundSaturation(t *testing.T) {
	defer runtime.GOMAXPROCS(ProcessorCount)
	var g governor
	now := time.Unix(0, 0)
	for _, step := range []struct {
		elapsed          time.Duration
		usedCores        float64
		schedulingDelay  time.Duration
		expectedIsSerial bool
	}{
		{samplePeriod, 0.6, time.Millisecond, true},
		{samplePeriod, 1, 0, false},
		{samplePeriod, 0.1, 0, false},
		{holdDuration, 1.2, 0, true},
		{samplePeriod, 0.5, 2 * maxSchedulingDelay, false},
		{holdDuration, 4.5, 0, false},
		{holdDuration, 1.2, 0, false},
		{holdDuration, 0.1, 0, true},
	} {
		now = now.Add(step.elapsed)
		g.observeLoad(now, step.usedCores, step.schedulingDelay)
		require.Equal(t, step.expectedIsSerial, g.isSerial, step)
	}
}

// startGovernor returns once the process runs on one processor.
func startGovernor(t *testing.T) (stop func()) {
	if ProcessorCount == 1 {
		t.Skip("GOMAXPROCS is 1")
	}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() { defer close(done); Run(ctx) }()
	stop = func() { cancel(); <-done }
	t.Cleanup(stop)
	waitUntilSerial(t)
	return stop
}

func waitUntilSerial(t *testing.T) {
	require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == 1 }, time.Minute, time.Millisecond)
}

func TestRunRestoresGOMAXPROCS(t *testing.T) {
	stop := startGovernor(t)
	stop()
	require.Equal(t, ProcessorCount, runtime.GOMAXPROCS(0))
}

func TestExpectBurstSwitchesAtOnce(t *testing.T) {
	process.observeLoad(time.Now().Add(burstDuration), 0, 0)
	require.Equal(t, 1, runtime.GOMAXPROCS(0))
	ExpectBurst()
	require.Equal(t, ProcessorCount, runtime.GOMAXPROCS(0))
}

func TestRunParallelKeepsAllProcessorsUntilTheTaskReturns(t *testing.T) {
	startGovernor(t)
	RunParallel(func() {
		time.Sleep(2 * burstDuration)
		require.Equal(t, ProcessorCount, runtime.GOMAXPROCS(0))
	})
	waitUntilSerial(t)
}

var garbage []byte

func TestGovernorCollectsBeforeTheRuntimeDoes(t *testing.T) {
	const liveBytes = 64 << 20
	live := make([]byte, liveBytes)
	defer runtime.KeepAlive(live)
	runtime.GC()
	startGovernor(t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for after.NumGC <= before.NumGC {
		garbage = make([]byte, liveBytes/200)
		time.Sleep(samplePeriod)
		runtime.ReadMemStats(&after)
	}
	require.Greater(t, after.NumForcedGC, before.NumForcedGC)
}
