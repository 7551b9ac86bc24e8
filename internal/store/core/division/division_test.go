package division_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/store/core/division"
)

// newClaim asks for vans of 6 to 32 A under limits in amperes.
func newClaim(fixedAmps, vanCount int32, limitIndexes ...int) *division.Claim {
	claim := &division.Claim{LowestStartAmps: 6, HighestStartAmps: 6}
	claim.StageAmps = [...]int32{fixedAmps, fixedAmps + 6*vanCount, fixedAmps + 6*vanCount, fixedAmps + 32*vanCount, fixedAmps + 32*vanCount}
	for _, index := range limitIndexes {
		claim.Weights = append(claim.Weights, division.Weight{LimitIndex: index, UnitsPerAmp: 1})
	}
	return claim
}

func TestRestoredBudgetFallsOnlyForAReportedMinimum(t *testing.T) {
	for name, test := range map[string]struct {
		isFromBackup                   bool
		otherMinimumAmps, expectedAmps int32
	}{
		"minimum":            {false, 6, 6},
		"worst-case minimum": {false, 0, 12},
		"before its report":  {true, 6, 12},
	} {
		restored, other := newClaim(0, 1, 0), newClaim(0, 1, 0)
		restored.PreviousAmps, restored.CannotRise, restored.IsFromBackup = 12, true, test.isFromBackup
		other.CannotRise, other.StageAmps[division.StageMinimum] = true, test.otherMinimumAmps
		division.Divide(division.Free{12}, []*division.Claim{restored, other})
		require.Equal(t, test.expectedAmps, restored.ShareAmps, name)
	}
}

func TestDivide(t *testing.T) {
	waiting, lowVoltage, highVoltage := newClaim(0, 1, 0), newClaim(0, 1, 0), newClaim(0, 1, 0)
	waiting.Rank, lowVoltage.Weights[0].UnitsPerAmp, highVoltage.Weights[0].UnitsPerAmp = -1, 360, 690
	running := newClaim(0, 1, 0)
	running.PreviousAmps = 6
	metered := newClaim(20, 1, 0)
	metered.Rank, metered.StageAmps[division.StageMinimum] = -1, 10
	meteredRunning, restored, restoredWaiting, meteredWaiting := newClaim(20, 1, 0), newClaim(0, 1, 0), new(*waiting), new(*metered)
	meteredRunning.PreviousAmps, meteredRunning.StageAmps[division.StageMinimum] = 26, 10
	restored.PreviousAmps, restored.CannotRise, restoredWaiting.CannotRise = 6, true, true
	for name, test := range map[string]struct {
		limits       division.Free
		claims       []*division.Claim
		expectedAmps []int32
	}{
		"enough for all":                 {division.Free{200}, []*division.Claim{newClaim(0, 1, 0), newClaim(0, 2, 0)}, []int32{32, 64}},
		"equal vans get equal current":   {division.Free{80}, []*division.Claim{newClaim(0, 1, 0), newClaim(0, 3, 0)}, []int32{20, 60}},
		"fixed current comes first":      {division.Free{40}, []*division.Claim{newClaim(0, 1, 0), newClaim(30, 0, 0)}, []int32{10, 30}},
		"fixed current above the limit":  {division.Free{20}, []*division.Claim{newClaim(0, 1, 0), newClaim(30, 0, 0)}, []int32{0, 20}},
		"no share below a van's minimum": {division.Free{14}, []*division.Claim{newClaim(0, 1, 0), newClaim(0, 1, 0), waiting}, []int32{7, 0, 7}},
		"running van keeps running":      {division.Free{6}, []*division.Claim{newClaim(0, 1, 0), running}, []int32{0, 6}},
		"a van on a reading comes last":  {division.Free{26}, []*division.Claim{metered, newClaim(0, 1, 0)}, []int32{20, 6}},
		"a worst-case share stays":       {division.Free{46}, []*division.Claim{meteredWaiting, meteredRunning}, []int32{20, 26}},
		"nothing moves after a restore":  {division.Free{6}, []*division.Claim{restoredWaiting, restored}, []int32{0, 6}},
		"inner limit frees current":      {division.Free{50, 20}, []*division.Claim{newClaim(0, 2, 0, 1), newClaim(0, 1, 0)}, []int32{20, 30}},
		"watts at two voltages":          {division.Free{21_000}, []*division.Claim{lowVoltage, highVoltage}, []int32{20, 20}},
	} {
		division.Divide(test.limits, test.claims)
		for index, claim := range test.claims {
			require.Equal(t, test.expectedAmps[index], claim.ShareAmps, "%s: claim %d", name, index)
		}
	}
}

func TestSharesFitEveryLimitAndLeaveNothingUsable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limits := division.Free(rapid.SliceOfN(rapid.Int64Range(0, 500), 1, 8).Draw(t, "limits"))
		var claims []*division.Claim
		for range rapid.IntRange(1, 30).Draw(t, "count") {
			indexes := rapid.SliceOfNDistinct(rapid.IntRange(0, len(limits)-1), 1, len(limits), rapid.ID).Draw(t, "indexes")
			claims = append(claims, newClaim(rapid.SampledFrom([]int32{0, 0, 0, 16}).Draw(t, "fixed"), rapid.Int32Range(0, 5).Draw(t, "vans"), indexes...))
		}
		free := slices.Clone(limits)
		division.Divide(free, claims)
		for _, claim := range claims {
			limits.Take(claim.Weights, claim.ShareAmps)
			fixedAmps, headroomAmps := claim.StageAmps[division.StageFixed], free.GetHeadroom(claim.Weights)
			switch {
			case claim.ShareAmps == fixedAmps && claim.StageAmps[division.StageVehicles] > fixedAmps:
				require.Less(t, headroomAmps, int32(6))
			case claim.ShareAmps > fixedAmps:
				require.GreaterOrEqual(t, claim.ShareAmps, fixedAmps+6)
				require.True(t, claim.ShareAmps == claim.StageAmps[division.StageVehicles] || headroomAmps == 0)
			}
		}
		require.Equal(t, limits, free)
		require.GreaterOrEqual(t, slices.Min(free), int64(0))
	})
}

func TestFixedCurrentAboveOneTotalStillCountsInAnother(t *testing.T) {
	blocked := &division.Claim{StageAmps: [...]int32{100, 100, 100, 100, 100}, Weights: []division.Weight{{UnitsPerAmp: 1}, {LimitIndex: 1, UnitsPerAmp: 1}}, AlwaysTakesFixed: true}
	other := &division.Claim{StageAmps: [...]int32{0, 6, 6, 32, 32}, Weights: []division.Weight{{UnitsPerAmp: 1}}, AlwaysTakesFixed: true}
	division.Divide(division.Free{107, 33}, []*division.Claim{blocked, other})
	require.Equal(t, []int32{33, 7}, []int32{blocked.ShareAmps, other.ShareAmps})
}

func TestFloorsComeAfterTheMinimumsOfOtherClaims(t *testing.T) {
	floored, other := newClaim(0, 5, 0), newClaim(0, 5, 0)
	floored.StageAmps[division.StageMinimum], floored.StageAmps[division.StageWorstCaseMinimum], floored.FloorAmps = 134, 134, 104
	division.Divide(division.Free{100}, []*division.Claim{floored, other})
	require.Equal(t, []int32{70, 30}, []int32{floored.ShareAmps, other.ShareAmps})
}
