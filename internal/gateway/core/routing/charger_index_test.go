package routing

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestIDListKeepsTheBoundsOfItsIDs(t *testing.T) {
	ids := []string{"ab", "", "c"}
	require.Equal(t, ids, slices.Collect(newIDList(ids).listIDs()))
	require.True(t, newIDList(ids).isEqual(newIDList(ids)))
	require.False(t, newIDList(ids).isEqual(newIDList([]string{"a", "", "bc"})))
}

func TestIndexForgetsReplacedAndRemovedListings(t *testing.T) {
	r := New()
	stream := r.OpenStream("controller-1")
	r.handleClaim(stream, &wire.Claim{DepotId: "north", Epoch: 1, ChargerIds: []string{"a", "b"}})
	r.handleClaim(stream, &wire.Claim{DepotId: "south", Epoch: 2, ChargerIds: []string{"b"}})
	r.handleClaim(stream, &wire.Claim{DepotId: "north", Epoch: 3, ChargerIds: []string{"b", "c"}})
	require.Nil(t, r.claimsByCharger.getListing(hashID("a")))
	require.Equal(t, "north", r.claimsByCharger.getListing(hashID("b")).depotID)
	require.Len(t, r.claimsByCharger.listingsByNumber, 2)

	r.CloseStream(stream)
	r.SetDirectory(&wire.Directory{Revision: 3})
	require.Empty(t, r.claimsByCharger.listingsByNumber)
	require.Empty(t, r.claimsByCharger.numbersByCharger)
}
