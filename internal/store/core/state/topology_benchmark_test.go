package state_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/testbed/benchsize"
)

// BenchmarkEditDepots lowers a rating in some depots of a fleet of 600,000 chargers.
func BenchmarkEditDepots(b *testing.B) {
	const chargersPerDepot = 150
	depotCount := benchsize.Select(4000, 4)
	h := newHarness(b)
	h.connectController("a", 1).isConnected = false
	depots := make([]*wire.Depot, depotCount)
	for index := range depots {
		chargerIDs := make([]string, chargersPerDepot)
		for position := range chargerIDs {
			chargerIDs[position] = fmt.Sprintf("charger-%d-%d", index, position)
		}
		depots[index] = newDepot(fmt.Sprintf("depot-%d", index), chargerIDs...)
		depots[index].Circuits[0].RatingAmps = topology.MaxCircuitAmps
	}
	for part := range slices.Chunk(depots, 400) {
		h.putDepots(part...)
	}
	for _, editedCount := range benchsize.ListCases(1, 400, topology.MaxWriteSize/topology.GetDepotSize(chargersPerDepot, len(depots[0].Circuits))) {
		b.Run(fmt.Sprint(editedCount), func(b *testing.B) {
			for b.Loop() {
				for _, depot := range depots[:editedCount] {
					depot.Circuits[0].RatingAmps--
				}
				write := &wire.ClientWrite{Write: newTopologyWrite(nil, depots[:editedCount]...)}
				effects, err := h.state.Apply(&wire.Entry{FormatVersion: state.FormatVersion, Writes: []*wire.ClientWrite{write}})
				require.NoError(b, err)
				require.Nil(b, effects.Results[0].Refusal)
			}
		})
	}
}
