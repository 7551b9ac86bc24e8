package routing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// newOutageHarness has the chargers "capable" and "old", whose site is in an outage.
func newOutageHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.SetDirectory(&wire.Directory{Depots: []*wire.DepotEntry{{Id: "north", Owner: "site-north", Epoch: 6, IsDelegated: true, Outage: &wire.SiteOutage{}}}})
	h.HandleFrame(h.Connect("capable", []byte("device")), &chargerpb.Uplink{Hello: charger.NewHello("capable", false)})
	h.connectCharger("old")
	h.advanceTime(sweepSlack)
	require.Equal(t, []string{"capable"}, h.TakeStrayChargers())
	require.Equal(t, 1, h.GetConnectionCount())
	return h
}

func TestStrayChargerLeavesUnlessTheStoreKeepsIt(t *testing.T) {
	h := newOutageHarness(t)
	h.advanceTime(2 * time.Second)
	require.Zero(t, h.GetConnectionCount())
}

func TestStrayChargerIsKeptForALimitedTime(t *testing.T) {
	h := newOutageHarness(t)
	for h.GetConnectionCount() > 0 {
		h.KeepStrayChargers([]string{"capable"})
		h.advanceTime(routing.SweepInterval)
		require.Less(t, h.now, routing.UnclaimedTimeout+2*sweepSlack)
	}
	require.GreaterOrEqual(t, h.now, routing.UnclaimedTimeout)
}

func TestOnlyASiteSendsAChargerAwayForALaterTakeover(t *testing.T) {
	for _, test := range []struct {
		isSite        bool
		takeoverEpoch uint64
		expectedCount int
	}{{true, 7, 0}, {true, 5, 1}, {false, 7, 1}} {
		h := newHarness(t)
		if test.isSite {
			h.SetSite()
		}
		h.sendClaim(h.openStream(), "north", 6, "a")
		h.HandleFrame(h.connectDevice("a", "device"), &chargerpb.Uplink{Status: &chargerpb.Status{BootId: 1, TakeoverEpoch: test.takeoverEpoch}})
		h.advanceTime(sweepSlack)
		require.Equal(t, test.expectedCount, h.GetConnectionCount(), "%+v", test)
	}
}
