package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// This file has expected failures for rows of docs/known-faults.md in which the store's clock is corrected forward.

// The charger is connected, and confirms its earlier step after a round trip.
func TestCapStaysSecuredThroughAForwardCorrectionOfTheClock(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.devices["a"].linkDelay = 100 * time.Millisecond
	rule := f.putScheduledCap(10, 20*time.Second)
	f.run(2 * time.Second)
	require.True(t, f.getEnforcement(rule).Secured)
	f.storeClockError += time.Second
	isWithdrawn := false
	for range 60 {
		f.run(50 * time.Millisecond)
		isWithdrawn = isWithdrawn || !f.getEnforcement(rule).Secured
	}
	require.True(t, f.getEnforcement(rule).Secured)
	expectFault(t, isWithdrawn, "the cap loses secured")
}

func TestForwardCorrectionBesideACutOffChargerStopsNoNeighbour(t *testing.T) {
	isStopped := func(jump time.Duration) bool {
		f := newFallbackFreeFixture(t, 64, 0, 32, 32)
		f.putScheduledCap(20, 20*time.Second)
		f.run(2 * time.Second)
		f.setCutOff("a", true)
		f.clearLogs()
		f.storeClockError += jump
		f.run(20 * time.Second)
		return f.hasStopped("b")
	}
	require.False(t, isStopped(0))
	expectFault(t, isStopped(time.Second), "the vehicle of b stops")
}
