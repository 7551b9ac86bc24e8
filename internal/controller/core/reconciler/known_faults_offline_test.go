package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// This file has expected failures for rows of docs/known-faults.md about offline limits.

func TestLowerOfflineLimitHoldsBeforeARestoreIsConfirmed(t *testing.T) {
	f := newOfflineFixture(t, 64, 64, 2)
	f.plug("a", "b")
	f.run(raiseTime)
	f.restore()
	f.run(10 * time.Second)
	f.depot = f.depot.CloneVT()
	f.depot.Circuits[0].OfflineAmps = new(int32(20))
	f.putTopology()
	f.run(time.Minute)
	fallbacks := f.listFallbacks()
	f.saveWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	f.run(time.Minute)
	confirmedFallbacks := f.listFallbacks()
	require.EqualValues(t, 20, confirmedFallbacks[0]+confirmedFallbacks[1])
	expectFault(t, fallbacks[0]+fallbacks[1] > 20, "the fallbacks exceed the offline limit")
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
