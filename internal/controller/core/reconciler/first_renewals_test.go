package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

func newFixtureWithHeldRenewals(t *testing.T) *fixture {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
	f.takeOver()
	f.owner.HoldFirstRenewals()
	return f
}

func (f *fixture) hasGrantOfOwner(chargerID string) bool {
	limit := f.devices[chargerID].GetLimit()
	return limit.Epoch == uint64(f.owner.GetEpoch()) && limit.Sequence > 0
}

func TestHeldRenewalsFollowTheirRelease(t *testing.T) {
	f := newFixtureWithHeldRenewals(t)
	f.devices["b"].dropsDownlink = true
	f.run(300 * time.Millisecond)
	require.Equal(t, 50, f.owner.Step(f.now).UnfencedPercent)
	f.devices["b"].dropsDownlink = false
	f.run(500 * time.Millisecond)
	require.Zero(t, f.owner.Step(f.now).UnfencedPercent)
	require.False(t, f.hasGrantOfOwner("a"))

	f.owner.ReleaseFirstRenewals(f.now, 400*time.Millisecond) // The fixture's jitter is half of that.
	f.run(150 * time.Millisecond)
	require.False(t, f.hasGrantOfOwner("a"))
	f.run(200 * time.Millisecond)
	require.True(t, f.hasGrantOfOwner("a") && f.hasGrantOfOwner("b"))
}

func TestHeldRenewalsNeedNoRelease(t *testing.T) {
	f := newFixtureWithHeldRenewals(t)
	f.run(2 * delivery.MaxFirstRenewalHold)
	require.True(t, f.hasGrantOfOwner("a") && f.hasGrantOfOwner("b"))
}

func TestHeldRenewalsDelayNoChange(t *testing.T) {
	f := newFixtureWithHeldRenewals(t)
	f.putCap("operator", 40)
	f.run(100 * time.Millisecond)
	f.requireLimits(20, 20)
}
