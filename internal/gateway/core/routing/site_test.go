package routing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

var delegatedNorth = &wire.DepotEntry{Id: "north", Owner: "site-north", Epoch: 6, IsDelegated: true}

func requireSiteClose(t *testing.T, h *harness) {
	require.EqualValues(t, 1, h.GetCounters().Closes[routing.ReasonSiteOwned])
	_, frame, _ := h.PopFrame()
	require.False(t, frame.GetClose().GetRefused(), "a refusal would also delay the charger's attempt at its site")
}

func TestChargerLeavesWhenASiteTakesItsDepot(t *testing.T) {
	for _, isDirectoryFresh := range []bool{true, false} {
		h, _ := newServingHarness(t)
		require.True(t, h.IsDeviceExpected("a", []byte("device")))

		h.SetDirectory(&wire.Directory{Depots: []*wire.DepotEntry{delegatedNorth}})
		h.isDirectoryFresh = isDirectoryFresh
		h.advanceTime(sweepSlack)

		requireSiteClose(t, h)
		require.False(t, h.IsDeviceExpected("a", []byte("device")))
	}
}

func TestUnclaimedChargerIsSentToItsSite(t *testing.T) {
	h := newHarness(t)
	h.SetDirectory(&wire.Directory{Depots: []*wire.DepotEntry{delegatedNorth, {Id: "south", Owner: "controller-1", Epoch: 5}}})
	h.sendClaim(h.openStream(), "south", 5, "central")
	h.connectCharger("central")
	h.connectCharger("a")

	h.advanceTime(sweepSlack)

	requireSiteClose(t, h)
	h.advanceTime(charger.LeaseDuration)
	require.Equal(t, 1, h.GetConnectionCount())
}

func TestDepotWithoutAnOwnerKeepsNoChargerFromItsSite(t *testing.T) {
	h := newHarness(t)
	h.SetDirectory(&wire.Directory{Depots: []*wire.DepotEntry{delegatedNorth, {Id: "south", Epoch: 5}}})
	h.connectCharger("a")

	h.advanceTime(routing.UnclaimedTimeout)
	require.Equal(t, 1, h.GetConnectionCount())
	h.advanceTime(sweepSlack)

	require.EqualValues(t, 1, h.GetCounters().Closes[routing.ReasonSiteOwned])
}

func TestChargerStaysOnceACentralOwnerHasClaimedItAgain(t *testing.T) {
	h := newHarness(t)
	h.SetDirectory(&wire.Directory{Depots: []*wire.DepotEntry{delegatedNorth}})
	h.sendClaim(h.openStream(), "north", 7, "a")
	h.connectCharger("a")

	h.advanceTime(charger.LeaseDuration)

	require.Equal(t, 1, h.GetConnectionCount())
}

func TestSiteSendsAChargerOfAnotherDepotToTheCentralGateways(t *testing.T) {
	h := newHarness(t)
	h.SetSite()
	h.SetDirectory(&wire.Directory{})
	h.sendClaim(h.openStream(), "north", 7, "own")
	h.connectCharger("moved")

	h.advanceTime(routing.UnclaimedTimeout + 2*sweepSlack)

	require.EqualValues(t, 1, h.GetCounters().Closes[routing.ReasonSiteOwned])
}

func TestObserverGetsOnlyTheStatusesOfUnclaimedChargers(t *testing.T) {
	h := newHarness(t)
	var observedIDs []string
	h.SetUnclaimedObserver(func(chargerID string, _ []byte, _ *chargerpb.Status) { observedIDs = append(observedIDs, chargerID) })
	h.sendClaim(h.openStream(), "north", 5, "claimed")
	for _, chargerID := range []string{"claimed", "unclaimed"} {
		h.HandleFrame(h.connectCharger(chargerID), newStatus(1, 1))
	}
	require.Equal(t, []string{"unclaimed"}, observedIDs)
}
