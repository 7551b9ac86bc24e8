package controller

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestClaimsOfALargeFleetTakeSeveralMessages(t *testing.T) {
	const depotCount = 600
	box := newOutbox(nil, discardingStream{})
	for index := range depotCount {
		id := strconv.Itoa(index)
		box.claims[id] = &wire.Claim{DepotId: id, ChargerIds: slices.Repeat([]string{"depot-0000-charger-000"}, 100)}
	}
	claimCount := 0
	for batch := box.takeBatch(); batch != nil; batch = box.takeBatch() {
		require.Less(t, batch.SizeVT(), 100<<10)
		claimCount += len(batch.Claims)
	}
	require.Equal(t, depotCount, claimCount)
}
