package fair_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/fair"
)

// runTask occupies a slot for duration, and returns how long it waited for it.
func runTask(t *testing.T, limiter *fair.Limiter, key string, duration time.Duration) time.Duration {
	startTime := time.Now()
	assert.NoError(t, limiter.Run(t.Context(), key, func() error { time.Sleep(duration); return nil }))
	return time.Since(startTime) - duration
}

func TestAKeyWaitsForOneTaskOfAFlood(t *testing.T) {
	for _, share := range []float64{0, 0.1} {
		synctest.Test(t, func(t *testing.T) {
			limiter := fair.NewLimiter(fair.Config{SlotCount: 1, Share: share, Burst: time.Hour})
			var flood sync.WaitGroup
			for range 100 {
				flood.Go(func() { runTask(t, limiter, "flood", time.Second) })
			}
			time.Sleep(10_500 * time.Millisecond)
			assert.Equal(t, 500*time.Millisecond, runTask(t, limiter, "other", time.Second))
			flood.Wait()
		})
	}
}

func TestAKeyIsHeldToItsShareAfterItsBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := fair.NewLimiter(fair.Config{SlotCount: 1, Share: 0.25, Burst: time.Second, MaxDelay: 2 * time.Second})
		for range 10 {
			assert.Zero(t, runTask(t, limiter, "flood", 100*time.Millisecond))
		}
		for range 10 {
			runTask(t, limiter, "flood", 100*time.Millisecond)
		}
		assert.Zero(t, runTask(t, limiter, "other", 0))
		assert.Equal(t, 300*time.Millisecond, runTask(t, limiter, "flood", time.Minute))
		assert.Equal(t, 2*time.Second, runTask(t, limiter, "flood", 0))
	})
}

func TestACanceledWaiterTakesNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := fair.NewLimiter(fair.Config{SlotCount: 1})
		release, err := limiter.Acquire(t.Context(), "first")
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = limiter.Acquire(ctx, "second")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		release()
		release()
		time.AfterFunc(0, func() { runTask(t, limiter, "third", time.Second) })
		time.Sleep(time.Millisecond)
		assert.Equal(t, 999*time.Millisecond, runTask(t, limiter, "second", 0))
	})
}

func TestAnIdleKeysAccountIsFreedOnceItsDebtIsSettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := fair.NewLimiter(fair.Config{SlotCount: 1, Share: 0.01, Burst: time.Minute})
		runTask(t, limiter, "revoked", 0)
		runTask(t, limiter, "indebted", 10*time.Second)
		time.Sleep(2 * time.Minute)
		runTask(t, limiter, "new", 0)
		assert.Equal(t, 2, limiter.GetAccountCount())
	})
}
