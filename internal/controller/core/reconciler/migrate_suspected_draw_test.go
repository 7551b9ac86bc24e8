package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestSuspectedDrawOfVersion4OutlastsTheUpgrade(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.run(5 * time.Second)
	rule := f.putCap("safety", 40)
	f.setCutOff("a", true)
	f.changeStoredDepot(func(stored *wire.StoredDepot) {
		record := stored.Records[0]
		record.IsOverdrawing, record.FallbackCeilingAmps, record.LimitCeilingAmps, stored.SumCeilings, stored.StepFreeSumCeilings = true, 32, 50, nil, nil
	})

	f.takeOver()
	f.run(90 * time.Second)

	require.False(t, f.getEnforcement(rule).Enforced)
	require.EqualValues(t, 50, f.getRecord(0).SuspectedAmps)
}
