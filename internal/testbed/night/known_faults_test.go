package night_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/night"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func TestDeparturesLeaveNoMoreVehiclesShortAfterAnOutageOnATightNight(t *testing.T) {
	t.Parallel()
	countShortVehicles := func(omitsDepartures bool) int {
		n := readNight(t, "buses-tight")
		require.NoError(t, n.SetOfflinePercent(100))
		outageMinute, err := n.PrepareOutage("21:00")
		require.NoError(t, err)
		return runController(t, n, &night.ReconcilerController{OmitsDepartures: omitsDepartures, OutageMinute: outageMinute}).ShortCount
	}
	var failure error
	if plannedCount, equalCount := countShortVehicles(false), countShortVehicles(true); plannedCount > equalCount {
		failure = fmt.Errorf("the plan leaves more vehicles short: %d, against %d with equal sharing", plannedCount, equalCount)
	}
	knownbug.ExpectFailure(t, t.Name(), "more vehicles short", failure)
}
