package api

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func TestSummaryOfATotalNamesTheChargersOfAllItsDepots(t *testing.T) {
	period := &wire.CapPeriod{Rule: &wire.Rule{Id: "feeder", Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(50))}, VersionCount: 1}
	var intervals []caphistory.Interval
	for _, depotID := range []string{"north", "south"} {
		excess := &wire.CapExcess{Total: &wire.TotalExcess{Cap: 50, Excess: 14}, Chargers: []*wire.ExcessCharger{{Id: depotID + "-1", ExposureAmps: 32}}, OmittedChargerCount: 1}
		intervals = append(intervals, caphistory.Interval{Start: 0, End: 5e6, DepotID: depotID, Period: period, Excess: excess})
	}
	joined := joinExcesses(intervals)
	require.Len(t, joined, 1)
	assert.Contains(t, convertJoinedExcess(joined[0]).Detail, "Not cut: north-1 (32 A), south-1 (32 A), 2 more.")
	assert.Len(t, intervals[0].Excess.Chargers, 1)
}

func TestExcessWithoutAnAmountSaysThatDepotsAreHidden(t *testing.T) {
	expected := "More than 50 A in all depots together, including some that this token may not see. None of its depots is on record as above its budget."
	assert.Equal(t, expected, describeExcess(&client.CapExcess{Total: &client.TotalExcess{Unit: "A", Cap: 50}}))
}
