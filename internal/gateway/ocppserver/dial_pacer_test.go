package ocppserver

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
)

func TestRedialsProbeAFailedCSMSAndSpeedUpWhenItAnswers(t *testing.T) {
	for name, test := range map[string]struct {
		laterErr         error
		scarcity         float64
		expectedInterval time.Duration
	}{
		"still down":           {syscall.ECONNREFUSED, 0, probeInterval},
		"out of ports":         {errNoLocalPort, 0, probeInterval},
		"up":                   {nil, 0, minRedialInterval},
		"up with a scarce CPU": {nil, 1, time.Duration(batching.Routine)},
		"refusing":             {refusalError{syscall.EACCES}, 0, minRedialInterval},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			pacer, policy := newDialPacer(), batching.NewPolicy(test.scarcity)
			var dialCount atomic.Int64
			var hasChanged atomic.Bool
			var relays sync.WaitGroup
			for range 3000 {
				relays.Go(func() {
					if !pacer.waitForTurn(ctx, policy, nil) {
						return
					}
					if dialCount.Add(1); hasChanged.Load() {
						pacer.recordDial(test.laterErr)
					} else {
						pacer.recordDial(syscall.ECONNREFUSED)
					}
				})
			}
			countDials := func() int64 {
				time.Sleep(4 * probeInterval)
				before := dialCount.Load()
				time.Sleep(time.Second)
				return dialCount.Load() - before
			}
			require.InDelta(t, int64(time.Second/probeInterval), countDials(), 1, name)
			hasChanged.Store(true)
			require.InDelta(t, int64(time.Second/test.expectedInterval), countDials(), 1, name)

			urgentSignal, startTime := make(chan struct{}, 1), time.Now()
			urgentSignal <- struct{}{}
			require.True(t, pacer.waitForTurn(ctx, policy, urgentSignal))
			require.Zero(t, time.Since(startTime))
			cancel()
			relays.Wait()
		})
	}
}

func TestUrgentSignalEndsABackoffAtMostOnceInAnInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter urgentDialLimiter
		urgentSignal := make(chan struct{}, 1)
		for index, test := range []struct {
			hasQuestion, isUrgent bool
			delay, expected       time.Duration
		}{
			{false, false, 30 * time.Second, 30 * time.Second},
			{true, true, 30 * time.Second, 0},
			{true, true, 30 * time.Second, minUrgentDialInterval},
			{true, false, time.Second, time.Second},
		} {
			if test.hasQuestion {
				urgentSignal <- struct{}{}
			}
			startedAt := time.Now()
			require.Equal(t, test.isUrgent, limiter.waitForBackoff(t.Context(), test.delay, urgentSignal), index)
			require.Equal(t, test.expected, time.Since(startedAt), index)
		}
	})
}

func TestRedialsOverASlowUplinkWaitForEarlierOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const relayCount, dialDuration = 150, 200 * time.Millisecond
		pacer, policy := newDialPacer(), batching.NewPolicy(0)
		pacer.maxDialCount = maxUplinkDialCount
		var relays sync.WaitGroup
		startTime := time.Now()
		for range relayCount {
			relays.Go(func() {
				pacer.waitForTurn(t.Context(), policy, nil)
				defer pacer.beginDial()()
				time.Sleep(dialDuration)
			})
		}
		relays.Wait()
		require.InDelta(t, relayCount*dialDuration/maxUplinkDialCount, time.Since(startTime), float64(dialDuration))
		time.Sleep(minRedialInterval)
	})
}
