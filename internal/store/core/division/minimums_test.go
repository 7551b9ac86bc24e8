package division_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/division"
)

// newOrderedClaim asks for three-phase vehicles with these minimums, in the order of their admission.
func newOrderedClaim(minimums ...int32) *division.Claim {
	claim, order := newClaim(0, int32(len(minimums)), 0), &wire.AdmissionOrder{FixedAmps: []int32{0}}
	sumAmps := int32(0)
	for _, amps := range minimums {
		sumAmps += amps
		order.AddVehicle(amps, 1)
	}
	claim.StageAmps[division.StageMinimum], claim.StageAmps[division.StageWorstCaseMinimum] = sumAmps, sumAmps
	claim.LowestStartAmps, claim.HighestStartAmps, claim.KeepsOnlyMinimums = slices.Min(minimums), slices.Max(minimums), true
	claim.SumAdmittedAmps = order.SumAdmittedAmps
	return claim
}

// admitVehicles is the allocator's admission. It returns the minimums of the paused vehicles, and the sum of the others'.
func admitVehicles(minimums []int32, budgetAmps int32) (paused []int32, usedAmps int32) {
	for _, amps := range minimums {
		if usedAmps+amps <= budgetAmps {
			usedAmps += amps
		} else {
			paused = append(paused, amps)
		}
	}
	return paused, usedAmps
}

func TestMixedMinimumsPauseNoVehicleThatFits(t *testing.T) {
	mixed, uniform := newOrderedClaim(6, 10), newOrderedClaim(6, 6)
	mixed.Rank = -1

	division.Divide(division.Free{13}, []*division.Claim{mixed, uniform})

	require.Equal(t, []int32{7, 6}, []int32{mixed.ShareAmps, uniform.ShareAmps})
}

func TestRepeatedDivisionsKeepTheSameVehiclesAndPauseNoneThatFits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		depots := rapid.SliceOfN(rapid.SliceOfN(rapid.Int32Range(6, 16), 1, 6), 2, 5).Draw(t, "minimums")
		ranks := rapid.SliceOfN(rapid.Int64Range(0, 1), len(depots), len(depots)).Draw(t, "ranks")
		totalAmps := rapid.Int32Range(0, 150).Draw(t, "total")
		previousAmps := make([]int32, len(depots))
		var firstUsedAmps []int32
		for range 3 {
			var claims []*division.Claim
			for index, minimums := range depots {
				claims = append(claims, newOrderedClaim(minimums...))
				claims[index].Rank, claims[index].PreviousAmps = ranks[index], previousAmps[index]
			}
			division.Divide(division.Free{int64(totalAmps)}, claims)
			var allPaused, allUsedAmps []int32
			freeAmps := totalAmps
			for index, claim := range claims {
				paused, usedAmps := admitVehicles(depots[index], claim.ShareAmps)
				allPaused, allUsedAmps, freeAmps, previousAmps[index] = append(allPaused, paused...), append(allUsedAmps, usedAmps), freeAmps-usedAmps, claim.ShareAmps
			}
			for _, amps := range allPaused {
				require.Greater(t, amps, freeAmps)
			}
			if firstUsedAmps == nil {
				firstUsedAmps = allUsedAmps
			}
			require.Equal(t, firstUsedAmps, allUsedAmps)
		}
	})
}
