package chargeplan_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

func newOverlay(s *chargeplan.Snapshot) *chargeplan.Overlay {
	overlay := chargeplan.NewOverlay(s.Layout)
	overlay.SetPlan(computePlan(s))
	return overlay
}

// allocateAfter returns the targets under s.Limits, delay after the snapshot.
func allocateAfter(delay time.Duration, overlay *chargeplan.Overlay, s *chargeplan.Snapshot, demandAmps ...unit.Amps) []unit.Amps {
	demands, targets := make([]allocator.Demand, len(demandAmps)), make([]unit.Amps, len(demandAmps))
	for index, amps := range demandAmps {
		demands[index].MaxAmps = amps
	}
	allocator.New(s.Layout).Allocate(overlay.Apply(s.Now.Add(delay), s.Limits, demands, nil), demands, nil, targets)
	return targets
}

func TestStalePlanDegradesToTheOrderAndThenToEqualSharing(t *testing.T) {
	s := newFlatSnapshot(16, van{2, 10}, van{2, 9})
	setHourlyPrices(s, 200, 200, 100, 100, 100, 100, 100, 100, 100, 100)
	overlay := newOverlay(s)
	assert.Equal(t, []unit.Amps{0, 0}, allocateAfter(chargeplan.CeilingLifetime-1000, overlay, s, 16, 16))
	assert.Equal(t, []unit.Amps{0, 16}, allocateAfter(chargeplan.CeilingLifetime, overlay, s, 16, 16))
	assert.Equal(t, []unit.Amps{0, 16}, allocateAfter(-chargeplan.CeilingLifetime, overlay, s, 16, 16), "the clock was set back")
	assert.Equal(t, []unit.Amps{8, 8}, allocateAfter(chargeplan.Lifetime, overlay, s, 16, 16))

	overlay.SetPlan(computePlan(newFlatSnapshot(16, van{2, 10}, van{2, 9})))
	assert.Equal(t, []unit.Amps{8, 8}, allocateAfter(0, overlay, s, 16, 16), "the plan is for another layout")
	overlay.SetPlan(nil)
	assert.Equal(t, []unit.Amps{8, 8}, allocateAfter(0, overlay, s, 16, 16))
}

func TestOverlayFollowsEventsBetweenPlans(t *testing.T) {
	s := newSnapshot(newDepot(24, 4), van{1, 10}, van{1, 8}, van{1, 6})
	overlay := newOverlay(s)
	require.Equal(t, []unit.Amps{0, 8, 16, 0}, allocateAfter(0, overlay, s, 16, 16, 16, 0))
	assert.Equal(t, []unit.Amps{8, 16, 0, 0}, allocateAfter(0, overlay, s, 16, 16, 0, 0), "the first has finished")
	assert.Equal(t, []unit.Amps{0, 0, 16, 8}, allocateAfter(0, overlay, s, 16, 16, 16, 16), "a vehicle has arrived")
	s.Limits.Chargers[0].Priority = 1
	assert.Equal(t, []unit.Amps{16, 0, 8, 0}, allocateAfter(0, overlay, s, 16, 16, 16, 0), "a priority has risen")
}

func TestNextVehicleDoesNotInheritACeiling(t *testing.T) {
	s := newDeferringSnapshot()
	overlay := newOverlay(s)
	require.Equal(t, []unit.Amps{0}, allocateAfter(0, overlay, s, 16))
	overlay.RemoveSession(0)
	assert.Equal(t, []unit.Amps{16}, allocateAfter(0, overlay, s, 16))
}

func TestReservedStandbyPrecedesThePlan(t *testing.T) {
	depot := newDepot(22, 3)
	depot.ReserveStandby, depot.Chargers[2].FallbackAmps = true, 8
	s := newSnapshot(depot, van{1, 10}, van{1, 8})
	assert.Equal(t, []unit.Amps{0, 14, 8}, allocateAfter(0, newOverlay(s), s, 16, 16, 0))
}
