package energy

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

func TestDepotsAreSelectedByTheLabelsAtEachIntervalsStart(t *testing.T) {
	const origin = 20_000 * dayMicros
	var store kv.Memory
	// Each report is in the middle of an interval.
	for index, feeder := range []string{2: "f7", "f7", "f8", "f8", "f7", "f7"} {
		report := &wire.EnergyReport{
			DepotId: "north", Epoch: 1, Number: uint64(index), UnixMicros: origin + int64(index)*intervalMicros + intervalMicros/2,
			Context: &wire.DepotContext{TimeZone: "UTC", Labels: map[string]string{"feeder": feeder}},
		}
		if feeder != "" {
			require.NoError(t, Apply(&store, wire.Version, DefaultRetention, report))
		}
	}
	for feeder, expected := range map[string][]int64{"f7": {0, 5, 7, 10}, "f8": {5, 7}, "f9": nil} {
		query := &wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_DEPOTS, From: origin, Until: origin + 10*intervalMicros, Labels: map[string]string{"feeder": feeder}}
		require.NoError(t, ValidateQuery(query))
		page, err := ReadPage(&store, query)
		require.NoError(t, err)
		var bounds []int64
		for _, depot := range page.Depots {
			for _, period := range depot.Periods {
				assert.Equal(t, origin+8*intervalMicros, depot.ReportedUntil)
				bounds = append(bounds, (period.From-origin)/intervalMicros, (period.Until-origin)/intervalMicros)
			}
		}
		assert.Equal(t, expected, bounds, feeder)
	}
}
