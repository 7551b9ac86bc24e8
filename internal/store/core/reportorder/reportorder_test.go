package reportorder

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

func TestEachReportIsNewOnce(t *testing.T) {
	store := &kv.Memory{}
	recordReport := func(depotID string, epoch, number uint64) Order {
		order, err := RecordReport(store, wire.Version, Prefixes{"l", "f"}, &wire.EventReport{DepotId: depotID, Epoch: epoch, Number: number})
		require.NoError(t, err)
		return order
	}
	for _, step := range []struct {
		epoch, number uint64
		expected      Order
	}{{5, 2, Latest}, {5, 3, Latest}, {8, 1, Latest}, {5, 3, Repeated}, {5, 4, Late}, {6, 1, Late}, {5, 2, Repeated}, {8, 2, Latest}} {
		assert.Equal(t, step.expected, recordReport("north", step.epoch, step.number), step)
		assert.Equal(t, Repeated, recordReport("north", step.epoch, step.number), step)
	}
	assert.Equal(t, Latest, recordReport("south", 5, 2))

	for offset := range uint64(MaxFormerEpochCount - 1) {
		recordReport("north", 9+offset, 1)
	}
	assert.Equal(t, Unknown, recordReport("north", 5, 4))
	assert.Equal(t, Repeated, recordReport("north", 6, 1))
}
