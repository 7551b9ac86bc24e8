package chargeplan_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// A total's budget leaves out the deferred vehicles, so it may have room only for the minimums of the others.
func TestDeferredVehicleTakesNoMinimumFromOneWithAFallback(t *testing.T) {
	depot := newDepot(48, 3)
	depot.Chargers[1].FallbackAmps, depot.Chargers[2].FallbackAmps = 10, 6
	s := newSnapshot(depot, van{2, 10}, van{2, 8}, van{2, 9})
	setHourlyPrices(s, 200, 200, 100, 100, 100, 100, 100, 100, 100, 100)
	overlay := newOverlay(s)
	s.Layout.SetPhases(s.Limits.Caps, s.Layout.Root, 15)
	targets := allocateAfter(0, overlay, s, 16, 16, 16)
	require.Equal(t, []unit.Amps{0, 9, 6}, targets)
}
