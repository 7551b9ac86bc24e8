package node

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGovernorUsesAllProcessorsOnlyAroundSaturation(t *testing.T) {
	var g governor
	now := time.Unix(0, 0)
	for _, step := range []struct {
		elapsed            time.Duration
		usedCores          float64
		expectedIsParallel bool
	}{
		{governorPeriod, 0.6, false},
		{governorPeriod, 1, true},
		{governorPeriod, 0.1, true},
		{parallelHold, 3, true},
		{parallelHold, 1.2, false},
	} {
		now = now.Add(step.elapsed)
		g.observe(now, step.usedCores)
		require.Equal(t, step.expectedIsParallel, g.isParallel, step)
	}
}

func TestGovernorLowersGOMAXPROCSAndRestoresIt(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() { defer close(done); runGovernor(ctx) }()
	require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == 1 }, time.Minute, time.Millisecond)
	cancel()
	<-done
	require.Equal(t, ProcessorCount, runtime.GOMAXPROCS(0))
}
