package charger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	millisecond = int64(1000)
	second      = 1000 * millisecond
)

// bootConnected returns a charger in boot 1 that sent its first Status at clock 1.
func bootConnected(applyDelay time.Duration) *charger.Charger {
	device := charger.Boot(charger.Persistent{})
	device.SetApplyDelay(applyDelay)
	device.HandleConnect(1)
	return device
}

func newGrant(epoch, sequence uint64, limitAmps, fallbackAmps int32) *chargerpb.Grant {
	return &chargerpb.Grant{
		Epoch: epoch, Sequence: sequence, RuleVersion: epoch, LimitAmps: limitAmps, FallbackAmps: fallbackAmps,
		BootId: 1, ExpiresAt: 30 * second, SeenClock: 1,
	}
}

func TestBootStartsAtStoredFallback(t *testing.T) {
	actions := charger.Boot(charger.Persistent{}).Advance(0)
	require.Equal(t, charger.Actions{Persist: &charger.Persistent{BootID: 1}, Deadline: charger.NoDeadline}, actions)

	actions = charger.Boot(charger.Persistent{BootID: 4, FallbackAmps: 6}).HandleConnect(9)
	require.Equal(t, &charger.Persistent{BootID: 5, FallbackAmps: 6}, actions.Persist)
	require.EqualValues(t, 6, actions.CommandAmps)
	require.True(t, actions.Status.EqualVT(&chargerpb.Status{BootId: 5, Clock: 9, LimitAmps: 6, FallbackAmps: 6, AwaitsEcho: true, SupportsSteps: true}))
}

func TestFallbackIsPersistedOnlyWhenItChanges(t *testing.T) {
	device := bootConnected(0)
	actions := device.HandleGrant(second, newGrant(1, 1, 32, 6))
	require.Equal(t, &charger.Persistent{BootID: 1, FallbackAmps: 6}, actions.Persist)
	require.EqualValues(t, 32, actions.Status.LimitAmps)
	require.Nil(t, device.HandleGrant(second, newGrant(1, 2, 16, 6)).Persist)
}

func TestDiscardedGrantIsAnsweredAndChangesNothing(t *testing.T) {
	for name, modify := range map[string]func(*chargerpb.Grant){
		"duplicate":            func(g *chargerpb.Grant) { g.Sequence = 5 },
		"lower sequence":       func(g *chargerpb.Grant) { g.Sequence = 4 },
		"lower epoch":          func(g *chargerpb.Grant) { g.Epoch = 1 },
		"other boot":           func(g *chargerpb.Grant) { g.BootId = 2 },
		"expired":              func(g *chargerpb.Grant) { g.ExpiresAt = second },
		"fallback above limit": func(g *chargerpb.Grant) { g.FallbackAmps = 33 },
		"negative fallback":    func(g *chargerpb.Grant) { g.FallbackAmps = -1 },
	} {
		t.Run(name, func(t *testing.T) {
			device := bootConnected(0)
			previousClock := device.HandleGrant(second, newGrant(2, 5, 10, 6)).Status.Clock
			expected := device.GetLimit()
			grant := newGrant(2, 6, 32, 6)
			modify(grant)
			status := device.HandleGrant(second, grant).Status
			require.Equal(t, expected, device.GetLimit())
			require.EqualValues(t, 5, status.Sequence)
			require.Greater(t, status.Clock, previousClock)
		})
	}
}

func TestFallbackIsCommandedOneApplyDelayBeforeExpiry(t *testing.T) {
	device := bootConnected(2 * time.Second)
	device.HandleGrant(second, newGrant(1, 1, 32, 6))
	require.Equal(t, 28*second, device.HandleDisconnect(3*second).Deadline)
	actions := device.Advance(28 * second)
	require.EqualValues(t, 6, actions.CommandAmps)
	require.Equal(t, 30*second, actions.Deadline)
	require.EqualValues(t, 32, device.GetLimit().ActiveAmps)
	device.Advance(30 * second)
	require.Equal(t, charger.Limit{Epoch: 1, Sequence: 1, RuleVersion: 1, ActiveAmps: 6, FallbackAmps: 6}, device.GetLimit())
}

func TestGrantIsPersistedAndReportedOnlyOnceInForce(t *testing.T) {
	device := bootConnected(2 * time.Second)
	actions := device.HandleGrant(second, newGrant(1, 1, 32, 6))
	require.Equal(t, charger.Actions{CommandAmps: 32, Deadline: 3 * second}, actions)
	actions = device.Advance(3 * second)
	require.EqualValues(t, 6, actions.Persist.FallbackAmps)
	require.EqualValues(t, 32, actions.Status.LimitAmps)
}

func TestArrivalDiscardsPendingGrantThatRequiresIdle(t *testing.T) {
	device := bootConnected(2 * time.Second)
	device.HandleGrant(second, newGrant(1, 1, 6, 6))
	device.Advance(3 * second)
	withdrawal := newGrant(1, 2, 0, 0)
	withdrawal.RequiresIdle = true
	require.Zero(t, device.HandleGrant(4*second, withdrawal).CommandAmps)
	require.EqualValues(t, 6, device.HandleDemand(5*second, charger.Demand{MaxAmps: 32}).CommandAmps)
	device.Advance(7 * second)
	require.EqualValues(t, 6, device.GetLimit().ActiveAmps)
}

func TestReportedVehicleVoidsAWithdrawalEvenAfterItHasLeft(t *testing.T) {
	device := bootConnected(0)
	withdrawal := newGrant(1, 2, 0, 0)
	withdrawal.RequiresIdle, withdrawal.SeenClock = true, device.HandleGrant(second, newGrant(1, 1, 6, 6)).Status.Clock
	device.HandleDemand(2*second, charger.Demand{MaxAmps: 32})
	device.HandleDemand(3*second, charger.Demand{})
	actions := device.HandleGrant(4*second, withdrawal)
	require.EqualValues(t, 6, actions.CommandAmps)
	require.True(t, actions.Status.AwaitsEcho, "the owner must send another grant even if it has missed the vehicle")

	withdrawal.Sequence, withdrawal.SeenClock = 3, actions.Status.Clock
	require.Zero(t, device.HandleGrant(5*second, withdrawal).CommandAmps)
}

func TestShorterApplyDelayCommandsNoSupersededGrant(t *testing.T) {
	device := bootConnected(2 * time.Second)
	device.HandleGrant(second, newGrant(1, 1, 0, 0))
	device.HandleGrant(2*second, newGrant(1, 2, 16, 6))
	device.SetApplyDelay(0)
	require.EqualValues(t, 16, device.Advance(3*second).CommandAmps)
}

func TestGrantThatExpiresWithinApplyDelayIsDiscarded(t *testing.T) {
	device := bootConnected(2 * time.Second)
	require.Zero(t, device.HandleGrant(28*second, newGrant(1, 1, 32, 6)).CommandAmps)
	device.Advance(30 * second)
	require.Zero(t, device.GetLimit())
}

func TestFenceActsOnArrivalAndIsAnsweredAfterAcceptedGrants(t *testing.T) {
	device := bootConnected(2 * time.Second)
	device.HandleGrant(second, newGrant(1, 1, 16, 6))
	require.Nil(t, device.HandleFence(2*second, &chargerpb.Fence{Epoch: 2}).Status)
	require.Zero(t, device.HandleGrant(2*second, newGrant(1, 2, 32, 6)).Status.Epoch)

	expected := &chargerpb.Status{BootId: 1, Clock: 5 * second, Epoch: 2, RuleVersion: 1, LimitAmps: 16, FallbackAmps: 6, SupportsSteps: true, ListsSteps: true}
	require.True(t, expected.EqualVT(device.Advance(5*second).Status))
}

func TestRepeatedFenceKeepsSequence(t *testing.T) {
	device := bootConnected(0)
	device.HandleGrant(second, newGrant(2, 3, 16, 6))
	for _, epoch := range []uint64{1, 2} {
		status := device.HandleFence(second, &chargerpb.Fence{Epoch: epoch}).Status
		require.Equal(t, []uint64{2, 3}, []uint64{status.Epoch, status.Sequence})
	}
}

func TestDemandIsResentWithBackoffUntilEchoed(t *testing.T) {
	device := bootConnected(0)
	actions := device.HandleDemand(second, charger.Demand{MaxAmps: 32})
	for _, interval := range []int64{150, 300, 600, 1200, 2400, 4800, 5000, 5000} {
		require.Equal(t, actions.Status.Clock+interval*millisecond, actions.Deadline)
		actions = device.Advance(actions.Deadline)
	}

	now := 21 * second
	require.Nil(t, device.HandleDemand(now, charger.Demand{MaxAmps: 32, SessionEnergyWh: 1999}).Status)
	require.NotNil(t, device.HandleDemand(now, charger.Demand{MaxAmps: 32, SessionEnergyWh: 2000}).Status)
	grant := newGrant(1, 1, 32, 6)
	grant.SeenClock = now - 1
	require.Equal(t, now+151*millisecond, device.HandleGrant(now+millisecond, grant).Deadline)
	grant.SeenClock = now
	require.Equal(t, now+5002*millisecond, device.HandleGrant(now+2*millisecond, grant).Deadline)
}

// TestLimitInForceFollowsCommandsAndLeases drives a charger by its deadlines.
// The limit in force must equal the command of one apply delay earlier, and be
// covered by a received grant.
func TestLimitInForceFollowsCommandsAndLeases(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const tickCount = 60
		delayTicks := rapid.Int64Range(0, 5).Draw(t, "delayTicks")
		device := bootConnected(time.Duration(delayTicks) * time.Second)
		actions := device.HandleDisconnect(1)
		var commandAmps, coveredAmps [tickCount + 1]int32
		for tick := int64(1); tick <= tickCount; tick++ {
			if actions.Deadline <= tick*second {
				actions = device.Advance(tick * second)
			}
			if rapid.Bool().Draw(t, "hasGrant") {
				limitAmps := rapid.Int32Range(0, 32).Draw(t, "limitAmps")
				grant := newGrant(1, uint64(tick+rapid.Int64Range(0, 3).Draw(t, "reordering")), limitAmps, min(limitAmps, 6))
				grant.ExpiresAt = (tick + rapid.Int64Range(-1, 10).Draw(t, "leaseTicks")) * second
				actions = device.HandleGrant(tick*second, grant)
				for later := tick; later <= tickCount; later++ {
					coveredAmps[later] = max(coveredAmps[later], grant.FallbackAmps)
					if later*second < grant.ExpiresAt {
						coveredAmps[later] = max(coveredAmps[later], grant.LimitAmps)
					}
				}
			}
			commandAmps[tick] = actions.CommandAmps
			require.Equal(t, commandAmps[max(tick-delayTicks, 0)], device.GetLimit().ActiveAmps)
			require.LessOrEqual(t, device.GetLimit().ActiveAmps, coveredAmps[tick])
		}
	})
}

func TestGrantThatForbidsAnIncreaseRaisesNoLimit(t *testing.T) {
	for name, test := range map[string]struct {
		arrivalClock                       int64
		expectedAmps, expectedFallbackAmps int32
	}{
		"cut":                         {2 * second, 16, 8},
		"step within the apply delay": {4500 * millisecond, 10, 6},
		"after a step":                {6 * second, 10, 6},
		"after the expiry":            {11 * second, 6, 6},
	} {
		t.Run(name, func(t *testing.T) {
			device, first, next := bootConnected(time.Second), newGrant(1, 1, 32, 6), newGrant(1, 2, 16, 8)
			first.ExpiresAt, first.Steps, next.ForbidsIncrease = 10*second, []*chargerpb.Step{{Clock: 5 * second, MaxAmps: 10}}, true
			device.HandleGrant(2, first)
			require.Equal(t, test.expectedAmps, device.HandleGrant(test.arrivalClock, next).CommandAmps)
			status := device.Advance(test.arrivalClock + second).Status
			require.EqualValues(t, 2, status.Sequence)
			require.Equal(t, test.expectedAmps, status.LimitAmps)
			require.Equal(t, test.expectedFallbackAmps, status.FallbackAmps)
		})
	}
}
