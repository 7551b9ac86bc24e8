package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// This file has expected failures for rows of docs/known-faults.md about offline limits.

func TestLowerOfflineLimitHoldsBesideASilentChargerBeforeARestoreIsConfirmed(t *testing.T) {
	f := newRestoredOfflineFixture(t, true)
	f.lowerOfflineLimit(40)
	fallbacks := f.listFallbacks()
	expectFault(t, fallbacks[0]+fallbacks[1] > 40, "the fallbacks exceed the offline limit")
}

func TestFallbackFollowsALimitThatHasChangedOften(t *testing.T) {
	const cutCount = 23
	f := newOfflineFixture(t, 32, 32, 1)
	f.plug("a")
	for range cutCount {
		f.run(raiseTime)
		require.Equal(t, []int32{32}, f.listFallbacks())
		f.putCap("operator", 10)
		f.run(time.Second)
		f.putCap("operator", 32)
	}
	f.run(2 * time.Minute)
	f.requireLimits(32)
	expectFault(t, f.listFallbacks()[0] == 10, "the fallback stays at the lowest limit")
}
