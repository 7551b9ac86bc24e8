package caphistory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestExcessOfATotalNamesTheChargersOfTheLongestOverlap(t *testing.T) {
	newBudgetExcess := func(start, end int64, chargerID string) *wire.CapExcess {
		return &wire.CapExcess{Start: start, End: end, Chargers: []*wire.ExcessCharger{{Id: chargerID}}}
	}
	b := &timelineBuilder{now: 100, excesses: map[excessKey][]*wire.CapExcess{
		{"", "feeder"}:                        {{Start: 10, End: 50}},
		{"north", wire.GetBudgetID("feeder")}: {newBudgetExcess(1, 11, "first"), newBudgetExcess(11, 49, "longest"), newBudgetExcess(49, 0, "last")},
	}}
	require.Equal(t, "longest", b.listExcesses("north", "feeder")[0].Chargers[0].Id)
}
