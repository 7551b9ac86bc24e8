package division_test

import (
	"fmt"
	"testing"

	"github.com/veltra-depots/ampgrant/internal/store/core/division"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// One depot has minimums of 6 A and 10 A, and the other two of 6 A. A total of 13 A has room for two vehicles.
func TestMixedMinimumsPauseNoVehicleThatFits(t *testing.T) {
	mixed, uniform := newClaim(0, 2, 0), newClaim(0, 2, 0)
	mixed.StageAmps[division.StageMinimum], mixed.StageAmps[division.StageWorstCaseMinimum], mixed.HighestStartAmps = 16, 16, 10
	mixed.Rank = -1

	division.Divide(division.Free{13}, []*division.Claim{mixed, uniform})

	var failure error
	if runningCount := min(mixed.ShareAmps/6, 1) + uniform.ShareAmps/6; runningCount != 2 {
		failure = fmt.Errorf("expected 2 running vehicles, got %d with shares of %d A and %d A", runningCount, mixed.ShareAmps, uniform.ShareAmps)
	}
	knownbug.ExpectFailure(t, "total-wastes-mixed-minimums", "got 1 with", failure)
}
