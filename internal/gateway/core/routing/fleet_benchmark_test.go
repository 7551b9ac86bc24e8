package routing_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
)

// newLargeFleet returns a router with the claims of 4,000 depots of 150 chargers.
func newLargeFleet(b *testing.B) (h *harness, stream *routing.Stream, directory *wire.Directory, digests [][]byte) {
	h, directory = newHarness(b), &wire.Directory{Revision: 1}
	stream = h.openStream()
	for depotIndex := range 4000 {
		depotID, chargerIDs := fmt.Sprintf("d%04d", depotIndex), make([]string, 150)
		for index := range chargerIDs {
			chargerIDs[index] = fmt.Sprintf("%s-charger-%03d", depotID, index)
		}
		claim := newClaim(depotID, 1, chargerIDs...)
		h.HandleDownlink(stream, &wire.RelayDownlink{Claims: []*wire.Claim{claim}})
		directory.Depots, digests = append(directory.Depots, &wire.DepotEntry{Id: depotID, Owner: "controller-1", Epoch: 1}), append(digests, claim.Digest)
	}
	h.SetDirectory(directory)
	return h, stream, directory, digests
}

func BenchmarkLargeFleetClaims(b *testing.B) {
	for b.Loop() {
		newLargeFleet(b)
	}
}

func BenchmarkLargeFleetCollection(b *testing.B) {
	h, _, _, _ := newLargeFleet(b)
	for b.Loop() {
		runtime.GC()
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
	runtime.KeepAlive(h)
}

func BenchmarkLargeFleetTakeover(b *testing.B) {
	h, stream, directory, digests := newLargeFleet(b)
	for epoch := uint64(2); b.Loop(); epoch++ {
		for index, depot := range directory.Depots[:1000] {
			h.HandleDownlink(stream, &wire.RelayDownlink{Claims: []*wire.Claim{{DepotId: depot.Id, Epoch: epoch, Digest: digests[index], OmitsChargers: true}}})
		}
	}
}

func BenchmarkLargeFleetDirectoryStep(b *testing.B) {
	h, _, directory, _ := newLargeFleet(b)
	for epoch := uint64(2); b.Loop(); epoch++ {
		directory = &wire.Directory{Revision: epoch, Depots: slices.Clone(directory.Depots)}
		directory.Depots[7] = &wire.DepotEntry{Id: directory.Depots[7].Id, Owner: "controller-2", Epoch: epoch}
		h.SetDirectory(directory)
	}
}
