package routing

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestDirectoryThatSharesEntriesReplacesThePreviousOne(t *testing.T) {
	const depotCount = 6
	random, r := rand.New(rand.NewPCG(1, 2)), New()
	stream, expected := r.OpenStream("controller-1"), map[string]*wire.DepotEntry{}
	for index := range depotCount {
		r.handleClaim(stream, &wire.Claim{DepotId: fmt.Sprint(index), Epoch: 1})
	}
	for epoch := range uint64(500) {
		for range random.IntN(3) {
			depotID := fmt.Sprint(random.IntN(depotCount))
			if expected[depotID] = (&wire.DepotEntry{Id: depotID, Owner: []string{"", "controller-1"}[random.IntN(2)], Epoch: epoch}); random.IntN(3) == 0 {
				delete(expected, depotID)
			}
		}
		message := &wire.Directory{}
		for index := range depotCount {
			if entry := expected[fmt.Sprint(index)]; entry != nil {
				message.Depots = append(message.Depots, entry)
			}
		}
		r.SetDirectory(message)
		require.Equal(t, expected, r.directory.depots)
		require.Len(t, r.claimsByDepot, depotCount)
		for depotID, listed := range r.claimsByDepot {
			require.Equal(t, r.directory.getOwnedEpoch(depotID), listed.ownedEpoch)
		}
	}
}
